//! Independent random streams from a scenario's one seed.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// Returns the seed of stream `index` of one `purpose`. Drawing from one stream moves no other.
pub fn derive_seed(scenario_seed: u64, purpose: &str, index: usize) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("firemesh harness seed v1");
    hasher.update(&scenario_seed.to_le_bytes());
    hasher.update(&(index as u64).to_le_bytes());
    hasher.update(purpose.as_bytes());
    hasher.finalize().into()
}

pub fn derive_rng(scenario_seed: u64, purpose: &str, index: usize) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(derive_seed(scenario_seed, purpose, index))
}

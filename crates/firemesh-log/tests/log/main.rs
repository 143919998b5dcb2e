//! Tests of the public interface: what is accepted, and above all what is refused.

mod authority;
mod bundles;
mod checkpoints;
mod codec;
mod fleet;
mod half_aggregate;
mod proofs;
mod restored_authority;
mod signer;

//! The hop keys that the node's identities and records yield. Each link schedules them by itself.

use std::collections::BTreeMap;

use firemesh_log::{HopKeyChunk, Identity, ScheduledHopKey};

#[derive(Default)]
pub struct HopKeyring {
    /// By epoch.
    keys: BTreeMap<u32, ScheduledHopKey>,
    has_changed: bool,
}

impl HopKeyring {
    pub fn add_identity(&mut self, identity: &Identity) {
        for key in identity.iter_hop_keys() {
            self.keys.entry(key.epoch).or_insert(key);
        }
        self.has_changed = true;
    }

    /// Adds the keys that `chunks` wrap for `identity`. Those before the first held key are of no use.
    pub fn add_chunks<'a>(
        &mut self,
        identity: &Identity,
        chunks: impl Iterator<Item = &'a HopKeyChunk>,
    ) {
        for chunk in chunks {
            let (epoch, activation_ms) = (chunk.epoch, chunk.activation_ms);
            if self
                .keys
                .range(..=epoch)
                .next_back()
                .is_some_and(|(held, _)| *held < epoch)
                && let Some(key) = identity.unwrap_hop_key(chunk)
            {
                self.keys.insert(
                    epoch,
                    ScheduledHopKey {
                        epoch,
                        key,
                        activation_ms,
                    },
                );
            }
        }
        self.has_changed = true;
    }

    /// Returns all keys if any may have been added since the last call, and otherwise none.
    pub fn take_changed_keys(&mut self) -> impl Iterator<Item = ScheduledHopKey> {
        let key_count = usize::from(std::mem::take(&mut self.has_changed)) * self.keys.len();
        self.keys.values().copied().take(key_count)
    }
}

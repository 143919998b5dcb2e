//! Keyed frequency hopping.

use firemesh_types::HopKey;

use crate::RadioSet;

/// The hop sequence of one key. It caches the frequency of the last dwell that was asked for.
pub(crate) struct HopSequence {
    key: HopKey,
    frequency_count: u32,
    cached: Option<(u64, u32)>,
}

/// The key that each radio has loaded. Radios are grouped by key, because few keys are in use.
pub(crate) struct Tuning {
    radio_count: usize,
    frequency_count: u32,
    groups: Vec<(HopSequence, RadioSet)>,
}

impl HopSequence {
    pub fn new(key: HopKey, frequency_count: u32) -> Self {
        Self {
            key,
            frequency_count,
            cached: None,
        }
    }

    pub fn get_frequency(&mut self, dwell_index: u64) -> u32 {
        if let Some((cached_index, frequency)) = self.cached
            && cached_index == dwell_index
        {
            return frequency;
        }
        let mut bytes = [0; 8];
        let hash = blake3::keyed_hash(&self.key.0, &dwell_index.to_le_bytes());
        bytes.copy_from_slice(&hash.as_bytes()[..8]);
        let frequency = (u64::from_le_bytes(bytes) % u64::from(self.frequency_count)) as u32;
        self.cached = Some((dwell_index, frequency));
        frequency
    }
}

impl Tuning {
    pub fn new(radio_count: usize, frequency_count: u32) -> Self {
        Self {
            radio_count,
            frequency_count,
            groups: Vec::new(),
        }
    }

    pub fn load_key(&mut self, radio: usize, key: HopKey) {
        self.erase_key(radio);
        let group = self
            .groups
            .iter_mut()
            .find(|(sequence, _)| sequence.key == key);
        if let Some((_, radios)) = group {
            radios.insert(radio);
        } else {
            let mut radios = RadioSet::with_capacity(self.radio_count);
            radios.insert(radio);
            self.groups
                .push((HopSequence::new(key, self.frequency_count), radios));
        }
    }

    pub fn erase_key(&mut self, radio: usize) {
        self.groups.retain_mut(|(_, radios)| {
            radios.remove(radio);
            !radios.is_clear()
        });
    }

    /// Returns `None` if `radio` has no key.
    pub fn get_frequency(&mut self, radio: usize, dwell_index: u64) -> Option<u32> {
        let (sequence, _) = self
            .groups
            .iter_mut()
            .find(|(_, radios)| radios.contains(radio))?;
        Some(sequence.get_frequency(dwell_index))
    }

    /// Returns the radios whose key gives `frequency` in this dwell.
    pub fn find_listeners(&mut self, frequency: u32, dwell_index: u64) -> RadioSet {
        let mut listeners = RadioSet::with_capacity(self.radio_count);
        for (sequence, radios) in &mut self.groups {
            if sequence.get_frequency(dwell_index) == frequency {
                listeners.union_with(radios);
            }
        }
        listeners
    }
}

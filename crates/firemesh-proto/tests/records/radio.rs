//! What a radio does with its hop keys.

use firemesh_proto::Input;
use firemesh_types::{FrameType, HopKey, LinkId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RadioKind {
    /// Receives on the hop key and the fallback key at once, and notices any other.
    Udp,
    /// Sends and receives on the key that was loaded last.
    Hopping,
}

pub struct Radio {
    kind: RadioKind,
    hop_key: HopKey,
    fallback_key: HopKey,
    loaded_key: HopKey,
}

impl Radio {
    pub fn new(kind: RadioKind) -> Self {
        let key = HopKey([0; 32]);
        Self {
            kind,
            hop_key: key,
            fallback_key: key,
            loaded_key: key,
        }
    }

    pub fn load_key(&mut self, key: HopKey, is_fallback: bool) {
        self.loaded_key = key;
        match is_fallback {
            true => self.fallback_key = key,
            false => self.hop_key = key,
        }
    }

    pub fn select_key(&self, frame_type: FrameType) -> HopKey {
        match (self.kind, frame_type) {
            (RadioKind::Hopping, _) => self.loaded_key,
            (RadioKind::Udp, FrameType::Record) => self.fallback_key,
            (RadioKind::Udp, _) => self.hop_key,
        }
    }

    pub fn receive_frame<'a>(&self, key: HopKey, frame: &'a [u8]) -> Option<Input<'a>> {
        match self.kind {
            RadioKind::Hopping => {
                (key == self.loaded_key).then_some(Input::Frame(LinkId::PRIMARY, frame))
            }
            RadioKind::Udp if [self.hop_key, self.fallback_key].contains(&key) => {
                Some(Input::Frame(LinkId::PRIMARY, frame))
            }
            RadioKind::Udp => Some(Input::UndecryptableFrames(LinkId::PRIMARY)),
        }
    }
}

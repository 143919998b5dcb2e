//! The replica's files, and its requests to the driver.

use firemesh_types::{FeedEvent, MessageId, MessageRefusal, PictureEntry};

/// The state files as found at boot. A missing file is empty.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    pub counter: Vec<u8>,
    pub records: Vec<u8>,
    pub heads: Vec<u8>,
    pub messages: Vec<u8>,
    pub history_segments: Vec<u64>,
    /// Each unit's last shown entry. The driver writes it before it publishes a new one.
    pub picture: Vec<PictureEntry>,
}

/// A file in the node's state directory. The protocol defines and versions the contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum StateFile {
    /// The slots that may have been signed. Under 200 bytes, stored about once a second.
    Counter,
    /// Certificates, revocations, hop keys, proofs and the perimeter.
    Records,
    /// Emergencies, duty states, orders, texts and their receipts.
    Messages,
    /// Every message that the node has shown. The driver moves each entry to its history.
    MessageLog,
    /// The last updates of silent units, and the time under which the node has stored its updates.
    Heads,
    /// The source of [`StoredState::picture`]. Only the driver writes it.
    Picture,
    /// The identity that signed last, which bridges a restart before a scheduled key's first slot.
    /// Only the driver writes it.
    Identity,
    /// Ten seconds of verified updates.
    History(u64),
}

#[derive(Debug)]
pub enum Output {
    /// Replaces the file atomically and durably.
    Store {
        file: StateFile,
        bytes: Vec<u8>,
    },
    /// Appends to the file without waiting for the disk. A crash may lose or tear the tail.
    Append {
        file: StateFile,
        bytes: Vec<u8>,
    },
    Load(StateFile),
    Remove(StateFile),
    Feed(FeedEvent),
    MessageReply(Result<Vec<MessageId>, MessageRefusal>),
}

//! The messages that a node holds: their merge rule, their file, and the signing of its own.

mod author;
mod file;
mod hidden;
mod in_force;
mod provisional;
mod quota;
mod receipt_carrier;
mod renewal;
mod retired_keys;
mod store;

pub use self::author::{MessageAuthor, Signatory};
pub use self::file::decode_log_entries;
pub(crate) use self::file::{MessageFile, decode_messages, encode_log_entry, encode_messages};
pub(crate) use self::provisional::{ProvisionalMessages, TimeEvidence};
pub use self::store::{MessageChange, MessageContext, MessageStore, Origin};

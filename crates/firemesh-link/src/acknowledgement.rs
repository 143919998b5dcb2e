//! Tells the sender of a long data frame that it was not jammed. Nothing authenticates it, but its
//! code is known only to those that received the frame.

use firemesh_types::UnitId;

use crate::frame::{FrameKind, Header, Stamp};

pub type Code = [u8; 3];

/// Returns the first bytes of a broadcast's token.
pub fn get_code(stamp: Stamp) -> Code {
    let [code @ .., _, _, _] = stamp.token;
    code
}

pub fn encode_acknowledgement(sender: UnitId, code: Code) -> Vec<u8> {
    let kind = FrameKind::Acknowledgement;
    [&Header { kind, sender }.encode()[..], &code].concat()
}

/// `body` follows the header.
pub fn decode_acknowledgement(body: &[u8]) -> Option<Code> {
    body.try_into().ok()
}

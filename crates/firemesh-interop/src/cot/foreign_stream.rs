//! Tells a TAK client's stream from one that a web page has made a browser open.
//!
//! A page chooses most bytes of an HTTP request, and some of a TLS, STUN or TURN message, but never
//! the first ones.

use super::input::PROTOBUF_MAGIC;

/// Holds the start of a request line with any standard method, and no complete event. A page must
/// ask with OPTIONS before it uses another method.
const PREFIX_BYTES: usize = 16;
const BYTE_ORDER_MARK: &[u8] = "\u{FEFF}".as_bytes();

#[derive(Debug, Default)]
pub struct ForeignStreamDetector {
    prefix: Vec<u8>,
}

impl ForeignStreamDetector {
    /// Takes each read of the stream. Once it returns true, no event of the stream may be used.
    pub fn is_foreign(&mut self, bytes: &[u8]) -> bool {
        let missing_count = PREFIX_BYTES - self.prefix.len();
        self.prefix.extend(bytes.iter().take(missing_count));
        let text = (self.prefix.strip_prefix(BYTE_ORDER_MARK)).unwrap_or(&self.prefix);
        let method_length = text.iter().take_while(|byte| byte.is_ascii_uppercase());
        match (text.first(), method_length.count()) {
            _ if BYTE_ORDER_MARK.starts_with(&self.prefix) => false,
            (None | Some(&PROTOBUF_MAGIC), _) => false,
            (Some(first), 0) => !first.is_ascii_graphic() && !first.is_ascii_whitespace(),
            (_, method_length) => text.get(method_length) == Some(&b' '),
        }
    }
}

//! Which key protects a datagram, which keys are heard, and which datagrams are the node's own.

use std::io;
use std::time::Duration;

use firemesh_proto::wire::sync_frame::requires_hop_key;
use firemesh_types::{FrameType, HopKey, Monotonic};

use super::envelope::{DatagramKey, Envelope, Tag};

/// Nodes change keys by their own clocks, so the replaced key is still heard for a moment.
const REPLACED_KEY_LIFETIME: Duration = Duration::from_secs(10);

pub(super) struct DatagramCipher {
    next_counter: u8,
    /// By counter. An older echo reaches the protocol, which drops it like any replay.
    sent_tags: [Option<Tag>; 1 << u8::BITS],
    current_key: Option<DatagramKey>,
    replaced_key: Option<(DatagramKey, Monotonic)>,
    fallback_key: Option<DatagramKey>,
    plaintext: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Rejection {
    Echo,
    /// No key in use verifies it.
    Undecryptable,
}

impl DatagramCipher {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            // The first frames after each start may be equal.
            next_counter: getrandom::u32()? as u8,
            sent_tags: [None; _],
            current_key: None,
            replaced_key: None,
            fallback_key: None,
            plaintext: Vec::new(),
        })
    }

    pub fn load_current_key(&mut self, hop_key: HopKey, now: Monotonic) {
        let key = DatagramKey::derive(hop_key);
        if let Some(previous) = self
            .current_key
            .replace(key)
            .filter(|&previous| previous != key)
        {
            self.replaced_key = Some((previous, now + REPLACED_KEY_LIFETIME));
        }
    }

    pub fn load_fallback_key(&mut self, hop_key: HopKey) {
        self.fallback_key = Some(DatagramKey::derive(hop_key));
    }

    /// Returns `None` while there is no key. Revoked units hold the fallback key, so it protects
    /// only records, and everything with a position stays under the current key. Every node
    /// hears the fallback key at all times, so records reach it whatever its hop key and its clock.
    pub fn select_key(&self, frame_type: FrameType) -> Option<DatagramKey> {
        match frame_type {
            FrameType::Record => self.fallback_key.or(self.current_key),
            _ => self.current_key,
        }
    }

    /// `key` is from `select_key`.
    pub fn encrypt(&mut self, key: DatagramKey, frame: &[u8]) -> Vec<u8> {
        let (envelope, datagram) = key.encrypt(self.next_counter, frame);
        self.sent_tags[usize::from(envelope.counter)] = Some(envelope.tag);
        self.next_counter = self.next_counter.wrapping_add(1);
        datagram
    }

    /// Returns the tag and the frame. The fallback key is in use only for records and key requests.
    pub fn decrypt(&mut self, datagram: &[u8], now: Monotonic) -> Result<(Tag, &[u8]), Rejection> {
        let (envelope, ciphertext) = Envelope::decode(datagram).ok_or(Rejection::Undecryptable)?;
        if self.sent_tags[usize::from(envelope.counter)] == Some(envelope.tag) {
            return Err(Rejection::Echo);
        }
        let replaced_key =
            (self.replaced_key).and_then(|(key, expiry)| (now < expiry).then_some(key));
        let keys = [self.current_key, self.fallback_key, replaced_key];
        let is_authentic = keys.into_iter().flatten().any(|key| {
            key.decrypt(envelope, ciphertext, &mut self.plaintext)
                && (Some(key) != self.fallback_key || !requires_hop_key(&self.plaintext))
        });
        (is_authentic.then_some((envelope.tag, &self.plaintext[..])))
            .ok_or(Rejection::Undecryptable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD_KEY: HopKey = HopKey([1; 32]);
    const NEW_KEY: HopKey = HopKey([2; 32]);
    const FALLBACK_KEY: HopKey = HopKey([3; 32]);
    const START: Monotonic = Monotonic::from_micros(0);
    const FRAME: &[u8] = b"44.06884,-121.31419";

    fn make_cipher(current_key: HopKey) -> DatagramCipher {
        let mut cipher = DatagramCipher::new().unwrap();
        cipher.load_fallback_key(FALLBACK_KEY);
        cipher.load_current_key(current_key, START);
        cipher
    }

    fn encrypt_frame(sender: &mut DatagramCipher, frame_type: FrameType) -> Vec<u8> {
        let key = sender.select_key(frame_type).unwrap();
        sender.encrypt(key, FRAME)
    }

    #[test]
    fn only_an_intact_datagram_of_another_sender_decrypts() {
        let (mut sender, mut receiver) = (make_cipher(OLD_KEY), make_cipher(OLD_KEY));
        let datagram = encrypt_frame(&mut sender, FrameType::Uplink);
        assert_eq!(receiver.decrypt(&datagram, START).unwrap().1, FRAME);
        assert_eq!(sender.decrypt(&datagram, START), Err(Rejection::Echo));
        let mut damaged_datagrams = vec![[&datagram[..], &[0]].concat()];
        for bit_index in 0..8 * datagram.len() {
            let mut damaged = datagram.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            damaged_datagrams.extend([damaged, datagram[..bit_index / 8].to_vec()]);
        }
        for damaged in damaged_datagrams {
            assert_eq!(
                receiver.decrypt(&damaged, START),
                Err(Rejection::Undecryptable)
            );
        }
    }

    #[test]
    fn revoked_unit_reads_only_records() {
        let (mut sender, mut revoked) = (make_cipher(NEW_KEY), make_cipher(OLD_KEY));
        for frame_type in [FrameType::Uplink, FrameType::Relay, FrameType::Record] {
            let datagram = encrypt_frame(&mut sender, frame_type);
            let is_readable = revoked.decrypt(&datagram, START).is_ok();
            assert_eq!(is_readable, frame_type == FrameType::Record);
            assert!(make_cipher(NEW_KEY).decrypt(&datagram, START).is_ok());
        }
    }

    #[test]
    fn revoked_unit_can_send_only_records_and_key_requests() {
        use firemesh_link::frame::{FrameKind, Header};
        let (mut revoked, mut receiver) = (make_cipher(OLD_KEY), make_cipher(NEW_KEY));
        let kinds = (0..8).filter_map(FrameKind::from_repr).filter(|&kind| {
            let sender = firemesh_types::UnitId(1);
            let frame = Header { kind, sender }.encode();
            let datagram = revoked.encrypt(DatagramKey::derive(FALLBACK_KEY), &frame);
            receiver.decrypt(&datagram, START).is_ok()
        });
        assert_eq!(
            Vec::from_iter(kinds),
            [FrameKind::Sync, FrameKind::KeyRequest]
        );
    }

    #[test]
    fn replaced_key_is_accepted_for_a_limited_time() {
        let datagram = encrypt_frame(&mut make_cipher(OLD_KEY), FrameType::Uplink);
        let mut receiver = make_cipher(OLD_KEY);
        receiver.load_current_key(NEW_KEY, START);
        receiver.load_current_key(NEW_KEY, START + Duration::from_secs(1));
        assert!(
            receiver
                .decrypt(&datagram, START + Duration::from_secs(9))
                .is_ok()
        );
        assert_eq!(
            receiver.decrypt(&datagram, START + REPLACED_KEY_LIFETIME),
            Err(Rejection::Undecryptable)
        );
    }

    #[test]
    fn repeats_of_a_frame_differ_and_each_of_the_last_256_is_an_echo() {
        let mut sender = make_cipher(OLD_KEY);
        let datagrams = (0..256).map(|_| encrypt_frame(&mut sender, FrameType::Uplink));
        let datagrams = std::collections::BTreeSet::from_iter(datagrams);
        assert_eq!(datagrams.len(), 256);
        for datagram in datagrams {
            assert_eq!(sender.decrypt(&datagram, START), Err(Rejection::Echo));
        }
    }

    #[test]
    fn clone_with_the_same_counter_is_no_echo() {
        let (mut original, mut clone) = (make_cipher(OLD_KEY), make_cipher(OLD_KEY));
        clone.next_counter = original.next_counter;
        encrypt_frame(&mut original, FrameType::Uplink);
        let datagram = clone.encrypt(DatagramKey::derive(OLD_KEY), b"another position");
        assert!(original.decrypt(&datagram, START).is_ok());
    }
}

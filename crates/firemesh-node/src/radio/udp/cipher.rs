//! The datagram format: version, 12-byte nonce, then the frame under ChaCha20-Poly1305.
//!
//! The nonce is 8 random bytes, drawn at each start, and a 31-bit counter. The random part also
//! identifies the node's own echoes. Version 0.2 set the counter's top bit if a delay report
//! followed the frame. Such a report is skipped.

use std::io;
use std::time::Duration;

use firemesh_proto::wire::record::requires_hop_key;
use firemesh_types::{FrameType, HopKey, Monotonic};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

pub(super) const CIPHER_OVERHEAD_BYTES: usize = 1 + NONCE_BYTES + TAG_BYTES;
pub(super) const REPORT_BYTES: usize = 3;

const FORMAT_VERSION: u8 = 2;
const SENDER_ID_BYTES: usize = size_of::<SenderId>();
const NONCE_BYTES: usize = SENDER_ID_BYTES + size_of::<u32>();
const TAG_BYTES: usize = 16;
const REPORT_FLAG: u32 = 1 << 31;
const KEY_CONTEXT: &str = "firemesh 2027-01 UDP radio datagram key";
/// Nodes change keys by their own clocks, so the replaced key is still heard for a moment.
const REPLACED_KEY_LIFETIME: Duration = Duration::from_secs(10);

type SenderId = u64;

pub(super) struct DatagramCipher {
    sender_id: SenderId,
    next_counter: u32,
    current_key: Option<HopKey>,
    replaced_key: Option<(HopKey, Monotonic)>,
    fallback_key: Option<HopKey>,
    plaintext: Vec<u8>,
}

impl DatagramCipher {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            sender_id: getrandom::u64()?,
            next_counter: 0,
            current_key: None,
            replaced_key: None,
            fallback_key: None,
            plaintext: Vec::new(),
        })
    }

    pub fn load_current_key(&mut self, hop_key: HopKey, now: Monotonic) {
        let key = derive_key(hop_key);
        if let Some(previous) = self
            .current_key
            .replace(key)
            .filter(|&previous| previous != key)
        {
            self.replaced_key = Some((previous, now + REPLACED_KEY_LIFETIME));
        }
    }

    pub fn load_fallback_key(&mut self, hop_key: HopKey) {
        self.fallback_key = Some(derive_key(hop_key));
    }

    /// Returns `None` while there is no key. Revoked units hold the fallback key, so it protects
    /// only records, and everything with a position stays under the current key. Every node
    /// hears the fallback key at all times, so records reach it whatever its hop key and its clock.
    pub fn select_key(&self, frame_type: FrameType) -> Option<HopKey> {
        match frame_type {
            FrameType::Record => self.fallback_key.or(self.current_key),
            _ => self.current_key,
        }
    }

    /// `key` is from `select_key`.
    pub fn encrypt(&mut self, key: HopKey, frame: &[u8]) -> Option<Vec<u8>> {
        if self.next_counter == REPORT_FLAG {
            (self.sender_id, self.next_counter) = (getrandom::u64().ok()?, 0);
        }
        let mut nonce = [0; NONCE_BYTES];
        nonce[..SENDER_ID_BYTES].copy_from_slice(&self.sender_id.to_le_bytes());
        nonce[SENDER_ID_BYTES..].copy_from_slice(&self.next_counter.to_le_bytes());
        self.next_counter += 1;
        let mut ciphertext = frame.to_vec();
        let unique_nonce = Nonce::assume_unique_for_key(nonce);
        load_key(key)
            .seal_in_place_append_tag(unique_nonce, Aad::from([FORMAT_VERSION]), &mut ciphertext)
            .ok()?;
        Some([&[FORMAT_VERSION][..], &nonce, &ciphertext].concat())
    }

    pub fn is_echo(&self, datagram: &[u8]) -> bool {
        datagram.get(1..=SENDER_ID_BYTES) == Some(&self.sender_id.to_le_bytes())
    }

    /// Returns `None` for an echo, another version, and a datagram that no key in use verifies.
    /// The fallback key is in use only for records and key requests.
    pub fn decrypt(&mut self, datagram: &[u8], now: Monotonic) -> Option<&[u8]> {
        let body = datagram.strip_prefix(&[FORMAT_VERSION])?;
        let (nonce, ciphertext) = body.split_first_chunk::<NONCE_BYTES>()?;
        if self.is_echo(datagram) {
            return None;
        }
        let replaced_key =
            (self.replaced_key).and_then(|(key, expiry)| (now < expiry).then_some(key));
        let mut keys = [self.current_key, self.fallback_key, replaced_key]
            .into_iter()
            .flatten();
        let length = keys.find_map(|key| {
            // A failed attempt overwrites its buffer, so each key needs a copy.
            ciphertext.clone_into(&mut self.plaintext);
            let (nonce, aad) = (
                Nonce::assume_unique_for_key(*nonce),
                Aad::from([FORMAT_VERSION]),
            );
            let frame = load_key(key).open_in_place(nonce, aad, &mut self.plaintext);
            let frame = frame.ok()?;
            (Some(key) != self.fallback_key || !requires_hop_key(frame)).then_some(frame.len())
        })?;
        let has_report = u32::from_le_bytes(*nonce.last_chunk()?) & REPORT_FLAG != 0;
        let report_length = if has_report { REPORT_BYTES } else { 0 };
        Some(&self.plaintext[..length.checked_sub(report_length)?])
    }
}

fn derive_key(hop_key: HopKey) -> HopKey {
    HopKey(blake3::derive_key(KEY_CONTEXT, &hop_key.0))
}

fn load_key(key: HopKey) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key.0).expect("a hop key has 32 bytes"))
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
        sender.encrypt(key, FRAME).unwrap()
    }

    #[test]
    fn only_an_intact_datagram_of_another_sender_decrypts() {
        let (mut sender, mut receiver) = (make_cipher(OLD_KEY), make_cipher(OLD_KEY));
        let datagram = encrypt_frame(&mut sender, FrameType::Uplink);
        assert_eq!(datagram.len(), FRAME.len() + CIPHER_OVERHEAD_BYTES);
        assert_eq!(receiver.decrypt(&datagram, START).unwrap(), FRAME);
        assert_eq!(sender.decrypt(&datagram, START), None);
        for index in 0..datagram.len() {
            let mut damaged = datagram.clone();
            damaged[index] ^= 1;
            assert_eq!(receiver.decrypt(&damaged, START), None);
            assert_eq!(receiver.decrypt(&datagram[..index], START), None);
        }
    }

    #[test]
    fn second_implementation_decrypts_a_datagram() {
        use chacha20poly1305::aead::{Aead, Payload};
        use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
        let datagram = encrypt_frame(&mut make_cipher(OLD_KEY), FrameType::Uplink);
        let (aad, body) = datagram.split_at(1);
        let (nonce, msg) = body.split_first_chunk::<NONCE_BYTES>().unwrap();
        let cipher = ChaCha20Poly1305::new(&derive_key(OLD_KEY).0.into());
        assert_eq!(
            cipher.decrypt(nonce.into(), Payload { msg, aad }).unwrap(),
            FRAME
        );
    }

    #[test]
    fn revoked_unit_reads_only_records() {
        let (mut sender, mut revoked) = (make_cipher(NEW_KEY), make_cipher(OLD_KEY));
        for frame_type in [FrameType::Uplink, FrameType::Relay, FrameType::Record] {
            let datagram = encrypt_frame(&mut sender, frame_type);
            let is_readable = revoked.decrypt(&datagram, START).is_some();
            assert_eq!(is_readable, frame_type == FrameType::Record);
            assert!(make_cipher(NEW_KEY).decrypt(&datagram, START).is_some());
        }
    }

    #[test]
    fn revoked_unit_can_send_only_records_and_key_requests() {
        use firemesh_link::frame::{FrameKind, Header};
        let (mut revoked, mut receiver) = (make_cipher(OLD_KEY), make_cipher(NEW_KEY));
        let kinds = (0..8).filter_map(FrameKind::from_repr).filter(|&kind| {
            let sender = firemesh_types::UnitId(1);
            let frame = Header { kind, sender }.encode();
            let datagram = revoked.encrypt(derive_key(FALLBACK_KEY), &frame).unwrap();
            receiver.decrypt(&datagram, START).is_some()
        });
        assert_eq!(
            Vec::from_iter(kinds),
            [FrameKind::Record, FrameKind::KeyRequest]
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
                .is_some()
        );
        assert_eq!(
            receiver.decrypt(&datagram, START + REPLACED_KEY_LIFETIME),
            None
        );
    }

    #[test]
    fn delay_report_of_the_previous_release_is_skipped() {
        let mut nonce = [7; NONCE_BYTES];
        nonce[NONCE_BYTES - 1] |= 0x80;
        let mut ciphertext = [FRAME, &[1; REPORT_BYTES]].concat();
        let (unique_nonce, aad) = (Nonce::assume_unique_for_key(nonce), [FORMAT_VERSION]);
        load_key(derive_key(OLD_KEY))
            .seal_in_place_append_tag(unique_nonce, Aad::from(aad), &mut ciphertext)
            .unwrap();
        let datagram = [&aad[..], &nonce, &ciphertext].concat();
        assert_eq!(make_cipher(OLD_KEY).decrypt(&datagram, START), Some(FRAME));
    }

    #[test]
    fn nonce_never_repeats_when_the_counter_ends() {
        let mut sender = make_cipher(OLD_KEY);
        let first = encrypt_frame(&mut sender, FrameType::Uplink);
        sender.next_counter = REPORT_FLAG - 1;
        for _ in 0..2 {
            let datagram = encrypt_frame(&mut sender, FrameType::Uplink);
            assert_ne!(datagram[..=NONCE_BYTES], first[..=NONCE_BYTES]);
            assert_eq!(make_cipher(OLD_KEY).decrypt(&datagram, START), Some(FRAME));
        }
    }
}

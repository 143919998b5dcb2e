//! The datagram format: version, 12-byte nonce, then the frame under ChaCha20-Poly1305.
//!
//! The nonce is 8 random bytes, drawn at each start, and a 32-bit send time that never repeats.
//! The random part also identifies the sender, and so the node's own echoes. The top bit of the
//! time says that a [`DelayReport`] follows the frame.

use std::io;
use std::time::Duration;

use firemesh_types::{FrameType, HopKey, Monotonic};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

pub(super) const CIPHER_OVERHEAD_BYTES: usize = 1 + NONCE_BYTES + TAG_BYTES;
pub(super) const REPORT_BYTES: usize = 3;

const FORMAT_VERSION: u8 = 2;
const SENDER_ID_BYTES: usize = size_of::<SenderId>();
const NONCE_BYTES: usize = SENDER_ID_BYTES + size_of::<u32>();
const TAG_BYTES: usize = 16;
/// The unit of the send time, which lasts for 19 hours. The sender then draws a new identifier.
const TICK_MICROS: u64 = 32;
const REPORT_FLAG: u32 = 1 << 31;
const REPORT_UNIT: Duration = Duration::from_millis(16);
const KEY_CONTEXT: &str = "firemesh 2027-01 UDP radio datagram key";
/// Nodes change keys by their own clocks, so the replaced key is still heard for a moment.
const REPLACED_KEY_LIFETIME: Duration = Duration::from_secs(10);

pub(super) type SenderId = u64;

/// The contents of a nonce, which the tag authenticates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SendStamp {
    pub sender_id: SenderId,
    /// Since the sender drew `sender_id`.
    pub time: Duration,
}

/// Two bytes of a neighbour's identifier, and the queueing delay of its datagrams in `REPORT_UNIT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct DelayReport(pub [u8; REPORT_BYTES]);

impl DelayReport {
    pub fn new(sender_id: SenderId, delay: Duration) -> Self {
        let [low_byte, high_byte, ..] = sender_id.to_le_bytes();
        // The cast saturates.
        Self([
            low_byte,
            high_byte,
            delay.div_duration_f64(REPORT_UNIT) as u8,
        ])
    }

    /// Returns `None` if the report is about another sender.
    pub fn get_delay_of(self, sender_id: SenderId) -> Option<Duration> {
        let [id_bytes @ .., unit_count] = self.0;
        (sender_id.to_le_bytes().starts_with(&id_bytes)).then(|| REPORT_UNIT * unit_count.into())
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Plaintext<'a> {
    pub stamp: SendStamp,
    pub frame: &'a [u8],
    /// The sender's report, if it is about this node.
    pub own_delay: Option<Duration>,
}

pub(super) struct DatagramCipher {
    sender_id: SenderId,
    sender_id_drawn_at: Monotonic,
    next_tick: u64,
    current_key: Option<HopKey>,
    replaced_key: Option<(HopKey, Monotonic)>,
    fallback_key: Option<HopKey>,
    is_on_fallback: bool,
    plaintext: Vec<u8>,
}

impl DatagramCipher {
    pub fn new(now: Monotonic) -> io::Result<Self> {
        Ok(Self {
            sender_id: getrandom::u64()?,
            sender_id_drawn_at: now,
            next_tick: 0,
            current_key: None,
            replaced_key: None,
            fallback_key: None,
            is_on_fallback: false,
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
        self.is_on_fallback = false;
    }

    pub fn load_fallback_key(&mut self, hop_key: HopKey) {
        self.fallback_key = Some(derive_key(hop_key));
        self.is_on_fallback = true;
    }

    /// Returns `None` while there is no key. Revoked units hold the fallback key, so it protects
    /// only records, and everything with a position stays under the current key.
    pub fn select_key(&self, frame_type: FrameType) -> Option<HopKey> {
        match frame_type {
            FrameType::Record if self.is_on_fallback => self.fallback_key,
            _ => self.current_key,
        }
    }

    /// `key` is from `select_key`, and `now` is when the datagram goes to the interface.
    pub fn encrypt(
        &mut self,
        key: HopKey,
        frame: &[u8],
        report: Option<DelayReport>,
        now: Monotonic,
    ) -> Option<Vec<u8>> {
        let elapsed_micros = (now - self.sender_id_drawn_at).as_micros() as u64;
        let mut tick = self.next_tick.max(elapsed_micros / TICK_MICROS);
        if tick >= REPORT_FLAG.into() {
            (self.sender_id, self.sender_id_drawn_at, tick) = (getrandom::u64().ok()?, now, 0);
        }
        self.next_tick = tick + 1;
        let time_field = tick as u32 | report.map_or(0, |_| REPORT_FLAG);
        let mut nonce = [0; NONCE_BYTES];
        nonce[..SENDER_ID_BYTES].copy_from_slice(&self.sender_id.to_le_bytes());
        nonce[SENDER_ID_BYTES..].copy_from_slice(&time_field.to_le_bytes());
        let mut ciphertext = frame.to_vec();
        ciphertext.extend(report.iter().flat_map(|report| report.0));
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
    pub fn decrypt(&mut self, datagram: &[u8], now: Monotonic) -> Option<Plaintext<'_>> {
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
            Some(frame.ok()?.len())
        })?;
        let time_field = u32::from_le_bytes(*nonce.last_chunk()?);
        let stamp = SendStamp {
            sender_id: SenderId::from_le_bytes(*nonce.first_chunk()?),
            time: Duration::from_micros(u64::from(time_field & !REPORT_FLAG) * TICK_MICROS),
        };
        let (mut frame, mut own_delay) = (&self.plaintext[..length], None);
        if time_field & REPORT_FLAG != 0 {
            let report;
            (frame, report) = frame.split_last_chunk()?;
            own_delay = DelayReport(*report).get_delay_of(self.sender_id);
        }
        Some(Plaintext {
            stamp,
            frame,
            own_delay,
        })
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
        let mut cipher = DatagramCipher::new(START).unwrap();
        cipher.load_fallback_key(FALLBACK_KEY);
        cipher.load_current_key(current_key, START);
        cipher
    }

    fn encrypt_frame(sender: &mut DatagramCipher, frame_type: FrameType) -> Vec<u8> {
        let key = sender.select_key(frame_type).unwrap();
        sender.encrypt(key, FRAME, None, START).unwrap()
    }

    #[test]
    fn only_an_intact_datagram_of_another_sender_decrypts() {
        let (mut sender, mut receiver) = (make_cipher(OLD_KEY), make_cipher(OLD_KEY));
        let datagram = encrypt_frame(&mut sender, FrameType::Uplink);
        assert_eq!(datagram.len(), FRAME.len() + CIPHER_OVERHEAD_BYTES);
        assert_eq!(receiver.decrypt(&datagram, START).unwrap().frame, FRAME);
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
    fn revoked_unit_reads_only_records_of_the_fallback_window() {
        let (mut sender, mut revoked) = (make_cipher(NEW_KEY), make_cipher(OLD_KEY));
        let record = encrypt_frame(&mut sender, FrameType::Record);
        assert_eq!(revoked.decrypt(&record, START), None);
        sender.load_fallback_key(FALLBACK_KEY);
        for frame_type in [FrameType::Uplink, FrameType::Relay, FrameType::Record] {
            let datagram = encrypt_frame(&mut sender, frame_type);
            let is_readable = revoked.decrypt(&datagram, START).is_some();
            assert_eq!(is_readable, frame_type == FrameType::Record);
            assert!(make_cipher(NEW_KEY).decrypt(&datagram, START).is_some());
        }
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
    fn report_reaches_only_its_subject_and_leaves_the_frame_and_the_time_alone() {
        let [mut sender, mut subject, mut bystander] = [OLD_KEY; 3].map(make_cipher);
        bystander.sender_id = subject.sender_id ^ 0x100;
        let key = sender.select_key(FrameType::Uplink).unwrap();
        for (send_micros, delay_ms, expected_ms) in [(64, 500, 496), (128, 60_000, 4080)] {
            let report = DelayReport::new(subject.sender_id, Duration::from_millis(delay_ms));
            let now = Monotonic::from_micros(send_micros);
            let datagram = sender.encrypt(key, FRAME, Some(report), now).unwrap();
            let expected_delay = Some(Duration::from_millis(expected_ms));
            for (receiver, own_delay) in [(&mut subject, expected_delay), (&mut bystander, None)] {
                let stamp = SendStamp {
                    sender_id: sender.sender_id,
                    time: now - START,
                };
                let expected = Plaintext {
                    stamp,
                    frame: FRAME,
                    own_delay,
                };
                assert_eq!(receiver.decrypt(&datagram, START), Some(expected));
            }
        }
    }

    #[test]
    fn stamp_gives_the_send_time_and_never_repeats() {
        let (mut sender, mut receiver) = (make_cipher(OLD_KEY), make_cipher(OLD_KEY));
        let key = sender.select_key(FrameType::Uplink).unwrap();
        let wrap_micros = TICK_MICROS << 31;
        let stamps = [0, 0, 64_000, wrap_micros - 1, wrap_micros - 1].map(|micros| {
            let datagram = sender.encrypt(key, FRAME, None, Monotonic::from_micros(micros));
            receiver.decrypt(&datagram.unwrap(), START).unwrap().stamp
        });
        assert_eq!(
            stamps.map(|stamp| stamp.time.as_micros() as u64),
            [0, TICK_MICROS, 64_000, wrap_micros - TICK_MICROS, 0]
        );
        assert_eq!(
            stamps.map(|stamp| stamp.sender_id == stamps[0].sender_id),
            [true, true, true, true, false]
        );
    }
}

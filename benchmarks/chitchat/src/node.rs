//! Adapts chitchat to a broadcast radio, as a firemesh protocol.

use std::collections::BTreeMap;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use chitchat::{ChitchatEnvelope, ChitchatMessage};
use firemesh_proto::{Boot, Input, Output, Protocol};
use firemesh_types::LinkId;
use firemesh_types::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Tuning;
use crate::codec::{decode_envelope, encode_envelope};
use crate::link::Link;
use crate::server::Server;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const NEIGHBOUR_TIMEOUT: Duration = Duration::from_secs(5);
/// With more frames waiting, a reply would be stale before it is sent.
const MAX_BACKLOG_FRAMES: usize = 16;

pub struct Node {
    boot: Boot,
    tuning: Tuning,
    server: Server,
    link: Link,
    rng: StdRng,
    heard_times: BTreeMap<UnitId, Monotonic>,
    next_handshake_time: Monotonic,
    is_started: bool,
}

impl Node {
    pub fn new(boot: Boot, tuning: Tuning) -> Self {
        let unit = boot.identity.certificate.key.unit;
        let mut rng = StdRng::from_seed(boot.seed);
        let interval = Duration::from_millis(tuning.interval_ms);
        Self {
            server: Server::start(unit, interval, interval.mul_f64(rng.random()))
                .expect("the server starts"),
            link: Link::new(unit, boot.radio, tuning.coded_percent),
            rng,
            heard_times: BTreeMap::new(),
            next_handshake_time: boot.now,
            is_started: false,
            boot,
            tuning,
        }
    }

    fn get_key(&self) -> KeyId {
        self.boot.identity.certificate.key
    }

    /// The value is the slot, the fix and the signature. No receiver spends time verifying it.
    fn make_update(&self, fix: Fix, outputs: &mut Vec<Output>) -> anyhow::Result<()> {
        let sequence = fix.time_ms as Slot / Slot::from(self.boot.identity.incident.slot_ms);
        let mut bytes = postcard::to_stdvec(&(sequence, Fix { time_ms: 0, ..fix }))?;
        if !self.tuning.unsigned {
            bytes.extend(self.boot.identity.sign_frame(&bytes));
        }
        let value = BASE64_STANDARD_NO_PAD.encode(bytes);
        let PictureEntry {
            key,
            sequence,
            hash,
            report,
            ..
        } = self.decode_entry(self.get_key().unit, &value)?;
        outputs.push(Output::Feed(FeedEvent::Made {
            key,
            sequence,
            hash,
            report,
            previous: None,
        }));
        self.server.set_value(&value);
        Ok(())
    }

    fn decode_entry(&self, unit: UnitId, value: &str) -> anyhow::Result<PictureEntry> {
        let bytes = BASE64_STANDARD_NO_PAD.decode(value)?;
        let (sequence, fix): (Slot, Fix) = postcard::from_bytes(&bytes)?;
        let time_ms = sequence as UnixMs * UnixMs::from(self.boot.identity.incident.slot_ms);
        Ok(PictureEntry {
            key: KeyId { unit, epoch: 0 },
            sequence,
            hash: blake3::hash(&bytes).as_bytes()[..16].try_into()?,
            report: Report {
                fix: Some(Fix { time_ms, ..fix }),
                has_fix: true,
            },
            trust: Trust::Trusted,
            suspicion: None,
            is_from_before_restart: false,
            age_offset_ms: 0,
        })
    }

    fn receive_frame(&mut self, now: Monotonic, frame: &[u8]) -> anyhow::Result<()> {
        let (header, datagram) = self.link.receive_frame(frame)?;
        self.heard_times.insert(header.sender, now);
        let is_addressee = header.addressee == self.get_key().unit;
        let Some(datagram) = datagram.filter(|_| is_addressee || !self.tuning.no_overhearing)
        else {
            return Ok(());
        };
        let ChitchatEnvelope { version, message } = decode_envelope(&datagram)?;
        let message = match message {
            message if is_addressee => message,
            // The server applies the delta of an `Ack` and sends no reply.
            ChitchatMessage::SynAck { delta, .. } | ChitchatMessage::Ack { delta } => {
                ChitchatMessage::Ack { delta }
            }
            _ => return Ok(()),
        };
        self.server
            .push_message(header.sender, ChitchatEnvelope { version, message });
        Ok(())
    }

    /// chitchat chooses peers from the whole cluster, most of which are out of range. Any peer
    /// can answer a `Syn`, so one `Syn` of each round goes to a neighbour and the rest are dropped.
    fn send_message(
        &mut self,
        now: Monotonic,
        addressee: UnitId,
        envelope: ChitchatEnvelope,
    ) -> anyhow::Result<()> {
        let backlog = self.link.count_backlog_frames();
        if !matches!(envelope.message, ChitchatMessage::Syn { .. }) {
            if backlog <= MAX_BACKLOG_FRAMES {
                self.link.send_datagram(
                    now,
                    addressee,
                    &encode_envelope(envelope)?,
                    FrameType::Relay,
                )?;
            }
        } else if now >= self.next_handshake_time && backlog == 0 {
            self.next_handshake_time = now + Duration::from_millis(self.tuning.interval_ms / 2);
            let peer = self.choose_neighbour(now).unwrap_or(addressee);
            self.link
                .send_datagram(now, peer, &encode_envelope(envelope)?, FrameType::Digest)?;
        }
        Ok(())
    }

    fn choose_neighbour(&mut self, now: Monotonic) -> Option<UnitId> {
        self.heard_times
            .retain(|_, heard_time| now - *heard_time < NEIGHBOUR_TIMEOUT);
        let neighbours: Vec<UnitId> = self.heard_times.keys().copied().collect();
        let get_weight = |unit: &UnitId| match self.boot.roster.certificates[unit.to_index()]
            .kind
            .is_long_range()
        {
            false => 1,
            true => u32::from(self.tuning.drone_weight),
        };
        neighbours
            .choose_weighted(&mut self.rng, get_weight)
            .ok()
            .copied()
    }

    fn publish_roster(&self, outputs: &mut Vec<Output>) {
        outputs.push(Output::LoadHopKey(
            LinkId::PRIMARY,
            self.boot.identity.hop_key,
        ));
        outputs.extend(self.boot.roster.certificates.iter().map(|certificate| {
            Output::Feed(FeedEvent::Enrolled(UnitProfile {
                unit: certificate.key.unit,
                callsign: certificate.callsign.clone(),
                kind: certificate.kind,
            }))
        }));
    }
}

impl Protocol for Node {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        match input {
            Input::Frame(_, frame) => self
                .receive_frame(now, frame)
                .expect("every node is honest"),
            Input::FramesSent(_, frame_count) => self.link.note_frames_sent(frame_count),
            Input::Gnss { epoch, .. } => {
                if let Some(fix) = epoch.fix.and_then(|fix| Fix::quantize(epoch.time_ms, &fix)) {
                    self.make_update(fix, outputs)
                        .expect("a fix can be encoded");
                }
            }
            _ => {}
        }
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        if !std::mem::replace(&mut self.is_started, true) {
            self.publish_roster(outputs);
        }
        self.server.run_until(now - self.boot.now);
        for (unit, value) in self.server.changes.try_iter() {
            let entry = self
                .decode_entry(unit, &value)
                .expect("every node is honest");
            outputs.push(Output::Feed(FeedEvent::Shown(entry)));
        }
        while let Ok((addressee, envelope)) = self.server.outbox.try_recv() {
            self.send_message(now, addressee, envelope)
                .expect("a message fits a UDP datagram");
        }
        while let Some((frame, frame_type)) = self.link.pop_frame(now) {
            outputs.push(Output::Transmit {
                link: LinkId::PRIMARY,
                frame,
                frame_type,
            });
        }
        now + POLL_INTERVAL
    }

    fn get_status(&self, _: Monotonic) -> ProtocolStatus {
        ProtocolStatus::default()
    }

    fn export_proof(&self, _: KeyId) -> Option<Vec<u8>> {
        None
    }
}

//! Frames on their way through the channel, and the airtime that they use.

use std::sync::Arc;
use std::time::Duration;

use firemesh_channel::{Delivery, Frame, RadioSet, Refusal};
use firemesh_check::record::TruthEvent;
use firemesh_types::FrameType;

use super::state::{Director, Payload, Reception};
use super::{Command, NodeCommand};
use crate::scenario::RadioKind;

/// The interval over which `select = "busiest"` compares airtime.
const BUSIEST_WINDOW: Duration = Duration::from_secs(5);

impl Director {
    pub(super) fn transmit_honest_frame(
        &mut self,
        radio: usize,
        bytes: Vec<u8>,
        frame_type: FrameType,
    ) {
        // Only a bridging rogue's own frames cross a partition. Its relaying must not heal it.
        let audience = self.is_bridge(radio).then(|| self.find_own_side(radio));
        self.enqueue_frame(
            radio,
            audience,
            Payload {
                bytes,
                frame_type,
                queued_time: self.now,
                labels: None,
            },
        );
    }

    pub(super) fn enqueue_frame(
        &mut self,
        radio: usize,
        audience: Option<RadioSet>,
        payload: Payload,
    ) {
        let is_misbehavior = payload.labels.is_some();
        let frame = Frame {
            length: payload.bytes.len(),
            audience,
            payload,
        };
        if let Err(Refusal::QueueFull | Refusal::TooLong) = self.channel.enqueue_frame(radio, frame)
        {
            self.report_departure(radio, is_misbehavior);
        }
    }

    /// An IP radio reports nothing, and the node's pacer counts its frames instead. A rogue's
    /// behaviour bypasses that pacer.
    pub(super) fn report_departure(&mut self, radio: usize, is_misbehavior: bool) {
        if is_misbehavior || self.scenario.channel.radio == RadioKind::Hopping {
            self.send_command(radio, NodeCommand::FramesSent(1));
        }
    }

    /// Returns the dwell that a radio reports for a frame that starts at `time`.
    pub(super) fn find_reported_dwell(&self, time: Duration) -> Option<u64> {
        (self.scenario.channel.radio == RadioKind::Hopping)
            .then(|| self.channel.compute_dwell_index(time))
    }

    pub(super) fn advance_channel(&mut self, now: Duration) {
        let mut deliveries = Vec::new();
        self.channel.advance(now, &mut deliveries);
        for delivery in deliveries {
            self.release_frames(delivery.end);
            self.now = delivery.end;
            self.account_airtime(&delivery);
            self.deliver_frame(delivery);
        }
        self.release_frames(now);
        self.now = self.now.max(now);
    }

    /// Passes frames that left the air now to the receivers' nodes, after the channel's latency.
    pub(super) fn receive_frames(&mut self, receivers: RadioSet, reception: Reception) {
        if reception.labels.is_some() {
            self.count_misbehavior(reception.transmitter, &reception.frames);
        }
        (self.receive_queue).push_frame(self.now, receivers, reception);
        self.release_frames(self.now);
    }

    pub(super) fn switch_off_radio(&mut self, radio: usize) {
        for radio in self.list_own_radios(radio) {
            self.channel.switch_off(radio);
            self.receive_queue.clear_radio(radio);
        }
    }

    /// Returns each radio's airtime within the last [`BUSIEST_WINDOW`].
    pub(super) fn sum_recent_airtime(&self) -> Vec<Duration> {
        let mut sums = vec![Duration::ZERO; self.radios.len()];
        for &(end, radio, airtime) in &self.airtime.recent {
            if end + BUSIEST_WINDOW >= self.now {
                sums[radio] += airtime;
            }
        }
        sums
    }

    pub(super) fn record_airtime(&mut self) {
        for (frame_type, usage) in std::mem::take(&mut self.airtime.unrecorded) {
            self.record_truth(TruthEvent::Airtime {
                frame_type,
                frame_count: usage.frame_count,
                bit_count: usage.bit_count,
                busy_micros: usage.airtime.as_micros() as u64,
            });
            if let Some(collisions) = usage.collisions {
                self.record_truth(TruthEvent::Collisions {
                    frame_type,
                    offered_count: collisions.offered_count,
                    lost_count: collisions.lost_count,
                });
            }
        }
    }

    pub(super) fn record_relay_count(&mut self) {
        let radio_count = std::mem::take(&mut self.airtime.relaying_radios).len() as u32;
        self.record_truth(TruthEvent::Relaying { radio_count });
    }

    /// Hands over the frames that arrive by `now`.
    fn release_frames(&mut self, now: Duration) {
        while let Some((time, receivers, reception)) = self.receive_queue.pop_arrival(now) {
            self.now = self.now.max(time);
            if let Some(labels) = &reception.labels {
                self.record_misbehavior_receipt(reception.transmitter, &receivers, labels);
            }
            if !receivers.is_clear() {
                self.commands.push(Command::Deliver {
                    receivers,
                    frames: reception.frames,
                    dwell_index: reception.dwell_index,
                });
            }
        }
    }

    fn account_airtime(&mut self, delivery: &Delivery<Payload>) {
        let airtime = delivery.end - delivery.start;
        let overhead_bytes = u32::from(self.scenario.channel.get_frame_overhead_bytes());
        let byte_count = delivery.payload.bytes.len() as u32 + overhead_bytes;
        self.record_frame(delivery, byte_count);
        let usage = self
            .airtime
            .unrecorded
            .entry(delivery.payload.frame_type)
            .or_default();
        usage.frame_count += 1;
        usage.bit_count += u64::from(byte_count) * 8;
        usage.airtime += airtime;
        if let Some(collisions) = delivery.collisions {
            let total = usage.collisions.get_or_insert_default();
            total.offered_count += collisions.offered_count;
            total.lost_count += collisions.lost_count;
        }
        if delivery.payload.frame_type == FrameType::Relay {
            self.airtime.relaying_radios.insert(delivery.transmitter);
        }
        let recent = &mut self.airtime.recent;
        recent.push_back((delivery.end, delivery.transmitter, airtime));
        while recent
            .pop_front_if(|(end, ..)| *end + BUSIEST_WINDOW < delivery.end)
            .is_some()
        {}
    }

    fn deliver_frame(&mut self, delivery: Delivery<Payload>) {
        let Delivery {
            transmitter,
            mut receivers,
            payload,
            ..
        } = delivery;
        let dwell_index = self.find_reported_dwell(delivery.start);
        if !delivery.is_transmitter_reset {
            if let Some(dwell_index) = dwell_index {
                self.send_command(transmitter, NodeCommand::Dwell(dwell_index));
            }
            self.report_departure(transmitter, payload.labels.is_some());
        }
        if payload.labels.is_none() {
            self.share_with_rogues(transmitter, &mut receivers, &payload.bytes);
        }
        let reception = Reception {
            transmitter,
            frames: Arc::new([payload.bytes]),
            dwell_index,
            labels: payload.labels.map(Arc::from),
        };
        self.receive_frames(receivers, reception);
    }
}

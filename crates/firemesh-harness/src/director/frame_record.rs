//! Records each frame that leaves the air, for the checker's tracer.

use firemesh_channel::Delivery;
use firemesh_check::record::{AirFrame, Content, FramePart, TruthEvent};

use super::state::{Director, Payload};
use crate::frame_inspector::list_frame_parts;

impl Director {
    /// `byte_count` includes the channel's overhead.
    pub(super) fn record_frame(&mut self, delivery: &Delivery<Payload>, byte_count: u32) {
        let payload = &delivery.payload;
        // The record knows only nodes.
        let transmitter = (self.get_host(delivery.transmitter)).unwrap_or(delivery.transmitter);
        let mut receivers = delivery.receivers.clone();
        for radio in
            (self.get_node_count()..self.radios.len()).filter(|radio| delivery.receivers[*radio])
        {
            receivers.extend(self.get_host(radio));
        }
        let is_thief = transmitter >= self.get_node_count();
        let parts = if payload.labels.is_some() || is_thief {
            vec![FramePart {
                byte_count,
                content: Content::Rogue,
            }]
        } else {
            let now_ms = self.get_unix_ms();
            let slot = now_ms as u64 / u64::from(self.scenario.get_slot_ms());
            list_frame_parts(&payload.bytes, now_ms, slot)
        };
        let queued_micros = (delivery.end - payload.queued_time).as_micros();
        self.record_truth(TruthEvent::Frame(Box::new(AirFrame {
            transmitter: transmitter as u16,
            frame_type: payload.frame_type,
            queued_micros: queued_micros.try_into().unwrap_or(u32::MAX),
            airtime_nanos: (delivery.end - delivery.start).as_nanos() as u64,
            byte_count,
            receivers,
            parts,
        })));
    }
}

//! Carries datagrams of any size in erasure-coded radio frames.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{FrameType, Monotonic, RADIO_QUEUE_CAPACITY, RadioProfile, UnitId};
use reed_solomon_erasure::galois_8::ReedSolomon;
use serde::{Deserialize, Serialize};

const MAX_HEADER_BYTES: usize = 12;
/// Partly received datagrams that are kept for each sender.
const REASSEMBLY_DEPTH: u16 = 16;

pub struct Link {
    unit: UnitId,
    radio: RadioProfile,
    coded_percent: usize,
    next_datagram_id: u16,
    /// Keyed by release time, datagram and shard.
    pending_frames: BTreeMap<(Monotonic, u16, u8), (Vec<u8>, FrameType)>,
    queued_frame_count: usize,
    /// A completed datagram keeps an empty list, so that its remaining frames are ignored.
    shards: BTreeMap<(UnitId, u16), Vec<Option<Vec<u8>>>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    pub sender: UnitId,
    pub addressee: UnitId,
    datagram_id: u16,
    shard_index: u8,
    length: u16,
}

impl Link {
    pub fn new(unit: UnitId, radio: RadioProfile, coded_percent: u16) -> Self {
        Self {
            unit,
            radio,
            coded_percent: coded_percent.into(),
            next_datagram_id: 0,
            pending_frames: BTreeMap::new(),
            queued_frame_count: 0,
            shards: BTreeMap::new(),
        }
    }

    pub fn send_datagram(
        &mut self,
        now: Monotonic,
        addressee: UnitId,
        bytes: &[u8],
        frame_type: FrameType,
    ) -> anyhow::Result<()> {
        let (data_count, total_count) = self.count_shards(bytes.len());
        let shard_bytes = bytes.len().div_ceil(data_count);
        let mut padded = bytes.to_vec();
        padded.resize(shard_bytes * total_count, 0);
        let mut shards: Vec<_> = padded.chunks_mut(shard_bytes).collect();
        if total_count > data_count {
            ReedSolomon::new(data_count, total_count - data_count)?.encode(&mut shards)?;
        }
        let datagram_id = self.next_datagram_id;
        self.next_datagram_id = datagram_id.wrapping_add(1);
        // A jammed dwell destroys all of its frames, so the parity goes into later dwells.
        let spacing = Duration::from_millis(self.radio.dwell_ms.into());
        for (index, shard) in shards.into_iter().enumerate() {
            let header = Header {
                sender: self.unit,
                addressee,
                datagram_id,
                shard_index: index.try_into()?,
                length: bytes.len().try_into()?,
            };
            let frame = [&postcard::to_stdvec(&header)?, &*shard].concat();
            let release_time = now + spacing * (index / data_count) as u32;
            self.pending_frames.insert(
                (release_time, datagram_id, header.shard_index),
                (frame, frame_type),
            );
        }
        Ok(())
    }

    /// Returns the frame's header, and its datagram if this frame completes it.
    pub fn receive_frame(&mut self, frame: &[u8]) -> anyhow::Result<(Header, Option<Vec<u8>>)> {
        let (header, shard): (Header, _) = postcard::take_from_bytes(frame)?;
        let (data_count, total_count) = self.count_shards(header.length.into());
        self.shards.retain(|&(sender, id), _| {
            sender != header.sender
                || (header.datagram_id.wrapping_sub(id) as i16).unsigned_abs() < REASSEMBLY_DEPTH
        });
        let shards = self
            .shards
            .entry((header.sender, header.datagram_id))
            .or_insert_with(|| vec![None; total_count]);
        if let Some(slot) = shards.get_mut(usize::from(header.shard_index)) {
            *slot = Some(shard.to_vec());
        }
        if shards.iter().flatten().count() < data_count {
            return Ok((header, None));
        }
        let mut shards = std::mem::take(shards);
        if total_count > data_count {
            ReedSolomon::new(data_count, total_count - data_count)?
                .reconstruct_data(&mut shards)?;
        }
        Ok((
            header,
            Some(
                shards
                    .into_iter()
                    .flatten()
                    .flatten()
                    .take(header.length.into())
                    .collect(),
            ),
        ))
    }

    /// Returns the next frame that is due and fits the radio's queue.
    pub fn pop_frame(&mut self, now: Monotonic) -> Option<(Vec<u8>, FrameType)> {
        let entry = self.pending_frames.first_entry().filter(|entry| {
            entry.key().0 <= now && self.queued_frame_count < RADIO_QUEUE_CAPACITY
        })?;
        self.queued_frame_count += 1;
        Some(entry.remove())
    }

    pub fn note_frames_sent(&mut self, frame_count: usize) {
        self.queued_frame_count -= frame_count;
    }

    pub fn count_backlog_frames(&self) -> usize {
        self.pending_frames.len() + self.queued_frame_count
    }

    /// Returns the number of data shards, and the number of all shards.
    fn count_shards(&self, length: usize) -> (usize, usize) {
        let data_count =
            length.div_ceil(usize::from(self.radio.max_frame_bytes) - MAX_HEADER_BYTES);
        (data_count, data_count * self.coded_percent / 100)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_half_of_the_frames_restores_a_datagram_once() {
        let datagram: Vec<u8> = (0..5000).map(|index| (index % 251) as u8).collect();
        let [mut sender, mut receiver] =
            [0, 1].map(|unit| Link::new(UnitId(unit), RadioProfile::default(), 200));
        sender
            .send_datagram(Monotonic::default(), UnitId(1), &datagram, FrameType::Relay)
            .unwrap();
        let frames: Vec<_> =
            std::iter::from_fn(|| sender.pop_frame(Monotonic::from_micros(1_000_000))).collect();
        assert_eq!(frames.len(), 10);
        let received =
            [9, 1, 7, 3, 6, 0].map(|index| receiver.receive_frame(&frames[index].0).unwrap().1);
        assert_eq!(received, [None, None, None, None, Some(datagram), None]);
    }
}

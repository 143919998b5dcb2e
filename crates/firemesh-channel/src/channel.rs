//! The shared air: it takes frames from radios and decides who receives each, and when.

use std::ops::Range;
use std::time::Duration;

use firemesh_types::HopKey;
use rand::distr::Bernoulli;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::access::Scheduler;
use crate::hopping::Tuning;
use crate::jammer::Jammer;
use crate::medium::AttachedMedium;
use crate::topology::Topology;
use crate::{ChannelConfig, Collisions, Elevation, JammerConfig, Medium, Position, RadioSet};

/// The channel. It never reads a frame's payload `P`.
///
/// Every radio starts switched off and without a hop key. Call [`Channel::advance`] before each
/// change, because changes apply at the time that the channel has reached.
pub struct Channel<P> {
    config: ChannelConfig,
    now: Duration,
    /// Keeps dwell boundaries from coinciding with the start of the run or with GNSS epochs.
    dwell_phase: Duration,
    topology: Topology,
    tuning: Tuning,
    jammers: Vec<Jammer>,
    fading_rng: ChaCha8Rng,
    powered: RadioSet,
    /// Radios that transmit and receive nothing.
    deaf: RadioSet,
    /// Frames that each radio holds, the one on air included.
    queue_depths: Vec<usize>,
    nets: Vec<NetAccess<P>>,
    on_air: Vec<Transmission<P>>,
    /// If set, it holds the frames in place of `nets` and `on_air`.
    attached: Option<AttachedMedium<P>>,
}

#[derive(Debug)]
pub struct Frame<P> {
    pub length: usize,
    /// Restricts the receivers. Only rogues aim frames.
    pub audience: Option<RadioSet>,
    pub payload: P,
}

/// A frame whose airtime has ended.
#[derive(Debug)]
pub struct Delivery<P> {
    pub transmitter: usize,
    pub start: Duration,
    pub end: Duration,
    pub receivers: RadioSet,
    /// `None` without an attached medium.
    pub collisions: Option<Collisions>,
    /// True if the transmitter was switched off meanwhile, which already emptied its queue.
    pub is_transmitter_reset: bool,
    pub payload: P,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the radio is switched off")]
    SwitchedOff,
    #[error("the frame is longer than max_frame_bytes")]
    TooLong,
    #[error("the radio's queue is full")]
    QueueFull,
}

/// Each net has an airtime budget of its own.
struct NetAccess<P> {
    scheduler: Scheduler<Frame<P>>,
    /// Under spatial reuse, the frame whose turn has come while its area is busy.
    next_frame: Option<(usize, Frame<P>)>,
}

impl<P> NetAccess<P> {
    fn new(radio_count: usize) -> Self {
        Self {
            scheduler: Scheduler::new(radio_count),
            next_frame: None,
        }
    }
}

struct Transmission<P> {
    /// Its `receivers` are those tuned in and not jammed at the start.
    delivery: Delivery<P>,
    audience: Option<RadioSet>,
}

impl<P> Channel<P> {
    /// `elevations` has one element for each radio. No radio is in range until it has a position.
    pub fn new(
        config: ChannelConfig,
        jammers: Vec<JammerConfig>,
        elevations: Vec<Elevation>,
        seed: [u8; 32],
    ) -> Self {
        let radio_count = elevations.len();
        let mut rng = ChaCha8Rng::from_seed(seed);
        let dwell = Duration::from_millis(config.radio.dwell_ms.into());
        Self {
            now: Duration::ZERO,
            dwell_phase: rng.random_range(Duration::ZERO..dwell),
            topology: Topology::new(elevations),
            tuning: Tuning::new(radio_count, config.frequency_count),
            jammers: (jammers.into_iter())
                .map(|jammer| Jammer::new(jammer, config.frequency_count, rng.random()))
                .collect(),
            fading_rng: rng,
            powered: RadioSet::with_capacity(radio_count),
            deaf: RadioSet::with_capacity(radio_count),
            queue_depths: vec![0; radio_count],
            nets: vec![NetAccess::new(radio_count)],
            on_air: Vec::new(),
            attached: None,
            config,
        }
    }

    /// Puts each radio on the net of its index, or on none. Radios of different nets share only the
    /// jammers. Call it before the first positions and frames.
    pub fn set_nets(&mut self, net_indexes: Vec<Option<usize>>) {
        let net_count = net_indexes
            .iter()
            .flatten()
            .max()
            .map_or(0, |index| index + 1);
        (self.nets).resize_with(net_count, || NetAccess::new(net_indexes.len()));
        self.topology.net_indexes = net_indexes;
    }

    /// Hands channel access to `medium`. Call it after the last [`Channel::block_link`] and before
    /// the first frame, then set the positions.
    pub fn attach_medium(&mut self, mut medium: Box<dyn Medium>) {
        for (first, second) in self.topology.list_blocked_links() {
            medium.block_link(first, second);
        }
        self.attached = Some(AttachedMedium::new(medium));
    }

    /// Returns the first failure of the attached medium, after which no frame is delivered.
    pub fn get_medium_error(&self) -> Option<&std::io::Error> {
        self.attached.as_ref()?.error.as_ref()
    }

    pub fn get_elevations(&self) -> &[Elevation] {
        self.topology.get_elevations()
    }

    /// Moves time forward to `now`, and appends the frames whose airtime has ended, in order.
    pub fn advance(&mut self, now: Duration, deliveries: &mut Vec<Delivery<P>>) {
        if now > self.now
            && let Some(attached) = &mut self.attached
        {
            for (queued, completed) in attached.advance(now) {
                let mut transmission = self.create_transmission(
                    queued.radio,
                    queued.frame,
                    completed.start..completed.end,
                );
                transmission.delivery.is_transmitter_reset = queued.is_transmitter_reset;
                let neighbours = self.find_neighbours(queued.radio);
                transmission.delivery.collisions = Some(Collisions {
                    offered_count: neighbours.count_ones(..) as u64,
                    lost_count: neighbours.difference_count(&completed.receivers) as u64,
                });
                (transmission.delivery.receivers).intersect_with(&completed.receivers);
                deliveries.push(self.finish_transmission(transmission));
            }
        }
        while let Some((index, end)) = self.find_next_end()
            && end <= now
        {
            self.now = end;
            let transmission = self.on_air.remove(index);
            let transmitter = transmission.delivery.transmitter;
            deliveries.push(self.finish_transmission(transmission));
            self.start_transmissions(transmitter);
        }
        self.now = self.now.max(now);
    }

    /// Returns when the next frame's airtime ends, if any frame is on air. An attached medium's
    /// frames do not count.
    pub fn get_next_delivery_time(&self) -> Option<Duration> {
        self.find_next_end().map(|(_, end)| end)
    }

    pub fn compute_dwell_index(&self, time: Duration) -> u64 {
        let dwell_micros = u64::from(self.config.radio.dwell_ms) * 1000;
        (time + self.dwell_phase).as_micros() as u64 / dwell_micros
    }

    pub fn enqueue_frame(&mut self, radio: usize, frame: Frame<P>) -> Result<(), Refusal> {
        let net_index = self.topology.net_indexes[radio].filter(|_| self.powered.contains(radio));
        let net_index = net_index.ok_or(Refusal::SwitchedOff)?;
        if frame.length > self.config.radio.max_frame_bytes.into() {
            return Err(Refusal::TooLong);
        }
        if self.queue_depths[radio] >= self.config.get_queue_capacity() {
            return Err(Refusal::QueueFull);
        }
        self.queue_depths[radio] += 1;
        if let Some(attached) = &mut self.attached {
            attached.enqueue_frame(self.now, radio, frame);
            return Ok(());
        }
        let cost_bytes = frame.length + usize::from(self.config.radio.frame_overhead_bytes);
        self.nets[net_index]
            .scheduler
            .push_frame(radio, cost_bytes, frame);
        self.start_transmissions(radio);
        Ok(())
    }

    /// Returns the switched-on radios that a frame from `radio` can reach. A frame that uses no
    /// airtime reaches all of them.
    pub fn find_neighbours(&self, radio: usize) -> RadioSet {
        let mut neighbours = self.topology.find_neighbours(radio);
        neighbours.intersect_with(&self.powered);
        neighbours.difference_with(&self.deaf);
        neighbours
    }

    /// Returns the radios in range of `radio`, itself included, whatever their state or side.
    pub fn get_coverage(&self, radio: usize) -> &RadioSet {
        self.topology.get_coverage(radio)
    }

    /// `positions` has one element for each radio.
    pub fn set_positions(&mut self, positions: &[Position]) {
        self.topology.set_positions(&self.config, positions);
        if let Some(attached) = &mut self.attached {
            attached.medium.set_positions(positions);
        }
        for jammer in &mut self.jammers {
            jammer.set_positions(positions);
        }
    }

    /// Puts two radios out of each other's range, from the next [`Channel::set_positions`] on.
    pub fn block_link(&mut self, first: usize, second: usize) {
        self.topology.block_link(first, second);
    }

    pub fn load_hop_key(&mut self, radio: usize, key: HopKey) {
        self.tuning.load_key(radio, key);
    }

    pub fn switch_on(&mut self, radio: usize) {
        self.powered.insert(radio);
    }

    /// A deaf radio still transmits, and is in no radio's [`Channel::find_neighbours`].
    pub fn set_deaf(&mut self, radio: usize, is_deaf: bool) {
        self.deaf.set(radio, is_deaf);
    }

    /// The radio loses its key and its queue. A frame that is on air completes, and on an attached
    /// medium it only interferes.
    pub fn switch_off(&mut self, radio: usize) {
        self.powered.remove(radio);
        self.tuning.erase_key(radio);
        for net in &mut self.nets {
            net.scheduler.clear_queue(radio);
            net.next_frame
                .take_if(|(transmitter, _)| *transmitter == radio);
        }
        if let Some(attached) = &mut self.attached {
            attached.clear_queue(radio);
        }
        self.queue_depths[radio] = 0;
        for Transmission { delivery, .. } in &mut self.on_air {
            delivery.is_transmitter_reset |= delivery.transmitter == radio;
            delivery.receivers.remove(radio);
        }
        self.start_transmissions(radio);
    }

    /// Stops frames from crossing between `sides`, which must cover every radio exactly once.
    pub fn add_partition(&mut self, partition_id: usize, sides: Vec<RadioSet>) {
        self.topology.add_partition(partition_id, sides);
    }

    pub fn remove_partition(&mut self, partition_id: usize) {
        self.topology.remove_partition(partition_id);
    }

    /// A bridge hears, and is heard on, every side of a partition.
    pub fn set_bridge(&mut self, radio: usize, is_bridge: bool) {
        self.topology.set_bridge(radio, is_bridge);
    }

    fn find_next_end(&self) -> Option<(usize, Duration)> {
        (self
            .on_air
            .iter()
            .map(|transmission| transmission.delivery.end)
            .enumerate())
        .min_by_key(|&(_, end)| end)
    }

    /// Starts what may go on air in the net of `member`.
    fn start_transmissions(&mut self, member: usize) {
        let net_indexes = &self.topology.net_indexes;
        let Some(net_index) = net_indexes[member] else {
            return;
        };
        let is_in_net =
            |other: &Transmission<P>| net_indexes[other.delivery.transmitter] == Some(net_index);
        if self.config.spatial_reuse {
            self.start_overlapping_transmissions(net_index);
        } else if !self.on_air.iter().any(is_in_net)
            && let Some((radio, frame)) = self.nets[net_index].scheduler.pop_frame()
        {
            self.start_transmission(radio, frame);
        }
    }

    /// The frame whose turn has come reserves its area. Otherwise short-range radios could keep
    /// a long-range radio off the air for good.
    fn start_overlapping_transmissions(&mut self, net_index: usize) {
        let mut busy_area = RadioSet::with_capacity(self.queue_depths.len());
        for transmission in &self.on_air {
            busy_area.union_with(
                self.topology
                    .get_coverage(transmission.delivery.transmitter),
            );
        }
        while let Some((radio, frame)) = (self.nets[net_index].next_frame.take())
            .or_else(|| self.nets[net_index].scheduler.pop_frame())
        {
            let is_clear = busy_area.is_disjoint(self.topology.get_coverage(radio));
            busy_area.union_with(self.topology.get_coverage(radio));
            if !is_clear {
                self.nets[net_index].next_frame = Some((radio, frame));
                break;
            }
            self.start_transmission(radio, frame);
        }
        while let Some((radio, frame)) = (self.nets[net_index].scheduler)
            .pop_spare_frame(|radio| busy_area.is_disjoint(self.topology.get_coverage(radio)))
        {
            busy_area.union_with(self.topology.get_coverage(radio));
            self.start_transmission(radio, frame);
        }
    }

    fn start_transmission(&mut self, radio: usize, frame: Frame<P>) {
        let end = self.now + self.config.radio.compute_airtime(frame.length);
        let transmission = self.create_transmission(radio, frame, self.now..end);
        self.on_air.push(transmission);
    }

    fn create_transmission(
        &mut self,
        radio: usize,
        frame: Frame<P>,
        airtime: Range<Duration>,
    ) -> Transmission<P> {
        let dwell_index = self.compute_dwell_index(airtime.start);
        let receivers = match self.tuning.get_frequency(radio, dwell_index) {
            Some(frequency) => {
                let mut listeners = self.tuning.find_listeners(frequency, dwell_index);
                for jammer in &mut self.jammers {
                    jammer.remove_jammed(airtime.start, dwell_index, frequency, &mut listeners);
                }
                listeners
            }
            None => RadioSet::with_capacity(self.queue_depths.len()),
        };
        let delivery = Delivery {
            transmitter: radio,
            start: airtime.start,
            end: airtime.end,
            receivers,
            collisions: None,
            is_transmitter_reset: false,
            payload: frame.payload,
        };
        Transmission {
            delivery,
            audience: frame.audience,
        }
    }

    fn finish_transmission(&mut self, transmission: Transmission<P>) -> Delivery<P> {
        let mut delivery = transmission.delivery;
        if !delivery.is_transmitter_reset {
            self.queue_depths[delivery.transmitter] -= 1;
        }
        delivery
            .receivers
            .intersect_with(&self.find_neighbours(delivery.transmitter));
        if let Some(audience) = &transmission.audience {
            delivery.receivers.intersect_with(audience);
        }
        if self.config.fading_loss > 0.0
            && let Ok(is_faded) = Bernoulli::new(self.config.fading_loss.min(1.0))
        {
            for receiver in delivery.receivers.clone().ones() {
                delivery
                    .receivers
                    .set(receiver, !self.fading_rng.sample(is_faded));
            }
        }
        delivery
    }
}

//! The one interface between the node and its radio.

pub mod absent;
pub mod pacer;
pub mod second;
pub mod stand_in;
pub mod udp;

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;

use firemesh_proto::{Input, Output, Protocol};
use firemesh_types::{FeedEvent, FrameType, GnssEpoch, HopKey, LinkId, Monotonic, RadioProfile};
use serde::{Deserialize, Serialize};

use crate::clock::read_monotonic_clock;

/// The `[radio.KIND]` table of the configuration.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum RadioConfig {
    /// An IP radio.
    Udp(udp::UdpConfig),
    /// The simulated channel of `firemesh run`.
    StandIn(stand_in::StandInConfig),
}

impl RadioConfig {
    pub fn is_absent(&self) -> bool {
        matches!(self, Self::StandIn(config) if config.is_absent)
    }
}

/// A broadcast radio. The protocol thread calls every method, so none may wait for the air.
///
/// Each turn of the event loop calls `receive` if the socket is readable, then any number of
/// `transmit` and `load_hop_key`, then `flush`. An error stops the node, so a radio absorbs
/// transient failures, such as an interface that is down.
pub trait Radio {
    fn get_profile(&self) -> RadioProfile;

    /// Returns false if the node has no radio, so that its frames take no airtime.
    fn is_present(&self) -> bool {
        true
    }

    /// Returns false for a radio that floods frames by itself.
    fn may_relay(&self) -> bool {
        true
    }

    /// Returns the evidence that the radio repeats broadcasts by itself, if there is any.
    fn get_broadcast_repeater(&self) -> Option<BroadcastRepeater> {
        None
    }

    /// Returns the descriptor that becomes readable when `receive` has work.
    fn get_socket(&self) -> BorrowedFd<'_>;

    /// Returns the name of the radio's network interface, if that is known.
    fn get_interface(&self) -> Option<&str> {
        None
    }

    /// Returns why the host's network cannot carry the radio's frames, if the radio knows a cause.
    fn get_problem(&self) -> Option<&str> {
        None
    }

    /// Hands a bounded number of waiting events to `deliver`.
    fn receive(&mut self, deliver: &mut dyn FnMut(RadioEvent<'_>)) -> io::Result<()>;

    /// Until this time the event loop does not wake for the socket, so that frames share a wake-up.
    /// It still calls `receive` in every turn.
    fn get_next_receive_time(&self) -> Monotonic {
        Monotonic::default()
    }

    /// Returns whether the last `receive` stopped at its bound, so that the next must not wait.
    fn has_backlog(&self) -> bool {
        false
    }

    /// Counts the received frames that `receive` dropped because no hop key in use decrypts them.
    fn get_undecryptable_count(&self) -> u64 {
        0
    }

    /// Queues `frame`. Each call is later counted once, sent or refused, by
    /// [`RadioEvent::FramesSent`] or [`FlushOutcome::sent_frame_count`].
    fn transmit(&mut self, frame: Vec<u8>, frame_type: FrameType);

    fn load_hop_key(&mut self, hop_key: HopKey);

    /// Tunes to the fallback key, which revoked units hold too, until the next `load_hop_key`.
    fn load_fallback_hop_key(&mut self, hop_key: HopKey) {
        self.load_hop_key(hop_key);
    }

    /// Has the radio load each key at its time, in place of an earlier schedule. The same loads
    /// still follow as calls, so a radio that accepts a late one can ignore this.
    fn schedule_hop_keys(&mut self, _loads: Vec<(Monotonic, HopKey)>) {}

    /// Sends what is due at `now`.
    fn flush(&mut self, now: Monotonic) -> io::Result<FlushOutcome>;

    /// Reports that the API is listening. Only the stand-in passes it on.
    fn report_ready(&mut self, _api_address: SocketAddr) {}

    /// Reports the events that the API has served since `time`. Only the stand-in records them.
    fn record_feed(&mut self, _time: Monotonic, _events: &[FeedEvent]) {}

    /// Forwards a message of the harness's wrapper. Only the stand-in has a harness.
    fn send_harness_message(&mut self, _message: &[u8]) {}
}

/// Hands a bounded number of the radio's waiting events to `observe`, and then to `protocol`.
/// Until `receive_time` the protocol chose not to read frames, so that wait is no lag.
pub(crate) fn pass_events(
    radio: &mut dyn Radio,
    link: LinkId,
    receive_time: Monotonic,
    protocol: &mut dyn Protocol,
    outputs: &mut Vec<Output>,
    mut observe: impl FnMut(&RadioEvent<'_>),
) -> io::Result<()> {
    let undecryptable_count = radio.get_undecryptable_count();
    radio.receive(&mut |event| {
        observe(&event);
        // Read for each event, because this thread can lose the CPU at any point.
        let now = read_monotonic_clock();
        let input = match event {
            RadioEvent::Frame(frame) => Input::Frame(link, frame),
            RadioEvent::Arrival(arrived_at) => {
                Input::ReceiveLag(link, now - arrived_at.max(receive_time).min(now))
            }
            RadioEvent::FramesSent(frame_count) => Input::FramesSent(link, frame_count),
            RadioEvent::Dwell(dwell_index) => Input::Dwell(link, dwell_index),
            RadioEvent::Gnss { epoch, read_at } => Input::Gnss {
                epoch,
                queue_delay: now - read_at,
            },
            RadioEvent::Record(record) => Input::Record(record),
            RadioEvent::Harness(message) => Input::Harness(message),
        };
        protocol.handle_input(now, input, outputs);
    })?;
    if radio.get_undecryptable_count() > undecryptable_count {
        protocol.handle_input(
            read_monotonic_clock(),
            Input::UndecryptableFrames(link),
            outputs,
        );
    }
    Ok(())
}

/// What repeats each broadcast beneath the node, which multiplies the airtime of every frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BroadcastRepeater {
    BatmanAdv,
    /// An 802.11s mesh point with `mesh_fwding` on.
    Ieee80211s,
    /// Many datagrams arrive more than once.
    DuplicateDatagrams,
}

#[derive(Debug)]
pub enum RadioEvent<'a> {
    Frame(&'a [u8]),
    /// When the host received the following frame. Without it, that is now.
    Arrival(Monotonic),
    /// This many more of the node's own frames have left the queue.
    FramesSent(usize),
    /// The dwell in which the following frames, received or sent, started. Reported on each change.
    Dwell(u64),
    /// An epoch of the radio's built-in GNSS receiver.
    Gnss {
        epoch: GnssEpoch,
        read_at: Monotonic,
    },
    /// An encoded record from the stand-in's authority.
    Record(&'a [u8]),
    /// A stand-in message for the harness's wrapper.
    Harness(&'a [u8]),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FlushOutcome {
    /// The frames that left the queue, sent or refused, since the previous `flush`.
    pub sent_frame_count: usize,
    /// When `flush` must be called again, for a radio that paces its queue.
    pub next_flush: Option<Monotonic>,
}

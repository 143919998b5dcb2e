//! Receivers lease their forwarders: each signed update names a primary and a standby, and nobody volunteers.

mod collector;
mod forwarder;
mod listener;
mod origin;
mod selection;
mod stream;

use crate::node::{Design, Frame, NodeConfig, SLOT_MS, Slot};
use crate::units::{Unit, UnitSet};

/// A tuning value that the environment can override.
macro_rules! parameter {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> =
            std::sync::LazyLock::new(|| crate::node::get_parameter($name, $default as f64));
        *VALUE
    }};
}
pub(crate) use parameter;

type Context<'a> = crate::node::Context<'a, Message>;
const NEVER: i64 = -1_000_000;

#[derive(Clone)]
pub enum Message {
    Uplink {
        leases: [Option<Unit>; 2],
        live_count: usize,
    },
    Stream(Box<StreamHeader>),
    Nack {
        target: Unit,
        generation: Slot,
        deficit: u32,
        repair_count: u32,
    },
    /// A digest: the units whose newest signature, as of `slot`, has not arrived, and those that lack two.
    Pull {
        target: Unit,
        slot: Slot,
        due: Box<UnitSet>,
        overdue: Box<UnitSet>,
    },
}

#[derive(Clone)]
pub struct StreamHeader {
    symbol: Option<stream::Symbol>,
    /// Generation, source symbols and repair symbols sent.
    counts: Vec<(Slot, u32, u32)>,
    is_idle: bool,
    sequence: i64,
    time_ms: i64,
    follower_count: usize,
    poll: Option<collector::Poll>,
}

struct TokenBucket {
    level: f64,
    capacity: f64,
}

impl TokenBucket {
    fn new(capacity: f64) -> Self {
        Self {
            level: capacity,
            capacity,
        }
    }
    fn add_tokens(&mut self, amount: f64) {
        self.level = (self.level + amount).min(self.capacity);
    }
    fn take_token(&mut self, reserve: f64) -> bool {
        let is_available = self.level >= 1.0 + reserve;
        if is_available {
            self.level -= 1.0;
        }
        is_available
    }
}

/// What this node knows of one unit.
#[derive(Clone)]
struct Peer {
    head: Slot,
    /// Bit `n` is set if the update of `head - n` is held.
    held_slots: u64,
    heard_ms: i64,
    stream_heard_ms: i64,
    idle_ms: i64,
    sequence: i64,
    /// Its count of live units, less this node's at that time.
    surplus: i64,
    follower_count: usize,
    /// Decaying counts of the verified members that its stream brought, and of those that it brought first.
    score: f64,
    first_score: f64,
    excluded_until_ms: i64,
}

pub struct Node {
    config: NodeConfig,
    cadence: i64,
    slot: Slot,
    peers: Vec<Peer>,
    origin: origin::Origin,
    collector: collector::Collector,
    forwarder: forwarder::Forwarder,
    listener: listener::Listener,
}

impl Design for Node {
    type Message = Message;

    fn new(config: NodeConfig, now_ms: i64) -> Self {
        let uplink_share = (config.unit_count * (64 + config.frame_overhead)) as f64 * 2.0
            / 0.6
            / config.bytes_per_second;
        let cadence = ((uplink_share / parameter!("UPLINK_SHARE", 0.36)).ceil() as i64).clamp(1, 4);
        let peer = Peer {
            head: NEVER,
            held_slots: 0,
            heard_ms: NEVER,
            stream_heard_ms: NEVER,
            idle_ms: NEVER,
            sequence: NEVER,
            surplus: 0,
            follower_count: 0,
            score: 0.0,
            first_score: 0.0,
            excluded_until_ms: 0,
        };
        Self {
            cadence,
            slot: now_ms / SLOT_MS,
            peers: vec![peer; config.unit_count],
            origin: origin::Origin::new(),
            collector: Default::default(),
            forwarder: forwarder::Forwarder::new(&config),
            listener: listener::Listener::new(),
            config,
        }
    }

    fn get_label(message: &Message) -> &'static str {
        match message {
            Message::Uplink { .. } => "uplink",
            Message::Stream(header) if header.follower_count == 0 => "standby",
            Message::Stream(header) => header.symbol.as_ref().map_or("poll", |symbol| {
                if symbol.is_repair { "repair" } else { "source" }
            }),
            Message::Nack { .. } => "nack",
            Message::Pull { .. } => "pull",
        }
    }

    fn handle_frame(&mut self, context: &mut Context, frame: &Frame<Message>) {
        self.peers[frame.sender].heard_ms = context.now_ms;
        match &frame.message {
            Message::Uplink { leases, live_count } => {
                if frame.bundles[0].slot == self.slot {
                    self.peers[frame.sender].surplus =
                        *live_count as i64 - self.origin.live_count as i64;
                }
                self.collect_uplink(frame, leases);
            }
            Message::Stream(header) => {
                self.read_stream(context, frame, header);
                self.answer_poll(context, frame.sender, header);
            }
            &Message::Nack {
                target,
                generation,
                deficit,
                repair_count,
            } if target == self.config.unit => {
                self.forwarder
                    .request_repair(generation, deficit, repair_count)
            }
            Message::Nack { .. } => {}
            Message::Pull {
                target,
                slot,
                due,
                overdue,
            } if *target == self.config.unit => {
                self.answer_pull(context, frame.sender, *slot, due, overdue)
            }
            Message::Pull { target, due, .. } => self.overhear_pull(*target, due),
        }
    }

    fn handle_sent(&mut self, _context: &mut Context, frame: &Frame<Message>, is_suspect: bool) {
        self.forwarder.suspect_fraction +=
            0.02 * (f64::from(u8::from(is_suspect)) - self.forwarder.suspect_fraction);
        if let Message::Stream(header) = &frame.message
            && is_suspect
        {
            self.forwarder.handle_suspect_frame(header);
        }
    }

    fn handle_tick(&mut self, context: &mut Context) {
        if context.now_ms / SLOT_MS > self.slot {
            self.slot = context.now_ms / SLOT_MS;
            self.expire_streams();
            self.expire_followers();
            let is_urgent = self.select_leases(context);
            self.start_turn(context, is_urgent);
        }
        self.send_uplink(context);
        self.close_bundles(context);
        self.send_stream(context);
        self.send_pull(context);
    }
}

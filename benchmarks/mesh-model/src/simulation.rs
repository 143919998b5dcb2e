//! Drives one design over the shared channel, with deficit round robin and generic rogues.

use crate::checker::Checker;
use crate::collision::CollisionChannel;
use crate::node::{
    Bundle, Context, Design, Frame, NodeConfig, SLOT_MS, TICK_MS, get_parameter, hash_pair,
};
use crate::scenario::Fields;
use crate::units::{Unit, UnitSet};
use crate::world::World;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

const QUANTUM_BYTES: usize = 64;
const DWELL_MS: i64 = 10;

type SharedFrame<D> = Rc<Frame<<D as Design>::Message>>;

/// A length, and a frame unless it is junk.
type Queued<M> = (usize, Option<Rc<Frame<M>>>);

enum Input<M> {
    Received(Rc<Frame<M>>),
    Sent(Rc<Frame<M>>, bool),
}

struct Host<D: Design> {
    node: Option<D>,
    /// With the time at which the radio hands each over.
    inbox: VecDeque<(i64, Input<D::Message>)>,
    /// Frames on their way to the radio, with their arrival times. The delay stands for verification and scheduling.
    pipeline: VecDeque<(i64, Frame<D::Message>)>,
    radio: VecDeque<Queued<D::Message>>,
    deficit_bytes: usize,
    stall_end_ms: i64,
    heard_dwells: [i64; 4],
}

/// What `receiver` gets of a frame from a rogue, which aims each frame at the listeners that it chooses.
fn filter_frame<M: Clone>(
    world: &World,
    frame: &Rc<Frame<M>>,
    receiver: Unit,
    victims: &UnitSet,
) -> Option<Rc<Frame<M>>> {
    let is_own = |bundle: &Rc<Bundle>| bundle.creator == frame.sender;
    let bundles = &frame.bundles;
    let is_delivered = match world.devices[frame.sender].behavior.as_str() {
        "blackhole" => bundles
            .iter()
            .all(|bundle| is_own(bundle) && bundle.members.contains(receiver)),
        // Other forwarders see its work, and the crews that depend on it get nothing.
        "pollute" => bundles.is_empty() || world.devices[receiver].is_drone,
        "censor"
            if !victims.contains(receiver) && !bundles.is_empty() && bundles.iter().all(is_own) =>
        {
            let remove_victims = |bundle: &Rc<Bundle>| {
                Rc::new(Bundle {
                    id: !bundle.id,
                    members: bundle.members.difference(victims),
                    ..**bundle
                })
            };
            return Some(Rc::new(Frame {
                message: frame.message.clone(),
                bundles: bundles.iter().map(remove_victims).collect(),
                ..**frame
            }));
        }
        "censor" => {
            victims.contains(receiver)
                || bundles
                    .iter()
                    .all(|bundle| bundle.members.intersection(victims).is_empty())
        }
        _ => true,
    };
    is_delivered.then(|| frame.clone())
}

pub fn run_simulation<D: Design>(scenario: &toml::Value, seed: u64) -> String {
    let mut world = World::new(scenario, seed);
    let mut rng = fastrand::Rng::with_seed(!seed);
    let unit_count = world.devices.len();
    let is_ip_radio =
        get_parameter("IP_RADIO", 0.0) > 0.0 || world.channel.get_text("radio") == "ip";
    let config = NodeConfig {
        unit: 0,
        unit_count,
        drones: (0..unit_count)
            .filter(|&unit| world.devices[unit].is_drone)
            .collect(),
        bytes_per_second: world.channel.get_number("bitrate_bps", 2.5e6) / 8.0,
        frame_overhead: get_parameter(
            "OVERHEAD",
            world.channel.get_number(
                "frame_overhead_bytes",
                if is_ip_radio { 71.0 } else { 16.0 },
            ),
        ) as usize,
        is_ip_radio,
    };
    let queue_limit = if is_ip_radio { 1000 } else { 32 };
    let fading_loss = world.channel.get_number("fading_loss", 0.0);
    let duration_ms =
        (get_parameter("DURATION_S", scenario.get_number("duration_s", 60.0)) * 1000.0) as i64;
    let (warmup_ms, loss_limit) = (
        (get_parameter("WARMUP_S", scenario.get_number("warmup_s", 10.0)) * 1000.0) as i64,
        get_parameter("LOSS_LIMIT", 0.5001),
    );
    let stall_probability = get_parameter("STALLS_PER_S", 0.05) * TICK_MS as f64 / 1000.0;
    let victims: UnitSet = (0..unit_count)
        .filter(|&unit| hash_pair(seed, unit as u64).is_multiple_of(10))
        .collect();
    let create_host = |_| Host::<D> {
        node: None,
        inbox: VecDeque::new(),
        pipeline: VecDeque::new(),
        radio: VecDeque::new(),
        deficit_bytes: 0,
        stall_end_ms: 0,
        heard_dwells: [-1; 4],
    };
    let mut hosts: Vec<_> = (0..unit_count).map(create_host).collect();
    let mut checker = Checker::new(unit_count);
    let mut backlogged = VecDeque::new();
    let mut on_air: VecDeque<(f64, f64, SharedFrame<D>, UnitSet)> = VecDeque::new();
    let mut unreported: VecDeque<(i64, bool, SharedFrame<D>)> = VecDeque::new();
    let is_sensor_ideal = get_parameter("IDEAL_SENSOR", 0.0) > 0.0;
    let mut air_free_ms = 0.0_f64;
    let mut bytes_by_label = BTreeMap::new();
    let mut bytes_by_second = BTreeMap::new();
    let mut outbox = Vec::new();
    // COLLISIONS=1 senses within range only. COLLISIONS=2 senses everywhere, so it has no hidden terminals.
    let collision_mode = get_parameter("COLLISIONS", 0.0);
    let mut collision_channel = (collision_mode > 0.0).then(|| {
        CollisionChannel::new(
            get_parameter("BACKOFF_SLOTS", 16.0) as usize,
            collision_mode > 1.0,
        )
    });
    let (mut collided_count, mut offered_count) = (0, 0);
    let [min_latency_ms, max_latency_ms, batch_interval_ms] =
        ["MIN_LATENCY_MS", "MAX_LATENCY_MS", "BATCH_INTERVAL_MS"]
            .map(|name| get_parameter(name, 0.0) as i64);
    let draw_handover_ms = |now_ms: i64, rng: &mut fastrand::Rng| {
        let due_ms = match max_latency_ms {
            0 => now_ms,
            _ => now_ms + rng.i64(min_latency_ms..=max_latency_ms),
        };
        due_ms + (-due_ms).rem_euclid(batch_interval_ms.max(1))
    };

    for now_ms in (0..duration_ms).step_by(TICK_MS as usize) {
        world.apply_events(now_ms);
        if now_ms % SLOT_MS == 0 {
            let links = world.advance_slot(now_ms, loss_limit);
            checker.start_slot(
                world.devices.iter().map(|device| device.position).collect(),
                links,
                warmup_ms,
            );
        }
        while let Some((start_ms, _, frame, collided)) =
            on_air.pop_front_if(|entry| entry.1 <= now_ms as f64)
        {
            let (jammed, dwell) = (world.get_jammed_units(start_ms), start_ms as i64 / DWELL_MS);
            for receiver in world.in_range[frame.sender]
                .difference(&jammed)
                .difference(&collided)
                .iter()
            {
                if fading_loss == 0.0 || rng.f64() >= fading_loss {
                    hosts[receiver].heard_dwells[dwell as usize % 4] = dwell;
                    let due_ms = draw_handover_ms(now_ms, &mut rng);
                    let received = filter_frame(&world, &frame, receiver, &victims);
                    (hosts[receiver].inbox)
                        .extend(received.map(|frame| (due_ms, Input::Received(frame))));
                }
            }
            if !is_ip_radio {
                unreported.push_back((dwell, jammed.contains(frame.sender), frame));
            }
        }
        while let Some((dwell, is_jammed, frame)) =
            unreported.pop_front_if(|entry| is_sensor_ideal || (entry.0 + 1) * DWELL_MS <= now_ms)
        {
            let host = &mut hosts[frame.sender];
            let is_suspect = if is_sensor_ideal {
                is_jammed || rng.f64() < 0.1
            } else {
                host.heard_dwells[dwell as usize % 4] != dwell
            };
            host.inbox
                .push_back((now_ms, Input::Sent(frame, is_suspect)));
        }
        for (unit, host) in hosts.iter_mut().enumerate() {
            let device = &world.devices[unit];
            if now_ms < device.up_from_ms {
                host.node.take_if(|_| device.loses_state);
                host.inbox.clear();
                host.pipeline.clear();
                host.radio.truncate(1);
                continue;
            }
            if rng.f64() < stall_probability {
                host.stall_end_ms = now_ms + rng.i64(20..150);
            }
            if now_ms >= host.stall_end_ms {
                let node = host.node.get_or_insert_with(|| {
                    D::new(
                        NodeConfig {
                            unit,
                            ..config.clone()
                        },
                        now_ms,
                    )
                });
                let queue_depth = (!is_ip_radio).then(|| {
                    host.pipeline.len()
                        + host
                            .radio
                            .iter()
                            .filter(|queued| queued.1.is_some())
                            .count()
                });
                let is_leech = device.behavior == "leech";
                let mut context = Context {
                    now_ms,
                    rng: &mut rng,
                    queue_depth,
                    is_leech,
                    unit,
                    outbox: &mut outbox,
                    checker: &mut checker,
                };
                while let Some((_, input)) = host.inbox.pop_front_if(|entry| entry.0 <= now_ms) {
                    match input {
                        Input::Received(frame) => node.handle_frame(&mut context, &frame),
                        Input::Sent(frame, is_suspect) => {
                            node.handle_sent(&mut context, &frame, is_suspect)
                        }
                    }
                }
                node.handle_tick(&mut context);
                host.pipeline.extend(
                    outbox
                        .drain(..)
                        .map(|frame| (now_ms + rng.i64(-4..=10), frame)),
                );
            }
            let was_idle = host.radio.is_empty();
            while let Some((_, frame)) = host.pipeline.pop_front_if(|entry| entry.0 <= now_ms) {
                if host.radio.len() < queue_limit {
                    host.radio.push_back((frame.length, Some(Rc::new(frame))));
                }
            }
            match device.behavior.as_str() {
                "saturate" if host.radio.len() < 4 => {
                    host.radio.extend([(1200, None), (1200, None)])
                }
                "replay" | "forge" | "blackhole" | "censor" | "pollute"
                    if now_ms % 20 == 0 && was_idle =>
                {
                    host.radio.push_back((150, None))
                }
                _ => {}
            }
            if was_idle && !host.radio.is_empty() {
                backlogged.push_back(unit);
            }
        }
        if let Some(channel) = &mut collision_channel {
            backlogged
                .drain(..)
                .for_each(|unit| channel.add_contender(unit, &mut rng));
            let access_ms = channel.get_mean_access_ms();
            let take_frame = |unit: Unit| {
                let (length, frame) = hosts[unit].radio.pop_front()?;
                let cost_bytes = length + config.frame_overhead;
                Some((
                    (cost_bytes, frame),
                    cost_bytes as f64 * 1000.0 / config.bytes_per_second - access_ms,
                    !hosts[unit].radio.is_empty(),
                ))
            };
            for transmission in channel.advance(
                (now_ms + TICK_MS) as f64,
                &world.in_range,
                &mut rng,
                take_frame,
            ) {
                let ((cost_bytes, frame), unit) = (transmission.payload, transmission.sender);
                world.devices[unit].recent_bytes += cost_bytes as f64;
                let label = frame
                    .as_ref()
                    .filter(|_| world.devices[unit].behavior.is_empty())
                    .map_or("rogue", |frame| D::get_label(&frame.message));
                *bytes_by_label.entry(label).or_insert(0) +=
                    if now_ms >= warmup_ms { cost_bytes } else { 0 };
                collided_count += world.in_range[unit]
                    .intersection(&transmission.collided)
                    .len();
                offered_count += world.in_range[unit].len();
                on_air.extend(frame.map(|frame| {
                    (
                        transmission.start_ms,
                        transmission.end_ms,
                        frame,
                        transmission.collided,
                    )
                }));
            }
        }
        air_free_ms = air_free_ms.max(now_ms as f64);
        while air_free_ms < (now_ms + TICK_MS) as f64
            && let Some(unit) = backlogged.pop_front()
        {
            let host = &mut hosts[unit];
            host.deficit_bytes += QUANTUM_BYTES;
            while let Some((length, frame)) = host
                .radio
                .pop_front_if(|queued| queued.0 + config.frame_overhead <= host.deficit_bytes)
            {
                let (cost_bytes, start_ms) = (length + config.frame_overhead, air_free_ms);
                host.deficit_bytes -= cost_bytes;
                air_free_ms += cost_bytes as f64 * 1000.0 / config.bytes_per_second;
                world.devices[unit].recent_bytes += cost_bytes as f64;
                let honest_frame = frame
                    .as_ref()
                    .filter(|_| world.devices[unit].behavior.is_empty());
                let label = honest_frame.map_or("rogue", |frame| D::get_label(&frame.message));
                *bytes_by_label.entry(label).or_insert(0) +=
                    if now_ms >= warmup_ms { cost_bytes } else { 0 };
                bytes_by_second
                    .entry(label)
                    .or_insert_with(|| vec![0; duration_ms as usize / 1000])
                    [now_ms as usize / 1000] += cost_bytes;
                on_air
                    .extend(frame.map(|frame| (start_ms, air_free_ms, frame, UnitSet::default())));
            }
            if host.radio.is_empty() {
                host.deficit_bytes = 0;
            } else {
                backlogged.push_back(unit);
            }
        }
    }

    let to_percent = |bytes: usize| {
        bytes as f64 * 1e5 / config.bytes_per_second / (duration_ms - warmup_ms) as f64
    };
    let shares: Vec<_> = bytes_by_label
        .iter()
        .map(|(label, &bytes)| format!("{label} {:.1}", to_percent(bytes)))
        .collect();
    let node_seconds = (unit_count as i64 * duration_ms / 1000) as u64;
    if get_parameter("TRACE", 0.0) > 0.0 {
        for (label, seconds) in &bytes_by_second {
            let percents: String = seconds
                .iter()
                .map(|&bytes| format!("{:3.0}", bytes as f64 * 100.0 / config.bytes_per_second))
                .collect();
            eprintln!("{label:<8}{percents}");
        }
        eprintln!("late seconds: {:?}", checker.late_seconds);
    }
    let collided = if offered_count > 0 {
        format!(
            " collided {:.0}%",
            collided_count as f64 * 100.0 / offered_count as f64
        )
    } else {
        String::new()
    };
    format!(
        "{:<22} seed {seed} late {:>8} ({:.3}%) p50/p99/p999/max {:?} near late {:.3}% max age {} airtime {:.0}% ({}) over 2700 ms {} verified/s {} in {} late seconds {:?}{collided}",
        scenario.get_text("name"),
        checker.get_late_count(),
        checker.get_late_count() as f64 * 100.0 / checker.get_pair_count() as f64,
        [0.5, 0.99, 0.999, 1.0].map(|fraction| checker.get_percentile_ms(fraction)),
        checker.near_counts.1 as f64 * 100.0 / checker.near_counts.0 as f64,
        checker.max_age_ms,
        to_percent(bytes_by_label.values().sum()),
        shares.join(", "),
        checker.count_pairs_above(2700),
        checker.verified_member_count / node_seconds,
        checker.verified_bundle_count / node_seconds,
        &checker.late_seconds[..checker.late_seconds.len().min(8)],
    )
}

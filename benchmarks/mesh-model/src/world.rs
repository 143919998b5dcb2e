//! Ground truth: motion, links, jammers, events and who is rogue.

use crate::node::{SLOT_MS, hash_pair};
use crate::scenario::{Fields, draw_in_disc, draw_position, get_distance};
use crate::units::{Unit, UnitSet};
use toml::Value;

pub struct Device {
    pub group: String,
    pub is_drone: bool,
    pub position: [f64; 2],
    start_position: [f64; 2],
    waypoint: [f64; 2],
    speed_mps: f64,
    roam_m: f64,
    /// The device is off before this time.
    pub up_from_ms: i64,
    pub loses_state: bool,
    pub behavior: String,
    pub is_ever_rogue: bool,
    rogue_end_ms: i64,
    side: usize,
    /// Bytes on air, with a decay of about 5 s.
    pub recent_bytes: f64,
}

struct Jammer {
    pattern: String,
    loss: f64,
    period_ms: f64,
    active_ms: std::ops::Range<i64>,
    center: [f64; 2],
    radius_m: f64,
    covered: UnitSet,
}

pub struct World {
    scenario: Value,
    pub channel: Value,
    pub devices: Vec<Device>,
    pub in_range: Vec<UnitSet>,
    jammers: Vec<Jammer>,
    partition_end_ms: i64,
    seed: u64,
    rng: fastrand::Rng,
}

impl World {
    pub fn new(scenario: &Value, seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut devices = Vec::new();
        for group in scenario.get_list("group") {
            let count = group.get_number("count", 0.0) as usize;
            for index in 0..count {
                let position = draw_position(&group["layout"], index, count, &mut rng);
                devices.push(Device {
                    group: group.get_text("name").into(),
                    is_drone: group.get_text("kind") == "drone",
                    position,
                    start_position: position,
                    waypoint: position,
                    speed_mps: group.get_number("speed_mps", 0.0),
                    roam_m: group.get_number("roam_m", 300.0),
                    up_from_ms: group.get_ms("start_s", 0.0),
                    loses_state: true,
                    behavior: String::new(),
                    is_ever_rogue: false,
                    rogue_end_ms: 0,
                    side: 0,
                    recent_bytes: 0.0,
                });
            }
        }
        let create_jammer = |jammer: &Value| Jammer {
            pattern: jammer.get_text("pattern").into(),
            loss: jammer.get_number("loss", 1.0),
            period_ms: jammer.get_number("period_ms", 1000.0),
            active_ms: jammer.get_ms("start_s", 0.0)..jammer.get_ms("end_s", 1e6),
            center: jammer.get_point("center_m"),
            radius_m: jammer.get_number("radius_m", 1e9),
            covered: UnitSet::default(),
        };
        Self {
            scenario: scenario.clone(),
            channel: scenario
                .get("channel")
                .cloned()
                .unwrap_or(Value::Table(toml::Table::new())),
            devices,
            in_range: Vec::new(),
            jammers: scenario
                .get_list("jammer")
                .iter()
                .map(create_jammer)
                .collect(),
            partition_end_ms: 0,
            seed,
            rng,
        }
    }

    pub fn apply_events(&mut self, now_ms: i64) {
        let select_due = |list: &str, key: &str| -> Vec<Value> {
            self.scenario
                .get_list(list)
                .iter()
                .filter(|entry| entry.get_ms(key, 0.0) == now_ms)
                .cloned()
                .collect()
        };
        let (rogues, events) = (select_due("rogue", "start_s"), select_due("event", "at_s"));
        for rogue in rogues {
            let is_on_air = rogue.get("airtime").and_then(Value::as_bool) == Some(true);
            for unit in self.select_units(&rogue) {
                let device = &mut self.devices[unit];
                device.behavior = if is_on_air {
                    "saturate"
                } else {
                    rogue.get_text("behavior")
                }
                .into();
                device.is_ever_rogue = true;
                device.rogue_end_ms = rogue.get_ms("end_s", 1e6);
            }
        }
        for event in events {
            let end_ms = now_ms + event.get_ms("duration_s", 1e6);
            match event.get_text("action") {
                action @ ("kill" | "pause" | "revoke") => {
                    for unit in self.select_units(&event) {
                        self.devices[unit].up_from_ms = end_ms;
                        self.devices[unit].loses_state = action != "pause";
                    }
                }
                "partition" => {
                    self.partition_end_ms = end_ms;
                    for device in &mut self.devices {
                        let has_group = |side: &Value| {
                            side.as_array()
                                .is_some_and(|names| names.contains(&device.group.as_str().into()))
                        };
                        device.side = event
                            .get_list("sides")
                            .iter()
                            .position(has_group)
                            .unwrap_or(usize::MAX);
                    }
                }
                _ => {}
            }
        }
    }

    fn select_units(&mut self, entry: &Value) -> Vec<Unit> {
        let now_ms = entry.get_ms("at_s", entry.get_number("start_s", 0.0));
        let is_eligible = |device: &Device| {
            device.group == entry.get_text("group")
                && !device.is_ever_rogue
                && device.up_from_ms <= now_ms
        };
        let mut units: Vec<Unit> = (0..self.devices.len())
            .filter(|&unit| is_eligible(&self.devices[unit]))
            .collect();
        self.rng.shuffle(&mut units);
        if entry.get_text("select") == "busiest" {
            units.sort_by(|&left, &right| {
                self.devices[right]
                    .recent_bytes
                    .total_cmp(&self.devices[left].recent_bytes)
            });
        }
        units.truncate(entry.get_number("count", 1e9) as usize);
        units
    }

    /// Moves the devices by one slot, and returns the links that count for the delivery promise.
    pub fn advance_slot(&mut self, now_ms: i64, loss_limit: f64) -> Vec<UnitSet> {
        for device in &mut self.devices {
            let (step, distance) = (
                device.speed_mps * SLOT_MS as f64 / 1000.0,
                get_distance(device.position, device.waypoint),
            );
            if distance <= step {
                device.waypoint = draw_in_disc(device.start_position, device.roam_m, &mut self.rng);
            } else {
                device.position = [0, 1].map(|axis| {
                    device.position[axis]
                        + (device.waypoint[axis] - device.position[axis]) * step / distance
                });
            }
            device.recent_bytes *= 0.85;
            if now_ms >= device.rogue_end_ms {
                device.behavior.clear();
            }
        }
        let ranges_m = [
            ("range_ground_ground_m", 1500.0),
            ("range_air_ground_m", 6000.0),
            ("range_air_air_m", 15000.0),
        ]
        .map(|(key, default)| self.channel.get_number(key, default));
        let blocked_fraction = self.channel.get_number("blocked_link_fraction", 0.0);
        let (devices, units) = (&self.devices, 0..self.devices.len());
        let is_linked = |left: Unit, right: Unit| {
            let (from, to) = (&devices[left], &devices[right]);
            left != right
                && (now_ms >= self.partition_end_ms || from.side == to.side)
                && get_distance(from.position, to.position)
                    <= ranges_m[usize::from(from.is_drone) + usize::from(to.is_drone)]
                && to_fraction(hash_pair(
                    !self.seed,
                    (left.min(right) * 8192 + left.max(right)) as u64,
                )) >= blocked_fraction
        };
        self.in_range = units
            .clone()
            .map(|left| {
                units
                    .clone()
                    .filter(|&right| is_linked(left, right))
                    .collect()
            })
            .collect();
        for jammer in &mut self.jammers {
            jammer.covered = units
                .clone()
                .filter(|&unit| {
                    get_distance(devices[unit].position, jammer.center) <= jammer.radius_m
                })
                .collect();
        }
        let fading_loss = self.channel.get_number("fading_loss", 0.0);
        let get_loss = |unit: Unit| {
            let jammers = self.jammers.iter().filter(|jammer| {
                jammer.active_ms.contains(&now_ms) && jammer.covered.contains(unit)
            });
            1.0 - (1.0 - fading_loss) * jammers.map(|jammer| 1.0 - jammer.loss).product::<f64>()
        };
        let is_running = |&unit: &Unit| {
            !devices[unit].is_ever_rogue
                && now_ms >= devices[unit].up_from_ms + 3000
                && get_loss(unit) <= loss_limit
        };
        let running: UnitSet = units.clone().filter(is_running).collect();
        units
            .map(|unit| {
                if running.contains(unit) {
                    self.in_range[unit].intersection(&running)
                } else {
                    UnitSet::default()
                }
            })
            .collect()
    }

    /// The receivers that lose a frame that starts at `time_ms`. A dwell is 10 ms.
    pub fn get_jammed_units(&self, time_ms: f64) -> UnitSet {
        let is_jamming = |(index, jammer): &(usize, &Jammer)| {
            let draw = match jammer.pattern.as_str() {
                "burst" => (time_ms / jammer.period_ms
                    + to_fraction(hash_pair(self.seed, *index as u64)))
                .fract(),
                _ => to_fraction(hash_pair(
                    self.seed * 64 + *index as u64,
                    (time_ms / 10.0) as u64,
                )),
            };
            jammer.active_ms.contains(&(time_ms as i64)) && draw < jammer.loss
        };
        self.jammers
            .iter()
            .enumerate()
            .filter(is_jamming)
            .fold(UnitSet::default(), |set, (_, jammer)| {
                set.union(&jammer.covered)
            })
    }
}

fn to_fraction(hash: u64) -> f64 {
    hash as f64 / u64::MAX as f64
}

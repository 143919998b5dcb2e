//! A chain of clocks over the 14 days of a fire. Crystals drift by up to 100 ppm, links break, and
//! receivers stop, lose their fix, step and return.

use std::ops::RangeInclusive;
use std::time::Duration;

use firemesh_clock::{Clock, ClockBoot};
use firemesh_types::{Monotonic, UnitId, UnixMs, mix_pair};

const START_MS: UnixMs = 1_800_000_000_000;
const MINUTE_MS: i64 = 60_000;
const HOUR_MS: i64 = 60 * MINUTE_MS;
const STEP_MS: i64 = 4000;
const NODE_COUNT: usize = 6;
const RECEIVER_DELAY_MS: i64 = 50;
const TRANSIT_MS: i64 = 20;
/// A receiver without a fix counts as stopped after 20 minutes, and a loop of answers ends after as many.
const SETTLING_MS: i64 = 45 * MINUTE_MS;

struct Random(u64, u64);

impl Random {
    fn draw_value(&mut self, range: RangeInclusive<i64>) -> i64 {
        self.1 += 1;
        range.start() + (mix_pair(self.0, self.1) % (range.end() - range.start() + 1) as u64) as i64
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Source {
    Absent,
    Working {
        error_ms: i64,
    },
    Stopped,
    /// Its oscillator is 20 ppm slow.
    WithoutFix {
        since_ms: i64,
    },
}

struct Node {
    clock: Clock,
    drift_ppm: i64,
    source: Source,
    /// Only forwarders send their time in frames.
    is_forwarder: bool,
    asked_ms: i64,
    /// Of the link to the next node.
    is_linked: bool,
    is_backhaul: bool,
}

impl Node {
    fn get_now(&self, true_ms: i64) -> Monotonic {
        Monotonic::from_micros((true_ms * 1000 + true_ms * self.drift_ppm / 1000) as u64)
    }

    fn get_time_ms(&self, true_ms: i64) -> UnixMs {
        self.clock.get_time(self.get_now(true_ms)).unwrap().unix_ms
    }
}

struct Chain {
    nodes: Vec<Node>,
    true_ms: i64,
    seed: u64,
}

impl Chain {
    fn new(seed: u64, random: &mut Random) -> Self {
        let nodes = (0..NODE_COUNT).map(|index| Node {
            clock: Clock::new(ClockBoot {
                own_unit: UnitId(index as u16),
                slot_ms: 500,
                now: Monotonic::default(),
                wall_clock_ms: START_MS + random.draw_value(0..=1) * -HOUR_MS * 24,
                history_ms: 0,
                time_record: None,
            }),
            drift_ppm: random.draw_value(-99..=99),
            source: match index == 0 || random.draw_value(0..=2) == 0 {
                true => Source::Working { error_ms: 0 },
                false => Source::Absent,
            },
            is_forwarder: random.draw_value(0..=2) > 0,
            asked_ms: 0,
            is_linked: true,
            is_backhaul: random.draw_value(0..=3) == 0,
        });
        Self {
            nodes: nodes.collect(),
            true_ms: 0,
            seed,
        }
    }

    fn run_step(&mut self) {
        self.true_ms += STEP_MS;
        let true_ms = self.true_ms;
        for node in &mut self.nodes {
            let (now, epoch_ms) = (
                node.get_now(true_ms),
                START_MS + true_ms - RECEIVER_DELAY_MS,
            );
            match node.source {
                Source::Working { error_ms } => node.clock.observe_epoch(now, epoch_ms + error_ms),
                Source::WithoutFix { since_ms } => (node.clock)
                    .observe_epoch_without_fix(now, epoch_ms - (true_ms - since_ms) / 50_000),
                _ => {}
            }
            node.clock.update(now);
        }
        for index in 0..NODE_COUNT {
            self.listen_to_neighbours(index);
        }
    }

    fn listen_to_neighbours(&mut self, index: usize) {
        let (true_ms, node) = (self.true_ms, &self.nodes[index]);
        let now = node.get_now(true_ms);
        let is_asking = node.clock.has_dissent()
            || !node.clock.has_working_receiver() && true_ms - node.asked_ms >= MINUTE_MS;
        for other_index in [index.wrapping_sub(1), index + 1] {
            let (Some(other), link) = (
                self.nodes.get(other_index),
                &self.nodes[index.min(other_index)],
            ) else {
                continue;
            };
            if !link.is_linked {
                continue;
            }
            let (unit, sent_at) = (
                UnitId(other_index as u16),
                other.get_now(true_ms - TRANSIT_MS),
            );
            let frame = (other.is_forwarder && !link.is_backhaul).then(|| {
                let source = other.clock.get_advertised_time_source(sent_at);
                (other.get_time_ms(true_ms - TRANSIT_MS), source)
            });
            let (answer, is_backhaul) = (other.clock.build_answer(sent_at, 0), link.is_backhaul);
            let (clock, round_trip) = (
                &mut self.nodes[index].clock,
                Duration::from_millis(2 * TRANSIT_MS as u64),
            );
            if let Some((time_ms, source)) = frame {
                clock.observe_frame(now, unit, time_ms, source);
            }
            match answer {
                Some(answer) if is_backhaul => {
                    clock.observe_remote_answer(now, unit, answer, round_trip)
                }
                Some(answer) if is_asking => clock.observe_answer(now, unit, answer, round_trip),
                _ => {}
            }
        }
        let node = &mut self.nodes[index];
        node.asked_ms = if is_asking { true_ms } else { node.asked_ms };
        node.clock.update(now);
    }

    fn run_for(&mut self, duration_ms: i64) {
        (0..duration_ms / STEP_MS).for_each(|_| self.run_step());
    }

    fn apply_fault(&mut self, random: &mut Random) {
        let index = random.draw_value(0..=NODE_COUNT as i64 - 1) as usize;
        let (since_ms, node) = (self.true_ms, &mut self.nodes[index]);
        match (node.source, random.draw_value(0..=3)) {
            (_, 0) | (Source::Absent, _) => {
                node.is_linked = !node.is_linked || random.draw_value(0..=1) == 0
            }
            (Source::Working { .. }, 1) => node.source = Source::Stopped,
            (Source::Working { .. }, 2) => node.source = Source::WithoutFix { since_ms },
            (Source::Working { .. }, _) => {
                let error_ms =
                    [-2 * HOUR_MS, -3000, 3000, HOUR_MS][random.draw_value(0..=3) as usize];
                node.source = Source::Working { error_ms };
                self.run_for(random.draw_value(1..=15) * MINUTE_MS);
                self.nodes[index].source = Source::Working { error_ms: 0 };
            }
            _ => node.source = Source::Working { error_ms: 0 },
        }
    }

    fn assert_times(&self) {
        let true_ms = self.true_ms;
        let describe_nodes = || {
            let nodes = self.nodes.iter().map(|node| {
                let error_ms = node.get_time_ms(true_ms) - START_MS - true_ms;
                let answer = node.clock.build_answer(node.get_now(true_ms), 0);
                let link = (node.is_linked, node.is_backhaul);
                format!(
                    "\n{error_ms} ms, {} ppm, {:?}, {link:?}, {answer:?}",
                    node.drift_ppm, node.source
                )
            });
            format!(
                "seed {} at {true_ms} ms:{}",
                self.seed,
                String::from_iter(nodes)
            )
        };
        for group in self.nodes.split_inclusive(|node| !node.is_linked) {
            let has_receiver =
                (group.iter()).any(|node| matches!(node.source, Source::Working { .. }));
            for node in group {
                let now = node.get_now(true_ms);
                let (base, bound) = node.clock.get_interval(now).unwrap();
                let error_ms = base.to_unix_ms(now) - START_MS - true_ms;
                assert!(
                    bound.max_base.to_unix_ms(now) >= START_MS + true_ms,
                    "an upper bound is below the true time, {}",
                    describe_nodes()
                );
                assert!(
                    !has_receiver
                        || error_ms.abs() < 500
                            && bound.compute_uncertainty_ms(base) < 2000
                            && !node.clock.is_outvoted(),
                    "a node with a path to a working receiver lacks its time, {}",
                    describe_nodes()
                );
            }
            for pair in group.windows(2) {
                assert!(
                    pair[0]
                        .get_time_ms(true_ms)
                        .abs_diff(pair[1].get_time_ms(true_ms))
                        < 1000,
                    "two neighbours have drifted apart, {}",
                    describe_nodes()
                );
            }
        }
    }
}

fn run_fire(seed: u64) {
    let mut random = Random(seed, 0);
    let mut chain = Chain::new(seed, &mut random);
    while chain.true_ms < 14 * 24 * HOUR_MS {
        chain.run_for(SETTLING_MS);
        for _ in 0..random.draw_value(1..=12 * 60) {
            chain.run_for(MINUTE_MS);
            chain.assert_times();
        }
        chain.apply_fault(&mut random);
    }
}

#[test]
fn clocks_keep_the_time_and_their_bounds_for_14_days() {
    std::thread::scope(|scope| {
        for seed in 0..24 {
            scope.spawn(move || run_fire(seed));
        }
    });
}

//! A node with two radios, and one crew on each of its nets.

use std::sync::Arc;

use firemesh_log::{Authority, enable_simulation_cache};
use firemesh_proto::{Boot, DualRadioNode, Input, Output, Protocol, ProtocolKind};
use firemesh_types::{
    FeedEvent, GnssEpoch, GnssFix, LinkId, Monotonic, Ms, RadioProfile, UnitId, UnitKind,
};

const START_MS: Ms = 1_800_000_000_000;
const SLOT_MS: Ms = 500;
const BRIDGE: usize = 2;
/// The crew with each index is on that radio of the bridge.
const LINKS: [LinkId; 2] = [LinkId::PRIMARY, LinkId::SECONDARY];

struct Nets {
    nodes: Vec<(Box<dyn Protocol>, Vec<Output>)>,
    feeds: [Vec<FeedEvent>; 3],
    authority: Authority,
    now_ms: Ms,
    receiver_error_ms: Ms,
    /// By crew.
    hears_bridge: [bool; 2],
    is_heard: [bool; 2],
    max_frame_bytes: usize,
}

impl Nets {
    fn start(receiver_error_ms: Ms) -> Self {
        enable_simulation_cache();
        let mut authority = Authority::new(&[1; 32], SLOT_MS as u32);
        let identities = [0, 1, 2].map(|index| {
            (authority.enroll(&format!("Unit {index}"), UnitKind::Crew, &[index; 32])).unwrap()
        });
        let nodes = identities.into_iter().zip(0..).map(|(identity, index)| {
            let boot = Boot {
                identity: Arc::new(identity),
                roster: Arc::new(authority.build_roster()),
                radio: RadioProfile {
                    has_send_reports: false,
                    ..RadioProfile::default()
                },
                may_relay: true,
                seed: [index; 32],
                now: Monotonic::default(),
                wall_clock_ms: START_MS,
                stored: Default::default(),
            };
            let node = ProtocolKind::Rotating.start(boot.clone());
            match usize::from(index) {
                BRIDGE => (
                    Box::new(DualRadioNode::new(node, boot, None)) as _,
                    Vec::new(),
                ),
                _ => (node, Vec::new()),
            }
        });
        let mut nets = Self {
            nodes: nodes.collect(),
            feeds: Default::default(),
            authority,
            now_ms: 0,
            receiver_error_ms,
            hears_bridge: [true; 2],
            is_heard: [true; 2],
            max_frame_bytes: usize::MAX,
        };
        nets.run_for(15);
        nets
    }

    fn get_now(&self) -> Monotonic {
        Monotonic::from_micros(self.now_ms as u64 * 1000)
    }

    fn handle_input(&mut self, index: usize, input: Input<'_>) {
        let (now, (node, outputs)) = (self.get_now(), &mut self.nodes[index]);
        node.handle_input(now, input, outputs);
    }

    fn run_for(&mut self, duration_s: Ms) {
        for _ in 0..duration_s * 100 {
            self.now_ms += 10;
            (0..self.nodes.len()).for_each(|index| self.poll_node(index));
        }
    }

    fn poll_node(&mut self, index: usize) {
        if self.now_ms % SLOT_MS == 0 {
            let epoch = GnssEpoch {
                time_ms: START_MS + self.now_ms + self.receiver_error_ms,
                fix: Some(GnssFix {
                    latitude_deg: 40.0,
                    longitude_deg: -120.0,
                    altitude_hae_m: None,
                    ground_velocity_mps: None,
                    climb_mps: None,
                }),
            };
            let queue_delay = Default::default();
            self.handle_input(index, Input::Gnss { epoch, queue_delay });
        }
        let (now, (node, outputs)) = (self.get_now(), &mut self.nodes[index]);
        node.poll(now, outputs);
        for output in std::mem::take(outputs) {
            match output {
                Output::Transmit { link, frame, .. } => {
                    self.handle_input(index, Input::FramesSent(link, 1));
                    if frame.len() > self.max_frame_bytes {
                        continue;
                    }
                    let crew = usize::from(link == LinkId::SECONDARY);
                    if index == BRIDGE && self.hears_bridge[crew] {
                        self.handle_input(crew, Input::Frame(LinkId::PRIMARY, &frame));
                    } else if index != BRIDGE && self.is_heard[index] {
                        self.handle_input(BRIDGE, Input::Frame(LINKS[index], &frame));
                    }
                }
                Output::Store { file, .. } => {
                    let is_durable = true;
                    self.handle_input(index, Input::Stored { file, is_durable });
                }
                Output::Verify { job_id, job, .. } => {
                    let verdicts = job.run();
                    self.handle_input(index, Input::Verified { job_id, verdicts });
                }
                Output::Feed(event) => self.feeds[index].push(event),
                _ => {}
            }
        }
    }

    fn is_bridge_unheard(&self) -> bool {
        self.nodes[BRIDGE].0.get_status(self.get_now()).is_unheard
    }
}

#[test]
fn bridge_that_hears_both_nets_is_unheard_if_neither_hears_it() {
    let mut nets = Nets::start(0);
    assert!(!nets.is_bridge_unheard());
    nets.hears_bridge = [false; 2];
    nets.run_for(8);
    assert!(nets.is_bridge_unheard());
    nets.is_heard[0] = false;
    nets.run_for(10);
    assert!(nets.is_bridge_unheard());
}

#[test]
fn bridge_with_neighbours_on_one_net_only_is_heard() {
    for absent_crew in 0..2 {
        let mut nets = Nets::start(0);
        (nets.hears_bridge[absent_crew], nets.is_heard[absent_crew]) = (false, false);
        for _ in 0..40 {
            nets.run_for(1);
            assert!(!nets.is_bridge_unheard(), "at {} ms", nets.now_ms);
        }
    }
}

#[test]
fn positions_cross_after_a_time_that_was_ahead_is_corrected() {
    let mut nets = Nets::start(600_000);
    nets.receiver_error_ms = 0;
    nets.run_for(20);
    nets.feeds = Default::default();
    nets.run_for(3);
    for (observer, origin) in [(0, UnitId(1)), (1, UnitId(0))] {
        let is_shown = |event: &FeedEvent| matches!(event, FeedEvent::Shown(entry) if entry.key.unit == origin);
        assert!(nets.feeds[observer].iter().any(is_shown), "unit {origin}");
    }
}

#[test]
fn revocation_of_the_bridge_reaches_both_nets() {
    for first_crew in 0..2 {
        let mut nets = Nets::start(0);
        let (bridge, activation_ms) = (UnitId(BRIDGE as u16), START_MS + nets.now_ms + 10_000);
        for record in (nets.authority.revoke(&[bridge], activation_ms, &[9; 32])).unwrap() {
            nets.handle_input(first_crew, Input::VerifiedRecord(&record));
        }
        nets.run_for(15);
        let records = nets.nodes[1 - first_crew].0.export_records();
        assert!(
            records.revoked_epochs.contains_key(&bridge),
            "from net {first_crew}"
        );
    }
}

#[test]
fn bridge_awaits_a_perimeter_that_either_net_announces() {
    for crew in 0..2 {
        let mut nets = Nets::start(0);
        nets.max_frame_bytes = 500;
        let perimeter = nets.authority.sign_perimeter(vec![1; 8000]).unwrap();
        nets.handle_input(crew, Input::VerifiedRecord(&perimeter));
        nets.run_for(3);
        let status = nets.nodes[BRIDGE].0.get_status(nets.get_now());
        assert_eq!(status.announced_perimeter_version, Some(1), "net {crew}");
    }
}

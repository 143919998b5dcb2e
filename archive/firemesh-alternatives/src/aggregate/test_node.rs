//! Unit 0 of a fleet on the equator, whose surroundings a test sets directly.

use std::sync::Arc;
use std::time::Duration;

use firemesh_log::{Authority, Bundle, HashedUpdate, Identity, Run, Scheme, Update, VerifyJob};
use firemesh_types::{Fix, GnssEpoch, GnssFix, Monotonic, Report, UnitId, UnitKind, UnixMs};

use super::context::{Context, ms};
use super::intake::Intake;
use super::peers::Peers;
use super::schedule::Schedule;
use super::survey::Survey;
use super::wire::announce::{Announce, RelayState};
use crate::replica::{LinkedLogs, Replica};
use firemesh_proto::{Boot, Input};

pub const STEP: Duration = ms(20);
const SLOT_MS: u32 = 500;
const START_MS: UnixMs = 1_800_000_000_000;
const METRES_PER_DEGREE: f64 = 111_195.0;

#[derive(Clone, Copy)]
pub struct TestUnit {
    pub kind: UnitKind,
    pub east_m: f64,
    /// It is reported, and does not change `east_m`.
    pub east_mps: f64,
    pub is_in_range: bool,
    /// What it announces as a relay.
    pub relay: Option<fn() -> RelayState>,
}

pub struct TestNode {
    pub context: Context,
    pub peers: Peers,
    pub survey: Survey,
    pub units: Vec<TestUnit>,
    identities: Vec<Identity>,
}

impl TestUnit {
    pub fn new_crew(east_m: f64) -> Self {
        Self {
            kind: UnitKind::Crew,
            east_m,
            east_mps: 0.0,
            is_in_range: true,
            relay: None,
        }
    }

    fn to_fix(self) -> GnssFix {
        GnssFix {
            latitude_deg: 0.0,
            longitude_deg: self.east_m / METRES_PER_DEGREE,
            altitude_hae_m: None,
            ground_velocity_mps: Some([0.0, self.east_mps]),
            climb_mps: None,
        }
    }
}

impl TestNode {
    pub fn new(units: Vec<TestUnit>) -> Self {
        let mut authority = Authority::new(&[255; 32], SLOT_MS);
        let identities: Vec<_> = (0..)
            .zip(&units)
            .map(|(index, unit)| {
                authority
                    .enroll(&index.to_string(), unit.kind, &[index; 32])
                    .unwrap()
            })
            .collect();
        let boot = Boot {
            identity: Arc::new(Identity::decode(&identities[0].encode()).unwrap()),
            roster: Arc::new(authority.build_roster()),
            radio: Default::default(),
            may_relay: true,
            seed: [0; 32],
            now: Monotonic::default(),
            wall_clock_ms: START_MS,
            stored: Default::default(),
        };
        let replica = Replica::new(&boot, Scheme::Aggregate);
        let schedule = Schedule::new(&replica, &boot.radio, None);
        let mut context = Context::new(replica, boot.radio, true, schedule);
        context.first_frame_at = Some(boot.now);
        Self {
            context,
            peers: Peers::default(),
            survey: Survey::default(),
            units,
            identities,
        }
    }

    /// Calls `poll` after each [`STEP`] of `duration`. Every unit's updates arrive, in range or not.
    pub fn run_for(&mut self, duration: Duration, mut poll: impl FnMut(&mut Self)) {
        let end = self.context.time.now + duration;
        while self.context.time.now < end {
            let now = self.context.time.now + STEP;
            self.context.time.now = now;
            let time_ms = START_MS + (now - Monotonic::default()).as_millis() as UnixMs;
            let is_epoch = time_ms % UnixMs::from(SLOT_MS) == 0;
            if is_epoch {
                let epoch = GnssEpoch {
                    time_ms,
                    fix: Some(self.units[0].to_fix()),
                };
                let input = Input::Gnss {
                    epoch,
                    queue_delay: Duration::ZERO,
                };
                (self.context.replica).handle_input(now, &input, &mut Vec::new());
            }
            let Some(time) = self.context.replica.get_time(now) else {
                continue;
            };
            self.context.time = time;
            if is_epoch {
                (0..self.units.len()).for_each(|index| self.accept_update(index, time_ms));
            }
            (1..self.units.len()).for_each(|index| self.hear_unit(index));
            self.survey.refresh(&self.context, &Intake::default());
            poll(self);
        }
    }

    fn accept_update(&mut self, index: usize, time_ms: UnixMs) {
        let (identity, time) = (&self.identities[index], self.context.time);
        let report = Report {
            fix: Fix::quantize(time_ms, &self.units[index].to_fix()),
            has_fix: true,
        };
        let update = Update {
            slot: time.slot,
            report,
            previous: None,
        };
        let update = HashedUpdate::new(&identity.certificate, update);
        let run = Run {
            certificate: identity.certificate.clone(),
            updates: [update].into_iter().collect(),
            preamble: None,
        };
        let seal = identity.sign_update(Scheme::Aggregate, &update);
        let job = VerifyJob {
            bundles: vec![Bundle::new(time.slot, vec![run], seal).unwrap()],
            weight_seed: Default::default(),
        };
        for bundle in job.run().into_iter().flatten() {
            (self.context.replica).accept_bundle(time, &bundle, &mut Vec::new());
        }
    }

    fn hear_unit(&mut self, index: usize) {
        let (now, unit) = (self.context.time.now, UnitId(index as u16));
        if !self.units[index].is_in_range {
            return;
        }
        self.peers.note_activity(now);
        self.survey.note_overheard(now, unit, false);
        if let Some(make_state) = self.units[index].relay {
            (self.peers).add_announce(&self.context, unit, Announce::default(), make_state());
        }
    }
}

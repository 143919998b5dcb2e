//! Refuses values that parse but that no run can have.

use std::ops::RangeInclusive;

use firemesh_check::record::BackhaulRole;
use firemesh_types::MAX_UNIT_COUNT;

use super::{Action, BehaviorKind, Event, Group, Jammer, Layout, Pattern, Rogue, Scenario};

const MAX_TIME_S: f64 = 86_400.0;
const TIME_S: RangeInclusive<f64> = 0.0..=MAX_TIME_S;
const DURATION_S: RangeInclusive<f64> = 0.001..=MAX_TIME_S;
/// The projection onto latitude and longitude is flat, so it is kept local.
const COORDINATE_M: RangeInclusive<f64> = -500_000.0..=500_000.0;
const DISTANCE_M: RangeInclusive<f64> = 0.0..=1_000_000.0;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const DELAY_MS: RangeInclusive<f64> = 0.0..=10_000.0;
const MAX_JAMMER_COUNT: usize = 256;
const MAX_GROUP_NAME_BYTES: usize = 64;

pub(super) struct InvalidValue {
    /// Keys and array indexes from the top of the file, such as `group.2.count`.
    pub key_path: String,
    pub cause: String,
}

type Validation = Result<(), InvalidValue>;

/// Nothing may be scripted to start at or after `script_end_s`.
pub(super) fn validate_scenario(scenario: &Scenario, script_end_s: f64) -> Validation {
    let table = |prefix: String| Table {
        prefix,
        scenario,
        script_end_s,
    };
    table(String::new()).validate_top_level()?;
    table("channel.".into()).validate_channel()?;
    table("backhaul.".into()).validate_backhaul()?;
    for (index, group) in scenario.groups.iter().enumerate() {
        table(format!("group.{index}.")).validate_group(index, group)?;
    }
    for (index, jammer) in scenario.jammers.iter().enumerate() {
        table(format!("jammer.{index}.")).validate_jammer(jammer)?;
    }
    for (index, rogue) in scenario.rogues.iter().enumerate() {
        table(format!("rogue.{index}.")).validate_rogue(index, rogue)?;
    }
    for (index, event) in scenario.events.iter().enumerate() {
        table(format!("event.{index}.")).validate_event(event)?;
    }
    Ok(())
}

/// One table of the file.
struct Table<'a> {
    prefix: String,
    scenario: &'a Scenario,
    script_end_s: f64,
}

impl Table<'_> {
    fn validate_top_level(&self) -> Validation {
        let scenario = self.scenario;
        self.require("name", !scenario.name.is_empty(), "is required")?;
        self.require(
            "duration_s",
            scenario.duration_s != 0.0,
            "is required and must be above 0",
        )?;
        self.check_range("duration_s", [scenario.duration_s], DURATION_S)?;
        self.check_range("warmup_s", [scenario.warmup_s], TIME_S)?;
        self.check_range("report_rate_hz", [scenario.report_rate_hz], 0.1..=20.0)?;
        self.check_range("origin_deg", [scenario.origin_deg[0]], -80.0..=80.0)?;
        self.check_range("origin_deg", [scenario.origin_deg[1]], -180.0..=180.0)?;
        self.check_range("gnss_noise_m", [scenario.gnss_noise_m], 0.0..=1000.0)?;
        self.check_range(
            "clock_skew_ms",
            [scenario.clock_skew_ms],
            0.0..=MAX_TIME_S * 1000.0,
        )?;
        let (has_near, has_far) = (scenario.near_m.is_some(), scenario.far_deadline_s.is_some());
        self.require("near_m", has_far || !has_near, "needs far_deadline_s")?;
        self.require("far_deadline_s", has_near || !has_far, "needs near_m")?;
        self.check_range("near_m", scenario.near_m, DISTANCE_M)?;
        self.check_range("far_deadline_s", scenario.far_deadline_s, 3.0..=MAX_TIME_S)?;
        self.require(
            "group",
            !scenario.groups.is_empty(),
            "is required: add a [[group]]",
        )?;
        let cause = format!("has more than {MAX_JAMMER_COUNT} entries");
        self.require("jammer", scenario.jammers.len() <= MAX_JAMMER_COUNT, &cause)
    }

    fn validate_channel(&self) -> Validation {
        let channel = &self.scenario.channel;
        self.check_range("bitrate_bps", [channel.bitrate_bps.into()], 1000.0..=1e9)?;
        self.check_range(
            "max_frame_bytes",
            [channel.max_frame_bytes.into()],
            64.0..=60_000.0,
        )?;
        self.check_range(
            "frequency_count",
            [channel.frequency_count.into()],
            1.0..=10_000.0,
        )?;
        self.check_range("dwell_ms", [channel.dwell_ms.into()], 1.0..=60_000.0)?;
        self.check_delay_range("latency_ms", channel.latency_ms)?;
        self.check_range("batch_interval_ms", [channel.batch_interval_ms], DELAY_MS)?;
        self.check_range("fading_loss", [channel.fading_loss], SHARE)?;
        self.check_range(
            "blocked_link_fraction",
            [channel.blocked_link_fraction],
            SHARE,
        )?;
        self.check_range(
            "range_ground_ground_m",
            [channel.range_ground_ground_m],
            DISTANCE_M,
        )?;
        self.check_range(
            "range_air_ground_m",
            [channel.range_air_ground_m],
            DISTANCE_M,
        )?;
        self.check_range("range_air_air_m", [channel.range_air_air_m], DISTANCE_M)
    }

    fn validate_backhaul(&self) -> Validation {
        let backhaul = &self.scenario.backhaul;
        self.check_range("round_trip_ms", [backhaul.round_trip_ms], DELAY_MS)?;
        self.check_range("jitter_ms", [backhaul.jitter_ms], DELAY_MS)?;
        self.check_range("loss", [backhaul.loss], 0.0..=0.5)?;
        self.check_range("bitrate_bps", [backhaul.bitrate_bps.into()], 1000.0..=1e9)
    }

    fn validate_group(&self, index: usize, group: &Group) -> Validation {
        let is_printable = (1..=MAX_GROUP_NAME_BYTES).contains(&group.name.len())
            && !group.name.contains(char::is_control);
        let cause = format!("must have 1 to {MAX_GROUP_NAME_BYTES} bytes and no control character");
        self.require("name", is_printable, &cause)?;
        let is_unique = self.scenario.find_group_index(&group.name) == Some(index);
        self.require(
            "name",
            is_unique,
            &format!("{:?} is used by an earlier group", group.name),
        )?;
        let earlier_count: usize = self.scenario.groups[..index]
            .iter()
            .map(|other| other.count)
            .sum();
        self.require("count", group.count > 0, "must be at least 1")?;
        let cause = format!("brings the fleet above the limit of {MAX_UNIT_COUNT} units");
        self.require(
            "count",
            group.count <= MAX_UNIT_COUNT - earlier_count,
            &cause,
        )?;
        self.check_range("speed_mps", [group.speed_mps], 0.0..=1000.0)?;
        self.check_range("roam_m", [group.roam_m], DISTANCE_M)?;
        self.check_range("altitude_m", group.altitude_m, -1000.0..=30_000.0)?;
        self.check_interval("start_s", group.start_s, None)?;
        self.check_range("start_spread_s", [group.start_spread_s], TIME_S)?;
        self.check_delay_range("source_delay_ms", group.source_delay_ms)?;
        let is_allowed = group.source_delay_ms == [0.0; 2] || group.kind.has_position_source();
        let cause = "does not apply to kind \"viewer\", which has no GNSS";
        self.require("source_delay_ms", is_allowed, cause)?;
        let net_count = group.nets.as_ref().map_or(1, Vec::len);
        self.require(
            "nets",
            net_count <= 2,
            "has over two names, and a node has at most two radios",
        )?;
        let is_distinct = net_count < 2 || group.get_net_name() != group.get_second_net_name();
        self.require("nets", is_distinct, "has one name twice")?;
        self.require(
            "nets",
            net_count > 0 || group.backhaul.is_some(),
            "is empty, so the group needs a backhaul",
        )?;
        let has_hub =
            (self.scenario.groups.iter()).any(|other| other.backhaul == Some(BackhaulRole::Hub));
        self.require(
            "backhaul",
            has_hub || group.backhaul.is_none(),
            "needs a group with backhaul = \"hub\"",
        )?;
        match group.layout {
            Layout::Ellipse {
                center_m,
                radii_m,
                width_m,
            } => {
                self.check_range("layout.center_m", center_m, COORDINATE_M)?;
                self.check_range("layout.radii_m", radii_m, DISTANCE_M)?;
                self.check_range("layout.width_m", [width_m], DISTANCE_M)
            }
            Layout::Disc { center_m, radius_m } => {
                self.check_range("layout.center_m", center_m, COORDINATE_M)?;
                self.check_range("layout.radius_m", [radius_m], DISTANCE_M)
            }
            Layout::Rectangle { center_m, size_m } => {
                self.check_range("layout.center_m", center_m, COORDINATE_M)?;
                self.check_range("layout.size_m", size_m, DISTANCE_M)
            }
            Layout::Line { from_m, to_m } => {
                self.check_range("layout.from_m", from_m, COORDINATE_M)?;
                self.check_range("layout.to_m", to_m, COORDINATE_M)
            }
        }
    }

    fn validate_jammer(&self, jammer: &Jammer) -> Validation {
        self.require(
            "loss",
            jammer.loss.is_some() || jammer.pattern == Pattern::Keyed,
            "is required",
        )?;
        self.check_range("loss", jammer.loss, SHARE)?;
        let is_allowed = jammer.period_ms.is_none() || jammer.pattern == Pattern::Burst;
        self.require("period_ms", is_allowed, "applies only to pattern \"burst\"")?;
        self.check_range("period_ms", jammer.period_ms, 1.0..=MAX_TIME_S * 1000.0)?;
        self.check_range("start_s", [jammer.start_s], TIME_S)?;
        self.check_end(jammer.start_s, jammer.end_s)?;
        let (has_center, has_radius) = (jammer.center_m.is_some(), jammer.radius_m.is_some());
        self.require("center_m", has_radius || !has_center, "needs radius_m")?;
        self.require("radius_m", has_center || !has_radius, "needs center_m")?;
        self.check_range(
            "center_m",
            jammer.center_m.into_iter().flatten(),
            COORDINATE_M,
        )?;
        self.check_range("radius_m", jammer.radius_m, DISTANCE_M)
    }

    fn validate_rogue(&self, index: usize, rogue: &Rogue) -> Validation {
        let group = self.find_group("group", &rogue.group)?;
        let taken_count: usize = (self.scenario.rogues[..index].iter())
            .filter(|other| other.group == rogue.group)
            .map(|other| other.count)
            .sum();
        self.check_count(rogue.count, group, group.count - taken_count)?;
        self.check_interval("start_s", rogue.start_s, rogue.end_s)?;
        for (key, is_set, behavior) in [
            ("rate_hz", rogue.rate_hz.is_some(), BehaviorKind::Flood),
            ("junk", rogue.junk.is_some(), BehaviorKind::Flood),
            ("airtime", rogue.airtime.is_some(), BehaviorKind::Flood),
            (
                "audience",
                rogue.audience.is_some(),
                BehaviorKind::Equivocate,
            ),
            (
                "across_partition",
                rogue.across_partition.is_some(),
                BehaviorKind::Equivocate,
            ),
            ("fraction", rogue.fraction.is_some(), BehaviorKind::Censor),
        ] {
            let cause = format!("applies only to behavior \"{behavior}\"");
            self.require(key, !is_set || rogue.behavior == behavior, &cause)?;
        }
        self.check_range("rate_hz", rogue.rate_hz, 0.1..=1e6)?;
        self.check_range("fraction", rogue.fraction, SHARE)?;
        self.require("audience", rogue.audience != Some(0), "must be at least 1")?;
        let has_partition = self.scenario.events.iter().any(|event| {
            event.action == Action::Partition
                && rogue.start_s < event.at_s + event.duration_s.unwrap_or(f64::INFINITY)
        });
        let is_possible = rogue.across_partition != Some(true) || has_partition;
        self.require(
            "across_partition",
            is_possible,
            "needs a partition that ends after start_s",
        )
    }

    fn validate_event(&self, event: &Event) -> Validation {
        let action = event.action;
        let is_partition = action == Action::Partition;
        self.check_interval("at_s", event.at_s, None)?;
        self.check_range("duration_s", event.duration_s, DURATION_S)?;
        let is_instant = matches!(
            action,
            Action::RotateKey | Action::Revoke | Action::Emergency | Action::Order
        );
        let is_order = action == Action::Order;
        let has_end = matches!(
            action,
            Action::Pause
                | Action::Partition
                | Action::GnssLoss
                | Action::Deafen
                | Action::BackhaulOutage
        );
        let is_clock_step = action == Action::ClockStep;
        for (key, is_set, is_allowed, is_required) in [
            ("group", event.group.is_some(), !is_partition, !is_partition),
            ("count", event.count.is_some(), !is_partition, false),
            ("select", event.select.is_some(), !is_partition, false),
            (
                "duration_s",
                event.duration_s.is_some(),
                !is_instant,
                has_end,
            ),
            ("disk", event.disk.is_some(), action == Action::Kill, false),
            ("to", event.to.is_some(), is_order, is_order),
            ("sides", event.sides.is_some(), is_partition, is_partition),
            (
                "offset_ms",
                event.offset_ms.is_some(),
                is_clock_step,
                is_clock_step,
            ),
        ] {
            self.require(
                key,
                is_allowed || !is_set,
                &format!("does not apply to action \"{action}\""),
            )?;
            self.require(
                key,
                is_set || !is_required,
                &format!("is required for action \"{action}\""),
            )?;
        }
        self.check_range(
            "offset_ms",
            event.offset_ms.map(|offset| offset as f64),
            -1e13..=1e13,
        )?;
        if let Some(name) = &event.group {
            let group = self.find_group("group", name)?;
            self.check_count(event.count.unwrap_or(group.count), group, group.count)?;
            let is_possible = action != Action::GnssLoss || group.kind.has_position_source();
            let cause = format!("is \"gnss_loss\", but group {name:?} has no GNSS");
            self.require("action", is_possible, &cause)?;
            let cause = format!("is \"backhaul_outage\", but group {name:?} has no backhaul");
            self.require(
                "action",
                action != Action::BackhaulOutage || group.backhaul.is_some(),
                &cause,
            )?;
            let cause = format!("is \"order\", but group {name:?} lacks role = \"command\"");
            self.require("action", !is_order || group.role.is_some(), &cause)?;
        }
        if let Some(names) = &event.to {
            let mut addressee_count = 0;
            for name in names {
                let is_sender_group = event.group.as_ref() == Some(name);
                addressee_count += self
                    .find_group("to", name)?
                    .count
                    .saturating_sub(is_sender_group.into());
            }
            self.require("to", addressee_count > 0, "names no unit but the sender")?;
        }
        event
            .sides
            .as_deref()
            .map_or(Ok(()), |sides| self.validate_sides(sides))
    }

    fn validate_sides(&self, sides: &[Vec<String>]) -> Validation {
        let names: Vec<&String> = sides.iter().flatten().collect();
        for (index, name) in names.iter().enumerate() {
            self.find_group("sides", name)?;
            self.require(
                "sides",
                !names[..index].contains(name),
                &format!("names {name:?} twice"),
            )?;
        }
        let side_count = sides.iter().filter(|side| !side.is_empty()).count()
            + usize::from(names.len() < self.scenario.groups.len());
        self.require(
            "sides",
            side_count >= 2,
            "must split the groups into at least 2 sides",
        )
    }

    fn find_group(&self, key: &str, name: &str) -> Result<&Group, InvalidValue> {
        let groups = &self.scenario.groups;
        groups
            .iter()
            .find(|group| group.name == name)
            .ok_or_else(|| {
                let names: Vec<&String> = groups.iter().map(|group| &group.name).collect();
                self.create_error(
                    key,
                    &format!("names {name:?}, but the groups are {names:?}"),
                )
            })
    }

    fn check_count(&self, count: usize, group: &Group, available_count: usize) -> Validation {
        self.require("count", count > 0, "must be at least 1")?;
        let cause = format!(
            "is {count}, but group {:?} has {available_count} to select from",
            group.name
        );
        self.require("count", count <= available_count, &cause)
    }

    fn check_interval(&self, start_key: &str, start_s: f64, end_s: Option<f64>) -> Validation {
        self.check_range(start_key, [start_s], TIME_S)?;
        let cause = format!("is {start_s}, but the run ends at {} s", self.script_end_s);
        self.require(start_key, start_s < self.script_end_s, &cause)?;
        self.check_end(start_s, end_s)
    }

    fn check_end(&self, start_s: f64, end_s: Option<f64>) -> Validation {
        self.check_range("end_s", end_s, TIME_S)?;
        let cause = format!("must be after start_s, which is {start_s}");
        self.require("end_s", end_s.is_none_or(|end_s| end_s > start_s), &cause)
    }

    fn check_delay_range(&self, key: &str, [min_ms, max_ms]: [f64; 2]) -> Validation {
        self.check_range(key, [min_ms, max_ms], DELAY_MS)?;
        let cause = format!("is [{min_ms}, {max_ms}], but its minimum must come first");
        self.require(key, min_ms <= max_ms, &cause)
    }

    fn check_range(
        &self,
        key: &str,
        values: impl IntoIterator<Item = f64>,
        range: RangeInclusive<f64>,
    ) -> Validation {
        values.into_iter().try_for_each(|value| {
            let cause = format!(
                "must be from {} to {}, not {value}",
                range.start(),
                range.end()
            );
            self.require(key, range.contains(&value), &cause)
        })
    }

    fn require(&self, key: &str, is_valid: bool, cause: &str) -> Validation {
        if is_valid {
            Ok(())
        } else {
            Err(self.create_error(key, cause))
        }
    }

    fn create_error(&self, key: &str, cause: &str) -> InvalidValue {
        InvalidValue {
            key_path: format!("{}{key}", self.prefix),
            cause: format!("{key} {cause}"),
        }
    }
}

//! One pair's phases and frames, for a terminal.

use std::collections::BTreeMap;

use firemesh_types::Slot;
use strum::IntoEnumIterator;

use super::Tracer;
use super::index::{Item, Run, Transmission};
use super::path::Path;
use super::phases::PhaseTimes;
use crate::findings::format_name;
use crate::link::compute_squared_distance;
use crate::promises::deadline::DEADLINE_MICROS;
use crate::record::{Content, HarnessMicros};
use crate::report::Phase;

pub const LEGEND: &str = "\
Times are milliseconds after the fix. Each run lists the frames that concern it until the display:
when each was queued and left the air, its sender and that node's distance from the observer, its
number of receivers, and the nodes of the path among them. `*` marks the frames of the path.";

/// A pair that is minutes late has hundreds of runs.
const MAX_RUN_COUNT: usize = 6;

struct PathPrinter<'a> {
    tracer: &'a Tracer<'a>,
    path: &'a Path<'a>,
    /// The origin, the senders and the observer.
    nodes: Vec<usize>,
}

pub fn format_path(tracer: &Tracer, path: &Path) -> Vec<String> {
    let (pair, world) = (path.pair, tracer.world);
    let senders = path.hops.iter().map(|hop| hop.get_sender());
    let mut nodes = Vec::from_iter([pair.origin].into_iter().chain(senders));
    nodes.push(pair.observer);
    nodes.dedup();
    let printer = PathPrinter {
        tracer,
        path,
        nodes,
    };
    let times = PhaseTimes::measure(tracer, path);
    let phases = (Phase::iter().filter(|&phase| times.get_micros(phase) > 0)).map(|phase| {
        let duration_ms = times.get_micros(phase) as f64 / 1e3;
        format!("{} {duration_ms:.0}", format_name(phase))
    });
    let describe_node = |&node: &usize| match world.header.nodes.get(node) {
        Some(header) => format!("{node} {}", header.callsign),
        None => node.to_string(),
    };
    let mut lines = vec![
        format!(
            "fix of {} at {:.3} s, shown by {} after {:.0} ms, largest phase {}",
            pair.origin,
            world.to_seconds(world.get_slot_time(pair.sequence)),
            pair.observer,
            printer.to_offset_ms(pair.shown_time),
            format_name(times.find_largest_phase()),
        ),
        format!("  phases: {}", Vec::from_iter(phases).join(", ")),
        format!(
            "  path: {}",
            Vec::from_iter(printer.nodes.iter().map(describe_node)).join(" > ")
        ),
    ];
    let last_slot = path.slot.unwrap_or(pair.shown_sequence);
    let runs = Vec::from_iter((tracer.index).list_runs(pair.origin, pair.sequence..=last_slot));
    for (index, &(slot, run)) in runs.iter().enumerate() {
        if index + 1 < MAX_RUN_COUNT || index + 1 == runs.len() {
            lines.extend(printer.format_run(slot, run));
        } else if index + 1 == MAX_RUN_COUNT {
            lines.push(format!("  {} more runs", runs.len() - MAX_RUN_COUNT));
        }
    }
    lines
}

impl<'a> PathPrinter<'a> {
    fn format_run(&self, slot: Slot, run: &Run) -> Vec<String> {
        let outcome = match run.bundles.len() {
            _ if self.path.slot == Some(slot) => "shown",
            0 => "in no bundle",
            _ => "bundled, and not shown",
        };
        let signed_ms = self.to_offset_ms(self.tracer.world.get_slot_time(slot));
        let items =
            (run.uplink.iter().chain(&run.bundles)).map(|&item| &self.tracer.index.items[item]);
        let (confirmations, omission_counts) = self.list_polls(slot);
        let polls = (confirmations.into_iter()).map(|poll| (poll, "poll with the run".to_owned()));
        let contents = (items.flat_map(|item| self.list_item_frames(item))).chain(polls);
        let mut frames = BTreeMap::<_, (Transmission, Vec<String>)>::new();
        for (transmission, content) in contents {
            if transmission.end <= self.path.pair.shown_time {
                let key = (transmission.end, transmission.frame.get_sender());
                let entry = frames.entry(key).or_insert((transmission, Vec::new()));
                entry.1.push(content);
            }
        }
        let frame_lines = (frames.into_values())
            .map(|(transmission, contents)| self.format_frame(transmission, &contents.join(", ")));
        let mut title = format!("  run signed at {signed_ms:.0}: {outcome}");
        if run.bundles.is_empty() {
            title += &format!("; polls that the origin received, by sender: {omission_counts:?}");
        }
        [title].into_iter().chain(frame_lines).collect()
    }

    fn list_item_frames(&self, item: &Item<'a>) -> Vec<(Transmission<'a>, String)> {
        let name = match item.bundle {
            Some((id, units)) => format!("bundle {id:08x} ({} runs)", units.len()),
            None => "uplink".to_owned(),
        };
        let copies = item.copies.iter().map(|&copy| (copy, name.clone()));
        let parity = (item.parity.iter()).map(|&parity| (parity, format!("parity of {name}")));
        let requests = (item.requests.iter())
            .filter(|(request, target)| {
                self.nodes.contains(&request.frame.get_sender()) || self.nodes.contains(target)
            })
            .map(|&(request, target)| (request, format!("request to {target} for {name}")));
        copies.chain(parity).chain(requests).collect()
    }

    /// Returns each collector's first poll that confirms the run, and its first that tells the origin
    /// so. Also counts, by collector, the polls without the run that the origin received.
    fn list_polls(&self, run_slot: Slot) -> (Vec<Transmission<'a>>, BTreeMap<usize, usize>) {
        let (world, pair) = (self.tracer.world, self.path.pair);
        let start = world.get_slot_time(run_slot);
        let deadline = pair.shown_time.min(start + DEADLINE_MICROS);
        let frames = &world.frames[world.frames.partition_point(|(end, _)| *end < start)..];
        let (mut confirmations, mut omission_counts) = (Vec::new(), BTreeMap::new());
        let mut was_received = BTreeMap::new();
        for &(end, ref frame) in frames.iter().take_while(|(end, _)| *end <= deadline) {
            let is_received = frame.receivers.contains(pair.origin);
            for part in &frame.parts {
                match &part.content {
                    Content::Poll { slot, units } if *slot == run_slot => {
                        if !units.iter().any(|unit| unit.to_index() == pair.origin) {
                            if is_received {
                                *omission_counts.entry(frame.get_sender()).or_default() += 1;
                            }
                        } else if was_received.get(&frame.get_sender()) < Some(&is_received) {
                            was_received.insert(frame.get_sender(), is_received);
                            confirmations.push(Transmission { end, frame });
                        }
                    }
                    _ => {}
                }
            }
        }
        (confirmations, omission_counts)
    }

    fn format_frame(&self, transmission: Transmission, content: &str) -> String {
        let frame = transmission.frame;
        let is_on_path = (self.path.hops.iter()).any(|hop| std::ptr::eq(hop.delivery.frame, frame));
        let positions = self.tracer.world.get_positions(transmission.end);
        let distance_km = positions
            .get(frame.get_sender())
            .map_or(f32::NAN, |&position| {
                compute_squared_distance(position, positions[self.path.pair.observer]).sqrt() / 1e3
            });
        let receivers = (self
            .nodes
            .iter()
            .filter(|&&node| frame.receivers.contains(node)))
        .map(|node| node.to_string());
        format!(
            "   {} {:6.0} {:6.0}  from {:<4} {distance_km:4.1} km  to {:<4} {:<22} {content}",
            if is_on_path { '*' } else { ' ' },
            self.to_offset_ms(transmission.get_queued_time()),
            self.to_offset_ms(transmission.end),
            frame.get_sender(),
            frame.receivers.count_ones(..),
            format!("[{}]", Vec::from_iter(receivers).join(" ")),
        )
    }

    fn to_offset_ms(&self, time: HarnessMicros) -> f64 {
        (time - self.tracer.world.get_slot_time(self.path.pair.sequence)) as f64 / 1e3
    }
}

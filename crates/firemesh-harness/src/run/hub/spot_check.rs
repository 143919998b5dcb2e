//! Compares `/v1/picture` with the feed, so that the record is what clients really get.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use firemesh_node::api::Picture;
use firemesh_node::clock::read_monotonic_clock;
use firemesh_types::{FeedEvent, Monotonic, PictureEntry, TimeBase, TimeBound, UnitId};

use super::ReportSink;
use super::served_entry::{ServedEntry, list_served_entries};
use crate::run::messages::{ProcessId, Report};
use crate::run::worker::Worker;

pub(super) struct SpotChecker {
    _worker: Arc<Worker<Input>>,
}

enum Input {
    Ready(ProcessId, SocketAddr),
    Feed(ProcessId, Monotonic, Vec<u8>),
}

/// One node's picture according to its feed.
struct Mirror {
    process: ProcessId,
    api_address: SocketAddr,
    slot_ms: u32,
    /// The time bases that the API may have used. It has several only if one was set during a request.
    time_bases: Vec<(Option<TimeBase>, Option<TimeBound>)>,
    age_offsets_ms: BTreeMap<UnitId, u64>,
    /// The entries that the API may have served for each unit. It has several only for a unit that
    /// changed during a request. `None` means that the unit was not yet shown.
    entries: BTreeMap<UnitId, Vec<Option<PictureEntry>>>,
    /// The units with a marked or revoked key, which the API flags before their next entry.
    flagged_units: BTreeSet<UnitId>,
    response: Option<Response>,
}

struct Response {
    request_time: Monotonic,
    response_time: Monotonic,
    entries: BTreeMap<UnitId, ServedEntry>,
}

/// Radios whose index is a multiple of this are checked. It is prime, so that every machine has some.
const RADIO_STRIDE: usize = 23;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Killed and paused nodes do not answer, so only an API that never answers is a failure.
const MAX_INITIAL_FAILURE_COUNT: usize = 10;

impl SpotChecker {
    /// Returns the checker, and a sink that shows it the reports on their way to `report`.
    pub fn start(slot_ms: u32, report: ReportSink) -> std::io::Result<(Self, ReportSink)> {
        let report_result = Arc::clone(&report);
        let worker = Arc::new(Worker::start("spot-check", move |inputs| {
            check_nodes(&inputs, slot_ms, &report_result)
        })?);
        let checker = Self {
            _worker: Arc::clone(&worker),
        };
        let observe_report = move |observed: Report| {
            match observed {
                Report::Ready {
                    process,
                    api_address,
                    ..
                } if process.radio % RADIO_STRIDE == 0 => {
                    worker.send_message(Input::Ready(process, api_address));
                }
                Report::Feed {
                    process,
                    time,
                    ref events,
                } if process.radio % RADIO_STRIDE == 0 => {
                    worker.send_message(Input::Feed(process, time, events.clone()));
                }
                _ => {}
            }
            report(observed);
        };
        Ok((checker, Arc::new(observe_report)))
    }
}

fn check_nodes(inputs: &Receiver<Input>, slot_ms: u32, report: &ReportSink) {
    let agent = ureq::Agent::config_builder()
        .proxy(None)
        .timeout_global(Some(CHECK_INTERVAL))
        .build()
        .new_agent();
    let mut mirrors = BTreeMap::<usize, Mirror>::new();
    let (mut next_check, mut request_count, mut has_succeeded) = (Monotonic::default(), 0, false);
    loop {
        match inputs.recv_timeout(next_check - read_monotonic_clock()) {
            Ok(Input::Ready(process, api_address)) => {
                mirrors.insert(process.radio, Mirror::new(process, api_address, slot_ms));
            }
            Ok(Input::Feed(process, time, events)) => {
                if let Some(mirror) = mirrors
                    .get_mut(&process.radio)
                    .filter(|mirror| mirror.process == process)
                {
                    // The recorder reports a feed that does not decode.
                    let events: Vec<FeedEvent> = postcard::from_bytes(&events).unwrap_or_default();
                    mirror
                        .apply_feed(time, &events)
                        .into_iter()
                        .for_each(&**report);
                }
            }
            Err(RecvTimeoutError::Timeout) => {
                let index = request_count % mirrors.len().max(1);
                if let Some(mirror) = mirrors.values_mut().nth(index) {
                    request_count += 1;
                    match request_picture(&agent, mirror.api_address) {
                        Ok(response) => (mirror.response, has_succeeded) = (Some(response), true),
                        Err(error)
                            if !has_succeeded && request_count == MAX_INITIAL_FAILURE_COUNT =>
                        {
                            report(Report::Failure(format!(
                                "no node serves /v1/picture: {error:#}"
                            )));
                        }
                        Err(_) => {}
                    }
                }
                next_check = read_monotonic_clock() + CHECK_INTERVAL;
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

fn request_picture(agent: &ureq::Agent, api_address: SocketAddr) -> anyhow::Result<Response> {
    let request_time = read_monotonic_clock();
    let body = agent
        .get(format!("http://{api_address}/v1/picture"))
        .call()?
        .body_mut()
        .read_to_vec()?;
    let response_time = read_monotonic_clock();
    let picture: Picture = serde_json::from_slice(&body)?;
    Ok(Response {
        request_time,
        response_time,
        entries: list_served_entries(&picture)?,
    })
}

impl Mirror {
    fn new(process: ProcessId, api_address: SocketAddr, slot_ms: u32) -> Self {
        Self {
            process,
            api_address,
            slot_ms,
            time_bases: vec![(None, None)],
            age_offsets_ms: BTreeMap::new(),
            entries: BTreeMap::new(),
            flagged_units: BTreeSet::new(),
            response: None,
        }
    }

    /// Returns the result of a check once the feed has passed the time of its response.
    fn apply_feed(&mut self, time: Monotonic, events: &[FeedEvent]) -> Option<Report> {
        let result = self
            .response
            .take_if(|response| time > response.response_time)
            .map(|response| self.compare_response(&response));
        let is_concurrent = self
            .response
            .as_ref()
            .is_some_and(|response| time >= response.request_time);
        for event in events {
            let (last_base, last_bound) = self.time_bases[self.time_bases.len() - 1];
            match event {
                FeedEvent::TimeSet(base) => self.time_bases.push((Some(*base), last_bound)),
                FeedEvent::TimeBoundSet(bound) => self.time_bases.push((last_base, Some(*bound))),
                FeedEvent::Shown(entry) | FeedEvent::Restored(entry) => {
                    let entry = PictureEntry {
                        is_from_before_restart: matches!(event, FeedEvent::Restored(_)),
                        ..*entry
                    };
                    self.push_entry(entry, is_concurrent);
                }
                FeedEvent::AgeOffsetSet { unit, offset_ms } => {
                    self.age_offsets_ms.insert(*unit, *offset_ms);
                    if let Some(entry) =
                        self.entries.get(unit).and_then(|entries| *entries.last()?)
                    {
                        self.push_entry(entry, is_concurrent);
                    }
                }
                FeedEvent::KeyMarked(key) | FeedEvent::KeyRevoked(key) => {
                    _ = self.flagged_units.insert(key.unit)
                }
                _ => {}
            }
        }
        if !is_concurrent {
            self.time_bases.drain(..self.time_bases.len() - 1);
        }
        result
    }

    fn push_entry(&mut self, mut entry: PictureEntry, is_concurrent: bool) {
        let unit = entry.key.unit;
        entry.age_offset_ms = self.age_offsets_ms.get(&unit).copied().unwrap_or(0);
        let entries = self.entries.entry(unit).or_insert_with(|| vec![None]);
        if !is_concurrent {
            entries.clear();
        }
        entries.push(Some(entry));
    }

    fn compare_response(&mut self, response: &Response) -> Report {
        let mut mismatches = Vec::new();
        let units: BTreeSet<_> = self
            .entries
            .keys()
            .chain(response.entries.keys())
            .copied()
            .collect();
        for unit in units {
            let served = response.entries.get(&unit);
            let entries = self.entries.entry(unit).or_insert_with(|| vec![None]);
            let is_match = |entry: &Option<PictureEntry>| match (entry, served) {
                (Some(entry), Some(served)) => {
                    served.matches_entry(entry, self.flagged_units.contains(&unit))
                        && (self.time_bases.iter()).any(|(time_base, bound)| {
                            let uncertainty_ms = (bound.zip(*time_base))
                                .map_or(0, |(bound, base)| bound.compute_uncertainty_ms(base));
                            let times_ms = time_base.map(|time_base| {
                                time_base.to_unix_ms(response.request_time)
                                    ..=time_base.to_unix_ms(response.response_time)
                            });
                            served.matches_age(entry, times_ms, self.slot_ms)
                                && served.matches_max_age(uncertainty_ms)
                        })
                }
                (entry, served) => entry.is_none() && served.is_none(),
            };
            if !entries.iter().any(is_match) {
                mismatches.push(format!(
                    "unit {unit}: the API has {served:?}, and the feed has {entries:?}"
                ));
            }
            entries.drain(..entries.len() - 1);
        }
        self.time_bases.drain(..self.time_bases.len() - 1);
        Report::SpotCheck {
            process: self.process,
            entry_count: response.entries.len() as u32,
            mismatches,
        }
    }
}

#[cfg(test)]
mod tests {
    use firemesh_types::{KeyId, Slot, Trust};

    use super::*;

    /// The feed shows sequence `n` at time `10 * n`, and the request lasts from time 25 to 35.
    fn count_mismatches(served_sequence: Option<Slot>) -> usize {
        let unit = UnitId(4);
        let mut mirror = Mirror::new(
            ProcessId {
                radio: 0,
                boot_index: 0,
            },
            ([127, 0, 0, 1], 0).into(),
            500,
        );
        let build_served = |sequence| {
            (
                unit,
                ServedEntry {
                    key_epoch: 0,
                    sequence: Some(sequence),
                    fix: None,
                    trust: Trust::Trusted,
                },
            )
        };
        mirror.response = Some(Response {
            request_time: Monotonic::from_micros(25),
            response_time: Monotonic::from_micros(35),
            entries: served_sequence.map(build_served).into_iter().collect(),
        });
        let result = (1..=4).find_map(|sequence| {
            let entry = PictureEntry {
                key: KeyId { unit, epoch: 0 },
                sequence,
                hash: [0; 16],
                report: Default::default(),
                trust: Trust::Trusted,
                suspicion: None,
                is_from_before_restart: false,
                age_offset_ms: 0,
            };
            mirror.apply_feed(
                Monotonic::from_micros(10 * sequence),
                &[FeedEvent::Shown(entry)],
            )
        });
        let Some(Report::SpotCheck { mismatches, .. }) = result else {
            panic!("no result: {result:?}")
        };
        mismatches.len()
    }

    #[test]
    fn only_entries_that_were_current_during_the_request_match() {
        let served_sequences = [None, Some(1), Some(2), Some(3), Some(4)];
        assert_eq!(served_sequences.map(count_mismatches), [1, 1, 0, 0, 1]);
    }
}

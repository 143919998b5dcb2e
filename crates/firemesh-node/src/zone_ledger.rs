//! What the node remembers of zones and CoT shapes after their messages have expired or been
//! displaced, so that what has ended stays ended.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use firemesh_interop::cot::CotDrawing;
use firemesh_types::{MessageId, UnitId, UnixMs, Zone};
use serde::{Deserialize, Serialize};

use crate::messages::MessageBoard;

pub(crate) const ZONE_LEDGER_FILE_NAME: &str = "zone-ledger";
const HEADER: &[u8] = b"FMZL\x01";
/// Over 14 days, a command key that replaces its whole quota daily has 4,480 zones.
const MAX_VERSION_COUNT: usize = 16_384;
const MAX_SENT_ZONE_COUNT: usize = 2048;

#[derive(Default)]
pub(crate) struct ZoneLedger {
    /// Held from the search for a zone's versions until the next is signed.
    pub signing_lock: Mutex<()>,
    state: Mutex<LedgerState>,
}

#[derive(Default)]
struct LedgerState {
    contents: Contents,
    has_changed: bool,
    /// Of the board that was last observed.
    revision: u64,
    /// The zones of that board, with whether each is withdrawn.
    observed_zones: BTreeMap<MessageId, bool>,
}

#[derive(Default, Serialize, Deserialize)]
struct Contents {
    /// By fingerprint, the serial of a zone's newest version and whether that is withdrawn.
    versions: BTreeMap<u64, (u64, bool)>,
    /// The expiry and the event type of each zone that a CoT destination may show.
    sent_zones: BTreeMap<MessageId, (UnixMs, String)>,
    sent_output: SentOutput,
}

/// What else CoT clients may still show from an earlier connection or boot.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SentOutput {
    /// The most shapes that a perimeter has had on TCP.
    pub stream_shape_count: usize,
    /// An alert such as "Alerts may be missing", which the alert log does not have.
    pub has_gap_alert: bool,
}

impl ZoneLedger {
    /// Returns whether the newest version of `zone` was withdrawn. With a `drawing_tag`, only
    /// versions from that drawing count.
    pub fn is_withdrawn(&self, zone: &Zone, drawing_tag: Option<u32>) -> bool {
        let fingerprint = compute_fingerprint(zone, drawing_tag);
        (self.lock_state().contents.versions.get(&fingerprint)).is_some_and(|version| version.1)
    }

    /// Leaves out other units' spot fires, with which any key could fill the ledger.
    pub fn observe_board(&self, board: &MessageBoard, own_unit: UnitId) {
        let state = &mut *self.lock_state();
        if board.get_revision() <= state.revision {
            return;
        }
        let zones = (board.iter_zones()).filter(|(shown, zone)| {
            shown.message.key.unit == own_unit || zone.kind.needs_command_role()
        });
        let (versions, mut observed_zones) = (&mut state.contents.versions, BTreeMap::new());
        for (shown, zone) in zones {
            let id = shown.message.id;
            let is_withdrawn = board.get_cancellation(id).is_some();
            observed_zones.insert(id, is_withdrawn);
            if state.observed_zones.get(&id) == Some(&is_withdrawn) {
                continue;
            }
            let version = (shown.message.serial, is_withdrawn);
            for tag in [None, zone.drawing_tag] {
                let newest = versions.entry(compute_fingerprint(zone, tag)).or_default();
                state.has_changed |= version > *newest;
                *newest = version.max(*newest);
            }
        }
        limit_entries(versions, MAX_VERSION_COUNT, |&(serial, is_withdrawn)| {
            (is_withdrawn, serial)
        });
        (state.revision, state.observed_zones) = (board.get_revision(), observed_zones);
    }

    pub fn add_sent_zones<'a>(&self, zones: impl Iterator<Item = (MessageId, &'a Zone)>) {
        let state = &mut *self.lock_state();
        let sent_zones = &mut state.contents.sent_zones;
        for (id, zone) in zones {
            let event_type = CotDrawing::get_event_type(&zone.shape).to_owned();
            state.has_changed |= sent_zones
                .insert(id, (zone.expiry_ms, event_type))
                .is_none();
        }
        limit_entries(sent_zones, MAX_SENT_ZONE_COUNT, |sent| sent.0);
    }

    /// Returns the id and the event type of each, the last to expire last.
    pub fn list_sent_zones(&self) -> Vec<(MessageId, String)> {
        let mut zones = Vec::from_iter(self.lock_state().contents.sent_zones.clone());
        zones.sort_by_key(|(_, sent)| sent.0);
        Vec::from_iter(zones.into_iter().map(|(id, sent)| (id, sent.1)))
    }

    /// Returns the value after `update`.
    pub fn update_sent_output(&self, update: impl FnOnce(&mut SentOutput)) -> SentOutput {
        let state = &mut *self.lock_state();
        let previous = state.contents.sent_output;
        update(&mut state.contents.sent_output);
        state.has_changed |= state.contents.sent_output != previous;
        state.contents.sent_output
    }

    pub fn load_file(&self, path: &Path) -> io::Result<()> {
        let bytes = fs::read(path)?;
        let contents = (bytes.strip_prefix(HEADER))
            .and_then(|bytes| bytes.split_first_chunk())
            .filter(|(hash, body)| blake3::hash(body) == **hash)
            .and_then(|(_, body)| postcard::from_bytes(body).ok());
        self.lock_state().contents = contents.ok_or(io::ErrorKind::InvalidData)?;
        Ok(())
    }

    /// Holds no lock during the write.
    pub fn store_changes(&self, path: &Path) -> io::Result<()> {
        let mut state = self.lock_state();
        if !std::mem::take(&mut state.has_changed) {
            return Ok(());
        }
        let body = postcard::to_stdvec(&state.contents).expect("a ledger serializes to a Vec");
        drop(state);
        let temporary_path = path.with_extension("tmp");
        let write_file = || {
            let mut file = File::create(&temporary_path)?;
            file.write_all(&[HEADER, blake3::hash(&body).as_bytes(), &body].concat())?;
            file.sync_data()?;
            fs::rename(&temporary_path, path)?;
            File::open(path.with_file_name("."))?.sync_all()
        };
        write_file().inspect_err(|_| self.lock_state().has_changed = true)
    }

    fn lock_state(&self) -> MutexGuard<'_, LedgerState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn compute_fingerprint(zone: &Zone, drawing_tag: Option<u32>) -> u64 {
    let fields = (drawing_tag, zone.kind, &zone.name, &zone.shape);
    let bytes = postcard::to_stdvec(&fields).expect("a zone serializes to a Vec");
    xxhash_rust::xxh3::xxh3_64(&bytes)
}

/// Removes the entries of the lowest rank that exceed `max_count`.
pub(crate) fn limit_entries<Key: Ord + Clone, Value, Rank: Ord>(
    entries: &mut BTreeMap<Key, Value>,
    max_count: usize,
    get_rank: impl Fn(&Value) -> Rank,
) {
    if let Some(excess_count @ 1..) = entries.len().checked_sub(max_count) {
        let mut ranks = Vec::from_iter(
            entries
                .iter()
                .map(|(key, value)| (get_rank(value), key.clone())),
        );
        ranks.sort_unstable();
        for (_, key) in &ranks[..excess_count] {
            entries.remove(key);
        }
    }
}

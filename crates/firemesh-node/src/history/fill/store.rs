//! The disk's side of filling: it answers requests, and verifies and stores the responses.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use firemesh_log::{
    Bundle, CodecError, Roster, SignedMessage, VerifyJob, archive, decode_bundle,
    decode_bundle_header,
};
use firemesh_proto::StateFile;
use firemesh_replica::directory::Directory;
use firemesh_replica::record_file::load_directory;
use firemesh_types::{KeyId, Slot};
use serde_bytes::ByteBuf;

use super::index::WindowIndex;
use super::wire::{Coverage, Cursor, Request, Response, Window};
use crate::history::{create_weight_seed, segment::Segment};
use crate::storage::{
    Archive, LogPosition, encode_filled_message_line, format_file_name, ignore_not_found,
    read_signed_messages,
};

/// Listing a day of files takes milliseconds.
const UPDATE_INTERVAL: Duration = Duration::from_secs(3);
/// Each may need its digest computed.
const MAX_LISTED_WINDOW_COUNT: usize = 64;
const MAX_RESPONSE_BUNDLE_BYTES: usize = 256 * 1024;
/// A response has up to 20,000 runs, and each takes over 1 kB while it is decoded and verified.
const MAX_JOB_RUN_COUNT: usize = 600;
/// In one boot. A key can sign any number of messages, and they would push out the oldest history.
const MAX_MESSAGE_COUNT_PER_KEY: u32 = 10_000;
const VERIFIER_NICENESS: i32 = 15;

pub(super) struct Store {
    pub index: WindowIndex,
    archive: Arc<Archive>,
    roster: Arc<Roster>,
    index_id: u64,
    /// The earliest slot that anyone has asked for.
    first_slot: Slot,
    /// When the last update began, if it was complete.
    pub updated_at: Option<Instant>,
    /// With the records file that it is from.
    directory: Option<(Vec<u8>, Directory)>,
    held_messages: HashSet<[u8; 16]>,
    log_position: LogPosition,
    message_counts: BTreeMap<KeyId, u32>,
}

/// What became of the bundles or messages of a response.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Outcome {
    pub stored_count: u64,
    pub invalid_count: u64,
    /// Some need a certificate that is not on the disk yet.
    pub has_unknown_key: bool,
}

impl Store {
    pub fn new(archive: Arc<Archive>, roster: Arc<Roster>) -> io::Result<Self> {
        Ok(Self {
            index: WindowIndex::new(archive.get_directory().to_owned(), &roster.incident),
            archive,
            roster,
            index_id: getrandom::u64()?,
            first_slot: Slot::MAX,
            updated_at: None,
            directory: None,
            held_messages: HashSet::new(),
            log_position: LogPosition::default(),
            message_counts: BTreeMap::new(),
        })
    }

    pub fn has_lacked_room(&self) -> bool {
        self.archive.has_lacked_room()
    }

    pub fn get_retained_slot(&self) -> Slot {
        self.archive.get_retained_slot()
    }

    /// Returns whether the index has all files from `first_slot` on.
    pub fn update_index(&mut self, first_slot: Slot) -> io::Result<bool> {
        let is_recent = (self.updated_at).is_some_and(|time| time.elapsed() < UPDATE_INTERVAL);
        if !is_recent || first_slot < self.first_slot {
            (self.first_slot, self.updated_at) = (self.first_slot.min(first_slot), None);
            let now = Instant::now();
            self.updated_at = self.index.update(self.first_slot)?.then_some(now);
        }
        Ok(self.updated_at.is_some())
    }

    pub fn answer_request(&mut self, request: Request, is_filling: bool) -> io::Result<Response> {
        match request {
            Request::Changes { cursor, first_slot } => {
                self.list_changes(cursor, first_slot, is_filling)
            }
            Request::Bundles { window, mut held } => {
                let (mut bundles, mut byte_count, mut has_more) = (Vec::new(), 0, false);
                self.index.visit_bundles(window, |header, bytes| {
                    if held.add_bundle(window, header) {
                        byte_count += bytes.len() + 3;
                        has_more = byte_count > MAX_RESPONSE_BUNDLE_BYTES;
                        bundles.extend((!has_more).then(|| ByteBuf::from(bytes)));
                    }
                })?;
                Ok(Response::Bundles { bundles, has_more })
            }
        }
    }

    fn list_changes(
        &mut self,
        mut cursor: Cursor,
        first_slot: Slot,
        is_filling: bool,
    ) -> io::Result<Response> {
        if cursor.index_id != self.index_id {
            cursor = Cursor::default();
            cursor.index_id = self.index_id;
        }
        let is_complete = self.update_index(first_slot)?;
        let changes = self.index.list_changes(cursor.version, first_slot);
        let mut windows = Vec::new();
        for &(version, window) in changes.iter().take(MAX_LISTED_WINDOW_COUNT) {
            windows.push((window, self.index.read_digest(window)?));
            cursor.version = version;
        }
        let (messages, has_more_messages) =
            read_signed_messages(self.archive.get_directory(), &mut cursor.log_position)?;
        Ok(Response::Changes {
            cursor,
            has_more: !is_complete || windows.len() < changes.len() || has_more_messages,
            is_filling,
            windows,
            messages: Vec::from_iter(messages.into_iter().map(ByteBuf::from)),
        })
    }

    /// Stores the bundles that verify and add a run, so a peer can neither invent positions nor fill
    /// the disk with variants.
    pub fn add_bundles(&mut self, window: Window, encoded: &[ByteBuf]) -> io::Result<Outcome> {
        let mut outcome = Outcome::default();
        if encoded.is_empty() {
            return Ok(outcome);
        }
        self.update_directory()?;
        let mut coverage = self.index.read_coverage(window)?;
        let (mut file, mut remaining) = (archive::FILE_HEADER.to_vec(), encoded.iter());
        while remaining.len() > 0 {
            let (encoded, bundles) =
                self.decode_job(window, &coverage, &mut remaining, &mut outcome);
            for (bytes, is_valid) in encoded.into_iter().zip(verify_in_background(bundles)?) {
                match decode_bundle_header(bytes).filter(|_| is_valid && bytes.len() <= 0xffff) {
                    Some(header) if coverage.add_bundle(window, &header) => {
                        archive::append_entry(&mut file, bytes);
                        outcome.stored_count += 1;
                    }
                    Some(_) => {}
                    None => outcome.invalid_count += 1,
                }
            }
        }
        if outcome.stored_count > 0 {
            let file = self.archive.add_filled_segment(window, &file)?;
            if let Some(segment) = Segment::from_archive_file(&file)
                && !self.index.add_file(segment)?
            {
                self.updated_at = None;
            }
        }
        Ok(outcome)
    }

    /// Takes bundles from `remaining` until they have `MAX_JOB_RUN_COUNT` runs. Returns those to verify,
    /// encoded and decoded.
    fn decode_job<'a>(
        &self,
        window: Window,
        coverage: &Coverage,
        remaining: &mut impl Iterator<Item = &'a ByteBuf>,
        outcome: &mut Outcome,
    ) -> (Vec<&'a ByteBuf>, Vec<Bundle>) {
        // A run that was cut would keep the whole one out.
        let is_whole = |bundle: &Bundle| {
            bundle.runs().iter().all(|run| {
                run.updates[0].opens_run()
                    || coverage.has_run(window, run.certificate.key, bundle.slot())
            })
        };
        let (mut candidates, mut run_count) = (Vec::new(), 0);
        while run_count < MAX_JOB_RUN_COUNT
            && let Some(bytes) = remaining.next()
        {
            match decode_bundle(bytes, |key| self.find_certificate(key).cloned()) {
                Ok(bundle) if self.index.find_window(bundle.slot()) == window => {
                    run_count += bundle.runs().len();
                    candidates.extend(is_whole(&bundle).then_some((bytes, bundle)));
                }
                Err(CodecError::UnknownKey(_)) => outcome.has_unknown_key = true,
                _ => outcome.invalid_count += 1,
            }
        }
        candidates.into_iter().unzip()
    }

    /// Adds those that the log lacks and that were not signed before `first_slot`.
    pub fn add_messages(&mut self, messages: &[ByteBuf], first_slot: Slot) -> io::Result<Outcome> {
        let (mut outcome, mut lines) = (Outcome::default(), Vec::new());
        let hash_message = |bytes: &[u8]| {
            let hash = blake3::hash(bytes);
            std::array::from_fn(|index| hash.as_bytes()[index])
        };
        let mut has_more = !messages.is_empty();
        while has_more {
            let held;
            (held, has_more) =
                read_signed_messages(self.archive.get_directory(), &mut self.log_position)?;
            (self.held_messages).extend(held.iter().map(|bytes| hash_message(bytes)));
        }
        let missing = (messages.iter()).map(|bytes| (hash_message(bytes), bytes));
        let missing = missing.filter(|(hash, _)| !self.held_messages.contains(hash));
        let missing = BTreeMap::from_iter(missing);
        if !missing.is_empty() {
            self.update_directory()?;
        }
        for bytes in missing.into_values() {
            match SignedMessage::verify(bytes, &|key| self.find_certificate(key)) {
                Ok(signed) => {
                    let message = signed.get_message();
                    let count = self.message_counts.entry(message.key).or_default();
                    let slot = (message.time_ms).map(|time| self.roster.incident.to_slot(time));
                    if *count < MAX_MESSAGE_COUNT_PER_KEY
                        && slot.is_none_or(|slot| slot >= first_slot)
                    {
                        *count += 1;
                        lines.extend(encode_filled_message_line(bytes));
                        outcome.stored_count += 1;
                    }
                }
                Err(firemesh_log::MessageError::UnknownKey(_)) => outcome.has_unknown_key = true,
                Err(_) => outcome.invalid_count += 1,
            }
        }
        if !lines.is_empty() {
            self.archive.append_alerts(&lines)?;
        }
        Ok(outcome)
    }

    fn find_certificate(&self, key: KeyId) -> Option<&Arc<firemesh_log::Certificate>> {
        self.directory.as_ref()?.1.get_certificate(key)
    }

    /// The keys are those on the disk, because a reader of the history will have only these.
    fn update_directory(&mut self) -> io::Result<()> {
        let path = (self.archive.get_directory()).join(format_file_name(StateFile::Records));
        let records = ignore_not_found(fs::read(path))?;
        if (self.directory.as_ref()).is_none_or(|(loaded, _)| *loaded != records) {
            let directory = load_directory(&self.roster, &records, &create_weight_seed()?);
            self.directory = Some((records, directory));
        }
        Ok(())
    }
}

/// Uses a thread of low priority. The caller keeps its own, because it shares locks with the protocol.
fn verify_in_background(bundles: Vec<Bundle>) -> io::Result<Vec<bool>> {
    let job = VerifyJob {
        bundles,
        weight_seed: create_weight_seed()?,
    };
    let verify = move || {
        let _ = rustix::process::nice(VERIFIER_NICENESS);
        Vec::from_iter(job.run().iter().map(Result::is_ok))
    };
    let verifier = thread::Builder::new().name("fill-verify".into());
    #[expect(clippy::disallowed_methods, reason = "the caller joins it")]
    (verifier.spawn(verify)?.join()).map_err(|_| io::Error::other("the verifier has panicked"))
}

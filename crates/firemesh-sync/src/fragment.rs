//! The one form in which records go on air, and their reassembly from any senders.

use firemesh_types::{Ms, UnitId};

use crate::records::compute_record_id;

/// It fits 255 fragments of the shortest frame, so a node can pass on whatever it has assembled.
pub const MAX_ASSEMBLY_BYTES: usize = 30 << 10;
const MAX_ASSEMBLY_COUNT: usize = 32;
const MAX_SENDER_ASSEMBLY_COUNT: usize = 4;
/// A request no longer names a record of which nothing has come for this long.
const ASSEMBLY_TIMEOUT_MS: Ms = 10_000;
const OVERHEAD_BYTES: usize = 7;

/// A part of an encoded record or proof, or of a silent head that exceeds a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment<'a> {
    pub is_proof: bool,
    /// Of the whole.
    pub checksum: u32,
    pub index: u8,
    pub count: u8,
    pub data: &'a [u8],
}

/// The record that a requester has begun to assemble.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartialRecord {
    pub checksum: u32,
    /// By fragment index.
    pub held_flags: Vec<bool>,
}

#[derive(Default)]
pub struct Assembler {
    /// The one that has grown last is last.
    assemblies: Vec<Assembly>,
}

/// The fragments of one record from one sender, so that a rogue corrupts only its own.
struct Assembly {
    sender: UnitId,
    /// The record's checksum and number of fragments.
    record: (u32, u8),
    received_ms: Ms,
    parts: Vec<Option<Vec<u8>>>,
}

/// Returns the fragments of `bytes`, each of at most `max_length` bytes.
pub fn encode_fragments(is_proof: bool, bytes: &[u8], max_length: usize) -> Vec<Vec<u8>> {
    let count = bytes.len().div_ceil(max_length - OVERHEAD_BYTES).max(1);
    let checksum = compute_checksum(bytes).to_be_bytes();
    (bytes.chunks(bytes.len().div_ceil(count).max(1)).enumerate())
        .map(|(index, data)| {
            let header = [1 + u8::from(is_proof), index as u8, count as u8];
            [&header[..], &checksum, data].concat()
        })
        .collect()
}

fn compute_checksum(bytes: &[u8]) -> u32 {
    compute_record_id(bytes) as u32
}

impl<'a> Fragment<'a> {
    /// The first byte is 1, or 2 for a proof.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&[kind, index, count], body) = bytes.split_first_chunk()?;
        let (checksum, data) = body.split_first_chunk()?;
        (matches!(kind, 1 | 2) && index < count).then_some(Self {
            is_proof: kind == 2,
            checksum: u32::from_be_bytes(*checksum),
            index,
            count,
            data,
        })
    }
}

impl PartialRecord {
    pub fn contains(&self, fragment: Fragment) -> bool {
        fragment.checksum == self.checksum
            && self.held_flags.get(usize::from(fragment.index)) == Some(&true)
    }
}

impl Assembler {
    /// Returns the bytes that `fragment` completes, and whether `sender` has sent them all.
    pub fn add_fragment(
        &mut self,
        now_ms: Ms,
        sender: UnitId,
        fragment: Fragment,
    ) -> Option<(Vec<u8>, bool)> {
        let record = (fragment.checksum, fragment.count);
        if fragment.data.len() * usize::from(fragment.count) > MAX_ASSEMBLY_BYTES {
            return None;
        }
        let is_same =
            |assembly: &mut Assembly| (assembly.sender, assembly.record) == (sender, record);
        let mut parts = (self.assemblies.extract_if(.., is_same).next()).map_or_else(
            || vec![None; fragment.count.into()],
            |assembly| assembly.parts,
        );
        let is_new = parts[usize::from(fragment.index)]
            .replace(fragment.data.to_vec())
            .is_none();
        let is_complete = parts.iter().all(Option::is_some);
        let find_part = |index: usize| {
            let others = self.iter_record(record).map(|other| &other.parts[index]);
            std::iter::once(&parts[index])
                .chain(others)
                .find_map(Option::as_deref)
        };
        let merged = Option::<Vec<_>>::from_iter((0..parts.len()).map(find_part));
        let bytes = (merged.filter(|_| is_new).map(|parts| parts.concat()))
            .filter(|bytes| compute_checksum(bytes) == fragment.checksum);
        if !is_complete {
            let assemblies = &mut self.assemblies;
            let is_own = |assembly: &Assembly| assembly.sender == sender;
            if assemblies
                .iter()
                .filter(|assembly| is_own(assembly))
                .count()
                == MAX_SENDER_ASSEMBLY_COUNT
            {
                assemblies.remove(assemblies.iter().position(is_own)?);
            } else if assemblies.len() == MAX_ASSEMBLY_COUNT {
                assemblies.remove(0);
            }
            assemblies.push(Assembly {
                sender,
                record,
                received_ms: now_ms,
                parts,
            });
        }
        Some((bytes?, is_complete))
    }

    /// Call it for a valid record.
    pub fn remove_record(&mut self, checksum: u32) {
        (self.assemblies).retain(|assembly| assembly.record.0 != checksum);
    }

    /// Returns the newest incomplete record. Once all senders' fragments together have made no valid
    /// record, only those of `holder` count.
    pub fn find_partial_record(&self, now_ms: Ms, holder: UnitId) -> Option<PartialRecord> {
        let newest = (self.assemblies.last())
            .filter(|newest| now_ms - newest.received_ms < ASSEMBLY_TIMEOUT_MS)?;
        let list_flags = |sender: Option<UnitId>| {
            let assemblies = (self.iter_record(newest.record))
                .filter(move |assembly| sender.is_none_or(|sender| assembly.sender == sender));
            let is_held = |index: usize| {
                assemblies
                    .clone()
                    .any(|assembly| assembly.parts[index].is_some())
            };
            Vec::from_iter((0..newest.parts.len()).map(is_held))
        };
        let held_flags = [None, Some(holder)]
            .into_iter()
            .map(list_flags)
            .find(|flags| flags.contains(&false))?;
        Some(PartialRecord {
            checksum: newest.record.0,
            held_flags,
        })
    }

    fn iter_record(&self, record: (u32, u8)) -> impl Iterator<Item = &Assembly> + Clone {
        (self.assemblies.iter()).filter(move |assembly| assembly.record == record)
    }
}

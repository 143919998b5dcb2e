//! The fragments of incomplete records. They outlast gaps and changes of sender, and a request
//! names the last that are missing.

use firemesh_replica::item::ItemId;
use firemesh_types::UnitId;

use crate::parameters::*;
use crate::wire::item::{Fragment, compute_item_id};

/// A node that lacks more fragments than this gets the whole record.
const MAX_MISSING_COUNT: usize = 12;

#[derive(Default)]
pub struct Assemblies {
    /// The one that has grown last is last.
    assemblies: Vec<Assembly>,
}

/// The fragments of one record from one sender, so that a rogue corrupts only its own.
struct Assembly {
    sender: UnitId,
    /// The record's checksum and number of fragments.
    record: (u32, u8),
    /// When a fragment last came. `None` for a proof, which is always sent whole.
    received_ms: Option<Ms>,
    parts: Vec<Option<Vec<u8>>>,
    /// True if the sender has named a part only by its id, which an insider can make collide.
    has_named_part: bool,
}

pub struct Assembled {
    pub bytes: Vec<u8>,
    /// False if other senders' fragments took part, so that nobody is to blame for them.
    pub is_from_one_sender: bool,
}

impl Assemblies {
    /// Returns the bytes that `fragment` completes. Call `remove_record` if they are valid.
    /// `is_named` is true if another node sent the fragment, and `sender` only its id.
    pub fn add_fragment(
        &mut self,
        now_ms: Ms,
        sender: UnitId,
        fragment: Fragment,
        is_named: bool,
    ) -> Option<Assembled> {
        let record = (fragment.checksum, fragment.count);
        if fragment.data.len() * usize::from(fragment.count) > MAX_ASSEMBLY_BYTES {
            return None;
        }
        let is_same = |assembly: &Assembly| (assembly.sender, assembly.record) == (sender, record);
        let index = self.assemblies.iter().position(is_same);
        let (mut parts, mut has_named_part) = match index.map(|index| self.assemblies.remove(index))
        {
            Some(assembly) => (assembly.parts, assembly.has_named_part),
            None => (vec![None; fragment.count.into()], false),
        };
        let previous = parts[usize::from(fragment.index)].replace(fragment.data.to_vec());
        let is_new = previous.is_none();
        has_named_part |= is_named && previous.as_deref() != Some(fragment.data);
        let is_complete = parts.iter().all(Option::is_some);
        let merged = self.merge_parts(record, &parts).filter(|_| is_new);
        let bytes = merged.map(|parts| parts.concat());
        if !is_complete {
            self.insert_assembly(Assembly {
                sender,
                record,
                received_ms: (!fragment.is_proof).then_some(now_ms),
                parts,
                has_named_part,
            });
        }
        Some(Assembled {
            bytes: bytes.filter(|bytes| compute_item_id(bytes) == fragment.checksum)?,
            is_from_one_sender: is_complete && !has_named_part,
        })
    }

    pub fn remove_record(&mut self, checksum: u32) {
        (self.assemblies).retain(|assembly| assembly.record.0 != checksum);
    }

    /// Returns the request ids of the fragments that the newest incomplete record lacks, if they are
    /// few. Once all senders' together have made no valid record, only those of `holder` count.
    pub fn list_missing_ids(&self, now_ms: Ms, holder: UnitId) -> Vec<ItemId> {
        let is_recent =
            |assembly: &&Assembly| assembly.received_ms > Some(now_ms - ASSEMBLY_TIMEOUT_MS);
        let Some(&Assembly { record, .. }) = self.assemblies.iter().rfind(is_recent) else {
            return Vec::new();
        };
        let list_missing = |sender: Option<UnitId>| {
            let is_missing = |index: &u8| {
                (self.iter_record(record))
                    .filter(|assembly| sender.is_none_or(|sender| assembly.sender == sender))
                    .all(|assembly| assembly.parts[usize::from(*index)].is_none())
            };
            let indexes = (0..record.1).filter(is_missing);
            Vec::from_iter(indexes.map(|index| compute_request_id(record.0, index)))
        };
        let missing = [None, Some(holder)].map(list_missing);
        (missing.into_iter().find(|ids| !ids.is_empty()))
            .filter(|ids| ids.len() <= MAX_MISSING_COUNT)
            .unwrap_or_default()
    }

    fn iter_record(&self, record: (u32, u8)) -> impl Iterator<Item = &Assembly> {
        (self.assemblies.iter()).filter(move |assembly| assembly.record == record)
    }

    /// Fills the gaps of `parts` from the other senders.
    fn merge_parts<'a>(
        &'a self,
        record: (u32, u8),
        parts: &'a [Option<Vec<u8>>],
    ) -> Option<Vec<&'a [u8]>> {
        let find_part = |index: usize| {
            let others = self.iter_record(record).map(|other| &other.parts[index]);
            std::iter::once(&parts[index])
                .chain(others)
                .find_map(Option::as_deref)
        };
        (0..parts.len()).map(find_part).collect()
    }

    fn insert_assembly(&mut self, assembly: Assembly) {
        let own_indexes = Vec::from_iter(
            (0..self.assemblies.len())
                .filter(|index| self.assemblies[*index].sender == assembly.sender),
        );
        if own_indexes.len() == MAX_SENDER_ASSEMBLY_COUNT {
            self.assemblies.remove(own_indexes[0]);
        } else if self.assemblies.len() == MAX_ASSEMBLY_COUNT {
            self.assemblies.remove(0);
        }
        self.assemblies.push(assembly);
    }
}

/// Names a fragment by its record's checksum, because a node that lacks it cannot know its item id.
pub fn compute_request_id(checksum: u32, index: u8) -> ItemId {
    compute_item_id(&[&[0, index][..], &checksum.to_be_bytes()].concat())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::item::{Item, encode_fragments};

    fn add_item(assemblies: &mut Assemblies, sender: u16, item: &[u8]) -> Option<Assembled> {
        let Some(Item::Fragment(fragment)) = Item::decode(item) else {
            panic!("not a fragment");
        };
        assemblies.add_fragment(0, UnitId(sender), fragment, false)
    }

    #[test]
    fn senders_complete_each_other_and_a_false_fragment_only_costs_a_repeat() {
        let record = Vec::from_iter(0..=255);
        let items = encode_fragments(false, &record, 100);
        let to_id = |index| compute_request_id(compute_item_id(&record), index);
        let mut false_item = items[0].clone();
        *false_item.last_mut().unwrap() ^= 1;
        for (first_item, is_honest) in [(&items[0], true), (&false_item, false)] {
            let mut assemblies = Assemblies::default();
            assert!(add_item(&mut assemblies, 1, first_item).is_none());
            assert!(add_item(&mut assemblies, 2, &items[1]).is_none());
            assert_eq!(assemblies.list_missing_ids(0, UnitId(2)), [to_id(2)]);
            let mut assembled = add_item(&mut assemblies, 2, &items[2]);
            if !is_honest {
                assert!(assembled.is_none());
                assert_eq!(assemblies.list_missing_ids(0, UnitId(2)), [to_id(0)]);
                assembled = add_item(&mut assemblies, 2, &items[0]);
            }
            let assembled = assembled.unwrap();
            assert_eq!(assembled.bytes, record);
            assert_eq!(assembled.is_from_one_sender, !is_honest);
        }
    }
}

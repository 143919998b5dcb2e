//! Keeps what has expired under a time that may be wrong, since a deletion cannot be undone.

use std::time::Duration;

use firemesh_types::Monotonic;

use super::store::{Entry, MessageContext};

/// A time that has stood for this long counts as right, which bounds the memory.
const RETENTION: Duration = Duration::from_secs(24 * 3600);

/// They are neither shown nor shared, and stay in the file.
#[derive(Default)]
pub(super) struct HiddenMessages {
    /// Each expired message, followed by its answers.
    groups: Vec<(Monotonic, Vec<Entry>)>,
}

impl HiddenMessages {
    /// The first of `entries` has expired, and has taken the others with it.
    pub fn add_group(&mut self, now: Monotonic, entries: Vec<Entry>) {
        if (entries.first()).is_some_and(|entry| !entry.get_message().body.is_transient()) {
            self.groups.push((now, entries));
        }
    }

    /// Returns the entries that are unexpired under the present time. Drops the rest unless `is_time_doubted`.
    pub fn take_unexpired(&mut self, context: MessageContext, is_time_doubted: bool) -> Vec<Entry> {
        if context.time_ms.is_none() {
            return Vec::new();
        }
        let is_unexpired = |entries: &[Entry]| !context.is_expired(entries[0].get_message());
        let unexpired = self
            .groups
            .extract_if(.., |(_, entries)| is_unexpired(entries));
        let entries = Vec::from_iter(unexpired.flat_map(|(_, entries)| entries));
        (self.groups)
            .retain(|(hidden_at, _)| is_time_doubted && context.now - *hidden_at < RETENTION);
        entries
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.groups.iter().flat_map(|(_, entries)| entries)
    }
}

//! JSON bodies that grow with the fleet, sent so that a slow client costs kilobytes and not a copy.
//!
//! The cache owns the documents, within a fixed budget. A response holds a weak reference
//! and the keys of the items that it has sent. If its document is evicted, it continues with the
//! unsent items of the newest one, so each item appears once and none is older than the request.
//! A response of ordinary size is a copy instead, within a budget, so that it has a `Content-Length`.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use serde::Serialize;
use tokio::sync::{Semaphore, SemaphorePermit};

/// For the documents other than the newest. It is four pictures of a fleet of 600, in under 1 MB.
const MAX_SUPERSEDED_ITEM_COUNT: usize = 2400;
/// The HTTP library queues up to 16 chunks for each connection.
const CHUNK_BYTES: usize = 1536;
/// An item takes about 400 bytes.
const MAX_COPY_ITEM_COUNT: usize = 2400;

/// One permit for each item of the copies that are on their way to clients.
static COPY_BUDGET: Semaphore = Semaphore::const_new(4 * MAX_COPY_ITEM_COUNT);

struct BodyCopy {
    bytes: Vec<u8>,
    _permit: SemaphorePermit<'static>,
}

impl AsRef<[u8]> for BodyCopy {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A JSON object whose last fields are lists.
pub(super) struct Document {
    /// The other fields, without the closing brace.
    head: Vec<u8>,
    lists: Vec<List>,
}

struct List {
    name: &'static str,
    /// A key identifies its item in all lists of all documents of one cache.
    keys: Vec<u32>,
    write_item: Box<WriteItem>,
}

/// Appends the JSON of the item at an index.
type WriteItem = dyn Fn(usize, &mut Vec<u8>) -> serde_json::Result<()> + Send + Sync;

/// The recent documents of one resource, oldest first.
#[derive(Clone, Default)]
pub(super) struct DocumentCache(Arc<Mutex<VecDeque<Arc<Document>>>>);

/// Yields the chunks of one response.
pub(super) struct DocumentReader {
    cache: DocumentCache,
    document: Weak<Document>,
    /// What precedes the next item.
    pending_bytes: Vec<u8>,
    list_count: usize,
    list_index: usize,
    item_index: usize,
    sent_keys: Vec<u32>,
    /// This many of `sent_keys` are from earlier documents, and sorted.
    sorted_key_count: usize,
    needs_comma: bool,
}

/// Returns the JSON of `head` without the fields `list_names` and without the closing brace.
pub(super) fn encode_head(head: &impl Serialize, list_names: &[&str]) -> Vec<u8> {
    let mut head = serde_json::to_value(head).expect("a body serializes");
    if let Some(fields) = head.as_object_mut() {
        fields.retain(|name, _| !list_names.contains(&name.as_str()));
    }
    let mut head = head.to_string().into_bytes();
    head.pop();
    head
}

impl Document {
    /// `head` is an object with a field besides `list_names`, which [`Self::with_list`] adds.
    pub fn new(head: &impl Serialize, list_names: &[&str]) -> Self {
        Self {
            head: encode_head(head, list_names),
            lists: Vec::new(),
        }
    }

    /// An item may move to a later list during a response, but a move to an earlier one ends it.
    pub fn with_list<T: Serialize + Send + Sync + 'static>(
        mut self,
        name: &'static str,
        items: Vec<T>,
        get_key: impl Fn(&T) -> u32,
    ) -> Self {
        self.lists.push(List {
            name,
            keys: items.iter().map(get_key).collect(),
            write_item: Box::new(move |index, bytes| serde_json::to_writer(bytes, &items[index])),
        });
        self
    }

    fn count_items(&self) -> usize {
        self.lists.iter().map(|list| list.keys.len()).sum()
    }
}

impl DocumentCache {
    /// Makes the result of `build` the newest document, and returns a reader of it.
    pub fn open_reader(&self, build: impl FnOnce() -> Document) -> DocumentReader {
        let mut documents = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        // Before the build, which can then reuse the memory.
        documents.retain(|document| Arc::weak_count(document) > 0);
        while documents
            .iter()
            .map(|document| document.count_items())
            .sum::<usize>()
            > MAX_SUPERSEDED_ITEM_COUNT
        {
            documents.pop_front();
        }
        let document = Arc::new(build());
        let mut reader = DocumentReader {
            cache: self.clone(),
            document: Arc::downgrade(&document),
            pending_bytes: document.head.clone(),
            list_count: document.lists.len(),
            list_index: 0,
            item_index: 0,
            sent_keys: Vec::with_capacity(document.count_items()),
            sorted_key_count: 0,
            needs_comma: false,
        };
        reader.begin_list(&document);
        documents.push_back(document);
        reader
    }

    fn get_newest(&self) -> Option<Arc<Document>> {
        let documents = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        documents.back().cloned()
    }
}

impl DocumentReader {
    pub fn into_response(self, content_type: &'static str) -> Response {
        (
            [(header::CONTENT_TYPE, content_type)],
            self.into_body(&COPY_BUDGET),
        )
            .into_response()
    }

    fn into_body(self, copy_budget: &'static Semaphore) -> Body {
        if let Some(document) = self.document.upgrade()
            && let item_count @ ..=MAX_COPY_ITEM_COUNT = document.count_items()
            && let Ok(permit) = copy_budget.try_acquire_many(item_count as u32)
        {
            // `document` stays alive, so the reader never switches to another.
            let chunks = Vec::from_iter(self.map(|chunk| chunk.expect("an item serializes")));
            return Body::from(Bytes::from_owner(BodyCopy {
                bytes: chunks.concat(),
                _permit: permit,
            }));
        }
        Body::from_stream(stream::iter(self))
    }

    fn begin_list(&mut self, document: &Document) {
        (self.item_index, self.needs_comma) = (0, false);
        self.pending_bytes
            .extend(match document.lists.get(self.list_index) {
                Some(list) => format!(",\"{}\":[", list.name).into_bytes(),
                None => b"}".into(),
            });
    }

    /// Returns `None` if the response would lack an item of the newest document.
    fn switch_to_newest(&mut self) -> Option<Arc<Document>> {
        let document = self.cache.get_newest()?;
        self.sent_keys.sort_unstable();
        self.sorted_key_count = self.sent_keys.len();
        (self.document, self.item_index) = (Arc::downgrade(&document), 0);
        let closed_lists = document.lists.iter().take(self.list_index);
        let mut closed_keys = closed_lists.flat_map(|list| &list.keys);
        (document.lists.len() == self.list_count && closed_keys.all(|key| self.is_sent(*key)))
            .then_some(document.clone())
    }

    fn is_sent(&self, key: u32) -> bool {
        (self.sent_keys[..self.sorted_key_count].binary_search(&key)).is_ok()
    }
}

impl Iterator for DocumentReader {
    /// An error closes the connection, so that no client takes a partial list for a whole one.
    type Item = io::Result<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.list_index < self.list_count && self.pending_bytes.len() < CHUNK_BYTES {
            let Some(document) = self.document.upgrade().or_else(|| self.switch_to_newest()) else {
                return Some(Err(io::Error::other(
                    "the lists changed during the response",
                )));
            };
            let (list, index) = (&document.lists[self.list_index], self.item_index);
            let Some(key) = list.keys.get(index) else {
                self.pending_bytes.push(b']');
                self.list_index += 1;
                self.begin_list(&document);
                continue;
            };
            self.item_index += 1;
            if !self.is_sent(*key) {
                self.pending_bytes.extend(self.needs_comma.then_some(b','));
                if let Err(error) = (list.write_item)(index, &mut self.pending_bytes) {
                    return Some(Err(error.into()));
                }
                self.sent_keys.push(*key);
                self.needs_comma = true;
            }
        }
        let chunk = Bytes::copy_from_slice(&self.pending_bytes);
        self.pending_bytes.clear();
        (!chunk.is_empty()).then_some(Ok(chunk))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use serde_json::{Value, json};

    use super::*;

    /// Each list holds its range of keys. A document of 3,000 items exceeds the cache's budget.
    fn open_version(cache: &DocumentCache, version: u32, lists: &[Range<u32>]) -> DocumentReader {
        let head = json!({"version": version, "first": null});
        let names = &["first", "second"][..lists.len()];
        let mut document = Document::new(&head, names);
        for (name, keys) in names.iter().zip(lists) {
            // The order differs between versions.
            let mut items = Vec::from_iter(keys.clone().map(|key| (key, version, "x".repeat(600))));
            items.rotate_left(version as usize % keys.len().max(1));
            document = document.with_list(name, items, |item| item.0);
        }
        cache.open_reader(|| document)
    }

    /// Reads `chunk_count` chunks of version 0 of `before`, and the rest after version 7 of `after`.
    fn read_across_change(
        before: &[Range<u32>],
        chunk_count: usize,
        after: &[Range<u32>],
    ) -> io::Result<Value> {
        let cache = DocumentCache::default();
        let mut reader = open_version(&cache, 0, before);
        let mut chunks = Vec::from_iter(reader.by_ref().take(chunk_count).flatten());
        open_version(&cache, 7, after);
        for chunk in reader {
            chunks.push(chunk?);
        }
        Ok(serde_json::from_slice(&chunks.concat()).unwrap())
    }

    fn list_fields(body: &Value, field_index: usize) -> Vec<u64> {
        let items = ["first", "second"].map(|name| body[name].as_array().unwrap());
        let fields = items
            .into_iter()
            .flatten()
            .map(|item| item[field_index].as_u64().unwrap());
        let mut fields = Vec::from_iter(fields);
        fields.sort_unstable();
        fields
    }

    #[test]
    fn body_has_a_length_unless_it_is_large_or_slow_clients_hold_the_budget() {
        static BUDGET: Semaphore = Semaphore::const_new(4000);
        let cache = DocumentCache::default();
        let open_body =
            |item_count| open_version(&cache, 0, &[0..1, 1..item_count]).into_body(&BUDGET);
        let has_length = |body: &Body| axum::body::HttpBody::size_hint(body).exact().is_some();
        assert!(!has_length(&open_body(3000)));
        let slow_bodies = [open_body(2000), open_body(2000)];
        assert!(slow_bodies.iter().all(has_length));
        assert!(!has_length(&open_body(600)));
        drop(slow_bodies);
        assert!(has_length(&open_body(600)));
    }

    #[test]
    fn small_document_is_one_snapshot() {
        let body = read_across_change(&[0..5, 5..600], 3, &[0..1, 1..700]).unwrap();
        assert_eq!(list_fields(&body, 1), [0; 600]);
    }

    #[test]
    fn evicted_document_continues_with_each_unsent_item_of_the_newest() {
        for chunk_count in [0, 1, 100, 333, 334, 600] {
            let after = [0..500, 500..3100];
            let body = read_across_change(&[0..1000, 1000..3000], chunk_count, &after).unwrap();
            assert_eq!(list_fields(&body, 0), Vec::from_iter(0..3100));
            assert_eq!(list_fields(&body, 1).last(), Some(&7));
        }
    }

    #[test]
    fn response_that_would_lack_an_item_or_a_list_fails() {
        let before = [0..10, 10..3000];
        assert!(read_across_change(&before, 20, &[0..1000, 1000..3000]).is_err());
        assert!(read_across_change(&before, 1, &[]).is_err());
    }

    #[test]
    fn document_without_a_list_keeps_its_null() {
        let body = read_across_change(&[], 0, &[]).unwrap();
        assert_eq!(body, json!({"version": 0, "first": null}));
    }
}

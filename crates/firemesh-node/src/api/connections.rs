//! Bounds the open connections, so that no client can keep another out by holding them.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use tokio::sync::oneshot;

/// Connections that have not yet carried an authorized request.
const MAX_ANONYMOUS_COUNT: usize = 128;
const MAX_AUTHORIZED_COUNT: usize = 64;
/// Up to this many event streams outlast the other connections, which are idle most of the time.
const MAX_PROTECTED_STREAM_COUNT: usize = MAX_AUTHORIZED_COUNT / 2;

/// A full queue closes its oldest connection. An anonymous one never displaces an authorized one.
#[derive(Clone, Default)]
pub(super) struct ConnectionTable(Arc<Mutex<Queues>>);

/// An extension of each request, which names its connection.
#[derive(Clone)]
pub(super) struct Connection {
    table: ConnectionTable,
    id: u64,
}

#[derive(Default)]
struct Queues {
    next_id: u64,
    /// In the order of acceptance.
    anonymous: VecDeque<Entry>,
    /// In the order of the latest request.
    authorized: VecDeque<Entry>,
}

struct Entry {
    id: u64,
    is_stream: bool,
    /// Its client waits to learn the outcome of a POST.
    has_pending_post: bool,
    /// Dropping it closes the connection.
    close_sender: oneshot::Sender<()>,
}

/// While it exists, its connection is the last that a full queue closes.
pub(super) struct RequestGuard<'a>(&'a Connection);

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.0.update_entry(|entry| entry.has_pending_post = false);
    }
}

impl ConnectionTable {
    /// The receiver completes when the connection must close.
    pub fn insert_connection(&self) -> (Connection, oneshot::Receiver<()>) {
        let mut queues = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (close_sender, close_receiver) = oneshot::channel();
        let id = queues.next_id;
        queues.next_id += 1;
        let entry = Entry {
            id,
            is_stream: false,
            has_pending_post: false,
            close_sender,
        };
        push_entry(&mut queues.anonymous, entry, MAX_ANONYMOUS_COUNT);
        let table = self.clone();
        (Connection { table, id }, close_receiver)
    }
}

impl Connection {
    pub fn mark_authorized(&self) {
        let mut queues = self.table.0.lock().unwrap_or_else(PoisonError::into_inner);
        let remove_entry = |queue: &mut VecDeque<Entry>| {
            queue.remove(queue.iter().position(|entry| entry.id == self.id)?)
        };
        if let Some(entry) =
            remove_entry(&mut queues.authorized).or_else(|| remove_entry(&mut queues.anonymous))
        {
            push_entry(&mut queues.authorized, entry, MAX_AUTHORIZED_COUNT);
        }
    }

    pub fn mark_stream(&self) {
        self.update_entry(|entry| entry.is_stream = true);
    }

    pub fn protect_request(&self) -> RequestGuard<'_> {
        self.update_entry(|entry| entry.has_pending_post = true);
        RequestGuard(self)
    }

    fn update_entry(&self, update: impl FnOnce(&mut Entry)) {
        let mut queues = self.table.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(entry) = (queues.authorized.iter_mut()).find(|entry| entry.id == self.id) {
            update(entry);
        }
    }
}

fn push_entry(queue: &mut VecDeque<Entry>, entry: Entry, max_count: usize) {
    queue.retain(|entry| !entry.close_sender.is_closed());
    if queue.len() == max_count {
        let stream_count = queue.iter().filter(|entry| entry.is_stream).count();
        let get_rank = |index: &usize| {
            let entry = &queue[*index];
            let is_protected_stream = entry.is_stream && stream_count <= MAX_PROTECTED_STREAM_COUNT;
            (entry.has_pending_post, is_protected_stream)
        };
        queue.remove((0..max_count).min_by_key(get_rank).unwrap_or(0));
    }
    queue.push_back(entry);
}

//! The events that answer one connection. Adding one never blocks, so it delays no later input.

use std::collections::VecDeque;
use std::iter;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use firemesh_interop::cot::{CotChat, encode_pong};

use super::source::EventSource;
use crate::clock::read_wall_clock_ms;

/// Further chats are only counted.
const MAX_CHAT_COUNT: usize = 128;
/// Of pongs and of chats.
const MAX_BATCH_COUNT: usize = 16;

#[derive(Clone, Default)]
pub(super) struct ReplyQueue(Arc<Mutex<Replies>>);

#[derive(Default)]
struct Replies {
    pong_count: usize,
    /// The id and the text of each.
    chats: VecDeque<(String, String)>,
    dropped_count: usize,
}

impl ReplyQueue {
    pub fn add_pong(&self) {
        self.lock_replies().pong_count += 1;
    }

    /// A client keeps one chat for each `key`. `None` stands for a new one.
    pub fn add_chat(&self, key: Option<&str>, text: String) {
        let mut replies = self.lock_replies();
        match replies.chats.len() < MAX_CHAT_COUNT {
            true => replies.chats.push_back((format_chat_id(key), text)),
            false => replies.dropped_count += 1,
        }
    }

    /// Goes ahead of all other chats, and displaces the last of a full queue.
    pub fn add_urgent_chat(&self, text: String) {
        let mut replies = self.lock_replies();
        replies.chats.push_front((format_chat_id(None), text));
        replies.dropped_count += replies.chats.len().saturating_sub(MAX_CHAT_COUNT);
        replies.chats.truncate(MAX_CHAT_COUNT);
    }

    pub fn take_events(&self, source: &EventSource) -> Vec<String> {
        let mut replies = self.lock_replies();
        if replies.chats.is_empty() && replies.dropped_count > 0 {
            let count = std::mem::take(&mut replies.dropped_count);
            let text = format!(
                "{count} more of your events are NOT confirmed; send fewer at once to learn why."
            );
            replies.chats.push_back((format_chat_id(None), text));
        }
        let pong_count = replies.pong_count.min(MAX_BATCH_COUNT);
        replies.pong_count -= pong_count;
        let chats =
            Vec::from_iter(iter::from_fn(|| replies.chats.pop_front()).take(MAX_BATCH_COUNT));
        drop(replies);
        let now_ms = read_wall_clock_ms();
        let encode_chat = |(id, text)| {
            let chat = CotChat {
                id,
                sender: source.handle.read_state(|state| state.own_unit),
                sender_callsign: "firemesh".to_owned(),
                text,
            };
            source.style.encode_chat(&chat, now_ms)
        };
        let pongs = iter::repeat_with(|| encode_pong(now_ms)).take(pong_count);
        Vec::from_iter(pongs.chain(chats.into_iter().map(encode_chat)))
    }

    fn lock_replies(&self) -> MutexGuard<'_, Replies> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn format_chat_id(key: Option<&str>) -> String {
    let number = match key {
        Some(key) => xxhash_rust::xxh3::xxh3_64(key.as_bytes()),
        None => getrandom::u64().unwrap_or(read_wall_clock_ms() as u64),
    };
    format!("refusal-{number:016x}")
}

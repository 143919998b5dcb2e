//! Gives each beacon that is on exactly one emergency. It waits for no disk, and shares its lock
//! with no chat or drawing.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{io, thread};

use firemesh_types::{MessageBody, MessageId, MessageRefusal};

use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PENDING_COUNT: usize = 64;

#[derive(Clone)]
pub(super) struct Beacons {
    handle: NodeHandle,
    /// By tag, the text of each emergency that is not signed yet. ATAK sends a beacon only once.
    pending_texts: Arc<Mutex<BTreeMap<String, String>>>,
    retry_requests: SyncSender<()>,
}

impl Beacons {
    pub fn start(handle: NodeHandle) -> io::Result<Self> {
        let (retry_requests, receiver) = mpsc::sync_channel(1);
        let beacons = Self {
            handle,
            pending_texts: Arc::default(),
            retry_requests,
        };
        let retrier = beacons.clone();
        spawn_essential_thread("cot-beacons", move || {
            for () in receiver {
                while retrier.sign_pending_beacons(&mut retrier.lock_pending_texts()) {
                    thread::sleep(RETRY_INTERVAL);
                }
            }
        })?;
        Ok(beacons)
    }

    /// Returns the own unit's open emergencies that the beacon `uid` has raised.
    pub fn list_emergencies(&self, uid: &str) -> Vec<MessageId> {
        self.list_tagged_emergencies(&format_beacon_tag(uid))
    }

    pub fn raise_emergency(
        &self,
        uid: &str,
        description: &str,
        on_store: impl FnOnce(Result<(), MessageRefusal>) + Send + 'static,
    ) -> Result<(), String> {
        let (tag, mut pending_texts) = (format_beacon_tag(uid), self.lock_pending_texts());
        if !self.list_tagged_emergencies(&tag).is_empty() {
            return Ok(());
        }
        pending_texts.remove(&tag);
        let text = format!("{description} {tag}");
        match self.sign_emergency(&tag, text.clone(), on_store) {
            Err(cause) if pending_texts.len() < MAX_PENDING_COUNT => {
                pending_texts.insert(tag, text);
                let _ = self.retry_requests.try_send(());
                Err(format!("{cause}; the node keeps trying"))
            }
            result => result,
        }
    }

    pub fn cancel_emergency(
        &self,
        uid: &str,
        on_store: impl FnOnce(Result<(), MessageRefusal>) + Send + 'static,
    ) -> Result<(), String> {
        let (tag, mut pending_texts) = (format_beacon_tag(uid), self.lock_pending_texts());
        let (ids, pending_text) = (
            self.list_tagged_emergencies(&tag),
            pending_texts.remove(&tag),
        );
        if ids.is_empty() {
            return (pending_text.map(drop)).ok_or("that beacon has no open emergency".to_owned());
        }
        let bodies = ids.into_iter().map(|target| MessageBody::Cancellation {
            target,
            on_behalf_of: None,
        });
        (self.handle.sign_messages(bodies.collect(), on_store))
            .map_err(|refusal| refusal.to_string())?;
        // A pending beacon may have had only that emergency to stand for it.
        self.sign_pending_beacons(&mut pending_texts);
        Ok(())
    }

    /// Returns whether one is still pending.
    fn sign_pending_beacons(&self, pending_texts: &mut BTreeMap<String, String>) -> bool {
        while let Some(entry) = pending_texts.first_entry() {
            if self
                .sign_emergency(entry.key(), entry.get().clone(), drop)
                .is_err()
            {
                return true;
            }
            entry.remove();
        }
        false
    }

    /// Past its key's rate, the protocol answers with an emergency that is open already.
    fn sign_emergency(
        &self,
        tag: &str,
        text: String,
        on_store: impl FnOnce(Result<(), MessageRefusal>) + Send + 'static,
    ) -> Result<(), String> {
        let bodies = vec![MessageBody::Emergency { text }];
        (self.handle.sign_messages(bodies, on_store)).map_err(|refusal| refusal.to_string())?;
        match self.list_tagged_emergencies(tag).is_empty() {
            true => {
                Err("another emergency of this unit is open, and it has raised too many".to_owned())
            }
            false => Ok(()),
        }
    }

    fn list_tagged_emergencies(&self, tag: &str) -> Vec<MessageId> {
        let (own_unit, board) =
            (self.handle).read_state(|state| (state.own_unit, state.messages.clone()));
        (board.iter_open_emergencies().map(|shown| &shown.message))
            .filter(|message| message.key.unit == own_unit)
            .filter(|message| (message.body.get_text()).is_some_and(|text| text.ends_with(tag)))
            .map(|message| message.id)
            .collect()
    }

    fn lock_pending_texts(&self) -> MutexGuard<'_, BTreeMap<String, String>> {
        self.pending_texts
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

/// An emergency's text names its beacon, so a cancellation finds it after a restart or a lost disk.
fn format_beacon_tag(uid: &str) -> String {
    format!("(TAK {})", &blake3::hash(uid.as_bytes()).to_hex()[..8])
}

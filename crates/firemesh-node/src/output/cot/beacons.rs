//! Gives each beacon that is on exactly one emergency. It waits for no disk, and shares its lock
//! with no chat or drawing.

use std::collections::BTreeMap;
use std::net::IpAddr;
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
    /// By tag, those that have come in this boot and are pending or open.
    beacons: Arc<Mutex<BTreeMap<String, Beacon>>>,
    retry_requests: SyncSender<()>,
}

struct Beacon {
    /// `None` for a server.
    address: Option<IpAddr>,
    /// The text of its emergency, until that is signed. ATAK sends a beacon only once.
    pending_text: Option<String>,
}

impl Beacons {
    pub fn start(handle: NodeHandle) -> io::Result<Self> {
        let (retry_requests, receiver) = mpsc::sync_channel(1);
        let beacons = Self {
            handle,
            beacons: Arc::default(),
            retry_requests,
        };
        let retrier = beacons.clone();
        spawn_essential_thread("cot-beacons", move || {
            for () in receiver {
                while retrier.sign_pending_beacons(&mut retrier.lock_beacons()) {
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
        address: Option<IpAddr>,
        on_store: impl FnOnce(Result<(), MessageRefusal>) + Send + 'static,
    ) -> Result<(), String> {
        let (tag, mut beacons) = (format_beacon_tag(uid), self.lock_beacons());
        if !self.list_tagged_emergencies(&tag).is_empty() {
            return Ok(());
        }
        beacons.retain(|tag, beacon| {
            beacon.pending_text.is_some() || !self.list_tagged_emergencies(tag).is_empty()
        });
        let text = format!("{description} {tag}");
        let result = self.sign_emergency(&tag, text.clone(), on_store);
        let pending_count = beacons
            .values()
            .filter(|beacon| beacon.pending_text.is_some());
        if result.is_err() && pending_count.count() >= MAX_PENDING_COUNT {
            return result;
        }
        let pending_text = result.is_err().then_some(text);
        let address = beacons.get(&tag).map_or(address, |first| first.address);
        beacons.insert(
            tag,
            Beacon {
                address,
                pending_text,
            },
        );
        result.map_err(|cause| {
            let _ = self.retry_requests.try_send(());
            format!("{cause}; the node keeps trying")
        })
    }

    /// With a `required_address`, only a beacon that has come from it in this boot is cancelled.
    pub fn cancel_emergency(
        &self,
        uid: &str,
        required_address: Option<IpAddr>,
        on_store: impl FnOnce(Result<(), MessageRefusal>) + Send + 'static,
    ) -> Result<(), String> {
        let (tag, mut beacons) = (format_beacon_tag(uid), self.lock_beacons());
        let (ids, beacon) = (self.list_tagged_emergencies(&tag), beacons.get(&tag));
        if ids.is_empty() && beacon.is_none_or(|beacon| beacon.pending_text.is_none()) {
            return Err("that beacon has no open emergency".to_owned());
        }
        if let Some(address) = required_address
            && beacon.is_none_or(|beacon| beacon.address != required_address)
        {
            return Err(format!(
                "{address} is not in output.cot.input_from; cancel on the node's map"
            ));
        }
        if !ids.is_empty() {
            let bodies = ids.into_iter().map(|target| MessageBody::Cancellation {
                target,
                on_behalf_of: None,
            });
            (self.handle.sign_messages(bodies.collect(), on_store))
                .map_err(|refusal| refusal.to_string())?;
        }
        beacons.remove(&tag);
        // A pending beacon may have only that emergency to stand for it.
        self.sign_pending_beacons(&mut beacons);
        Ok(())
    }

    /// Returns whether one is still pending.
    fn sign_pending_beacons(&self, beacons: &mut BTreeMap<String, Beacon>) -> bool {
        for (tag, beacon) in beacons.iter_mut() {
            if let Some(text) = &beacon.pending_text {
                if self.sign_emergency(tag, text.clone(), drop).is_err() {
                    return true;
                }
                beacon.pending_text = None;
            }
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

    fn lock_beacons(&self) -> MutexGuard<'_, BTreeMap<String, Beacon>> {
        self.beacons.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// An emergency's text names its beacon, so a cancellation finds it after a restart or a lost disk.
fn format_beacon_tag(uid: &str) -> String {
    format!("(TAK {})", &blake3::hash(uid.as_bytes()).to_hex()[..8])
}

//! What the API and TAK input share when they mark a zone.

use std::path::Path;
use std::sync::{MutexGuard, PoisonError};
use std::time::Duration;
use std::{io, thread};

use firemesh_types::{MessageBody, MessageId, MessageRefusal, ShownMessage, UnitId, UnixMs, Zone};

use crate::clock::read_monotonic_clock;
use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;
use crate::messages::MessageBoard;
use crate::warning::{ThrottledWarning, print_warning};
use crate::zone_ledger::{ZONE_LEDGER_FILE_NAME, ZoneLedger};

const LEDGER_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Neither the wall clock nor a disputed time counts, because a wrong one would make other nodes drop the zone.
pub(crate) fn read_signing_time_ms(node: &NodeHandle) -> Result<UnixMs, MessageRefusal> {
    node.read_state(|state| match state.status.has_peer_time_conflict {
        true => Err(MessageRefusal::DisputedTime),
        false => (state.get_gnss_time_ms(read_monotonic_clock())).ok_or(MessageRefusal::NoTime),
    })
}

/// The zones in effect. While it exists, no other request signs a zone.
pub(crate) struct ZoneView<'a> {
    pub board: MessageBoard,
    pub own_unit: UnitId,
    has_command_role: bool,
    ledger: &'a ZoneLedger,
    _guard: MutexGuard<'a, ()>,
}

impl<'a> ZoneView<'a> {
    /// Sign with [`NodeHandle::sign_messages`] before the view is dropped, which waits for no disk.
    pub fn open(node: &'a NodeHandle) -> Self {
        let ledger = &*node.zone_ledger;
        let guard = (ledger.signing_lock.lock()).unwrap_or_else(PoisonError::into_inner);
        let view = node.read_state(|state| Self {
            board: state.messages.clone(),
            own_unit: state.own_unit,
            has_command_role: state.has_command_role(state.own_unit),
            ledger,
            _guard: guard,
        });
        // The next signature may displace a zone that was withdrawn since the ledger's last poll.
        ledger.observe_board(&view.board, view.own_unit);
        view
    }

    pub fn iter_zones(&self) -> impl Iterator<Item = (&ShownMessage, &Zone)> + Clone {
        let zones = self.board.iter_zones();
        Vec::from_iter(
            zones.filter(|(shown, _)| self.board.get_cancellation(shown.message.id).is_none()),
        )
        .into_iter()
    }

    pub fn is_own(&self, shown: &ShownMessage) -> bool {
        shown.message.key.unit == self.own_unit
    }

    pub fn may_withdraw(&self, shown: &ShownMessage) -> bool {
        self.has_command_role || self.is_own(shown)
    }

    /// Returns whether signing `zone` would undo a withdrawal. With a `drawing_tag`, only one of
    /// that drawing counts.
    pub fn is_withdrawn(&self, zone: &Zone, drawing_tag: Option<u32>) -> bool {
        self.ledger.is_withdrawn(zone, drawing_tag)
            && !self.iter_zones().any(|(_, held)| is_same_zone(held, zone))
    }
}

/// Loads the ledger, and then keeps it and its file current on a thread of its own.
pub(crate) fn start_zone_ledger(node: &NodeHandle, state_directory: &Path) -> io::Result<()> {
    let (node, path) = (node.clone(), state_directory.join(ZONE_LEDGER_FILE_NAME));
    match node.zone_ledger.load_file(&path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            print_warning(format_args!(
                "the node starts without {}: {error}",
                path.display()
            ));
        }
        _ => {}
    }
    spawn_essential_thread("zone-ledger", move || {
        let mut warning = ThrottledWarning::default();
        loop {
            thread::sleep(LEDGER_POLL_INTERVAL);
            let own_unit = node.read_state(|state| state.own_unit);
            (node.zone_ledger).observe_board(&node.get_message_board(), own_unit);
            if let Err(error) = node.zone_ledger.store_changes(&path) {
                warning.print(format_args!("cannot store {}: {error}", path.display()));
            }
        }
    })
}

/// The tag is signed with the zone, so an edit finds the zone after a restart or a lost disk.
pub(crate) fn compute_drawing_tag(source_name: &str) -> Option<u32> {
    let hash = *blake3::hash(source_name.as_bytes()).as_bytes();
    hash.first_chunk().copied().map(u32::from_le_bytes)
}

/// Ignores the expiry.
pub(crate) fn is_same_zone(first: &Zone, second: &Zone) -> bool {
    (first.kind, &first.name, &first.shape) == (second.kind, &second.name, &second.shape)
}

pub(crate) fn make_withdrawal(zone: MessageId) -> MessageBody {
    MessageBody::Cancellation {
        target: zone,
        on_behalf_of: None,
    }
}

//! Keeps the evidence that this node has published until a neighbour lists the notice. No other node
//! may hold that bundle, so a lost notice would leave its fork unmarked.

use firemesh_dissemination::context::Context;
use firemesh_replica::item::ItemId;
use firemesh_types::{KeyId, Ms, Slot};

use crate::parameters::{LIVE_MS, MAX_EVIDENCE_COUNT};

/// How often one bundle is published, so that a node that nobody hears stops.
const MAX_PUBLICATION_COUNT: u8 = 4;

#[derive(Default)]
pub struct UnconfirmedEvidence {
    /// The last published is last.
    publications: Vec<Publication>,
}

struct Publication {
    notice_id: ItemId,
    update: (KeyId, Slot),
    encoded_bundle: Vec<u8>,
    count: u8,
    /// When the notice expires. `Ms::MAX` once `take_lost` has returned it.
    expiry_ms: Ms,
}

impl UnconfirmedEvidence {
    pub fn add_notice(
        &mut self,
        now_ms: Ms,
        notice_id: ItemId,
        update: (KeyId, Slot),
        encoded_bundle: Vec<u8>,
    ) {
        let count = 1 + self.remove_bundle(&encoded_bundle).unwrap_or(0);
        if count == MAX_PUBLICATION_COUNT {
            return;
        }
        if self.publications.len() == MAX_EVIDENCE_COUNT {
            self.publications.remove(0);
        }
        self.publications.push(Publication {
            notice_id,
            update,
            encoded_bundle,
            count,
            expiry_ms: now_ms + LIVE_MS,
        });
    }

    /// Returns how often it was published.
    pub fn remove_bundle(&mut self, encoded_bundle: &[u8]) -> Option<u8> {
        let index = (self.publications.iter())
            .position(|publication| publication.encoded_bundle == encoded_bundle)?;
        Some(self.publications.remove(index).count)
    }

    pub fn observe_listing(&mut self, ids: impl IntoIterator<Item = ItemId> + Clone) {
        (self.publications)
            .retain(|publication| (ids.clone().into_iter()).all(|id| id != publication.notice_id));
    }

    /// Returns each bundle whose notice has expired without a listing, with the update that it is for.
    pub fn take_lost(&mut self, context: &Context) -> Vec<((KeyId, Slot), Vec<u8>)> {
        let expired = (self.publications.iter_mut())
            .filter(|publication| context.now_ms >= publication.expiry_ms);
        Vec::from_iter(expired.map(|publication| {
            publication.expiry_ms = Ms::MAX;
            (publication.update, publication.encoded_bundle.clone())
        }))
    }
}

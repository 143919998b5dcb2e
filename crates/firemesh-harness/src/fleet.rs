//! The enrolled units of a scenario, and the authority that certifies them.

use std::iter::repeat_n;
use std::sync::Arc;

use anyhow::Context;
use firemesh_check::record::NodeKind;
use firemesh_log::{
    Authority, AuthorityError, MAX_CALLSIGN_BYTES, Record, Roster, UnitDescription,
};
use firemesh_types::{HopKey, KeyId, Slot, UnitId, UnitKind, UnixMs};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::scenario::{Enrolment, Scenario};
use crate::seed::derive_rng;

/// Every key follows from the scenario's seed, so none of them is fit for use in the field.
pub struct Fleet {
    /// Indexed by `UnitId`, group by group.
    pub members: Vec<Member>,
    /// Every node starts with this roster. It lacks the groups with `enrolled = "late"`.
    pub roster: Arc<Roster>,
    pub initial_hop_key: HopKey,
    authority: Authority,
    hop_key_epoch: u32,
    rng: ChaCha8Rng,
}

pub struct Member {
    pub callsign: String,
    pub group_index: usize,
    pub key: KeyId,
    /// The unit's current `Identity`, encoded.
    pub identity: Vec<u8>,
}

pub struct Revocation {
    pub keys: Vec<KeyId>,
    pub hop_key_epoch: u32,
    /// The encoded records that carry the revocations and the new hop key.
    pub records: Vec<Vec<u8>>,
}

impl Fleet {
    pub fn enroll(scenario: &Scenario) -> anyhow::Result<Self> {
        let mut rng = derive_rng(scenario.seed, "keys", 0);
        let mut authority = Authority::new(&rng.random(), scenario.get_slot_ms());
        let groups = scenario.groups.iter().enumerate();
        let group_indexes: Vec<usize> = groups
            .flat_map(|(index, group)| repeat_n(index, group.count))
            .collect();
        let units: Vec<_> = (group_indexes
            .iter()
            .map(|&index| &scenario.groups[index])
            .enumerate())
        .map(|(unit_index, group)| {
            (
                UnitDescription {
                    role: group.role,
                    net: (scenario.find_net_index(group_indexes[unit_index]))
                        .and_then(to_certified_net),
                    ..UnitDescription::new(
                        &format_callsign(&group.name, unit_index),
                        to_certified_kind(group.kind),
                    )
                },
                rng.random(),
            )
        })
        .collect();
        let identities = authority.enroll_units(units)?;
        let members: Vec<Member> = (identities.iter().zip(group_indexes))
            .map(|(identity, group_index)| Member {
                callsign: identity.certificate.callsign.clone(),
                group_index,
                key: identity.certificate.key,
                identity: identity.encode(),
            })
            .collect();
        let roster = authority.build_partial_roster(|unit| {
            scenario.groups[members[unit.to_index()].group_index].enrolled == Enrolment::Roster
        });
        Ok(Self {
            members,
            roster: Arc::new(roster),
            initial_hop_key: identities
                .first()
                .context("the scenario has no unit")?
                .hop_key,
            authority,
            hop_key_epoch: 0,
            rng,
        })
    }

    /// Replaces the member's identity, and returns its new key.
    pub fn rotate_key(&mut self, unit: UnitId, first_slot: Slot) -> Result<KeyId, AuthorityError> {
        let identity = self
            .authority
            .rotate(unit, first_slot, &self.rng.random())?;
        let member = &mut self.members[unit.to_index()];
        member.key = identity.certificate.key;
        member.identity = identity.encode();
        Ok(member.key)
    }

    pub fn sign_perimeter(&mut self, payload: Vec<u8>) -> Result<Record, AuthorityError> {
        self.authority.sign_perimeter(payload)
    }

    pub fn revoke_units(
        &mut self,
        units: &[UnitId],
        activation_ms: UnixMs,
    ) -> Result<Revocation, AuthorityError> {
        let records = self
            .authority
            .revoke(units, activation_ms, &self.rng.random())?;
        self.hop_key_epoch += 1;
        Ok(Revocation {
            keys: units
                .iter()
                .map(|unit| self.members[unit.to_index()].key)
                .collect(),
            hop_key_epoch: self.hop_key_epoch,
            records: records.iter().map(Record::encode).collect(),
        })
    }
}

pub(crate) fn to_certified_net(net_index: usize) -> Option<String> {
    (net_index > 0).then(|| net_index.to_string())
}

pub fn to_certified_kind(kind: NodeKind) -> UnitKind {
    match kind {
        NodeKind::Crew => UnitKind::Crew,
        NodeKind::Drone => UnitKind::Drone,
        NodeKind::Repeater => UnitKind::Repeater,
        NodeKind::Aircraft => UnitKind::Aircraft,
        NodeKind::Viewer => UnitKind::Viewer,
    }
}

/// The unit id makes the callsign unique, however much of the group's name is cut off.
pub fn format_callsign(group_name: &str, unit_index: usize) -> String {
    let suffix = format!("-{unit_index}");
    let name = group_name.trim_start();
    format!(
        "{}{suffix}",
        &name[..name.floor_char_boundary(MAX_CALLSIGN_BYTES - suffix.len())]
    )
}

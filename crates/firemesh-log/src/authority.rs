//! The offline issuer of an incident's certificates, revocations, hop keys and perimeters.

mod merge;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use firemesh_types::{HopKey, KeyId, MAX_UNIT_COUNT, Slot, UnitId, UnitKind, UnixMs};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use self::merge::MergeReport;
use crate::certificate::{CertificateData, PublicKeys, encode_validity};
use crate::format::{Domain, FileFormat, serialize, truncate_hash};
use crate::hop_key::{
    EntryKind, HopKeySeed, Recipient, Subtree, SubtreeChunkData, compute_cover, list_entry_kinds,
};
use crate::identity::Secrets;
use crate::incident::Signed;
use crate::record::RecordData;
use crate::{
    Certificate, DecodeError, HopKeyChunk, Identity, Incident, MAX_CALLSIGN_BYTES,
    MAX_NET_NAME_BYTES, MAX_PERIMETER_BYTES, Record, Roster, ScheduledHopKey, UnitDescription,
    aggsig, fold_callsign,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuthorityError {
    #[error(
        "callsign {0:?} must have 1 to {MAX_CALLSIGN_BYTES} bytes, no control character and no \
         surrounding space"
    )]
    InvalidCallsign(String),
    #[error(
        "division {0:?} must have 1 to {MAX_CALLSIGN_BYTES} bytes, no control character and no \
         surrounding space"
    )]
    InvalidDivision(String),
    #[error("mesh net {0:?} must have 1 to {MAX_NET_NAME_BYTES} bytes and no control character")]
    InvalidNet(String),
    #[error("callsign {callsign:?} for unit {unit} is already used by unit {existing_unit}")]
    RepeatedCallsign {
        callsign: String,
        unit: UnitId,
        existing_unit: UnitId,
    },
    #[error("a public key for unit {unit} is already certified for unit {existing_unit}")]
    RepeatedKey { unit: UnitId, existing_unit: UnitId },
    #[error("unit {0} did not prove possession of its secret keys")]
    NoPossession(UnitId),
    #[error("an incident has at most {MAX_UNIT_COUNT} units")]
    TooManyUnits,
    #[error("unit {0} has used all of its key epochs")]
    TooManyRotations(UnitId),
    #[error("unit {0} is not enrolled")]
    UnknownUnit(UnitId),
    #[error(
        "the node has later units but no certificate of unit {0}; wait until it has caught up, or \
         use another node"
    )]
    MissingCertificate(UnitId),
    #[error("the perimeter has {0} bytes; the limit is {MAX_PERIMETER_BYTES}")]
    PerimeterTooLarge(usize),
}

/// A method that fails changes nothing, unless it says so. Every `seed` must be secret and used once.
pub struct Authority {
    seed: [u8; 32],
    signing_key: SigningKey,
    incident: Incident,
    /// Indexed by unit and then by key epoch.
    certificates: Vec<Vec<Arc<Certificate>>>,
    records: Vec<Record>,
    hop_key: ScheduledHopKey,
    previous_hop_keys: Vec<ScheduledHopKey>,
    /// The units before this index were enrolled by a version that issued no subtree keys.
    first_tree_index: usize,
    /// A discarded identity holds the subtree keys of each of these ids.
    reassigned_units: BTreeSet<UnitId>,
    units_by_callsign: HashMap<String, UnitId>,
    /// Every X and Y ever certified. Two keys that share either one allow forgery.
    units_by_key_component: HashMap<Vec<u8>, UnitId>,
}

impl Authority {
    /// # Panics
    /// If `slot_ms` is zero.
    pub fn new(seed: &[u8; 32], slot_ms: u32) -> Self {
        let signing_key = SigningKey::from(blake3::derive_key("firemesh v1 authority key", seed));
        Self {
            seed: *seed,
            incident: Incident::new(signing_key.verifying_key().to_bytes(), slot_ms),
            signing_key,
            certificates: Vec::new(),
            records: Vec::new(),
            hop_key: derive_first_hop_key(seed),
            previous_hop_keys: Vec::new(),
            first_tree_index: 0,
            reassigned_units: BTreeSet::new(),
            units_by_callsign: HashMap::new(),
            units_by_key_component: HashMap::new(),
        }
    }

    pub fn incident(&self) -> &Incident {
        &self.incident
    }

    /// Returns each unit's newest certificate, in unit order.
    pub fn iter_certificates(&self) -> impl Iterator<Item = &Arc<Certificate>> {
        self.certificates.iter().filter_map(|epochs| epochs.last())
    }

    /// Compares as [`fold_callsign`] does.
    pub fn find_unit(&self, callsign: &str) -> Option<UnitId> {
        self.units_by_callsign
            .get(&fold_callsign(callsign))
            .copied()
    }

    pub fn is_revoked(&self, key: KeyId) -> bool {
        self.records.iter().any(|record| {
            matches!(record, Record::Revocation(revocation)
                if revocation.key.unit == key.unit && revocation.key.epoch >= key.epoch)
        })
    }

    /// Issues the next unit id. Callsigns are unique without regard to letter case.
    pub fn enroll(
        &mut self,
        callsign: &str,
        kind: UnitKind,
        seed: &[u8; 32],
    ) -> Result<Identity, AuthorityError> {
        let keys = ProvenKeys::generate(&self.incident, self.compute_new_key(0)?, seed)?;
        self.enroll_with_keys(UnitDescription::new(callsign, kind), keys)
    }

    /// As `enroll_units`, for units without a role or a division.
    pub fn enroll_all(
        &mut self,
        units: &[(String, UnitKind, [u8; 32])],
    ) -> Result<Vec<Identity>, AuthorityError> {
        let units = (units.iter())
            .map(|(callsign, kind, seed)| (UnitDescription::new(callsign, *kind), *seed));
        self.enroll_units(units.collect())
    }

    /// Like `enroll` for each description and seed, with the keys generated on every core.
    /// After an error, the units that precede the refused one remain enrolled.
    pub fn enroll_units(
        &mut self,
        units: Vec<(UnitDescription, [u8; 32])>,
    ) -> Result<Vec<Identity>, AuthorityError> {
        let all_keys: Vec<_> = units
            .par_iter()
            .enumerate()
            .map(|(index, (_, seed))| {
                ProvenKeys::generate(&self.incident, self.compute_new_key(index)?, seed)
            })
            .collect();
        std::iter::zip(units, all_keys)
            .map(|((description, _), keys)| self.enroll_with_keys(description, keys?))
            .collect()
    }

    /// Issues new keys to a unit, which may have been wiped or revoked. The hop key stays, and the
    /// certificate states no epoch of it.
    pub fn rotate(
        &mut self,
        unit: UnitId,
        first_slot: Slot,
        seed: &[u8; 32],
    ) -> Result<Identity, AuthorityError> {
        self.issue_next_identity(unit, encode_validity(first_slot, 0), |_| {}, seed)
    }

    /// As `rotate` for each unit and seed. Unless all of them were revoked, it also returns a new hop
    /// key that their replaced identities cannot unwrap. After an error, earlier units stay rotated.
    pub fn rotate_with_hop_key(
        &mut self,
        units: &[(UnitId, [u8; 32])],
        first_slot: Slot,
        activation_ms: UnixMs,
        seed: &[u8; 32],
    ) -> Result<(Vec<Identity>, Vec<Record>), AuthorityError> {
        self.rotate_with_change(units, |_| {}, first_slot, activation_ms, seed)
    }

    /// As `rotate_with_hop_key`, and `change` sets each unit's new kind, role, division and net.
    pub fn rotate_with_change(
        &mut self,
        units: &[(UnitId, [u8; 32])],
        change: impl Fn(&mut UnitDescription),
        first_slot: Slot,
        activation_ms: UnixMs,
        seed: &[u8; 32],
    ) -> Result<(Vec<Identity>, Vec<Record>), AuthorityError> {
        let (mut identities, mut needs_hop_key) = (Vec::new(), false);
        let validity = encode_validity(first_slot, self.hop_key.epoch);
        for (unit, unit_seed) in units {
            needs_hop_key |= !self.is_revoked(self.get_certificate(*unit)?.key);
            identities.push(self.issue_next_identity(*unit, validity, &change, unit_seed)?);
        }
        if !needs_hop_key {
            return Ok((identities, Vec::new()));
        }
        let chunks = self.replace_hop_key(self.hop_key.epoch + 1, activation_ms, seed);
        let identities = (identities.into_iter())
            .map(|identity| self.build_identity(identity.certificate, identity.secrets))
            .collect();
        Ok((identities, chunks))
    }

    /// Returns the revocations, then a new hop key wrapped for every unit that is not revoked.
    pub fn revoke(
        &mut self,
        units: &[UnitId],
        activation_ms: UnixMs,
        seed: &[u8; 32],
    ) -> Result<Vec<Record>, AuthorityError> {
        let keys = units
            .iter()
            .map(|&unit| Ok(self.get_certificate(unit)?.key))
            .collect::<Result<BTreeSet<_>, _>>()?;
        let mut issued = Vec::new();
        for key in keys {
            let record = self.to_record(RecordData::Revocation(self.sign(Domain::Revocation, key)));
            if !self.is_revoked(key) {
                self.records.push(record.clone());
            }
            issued.push(record);
        }
        issued.extend(self.replace_hop_key(self.hop_key.epoch + 1, activation_ms, seed));
        Ok(issued)
    }

    /// Leaves the hop keys before the one in use at `now_ms` out of later rosters and identities. The
    /// two newest always stay, in case that time is ahead.
    pub fn remove_expired_hop_keys(&mut self, now_ms: UnixMs) {
        let mut keys = self.previous_hop_keys.iter().chain([&self.hop_key]);
        let first_epoch =
            (keys.rfind(|key| key.activation_ms <= now_ms)).map_or(0, |key| key.epoch);
        let first_epoch = first_epoch.min(self.hop_key.epoch.saturating_sub(1));
        (self.records)
            .retain(|record| !matches!(record, Record::HopKey(chunk) if chunk.epoch < first_epoch));
    }

    /// Returns the chunks of the first hop keys that lock out the revoked keys which `identities` replace,
    /// and all that were revoked since, because a file with a hop key stands for every earlier revocation.
    /// A key that a later one supersedes never takes effect, so it does not count.
    pub fn list_hop_key_records(&self, identities: &[Identity]) -> Vec<Record> {
        let is_superseded = |chunk: &HopKeyChunk| {
            (self.previous_hop_keys.iter().chain([&self.hop_key]))
                .any(|key| key.epoch > chunk.epoch && key.activation_ms <= chunk.activation_ms)
        };
        let find_epoch = |key: KeyId| {
            let later_records = (self.records.iter()).skip_while(|record| {
                record
                    .as_revocation()
                    .is_none_or(|revocation| revocation.key != key)
            });
            let mut chunks = later_records.filter_map(Record::as_hop_key_chunk);
            Some(chunks.find(|chunk| !is_superseded(chunk))?.epoch)
        };
        let replaced_keys = identities.iter().filter_map(|identity| {
            let key = identity.certificate.key;
            Some(KeyId {
                epoch: key.epoch.checked_sub(1)?,
                ..key
            })
        });
        let last_revocation = self.records.iter().rev().find_map(Record::as_revocation);
        let keys = replaced_keys.chain(last_revocation.map(|revocation| revocation.key));
        let epochs = BTreeSet::from_iter(keys.filter_map(find_epoch));
        (self.records.iter())
            .filter(
                |record| matches!(record, Record::HopKey(chunk) if epochs.contains(&chunk.epoch)),
            )
            .cloned()
            .collect()
    }

    /// Adds what the hop key in `file` depends on: each earlier revocation, and the certificate of each
    /// unit that is revoked or has an entry of its own, because neither names more than the id. The file then
    /// has the same effect whichever earlier ones were skipped, and a node can tell it from
    /// [an outdated one](crate::OutdatedHopKey). The hop key epoch numbers the changes, and a
    /// certificate states the one at its issue.
    pub fn complete_record_file(&self, file: Vec<Record>) -> Vec<Record> {
        let chunks = file.iter().filter_map(Record::as_hop_key_chunk);
        let Some(last_chunk) = chunks.clone().max_by_key(|chunk| chunk.epoch) else {
            return file;
        };
        let entry_kinds = list_entry_kinds(chunks.filter(|chunk| chunk.epoch == last_chunk.epoch));
        let revocations = (self.records.iter())
            .take_while(|record| record.as_hop_key_chunk() != Some(last_chunk))
            .filter(|record| record.as_revocation().is_some());
        let revoked_keys = revocations.clone().filter_map(Record::as_revocation);
        let revoked_keys = BTreeSet::from_iter(revoked_keys.map(|revocation| revocation.key));
        let certificates = (self.certificates.iter()).flat_map(|epochs| {
            let entry_kind = entry_kinds[epochs[0].key.unit.to_index()];
            // A certificate of an earlier release states epoch 0. One that readmits a unit without an entry is later.
            let index = epochs.iter().rposition(|certificate| match entry_kind {
                None => revoked_keys.contains(&certificate.key),
                Some(kind) => {
                    certificate.hop_key_epoch < last_chunk.epoch
                        && (kind == EntryKind::Own || certificate.key.epoch > 0)
                }
            });
            // The key before a scheduled one is still in use.
            index.map_or(&[][..], |index| {
                let is_scheduled = epochs[index].replacement_slot > 0;
                &epochs[index.saturating_sub(is_scheduled.into())..=index]
            })
        });
        let certificates = certificates.cloned().map(Record::Certificate);
        let mut added = Vec::from_iter(certificates.chain(revocations.cloned()));
        added.retain(|record| !file.contains(record));
        [added, file].concat()
    }

    /// Issues the next perimeter version, starting at 1.
    pub fn sign_perimeter(&mut self, payload: Vec<u8>) -> Result<Record, AuthorityError> {
        if payload.len() > MAX_PERIMETER_BYTES {
            return Err(AuthorityError::PerimeterTooLarge(payload.len()));
        }
        let mut version = 1;
        self.records.retain(|record| match record {
            Record::Perimeter(previous) => {
                version = previous.version + 1;
                false
            }
            _ => true,
        });
        let signed = self.sign(Domain::Perimeter, (version, payload));
        let record = self.to_record(RecordData::Perimeter(signed));
        self.records.push(record.clone());
        Ok(record)
    }

    pub fn build_roster(&self) -> Roster {
        self.build_partial_roster(|_| true)
    }

    /// Leaves out the other units' certificates, which nodes then learn over the air.
    pub fn build_partial_roster(&self, is_listed: impl Fn(UnitId) -> bool) -> Roster {
        let (mut certificates, records) = (self.certificates.concat(), self.records.clone());
        certificates.retain(|certificate| is_listed(certificate.key.unit));
        Roster::sign(&self.incident, certificates, records, &self.signing_key)
    }

    /// The result is secret. It holds no unit's secret keys.
    pub fn encode(&self) -> Vec<u8> {
        let data = AuthorityData {
            seed: self.seed,
            hop_key: self.hop_key.key,
            hop_key_epoch: self.hop_key.epoch,
            roster: self.build_roster().encode(),
        };
        let schedule = (self.hop_key.activation_ms, &self.previous_hop_keys);
        let body = (data, schedule, self.first_tree_index);
        match self.reassigned_units.is_empty() {
            true => FORMAT.encode(&body),
            false => REASSIGNED_FORMAT.encode(&(body, &self.reassigned_units)),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let ((data, schedule, first_tree_index), reassigned_units): ((AuthorityData, _, _), _) =
            if bytes.get(FORMAT.magic.len()) == Some(&REASSIGNED_FORMAT.version) {
                let ((data, schedule, index), units) = REASSIGNED_FORMAT.decode(bytes)?;
                ((data, Some(schedule), Some(index)), units)
            } else {
                (FORMAT.decode_extended(bytes)?, BTreeSet::new())
            };
        let (activation_ms, previous_hop_keys) = schedule.unwrap_or_default();
        let roster = Roster::decode(&data.roster)?;
        let mut authority = Self {
            records: roster.records,
            hop_key: ScheduledHopKey {
                epoch: data.hop_key_epoch,
                key: data.hop_key,
                activation_ms,
            },
            previous_hop_keys,
            reassigned_units,
            ..Self::new(&data.seed, roster.incident.slot_ms)
        };
        if authority.incident != roster.incident {
            return Err(DecodeError::Corrupt(FORMAT.name));
        }
        for certificate in roster.certificates {
            authority.insert_certificate(certificate);
        }
        authority.first_tree_index = first_tree_index.unwrap_or(authority.certificates.len());
        Ok(authority)
    }

    /// Returns the unit's newest certificate.
    pub fn get_certificate(&self, unit: UnitId) -> Result<&Arc<Certificate>, AuthorityError> {
        let epochs = self.certificates.get(unit.to_index());
        epochs
            .and_then(|epochs| epochs.last())
            .ok_or(AuthorityError::UnknownUnit(unit))
    }

    /// Returns the first key of the unit that is enrolled after `offset` others.
    fn compute_new_key(&self, offset: usize) -> Result<KeyId, AuthorityError> {
        match self.certificates.len() + offset {
            index @ ..MAX_UNIT_COUNT => Ok(KeyId {
                unit: UnitId(index as u16),
                epoch: 0,
            }),
            _ => Err(AuthorityError::TooManyUnits),
        }
    }

    fn enroll_with_keys(
        &mut self,
        description: UnitDescription,
        keys: ProvenKeys,
    ) -> Result<Identity, AuthorityError> {
        let callsign = &description.callsign;
        check_callsign(callsign)?;
        if let Some(existing_unit) = self.find_unit(callsign) {
            return Err(AuthorityError::RepeatedCallsign {
                callsign: callsign.to_owned(),
                unit: keys.key.unit,
                existing_unit,
            });
        }
        self.issue_identity(keys, encode_validity(0, self.hop_key.epoch), description)
    }

    fn issue_next_identity(
        &mut self,
        unit: UnitId,
        validity: Slot,
        change: impl Fn(&mut UnitDescription),
        seed: &[u8; 32],
    ) -> Result<Identity, AuthorityError> {
        let current = self.get_certificate(unit)?.clone();
        let epoch = current.key.epoch.checked_add(1);
        let epoch = epoch.ok_or(AuthorityError::TooManyRotations(unit))?;
        let keys = ProvenKeys::generate(&self.incident, KeyId { unit, epoch }, seed)?;
        let mut description = current.get_description();
        change(&mut description);
        description.callsign = current.callsign.clone();
        self.issue_identity(keys, validity, description)
    }

    fn issue_identity(
        &mut self,
        keys: ProvenKeys,
        validity: Slot,
        description: UnitDescription,
    ) -> Result<Identity, AuthorityError> {
        check_assignment(&description)?;
        for component in keys.aggregate_key.get_components() {
            if let Some(&existing_unit) = self.units_by_key_component.get(component) {
                return Err(AuthorityError::RepeatedKey {
                    unit: keys.key.unit,
                    existing_unit,
                });
            }
        }
        let data = CertificateData {
            key: keys.key,
            first_slot: validity,
            description,
            public_keys: keys.public_keys,
        };
        let signed = self.sign(Domain::Certificate, data);
        let certificate = Certificate::from_authentic(signed, &self.incident)
            .expect("the unit id and the aggregate key have been validated");
        self.insert_certificate(certificate.clone());
        Ok(self.build_identity(certificate, keys.secrets))
    }

    fn build_identity(&self, certificate: Arc<Certificate>, secrets: Secrets) -> Identity {
        Identity {
            incident: self.incident.clone(),
            hop_key: self.hop_key.key,
            hop_key_epoch: self.hop_key.epoch,
            hop_key_activation_ms: self.hop_key.activation_ms,
            previous_hop_keys: self.previous_hop_keys.clone(),
            hop_key_records: (self.records.iter())
                .filter(|record| matches!(record, Record::HopKey(_) | Record::Revocation(_)))
                .cloned()
                .collect(),
            fallback_hop_key: HopKey(blake3::derive_key(
                "firemesh v1 fallback hop key",
                &self.seed,
            )),
            subtree_keys: Subtree::iter_above(certificate.key.unit)
                .map(|subtree| subtree.derive_key(&self.seed))
                .collect(),
            certificate,
            secrets,
        }
    }

    /// Certificates arrive in key order for each unit, and first epochs in unit order.
    fn insert_certificate(&mut self, certificate: Arc<Certificate>) {
        let unit = certificate.key.unit;
        let callsign = fold_callsign(&certificate.callsign);
        self.units_by_callsign.entry(callsign).or_insert(unit);
        for component in certificate.aggregate_key.get_components() {
            self.units_by_key_component.insert(component.to_vec(), unit);
        }
        match self.certificates.get_mut(unit.to_index()) {
            Some(epochs) => epochs.push(certificate),
            None => self.certificates.push(vec![certificate]),
        }
    }

    fn replace_hop_key(
        &mut self,
        epoch: u32,
        activation_ms: UnixMs,
        seed: &[u8; 32],
    ) -> Vec<Record> {
        let material = serialize(&(self.seed, seed, epoch));
        let hop_key_seed = HopKeySeed(truncate_hash(
            blake3::derive_key("firemesh v2 hop key seed", &material).into(),
        ));
        let ephemeral_secret = blake3::derive_key("firemesh v1 hop key wrap", &material).into();
        let recipients = self.list_recipients();
        let chunks: Vec<Record> = SubtreeChunkData::wrap_seed(
            hop_key_seed,
            epoch,
            activation_ms,
            &ephemeral_secret,
            &recipients,
        )
        .into_iter()
        .map(|data| RecordData::SubtreeChunk(Box::new(self.sign(Domain::SubtreeChunk, data))))
        .map(|data| self.to_record(data))
        .collect();
        // Any earlier key may be in use when the next identity starts.
        self.previous_hop_keys.push(self.hop_key);
        self.hop_key = ScheduledHopKey {
            epoch,
            key: hop_key_seed.derive_hop_key(),
            activation_ms,
        };
        self.records.extend(chunks.iter().cloned());
        chunks
    }

    /// Covers exactly the newest keys that are not revoked. A revoked, replaced or discarded identity holds
    /// the keys of the subtrees above its unit, so those are never used again.
    fn list_recipients(&self) -> Vec<Recipient<'_>> {
        let current: Vec<_> = (self.iter_certificates())
            .map(|certificate| (!self.is_revoked(certificate.key)).then_some(certificate.as_ref()))
            .collect();
        let shares_keys = |index: usize| {
            index >= self.first_tree_index
                && !self.reassigned_units.contains(&UnitId(index as u16))
                && current[index].is_some_and(|certificate| certificate.key.epoch == 0)
        };
        (compute_cover(current.len(), shares_keys).into_iter())
            .filter_map(|subtree| match subtree.to_unit() {
                Some(unit) => current[unit.to_index()].map(Recipient::Unit),
                None => Some(Recipient::Subtree(subtree, subtree.derive_key(&self.seed))),
            })
            .collect()
    }

    fn sign<Body: Serialize>(&self, domain: Domain, body: Body) -> Signed<Body> {
        Signed::sign(domain, body, &self.signing_key, &self.incident)
    }

    fn to_record(&self, data: RecordData) -> Record {
        Record::from_authentic(data, &self.incident).expect("only a certificate can be malformed")
    }
}

fn derive_first_hop_key(authority_seed: &[u8; 32]) -> ScheduledHopKey {
    ScheduledHopKey {
        epoch: 0,
        key: HopKey(blake3::derive_key(
            "firemesh v1 first hop key",
            authority_seed,
        )),
        activation_ms: 0,
    }
}

pub fn check_callsign(callsign: &str) -> Result<(), AuthorityError> {
    (is_valid_name(callsign).then_some(()))
        .ok_or_else(|| AuthorityError::InvalidCallsign(callsign.to_owned()))
}

/// Checks the division and the net.
pub fn check_assignment(description: &UnitDescription) -> Result<(), AuthorityError> {
    match (&description.division, &description.net) {
        (Some(division), _) if !is_valid_name(division) => {
            Err(AuthorityError::InvalidDivision(division.clone()))
        }
        (_, Some(net)) if !is_valid_name(net) || net.len() > MAX_NET_NAME_BYTES => {
            Err(AuthorityError::InvalidNet(net.clone()))
        }
        _ => Ok(()),
    }
}

fn is_valid_name(name: &str) -> bool {
    (1..=MAX_CALLSIGN_BYTES).contains(&name.len())
        && name.trim() == name
        && !name.contains(char::is_control)
}

/// New keys whose proof of possession is valid. A key without one could forge for any other.
struct ProvenKeys {
    key: KeyId,
    secrets: Secrets,
    public_keys: PublicKeys,
    aggregate_key: aggsig::PublicKey,
}

impl ProvenKeys {
    fn generate(incident: &Incident, key: KeyId, seed: &[u8; 32]) -> Result<Self, AuthorityError> {
        let secrets = Secrets::from_seed(seed);
        let public_keys = secrets.derive_public_keys();
        let context = public_keys.compute_digest(incident, key);
        let proof = secrets.aggregate.prove_possession(&context);
        let aggregate_key = aggsig::PublicKey::from_bytes(&public_keys.aggregate)
            .ok()
            .filter(|aggregate_key| aggregate_key.verify_possession(&context, &proof).is_ok())
            .ok_or(AuthorityError::NoPossession(key.unit))?;
        Ok(Self {
            key,
            secrets,
            public_keys,
            aggregate_key,
        })
    }
}

const FORMAT: FileFormat = FileFormat {
    name: "authority file",
    magic: *b"FMAU",
    version: 3,
};

/// Appends the reassigned units. A file without any keeps the version that 0.5.0 reads.
const REASSIGNED_FORMAT: FileFormat = FileFormat {
    version: 4,
    ..FORMAT
};

#[derive(Serialize, Deserialize)]
struct AuthorityData {
    seed: [u8; 32],
    hop_key: HopKey,
    hop_key_epoch: u32,
    #[serde(with = "serde_bytes")]
    roster: Vec<u8>,
}

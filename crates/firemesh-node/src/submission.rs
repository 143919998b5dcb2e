//! What the records that a client submits would change.

use firemesh_log::Record;
use serde::{Deserialize, Serialize};

use crate::shared::NodeState;

#[derive(Debug, Serialize, Deserialize)]
pub struct SubmitReceipt {
    pub record_count: usize,
    /// Records that were not in effect on this node before.
    pub new_record_count: usize,
}

/// Refuses a superseded perimeter, whose submitter expects it to replace the current one.
pub(crate) fn assess_records(
    records: &[Record],
    state: &NodeState,
) -> Result<SubmitReceipt, String> {
    let mut new_record_count = 0;
    for record in records {
        let is_in_effect = match record {
            Record::Certificate(certificate) => {
                let unit = certificate.key.unit;
                matches!(state.units.get(unit.to_index()), Some(Some(_)))
                    && state.newest_epochs.get(&unit).unwrap_or(&0) >= &certificate.key.epoch
            }
            Record::Revocation(revocation) => {
                state.revoked_epochs.get(&revocation.key.unit) >= Some(&revocation.key.epoch)
            }
            Record::HopKey(chunk) => state.status.hop_key_epoch >= chunk.epoch,
            Record::Perimeter(perimeter) => match &state.perimeter {
                Some((version, _)) if *version > perimeter.version => {
                    return Err(format!(
                        "perimeter version {} has no effect, because the node holds version \
                         {version}; to return to it, sign its source file again with \
                         `firemesh authority perimeter --force`",
                        perimeter.version
                    ));
                }
                Some((version, payload)) => {
                    *version == perimeter.version && **payload == *perimeter.payload
                }
                None => false,
            },
        };
        new_record_count += usize::from(!is_in_effect);
    }
    Ok(SubmitReceipt {
        record_count: records.len(),
        new_record_count,
    })
}

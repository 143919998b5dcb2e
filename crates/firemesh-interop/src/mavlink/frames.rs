//! Reads frames whose enumeration values are newer than this dialect's, or a vendor's own.

use std::io::Read;

use mavlink::dialects::common::{ADSB_VEHICLE_DATA, HEARTBEAT_DATA};
use mavlink::{MavHeader, Message, MessageData};

use super::{MavMessage, MavlinkReader, MessageReadError};

/// The message id and the payload offset of `emitter_type`, and of a heartbeat's `type`. The node
/// reads neither, and 0 is the generic value of both.
const UNREAD_ENUMERATIONS: [(u32, usize); 2] =
    [(ADSB_VEHICLE_DATA::ID, 36), (HEARTBEAT_DATA::ID, 4)];

/// Returns the next message. An undefined kind of aircraft or vehicle does not make it an error.
pub fn read_message<R: Read>(
    reader: &mut MavlinkReader<R>,
) -> Result<(MavHeader, MavMessage), MessageReadError> {
    let frame = reader.read_any_raw_message::<MavMessage>()?;
    let header = MavHeader {
        system_id: frame.system_id(),
        component_id: frame.component_id(),
        sequence: frame.sequence(),
    };
    let mut payload = frame.payload().to_vec();
    for (message_id, offset) in UNREAD_ENUMERATIONS {
        if let Some(value) = (payload.get_mut(offset)).filter(|_| message_id == frame.message_id())
        {
            *value = 0;
        }
    }
    let message = MavMessage::parse(frame.version(), frame.message_id(), &payload)?;
    Ok((header, message))
}

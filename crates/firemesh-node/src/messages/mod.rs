//! Emergencies, duty states, orders and texts, as the node's interfaces and its history read them.

mod board;
mod log;
mod shift;

pub use self::board::MessageBoard;
pub use self::log::LoggedMessages;
pub(crate) use self::log::{encode_message_lines, is_message_line, read_message_log};
pub(crate) use self::shift::find_return_to_duty;

//! Emergencies, duty states, orders and texts, as the node's interfaces read them.

mod board;

pub use self::board::MessageBoard;

//! How a wrapper or the simulator starts a protocol.

use std::sync::Arc;

use firemesh_proto::{Boot, Protocol};

/// Starts an honest protocol.
pub type ProtocolFactory = Arc<dyn Fn(Boot) -> Box<dyn Protocol> + Send + Sync>;

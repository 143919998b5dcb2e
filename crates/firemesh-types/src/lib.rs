//! Fixes, picture entries, and the radio and feed formats. No protocol logic and no cryptography.

mod backhaul;
mod encoding;
mod feed;
mod fix;
mod health;
mod link_model;
mod math;
mod message;
mod perimeter;
mod picture;
mod prefetch;
mod radio;
mod status;
mod time;
mod traffic;
mod unit;
mod unit_set;
mod zone;

pub use backhaul::*;
pub use encoding::*;
pub use feed::*;
pub use fix::*;
pub use health::*;
pub use link_model::*;
pub use math::*;
pub use message::*;
pub use perimeter::*;
pub use picture::*;
pub use prefetch::*;
pub use radio::*;
pub use status::*;
pub use time::*;
pub use traffic::*;
pub use unit::*;
pub use unit_set::*;
pub use zone::*;

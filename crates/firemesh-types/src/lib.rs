//! Fixes, picture entries, and the radio and feed formats. No protocol logic and no cryptography.

mod feed;
mod fix;
mod math;
mod perimeter;
mod picture;
mod prefetch;
mod radio;
mod status;
mod time;
mod unit;

pub use feed::*;
pub use fix::*;
pub use math::*;
pub use perimeter::*;
pub use picture::*;
pub use prefetch::*;
pub use radio::*;
pub use status::*;
pub use time::*;
pub use unit::*;

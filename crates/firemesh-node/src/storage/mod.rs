//! The state directory, and the threads that keep its I/O off the protocol thread.

mod counter;
mod directory;
mod disk;
mod queue;

pub use counter::CounterFile;
pub use directory::{OpenedState, StateDirectory};
pub use disk::{DiskObserver, DiskStep};
pub(crate) use queue::{DiskQueue, DiskReply, DiskRequest};

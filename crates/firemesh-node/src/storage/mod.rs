//! The state directory, and the threads that keep its I/O off the protocol thread.

mod alert_losses;
mod archive;
mod counter;
mod directory;
mod disk;
mod incident;
mod picture;
mod queue;
mod reserve;
mod retired_units;

pub use alert_losses::{AlertLosses, LostEntries};
pub(crate) use archive::list_archive_files;
pub use archive::{Archive, HistoryConfig};
pub use counter::CounterFile;
pub use directory::{OpenedState, StateDirectory};
pub(crate) use directory::{format_file_name, list_history_segments};
pub use disk::{DiskObserver, DiskStep};
pub(crate) use disk::{ignore_not_found, read_file_instance_id};
pub use incident::VerifyContents;
pub(crate) use incident::read_authority_key;
pub use picture::PictureFile;
pub(crate) use queue::{DiskQueue, DiskReply, DiskRequest};

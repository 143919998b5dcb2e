//! The state directory, and the threads that keep its I/O off the protocol thread.

mod alert_losses;
mod allowance;
mod archive;
mod background_file;
mod counter;
mod directory;
mod disk;
mod incident;
mod message_log;
mod picture;
mod picture_writer;
mod queue;
mod reserve;
mod retired_units;

pub(crate) use alert_losses::{ALERT_LOSSES_FILE_NAME, parse_line_time_ms};
pub use alert_losses::{AlertLosses, LostEntries};
pub use archive::{Archive, HistoryConfig};
pub(crate) use archive::{ArchiveFile, list_archive_files, visit_log_lines};
pub(crate) use background_file::{BackgroundFile, TAKEOFF_FILE_NAME, UNITS_WITHOUT_FIX_FILE_NAME};
pub use counter::CounterFile;
pub use directory::{OpenedState, StateDirectory};
pub(crate) use directory::{format_file_name, list_history_segments, parse_segment_name};
pub use disk::{DiskObserver, DiskStep};
pub(crate) use disk::{ignore_not_found, read_file_instance_id};
pub use incident::VerifyContents;
pub(crate) use incident::{has_state_file, is_set_aside_for_another, read_authority_key};
pub use message_log::{LogPosition, LoggedMessages};
pub(crate) use message_log::{
    encode_filled_message_line, is_message_line, read_message_log, read_signed_messages,
    verify_message_line,
};
pub use picture::PictureFile;
pub use picture_writer::PictureBarrier;
pub(crate) use queue::{DiskQueue, DiskReply, DiskRequest};

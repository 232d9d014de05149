//! The write-ahead log: numbered frames in recycled segment files.
//!
//! A frame is one group commit. It starts on a page boundary, so a torn write never damages an
//! earlier frame. The order of frames follows from their headers alone, not from the file names.

mod frame;
mod recovery;
mod segment;
mod writer;

pub(crate) use frame::LogRecord;
pub(crate) use recovery::{RecoveredLog, ReplayItem, has_frames_with_salt};
pub(crate) use segment::{SEGMENT_PREFIX, Segment, get_segment_name};
pub(crate) use writer::{FrameWrite, LogWriter, Reservation};

use serde::{Deserialize, Serialize};

/// Where replay starts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogStart {
    /// The number of the last frame that is not replayed. Frames are numbered from 1.
    pub last_frame: u64,
    /// No frame of an earlier run is replayed.
    pub run: u64,
}

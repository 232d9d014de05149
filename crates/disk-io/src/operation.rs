//! Requests and their completions.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::{Buffer, DirectoryHandle, FileHandle, OpenMode};

/// The aligned parts of one write, in order.
pub type WriteData = SmallVec<[Bytes; 1]>;

/// Each variant does what the method of the same name in [`crate::File`] or [`crate::Directory`] does.
/// A transfer is complete or fails: there are no short reads or writes.
#[derive(Debug)]
pub enum Operation {
    /// Fills `buffer`, and returns it as [`Output::Data`].
    Read {
        file: FileHandle,
        offset: u64,
        buffer: Buffer,
    },
    Write {
        file: FileHandle,
        offset: u64,
        data: WriteData,
    },
    WriteDurably {
        file: FileHandle,
        offset: u64,
        data: WriteData,
    },
    Flush {
        file: FileHandle,
    },
    Allocate {
        file: FileHandle,
        range: Range<u64>,
    },
    PunchHole {
        file: FileHandle,
        range: Range<u64>,
    },
    SetLength {
        file: FileHandle,
        length: u64,
    },
    /// Returns [`Output::File`].
    Open {
        directory: DirectoryHandle,
        name: String,
        mode: OpenMode,
    },
    /// Drops the handle off the event loop: closing a removed file frees its space, which may block.
    Close {
        file: FileHandle,
    },
    Rename {
        directory: DirectoryHandle,
        from: String,
        to: String,
    },
    Remove {
        directory: DirectoryHandle,
        name: String,
    },
    SyncDirectory {
        directory: DirectoryHandle,
    },
}

#[derive(Debug)]
pub enum Output {
    Done,
    Data(Buffer),
    File(FileHandle),
}

impl Output {
    /// Returns the result of an [`Operation::Read`].
    pub fn into_data(self) -> Buffer {
        let Self::Data(buffer) = self else { panic!("{self:?} is not the output of a read") };
        buffer
    }

    /// Returns the result of an [`Operation::Open`].
    pub fn into_file(self) -> FileHandle {
        let Self::File(file) = self else { panic!("{self:?} is not the output of an open") };
        file
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A host request may be waiting. It never waits for a thread behind background requests.
    Foreground,
    Background,
}

#[derive(Debug)]
pub struct Request {
    /// Returned in the completion, and otherwise unused.
    pub tag: u64,
    pub priority: Priority,
    pub operation: Operation,
}

#[derive(Debug)]
pub struct Completion {
    pub tag: u64,
    /// An error names the operation and the file, and keeps the kind, such as `StorageFull`.
    pub result: io::Result<Output>,
}

impl Request {
    /// Runs the request on this thread.
    pub fn execute(self) -> Completion {
        Completion { tag: self.tag, result: self.operation.execute() }
    }
}

impl Operation {
    /// Runs the operation on this thread.
    pub fn execute(self) -> io::Result<Output> {
        match self {
            Self::Read { file, offset, mut buffer } => {
                return file.read_at(&mut buffer, offset).map(|()| Output::Data(buffer));
            }
            Self::Open { directory, name, mode } => {
                return directory.open_file(&name, mode).map(Output::File);
            }
            Self::Write { file, offset, data } => file.write_at(&data, offset)?,
            Self::WriteDurably { file, offset, data } => file.write_durably_at(&data, offset)?,
            Self::Flush { file } => file.flush()?,
            Self::Allocate { file, range } => file.allocate(range)?,
            Self::PunchHole { file, range } => file.punch_hole(range)?,
            Self::SetLength { file, length } => file.set_length(length)?,
            Self::Close { file } => drop(file),
            Self::Rename { directory, from, to } => directory.rename_file(&from, &to)?,
            Self::Remove { directory, name } => directory.remove_file(&name)?,
            Self::SyncDirectory { directory } => directory.sync()?,
        }
        Ok(Output::Done)
    }
}

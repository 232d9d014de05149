//! Context for I/O errors.

use std::fmt::Display;
use std::io;

/// Returns a function that adds the operation and the file name to an error, and keeps its kind.
pub(crate) fn add_context<E: Into<io::Error>>(
    operation: &str,
    name: impl Display,
) -> impl FnOnce(E) -> io::Error {
    move |error| {
        let error = error.into();
        io::Error::new(error.kind(), format!("cannot {operation} {name}: {error}"))
    }
}

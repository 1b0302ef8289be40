//! Failures, as the exceptions that Python's own file operations would raise.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;

use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::prelude::*;
use shoal_node::Error;

pyo3::create_exception!(
    shoal,
    QueryError,
    PyValueError,
    "A query that makes no sense. The message shows where."
);

/// `OSError` picks its own subclass by the number.
pub fn os_error(error: Error, path: Option<&[u8]>) -> PyErr {
    let errno = match error {
        Error::Disk(shoal_disk::Error::Unreachable { .. }) => libc::ECONNREFUSED,
        _ => error.errno(),
    };
    PyOSError::new_err((errno, error.to_string(), path.map(|path| OsString::from_vec(path.to_vec()))))
}

/// For errors that a mount's and a library's searches share.
pub fn io_error(error: Error) -> io::Error {
    io::Error::new(io::Error::from_raw_os_error(error.errno()).kind(), error)
}

pub fn value_error(why: impl ToString) -> PyErr {
    PyValueError::new_err(why.to_string())
}

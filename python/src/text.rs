//! Python's values as the bytes of names and tags.
//!
//! Text is UTF-8, and other bytes travel as surrogates, as they do in Python's own file names.

use std::borrow::Cow;

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyFloat, PyInt, PyMapping, PyString};
use shoal_format::Tag;
use shoal_format::tag::XATTR_PREFIX;

use crate::errors::value_error;

/// Names and values.
pub type Xattrs = Vec<(Vec<u8>, Vec<u8>)>;

pub fn encode<'a>(text: &'a Bound<PyString>) -> PyResult<Cow<'a, [u8]>> {
    match text.to_str() {
        Ok(text) => Ok(text.as_bytes().into()),
        Err(_) => Ok(text.call_method1("encode", ("utf-8", "surrogateescape"))?.extract::<Vec<u8>>()?.into()),
    }
}

/// A path for a node.
pub fn relative(path: &Bound<PyString>) -> PyResult<Vec<u8>> {
    let bytes = encode(path)?;
    if bytes.starts_with(b"/") {
        return Err(value_error(format!("{path:?}: a Node's paths start at the volume's root, with no `/`")));
    }
    Ok(bytes.into_owned())
}

pub fn decode<'py>(py: Python<'py>, bytes: &[u8]) -> PyResult<Bound<'py, PyString>> {
    PyString::from_encoded_object(&PyBytes::new(py, bytes), Some(c"utf-8"), Some(c"surrogateescape"))
}

fn value(value: &Bound<PyAny>) -> PyResult<Vec<u8>> {
    let text = if let Ok(text) = value.cast::<PyString>() {
        text.clone()
    } else if let Ok(bytes) = value.cast::<PyBytes>() {
        return Ok(bytes.as_bytes().to_vec());
    } else if value.is_exact_instance_of::<PyInt>() || value.is_exact_instance_of::<PyFloat>() {
        value.str()?
    } else {
        value.py().import("shoal._values")?.getattr("as_text")?.call1((value,))?.cast_into()?
    };
    Ok(encode(&text)?.into_owned())
}

/// The name of the attribute that holds the tag `key`.
#[pyfunction]
pub fn tag_name(key: &Bound<PyString>) -> PyResult<Vec<u8>> {
    xattr_name(key, b"")
}

fn xattr_name(key: &Bound<PyString>, value: &[u8]) -> PyResult<Vec<u8>> {
    let bytes = encode(key)?;
    Tag::new(&bytes, value).map_err(|why| value_error(format!("bad tag {key:?}: {why}")))?;
    Ok([XATTR_PREFIX, &bytes].concat())
}

/// A mapping of tags as the names and values of attributes.
#[pyfunction]
pub fn xattrs(tags: &Bound<PyAny>) -> PyResult<Xattrs> {
    let Ok(tags) = tags.cast::<PyDict>() else {
        let copy = PyDict::new(tags.py());
        copy.update(tags.cast::<PyMapping>()?)?;
        return xattrs(&copy);
    };
    // A copy, since a value's own code runs here, and another thread might change the dictionary meanwhile.
    let pairs: Vec<_> = tags.iter().collect();
    let xattr = |(key, given): &(Bound<PyAny>, _)| {
        let value = value(given)?;
        Ok((xattr_name(key.cast()?, &value)?, value))
    };
    pairs.iter().map(xattr).collect()
}

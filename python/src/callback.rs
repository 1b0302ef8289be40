//! Runs Python code beneath our own.
//!
//! Before 3.14, the interpreter ends a daemon thread that wants the GIL at exit by unwinding its stack. Our frames
//! would then free Python's objects without the GIL. So such a thread stops for good instead, as it does in 3.14.

use std::mem::ManuallyDrop;

use pyo3::ffi::PyObject;
use pyo3::prelude::*;
use pyo3::types::PyIterator;

// PyO3 declares these as never unwinding.
#[allow(clashing_extern_declarations)]
unsafe extern "C-unwind" {
    fn PyObject_CallFunctionObjArgs(function: *mut PyObject, ...) -> *mut PyObject;
    fn PyIter_Next(iterator: *mut PyObject) -> *mut PyObject;
    fn Py_DecRef(object: *mut PyObject);
}

struct StopsIfUnwound;

impl Drop for StopsIfUnwound {
    fn drop(&mut self) {
        loop {
            std::thread::park();
        }
    }
}

fn guarded<T>(run: impl FnOnce() -> T) -> T {
    let guard = StopsIfUnwound;
    let result = run();
    std::mem::forget(guard);
    result
}

/// An object whose end can run Python code.
pub struct Held(ManuallyDrop<Py<PyAny>>);

impl Held {
    pub fn new(object: Py<PyAny>) -> Self {
        Self(ManuallyDrop::new(object))
    }

    pub fn bind<'py>(&self, py: Python<'py>) -> &Bound<'py, PyAny> {
        self.0.bind(py)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        // SAFETY: we have the GIL, and give up our own reference, which nothing uses again.
        Python::try_attach(|_| guarded(|| unsafe { Py_DecRef(self.0.as_ptr()) }));
    }
}

pub fn call<'py>(function: &Bound<'py, PyAny>, argument: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let end = std::ptr::null_mut::<PyObject>();
    // SAFETY: we have the GIL, both objects are alive, and the call gives a new reference or sets an error.
    unsafe {
        let result = guarded(|| PyObject_CallFunctionObjArgs(function.as_ptr(), argument.as_ptr(), end));
        Bound::from_owned_ptr_or_err(function.py(), result)
    }
}

pub fn next<'py>(iterator: &Bound<'py, PyIterator>) -> PyResult<Option<Bound<'py, PyAny>>> {
    let py = iterator.py();
    // SAFETY: we have the GIL, the iterator is alive, and the call gives a new reference or none.
    let item = unsafe { Bound::from_owned_ptr_or_opt(py, guarded(|| PyIter_Next(iterator.as_ptr()))) };
    PyErr::take(py).map_or(Ok(item), Err)
}

//! Keeps an exiting interpreter from unwinding our frames.
//!
//! Before 3.14, it ends a daemon thread that wants the GIL with `pthread_exit`. Unwinding our frames then aborts the
//! process, or frees Python's objects without the GIL. So such a thread stops for good instead, as it does in 3.14.
//!
//! Almost any call of the C API can run Python code, if only by collecting garbage, and PyO3 makes most of the calls.
//! So the linker sends them all through here (`build.rs`).

use std::ffi::{c_char, c_double, c_int, c_long, c_ulong, c_ulonglong, c_void};

use pyo3::ffi::{
    Py_ssize_t, PyGILState_STATE, PyMethodDef, PyModuleDef, PyObject, PyThreadState, PyType_Spec,
    PyTypeObject,
};

type Object = *mut PyObject;

struct StopsIfUnwound;

impl Drop for StopsIfUnwound {
    fn drop(&mut self) {
        loop {
            std::thread::park();
        }
    }
}

macro_rules! c_api {
    ($($name:ident($($argument:ident: $type:ty),*) $(-> $result:ty)?;)*) => {$(
        const _: () = {
            unsafe extern "C-unwind" {
                #[link_name = concat!("__real_", stringify!($name))]
                fn real($($argument: $type),*) $(-> $result)?;
            }

            #[unsafe(export_name = concat!("__wrap_", stringify!($name)))]
            unsafe extern "C-unwind" fn wrapper($($argument: $type),*) $(-> $result)? {
                let guard = StopsIfUnwound;
                // SAFETY: this is the very call that our caller made.
                let result = unsafe { real($($argument),*) };
                std::mem::forget(guard);
                result
            }
        };
    )*};
}

include!("c_api.in");

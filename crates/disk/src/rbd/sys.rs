//! The calls of librados and librbd that we use, as their C headers have them.
//!
//! The libraries are loaded when an image is first opened, so that Shoal runs on machines without them. They are
//! named by version, which pins that interface, and needs no `-dev` package.

use std::ffi::{CString, c_char, c_int, c_void};
use std::io;
use std::sync::OnceLock;

use libloading::os::unix::{Library, RTLD_LOCAL, RTLD_NOW};

/// Whatever a library gives out and takes back.
pub type Handle = *mut c_void;
type Text = *const c_char;

pub const EQUAL: u8 = 1;
pub const UNLESS_IT_EXISTS: c_int = 0;
pub const EXCLUSIVE_LOCK: u64 = 1 << 2;
/// What a client on the blocklist is told.
pub const BLOCKLISTED: i32 = libc::ESHUTDOWN;

#[repr(C)]
#[derive(Clone, Copy)]
pub struct Setting {
    pub name: Text,
    pub value: Text,
    pub source: c_int,
}

static CALLS: OnceLock<Calls> = OnceLock::new();

/// Must succeed before any call below. A failure isn't remembered, so the libraries may be installed meanwhile.
pub fn load() -> io::Result<()> {
    if CALLS.get().is_none() {
        let calls = Calls::find().map_err(|error| {
            io::Error::other(format!("can't load Ceph's libraries ({error}); install librados2 and librbd1"))
        })?;
        CALLS.get_or_init(|| calls);
    }
    Ok(())
}

/// Makes a function of each declaration, and the table through which they call.
macro_rules! libraries {
    ($($file:literal {
        $(pub fn $name:ident($($argument:ident: $kind:ty),* $(,)?) $(-> $result:ty)?;)*
    })*) => {
        struct Calls {
            $($($name: unsafe extern "C" fn($($kind),*) $(-> $result)?,)*)*
        }

        impl Calls {
            fn find() -> Result<Self, libloading::Error> {
                $(
                    // SAFETY: it is never unloaded, and its functions have these types.
                    let ($($name,)*) = unsafe {
                        let library = Library::open(Some($file), RTLD_NOW | RTLD_LOCAL | libc::RTLD_NODELETE)?;
                        ($(*library.get(stringify!($name).as_bytes())?,)*)
                    };
                )*
                Ok(Self { $($($name,)*)* })
            }
        }

        $($(
            #[allow(clippy::too_many_arguments)]
            pub unsafe fn $name($($argument: $kind),*) $(-> $result)? {
                // SAFETY: the caller's to see to.
                unsafe { (CALLS.get().expect("the libraries are loaded").$name)($($argument),*) }
            }
        )*)*
    };
}

libraries! {
"librados.so.2" {
    pub fn rados_create(client: *mut Handle, user: Text) -> c_int;
    pub fn rados_conf_read_file(client: Handle, path: Text) -> c_int;
    pub fn rados_conf_parse_env(client: Handle, variable: Text) -> c_int;
    pub fn rados_conf_set(client: Handle, name: Text, value: Text) -> c_int;
    pub fn rados_conf_get(client: Handle, name: Text, value: *mut c_char, room: usize) -> c_int;
    pub fn rados_connect(client: Handle) -> c_int;
    pub fn rados_shutdown(client: Handle);
    pub fn rados_cluster_fsid(client: Handle, id: *mut c_char, room: usize) -> c_int;
    pub fn rados_getaddrs(client: Handle, addresses: *mut *mut c_char) -> c_int;
    pub fn rados_wait_for_latest_osdmap(client: Handle) -> c_int;
    pub fn rados_mon_command(
        client: Handle,
        command: *const Text,
        command_parts: usize,
        input: Text,
        input_len: usize,
        output: *mut *mut c_char,
        output_len: *mut usize,
        status: *mut *mut c_char,
        status_len: *mut usize,
    ) -> c_int;
    pub fn rados_buffer_free(buffer: *mut c_char);

    pub fn rados_pool_reverse_lookup(client: Handle, id: i64, name: *mut c_char, room: usize) -> c_int;
    pub fn rados_ioctx_create(client: Handle, name: Text, pool: *mut Handle) -> c_int;
    pub fn rados_ioctx_create2(client: Handle, id: i64, pool: *mut Handle) -> c_int;
    pub fn rados_ioctx_set_namespace(pool: Handle, namespace: Text);
    pub fn rados_ioctx_get_id(pool: Handle) -> i64;
    pub fn rados_ioctx_destroy(pool: Handle);
    pub fn rados_stat(pool: Handle, object: Text, size: *mut u64, time: *mut libc::time_t) -> c_int;

    pub fn rados_create_read_op() -> Handle;
    pub fn rados_read_op_omap_get_vals2(
        op: Handle,
        after: Text,
        prefix: Text,
        most: u64,
        entries: *mut Handle,
        more: *mut u8,
        result: *mut c_int,
    );
    pub fn rados_read_op_operate(op: Handle, pool: Handle, object: Text, flags: c_int) -> c_int;
    pub fn rados_release_read_op(op: Handle);
    pub fn rados_omap_get_next2(
        entries: Handle,
        key: *mut Text,
        value: *mut Text,
        key_len: *mut usize,
        value_len: *mut usize,
    ) -> c_int;
    pub fn rados_omap_get_end(entries: Handle);

    pub fn rados_create_write_op() -> Handle;
    pub fn rados_write_op_create(op: Handle, exclusive: c_int, category: Text);
    pub fn rados_write_op_omap_cmp(
        op: Handle,
        key: Text,
        how: u8,
        value: Text,
        len: usize,
        result: *mut c_int,
    );
    pub fn rados_write_op_omap_set(
        op: Handle,
        keys: *const Text,
        values: *const Text,
        lens: *const usize,
        count: usize,
    );
    pub fn rados_write_op_omap_rm_keys(op: Handle, keys: *const Text, count: usize);
    pub fn rados_write_op_operate(
        op: Handle,
        pool: Handle,
        object: Text,
        time: *mut libc::time_t,
        flags: c_int,
    ) -> c_int;
    pub fn rados_release_write_op(op: Handle);
}

"librbd.so.1" {
    pub fn rbd_open(pool: Handle, name: Text, image: *mut Handle, snapshot: Text) -> c_int;
    pub fn rbd_open_read_only(pool: Handle, name: Text, image: *mut Handle, snapshot: Text) -> c_int;
    pub fn rbd_close(image: Handle) -> c_int;
    pub fn rbd_get_id(image: Handle, id: *mut c_char, room: usize) -> c_int;
    pub fn rbd_metadata_get(image: Handle, key: Text, value: *mut c_char, room: *mut usize) -> c_int;
    pub fn rbd_metadata_remove(image: Handle, key: Text) -> c_int;
    pub fn rbd_get_size(image: Handle, size: *mut u64) -> c_int;
    pub fn rbd_resize(image: Handle, size: u64) -> c_int;
    pub fn rbd_get_features(image: Handle, features: *mut u64) -> c_int;
    pub fn rbd_get_data_pool_id(image: Handle) -> i64;
    pub fn rbd_config_image_list(image: Handle, settings: *mut Setting, count: *mut c_int) -> c_int;
    pub fn rbd_config_image_list_cleanup(settings: *mut Setting, count: c_int);

    pub fn rbd_read(image: Handle, offset: u64, len: usize, buffer: *mut c_char) -> isize;
    pub fn rbd_compare_and_write(
        image: Handle,
        offset: u64,
        len: usize,
        old: Text,
        new: Text,
        mismatch: *mut u64,
        flags: c_int,
    ) -> isize;

    pub fn rbd_aio_create_completion(
        argument: Handle,
        callback: unsafe extern "C" fn(call: Handle, argument: Handle),
        call: *mut Handle,
    ) -> c_int;
    pub fn rbd_aio_read(image: Handle, offset: u64, len: usize, buffer: *mut c_char, call: Handle) -> c_int;
    pub fn rbd_aio_write(image: Handle, offset: u64, len: usize, data: Text, call: Handle) -> c_int;
    pub fn rbd_aio_discard(image: Handle, offset: u64, len: u64, call: Handle) -> c_int;
    pub fn rbd_aio_get_return_value(call: Handle) -> isize;
    pub fn rbd_aio_release(call: Handle);
}
}

/// Both libraries return an `errno`, negated.
pub fn checked(result: impl TryInto<i32>) -> io::Result<()> {
    match result.try_into() {
        Ok(code @ ..0) => Err(io::Error::from_raw_os_error(-code)),
        _ => Ok(()),
    }
}

pub fn text(text: &str) -> io::Result<CString> {
    Ok(CString::new(text)?)
}

/// From a call that fills a buffer.
pub fn name_from(fill: impl FnOnce(*mut c_char, usize) -> c_int) -> io::Result<String> {
    let mut name = [0u8; 4096];
    checked(fill(name.as_mut_ptr().cast(), name.len()))?;
    Ok(String::from_utf8_lossy(name.split(|&byte| byte == 0).next().unwrap_or_default()).into())
}

/// Says what was being done, and keeps the kind of error.
pub fn doing(what: &str) -> impl FnOnce(io::Error) -> io::Error {
    move |error| match error.raw_os_error() {
        Some(BLOCKLISTED) => error,
        _ => io::Error::new(error.kind(), format!("can't {what}: {error}")),
    }
}

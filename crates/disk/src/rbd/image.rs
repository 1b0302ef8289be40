//! librbd, made safe, and set up so that many clients can share an image.
//!
//! Nothing is cached, so a write that has returned is on every replica's disk, and every read sees it.

use std::ffi::{CStr, c_int};
use std::io;
use std::mem::ManuallyDrop;
use std::ptr::{null, null_mut};
use std::sync::Arc;

use bytes::Bytes;

use super::rados::{Client, Pool};
use super::sys::{self, Handle, checked, doing, text};
use super::{Address, exit};

/// What right answers rest on: each request goes to its object's primary OSD, and is answered by nothing else.
/// A pool or an image can override those of librbd, so they are checked too.
const REQUIRED: [(&str, &str); 5] = [
    ("rbd_cache", "false"),
    ("rbd_persistent_cache_mode", "disabled"),
    ("rbd_read_from_replica_policy", "default"),
    // A replica that has heard of a fence says nothing of the primary, which takes the writes.
    ("rados_replica_read_policy", "default"),
    ("rados_replica_read_policy_on_objclass", "false"),
];
const PREFERRED: [(&str, &str); 7] = [
    // It holds writes back, in the hope of joining them.
    ("rbd_io_scheduler", "none"),
    ("rbd_skip_partial_discard", "false"),
    // At these limits a beat would wait behind data. Our callers have limits of their own.
    ("objecter_inflight_ops", "0"),
    ("objecter_inflight_op_bytes", "0"),
    // A request that was given up could still land.
    ("rados_osd_op_timeout", "0"),
    ("rados_mon_op_timeout", "0"),
    // For the first connection to a monitor.
    ("client_mount_timeout", "5"),
];

/// An open image, with a client of its own.
pub struct Image {
    open: ManuallyDrop<Open>,
    /// Another image of the same name has another.
    pub id: String,
    pub size: u64,
    /// The pool that holds its bytes.
    pub data_pool: i64,
}

struct Open {
    handle: Handle,
    pool: Arc<Pool>,
}

// SAFETY: an image may be used from any threads at once.
unsafe impl Send for Open {}
// SAFETY: as above.
unsafe impl Sync for Open {}

pub enum Request {
    Read(usize),
    Write(Bytes),
    Discard(u64),
}

/// A request under way, with all that librbd may touch until it is answered.
struct Call {
    _image: Arc<Image>,
    request: Request,
    buffer: Vec<u8>,
    done: Box<dyn FnOnce(io::Result<Bytes>) + Send>,
}

impl Image {
    /// Blocks.
    pub fn open(address: &Address, writable: bool) -> io::Result<Self> {
        let settings = [&REQUIRED[..], &PREFERRED].concat();
        let client = Client::connect(address.file.as_deref(), address.user.as_deref(), &settings)?;
        let pool = Arc::new(Arc::new(client).pool(&address.pool, &address.namespace)?);
        let (mut handle, mut size, mut features) = (null_mut(), 0, 0);
        let open = if writable { sys::rbd_open } else { sys::rbd_open_read_only };
        // SAFETY: the pool outlives the image, and each pointer is good for what is written to it.
        let image = unsafe {
            checked(open(pool.handle, text(&address.image)?.as_ptr(), &mut handle, null()))
                .map_err(doing("open the image, which `rbd create --image-feature layering` makes"))?;
            let open = Open { handle, pool };
            checked(sys::rbd_get_size(handle, &mut size))?;
            checked(sys::rbd_get_features(handle, &mut features))?;
            let id = sys::name_from(|id, room| sys::rbd_get_id(handle, id, room))?;
            Self { open: ManuallyDrop::new(open), id, size, data_pool: sys::rbd_get_data_pool_id(handle) }
        };
        exit::guard();
        if features & sys::EXCLUSIVE_LOCK != 0 {
            let remedy = "`rbd feature disable POOL/IMAGE fast-diff object-map exclusive-lock`";
            return Err(io::Error::other(format!("the image allows one writer at a time; run {remedy}")));
        }
        image.check_settings().map(|()| image)
    }

    fn check_settings(&self) -> io::Result<()> {
        let mut all = vec![sys::Setting { name: null(), value: null(), source: 0 }; 1024];
        let mut count = all.len() as c_int;
        // SAFETY: there is room for `count`, and that many hold strings until they are cleaned up.
        let wrong = unsafe {
            checked(sys::rbd_config_image_list(self.open.handle, all.as_mut_ptr(), &mut count))?;
            let wrong = REQUIRED.into_iter().find(|(name, value)| {
                let is = |text, wanted: &str| CStr::from_ptr(text).to_bytes() == wanted.as_bytes();
                all[..count as usize].iter().any(|found| is(found.name, name) && !is(found.value, value))
            });
            sys::rbd_config_image_list_cleanup(all.as_mut_ptr(), count);
            wrong
        };
        wrong.map_or(Ok(()), |(name, value)| {
            Err(io::Error::other(format!("{name} must be {value}; take back what `rbd config` has set")))
        })
    }

    /// Gives its size, which is now at least that. Blocks.
    pub fn grow_to(&self, least: u64) -> io::Result<u64> {
        let mut size = 0;
        // SAFETY: the image is open, and the pointer is good.
        unsafe {
            checked(sys::rbd_get_size(self.open.handle, &mut size))?;
            if size < least {
                checked(sys::rbd_resize(self.open.handle, least)).map_err(doing("enlarge the image"))?;
            }
        }
        Ok(size.max(least))
    }

    /// Whether `rbd image-meta` has given the key this value. Blocks.
    pub fn has_meta(&self, key: &CStr, value: &str) -> io::Result<bool> {
        let wanted = text(value)?.into_bytes_with_nul();
        let (mut found, handle) = (vec![0u8; wanted.len()], self.open.handle);
        // SAFETY: there is that much room.
        match unsafe {
            sys::rbd_metadata_get(handle, key.as_ptr(), found.as_mut_ptr().cast(), &mut wanted.len())
        } {
            result if [-libc::ENOENT, -libc::ERANGE].contains(&result) => Ok(false),
            result => checked(result).map(|()| found == wanted),
        }
    }

    /// Gives whether it was there. Blocks.
    pub fn remove_meta(&self, key: &CStr) -> io::Result<bool> {
        // SAFETY: the image is open.
        match unsafe { sys::rbd_metadata_remove(self.open.handle, key.as_ptr()) } {
            result if result == -libc::ENOENT => Ok(false),
            result => checked(result).map(|()| true),
        }
    }

    pub fn pool(&self) -> &Arc<Pool> {
        &self.open.pool
    }

    /// Blocks.
    pub fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; len];
        // SAFETY: the buffer is that long.
        checked(unsafe { sys::rbd_read(self.open.handle, offset, len, buffer.as_mut_ptr().cast()) })?;
        Ok(buffer)
    }

    /// Atomically, if the image has `old` there. Blocks.
    pub fn replace(&self, offset: u64, old: &[u8; 512], new: &[u8; 512]) -> io::Result<bool> {
        let (old, new) = (old.as_ptr().cast(), new.as_ptr().cast());
        // SAFETY: both are that long.
        match unsafe { sys::rbd_compare_and_write(self.open.handle, offset, 512, old, new, &mut 0, 0) } {
            result if result == -libc::EILSEQ as isize => Ok(false),
            result => checked(result).map(|()| true),
        }
    }

    /// Returns at once. `done` is called on a thread of the library's, and must not block.
    pub fn start(
        self: &Arc<Self>,
        offset: u64,
        request: Request,
        done: impl FnOnce(io::Result<Bytes>) + Send + 'static,
    ) {
        let buffer = if let Request::Read(len) = request { vec![0; len] } else { Vec::new() };
        let call =
            Box::into_raw(Box::new(Call { _image: self.clone(), request, buffer, done: Box::new(done) }));
        let (image, mut completion) = (self.open.handle, null_mut());
        // SAFETY: `finish` gets the call back once, and nothing here touches it after it is started.
        let started = unsafe {
            sys::rbd_aio_create_completion(call.cast(), finish, &mut completion);
            match (*call).request {
                Request::Read(len) => {
                    sys::rbd_aio_read(image, offset, len, (*call).buffer.as_mut_ptr().cast(), completion)
                }
                Request::Write(ref data) => {
                    sys::rbd_aio_write(image, offset, data.len(), data.as_ptr().cast(), completion)
                }
                Request::Discard(len) => sys::rbd_aio_discard(image, offset, len, completion),
            }
        };
        assert_eq!(started, 0, "librbd reports every failure through the completion");
    }
}

unsafe extern "C" fn finish(completion: Handle, call: Handle) {
    // SAFETY: both are as `Image::start` made them, and the library is done with the call's bytes.
    let (result, call) = unsafe {
        let result = sys::rbd_aio_get_return_value(completion);
        sys::rbd_aio_release(completion);
        (result, *Box::from_raw(call.cast::<Call>()))
    };
    (call.done)(checked(result).map(|()| call.buffer.into()));
}

impl Drop for Image {
    /// Closing waits for Ceph, and for the very thread that may have dropped the last call.
    fn drop(&mut self) {
        // SAFETY: it isn't used again.
        exit::close(unsafe { ManuallyDrop::take(&mut self.open) });
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        // SAFETY: every call keeps the image alive, so none is under way.
        unsafe { sys::rbd_close(self.handle) };
    }
}

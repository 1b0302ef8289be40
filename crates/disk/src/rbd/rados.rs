//! librados, made safe. Every call blocks, for as long as Ceph is unavailable.
//!
//! The library sends a request again until it is answered, and Ceph carries it out once.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_char};
use std::io;
use std::ptr::{null, null_mut};
use std::sync::Arc;

use serde::Deserialize;

use super::exit;
use super::sys::{self, Handle, checked, doing, text};

/// One session with a cluster. Its address is what the blocklist holds.
pub struct Client(Handle);

/// One namespace of a pool, through one client.
pub struct Pool {
    pub handle: Handle,
    /// Empty for the default one.
    pub namespace: String,
    pub client: Arc<Client>,
}

// SAFETY: the library's clients and pools may be used from any threads at once.
unsafe impl Send for Client {}
// SAFETY: as above.
unsafe impl Sync for Client {}
// SAFETY: as above.
unsafe impl Send for Pool {}
// SAFETY: as above.
unsafe impl Sync for Pool {}

/// A change to an object's keys, which happens whole or not at all. An empty value is an absent one.
#[derive(Default)]
pub struct Change {
    pub provided: Vec<(String, Vec<u8>)>,
    pub set: Vec<(String, Vec<u8>)>,
}

/// A pool, as the monitors list it.
#[derive(Default, Deserialize)]
pub struct PoolDetail {
    pub pool_id: i64,
    pub pool_name: String,
    #[serde(rename = "type")]
    pub kind: u8,
    /// Separated by commas.
    pub flags_names: String,
    pub pg_num: usize,
    /// The pool for which this one is a cache, or -1.
    pub tier_of: i64,
    /// The pools that are its caches.
    pub tiers: Vec<i64>,
}

impl PoolDetail {
    const ERASURE_CODED: u8 = 3;

    /// RBD works in any pool that can store keys, whatever application the pool is tagged for. An erasure-coded pool
    /// can do that only through a cache. A cache itself shows the objects of its base pool.
    pub fn can_hold_images(&self) -> bool {
        self.tier_of < 0 && (self.kind != Self::ERASURE_CODED || !self.tiers.is_empty())
    }

    /// Whether writes wait for space, or for a higher quota.
    pub fn is_full(&self) -> bool {
        self.flags_names.split(',').any(|flag| flag == "full")
    }
}

impl Client {
    /// Without a file or a user, it looks where Ceph's own tools do. `settings` override all of that, and the
    /// monitors' configuration too. One that this release of Ceph lacks is left out.
    pub fn connect(file: Option<&str>, user: Option<&str>, settings: &[(&str, &str)]) -> io::Result<Self> {
        sys::load()?;
        let (file, user) = (file.map(text).transpose()?, user.map(text).transpose()?);
        let [file, user] = [&file, &user].map(|given| given.as_deref().map_or(null(), CStr::as_ptr));
        let mut handle = null_mut();
        // SAFETY: the strings outlive the calls, which take null for "the usual".
        unsafe {
            checked(sys::rados_create(&mut handle, user))?;
            let client = Self(handle);
            let read = sys::rados_conf_read_file(handle, file);
            checked(sys::rados_conf_parse_env(handle, null()))?;
            // `CEPH_ARGS` can stand in for the default file.
            if read != -libc::ENOENT || !file.is_null() || !client.knows_monitors() {
                checked(read).map_err(doing("read Ceph's configuration"))?;
            }
            for (name, value) in settings {
                let set = sys::rados_conf_set(handle, text(name)?.as_ptr(), text(value)?.as_ptr());
                if set != -libc::ENOENT {
                    checked(set).map_err(doing(&format!("set {name}")))?;
                }
            }
            exit::guard();
            checked(sys::rados_connect(handle)).map_err(doing("connect to Ceph's monitors"))?;
            Ok(client)
        }
    }

    fn knows_monitors(&self) -> bool {
        // SAFETY: there is room for an empty string, and the call refuses to write a longer one.
        unsafe { sys::rados_conf_get(self.0, c"mon_host".as_ptr(), &mut 0, 1) == -libc::ENAMETOOLONG }
    }

    /// The cluster's `fsid`.
    pub fn cluster(&self) -> io::Result<String> {
        // SAFETY: `id` has that much room.
        sys::name_from(|id, room| unsafe { sys::rados_cluster_fsid(self.0, id, room) })
    }

    pub fn address(&self) -> io::Result<String> {
        let mut address = null_mut();
        // SAFETY: on success it is a string of ours to free.
        unsafe {
            checked(sys::rados_getaddrs(self.0, &mut address))?;
            Ok(take(address, CStr::from_ptr(address).count_bytes()))
        }
    }

    /// Has a monitor carry out a command, and gives its output.
    pub fn command(&self, command: &serde_json::Value) -> io::Result<String> {
        let json = text(&command.to_string())?;
        let (mut output, mut output_len, mut status, mut status_len) = (null_mut(), 0, null_mut(), 0);
        // SAFETY: the command has one part. Both buffers are ours to free, whatever the result.
        let (result, output, status) = unsafe {
            let (out, len) = (&mut output, &mut output_len);
            let result = sys::rados_mon_command(
                self.0,
                &json.as_ptr(),
                1,
                null(),
                0,
                out,
                len,
                &mut status,
                &mut status_len,
            );
            (result, take(output, output_len), take(status, status_len))
        };
        checked(result).map(|()| output).map_err(doing(&format!("run {} ({status})", command["prefix"])))
    }

    /// From then on, an OSD answers this client only once it has the cluster's present map.
    pub fn catch_up(&self) -> io::Result<()> {
        // SAFETY: the client is connected.
        checked(unsafe { sys::rados_wait_for_latest_osdmap(self.0) })
    }

    pub fn pools(&self) -> io::Result<Vec<PoolDetail>> {
        let list = serde_json::json!({"prefix": "osd pool ls", "detail": "detail", "format": "json"});
        Ok(serde_json::from_str(&self.command(&list)?)?)
    }

    pub fn pool(self: &Arc<Self>, name: &str, namespace: &str) -> io::Result<Pool> {
        let mut handle = null_mut();
        // SAFETY: the pool keeps the client alive.
        let opened = unsafe { sys::rados_ioctx_create(self.0, text(name)?.as_ptr(), &mut handle) };
        checked(opened).map_err(doing(&format!("open the pool {name}")))?;
        self.enter(handle, namespace)
    }

    /// `None` if the pool has been deleted. Ceph never gives its id to another.
    pub fn pool_by_id(self: &Arc<Self>, id: i64, namespace: &str) -> io::Result<Option<Pool>> {
        let mut handle = null_mut();
        // SAFETY: the pool keeps the client alive.
        let mut open = || unsafe { sys::rados_ioctx_create2(self.0, id, &mut handle) };
        // Our map of the cluster may be older than the pool.
        let opened = match open() {
            0 => 0,
            _ => self.catch_up().map(|()| open())?,
        };
        if opened == -libc::ENOENT {
            return Ok(None);
        }
        checked(opened).map_err(doing(&format!("open the pool with the id {id}")))?;
        self.enter(handle, namespace).map(Some)
    }

    fn enter(self: &Arc<Self>, handle: Handle, namespace: &str) -> io::Result<Pool> {
        let pool = Pool { handle, namespace: namespace.into(), client: self.clone() };
        // SAFETY: the pool is open, and copies the name.
        unsafe { sys::rados_ioctx_set_namespace(handle, text(namespace)?.as_ptr()) };
        Ok(pool)
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        // SAFETY: all its pools are gone.
        unsafe { sys::rados_shutdown(self.0) }
    }
}

impl Pool {
    pub fn id(&self) -> i64 {
        // SAFETY: the pool is open.
        unsafe { sys::rados_ioctx_get_id(self.handle) }
    }

    /// `POOL` or `POOL/NAMESPACE`, as `rbd` takes it.
    pub fn name(&self) -> io::Result<String> {
        // SAFETY: `name` has that much room.
        let look_up =
            |name, room| unsafe { sys::rados_pool_reverse_lookup(self.client.0, self.id(), name, room) };
        let pool = sys::name_from(look_up)?;
        Ok(if self.namespace.is_empty() { pool } else { format!("{pool}/{}", self.namespace) })
    }

    pub fn is(&self, other: &Self) -> bool {
        (self.id(), &self.namespace) == (other.id(), &other.namespace)
    }

    /// Waits for an answer about an object, which need not exist.
    pub fn touch(&self, object: &str) -> io::Result<()> {
        // SAFETY: all three pointers outlive the call.
        match unsafe { sys::rados_stat(self.handle, text(object)?.as_ptr(), &mut 0, &mut 0) } {
            result if result == -libc::ENOENT => Ok(()),
            result => checked(result),
        }
    }

    /// An object's keys with this prefix. Up to a few hundred are all of one moment.
    pub fn keys(&self, object: &str, prefix: &str) -> io::Result<BTreeMap<String, Vec<u8>>> {
        let (object, prefix, mut found) = (text(object)?, text(prefix)?, BTreeMap::<String, _>::new());
        loop {
            let after = text(found.keys().next_back().map_or("", |last| last))?;
            let (mut entries, mut more, mut listed) = (null_mut(), 0, 0);
            // SAFETY: what the operation writes to outlives it, and entries are copied before they end.
            let result = unsafe {
                let op = sys::rados_create_read_op();
                let (after, prefix) = (after.as_ptr(), prefix.as_ptr());
                sys::rados_read_op_omap_get_vals2(
                    op,
                    after,
                    prefix,
                    512,
                    &mut entries,
                    &mut more,
                    &mut listed,
                );
                let result = sys::rados_read_op_operate(op, self.handle, object.as_ptr(), 0);
                let (mut key, mut value, mut key_len, mut len) = (null(), null(), 0, 0);
                while result == 0
                    && sys::rados_omap_get_next2(entries, &mut key, &mut value, &mut key_len, &mut len) == 0
                    && !key.is_null()
                {
                    found.insert(String::from_utf8_lossy(&copy(key, key_len)).into(), copy(value, len));
                }
                sys::rados_omap_get_end(entries);
                sys::rados_release_read_op(op);
                result
            };
            if result == -libc::ENOENT {
                return Ok(found);
            }
            checked(result).and(checked(listed))?;
            if more == 0 {
                return Ok(found);
            }
        }
    }

    /// Durably. False if a key wasn't as provided.
    pub fn change(&self, object: &str, change: &Change) -> io::Result<bool> {
        let names =
            |pairs: &[(String, _)]| pairs.iter().map(|(key, _)| text(key)).collect::<io::Result<Vec<_>>>();
        let (object, provided, set) = (text(object)?, names(&change.provided)?, names(&change.set)?);
        // SAFETY: the operation copies each key and value, of the length given.
        let result = unsafe {
            let op = sys::rados_create_write_op();
            sys::rados_write_op_create(op, sys::UNLESS_IT_EXISTS, null());
            for (key, (_, value)) in provided.iter().zip(&change.provided) {
                let (bytes, len) = (value.as_ptr().cast(), value.len());
                sys::rados_write_op_omap_cmp(op, key.as_ptr(), sys::EQUAL, bytes, len, null_mut());
            }
            for (key, (_, value)) in set.iter().zip(&change.set) {
                match value.len() {
                    0 => sys::rados_write_op_omap_rm_keys(op, &key.as_ptr(), 1),
                    len => sys::rados_write_op_omap_set(op, &key.as_ptr(), &value.as_ptr().cast(), &len, 1),
                }
            }
            let result = sys::rados_write_op_operate(op, self.handle, object.as_ptr(), null_mut(), 0);
            sys::rados_release_write_op(op);
            result
        };
        if result == -libc::ECANCELED { Ok(false) } else { checked(result).map(|()| true) }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        // SAFETY: no call is under way, and its image is closed.
        unsafe { sys::rados_ioctx_destroy(self.handle) }
    }
}

/// `bytes` must have that length, and may be null if it is zero.
unsafe fn copy(bytes: *const c_char, len: usize) -> Vec<u8> {
    // SAFETY: see above.
    if len == 0 { Vec::new() } else { unsafe { std::slice::from_raw_parts(bytes.cast(), len) }.to_vec() }
}

/// The same, of a buffer that the library has handed over.
unsafe fn take(buffer: *mut c_char, len: usize) -> String {
    // SAFETY: see above.
    unsafe {
        let text = String::from_utf8_lossy(&copy(buffer, len)).into();
        sys::rados_buffer_free(buffer);
        text
    }
}

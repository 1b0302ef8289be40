//! Which image is the volume, or a named copy of it. Every call blocks.
//!
//! Each image has its own record, which says nothing of the others. So the pool is the witness: its object `shoal.line.ID`
//! names the line's first image by id, and any other is closed. A claim closes the image that was named, and then names its own.
//! It does that in every pool and namespace that its user may read, since an image can be restored into any of them.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_env::Env;
use shoal_format::witness::Line;

use super::entry::{Entry, pair, value};
use super::image::Image;
use super::rados::{Change, Pool};

const CURRENT: &str = "current";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Current {
    Image {
        id: String,
        pool: i64,
        data_pool: i64,
    },
    /// The image that was named has been claimed for another line.
    Gone,
    /// As `Image`, outside the pool's default namespace.
    InNamespace {
        id: String,
        pool: i64,
        data_pool: i64,
        namespace: String,
    },
}

impl Current {
    pub fn of(image: &Image) -> Self {
        let (id, pool, data_pool) = (image.id.clone(), image.pool().id(), image.data_pool);
        match &*image.pool().namespace {
            "" => Self::Image { id, pool, data_pool },
            namespace => Self::InNamespace { id, pool, data_pool, namespace: namespace.into() },
        }
    }

    /// Its record, which outlasts the image.
    pub fn entry(&self, env: &Env, through: &Pool) -> io::Result<Option<Entry>> {
        let (id, pool, data_pool, namespace) = match self {
            Self::Image { id, pool, data_pool } => (id, *pool, *data_pool, ""),
            Self::InNamespace { id, pool, data_pool, namespace } => (id, *pool, *data_pool, &**namespace),
            Self::Gone => return Ok(None),
        };
        let pool = through.client.pool_by_id(pool, namespace)?;
        Ok(pool.map(|pool| Entry::new(env, Arc::new(pool), id, data_pool)))
    }
}

/// One pool's object, as it was read.
pub struct Pointer {
    pool: Arc<Pool>,
    object: String,
    pub current: Option<Current>,
}

impl Pointer {
    pub fn read(pool: &Arc<Pool>, line: Line) -> io::Result<Self> {
        let copy = line.copy.map(|id| format!(".{id:016x}")).unwrap_or_default();
        let object = format!("shoal.line.{:016x}{copy}", line.volume.0);
        Ok(Self { pool: pool.clone(), current: value(&pool.keys(&object, CURRENT)?, CURRENT)?, object })
    }

    /// That of `own`, and then those that other pools have.
    pub fn read_all(own: &Arc<Pool>, line: Line) -> io::Result<Vec<Self>> {
        let mut pointers = vec![Self::read(own, line)?];
        for pool in other_pools(own)? {
            pointers.extend(if_allowed(Self::read(&pool, line))?.filter(|it| it.current.is_some()));
        }
        Ok(pointers)
    }

    /// False if it has changed since it was read.
    pub fn point_at(&self, current: &Current) -> io::Result<bool> {
        let (provided, set) = (pair(CURRENT, self.current.clone()), pair(CURRENT, Some(current.clone())));
        self.pool.change(&self.object, &Change { provided: vec![provided], set: vec![set] })
    }
}

/// The [pool](Pool::name) and name of every other image that has been led.
pub fn images_beside(env: &Env, image: &Image) -> io::Result<Vec<(String, String)>> {
    let (own, mut found) = (image.pool(), Vec::new());
    for pool in other_pools(own)?.into_iter().chain([own.clone()]) {
        for (key, name) in if_allowed(pool.keys(DIRECTORY, "id_"))?.unwrap_or_default() {
            let id = &key["id_".len()..];
            let is_ours = id == image.id && pool.is(own);
            if !is_ours && Entry::new(env, pool.clone(), id, pool.id()).has_been_led()? {
                found.push((pool.name()?, text_in(&name)));
            }
        }
    }
    Ok(found)
}

/// Whether the image still has the name by which it was opened.
pub fn is_called(image: &Image, name: &str) -> io::Result<bool> {
    let key = format!("id_{}", image.id);
    Ok(image.pool().keys(DIRECTORY, &key)?.get(&key).is_some_and(|found| text_in(found) == name))
}

/// RBD's list of a pool's images. The key `id_ID` has an image's name, after four bytes of length.
const DIRECTORY: &str = "rbd_directory";
/// RBD's list of a pool's namespaces, in the default one. Each has the key `name_NAME`.
const NAMESPACES: &str = "rbd_namespace";

fn text_in(value: &[u8]) -> String {
    String::from_utf8_lossy(value.get(4..).unwrap_or_default()).into()
}

/// Every other place where an image can be.
fn other_pools(own: &Pool) -> io::Result<Vec<Arc<Pool>>> {
    let mut others = Vec::new();
    for id in own.client.pools()?.iter().filter(|it| it.can_hold_images()).map(|it| it.pool_id) {
        let Some(default) = own.client.pool_by_id(id, "")? else { continue };
        let namespaces = match if_allowed(default.keys(NAMESPACES, "name_"))? {
            Some(keys) => Vec::from_iter(keys.keys().map(|key| key["name_".len()..].to_owned())),
            // A user who is confined to a namespace can't list them, but may have it in several pools.
            None => Vec::from_iter(Some(own.namespace.clone()).filter(|name| !name.is_empty())),
        };
        others.push(default);
        for namespace in namespaces {
            others.extend(own.client.pool_by_id(id, &namespace)?);
        }
    }
    Ok(others.into_iter().filter(|it| !it.is(own)).map(Arc::new).collect())
}

fn if_allowed<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(None),
        result => result.map(Some),
    }
}

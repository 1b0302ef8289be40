//! Which pool has the volume's `line`, as its images say. Every call blocks.
//!
//! A claim finds the line by looking in each pool, and can't tell one that it may not read from one that has none. So a
//! leader notes its pool in the image, 12 KiB in, as one line of JSON. That goes with every copy and backup. The pool
//! may be a former one, but its line then names the present image.

use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};
use shoal_format::witness::Line;

use super::image::Image;
use super::line::Pointer;
use super::marks;

const OFFSET: u64 = 12288;

#[derive(Serialize, Deserialize)]
struct Home {
    cluster: String,
    pool: i64,
    namespace: String,
}

/// For a leader. A named copy keeps its original's, which it needs if it is to take the volume's place.
pub fn note(image: &Image) -> io::Result<()> {
    let (pool, mut new) = (image.pool(), [0; 512]);
    let home = Home { cluster: pool.client.cluster()?, pool: pool.id(), namespace: pool.namespace.clone() };
    let old = image.read(OFFSET, 512)?.try_into().expect("it is that long");
    let fits = serde_json::to_writer(&mut new[..], &home).is_ok();
    if fits && old != new && marks::read(image)?.copy.is_none() {
        image.replace(OFFSET, &old, &new)?;
    }
    Ok(())
}

/// The name of the pool that the image came from, if a former image may be open there, out of this user's sight.
pub fn out_of_sight(image: &Image, line: Line) -> io::Result<Option<String>> {
    let (client, sector) = (&image.pool().client, image.read(OFFSET, 512)?);
    let text = sector.split(|&byte| byte == 0).next().unwrap_or_default();
    let Ok(Home { cluster, pool, namespace }) = serde_json::from_slice(text) else { return Ok(None) };
    // A line that is in sight leads to the present image, and a claim that can't reach that fails.
    if cluster != client.cluster()?
        || Pointer::read_all(image.pool(), line)?.iter().any(|it| it.current.is_some())
    {
        return Ok(None);
    }
    let Some(home) = client.pool_by_id(pool, &namespace)?.map(std::sync::Arc::new) else { return Ok(None) };
    match Pointer::read(&home, line) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => home.name().map(Some),
        // It is in a namespace that this user may read, but can't list.
        read => read?.current.map(|_| home.name()).transpose(),
    }
}

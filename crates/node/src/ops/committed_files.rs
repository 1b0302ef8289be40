//! Describes many files from the committed items, for a `shoal copy` that has little to do.
//!
//! Under locks, each name costs two transactions and a place in the cache, all under the node's one mutex, and every
//! directory a request to the leader. A view costs none of that, and many threads can read at once. It lacks only what
//! hasn't been committed. So the caller first waits, once, until [all nodes have](Node::await_all_commits).

use futures::future::try_join_all;
use shoal_format::inode::{FileType, Inode};
use shoal_format::item::Entry;
use shoal_format::key::range;
use shoal_format::limits::MAX_NAME;
use shoal_format::{Ino, Key, Kind};

use super::bulk::distinct;
use super::{Description, Importer, Named};
use crate::items::viewer::Viewer;
use crate::{Error, Node, Result};

impl Node {
    /// [`Node::describe`], but it may miss what hasn't been committed. Whatever a view can't tell is read under locks.
    pub async fn describe_committed(&self, top: Ino, names: &Named<()>, by: &Importer) -> Vec<Description> {
        let viewed = if by.rights.caller.reads_everything {
            Box::pin(view(&mut Viewer::new(&self.core), top, names, by)).await
        } else {
            Err(Error::Denied)
        };
        let Ok(viewed) = viewed else { return self.describe(top, names, by).await };
        let rest =
            names.names.iter().zip(&viewed).filter(|(_, it)| it.is_none()).map(|(name, _)| name.clone());
        let rest = Named { dirs: names.dirs.clone(), names: rest.collect() };
        let rest = if rest.names.is_empty() { Vec::new() } else { self.describe(top, &rest, by).await };
        let mut rest = rest.into_iter();
        viewed.into_iter().map(|it| it.or_else(|| rest.next()).expect("each has one")).collect()
    }
}

async fn view(
    viewer: &mut Viewer<'_>,
    top: Ino,
    names: &Named<()>,
    by: &Importer,
) -> Result<Vec<Option<Description>>> {
    // Each path's directory so far, and the rest of it. All go down a level together.
    let mut paths = Vec::from_iter(names.dirs.iter().map(|path| (Some(top), &path[..])));
    loop {
        let mut going =
            Vec::from_iter(paths.iter_mut().filter(|(dir, rest)| dir.is_some() && !rest.is_empty()));
        if going.is_empty() {
            break;
        }
        let steps = going.iter_mut().map(|(dir, rest)| {
            let (name, after) =
                rest.split_at(rest.iter().position(|byte| *byte == b'/').unwrap_or(rest.len()));
            *rest = after.get(1..).unwrap_or_default();
            (*dir, name)
        });
        let found = look_up(viewer, steps.collect()).await?;
        for ((dir, _), entry) in going.into_iter().zip(found) {
            *dir = entry.filter(|it| it.file_type == FileType::Directory).map(|it| it.ino);
        }
    }
    let wanted =
        names.names.iter().map(|(dir, name, ())| (paths.get(*dir).and_then(|(dir, _)| *dir), &name[..]));
    let wanted = Vec::from_iter(wanted);
    let entries = look_up(viewer, wanted.clone()).await?;

    let (keys, places) = distinct(&Vec::from_iter(entries.iter().flatten().map(|it| it.ino)), Key::inode);
    let inodes = read_inodes(viewer, &keys).await?;
    let mut places = places.into_iter();
    let describe = |((dir, _), entry): ((Option<Ino>, _), Option<Entry>)| match entry {
        // The directory may be one that the caller has just made.
        None => dir.map(|_| Description::Missing),
        Some(Entry { ino, .. }) => {
            let inode = inodes[places.next().expect("each has one")].as_ref()?;
            Some(by.description(ino, inode, inode.mtime, std::iter::empty()))
        }
    };
    Ok(wanted.into_iter().zip(entries).map(describe).collect())
}

async fn look_up(viewer: &mut Viewer<'_>, names: Vec<(Option<Ino>, &[u8])>) -> Result<Vec<Option<Entry>>> {
    if names.iter().any(|(_, name)| name.len() > MAX_NAME) {
        return Err(Error::NameTooLong);
    }
    let known = Vec::from_iter(names.iter().filter_map(|(dir, name)| Some(((*dir)?, *name))));
    let (keys, places) = distinct(&known, |(dir, name)| Key::entry(dir, name));
    let values = if keys.is_empty() { Vec::new() } else { viewer.get(&keys).await? };
    let mut values = places.into_iter().map(|place| values[place].as_deref());
    names
        .iter()
        .map(|(dir, _)| Ok(dir.and_then(|_| values.next()?).map(Entry::decode).transpose()?))
        .collect()
}

/// `None` for one that isn't the whole story: it has attributes in other items, or stamps that change its times.
async fn read_inodes(viewer: &mut Viewer<'_>, keys: &[Key]) -> Result<Vec<Option<Inode>>> {
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let stamps = |key: &Key| range::kind(key.ino, Kind::Stamp);
    let (layers, volume) = (&viewer.locate_around(keys, |key| stamps(key).end).await?, &viewer.core.volume);
    let mut inodes = Vec::new();
    for value in layers.get_many(volume, keys).await? {
        inodes.push(value.as_deref().map(Inode::decode).transpose()?.filter(|it| it.spilled_names == 0));
    }
    let mut scans = Vec::new();
    for (key, dir) in keys.iter().zip(&mut inodes).filter(|(_, it)| it.as_ref().is_some_and(Inode::is_dir)) {
        scans.push(async move {
            let stamps = stamps(key);
            let (covered, found) = layers.scan(volume, &stamps, &stamps.end, 1).await?;
            dir.take_if(|_| covered != stamps || !found.is_empty());
            Ok::<_, Error>(())
        });
    }
    try_join_all(scans).await.map(drop)?;
    Ok(inodes)
}

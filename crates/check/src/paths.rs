//! The paths of the files that have problems, from the state that was checked.

use std::collections::{BTreeMap, BTreeSet};

use shoal_disk::{Caching, Result};
use shoal_format::inode::Inode;
use shoal_format::key::range;
use shoal_format::{Ino, Key, Kind, path_text};

use crate::items::Items;
use crate::pass::Subject;
use crate::report::Affected;

/// A directory, and a name in it.
type Name = (Ino, Vec<u8>);

/// Every name of each, in order. A path starts at the root, or else with the inode that can't be followed upwards.
pub async fn of(subject: &Subject, affected: BTreeSet<Affected>) -> Result<Vec<String>> {
    // An inode that is lost is still named by its entry.
    let (mut known, mut names) = (BTreeMap::new(), BTreeSet::new());
    for Affected { ino, name } in &affected {
        known.extend(name.clone().map(|name| (*ino, Some(name))));
        names.extend(name.clone());
    }
    for Affected { ino, .. } in affected.iter().filter(|it| it.name.is_none()) {
        names.extend(name_of(subject, &mut known, *ino).await?);
        let mut links = Items::new(subject, range::kind(*ino, Kind::Link), Caching::Keep);
        while let Some((key, _)) = links.next(None).await? {
            names.extend(key.as_link().ok().map(|(dir, name)| (dir, name.to_vec())));
        }
    }
    let mut paths =
        BTreeSet::from_iter(affected.iter().any(|it| it.ino == Ino::ROOT).then(|| ".".to_owned()));
    for (mut dir, name) in names {
        let (mut parts, mut passed) = (vec![name], BTreeSet::new());
        while dir != Ino::ROOT {
            let above = name_of(subject, &mut known, dir).await?.filter(|_| passed.insert(dir));
            let (parent, name) = above.unwrap_or_else(|| (Ino::ROOT, format!("<inode {dir}>").into()));
            parts.push(name);
            dir = parent;
        }
        parts.reverse();
        paths.insert(path_text(&parts.join(&b'/')));
    }
    Ok(paths.into_iter().collect())
}

async fn name_of(
    subject: &Subject,
    known: &mut BTreeMap<Ino, Option<Name>>,
    ino: Ino,
) -> Result<Option<Name>> {
    if let Some(name) = known.get(&ino) {
        return Ok(name.clone());
    }
    let item = Items::new(subject, Key::inode(ino).only(), Caching::Keep).next(None).await?;
    let inode = item.and_then(|(_, value)| Inode::decode(&value).ok());
    let name = inode.filter(|it| it.nlink > 0 && ino != Ino::ROOT).map(|it| (it.parent, it.name.to_vec()));
    known.insert(ino, name.clone());
    Ok(name)
}

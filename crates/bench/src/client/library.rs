//! A node in this process.

use std::cell::Cell;
use std::ffi::CStr;
use std::future::poll_fn;
use std::io;
use std::path::Path;
use std::pin::pin;

use bytes::Bytes;
use futures::FutureExt;
use futures::executor::block_on;
use shoal_cluster::Config;
use shoal_env::Threads;
use shoal_format::wire::Cost;
use shoal_format::{Ino, Tag};
use shoal_node::{Aim, Error, Existing, New, Node, Query, Rename, SetAttr};

use super::Client;

pub struct Library(Node);

/// A node with threads and connections of its own.
pub fn join(config: &Config, name: &str) -> anyhow::Result<Node> {
    let (env, devices) = config.connect(Threads::NODE)?;
    Ok(block_on(Node::join(&env, devices, name, config.settings.clone()))?)
}

impl Library {
    pub fn join(config: &Path, name: &str) -> anyhow::Result<Self> {
        join(&Config::load(config)?, name).map(Self)
    }

    pub fn node(&self) -> &Node {
        &self.0
    }

    /// The directory that holds the last name of `path`, and that name.
    async fn parent<'a>(&self, at: Ino, path: &'a [u8], aim: Aim) -> Result<(Ino, &'a [u8]), Error> {
        match path.iter().rposition(|&byte| byte == b'/') {
            Some(slash) => Ok((self.0.walk(at, path, aim).await?, &path[slash + 1..])),
            None => Ok((at, path)),
        }
    }
}

thread_local! {
    static WAITS: Cell<u64> = const { Cell::new(0) };
}

/// How often this thread's calls to the library have had to wait.
pub fn waits_so_far() -> u64 {
    WAITS.get()
}

fn wait<T>(call: impl Future<Output = Result<T, Error>>) -> io::Result<T> {
    let mut call = pin!(call);
    let counted = poll_fn(|context| {
        let poll = call.as_mut().poll(context);
        WAITS.set(WAITS.get() + u64::from(poll.is_pending()));
        poll
    });
    block_on(counted).map_err(to_io)
}

fn to_io(error: Error) -> io::Error {
    io::Error::new(io::Error::from_raw_os_error(error.errno()).kind(), error)
}

impl Client for Library {
    type Dir = Ino;

    fn root(&self) -> &Ino {
        &Ino::ROOT
    }

    fn open_dir(&self, at: &Ino, path: &[u8]) -> io::Result<Ino> {
        wait(self.0.walk(*at, path, Aim::Pass))
    }

    fn make_dir(&self, at: &Ino, path: &[u8]) -> io::Result<()> {
        wait(async {
            let (dir, name) = self.parent(*at, path, Aim::Add).await?;
            self.0.create(dir, name, New::directory(0o755)).await.map(drop)
        })
    }

    fn create<'a>(
        &self,
        at: &Ino,
        path: &[u8],
        contents: &[u8],
        xattrs: impl Iterator<Item = (&'a CStr, &'a [u8])>,
    ) -> io::Result<()> {
        wait(async {
            let (dir, name) = self.parent(*at, path, Aim::Add).await?;
            let xattrs: Vec<_> = xattrs.map(|(name, value)| (name.to_bytes(), value)).collect();
            let (contents, rest) = contents.split_at(contents.len().min(1 << 20));
            let file =
                self.0.create(dir, name, New { contents, xattrs: &xattrs, ..New::file(0o644) }).await?;
            self.0.write(file.ino, contents.len() as u64, rest).await?;
            Ok(())
        })
    }

    fn prepare_to_create(&self, paths: &[(&Ino, Vec<u8>)]) {
        let preparing = self.0.prepare_to_create(paths.iter().map(|(at, path)| (**at, &path[..])));
        _ = wait(preparing.map(Ok));
    }

    fn write_pieces(
        &self,
        at: &Ino,
        path: &[u8],
        pieces: impl Iterator<Item = Bytes>,
        sync: bool,
    ) -> io::Result<()> {
        wait(async {
            let (dir, name) = self.parent(*at, path, Aim::Add).await?;
            let ino = self.0.create(dir, name, New::file(0o644)).await?.ino;
            for piece in pieces {
                self.0.append(ino, &piece).await?;
            }
            if sync { self.0.sync().await } else { Ok(()) }
        })
    }

    fn starts_with(&self, at: &Ino, path: &[u8], pieces: impl Iterator<Item = Bytes>) -> io::Result<bool> {
        wait(async {
            let (ino, mut offset) = (self.0.walk(*at, path, Aim::Read).await?, 0);
            for piece in pieces {
                if self.0.read(ino, offset, piece.len()).await? != piece {
                    return Ok(false);
                }
                offset += piece.len() as u64;
            }
            Ok(true)
        })
    }

    fn replace_xattr(&self, at: &Ino, path: &[u8], name: &CStr, value: &[u8]) -> io::Result<()> {
        wait(async {
            let ino = self.0.walk(*at, path, Aim::Write).await?;
            self.0.set_xattr(ino, name.to_bytes(), value, Existing::Required).await
        })
    }

    fn remove(&self, at: &Ino, path: &[u8]) -> io::Result<()> {
        wait(async {
            let (dir, name) = self.parent(*at, path, Aim::Remove).await?;
            self.0.unlink(dir, name).await
        })
    }

    fn rename(&self, at: &Ino, from: &[u8], to: &[u8]) -> io::Result<()> {
        wait(async {
            let (dir, name) = self.parent(*at, from, Aim::Remove).await?;
            let (new_dir, new_name) = self.parent(*at, to, Aim::Add).await?;
            self.0.rename(dir, name, new_dir, new_name, Rename::Replace).await
        })
    }

    fn set_mode(&self, at: &Ino, path: &[u8], mode: u16) -> io::Result<()> {
        wait(async {
            let ino = self.0.walk(*at, path, Aim::Write).await?;
            self.0.set_attr(ino, SetAttr { mode: Some(mode), ..SetAttr::default() }).await.map(drop)
        })
    }

    fn read(&self, at: &Ino, path: &[u8]) -> io::Result<(Vec<u8>, Vec<Tag>)> {
        let ino = wait(self.0.walk(*at, path, Aim::Read))?;
        let mut contents = Vec::new();
        loop {
            let piece = wait(self.0.read(ino, contents.len() as u64, 1 << 20))?;
            if piece.is_empty() {
                break;
            }
            contents.extend_from_slice(&piece);
        }
        let names = wait(self.0.list_xattrs(ino))?;
        let tags = super::tags_among(names.iter().map(|name| &name[..]), |name| {
            match block_on(self.0.get_xattr(ino, name)) {
                Err(Error::NoAttribute) => Ok(None),
                value => value.map(Some).map_err(to_io),
            }
        })?;
        Ok((contents, tags))
    }

    fn sync(&self) -> io::Result<()> {
        wait(self.0.sync())
    }

    fn search(
        &self,
        tags: Vec<Tag>,
        limit: Option<u64>,
        mut found: impl FnMut(Vec<u8>),
    ) -> io::Result<Option<Cost>> {
        wait(async {
            let mut search = self.0.search(Query { limit, ..Query::tags(tags) });
            while let Some(batch) = search.next().await? {
                batch.into_iter().for_each(|hit| found(hit.path));
            }
            Ok(Some(search.cost().await))
        })
    }

    fn leave(&self) -> io::Result<()> {
        wait(self.0.leave())
    }
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;
    use crate::client::errno;

    #[test]
    fn a_missing_tag_is_told_from_lost_changes_through_either_client() {
        for (error, expected) in [(Error::NoAttribute, Errno::NODATA), (Error::Lost, Errno::IO)] {
            assert_eq!([errno(&to_io(error)), errno(&expected.into())], [Some(expected); 2]);
        }
    }
}

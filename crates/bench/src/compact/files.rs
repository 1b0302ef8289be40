//! The files that make the index large, and the nodes that write and delete them.

use std::io::Write;
use std::thread;

use anyhow::{Result, ensure};
use futures::executor::block_on;
use shoal_format::{Ino, Tag};
use shoal_node::{New, Node};

use crate::draw::{self, mix, scramble};
use crate::interrupt;

const FILES_PER_DIR: u64 = 10_000;
/// So many neighbours' unique values end alike. That shrinks the inodes, which lie together, but not the
/// index, so the index can be most of the volume.
const ALIKE: u64 = 64;

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "The files")]
pub struct Files {
    #[arg(long, value_name = "N", default_value_t = 5_000_000, value_parser = clap::value_parser!(u64).range(1000..))]
    pub files: u64,
    /// Tags on each file whose values many files share
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u64).range(1..=1000))]
    shared: u64,
    /// How many values each of those has. Files take them at random
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..))]
    values: u64,
    /// Tags on each file whose values no other file has
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub unique: u64,
    /// The length of those values
    #[arg(long, value_name = "N", default_value_t = 17, value_parser = clap::value_parser!(u64).range(17..=1024))]
    value_bytes: u64,
}

/// A set of numbers, in few enough bytes to be compared with a search's answer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Digest {
    pub count: u64,
    sum: u64,
}

impl Digest {
    pub fn add(&mut self, number: u64) {
        *self = self.and(Digest { count: 1, sum: mix(number) });
    }

    fn and(self, other: Digest) -> Digest {
        Digest { count: self.count + other.count, sum: self.sum.wrapping_add(other.sum) }
    }
}

#[derive(Debug, Clone)]
pub enum Scan {
    /// The inodes that match a filter.
    Search(String),
    /// The values of these keys, in the index's order. Each stands for the number in it.
    Values(Vec<String>),
}

impl Files {
    /// Each with what it must find, going by the directories.
    pub fn scans(&self, nodes: &[Node]) -> Result<Vec<(Scan, Digest)>> {
        let listed =
            self.share(nodes, async |node, dir, files, [shared, all, values]: &mut [Digest; 3]| {
                let (dir, mut last) = (node.lookup(Ino::ROOT, dir).await?.ino, None);
                let mut files = files.peekable();
                while files.peek().is_some() {
                    let entries = node.read_dir(dir, last.as_deref(), 1000).await?;
                    ensure!(
                        !entries.is_empty(),
                        "files are missing; give the flags that they were written with"
                    );
                    for ((name, entry), file) in entries.into_iter().zip(&mut files) {
                        ensure!(name == name_of(file).as_bytes(), "file {file} is missing");
                        if self.shared_value(file) == b"0" {
                            shared.add(entry.ino.0);
                        }
                        all.add(entry.ino.0);
                        (0..self.unique).for_each(|_| values.add(scramble(file)));
                        last = Some(name);
                    }
                }
                Ok(())
            })?;
        let total = |nth: usize| listed.iter().fold(Digest::default(), |sum, one| sum.and(one[nth]));
        let keys: Vec<_> = (0..self.unique).map(|key| format!("u{key}")).collect();
        let every_value = keys.join("=x* and ") + "=x*";
        let scans = [Scan::Search("s0=0".into()), Scan::Search(every_value), Scan::Values(keys)];
        Ok(scans.into_iter().zip((0..if self.unique > 0 { 3 } else { 1 }).map(total)).collect())
    }

    /// One tag of a file: a unique one if there are any.
    pub fn rarest_tag(&self, file: u64) -> Tag {
        let (key, value) = match self.unique {
            0 => ("s0", self.shared_value(file)),
            _ => ("u0", self.unique_value(file)),
        };
        Tag::new(key.as_bytes(), &value).expect("the flags allow only valid tags")
    }

    fn shared_value(&self, file: u64) -> Vec<u8> {
        (mix(file) % self.values).to_string().into()
    }

    fn unique_value(&self, file: u64) -> Vec<u8> {
        let mut value = vec![0; self.value_bytes as usize];
        draw::fill(&mut value[17..], mix(file / ALIKE));
        write!(&mut value[..], "x{:016x}", scramble(file)).expect("a value has room for its number");
        value
    }

    pub fn write(&self, nodes: &[Node]) -> Result<()> {
        let name = |kind, count| (0..count).map(move |key| format!("user.tag.{kind}{key}"));
        let names: Vec<_> = name('s', self.shared).chain(name('u', self.unique)).collect();
        let written = self.share(nodes, async |node, dir, files, (): &mut ()| {
            let dir = node.create(Ino::ROOT, dir, New::directory(0o755)).await?.ino;
            for file in files {
                let (shared, unique) = (self.shared_value(file), self.unique_value(file));
                let value = |key| if key < self.shared { &shared[..] } else { &unique[..] };
                let xattrs: Vec<_> =
                    (0..).zip(&names).map(|(key, name)| (name.as_bytes(), value(key))).collect();
                let new = New { xattrs: &xattrs, ..New::file(0o644) };
                node.create(dir, name_of(file).as_bytes(), new).await?;
            }
            Ok(())
        });
        written.map(drop)
    }

    /// All but one in ten.
    pub fn delete_most(&self, nodes: &[Node]) -> Result<()> {
        let deleted = self.share(nodes, async |node, dir, files, (): &mut ()| {
            let dir = node.lookup(Ino::ROOT, dir).await?.ino;
            for file in files.filter(|file| !file.is_multiple_of(10)) {
                node.unlink(dir, name_of(file).as_bytes()).await?;
            }
            Ok(())
        });
        deleted.map(drop)
    }

    /// Deals the directories to the nodes, each of which works on a thread of its own and then syncs.
    fn share<T: Default + Send>(
        &self,
        nodes: &[Node],
        work: impl AsyncFn(&Node, &[u8], std::ops::Range<u64>, &mut T) -> Result<()> + Sync,
    ) -> Result<Vec<T>> {
        let one = async |nth: u64, node: &Node| {
            let mut outcome = T::default();
            for dir in (nth..self.files.div_ceil(FILES_PER_DIR)).step_by(nodes.len()) {
                interrupt::check()?;
                let files = dir * FILES_PER_DIR..self.files.min((dir + 1) * FILES_PER_DIR);
                work(node, format!("{nth}-{dir}").as_bytes(), files, &mut outcome).await?;
            }
            node.sync().await?;
            Ok(outcome)
        };
        thread::scope(|scope| {
            let one = &one;
            let threads: Vec<_> =
                (0..).zip(nodes).map(|(nth, node)| scope.spawn(move || block_on(one(nth, node)))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a panic ends the program")).collect()
        })
    }
}

pub fn name_of(file: u64) -> String {
    format!("{file:012}")
}

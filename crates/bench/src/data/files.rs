//! The work as files, each writer's in a directory of their own.

use std::path::Path;

use anyhow::{Result, ensure};

use super::{FileId, Noise, Subject, Work};
use crate::client::{Client, Route};
use crate::site::Site;

pub struct Files<C: Client> {
    nodes: Vec<C>,
    /// For each writer, its directory as it has it open, and as the next node has.
    dirs: Vec<[C::Dir; 2]>,
}

impl<C: Client> Files<C> {
    pub fn open(site: &Site, open: impl Fn(&Path, &str) -> Result<C>) -> Result<Self> {
        let nodes = site.routes.iter().enumerate().map(|(index, route)| {
            let (Route::Mount(path) | Route::Library(path)) = route;
            open(path, &format!("library-{index}"))
        });
        Ok(Self { nodes: nodes.collect::<Result<_>>()?, dirs: Vec::new() })
    }
}

fn name(file: FileId) -> Vec<u8> {
    format!("{:08}", file.number).into()
}

impl<C: Client> Subject for Files<C> {
    fn prepare(&mut self, work: Work) -> Result<()> {
        self.dirs.clear();
        for writer in 0..work.clients {
            let path = format!("data-{:016x}", rand::random::<u64>()).into_bytes();
            let [own, next] = [writer, writer + 1].map(|node| &self.nodes[node % self.nodes.len()]);
            own.make_dir(own.root(), &path)?;
            self.dirs.push([own.open_dir(own.root(), &path)?, next.open_dir(next.root(), &path)?]);
        }
        Ok(())
    }

    fn write(&self, file: FileId, noise: &Noise, sync: bool) -> Result<()> {
        let (node, [dir, _]) = (&self.nodes[file.writer], &self.dirs[file.writer]);
        Ok(node.write_pieces(dir, &name(file), noise.pieces(file), sync)?)
    }

    fn check(&self, reader: usize, file: FileId, noise: &Noise) -> Result<()> {
        let (node, [_, dir]) = (&self.nodes[reader], &self.dirs[file.writer]);
        ensure!(node.starts_with(dir, &name(file), noise.pieces(file))?, "the file isn't as it was written");
        Ok(())
    }
}

impl<C: Client> Drop for Files<C> {
    fn drop(&mut self) {
        self.nodes.iter().for_each(|node| drop(node.leave()));
    }
}

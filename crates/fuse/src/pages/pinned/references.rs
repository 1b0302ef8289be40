//! References to pages of the kernel's cache, held in pipes.
//!
//! `splice` puts the page itself in a pipe, and not a copy. So the page outlives its invalidation, and `tee` shows whatever
//! lands in it afterwards.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;

use linux_raw_sys::general::{__NR_cachestat, cachestat, cachestat_range};
use rangemap::RangeSet;
use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, splice, tee};

use super::line::{receive, receive_file, send, send_files};
use super::stowed::Stowed;

/// A pipe of this size is allowed by default.
const PIPE_BYTES: usize = 1 << 20;

/// A page's offset in its file, divided by [`page_size`].
pub type Page = u64;

pub fn page_size() -> u64 {
    rustix::param::page_size() as u64
}

/// The pages that hold any of these bytes.
pub fn pages_of(bytes: Range<u64>) -> Range<Page> {
    bytes.start / page_size()..bytes.end.div_ceil(page_size())
}

pub fn runs(pages: impl IntoIterator<Item = Page>) -> RangeSet<Page> {
    let pages = Vec::from_iter(pages);
    pages.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[run.len() - 1] + 1).collect()
}

/// Those of these pages that the kernel hasn't got. It asks nothing of the file's daemon.
pub fn absent(file: &File, pages: Range<Page>) -> io::Result<Vec<Page>> {
    let count = pages.end - pages.start;
    let range = cachestat_range { off: pages.start * page_size(), len: count * page_size() };
    // SAFETY: zeros are a valid `cachestat`, and both structures outlast the call.
    let (outcome, found) = unsafe {
        let mut found: cachestat = std::mem::zeroed();
        (libc::syscall(__NR_cachestat.into(), file.as_raw_fd(), &raw const range, &raw mut found, 0), found)
    };
    let middle = pages.start + count / 2;
    match found.nr_cache {
        _ if outcome < 0 => Err(io::Error::last_os_error()),
        0 => Ok(pages.collect()),
        cached if cached >= count => Ok(Vec::new()),
        _ => Ok([absent(file, pages.start..middle)?, absent(file, middle..pages.end)?].concat()),
    }
}

/// It has one page in each slot.
struct Pipe {
    reader: Stowed,
    writer: Stowed,
    pages: Vec<Page>,
}

impl Pipe {
    fn new() -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        fcntl_setpipe_size(&writer, PIPE_BYTES)?;
        Ok(Self { reader: Stowed::new(reader), writer: Stowed::new(writer), pages: Vec::new() })
    }

    /// Moves its next pages, which it no longer lists.
    fn pass_on(&self, count: usize, to: &Self) -> io::Result<()> {
        let len = count * page_size() as usize;
        expect_whole(
            splice(self.reader.get()?, None, to.writer.get()?, None, len, SpliceFlags::NONBLOCK)?,
            len,
        )
    }

    fn room(&self) -> u64 {
        PIPE_BYTES as u64 / page_size() - self.pages.len() as u64
    }
}

fn expect_whole(moved: usize, due: usize) -> io::Result<()> {
    if moved == due { Ok(()) } else { Err(io::Error::other("a pipe gave part of a page")) }
}

#[derive(Default)]
pub struct References(Vec<Pipe>);

impl References {
    /// Passes over a page that the kernel hasn't got, if its read is refused. Until then it blocks.
    pub fn take(file: &File, pages: impl IntoIterator<Item = Page>) -> io::Result<Self> {
        let mut taken = Self::default();
        for mut run in runs(pages) {
            while !run.is_empty() {
                let pipe = taken.pipe_with_room()?;
                let (mut at, len) =
                    (run.start * page_size(), pipe.room().min(run.end - run.start) * page_size());
                let writer = pipe.writer.get()?;
                let take = || splice(file, Some(&mut at), &writer, None, len as usize, SpliceFlags::empty());
                let count = rustix::io::retry_on_intr(take).unwrap_or(0) as u64 / page_size();
                pipe.pages.extend(run.start..run.start + count);
                run.start += count.max(1);
            }
        }
        Ok(taken)
    }

    pub fn append(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    pub fn send(self, line: &mut UnixStream) -> io::Result<()> {
        send(line, &Vec::from_iter(self.0.iter().map(|pipe| &pipe.pages)))?;
        let mut ends = self.0.iter().flat_map(|pipe| [&pipe.reader, &pipe.writer]);
        ends.try_for_each(|end| send_files(line, &[end.get()?.as_fd()]))
    }

    pub fn receive(line: &mut UnixStream) -> io::Result<Self> {
        let lists: Vec<Vec<Page>> = receive(line)?;
        let pipe = |pages| {
            let end = || receive_file(line).map(Stowed::new);
            Ok(Pipe { reader: end()?, writer: end()?, pages })
        };
        lists.into_iter().map(pipe).collect::<io::Result<_>>().map(Self)
    }

    fn pipe_with_room(&mut self) -> io::Result<&mut Pipe> {
        if self.0.last().is_none_or(|pipe| pipe.room() == 0) {
            self.0.push(Pipe::new()?);
        }
        Ok(self.0.last_mut().expect("there is one now"))
    }

    /// Moves each page to the one of `targets` that `choose` names, or lets it go.
    pub fn deal(
        self,
        targets: &mut [&mut Self],
        mut choose: impl FnMut(Page) -> Option<usize>,
    ) -> io::Result<()> {
        for mut pipe in self.0 {
            let mut discarded = Self::default();
            for page in std::mem::take(&mut pipe.pages) {
                let to = choose(page).map_or(&mut discarded, |target| targets[target]).pipe_with_room()?;
                pipe.pass_on(1, to)?;
                to.pages.push(page);
            }
        }
        Ok(())
    }

    /// More references to the pages that lie `within` these, and to some others.
    pub fn duplicate(&self, within: &Range<Page>) -> io::Result<Self> {
        let duplicate = |pipe: &Pipe| {
            let (copy, len) = (Pipe::new()?, pipe.pages.len() * page_size() as usize);
            expect_whole(tee(pipe.reader.get()?, copy.writer.get()?, len, SpliceFlags::NONBLOCK)?, len)?;
            Ok(Pipe { pages: pipe.pages.clone(), ..copy })
        };
        let wanted = self.0.iter().filter(|pipe| pipe.pages.iter().any(|page| within.contains(page)));
        wanted.map(duplicate).collect::<io::Result<_>>().map(Self)
    }

    /// `read` must take exactly one page from the pipe each time.
    pub fn read_each(self, mut read: impl FnMut(Page, &File) -> io::Result<()>) -> io::Result<()> {
        self.0
            .iter()
            .try_for_each(|pipe| pipe.pages.iter().try_for_each(|page| read(*page, &*pipe.reader.get()?)))
    }

    /// Shows what is now in each of the pages that lie `within` these.
    pub fn look(self, within: &Range<Page>, mut show: impl FnMut(Page, &[u8])) -> io::Result<()> {
        let (size, mut bytes) = (page_size() as usize, Vec::new());
        for mut pipe in self.0 {
            let mut discarded = Self::default();
            for run in
                std::mem::take(&mut pipe.pages).chunk_by(|a, b| within.contains(a) == within.contains(b))
            {
                if within.contains(&run[0]) {
                    bytes.resize(run.len() * size, 0);
                    pipe.reader.get()?.read_exact(&mut bytes)?;
                    run.iter().zip(bytes.chunks(size)).for_each(|(page, bytes)| show(*page, bytes));
                } else {
                    pipe.pass_on(run.len(), discarded.pipe_with_room()?)?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
pub mod tests {
    use std::os::unix::fs::FileExt;

    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    /// Each page is filled with its number.
    pub fn numbered(pages: u64) -> File {
        let file = File::from(memfd_create("pages", MemfdFlags::CLOEXEC).unwrap());
        (0..pages).for_each(|page| put(&file, page, 0, &vec![page as u8; page_size() as usize]));
        file
    }

    pub fn put(file: &File, page: Page, at: u64, bytes: &[u8]) {
        file.write_all_at(bytes, page * page_size() + at).unwrap();
    }

    fn first_bytes(references: &References) -> Vec<(Page, u8)> {
        let mut found = Vec::new();
        let all = 0..Page::MAX;
        references.duplicate(&all).unwrap().look(&all, |page, bytes| found.push((page, bytes[0]))).unwrap();
        found
    }

    #[test]
    fn a_reference_shows_later_bytes_and_outlives_its_page() {
        let file = numbered(600);
        let (mut even, mut odd) = (References::default(), References::default());
        let choose = |page| (page != 0).then_some(page as usize % 2);
        References::take(&file, 0..600).unwrap().deal(&mut [&mut even, &mut odd], choose).unwrap();
        put(&file, 2, 0, &[99]);
        file.set_len(4 * page_size()).unwrap();
        assert_eq!(absent(&file, 0..7).unwrap(), [4, 5, 6]);
        assert_eq!(first_bytes(&even)[..2], [(2, 99), (4, 4)]);
        assert_eq!(first_bytes(&odd), Vec::from_iter((1..600).step_by(2).map(|page| (page, page as u8))));
    }
}

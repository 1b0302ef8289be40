//! A lock stays until the kernel's pages have gone. Here the scenario itself plays the kernel.

use std::pin::pin;
use std::sync::Mutex;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, ready};
use shoal_env::Mark;
use shoal_node::{Cached, OuterCache, Reader, Revocation};
use shoal_server::Work;
use shoal_sim::model::Op;

use super::*;

const FAULT: Reader = Reader::Twin { page: 4096, may_store: true };

/// Keeps pages until the scenario lets them go.
#[derive(Clone, Default)]
struct Kernel(Arc<Mutex<Vec<Revocation>>>, Arc<Mutex<Option<Merges>>>);

/// Those that a kernel which watches pages has been asked for. Each lasts until it is dropped.
type Merges = Vec<oneshot::Sender<()>>;

impl OuterCache for Kernel {
    fn revoke(&self, revocation: Revocation) {
        if !matches!(revocation.what(), Cached::Acls(_)) {
            self.0.lock().unwrap().push(revocation);
        }
    }

    fn prune(&self, _: Vec<Ino>) {}

    fn refresh(&self, _: Vec<Ino>) -> BoxFuture<'static, bool> {
        ready(true).boxed()
    }

    fn may_get_late_bytes(&self, _: Ino) -> bool {
        self.1.lock().unwrap().is_some()
    }

    fn merge_late_bytes(&self, _: Ino, _: std::ops::Range<u64>) -> BoxFuture<'static, ()> {
        let (merge, merged) = oneshot::channel();
        self.1.lock().unwrap().as_mut().unwrap().push(merge);
        merged.map(drop).boxed()
    }
}

impl Kernel {
    /// Has `node` map a new file for writing.
    async fn with_file(node: &Client) -> (Self, Ino) {
        let (kernel, ino) = (Self::default(), tagged_file(node, "mapped").await);
        node.sync().await.unwrap();
        node.node.attach_cache(kernel.clone());
        node.node.add_writable(ino);
        (kernel, ino)
    }

    /// And read its page.
    async fn with_page(node: &Client) -> (Self, Ino) {
        let (kernel, ino) = Self::with_file(node).await;
        node.node.read_parts(ino, 0, 4096, FAULT).await.unwrap();
        (kernel, ino)
    }

    /// No page is pinned, so that wait ends at once.
    fn unpin(&self) {
        let is_for_pins = |it: &mut Revocation| matches!(it.what(), Cached::Pins(_));
        let waits = Vec::from_iter(self.0.lock().unwrap().extract_if(.., is_for_pins));
        waits.into_iter().for_each(Revocation::done);
    }

    /// The drops that it has been asked for.
    fn asked(&self) -> Vec<Revocation> {
        self.unpin();
        std::mem::take(&mut *self.0.lock().unwrap())
    }

    fn drop_pages(&self) {
        let asked = self.asked();
        assert!(!asked.is_empty());
        asked.into_iter().for_each(Revocation::done);
    }

    /// Reads a small file's page, and meanwhile drops those that it is asked to. Takes their files out of `kept`.
    async fn fault(&self, node: &Client, ino: Ino, kept: &mut Vec<Ino>) -> Result<(), Error> {
        // A mount does both as the file is opened.
        node.node.add_use(ino, shoal_node::Use::Mapping);
        node.node.add_writable(ino);
        let mut reading = pin!(node.node.read_parts(ino, 0, 4096, FAULT));
        loop {
            if let Ok(read) = node.node.env().timeout(SECOND / 100, &mut reading).await {
                return read.map(|_| kept.push(ino));
            }
            for revocation in self.asked() {
                kept.retain(|kept| !matches!(revocation.what(), Cached::Pages { ino, .. } if ino == *kept));
                revocation.done();
            }
        }
    }
}

#[test]
fn a_node_whose_kernel_keeps_its_pages_keeps_their_lock_and_its_mount() {
    play(0..3, small(), async |cluster, [mapper, writer]| {
        let ((kernel, ino), clock) = (Kernel::with_page(&mapper).await, cluster.outside.env());
        let mut writing = pin!(writer.write(ino, 0, "new".into()));
        assert!(clock.timeout(20 * mapper.node.lease().1, &mut writing).await.is_err());
        kernel.drop_pages();
        cluster.promptly("the write", writing).await.unwrap();
        assert_eq!(mapper.node.failed().now_or_never(), None);
    });
}

#[test]
fn every_write_waits_for_a_node_that_watches_dropped_pages_until_that_ends() {
    play(0..5, small(), async |cluster, [mapper, writer]| {
        let ((kernel, ino), clock) = (Kernel::with_page(&mapper).await, cluster.outside.env());
        *kernel.1.lock().unwrap() = Some(Merges::new());
        let mut reading = pin!(writer.node.read(ino, 0, 6));
        assert!(clock.timeout(SECOND, &mut reading).await.is_err());
        kernel.drop_pages();
        reading.await.unwrap();
        for idle in [SECOND, 3 * mapper.node.settings().lock_idle_time] {
            clock.sleep(idle).await;
            let mut writing = pin!(writer.write(ino, 0, "new".into()));
            assert!(clock.timeout(5 * SECOND, &mut writing).await.is_err());
            *kernel.1.lock().unwrap() = Some(Merges::new());
            cluster.promptly("the write", writing).await.unwrap();
        }
        *kernel.1.lock().unwrap() = None;
        for _ in 0..9 {
            writer.write(ino, 0, "new".into()).await.unwrap();
        }
        assert_eq!(cluster.world.count(Mark::WatchersAsked), 3);
    });
}

/// Its locks have gone, so it must never again answer beside those pages. Once it ends, its warden ends the mount.
#[test]
fn a_fenced_node_whose_kernel_keeps_its_pages_ends() {
    play(0..3, small(), async |cluster, [mapper, writer]| {
        let ((_kernel, ino), clock) = (Kernel::with_page(&mapper).await, cluster.outside.env());
        sever(cluster, mapper.process.machine, cluster.servers());
        writer.write(ino, 0, "new".into()).await.unwrap();
        assert_eq!(mapper.node.failed().now_or_never(), None);
        cluster.world.heal();
        let ending = clock.timeout(8 * writer.node.lease().1, mapper.node.failed());
        let reading = mapper.node.read(ino, 0, 3);
        let (ending, read) = futures::join!(ending, clock.timeout(60 * SECOND, reading));
        assert_eq!(ending.ok(), Some(Error::PagesStuck));
        assert!(matches!(read, Ok(Err(_))), "{read:?}");
    });
}

/// In the kernel's queue it may be ahead of the one that the recall waits for.
#[test]
fn another_files_write_back_passes_the_backlog_while_a_recall_waits() {
    let mut shape = small();
    shape.settings.backlog_runs = 4;
    play(0..3, shape, async |cluster, [mapper, reader]| {
        let other = tagged_file(&mapper, "other").await;
        let ((kernel, ino), clock) = (Kernel::with_page(&mapper).await, cluster.outside.env());
        mapper.node.add_writable(other);
        mapper.node.read_parts(other, 0, 4096, FAULT).await.unwrap();
        cluster.hold(Work::Merging, true);
        while cluster.status().await.unwrap().backlog.pressure < 1.0 {
            tagged_file(&reader, &format!("{:?}", cluster.world.elapsed())).await;
            reader.sync().await.unwrap();
        }
        cluster.world.sleep(SECOND).await;
        let accepted = mapper.node.accept_write_back(other).unwrap();
        let mut writing = pin!(mapper.node.write_back(accepted, 0, "other".into()));
        assert!(clock.timeout(5 * SECOND, &mut writing).await.is_err());

        let mut reading = pin!(reader.node.read(ino, 0, 6));
        assert!(clock.timeout(SECOND, &mut reading).await.is_err());
        cluster.promptly("the write-back", writing).await.unwrap();
        kernel.drop_pages();
        cluster.promptly("the read", reading).await.unwrap();
        cluster.hold(Work::Merging, false);
    });
}

#[test]
fn a_write_back_that_a_recall_waits_for_passes_the_backlog_and_a_late_one_is_refused() {
    let mut shape = small();
    shape.settings.backlog_runs = 4;
    play(0..3, shape, async |cluster, [mapper, reader]| {
        let ((kernel, ino), clock) = (Kernel::with_page(&mapper).await, cluster.outside.env());
        cluster.hold(Work::Merging, true);
        while cluster.status().await.unwrap().backlog.pressure < 1.0 {
            tagged_file(&reader, &format!("{:?}", cluster.world.elapsed())).await;
            reader.sync().await.unwrap();
        }
        cluster.world.sleep(SECOND).await;
        // The same bytes, since the model knows nothing of mappings.
        let accepted = mapper.node.accept_write_back(ino).unwrap();
        let mut writing = pin!(mapper.node.write_back(accepted, 0, "mapped".into()));
        assert!(clock.timeout(5 * SECOND, &mut writing).await.is_err());

        // The kernel is done as soon as it has an answer, which a mount may give early.
        let mut reading = pin!(reader.node.read(ino, 0, 6));
        assert!(clock.timeout(SECOND, &mut reading).await.is_err());
        kernel.drop_pages();
        assert!(clock.timeout(60 * SECOND, &mut reading).await.is_err());
        cluster.promptly("the write-back", writing).await.unwrap();
        cluster.promptly("the read", reading).await.unwrap();
        assert_eq!(mapper.node.accept_write_back(ino).err(), Some(Error::Stale));
        cluster.hold(Work::Merging, false);
    });
}

/// The model knows nothing of mappings, so the stores leave every byte as it was.
#[test]
fn on_a_full_volume_every_store_is_written_back_and_a_hole_is_refused_at_its_fault() {
    play(0..2, Shape { settings: Settings::default(), ..small() }, async |cluster, [mapper, filler]| {
        let (contents, zeros) =
            (Blob::noise(&mut cluster.world.random(), MIB as usize), vec![0; MIB as usize]);
        let (_kernel, ino) = Kernel::with_file(&mapper).await;
        mapper.write(ino, 0, contents.clone()).await.unwrap();
        mapper.call(Op::Resize { ino, size: 8 * MIB }).await.unwrap();
        mapper.sync().await.unwrap();
        for mebibyte in 0..5 {
            mapper.node.read_parts(ino, mebibyte * MIB, MIB as usize, FAULT).await.unwrap();
        }
        let tiny = tagged_file(&mapper, "in its inode").await;
        mapper.node.add_writable(tiny);
        let last = tagged_file(&mapper, "last").await;
        let mut round = 0;
        let mut fill_up = async || {
            for node in [&filler, &mapper] {
                round += 1;
                cluster.judge.model.lock().may_be_full = true;
                while let Ok(ino) = node.create(Ino::ROOT, &hashed(round), FileType::Regular).await {
                    round += 1;
                    if node.write(ino, 0, Blob(vec![7; 64 << 10].into())).await.is_err() {
                        break;
                    }
                }
                cluster.judge.model.lock().may_be_full = false;
            }
        };
        let write_back = async |offset, data| {
            mapper.node.write_back(mapper.node.accept_write_back(ino).unwrap(), offset, data).await.unwrap();
            mapper.sync().await.unwrap();
        };
        fill_up().await;
        assert_eq!(mapper.node.read_parts(ino, 5 * MIB, MIB as usize, FAULT).await, Err(Error::NoSpace));
        // To the last sector.
        cluster.judge.model.lock().may_be_full = true;
        let mut size = 0;
        while mapper.write(last, size, Blob(vec![7; 4096].into())).await.is_ok() {
            size += 4096;
        }
        cluster.judge.model.lock().may_be_full = false;
        mapper.node.read_parts(tiny, 0, 4096, FAULT).await.unwrap();
        // More than the whole reserve, while others take all that they can get.
        for _ in 0..12 {
            write_back(0, contents.0.clone()).await;
            fill_up().await;
        }
        for mebibyte in 1..5 {
            write_back(mebibyte * MIB, zeros.clone().into()).await;
            fill_up().await;
        }
        filler.call(Op::Unlink((Ino::ROOT, hashed(1)))).await.unwrap();
        filler.sync().await.unwrap();
    });
}

/// Half of them are holes, and half hold zeros, which compress. The model knows nothing of the stores, so the files go.
#[test]
fn stores_to_small_files_on_a_full_volume_leave_the_reserve_alone() {
    const BYTES: usize = 1000;
    const FILES: u64 = 24_000;
    // With such a lease the kernel may keep the pages of them all.
    let settings = Settings { inline_data_bytes: 1024, lease: 60 * SECOND, ..Settings::default() };
    play(0..1, Shape { settings, ..small() }, async |cluster, [mapper]| {
        let ((kernel, _), node, mut files) = (Kernel::with_page(&mapper).await, &mapper.node, Vec::new());
        for number in 0..FILES {
            let ino = mapper.create(Ino::ROOT, &hashed(number), FileType::Regular).await.unwrap();
            if number % 2 == 0 {
                mapper.write(ino, 0, Blob(vec![0; BYTES].into())).await.unwrap();
            }
            mapper.call(Op::Resize { ino, size: BYTES as u64 }).await.unwrap();
            files.push(ino);
        }
        let fault = async |ino| kernel.fault(&mapper, ino, &mut Vec::new()).await;
        // These get their pages while there is space.
        let (early, late) = files.split_at(4000);
        for &ino in early {
            fault(ino).await.unwrap();
        }
        let ballast = tagged_file(&mapper, "ballast").await;
        cluster.judge.model.lock().may_be_full = true;
        let mut size = 0;
        for _ in 0..3 {
            while mapper.write(ballast, size, Blob(vec![7; 64 << 10].into())).await.is_ok() {
                size += 64 << 10;
            }
            cluster.outside.env().sleep(10 * SECOND).await;
        }
        cluster.judge.model.lock().may_be_full = false;

        let store = async |ino| {
            let noise = Blob::noise(&mut cluster.world.random(), BYTES).0;
            node.write_back(node.accept_write_back(ino).unwrap(), 0, noise.clone()).await.unwrap();
            assert_eq!(node.read(ino, 0, BYTES).await, Ok(noise));
        };
        for &ino in early {
            store(ino).await;
        }
        let mut refused = 0;
        for &ino in late {
            match fault(ino).await {
                Ok(_) => store(ino).await,
                Err(Error::NoSpace) if refused < 5 => refused += 1,
                Err(Error::NoSpace) => break,
                Err(error) => panic!("{error}"),
            }
        }
        assert_eq!(refused, 5);
        mapper.sync().await.unwrap();
        for number in 0..FILES {
            mapper.call(Op::Unlink((Ino::ROOT, hashed(number)))).await.unwrap();
        }
        mapper.sync().await.unwrap();
        drop(kernel);
    });
}

/// A page that has only been loaded from costs nothing, so the volume has room for metadata until the stores begin.
#[test]
fn so_do_stores_that_come_only_after_every_file_has_been_touched() {
    const BYTES: usize = 1000;
    const FILES: u64 = 12_000;
    let settings = Settings { inline_data_bytes: 1024, lease: 60 * SECOND, ..Settings::default() };
    play(0..1, Shape { settings, ..small() }, async |cluster, [mapper]| {
        let ((kernel, _), node, mut files) = (Kernel::with_page(&mapper).await, &mapper.node, Vec::new());
        for number in 0..FILES {
            let ino = mapper.create(Ino::ROOT, &hashed(number), FileType::Regular).await.unwrap();
            mapper.call(Op::Resize { ino, size: BYTES as u64 }).await.unwrap();
            files.push(ino);
        }
        for round in 0..3 {
            fill(&mapper, &format!("ballast{round}"), &Blob(vec![7; 64 << 10].into())).await;
            cluster.outside.env().sleep(10 * SECOND).await;
        }
        let mut kept = Vec::new();
        for ino in files {
            kernel.fault(&mapper, ino, &mut kept).await.unwrap();
        }
        for ino in kept {
            let noise = Blob::noise(&mut cluster.world.random(), BYTES).0;
            assert_eq!(node.write_back(node.accept_write_back(ino).unwrap(), 0, noise).await, Ok(()));
        }
        mapper.sync().await.unwrap();
        for number in 0..FILES {
            mapper.call(Op::Unlink((Ino::ROOT, hashed(number)))).await.unwrap();
        }
        mapper.sync().await.unwrap();
    });
}

#[test]
fn reading_a_vast_hole_through_a_mapping_takes_little_space() {
    play(0..1, small(), async |cluster, [mapper]| {
        let ((kernel, ino), clock) = (Kernel::with_file(&mapper).await, cluster.outside.env());
        mapper.call(Op::Resize { ino, size: 100 * MIB }).await.unwrap();
        for mebibyte in 0..100 {
            kernel.unpin();
            let mut reading = pin!(mapper.node.read_parts(ino, mebibyte * MIB, MIB as usize, FAULT));
            if let Ok(read) = clock.timeout(SECOND, &mut reading).await {
                read.unwrap();
            } else {
                kernel.drop_pages();
                cluster.promptly("the read", reading).await.unwrap();
            }
        }
        assert!(state(cluster).await.accounts.granted.bytes() < 24 * MIB);
    });
}

//! However a volume is filled, it can be emptied and filled again.
//!
//! Each seed draws what fills a small volume, and what befalls it meanwhile. The model allows "no space" only while it is
//! being filled. `FILL_SEEDS=100..200` runs others.

use futures::future::join_all;
use rand::RngExt;
use rand::seq::SliceRandom;
use shoal_env::Mark;
use shoal_node::{Caller, Existing, Rename};
use shoal_server::Work;
use shoal_sim::model::Op;

use super::*;

type Place = (Ino, String);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Filler {
    LongNames,
    UniqueTags,
    Compressible,
    Noise,
    /// Files with long names go to and fro between directories, which makes the leader's state grow.
    Renames,
    Sectors,
    /// Files with hundreds of long tags.
    ManyTags,
    LargeAttributes,
    Links,
}

/// What makes a story worse.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Twist {
    /// All the nodes fill it so.
    Only(Filler),
    /// Nobody lets merging and compaction go until all is deleted.
    StillHeld,
    /// It is full of tags when its index is found damaged, and there is no room for another.
    IndexDamaged,
    /// Its index was rebuilt while it was being filled, and so is one large segment.
    IndexRebuilt,
    FreeTreeDamaged,
}

#[derive(Debug)]
struct Story {
    /// One for each node.
    fillers: Vec<Filler>,
    /// The free space is in single sectors to begin with.
    is_in_fragments: bool,
    ballast: u64,
    held: Vec<Work>,
    adds_disk: bool,
    failovers: bool,
    deletes_in_order: bool,
}

fn pick<T: Copy>(random: &mut impl RngExt, choices: &[T]) -> T {
    choices[random.random_range(0..choices.len())]
}

impl Story {
    fn draw(random: &mut impl RngExt, twist: Option<Twist>) -> Self {
        use Filler::*;
        let kinds = [LongNames, UniqueTags, UniqueTags, Compressible, Noise, Renames, Sectors];
        let (common, is_mixed) = (pick(random, &kinds), random.random_bool(0.3));
        let nodes = 0..random.random_range(1..=4);
        let mut fillers = Vec::from_iter(nodes.map(|_| if is_mixed { pick(random, &kinds) } else { common }));
        let mut held =
            Vec::from_iter([Work::Merging, Work::Compacting].into_iter().filter(|_| random.random_bool(0.3)));
        match twist {
            Some(Twist::Only(filler)) => fillers.fill(filler),
            Some(Twist::IndexDamaged | Twist::IndexRebuilt) => fillers.fill(UniqueTags),
            Some(Twist::StillHeld) => held = vec![Work::Merging, Work::Compacting],
            _ => {}
        }
        // Or they would never fill it.
        held.extend(fillers.contains(&Renames).then_some(Work::Merging));
        let most_ballast = if twist == Some(Twist::IndexRebuilt) { 12 } else { 40 };
        Self {
            ballast: pick(random, &[25, 35, 40]).min(most_ballast) * MIB,
            is_in_fragments: random.random_bool(0.25) && twist != Some(Twist::IndexRebuilt),
            fillers,
            held,
            adds_disk: random.random_bool(0.2),
            failovers: random.random_bool(0.4),
            deletes_in_order: random.random_bool(0.3),
        }
    }
}

pub fn letters(random: &mut impl RngExt, count: usize) -> String {
    (0..count).map(|_| char::from(random.random_range(b'0'..=b'z'))).collect()
}

/// Goes on until there is no room, and notes the names that it leaves.
async fn work(
    cluster: &Cluster,
    node: &Client,
    filler: Filler,
    dirs: &[Ino],
    names: &mut Vec<Place>,
) -> Result<(), Error> {
    let mut random = cluster.world.random();
    for step in 0.. {
        if step % 200 == 199 {
            node.sync().await?;
            cluster.world.sleep(SECOND / 10).await;
        }
        let dir = pick(&mut random, dirs);
        if filler == Filler::Renames && step >= 100 {
            let (place, to) = (&mut names[step % 100], (dir, letters(&mut random, 250)));
            node.call(Op::Rename { from: place.clone(), to: to.clone(), how: Rename::Replace }).await?;
            *place = to;
            continue;
        }
        let name = if filler == Filler::LongNames { letters(&mut random, 250) } else { format!("{step:08}") };
        let ino = node.create(dir, &name, FileType::Regular).await?;
        names.push((dir, name));
        match filler {
            Filler::LongNames | Filler::Renames => {}
            Filler::UniqueTags => {
                for key in 0..pick(&mut random, &[1, 1, 8]) {
                    node.tag(ino, &format!("k{key}"), &letters(&mut random, 1000)).await?;
                }
            }
            Filler::Compressible => {
                node.write(ino, 0, format!("station {step:08} ").repeat(30).as_str().into()).await?
            }
            Filler::Noise => node.write(ino, 0, Blob::noise(&mut random, 500)).await?,
            Filler::Sectors => node.write(ino, 0, Blob::noise(&mut random, 4096)).await?,
            Filler::ManyTags => {
                for key in 0..pick(&mut random, &[30, 40, 300, 2000]) {
                    node.tag(ino, &format!("k{key}"), &letters(&mut random, 1000)).await?;
                }
            }
            Filler::LargeAttributes => {
                for key in 0..pick(&mut random, &[1, 3, 50]) {
                    let (name, bytes) = (format!("user.{key}"), pick(&mut random, &[2000, 9000, 65536]));
                    let value = Blob::noise(&mut random, bytes);
                    node.call(Op::SetXattr { ino, name, value, existing: Existing::Either }).await?;
                }
            }
            Filler::Links => {
                for _ in 0..20 {
                    let at = (pick(&mut random, dirs), letters(&mut random, 250));
                    node.call(Op::Link { ino, at: at.clone() }).await?;
                    names.push(at);
                }
            }
        }
    }
    unreachable!("the volume fills")
}

/// Kills the leader now and then, for as long as `work` lasts.
async fn under_failovers<T>(cluster: &Arc<Cluster>, story: &Story, work: impl Future<Output = T>) -> T {
    let killing = async {
        for pause in (0..3).filter(|_| story.failovers) {
            cluster.world.sleep(SECOND * (1 + 4 * pause)).await;
            restart(cluster, cluster.leader().await.machine);
        }
        std::future::pending().await
    };
    futures::future::select(Box::pin(work), Box::pin(killing)).await.factor_first().0
}

/// Spoils a block of the index, and has a node come across it.
async fn damage_index(cluster: &Cluster, node: &Client) {
    while cluster.world.count(Mark::IndexFrozen) == 0 {
        let files = state(cluster).await.catalog.files;
        let part = &files.iter().flat_map(|file| file.segments()).last().expect("there are tags").part;
        spoil(cluster, part.root);
        let mut counts =
            node.node.counts(Some(shoal_format::tag::split(&part.last.0).0), Ino::ROOT, Caller::ROOT);
        while let Ok(Some(_)) = counts.next().await {}
        cluster.world.sleep(SECOND).await;
    }
}

pub fn spoil(cluster: &Cluster, ptr: shoal_format::Ptr) {
    let (medium, offset) = (cluster.medium(ptr.addr.disk()), ptr.addr.offset());
    let mut bytes = sector(&medium, offset / SECTOR * SECTOR);
    bytes[(offset % SECTOR) as usize] = 0xa5;
    medium.write(offset / SECTOR * SECTOR, &bytes).unwrap();
    if ptr.has_parity {
        medium.write(ptr.extent().end().offset() - SECTOR, &[0xa5; SECTOR as usize]).unwrap();
    }
}

async fn fill_and_empty(cluster: &Arc<Cluster>, twist: Option<Twist>) {
    let (mut random, mut nodes) = (cluster.world.random(), Vec::new());
    let story = Story::draw(&mut random, twist);
    tracing::warn!("{story:?}, {twist:?}");
    for index in 0..story.fillers.len() {
        let (node, mut dirs) = (cluster.join(index).await.unwrap(), Vec::new());
        for dir in 0..100 {
            dirs.push(node.create(Ino::ROOT, &format!("{index}-{dir}"), FileType::Directory).await.unwrap());
        }
        nodes.push((node, dirs, Vec::new()));
    }
    let (first, piece) = (&nodes[0].0, Blob::noise(&mut random, MIB as usize));
    let ballast = first.create(Ino::ROOT, "ballast", FileType::Regular).await.unwrap();
    for offset in (0..story.ballast).step_by(MIB as usize) {
        first.write(ballast, offset, piece.clone()).await.unwrap();
    }
    if story.adds_disk {
        cluster.add_disk(cluster.new_store(64 * MIB)).await.unwrap();
        for offset in (0..58 * MIB).step_by(MIB as usize) {
            first.write(ballast, story.ballast + offset, piece.clone()).await.unwrap();
        }
    }
    if story.is_in_fragments {
        fragments::leave_single_sectors(cluster, first).await;
    }

    if twist == Some(Twist::IndexRebuilt) {
        let (node, dirs, names) = &mut nodes[0];
        for number in 0..3000 {
            let (dir, name) = (pick(&mut random, dirs), format!("early{number}"));
            let ino = node.create(dir, &name, FileType::Regular).await.unwrap();
            node.tag(ino, "k0", &letters(&mut random, 1000)).await.unwrap();
            names.push((dir, name));
        }
        node.sync().await.unwrap();
        drained(cluster).await;
        damage_index(cluster, node).await;
        cluster.until("rebuilt", |_| cluster.world.count(Mark::IndexRebuilt) > 0).await;
    }

    story.held.iter().for_each(|work| cluster.hold(*work, true));
    cluster.judge.model.lock().may_be_full = true;
    let fillers = nodes.iter_mut().zip(&story.fillers).map(|((node, dirs, names), filler)| async {
        assert_eq!(work(cluster, node, *filler, dirs, names).await, Err(Error::NoSpace));
        cluster.promptly("a sync on a full volume", node.sync()).await.unwrap();
    });
    under_failovers(cluster, &story, join_all(fillers)).await;
    cluster.judge.model.lock().may_be_full = false;
    story.held.iter().for_each(|work| cluster.hold(*work, twist == Some(Twist::StillHeld)));
    if let Some(Twist::IndexDamaged | Twist::FreeTreeDamaged) = twist {
        cluster.world.sleep(30 * SECOND).await;
        match state(cluster).await.accounts.free_root {
            _ if twist == Some(Twist::IndexDamaged) => damage_index(cluster, &nodes[0].0).await,
            root => {
                root.inspect(|root| spoil(cluster, *root));
                restart(cluster, cluster.leader().await.machine);
            }
        }
    }
    tracing::warn!("it is full, with {} files", nodes.iter().map(|node| node.2.len()).sum::<usize>());

    // By new nodes, which have no space in hand. The large files go last, since they would make it easy.
    let mut names = Vec::from_iter(nodes.iter().flat_map(|(.., names)| names.clone()));
    if !story.deletes_in_order {
        names.shuffle(&mut random);
    }
    let deleters = [cluster.join(10).await.unwrap(), cluster.join(11).await.unwrap()];
    let deleting = deleters.iter().enumerate().map(async |(half, node)| {
        for place in names.iter().filter(|(dir, _)| dir.0 as usize % 2 == half) {
            cluster.promptly("deleting", node.call(Op::Unlink(place.clone()))).await.unwrap();
        }
        cluster.promptly("a sync of deletions", node.sync()).await.unwrap();
    });
    under_failovers(cluster, &story, join_all(deleting)).await;
    for name in ["ballast"].into_iter().chain(story.is_in_fragments.then_some("even")) {
        deleters[0].call(Op::Unlink((Ino::ROOT, name.into()))).await.unwrap();
    }
    story.held.iter().for_each(|work| cluster.hold(*work, false));
    for (node, ..) in &nodes {
        node.leave().await.unwrap();
    }
    cluster.world.sleep(30 * SECOND).await;

    let (total, held) = (drained(cluster).await.total_bytes, fill(&deleters[0], "again", &piece).await);
    assert!(held > total / 4 * 3, "the emptied volume holds {held} bytes of {total}");
    cluster
        .processes()
        .iter()
        .filter(|it| matches!(it.machine, Machine::Node(_)))
        .for_each(|it| it.strike(Blow::Kill));
    cluster.audit().await;
}

fn run(seed: u64, twist: Option<Twist>) -> Outcome {
    let mut settings = Settings::default();
    match seed % 8 {
        5 => settings.page_bytes = 1024,
        6 => (settings.pool_bytes, settings.pool_extents, settings.journal_bytes) = (0, 64, 0),
        7 => settings.shard_bytes = MIB,
        _ => {}
    }
    Cluster::run(seed, Shape { settings, servers: 2, ..small() }, async |cluster| {
        fill_and_empty(cluster, twist).await
    })
}

pub fn seeds_from(variable: &str, usual: &str) -> Range<u64> {
    let seeds = std::env::var(variable).unwrap_or(usual.into());
    let (from, to) = seeds.split_once("..").expect("a range");
    from.parse().unwrap()..to.parse().unwrap()
}

/// A seed takes many seconds, so they run a few at a time, and with no limit on the wall's clock.
fn run_seeds(usual: &str, twist: fn(u64) -> Option<Twist>) {
    const THREADS: usize = 6;
    shoal_sim::show_logs("off");
    let seeds = seeds_from("FILL_SEEDS", usual);
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let seeds = seeds.clone().skip(first).step_by(THREADS);
            scope.spawn(|| {
                seeds.for_each(|seed| assert_eq!(run(seed, twist(seed)).failure, None, "under seed {seed}"))
            });
        }
    });
}

#[test]
fn a_volume_that_was_filled_in_any_way_can_be_emptied_and_filled_again() {
    run_seeds("0..24", |_| None);
}

#[test]
fn a_volume_can_be_emptied_whatever_its_files_and_under_holds_and_damage() {
    use {Filler::*, Twist::*};
    const TWISTS: [Twist; 7] = [
        Only(ManyTags),
        Only(LargeAttributes),
        Only(Links),
        StillHeld,
        IndexDamaged,
        IndexRebuilt,
        FreeTreeDamaged,
    ];
    run_seeds("0..7", |seed| Some(TWISTS[seed as usize % TWISTS.len()]));
}

/// Each keeps what it was granted out of the reserve, and its deletion frees nothing.
#[test]
fn a_hundred_nodes_can_each_delete_a_file_on_the_smallest_volume() {
    const NODES: usize = 100;
    play(0..1, Shape { settings: Settings::default(), ..small() }, async |cluster, [first]| {
        for index in 0..NODES {
            first.create(Ino::ROOT, &format!("f{index}"), FileType::Regular).await.unwrap();
        }
        fill(&first, "ballast", &Blob::noise(&mut cluster.world.random(), 1 << 18)).await;
        let mut nodes = Vec::new();
        for index in 0..NODES {
            nodes.push(cluster.join(100 + index).await.unwrap());
        }
        for (index, node) in nodes.iter().enumerate() {
            node.call(Op::Unlink((Ino::ROOT, format!("f{index}")))).await.unwrap();
            node.sync().await.unwrap();
        }
    });
}

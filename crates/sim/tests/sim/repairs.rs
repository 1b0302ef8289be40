//! Any few pages are lost, and the volume is repaired beside a writer, while the repair and the leader are killed.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use shoal_disk::Caching;
use shoal_env::Mark;
use shoal_format::Ptr;
use shoal_format::key::range;
use shoal_format::page::Page;
use shoal_format::settings::Deferral;
use shoal_format::wire::Order;
use shoal_node::{
    Existing, Fate, Finding, LimitChange, New, Node, Query, Rename, Repair, Result, SetAttr, Subject,
};
use shoal_server::Work;

use super::*;
use crate::filling::spoil;

#[derive(Debug, Clone, PartialEq)]
struct Seen {
    ino: Ino,
    is_dir: bool,
    mode: u16,
    data: Vec<u8>,
    xattrs: BTreeMap<Vec<u8>, Vec<u8>>,
}

/// By path, all that can be read; and whether that is everything.
async fn picture(node: &Node) -> (BTreeMap<String, Seen>, bool) {
    let (mut all, mut pending, mut is_whole) = (BTreeMap::new(), vec![(String::new(), Ino::ROOT)], true);
    while let Some((path, ino)) = pending.pop() {
        let looking = async {
            let (attr, mut xattrs) = (node.stat(ino).await?, BTreeMap::new());
            for name in node.list_xattrs(ino).await? {
                xattrs.insert(name.clone(), node.get_xattr(ino, &name).await?);
            }
            let (is_dir, mut data) = (attr.file_type == FileType::Directory, Vec::new());
            if is_dir {
                let mut after = None::<Vec<u8>>;
                while let names = node.read_dir(ino, after.as_deref(), 100).await?
                    && !names.is_empty()
                {
                    for (name, entry) in names {
                        pending.push((format!("{path}/{}", name.escape_ascii()), entry.ino));
                        after = Some(name.to_vec());
                    }
                }
            } else {
                data = node.read(ino, 0, MIB as usize).await?.into();
            }
            all.insert(path, Seen { ino, is_dir, mode: attr.mode, data, xattrs });
            Result::<()>::Ok(())
        };
        is_whole &= looking.await.is_ok();
    }
    (all, is_whole)
}

/// Random changes of every kind. Those that make no sense just fail.
async fn stir(node: &Node, count: u64) {
    let random = |below: usize| node.env().random() as usize % below;
    let seen = picture(node).await.0;
    let mut dirs = Vec::from_iter(seen.values().filter(|it| it.is_dir).map(|it| it.ino));
    let named = seen.iter().filter_map(|(path, it)| path.rsplit_once('/').zip(Some(it.ino)));
    let mut names = Vec::from_iter(named.map(|((dir, name), ino)| (seen[dir].ino, name.to_owned(), ino)));
    for _ in 0..count {
        let (dir, new) = (dirs[random(dirs.len())], hashed(node.env().random()));
        let (old_dir, old, ino) = names.get(random(names.len() + 1)).cloned().unwrap_or_default();
        let (name, data) = (new.as_bytes(), new.repeat([1, 1, 300, 600][random(4)]).into_bytes());
        let changing = async {
            match random(16) {
                0..2 => {
                    dirs.push(node.create(dir, name, New::directory(0o755)).await?.ino);
                    names.push((dir, new.clone(), dirs[dirs.len() - 1]));
                }
                2..7 => {
                    let ino = node.create(dir, name, New::file(0o644)).await?.ino;
                    names.push((dir, new.clone(), ino));
                    node.write(ino, 0, &data).await?;
                    node.set_tag(ino, b"a", b"x").await?;
                }
                7..9 => node.write(ino, [0, 0, 5000, 300_000][random(4)], &data).await?,
                9 => node.set_tag(ino, b"a", [b"x", b"y"][random(2)]).await?,
                10 => node.set_xattr(ino, b"user.long", &data, Existing::Either).await?,
                11 => {
                    let set =
                        SetAttr { mode: Some(0o600), size: Some(random(6000) as u64), ..SetAttr::default() };
                    node.set_attr(ino, set).await?;
                }
                12 => {
                    node.link(ino, dir, name).await?;
                    names.push((dir, new.clone(), ino));
                }
                13 => {
                    node.rename(old_dir, old.as_bytes(), dir, name, Rename::Replace).await?;
                    names.push((dir, new.clone(), ino));
                }
                14 => node.unlink(old_dir, old.as_bytes()).await?,
                _ => node.rmdir(old_dir, old.as_bytes()).await?,
            }
            Result::<()>::Ok(())
        };
        let _ = changing.await;
    }
    node.sync().await.unwrap();
}

async fn on<T, F>(client: &Client, work: impl FnOnce(Node) -> F) -> Option<T>
where
    T: Send + 'static,
    F: Future<Output = T> + Send + 'static,
{
    client.process.run(work(client.node.clone())).await
}

/// Mostly a leaf.
async fn some_page(cluster: &Cluster, mut ptr: Ptr) -> Ptr {
    let env = cluster.outside.env();
    let volume = Volume::open(&cluster.devices(&env), Access::Observer, 0).await.unwrap();
    loop {
        let page = Page::decode(volume.read_block(ptr, Caching::Skip).await.unwrap()).unwrap();
        if page.level() == 0 || env.random().is_multiple_of(8) {
            return ptr;
        }
        let (skipped, mut reader) = (env.random() as usize % page.count(), page.read().unwrap());
        (0..skipped).for_each(|_| reader.advance().unwrap());
        ptr = reader.child().unwrap();
    }
}

/// Gives the files as they were just before.
async fn fill_and_damage(cluster: &Arc<Cluster>, seed: u64) -> BTreeMap<String, Seen> {
    let client = cluster.join(0).await.unwrap();
    on(&client, async move |node| {
        stir(&node, 150).await;
        node.create_snapshot("old").await.unwrap();
        let change = LimitChange { files: Some(Some(1 << 20)), bytes: None };
        let dirs =
            Vec::from_iter(picture(&node).await.0.into_values().filter(|it| it.is_dir && seed % 3 == 1));
        for dir in dirs.into_iter().skip(1).step_by(5) {
            node.change_quota(Subject::Tree(dir.ino), change).await.unwrap();
        }
    })
    .await;
    drained(cluster).await;
    on(&client, async |node| stir(&node, 30).await).await;
    drained(cluster).await;
    cluster.hold(Work::Merging, true);
    let before = on(&client, async |node| {
        stir(&node, 30).await;
        stir(&node, 30).await;
        let before = picture(&node).await.0;
        node.leave().await.unwrap();
        before
    });
    let before = before.await.unwrap();
    cluster.world.sleep(5 * SECOND).await;

    let (catalog, mut pages) = (state(cluster).await.catalog, Vec::new());
    let trees =
        catalog.main.shards.iter().flat_map(|it| [it.root, it.root, it.root, it.middle.map(|it| it.root)]);
    let roots = Vec::from_iter(trees.flatten().chain(catalog.runs.iter().map(|(_, run)| run.root)));
    for _ in 0..[1, 2, 3, 12][seed as usize % 4] {
        pages.push(some_page(cluster, roots[cluster.outside.env().random() as usize % roots.len()]).await);
    }
    pages.into_iter().for_each(|page| spoil(cluster, page));
    cluster.medium(0).flush().unwrap();
    cluster.servers().for_each(|server| restart(cluster, server));
    cluster.hold(Work::Merging, false);
    before
}

/// Gives all that any attempt listed.
async fn repair_under_faults(cluster: &Arc<Cluster>, seed: u64) -> BTreeSet<Finding> {
    let mut listed = BTreeSet::new();
    for attempt in (0..seed % 3 + 1).rev() {
        let client = cluster.join(1).await.unwrap();
        let plan = on(&client, async |node| Repair::begin(&node).await.unwrap().plan().await.unwrap())
            .await
            .unwrap();
        let planned = plan.findings.clone();
        listed.extend(planned.clone());
        let repairing = on(&client, async |node| {
            let done = Repair::begin(&node).await?.carry_out(plan).await?;
            node.leave().await.map(|()| done)
        });
        let striking = async {
            cluster.world.sleep(Duration::from_millis(cluster.outside.env().random() % 1200)).await;
            if attempt > 0 {
                client.process.strike(Blow::Kill);
            }
            if seed % 2 == 1 {
                restart(cluster, cluster.leader().await.machine);
            }
        };
        if let (Some(done), ()) = futures::join!(repairing, striking) {
            assert_eq!(done.unwrap().findings, planned);
        }
        client.process.strike(Blow::Kill);
        cluster.world.sleep(10 * SECOND).await;
    }
    listed
}

async fn lose_and_repair(cluster: &Arc<Cluster>, seed: u64) -> BTreeSet<Finding> {
    let before = fill_and_damage(cluster, seed).await;
    on(&cluster.join(3).await.unwrap(), async |node| {
        Repair::begin(&node).await.unwrap().plan().await.unwrap();
        node.leave().await.unwrap();
    })
    .await;
    if seed % 5 == 4 {
        cluster.order(Order::GiveUp(cluster.status().await.unwrap().damage)).await.unwrap();
    }
    cluster.world.sleep(5 * SECOND).await;
    let (main, client) = (state(cluster).await.catalog.main, cluster.join(2).await.unwrap());
    let snapshot = async |node: Node| {
        picture(&node.open_snapshot(node.find_snapshot("old").await.unwrap()).await.unwrap()).await
    };
    let in_snapshot = on(&client, snapshot).await.unwrap();

    let is_current = |now: &BTreeMap<String, Seen>| {
        for (path, it) in
            now.iter().filter(|(path, _)| !path.starts_with("/lost+found") && !path.contains("/new"))
        {
            let was = before.get(path).unwrap_or_else(|| panic!("{path} has come back"));
            assert!(it == was || it.is_dir && it.mode == 0o700 && it.ino == was.ino, "{path} is out of date");
        }
    };
    let (is_done, mut written) = (Cell::new(false), Vec::new());
    let using = async {
        for (turn, dir) in
            before.values().filter(|it| it.is_dir).cycle().enumerate().take_while(|_| !is_done.get())
        {
            let (dir, name) = (dir.ino, format!("new{turn}"));
            let writing = on(&client, async move |node| {
                let ino = node.create(dir, name.as_bytes(), New::directory(0o755)).await?.ino;
                let ino = node.create(ino, b"file", New::file(0o644)).await?.ino;
                node.write(ino, 0, &[7; 9000]).await?;
                node.set_tag(ino, b"a", b"x").await?;
                node.sync().await.map(|()| ino)
            });
            written.extend(writing.await.unwrap());
            if turn % 8 == 0 {
                is_current(&on(&client, async |node| picture(&node).await.0).await.unwrap());
            }
            cluster.world.sleep(SECOND / 4).await;
        }
    };
    let repairing = async { (repair_under_faults(cluster, seed).await, is_done.set(true)).0 };
    let (listed, ()) = futures::join!(repairing, using);

    let (after, is_whole) = on(&client, async |node| picture(&node).await).await.unwrap();
    assert_eq!([Mark::Unbalanced, Mark::DoubleFreeRefused].map(|mark| cluster.world.count(mark)), [0, 0]);
    assert!(is_whole && cluster.status().await.unwrap().damage.is_empty());
    is_current(&after);
    let by_ino = BTreeMap::from_iter(after.values().map(|it| (it.ino, it)));
    assert!(written.iter().all(|ino| by_ino[ino].data == [7; 9000]));
    let is_listed = |ino, fates: &[Fate]| listed.iter().any(|it| it.ino == ino && fates.contains(&it.fate));
    for (path, it) in &before {
        if main.can_read(&range::body(it.ino)) {
            assert!(by_ino.get(&it.ino) == Some(&it), "{path} wasn't damaged, and is lost");
        }
        let mut above = path.match_indices('/').map(|(end, _)| before[&path[..end]].ino);
        let is_told = is_listed(it.ino, &[Fate::Lost, Fate::Moved, Fate::Reset])
            || above.any(|dir| is_listed(dir, &[Fate::Lost, Fate::Moved, Fate::Incomplete]));
        assert!(after.get(path) == Some(it) || is_told, "nothing was said of {path}");
    }
    for it in listed.iter().filter(|it| it.fate == Fate::Moved) {
        let path = format!("/{}/{}", it.found_in.0.as_ref().unwrap(), it.found_as.as_ref().unwrap());
        let now = after.iter().find(|(_, seen)| seen.ino == it.ino).map(|(path, _)| path);
        assert!(now == Some(&path), "under seed {seed}, {it}, but it is at {now:?}");
    }
    let searching = on(&client, async |node| {
        let (mut search, mut found) = (node.search(Query::tags(vec![tag("a=x")])), Vec::new());
        while let Some(hits) = search.next().await.unwrap() {
            found.extend(hits.into_iter().map(|hit| hit.ino));
        }
        found
    });
    let tagged = by_ino.values().filter(|it| it.xattrs.get(&b"user.tag.a"[..]).is_some_and(|it| it == b"x"));
    assert_eq!(searching.await.unwrap(), Vec::from_iter(tagged.map(|it| it.ino)));

    cluster.world.sleep(40 * SECOND).await;
    assert!(on(&client, snapshot).await.unwrap() == in_snapshot, "the snapshot has lost something");
    on(&client, async |node| node.delete_snapshot("old").await.unwrap()).await;
    cluster.world.sleep(20 * SECOND).await;
    let env = cluster.outside.env();
    assert_eq!(shoal_check::check(&env, &cluster.devices(&env)).await.unwrap().problems, []);
    assert!(state(cluster).await.features.totals().unwrap().are_exact);
    listed
}

#[test]
fn whatever_pages_are_lost_nothing_stale_comes_back_and_the_check_is_clean() {
    shoal_sim::show_logs("off");
    let mut fates = BTreeSet::new();
    let batch = std::env::var("SHOAL_SEED").map_or(1, |seed| seed.parse::<u64>().unwrap() % (1 << 32));
    for seed in batch * 24..(batch + 1) * 24 {
        let settings = Settings {
            page_bytes: 512,
            shard_bytes: 16 << 10,
            deferral: Deferral::Always,
            ..small().settings
        };
        let mut has_ended = false;
        let outcome =
            Cluster::run(seed, Shape { settings, disk_bytes: 256 * MIB, ..small() }, async |cluster| {
                fates.extend(lose_and_repair(cluster, seed).await.iter().map(|it| it.fate));
                has_ended = true;
            });
        // That is a bug in any other run, and hides other failures.
        let failure = outcome.failure.filter(|failure| failure != "DamageFound happened");
        assert_eq!((has_ended, failure), (true, None), "under seed {seed}");
    }
    assert_eq!(
        Vec::from_iter(fates),
        [Fate::Lost, Fate::Moved, Fate::Reset, Fate::Incomplete, Fate::Restored]
    );
}

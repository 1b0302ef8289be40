//! Brings a directory from any state to a running cluster: empty, half formatted, stopped, crashed
//! or partly running.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use shoal_env::Keys;
use shoal_format::limits::{MIN_DISK_SIZE, SECTOR};
use shoal_format::witness::{Claim, ClaimKind};
use shoal_format::{DiskAddr, Settings};

use crate::manifest::{KEYS, MAX_PER_ROLE, Manifest, Name, Options, Role, Site, Watch};
use crate::opening::{Opening, removed_disks};
use crate::pid_file::Sighting;
use crate::start::{OUTAGE_PATIENCE, PATIENCE};
use crate::{Bar, Cluster, Life, in_parallel, open_lock, trust, wait_until};

#[derive(Debug, Clone)]
pub struct Plan {
    /// The `shoal` binary. By default, the running program.
    pub program: PathBuf,
    pub nodes: usize,
    pub servers: usize,
    /// For a new volume; an old one keeps its own.
    pub stores: usize,
    /// Likewise. Of all the stores together.
    pub size: u64,
    /// Likewise. Disks that somebody else runs, such as `rbd:POOL/IMAGE`, in place of any stores.
    /// For an old volume with stores of its own: the disks that were added to it.
    pub outside: Vec<String>,
    /// For an old volume that isn't running.
    pub claim: Option<Claim>,
    /// The named copy that the disks are. That is remembered, as is one that `claim` makes.
    pub copy: Option<String>,
    pub tls: bool,
    /// Whether killing a store loses what it hadn't flushed.
    pub power_loss: bool,
    /// Whether each process runs in a group of its own, by which a firewall can know it. It takes root.
    pub own_groups: bool,
    /// As for `shoal mount`.
    pub only_fsync_saves: bool,
    /// Whether each store has a standby.
    pub standby_stores: bool,
    /// Each `name=value`.
    pub settings: Vec<String>,
    pub watch: Watch,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            program: std::env::current_exe().unwrap_or_else(|_| "shoal".into()),
            nodes: 1,
            servers: 3,
            stores: 1,
            size: 2 << 50,
            outside: Vec::new(),
            claim: None,
            copy: None,
            tls: true,
            power_loss: false,
            own_groups: false,
            only_fsync_saves: false,
            standby_stores: false,
            settings: Vec::new(),
            watch: Watch::default(),
        }
    }
}

impl Plan {
    fn disk_size(&self) -> u64 {
        self.size / self.stores as u64 / SECTOR * SECTOR
    }

    fn validate(&self) -> Result<()> {
        for (count, what) in [(self.stores, "stores"), (self.servers, "servers")] {
            ensure!((1..=MAX_PER_ROLE).contains(&count), "a cluster has 1 to {MAX_PER_ROLE} {what}");
        }
        let sizes = MIN_DISK_SIZE..=DiskAddr::MAX_DISK_SIZE;
        ensure!(
            sizes.contains(&self.disk_size()),
            "the size must come to between 64 MiB and 2 PiB for each store"
        );
        let mut settings = Settings::default();
        self.settings.iter().try_for_each(|assignment| settings.set(assignment))?;
        if self.nodes > 0 {
            crate::mounts::ensure_fuse()?;
        }
        Ok(())
    }

    fn options(&self) -> Options {
        Options {
            tls: self.tls,
            power_loss: self.power_loss,
            own_groups: self.own_groups,
            only_fsync_saves: self.only_fsync_saves,
            standby_stores: self.standby_stores,
            settings: self.settings.clone(),
        }
    }
}

impl Cluster {
    /// Returns when every process is ready. Formats `dir` only if it is empty or absent. If it fails
    /// on a cluster that wasn't running, it leaves nothing running. It also fails, with the cluster up, if a node
    /// that the plan has no place for couldn't save its changes.
    pub fn up(dir: &Path, plan: &Plan) -> Result<Self> {
        plan.validate()?;
        let dir = trust::own_directory(dir)?;
        ensure!(
            plan.claim.is_none() && plan.copy.is_none()
                || Manifest::load(&dir)?.is_some_and(|old| old.formatted),
            "there is no volume in {} to claim, or to be a copy",
            dir.display()
        );
        let made = crate::dirs().recursive(true).create(&dir);
        made.with_context(|| format!("can't use {} as a directory", dir.display()))?;
        // Another user may have been quicker to make it.
        let dir = trust::own_directory(&dir)?;
        let shown = dir.display();
        ensure!(
            Manifest::may_use(&dir)?,
            "{shown} is not empty and holds no cluster; name another directory"
        );
        let lock = open_lock(&dir)?;
        lock.lock()?;

        let old = Manifest::load(&dir)?.map(|old| Self::new(dir.clone(), old)).transpose()?;
        let mut spare_nodes = old.as_ref().map_or_else(Vec::new, |old| old.live_nodes(plan.nodes));
        let (manifest, was_running) = Self::make_way(&dir, old.as_ref(), plan)?;
        ensure!(
            manifest.stores > 0 || !plan.standby_stores,
            "the cluster has no stores of its own to give standbys to"
        );
        spare_nodes.retain(|&name| !old.as_ref().is_some_and(|old| old.has_saved_silently(name)));
        let proven = old.as_ref().filter(|old| old.manifest.site == manifest.site);
        let proven = proven.map_or_else(Vec::new, |old| old.manifest.added.clone());
        let mut cluster = Self::new(dir, manifest)?;
        let launched = cluster.launch(plan, proven, old.as_ref().map(|old| &old.manifest));
        if launched.is_err() && !was_running {
            let _ = cluster.stop_all();
        }
        let done = match &launched {
            Ok(()) => "the cluster is up".into(),
            Err(why) => format!("the cluster isn't up ({why:#}): spare nodes are stopped"),
        };
        cluster.report_losses(&done, &spare_nodes).and(launched).map(|()| cluster)
    }

    /// Stops whatever the plan has no place for. Gives the new manifest, and whether anything still runs.
    fn make_way(dir: &Path, old: Option<&Self>, plan: &Plan) -> Result<(Manifest, bool)> {
        let new = if plan.outside.is_empty() { (plan.stores, Vec::new()) } else { (0, plan.outside.clone()) };
        let manifest = |formatted, (stores, outside), site| {
            // The processes run in `/`.
            let program = plan.program.canonicalize().unwrap_or_else(|_| plan.program.clone());
            let (servers, nodes, options) = (plan.servers, plan.nodes, plan.options());
            let added = if stores > 0 { plan.outside.clone() } else { Vec::new() };
            Manifest {
                formatted,
                program,
                stores,
                removed: Default::default(),
                outside,
                added,
                copy: None,
                has_moved: false,
                servers,
                nodes,
                watch: plan.watch,
                options,
                site,
            }
        };
        let Some(old) = old else {
            return Ok((manifest(false, new, Site::choose(dir, None)?), false));
        };
        let Manifest { formatted, stores, outside, site, .. } = old.manifest.clone();
        if !formatted {
            old.stop_all()?;
            match fs::remove_dir_all(dir.join("store")) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    bail!("can't remove a half-made volume: {error}")
                }
                _ => return Ok((manifest(false, new, Site::choose(dir, None)?), false)),
            }
        }

        let kind = plan.claim.as_ref().map(|claim| &claim.kind);
        let names_its_own = plan.outside.is_empty() || plan.outside == outside;
        ensure!(
            stores > 0 || names_its_own || kind.is_some(),
            "the volume in {} is on other disks; name none, or another directory",
            dir.display()
        );
        let running = old.is_running();
        ensure!(!running || kind.is_none(), "the cluster is running; a claim needs `shoal down` first");
        // What an earlier release recorded is as true of a snapshot. Naming the added disks, as it asked, still settles that.
        let may_be_a_snapshot = site.is_of_earlier_release() && stores > 0 && plan.outside.is_empty();
        let has_moved = old.manifest.has_moved || !running && (may_be_a_snapshot || !site.is_of(dir)?);
        ensure!(
            stores > 0 || !(has_moved && names_its_own && matches!(kind, Some(ClaimKind::Copy(_)))),
            "the disks that {} lists are its original's; name their copies with --store",
            dir.display()
        );
        if has_moved
            && stores > 0
            && matches!(kind, None | Some(ClaimKind::Copy(_)))
            && let Some(link) = crate::find_link(&dir.join("store"))?
        {
            bail!(
                "the cluster may have been copied or moved, and {} is a link. \
                 If it is the original, give --claim latest. Make a copy with `cp -aL --sparse=always`",
                link.display()
            );
        }
        if site.is_copied_to(dir)
            && matches!(kind, None | Some(ClaimKind::Copy(_)))
            && let Some(disk) = (0..stores)
                .map(|n| old.disk(n))
                .find(|it| crate::Original::at(it).is_some() || site.shares(dir, it))
        {
            bail!(
                "the cluster was copied, but {} is still its original's disk. \
                 If this is the original, give --claim latest. Otherwise copy the disk too",
                disk.display()
            );
        }
        let outside = if stores > 0 || names_its_own { outside } else { plan.outside.clone() };
        let copy = match kind {
            Some(ClaimKind::Restore) => plan.copy.clone(),
            Some(ClaimKind::Copy(copy)) => Some(copy.name.clone()),
            _ => plan.copy.clone().or(old.manifest.copy.clone()),
        };
        let names_others = stores > 0 && !plan.outside.is_empty() && plan.outside != old.manifest.added;
        if running && (old.manifest.options != plan.options() || names_others || copy != old.manifest.copy) {
            bail!("the cluster is running with other options; repeat those, or `shoal down` first");
        }
        if let Some(name) = old
            .manifest
            .named(Role::Store)
            .map(|name| old.holder(name))
            .find(|&name| old.sight(name).life == Life::Paused)
        {
            bail!("{name} is paused; resume it, or `shoal down` first");
        }
        old.stop_nodes(plan.nodes)?;
        old.stop(old.manifest.named(Role::Server).skip(plan.servers))?;
        if !running {
            old.manifest.names().try_for_each(|name| old.await_death(name))?;
        }
        let site = if running { site } else { Site::choose(dir, Some(site))? };
        let mut new = Manifest { copy, has_moved, ..manifest(true, (stores, outside), site) };
        new.removed.clone_from(&old.manifest.removed);
        // A backup may be from before a removal.
        new.removed.retain(|index| {
            !(kind.is_some_and(ClaimKind::overrules)
                && old.disk(*index).read_dir().is_ok_and(|mut it| it.next().is_some()))
        });
        if new.added.is_empty() && new.site == old.manifest.site {
            new.added = old.manifest.added.clone();
        }
        Ok((new, running))
    }

    /// Stops the store of a disk that has been removed from the volume, for good, if it is one of the cluster's own.
    pub fn drop_store(dir: &Path, index: usize) -> Result<()> {
        let lock = crate::open_lock(&Self::open(dir)?.dir)?;
        lock.lock()?;
        Self::open(dir)?.forget_store(index)
    }

    fn forget_store(&mut self, index: usize) -> Result<()> {
        if index >= self.manifest.stores {
            return Ok(());
        }
        self.stop_stores(|name| name.index == index)?;
        self.manifest.removed.insert(index);
        self.record(&self.manifest)?;
        self.save_prometheus()
    }

    fn record(&self, manifest: &Manifest) -> Result<()> {
        manifest.save(&self.dir)?;
        manifest.save_config(&self.config_path())
    }

    /// `proven` are the names of added disks that an earlier start has checked. Later starts use what is recorded,
    /// so new names take their place only once they too have been checked.
    /// So do a copy's name and other disks, which `old` has.
    fn launch(&mut self, plan: &Plan, proven: Vec<String>, old: Option<&Manifest>) -> Result<()> {
        let mut trusted = Manifest { added: proven, ..self.manifest.clone() };
        if let Some(old) = old.filter(|old| old.formatted) {
            (trusted.copy, trusted.outside) = (old.copy.clone(), old.outside.clone());
        }
        trusted.save(&self.dir)?;
        self.manifest.save_config(&self.config_path())?;
        let opened = self.open_volume(plan, &mut trusted);
        self.manifest.has_moved &= opened.is_err();
        self.record(if opened.is_ok() { &self.manifest } else { &trusted })?;
        opened?;
        self.await_all(Role::Server)?;
        self.await_leader()?;
        if old.is_some_and(|old| old.removed != self.manifest.removed) {
            removed_disks(self)?.into_iter().try_for_each(|index| self.forget_store(index))?;
        }
        self.start_all(Role::Node, &[])?;
        self.await_all(Role::Node)
    }

    /// Starts the stores and the servers.
    fn open_volume(&mut self, plan: &Plan, trusted: &mut Manifest) -> Result<()> {
        self.save_prometheus()?;
        for part in ["log", "mnt", "run", "store"] {
            crate::dirs().recursive(true).create(self.dir.join(part))?;
        }
        if plan.tls {
            match Keys::generate(&self.dir.join(KEYS)) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error.into()),
                _ => {}
            }
        }

        // Without a size a store makes no disk, so one that has gone missing is never served empty.
        let size = (!self.manifest.formatted).then(|| format!("--size={}", plan.disk_size()));
        self.start_all(Role::Store, size.as_slice())?;
        self.await_all(Role::Store)?;
        self.start_all(Role::StandbyStore, &[])?;
        self.await_all(Role::StandbyStore)?;
        if !self.manifest.formatted {
            self.access.mkfs()?;
            (self.manifest.formatted, trusted.formatted) = (true, true);
            trusted.save(&self.dir)?;
        }
        let opening = Opening::begin(self, plan.claim.clone())?;

        // The terms in their pid files serve only to tell a deposed leader. After a restore they are ahead of the disk's.
        let files = std::fs::read_dir(self.dir.join("run")).into_iter().flatten().flatten();
        let of_servers = files.filter(|file| file.file_name().as_encoded_bytes().starts_with(b"server-"));
        let of_servers = Vec::from_iter(of_servers.map(|file| file.path()));
        if of_servers.iter().all(|file| Sighting::of(file).life == Life::Gone) {
            of_servers.iter().for_each(|file| _ = std::fs::remove_file(file));
        }
        self.start_all(Role::Server, opening.has_claim().then(|| "--await-claim".into()).as_slice())?;
        opening.finish()
    }

    fn start_all(&self, role: Role, flags: &[String]) -> Result<()> {
        let names: Vec<_> = self.manifest.named(role).collect();
        let starting = Bar::of(format!("Starting {role}s"), names.len());
        in_parallel(&names, |&name| self.start(name, flags).map(|_| starting.advance(1)))
    }

    pub(crate) fn await_all(&self, role: Role) -> Result<()> {
        let names: Vec<_> = self.manifest.named(role).collect();
        let readying = Bar::of(format!("Waiting for {role}s"), names.len());
        names.into_iter().try_for_each(|name| self.expect_ready(name).map(|()| readying.advance(1)))
    }

    fn expect_ready(&self, name: Name) -> Result<()> {
        let ready = self.await_ready(name, OUTAGE_PATIENCE)?;
        ensure!(ready, "{name} can't get ready, because it or a process that it needs is paused or dead");
        Ok(())
    }

    fn await_leader(&self) -> Result<()> {
        let _waiting = Bar::spinner("Waiting for a leader");
        let leads = || self.ps().iter().any(|process| process.leader);
        wait_until(PATIENCE, || leads() || !self.can_serve());
        if !leads() {
            // Says why, if one of them has died.
            self.manifest
                .names()
                .filter(|name| name.role != Role::Node)
                .try_for_each(|name| self.expect_ready(name))?;
            bail!("no server has taken the lead; see the logs in {}", self.dir.join("log").display());
        }
        Ok(())
    }
}

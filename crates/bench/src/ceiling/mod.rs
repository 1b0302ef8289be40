//! How much of what FUSE allows we reach: the main job's writers, in their own directories only, on
//! mounts that do [`nothing`] and then on as many of ours.

mod nothing;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::crew::{Crew, hear, say, start_own_session};
use crate::site::Via;
use crate::{ingest, interrupt};

pub fn run(mut ours: ingest::Args) -> Result<()> {
    interrupt::catch()?;
    ensure!(ours.site.via() == Via::Mount, "the ceiling is that of mounts");
    ensure!(
        ours.meet.is_none() && ours.records.is_none() && !ours.change_earlier,
        "the ceiling is of one machine and one run"
    );
    (ours.shape.shared_percent, ours.shape.change_percent) = (0, 0);
    (ours.no_searches, ours.no_scan, ours.no_reads) = (true, true, true);

    ours.tell("On mounts that do nothing:");
    let (scratch, mut idle) = (tempfile::tempdir()?, ours.clone());
    let mounts = Mounts::start(scratch.path(), ours.site.node_count())?;
    (idle.site.dir, idle.site.mounts) = (None, mounts.paths.clone());
    (idle.no_audit, idle.blows) = (true, Default::default());
    let ceiling = ingest::measure(&idle)?.files_per_s;
    drop(mounts);

    ours.tell("On ours:");
    let report = ingest::measure(&ours)?;
    let (rate, ratio) = (report.files_per_s, report.files_per_s / ceiling);
    if ours.json {
        let all =
            json!({ "ceiling_files_per_s": ceiling, "files_per_s": rate, "ratio": ratio, "ours": report });
        println!("{all}");
    } else {
        println!(
            "{report}\nCeiling   {ceiling:.0} a second on mounts that do nothing, {rate:.0} on ours: {ratio:.2}"
        );
    }
    report.verdict()
}

/// Each is a process, as each of ours is. Dropping it unmounts them.
struct Mounts {
    paths: Vec<PathBuf>,
    crew: Crew<()>,
}

impl Mounts {
    fn start(under: &Path, count: u32) -> Result<Self> {
        let mut mounts = Self { paths: Vec::new(), crew: Crew::start("ceiling-mount", count as usize)? };
        for index in 0..count as usize {
            let path = under.join(index.to_string());
            std::fs::create_dir(&path)?;
            mounts.crew.tell(index, &path)?;
            mounts.paths.push(path);
        }
        let mut ready = 0;
        while ready < count {
            if let Some((index, word)) = mounts.crew.listen()? {
                word.with_context(|| format!("mount {index} didn't start"))?;
                ready += 1;
            }
        }
        Ok(mounts)
    }
}

impl Drop for Mounts {
    fn drop(&mut self) {
        self.paths.iter().for_each(|path| drop(shoal_fuse::force_unmount(path)));
    }
}

/// One mount's process.
pub fn serve() -> Result<()> {
    start_own_session()?;
    let at: PathBuf = hear()?;
    let session = nothing::mount(&at).with_context(|| format!("can't mount on {}", at.display()))?;
    say(&())?;
    // Our input ends if the benchmark is killed.
    std::thread::spawn(move || hear::<()>().or_else(|_| shoal_fuse::force_unmount(&at)));
    Ok(session.run()?)
}

//! Keeps a server from upgrading a volume that an earlier release is still using.
//!
//! That would fence its mounts, which would lose what they hadn't synced. A store whose protocol differs too sees to this
//! itself (`store/src/earlier_release.rs`), but on Ceph nothing stands between the releases.
//!
//! A mount with no leader dials whoever takes the lead. So the server takes it, which changes nothing that the earlier
//! release can't read, and listens for a while. It answers nobody: a mount that is told of another version gives up.

use std::io;
use std::sync::Arc;

use shoal_disk::{Access, Error, Result, Volume};
use shoal_env::handshake::{self, WrongVersion};
use shoal_env::{Env, Listener, Side, Stream};
use shoal_format::limits::{FORMAT_VERSION, OLDEST_PROTOCOL, QUIET_BEFORE_UPGRADE, SECTOR};
use shoal_format::superblock::{self, LABEL_OFFSETS};
use shoal_format::wire::Invitation;
use shoal_format::{DiskAddr, Settings, Term, codec};
use tokio::sync::Notify;

use crate::election::{self, Heartbeat};

/// Until both labels of the first disk are raised, the earlier release can open it.
async fn is_old(volume: &Volume) -> Result<bool> {
    let mut versions = Vec::new();
    for offset in LABEL_OFFSETS {
        versions.extend(superblock::version_of(&volume.read_raw(DiskAddr(offset), SECTOR as usize).await?));
    }
    Ok(versions.iter().any(|version| *version < FORMAT_VERSION))
}

fn in_use_by(whom: &str) -> Error {
    Error::Volume(format!(
        "{whom} of an earlier release is still running, so the volume wasn't upgraded; \
         put that release back here, and stop its mounts and then its servers"
    ))
}

/// For a server that is starting. It would otherwise stand by, and be taken for a standby that can take over.
pub async fn refuse_earlier_leader(
    env: &Env,
    settings: &Settings,
    observer: &Volume,
    own: &str,
) -> Result<()> {
    if !is_old(observer).await? {
        return Ok(());
    }
    let Some(address) = observer.arbiter().lead().await?.address.filter(|it| it != own) else {
        return Ok(());
    };
    let asking = async {
        let stream = env.secure(env.connect(&address).await?, Side::Client).await?;
        handshake::as_client(env, stream).await.map(drop)
    };
    match env.timeout(settings.leader_timeout, asking).await {
        Ok(Err(error)) if WrongVersion::inside(&error).is_some() => Err(in_use_by("a server")),
        _ => Ok(()),
    }
}

/// For a server that has just won `term`. It gives the lead up if it fails.
pub async fn listen_for_earlier_nodes(
    env: &Env,
    settings: &Settings,
    observer: &Volume,
    (term, address): (Term, &str),
    listener: &mut dyn Listener,
) -> Result<()> {
    if !is_old(observer).await? {
        return Ok(());
    }
    let (volume, heartbeat) = (observer.reopen(Access::Leader(term), 0).await?, Heartbeat::default());
    let heard = Arc::new(Notify::new());
    tokio::select! {
        biased;
        () = heard.notified() => {}
        deposed = heartbeat.run(env, &volume, settings.heartbeat / 2) => return deposed,
        never = shoal_env::serve(env, listener, |stream| hear(env.clone(), stream, heard.clone())) => match never {},
        () = env.sleep(QUIET_BEFORE_UPGRADE) => return Ok(()),
    }
    election::withdraw(observer, address).await?;
    Err(in_use_by("a mount or server"))
}

async fn hear(env: Env, stream: Stream, heard: Arc<Notify>) -> io::Result<std::future::Ready<()>> {
    let mut stream = env.secure(stream, Side::Server).await?;
    shoal_env::write_frame(&mut stream, &Invitation).await?;
    let hello = shoal_env::split(stream).0.read_bytes().await?;
    if codec::decode_front::<u32>(&hello, "hello").is_ok_and(|(version, _)| version < OLDEST_PROTOCOL) {
        heard.notify_one();
    }
    Ok(std::future::ready(()))
}

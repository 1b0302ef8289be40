//! What other users of the machine can and can't do to a cluster.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use nix::libc;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::harness::Scratch;

const PACKET: usize = (1 << 14) - 1;
const SEND: libc::Ioctl = libc::_IOW::<[u8; PACKET]>(b'S' as u32, 0xe0);
const RECEIVE: libc::Ioctl = libc::_IOR::<[u8; PACKET]>(b'S' as u32, 0xe1);
/// A search for `k=v`, with paths and no limit, behind its length.
const SEARCH: &[u8] = b"\x09\0\0\x03k=v\0\x01\0\0";

fn ioctl(dir: &File, command: libc::Ioctl, packet: &[u8]) -> Result<Vec<u8>, i32> {
    let mut packet = packet.to_vec();
    packet.resize(PACKET, 0);
    // SAFETY: both commands name an argument of `PACKET` bytes.
    let failed = unsafe { libc::ioctl(dir.as_raw_fd(), command, packet.as_mut_ptr()) } < 0;
    if failed { Err(io::Error::last_os_error().raw_os_error().unwrap()) } else { Ok(packet) }
}

#[test]
fn keys_and_disks_are_their_owners_alone_and_tls_stays_off_only_while_asked() {
    let cluster = Scratch::new();
    cluster.ok("umask 0; shoal up --dir D --servers 1; echo data > D/mnt/0/file; sync D/mnt/0/file");
    let disk = cluster.ok("dirname $(grep -rl ShoalFS D --exclude-dir mnt --exclude-dir log | head -n 1)");
    assert_eq!(cluster.ok(&format!("find D/keys {} -perm /077", disk.trim())), "");
    // Whoever could write the configuration could turn TLS off, and whoever could write a directory, swap the keys.
    assert_eq!(cluster.ok("find D -path D/mnt/0 -prune -o -perm /022 -print"), "");

    let without_keys = || {
        let store = cluster.process("store-0")["address"].as_str().unwrap().to_owned();
        format!("shoal status --store {store}")
    };
    cluster.refuses(&without_keys(), 2, "--no-tls");
    cluster.ok("shoal down --dir D; shoal up --dir D --nodes 0 --no-tls");
    cluster.ok(&format!("{} --no-tls", without_keys()));
    cluster.ok("shoal down --dir D; shoal up --dir D --nodes 0");
    assert!(!cluster.run(&format!("{} --no-tls", without_keys())).status.success());
}

#[test]
fn a_user_can_neither_break_a_mount_by_ioctl_nor_fill_its_memory() {
    let cluster = Scratch::up("--servers 1");
    cluster.ok("chmod 755 .; touch D/mnt/0/needle; setfattr -n user.tag.k -v v D/mnt/0/needle");
    let mount = cluster.path("D/mnt/0");
    let open = || File::open(&mount).unwrap();
    let as_nobody = |work: &mut (dyn FnMut() + Send)| {
        std::thread::scope(|scope| {
            scope.spawn(|| {
                // SAFETY: it takes no pointer, and concerns only this thread.
                unsafe { libc::setfsuid(65534) };
                work();
            });
        })
    };

    as_nobody(&mut || {
        let (dir, mut random) = (open(), SmallRng::seed_from_u64(0));
        for _ in 0..3000 {
            let mut packet = SEARCH.to_vec();
            packet[random.random_range(0..SEARCH.len())] = random.random::<u8>() >> random.random_range(0..8);
            for command in [SEND, RECEIVE, RECEIVE] {
                let outcome = random.random_bool(0.9).then(|| ioctl(&dir, command, &packet));
                assert!(matches!(outcome, None | Some(Ok(_) | Err(libc::EINVAL))), "{outcome:?}");
            }
        }
        let full = (PACKET as u16 - 2).to_le_bytes();
        assert!((0..20).any(|_| ioctl(&dir, SEND, &full) == Err(libc::EINVAL)));
    });

    let mut begun = Vec::new();
    as_nobody(&mut || {
        begun = (0..100).map(|_| open()).filter(|dir| ioctl(dir, SEND, SEARCH).is_ok()).collect();
        // The directory above may be closed without the mount knowing yet.
        assert!((63..=64).contains(&begun.len()), "{}", begun.len());
        assert!(ioctl(&begun[0], RECEIVE, &[]).unwrap().windows(6).any(|bytes| bytes == b"needle"));
        ioctl(&begun[0], RECEIVE, &[]).unwrap();
        ioctl(&open(), SEND, SEARCH).unwrap();
    });
    assert_eq!(cluster.ok("shoal search D/mnt/0 k=v"), "needle\n");
}

#[test]
fn a_batch_of_retags_is_bounded_and_odd_paths_in_it_change_nothing() {
    let cluster = Scratch::up("--nodes 2 --servers 1");
    cluster.ok("cd D/mnt/1; mkdir d; touch d/a d/b outside; ln -s .. d/up; mkfifo d/pipe");
    let dir = File::open(cluster.path("D/mnt/0/d")).unwrap();
    let retag =
        shoal_node::Retag { set: vec![shoal_format::Tag::parse(b"k=v").unwrap()], remove: Vec::new() };
    let long = vec![b'z'; 200_000];
    let mut paths: Vec<&[u8]> = vec![b"a", &long, b"../outside", b"up/outside", b"/b", b"b/", b".", b"pipe"];
    paths.resize(40_000, b"");
    let done = shoal_fuse::retag(&dir, &[&retag], &paths).unwrap();
    assert_eq!(Vec::from_iter((0..paths.len()).filter(|at| done[*at].is_some())), [0]);
    assert_eq!(
        cluster.ok("touch D/mnt/1/d/zz D/mnt/0/d/zzz; sync D/mnt/[01]; shoal search D/mnt/1 k=v"),
        "d/a\n"
    );

    // One change with no tags, and 32,000 empty paths.
    ioctl(&dir, SEND, &[7, 0, 3, 1, 0, 0, 0x80, 0xfa, 1]).unwrap();
    (0..2).for_each(|_| drop(ioctl(&dir, SEND, &16_000u16.to_le_bytes()).unwrap()));
    assert!(ioctl(&dir, RECEIVE, &[]).unwrap().windows(14).any(|bytes| bytes == b"too many paths"));
    drop(dir);
    cluster.down_and_check();
}

#[test]
fn roots_commands_refuse_what_another_user_controls() {
    let cluster = Scratch::new();
    cluster.ok("chmod 1777 .; mkdir -m 777 open; mkdir empty; echo precious > file
         mkdir -m 755 by-user by-group; setfacl -m u:1234:rwx by-user; setfacl -m g:1234:rwx by-group
         setpriv --reuid 1234 sh -ec 'mkdir theirs; ln -s empty to-dir; ln -s file to-file; touch own-file'");
    for (dir, why) in [
        ("theirs", "belongs to user 1234"),
        ("theirs/below", "belongs to user 1234"),
        ("to-dir", "a link that belongs to user 1234"),
        ("to-dir/below", "a link that belongs to user 1234"),
        ("open", "other users can"),
        ("open/below", "other users can"),
        ("by-user", "other users can"),
        ("by-user/below", "other users can"),
        ("by-group", "other users can"),
    ] {
        for command in ["up", "down", "ps", "check"] {
            let code = if command == "check" { 2 } else { 1 };
            cluster.refuses(&format!("env -u SUDO_UID shoal {command} --dir {dir}"), code, why);
        }
    }
    let store = "shoal store --disk disk --size 64MiB --listen 127.0.0.1:0 --no-tls";
    for flag in ["--pid-file", "--background --log-file"] {
        for file in ["to-file", "own-file", "to-dir/new"] {
            cluster.refuses(&format!("{store} {flag} {file}"), 1, "belongs to user 1234");
        }
    }
    assert_eq!(cluster.ok("find open empty theirs -mindepth 1; cat file own-file"), "precious\n");
}

#[test]
fn another_user_can_hold_no_lock_that_a_command_waits_for() {
    let cluster = Scratch::up("--nodes 0 --servers 1");
    let readable = "setpriv --reuid 1234 --regid 1234 --clear-groups find D/run D/lock -type f -readable";
    assert_eq!(cluster.ok(&format!("chmod 755 .; {readable}")), "");
    let dir = File::open(cluster.path("D")).unwrap();
    dir.lock().unwrap();
    cluster.ok("shoal restart --dir D server-0; shoal up --dir D --nodes 0 --servers 1");
}

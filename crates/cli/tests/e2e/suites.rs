//! Suites and programs that we didn't write, on the mounts of a running cluster.
//!
//! Each test ends with the checker. None calls `sync(2)`, which would reach every mount on the
//! machine, and so wait for the nodes that other tests have paused.

use std::fs;

use crate::harness::Scratch;

/// Where `./test` installs the suites that are written in Rust.
const INSTALLED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/suites/bin");

/// Real, large and on every Debian machine that can build us: headers, scripts and programs.
const REAL_TREE: &str = "usr/include usr/share/perl usr/sbin usr/lib/git-core";

fn cluster() -> Scratch {
    Scratch::up("--nodes 2 --servers 1")
}

/// The number that stands before `word` in a suite's summary.
#[track_caller]
fn count_of(word: &str, summary: &str) -> u64 {
    let words: Vec<_> = summary.split([' ', ',', '\n']).collect();
    let count = words.windows(2).rfind(|pair| pair[1] == word).and_then(|pair| pair[0].parse().ok());
    count.unwrap_or_else(|| panic!("nothing is counted as {word} in:\n{summary}"))
}

#[test]
fn pjdfstest() {
    let cluster = cluster();
    cluster.ok("chmod a+rx . D D/mnt; mkdir elsewhere");
    // The tests that remount run apart: one of the others leaves a deleted file open, and on any file
    // system that makes a remount fail.
    for (remount, filter, at_least) in [(false, "", 384), (true, "erofs", 13)] {
        let config = format!(
            r#"features = {{ posix_fallocate = {{}}, rename_ctime = {{}}, utime_now = {{}}, utimensat = {{}} }}
               settings = {{ naptime = 0.01, allow_remount = {remount} }}
               dummy_auth.entries = [["nobody", "nogroup"], ["daemon", "daemon"]]"#
        );
        fs::write(cluster.path("pjdfstest.toml"), config).unwrap();
        let said = cluster.ok(&format!(
            "NO_COLOR=1 '{INSTALLED}/pjdfstest' -c pjdfstest.toml -p $PWD/D/mnt/0 -s $PWD/elsewhere {filter}"
        ));
        assert!(count_of("failed", &said) == 0 && count_of("passed", &said) >= at_least, "{said}");
    }
    cluster.down_and_check();
}

/// What xfstests' generic/355 found.
#[test]
fn a_write_clears_the_set_id_bits_at_once() {
    let cluster = cluster();
    let mode = cluster.ok("cd D/mnt/0; touch program; chmod 6777 program; stat program > /dev/null
         setpriv --reuid 1 --regid 1 --clear-groups sh -c 'echo more >> program'
         stat -c %a program");
    assert_eq!(mode, "777\n");
}

/// What xfstests' generic/346 found.
#[test]
fn a_store_to_a_mapped_page_never_undoes_a_write_to_it() {
    let cluster = cluster();
    let race = r#"
import mmap, os
fd = os.open("D/mnt/0/file", os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 4096)
page, enough = mmap.mmap(fd, 0), mmap.mmap(-1, 1)
if os.fork() == 0:
    while not enough[0]:
        page[0] = 1
    os._exit(0)
for letter in b"abc":
    for offset in range(1, 4096):
        os.pwrite(fd, bytes([letter]), offset)
    print(open("D/mnt/1/file", "rb").read().count(letter))
enough[0] = 1
os.wait()
"#;
    fs::write(cluster.path("race.py"), race).unwrap();
    assert_eq!(cluster.ok("python3 race.py"), "4095\n".repeat(3));
    cluster.down_and_check();
}

/// What xfstests' generic/477 found. An NFS server depends on it.
#[test]
fn a_file_handle_opens_a_file_that_the_kernel_has_never_seen() {
    let cluster = cluster();
    let open = r#"
import ctypes, errno, os
libc, mount = ctypes.CDLL(None, use_errno=True), os.open("D/mnt/1", os.O_RDONLY)
for name in b"a/b", b"a/b/kept", b"a/b/gone":
    handle = (ctypes.c_int * 16)(56)
    assert libc.name_to_handle_at(-100, b"D/mnt/0/" + name, handle, ctypes.byref(ctypes.c_int()), 0) == 0
    if name.endswith(b"gone"):
        os.unlink(b"D/mnt/0/" + name)
    fd = libc.open_by_handle_at(mount, handle, os.O_RDONLY)
    if fd < 0:
        print(errno.errorcode[ctypes.get_errno()])
    else:
        print(os.read(fd, 9).decode() if name.endswith(b"kept") else os.readlink(f"/proc/self/fd/{fd}")[-6:])
"#;
    fs::write(cluster.path("open.py"), open).unwrap();
    cluster.ok("cd D/mnt/0; mkdir -p a/b; printf contents | tee a/b/kept a/b/gone");
    assert_eq!(cluster.ok("python3 open.py"), "/1/a/b\ncontents\nESTALE\n");
}

#[test]
fn fsx() {
    let cluster = cluster();
    let every_operation = "weights = { close_open = 1, invalidate = 1, fsync = 1, fdatasync = 1, \
        posix_fallocate = 1, punch_hole = 1, sendfile = 1, posix_fadvise = 1, copy_file_range = 1 }";
    // A file that moves in and out of its inode, one of a few spans, and one of many.
    for (seed, file_bytes, most_bytes, operations) in
        [(1, 6_000, 700, 5_000), (2, 256 << 10, 64 << 10, 5_000), (3, 16 << 20, 2 << 20, 500)]
    {
        let config = format!("flen = {file_bytes}\nopsize.max = {most_bytes}\n{every_operation}");
        fs::write(cluster.path("fsx.toml"), config).unwrap();
        cluster.ok(&format!(
            "'{INSTALLED}/fsx' -f fsx.toml -S {seed} -N {operations} -P . D/mnt/0/{seed}
             cmp D/mnt/0/{seed} D/mnt/1/{seed}"
        ));
    }
    cluster.down_and_check();
}

#[test]
fn fio_writes_on_one_node_and_verifies_on_another() {
    let cluster = cluster();
    let jobs = [
        "--name=stream --rw=write --bs=1m --size=128m",
        "--name=random --rw=randwrite --bs=4k --size=8m --numjobs=4",
        "--name=ragged --rw=randwrite --bs=1000 --size=4000000 --fsync=200",
        "--name=direct --rw=randwrite --bs=64k --size=32m --ioengine=libaio --direct=1 --iodepth=16",
        "--name=mapped --rw=randwrite --bs=16k --size=16m --ioengine=mmap",
    ];
    // The second round overwrites what the verifying node has read.
    for (round, job) in ["0x11", "0x22"].into_iter().flat_map(|round| jobs.map(|job| (round, job))) {
        let verify = format!("--verify=pattern --verify_pattern={round}%o --verify_state_save=0");
        let fio = format!("fio --output-format=json --disk_util=0 {verify} {job}");
        let written = cluster.json(&format!("{fio} --directory=D/mnt/0 --do_verify=0"));
        let verified = cluster.json(&format!("{fio} --directory=D/mnt/1 --verify_only"));
        let bytes = written["jobs"][0]["write"]["io_bytes"].as_u64().unwrap();
        assert!(bytes > 0 && verified["jobs"][0]["read"]["io_bytes"] == bytes, "{job}: {verified}");
    }
    cluster.down_and_check();
}

#[test]
fn dbench_on_two_nodes_at_once() {
    let cluster = cluster();
    let said = cluster.ok("run() { mkdir D/mnt/$1/$1; dbench -t 10 -D D/mnt/$1/$1 2; }
         run 0 & run 1; wait $!");
    // It says this when it gets the semaphore numbered 0, and works all the same.
    let said = said.replace("failed to create barrier semaphore", "");
    // After some wrong answers it only complains.
    assert!(!said.contains("ERROR") && !said.contains("failed"), "{said}");
    assert_eq!(said.matches("Throughput").count(), 2, "{said}");
    cluster.down_and_check();
}

#[test]
fn stress_ng() {
    let cluster = cluster();
    let stressors = "access aio aiol chattr chdir chmod chown copy-file dentry dir dirdeep dirmany dnotify
        fallocate fcntl file-ioctl filename flock fpunch fsize handle hdd inode-flags inotify lease link
        locka lockf lockofd mknod open readahead rename seek sendfile symlink sync-file touch utime xattr";
    // Some of them call `sync(2)` in passing, and which ones depends on the version.
    cluster.ok("echo 'void sync(void) {}' | cc -shared -o no-sync.so -x c -");
    let stressors: Vec<_> = stressors.split_whitespace().collect();
    for together in stressors.chunks(8) {
        let flags: String = together.iter().map(|name| format!(" --{name} 1")).collect();
        let stress = format!("stress-ng --temp-path D/mnt/0 --timeout 2 --verify{flags}");
        let said = cluster.ok(&format!("LD_PRELOAD=$PWD/no-sync.so:${{LD_PRELOAD-}} {stress} 2>&1"));
        assert!(!said.contains("fail:"), "{said}");
    }
    cluster.down_and_check();
}

/// A cluster, and beside it in `tree` a real tree with some of everything that a file can carry.
fn cluster_and_tree() -> Scratch {
    let cluster = cluster();
    cluster.ok(&format!(
        "mkdir tree; tar -C / -c {REAL_TREE} | tar -C tree -x; cd tree
         find usr/include -type f -name 's*' -exec setfattr -n user.tag.initial -v s {{}} +
         setfattr -n user.long -v $(seq -s. 500) usr
         setfacl -Rm u:nobody:rX,d:g:daemon:rwX usr/share/perl
         chown -R daemon:nogroup usr/include/linux; chmod g+s,+t usr/include/linux
         cp -al usr/include/linux linked; chmod u+s linked/fs.h
         mkfifo fifo; mknod null c 1 3; truncate -s 64M sparse; echo end >> sparse"
    ));
    cluster
}

/// Node 1 must see in `copy` just what is in `tree`. A window of -1 makes `rsync` mind nanoseconds.
/// `own_check` runs meanwhile, and must find nothing either.
fn assert_copied(cluster: Scratch, own_check: &str) {
    let compare = "rsync -aHAX --checksum --modify-window=-1 --delete --dry-run --itemize-changes";
    assert_eq!(cluster.ok(&format!("{own_check} & {compare} tree/ D/mnt/1/copy/; wait $!")), "");
    let tagged = cluster.ok("find tree/usr/include -type f -name 's*' -printf '%i\n' | sort -u | wc -l");
    assert_eq!(cluster.ok("sync D/mnt/0; shoal search D/mnt/1 --count initial=s"), tagged);
    let files = cluster.json("find tree -type f -printf '%i\n' | sort -u | wc -l");
    assert!(files.as_u64().unwrap() > 3_000, "the tree has only {files} files");
    assert_eq!(cluster.down_and_check()["files"], files);
}

#[test]
fn rsync_copies_a_real_tree() {
    let cluster = cluster_and_tree();
    cluster.ok("rsync -aHAX --modify-window=-1 --sparse tree/ D/mnt/0/copy/");
    assert_copied(cluster, "true");
}

#[test]
fn tar_unpacks_a_real_tree() {
    let cluster = cluster_and_tree();
    let tar = "tar --xattrs --acls --sparse --format=posix -f tree.tar";
    cluster.ok(&format!("mkdir D/mnt/0/copy; {tar} -C tree -c .; {tar} -C D/mnt/0/copy -x"));
    assert_copied(cluster, &format!("{tar} -C D/mnt/1/copy --compare"));
}

#[test]
fn a_git_repository_moves_between_nodes() {
    let cluster = cluster();
    let git = |node: u32, script: &str| {
        cluster.ok(&format!(
            "export GIT_CONFIG_GLOBAL=$PWD/gitconfig; mkdir -p D/mnt/{node}/repo; cd D/mnt/{node}/repo\n{script}"
        ))
    };
    fs::write(cluster.path("gitconfig"), "[user]\nname = A\nemail = a@example.org\n[gc]\nauto = 0").unwrap();
    git(0, "git init -q; cp -r /usr/include/linux .; git add .; git commit -qm one");
    assert_eq!(git(1, "git fsck --full --strict; git status --porcelain"), "");
    git(1, "sed -i s/int/long/ linux/[a-f]*.h; git mv linux kernel; git commit -qam two; git gc -q");
    assert_eq!(git(0, "git fsck --full --strict; git status --porcelain; git log --format=%s"), "two\none\n");
    git(0, "git checkout -q HEAD~");
    git(1, "diff -r linux /usr/include/linux");
    cluster.down_and_check();
}

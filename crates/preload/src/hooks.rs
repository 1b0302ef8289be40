//! Every function of the C library that we stand in for, and what comes before it.
//!
//! One that takes a descriptor and isn't here fails on a placeholder, with `EBADF`.

use std::ffi::{CStr, c_char};

use libc::{AT_FDCWD, AT_SYMLINK_NOFOLLOW, O_CREAT, O_TRUNC, O_WRONLY};

use crate::descriptors::{self as fds, all_real, real};
use crate::entry::{Answer, Args, Hook, hook};
use crate::{by_descriptor as on, by_path as at, confinement, kept, passing, process, stdio as streams};

const CWD: usize = AT_FDCWD as usize;
const NOFOLLOW: usize = AT_SYMLINK_NOFOLLOW as usize;

macro_rules! hooks {
    ($($($name:ident)+ => $before:expr;)*) => {
        $($(hook!($name, $before, #[unsafe(export_name = stringify!($name))]);)+)*
        static ALL: &[&Hook] = &[$($(&$name::HOOK,)+)*];
    };
}

hooks! {
    // What the ring may take.
    open open64 __open __open64 => |a| at::open(CWD, a[0], a[1], a[2]);
    openat openat64 => |a| at::open(a[0], a[1], a[2], a[3]);
    __open_2 __open64_2 => |a| at::open_existing(CWD, a[0], a[1]);
    __openat_2 __openat64_2 => |a| at::open_existing(a[0], a[1], a[2]);
    creat creat64 => |a| at::open(CWD, a[0], (O_CREAT | O_WRONLY | O_TRUNC) as usize, a[1]);
    mkstemp mkstemp64 => |a| at::make_temporary(a[0], 0);
    mkostemp mkostemp64 => |a| at::make_temporary(a[0], a[1]);
    fopen fopen64 => |a| streams::open(a[0], a[1]);
    mknod => |a| at::make(CWD, a[0], a[1]);
    mknodat => |a| at::make(a[0], a[1], a[2]);
    mkdir => |a| at::make_directory(CWD, a[0], a[1]);
    mkdirat => |a| at::make_directory(a[0], a[1], a[2]);
    rename => |a| at::rename((CWD, a[0]), (CWD, a[1]), 0);
    renameat => |a| at::rename((a[0], a[1]), (a[2], a[3]), 0);
    renameat2 => |a| at::rename((a[0], a[1]), (a[2], a[3]), a[4]);
    stat stat64 lstat lstat64 => |a| at::stat(CWD, a[0], a[1], 0);
    __xstat __xstat64 __lxstat __lxstat64 => |a| at::stat(CWD, a[1], a[2], 0);
    fstatat fstatat64 => |a| at::stat(a[0], a[1], a[2], a[3]);
    __fxstatat __fxstatat64 => |a| at::stat(a[1], a[2], a[3], a[4]);
    setxattr => |a| set_xattr(libc::SYS_setxattr, a);
    lsetxattr => |a| set_xattr(libc::SYS_lsetxattr, a);
    removexattr lremovexattr => |a| at::remove_xattr(a[0], a[1]);
    getxattr lgetxattr => |a| at::get_xattr(a[0], a[1]);
    listxattr llistxattr => |a| at::list_xattrs(a[0]);
    chmod lchmod => |a| at::change(CWD, a[0], 0, || on::chmod_call(a[1]));
    fchmodat => |a| at::change(a[0], a[1], a[3], || on::chmod_call(a[2]));
    chown lchown => |a| at::change(CWD, a[0], NOFOLLOW, || on::chown_call(a[1], a[2]));
    fchownat => |a| at::change(a[0], a[1], a[4], || on::chown_call(a[2], a[3]));
    utimensat => |a| at::change(a[0], a[1], a[3], || on::times_call(a[2]));
    write __write => |a| on::write(a[0], a[1], a[2], None);
    pwrite pwrite64 __pwrite64 => |a| on::write(a[0], a[1], a[2], Some(a[3]));
    lseek lseek64 __lseek => |a| on::seek(a[0], a[1], a[2]);
    fstat fstat64 => |a| on::stat(a[0], a[1]);
    __fxstat __fxstat64 => |a| on::stat(a[1], a[2]);
    fsetxattr => |a| on::change(a[0], || on::xattr_call(a));
    fgetxattr => |a| on::get_xattr(a[0], a[1]);
    flistxattr => |a| on::list_xattrs(a[0]);
    fchmod => |a| on::change(a[0], || on::chmod_call(a[1]));
    fchown => |a| on::change(a[0], || on::chown_call(a[1], a[2]));
    futimens => |a| on::change(a[0], || on::times_call(a[1]));
    isatty => |a| on::is_terminal(a[0]);
    ioctl => |a| on::control(a[0], a[1], a[2]);
    copy_file_range => on::copy;
    close __close => |a| fds::close(a[0]);

    // What needs a real descriptor.
    read __read __read_chk pread pread64 __pread64 __pread_chk __pread64_chk readv preadv preadv64 preadv2 preadv64v2
    writev pwritev pwritev64 pwritev2 pwritev64v2 dprintf vdprintf __dprintf_chk __vdprintf_chk vmsplice
    dup fsync fdatasync syncfs sync_file_range ftruncate ftruncate64 fallocate fallocate64 readahead
    flock lockf lockf64 fremovexattr futimes fstatfs fstatfs64 fstatvfs fstatvfs64 fpathconf
    fchdir getdents64 open_by_handle_at tcgetattr tcsetattr tcgetpgrp
    send sendto recv recvfrom getsockname getpeername getsockopt => |a| real(a[0]);
    posix_fallocate posix_fallocate64 posix_fadvise posix_fadvise64 fdopen fdopendir ttyname ttyname_r
        => |a| real(a[0]).and(None);
    fcntl fcntl64 __fcntl => |a| match a[1] as i32 {
        libc::F_GETFD | libc::F_SETFD => None,
        libc::F_SETLEASE => fds::before_lease(a[0]),
        _ => real(a[0]),
    };
    dup2 __dup2 dup3 => |a| fds::before_dup2(a[0], a[1]);
    sendfile sendfile64 tee => |a| real(a[0]).or_else(|| real(a[1]));
    splice => |a| real(a[0]).or_else(|| real(a[2]));
    epoll_ctl backtrace_symbols_fd => |a| real(a[2]);
    mmap mmap64 => |a| if a[3] as i32 & libc::MAP_ANONYMOUS == 0 { real(a[4]) } else { None };
    poll ppoll __poll __poll_chk __ppoll_chk => |a| fds::poll(a[0], a[1]);
    select pselect __select => |a| fds::select(a[0], [a[1], a[2], a[3]]);
    close_range closefrom umount umount2 => |_| keep_nothing();
    freopen freopen64 aio_read aio_read64 aio_write aio_write64 aio_fsync aio_fsync64
    lio_listio lio_listio64 => |_| all_real();
    syscall => raw_call;

    // What may reach a descriptor by a path.
    access eaccess euidaccess readlink __readlink_chk realpath __realpath_chk canonicalize_file_name truncate truncate64
    pathconf link utime utimes lutimes statfs statfs64 statvfs statvfs64
    opendir scandir scandir64 chdir => |a| at::pass(CWD, a[0]).and(None);
    statx faccessat readlinkat __readlinkat_chk futimesat name_to_handle_at mkfifoat
        => |a| at::pass(a[0], a[1]);
    unlink => |a| passing::call(CWD, a[0], libc::SYS_unlink, *a);
    unlinkat => |a| real(a[0]).or_else(|| passing::call(a[0], a[1], libc::SYS_unlinkat, *a));
    linkat => |a| at::pass(a[0], a[1]).or_else(|| real(a[2]));
    symlinkat => |a| real(a[1]);
    inotify_add_watch => |a| at::pass(CWD, a[1]);

    // What hands descriptors to another process or program.
    vfork __vfork clone __clone => |_| start_child();
    fork __fork _Fork daemon forkpty posix_spawn posix_spawnp system popen wordexp => |_| keep_nothing();
    execve execveat fexecve execv execvp execvpe execl execle execlp => |_| keep_nothing();
    sendmsg sendmmsg => |_| all_real();

    // What changes how the kernel would judge a call.
    setrlimit setrlimit64 ulimit vlimit => |_| process::give_up_leases();
    prlimit prlimit64 => |a| if a[2] == 0 { None } else { process::give_up_leases() };
    setuid setgid seteuid setegid setreuid setregid setresuid setresgid setfsuid setfsgid setgroups initgroups
    capset unshare setns chroot => |_| process::turn_off();
    prctl => |a| confine(a[0]);

    // What gives a program a way past all of these.
    dlsym => |a| finds_hidden_function(a[0], a[1]).then(process::turn_off)?;
}

fn set_xattr(number: libc::c_long, a: &Args) -> Answer {
    at::change(CWD, a[0], 0, || on::xattr_call(a)).or_else(|| passing::call(CWD, a[0], number, *a))
}

/// Whether a library's handle leads to a function that we stand in for, as that of `ctypes.CDLL("libc.so.6")` does.
fn finds_hidden_function(handle: usize, name: usize) -> bool {
    if [libc::RTLD_DEFAULT.addr(), libc::RTLD_NEXT.addr()].contains(&handle) {
        return false;
    }
    // SAFETY: the arguments are those that the program is giving to this very function.
    unsafe {
        let find: extern "C" fn(usize, usize) -> usize = std::mem::transmute(dlsym::HOOK.next());
        let wanted = CStr::from_ptr(name as *const _);
        ALL.iter().any(|hook| hook.name == wanted)
            && ![0, find(libc::RTLD_DEFAULT.addr(), name)].contains(&find(handle, name))
    }
}

/// AddressSanitizer refuses to start behind a preloaded library, which might hide its `malloc`. We hide none.
#[unsafe(no_mangle)]
extern "C" fn __asan_default_options() -> *const c_char {
    c"verify_asan_link_order=0".as_ptr()
}

fn start_child() -> Answer {
    process::share_memory();
    keep_nothing()
}

fn keep_nothing() -> Answer {
    all_real().or_else(kept::close_all)
}

fn confine(option: usize) -> Answer {
    matches!(option as i32, libc::PR_SET_SECCOMP | libc::PR_SET_NO_NEW_PRIVS).then(process::turn_off)?
}

/// A call by its number. Any argument may be a descriptor, or lead to one.
#[allow(non_upper_case_globals)]
fn raw_call(args: &Args) -> Answer {
    use libc::*;
    match args[0] as i64 {
        SYS_futex | SYS_gettid | SYS_getrandom | SYS_clock_gettime => None,
        SYS_fcntl => fds::before_lease(args[1]),
        SYS_vfork | SYS_clone | SYS_clone3 => start_child(),
        SYS_fork | SYS_close | SYS_close_range | SYS_dup2 | SYS_dup3 | SYS_umount2 => keep_nothing(),
        SYS_execve | SYS_execveat => keep_nothing(),
        SYS_prctl => confine(args[1]),
        SYS_setuid
        | SYS_setgid
        | SYS_setreuid
        | SYS_setregid
        | SYS_setresuid
        | SYS_setresgid
        | SYS_setfsuid
        | SYS_setfsgid
        | SYS_setgroups
        | SYS_capset
        | SYS_unshare
        | SYS_setns
        | SYS_chroot
        | SYS_setrlimit
        | SYS_prlimit64
        | SYS_seccomp
        | SYS_landlock_restrict_self
        | SYS_io_setup
        | SYS_io_uring_setup
        | SYS_io_uring_enter => process::turn_off(),
        _ => all_real(),
    }
}

extern "C" fn before_fork() {
    keep_nothing();
}

/// Looking a function up takes locks and memory, which a signal's handler or a child of `vfork` can't have.
extern "C" fn start() {
    confinement::rehearse_if_asked();
    if confinement::is_inherited() {
        process::turn_off();
    }
    process::note_start();
    // SAFETY: every thread has an `errno`, and the handler is a plain function.
    unsafe {
        let errno = *libc::__errno_location();
        ALL.iter().for_each(|hook| hook.prepare());
        crate::umask::prepare();
        libc::pthread_atfork(Some(before_fork), None, None);
        *libc::__errno_location() = errno;
    }
}

#[used]
#[unsafe(link_section = ".init_array")]
static START: extern "C" fn() = start;

//! Why a call can fail, and what a program is told of that.

use shoal_format::limits::MAX_SEARCH_DEPTH;
use shoal_format::snapshot::Problem;
use shoal_format::tag::BadTag;
use shoal_format::{Ino, Malformed, quota};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("no such file or directory")]
    NotFound,
    #[error("it exists already")]
    Exists,
    #[error("the file has been deleted")]
    Stale,
    #[error("not a directory")]
    NotDir,
    #[error("it is a directory")]
    IsDir,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("the name is too long")]
    NameTooLong,
    #[error(
        "inode {0} is more than {MAX_SEARCH_DEPTH} directories deep; search from further down, or for inodes or a count"
    )]
    TooDeep(Ino),
    #[error("too many links")]
    TooManyLinks,
    #[error("the file would be too large")]
    FileTooLarge,
    #[error("no such attribute")]
    NoAttribute,
    #[error("the attribute is too large")]
    AttributeTooLarge,
    #[error("nothing lies at or after that offset")]
    PastEnd,
    #[error("not permitted")]
    NotPermitted,
    #[error("only root may do that (in a container, with CAP_SYS_ADMIN)")]
    NotAdministrator,
    #[error("permission denied")]
    Denied,
    #[error("a file can't be both a running program and open for writing")]
    TextBusy,
    #[error("the change must be made in the mapped pages too")]
    Mapped,
    #[error("not supported")]
    Unsupported,
    #[error("this mount doesn't speak that protocol")]
    WrongProtocol,
    #[error("invalid argument: {0}")]
    Invalid(&'static str),
    #[error(transparent)]
    BadTag(#[from] BadTag),
    #[error(transparent)]
    Snapshot(#[from] Problem),
    #[error(transparent)]
    Quota(#[from] quota::Problem),
    #[error("the file has a name under another quota")]
    OtherTree,
    #[error("no space is left; delete something")]
    NoSpace,
    #[error("the volume is read-only until a disk is added")]
    ReadOnly,
    #[error("the mount is read-only")]
    ReadOnlyMount,
    #[error("another owner has it locked")]
    Locked,
    #[error("the holder of that lock is waiting for one of the caller's")]
    Deadlock,
    #[error("this user holds too many file locks on this node")]
    TooManyLocks,
    #[error("another node has moved the file's end, from which this lock may count; ask again")]
    LockInDoubt,
    #[error("too many files are open for reading on this mount; close some, or raise the lease")]
    TooManyOpen,
    #[error("this user's open directories hold too much of the mount's memory; close some")]
    TooMuchMemory,
    #[error("the wait was interrupted")]
    Interrupted,
    #[error("the search was refused or cut short; try again")]
    Retry,
    /// Only [`Node::try_create_snapshot`](crate::Node::try_create_snapshot) gives it. Other calls wait.
    #[error("{0}")]
    Late(String),
    #[error("a file has been renamed to a path that the search had given already; search again")]
    Overtaken,
    #[error("{0}")]
    NoScratch(String),
    /// A file can't be released, or its data can't be had from the bucket.
    #[error("{0}")]
    Cold(String),
    #[error(
        "another node has moved the file's end, and the kernel doesn't say what this call meant; make it again"
    )]
    EndMoved,
    #[error("the kernel may be wrong about where the file ends; close it and open it again")]
    EndUnknown,
    #[error(
        "the kernel may have a former mode for the file, and can't be given the new one; use its full path"
    )]
    ModeUnknown,
    #[error("this node was fenced with changes that weren't synced, and has lost them; mount it afresh")]
    Lost,
    #[error("this node was fenced while its programs held file locks, and has lost them; mount it afresh")]
    LocksLost,
    #[error(
        "the kernel would not drop mapped pages whose lock had to go, so this node has ended; mount it afresh"
    )]
    PagesStuck,
    #[error("a store to a mapped file couldn't be written back, and is lost: {0}")]
    StoreLost(Box<Error>),
    #[error("its page had to go during a direct read into it")]
    ReadUnfinished,
    #[error("a page of the caller's buffer can't be had")]
    BadBuffer,
    #[error("an operator has evicted this node, and what wasn't synced is lost")]
    Evicted,
    #[error("this node has left the cluster")]
    Left,
    #[error("no leader answers: {0}")]
    NoLeader(String),
    #[error("the server refused: {0}")]
    Refused(String),
    #[error(transparent)]
    Disk(#[from] shoal_disk::Error),
}

impl From<Malformed> for Error {
    fn from(malformed: Malformed) -> Self {
        Self::Disk(malformed.into())
    }
}

impl Error {
    /// Whether a disk couldn't be reached.
    pub fn is_unreachable(&self) -> bool {
        matches!(self, Self::Disk(shoal_disk::Error::Unreachable { .. }))
    }

    pub(crate) fn unexpected() -> Self {
        Malformed("reply from the server").into()
    }

    pub fn errno(&self) -> i32 {
        match self {
            Error::NotFound => libc::ENOENT,
            Error::Exists => libc::EEXIST,
            Error::Stale | Error::EndUnknown | Error::ModeUnknown => libc::ESTALE,
            Error::NotDir => libc::ENOTDIR,
            Error::IsDir => libc::EISDIR,
            Error::NotEmpty => libc::ENOTEMPTY,
            Error::NameTooLong | Error::TooDeep(_) => libc::ENAMETOOLONG,
            Error::TooManyLinks => libc::EMLINK,
            Error::FileTooLarge => libc::EFBIG,
            Error::NoAttribute => libc::ENODATA,
            Error::AttributeTooLarge | Error::BadTag(BadTag::ValueTooLong) => libc::E2BIG,
            Error::PastEnd => libc::ENXIO,
            Error::NotPermitted | Error::NotAdministrator => libc::EPERM,
            Error::Denied => libc::EACCES,
            Error::TextBusy => libc::ETXTBSY,
            Error::Mapped => libc::EIO,
            Error::Unsupported => libc::EOPNOTSUPP,
            Error::WrongProtocol => libc::EPROTONOSUPPORT,
            Error::Invalid(_) | Error::BadTag(_) => libc::EINVAL,
            Error::BadBuffer => libc::EFAULT,
            Error::NoSpace => libc::ENOSPC,
            Error::ReadOnly | Error::ReadOnlyMount => libc::EROFS,
            Error::Snapshot(problem) => match problem {
                Problem::BadName => libc::EINVAL,
                Problem::Exists(_) | Problem::DirectoryTaken => libc::EEXIST,
                Problem::Missing(_) => libc::ENOENT,
                Problem::TooMany => libc::EMLINK,
                Problem::NoSpace => libc::ENOSPC,
                Problem::NodeIsLate | Problem::TooManyReaders | Problem::HoldLost => libc::EAGAIN,
                Problem::NotRoot => libc::EPERM,
                Problem::Deleted => libc::ESTALE,
                Problem::ReadOnly => libc::EROFS,
            },
            Error::Quota(problem) => match problem {
                quota::Problem::Exceeded => libc::EDQUOT,
                quota::Problem::Missing => libc::ENOENT,
                quota::Problem::NotRoot => libc::EPERM,
                quota::Problem::NoTotals => libc::EOPNOTSUPP,
                quota::Problem::Uncounted => libc::EAGAIN,
            },
            Error::OtherTree => libc::EXDEV,
            Error::Deadlock => libc::EDEADLK,
            Error::TooManyLocks | Error::LockInDoubt => libc::ENOLCK,
            Error::TooManyOpen => libc::ENFILE,
            Error::TooMuchMemory => libc::ENOMEM,
            Error::Interrupted => libc::EINTR,
            Error::Locked
            | Error::Late(_)
            | Error::Retry
            | Error::Overtaken
            | Error::EndMoved
            | Error::NoLeader(_) => libc::EAGAIN,
            Error::Evicted
            | Error::Lost
            | Error::LocksLost
            | Error::PagesStuck
            | Error::StoreLost(_)
            | Error::ReadUnfinished
            | Error::Left
            | Error::NoScratch(_)
            | Error::Cold(_)
            | Error::Refused(_)
            | Error::Disk(_) => libc::EIO,
        }
    }
}

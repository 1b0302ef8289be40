//! The optional fields at the end of an inode.

use shoal_format::Timestamp;
use shoal_format::inode::{FileType, Inode, with_outline};

#[test]
fn a_tail_only_adds_to_an_inodes_bytes_and_outlasts_other_changes() {
    let plain = Inode::new(FileType::Regular, 0o644, Timestamp(7));
    let mut inode = plain.clone();
    inode.tail.set(200, Some(b"later"));
    inode.tail.set(3, Some(b""));
    assert_eq!(inode.encode(), [&plain.encode()[..], &[3, 0, 200, 5], b"later"].concat());
    let outline = |inode: &Inode| with_outline(&inode.encode(), <[u8]>::to_vec);
    assert_eq!(outline(&inode), outline(&plain));

    let changed = Inode { size: 9, ..Inode::decode(&inode.encode()).unwrap() };
    let mut tail = Inode::decode(&changed.encode()).unwrap().tail;
    assert_eq!((tail.get(200), tail.get(3), tail.get(4)), (Some(&b"later"[..]), Some(&b""[..]), None));
    tail.set(3, None);
    tail.set(200, None);
    assert_eq!(tail, plain.tail);

    for malformed in [&[3][..], &[3, 2, 0], &[3, 0, 3, 0], &[4, 0, 3, 0]] {
        assert!(Inode::decode(&[&plain.encode(), malformed].concat()).is_err());
    }
}

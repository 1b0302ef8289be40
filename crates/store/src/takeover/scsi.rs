//! SCSI's persistent reservations, on a disk or on a multipath device.
//!
//! Changes go through Linux's `IOC_PR_*`, which registers every path. On the kernels that we support that can't say who the holder is, so questions
//! go through `SG_IO`. NVMe has no such way, and so isn't reserved.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use shoal_format::limits::SECTOR;

use super::{Key, Lun};
use crate::medium::{BlockDevice, Drive};

const REGISTER: u32 = 0x4018_70c8;
const RESERVE: u32 = 0x4010_70c9;
const PREEMPT_AND_ABORT: u32 = 0x4018_70cc;
const IGNORE_EXISTING_KEY: u64 = 1;
/// Linux's number for Write Exclusive, Registrants Only. Plain Write Exclusive would refuse the holder's other paths.
const KIND: u64 = 3;
const SG_IO: u32 = 0x2285;

const CHECK_CONDITION: u8 = 0x02;
const RESERVATION_CONFLICT: u8 = 0x18;
const ILLEGAL_REQUEST: u8 = 5;
const UNIT_ATTENTION: u8 = 6;
/// Each change by another machine fails one command on each path, with a unit attention.
const TRIES: usize = 32;
const TIMEOUT_MS: u32 = 30_000;

pub struct Scsi(Drive);

impl Scsi {
    /// Fails with [`ErrorKind::Unsupported`] unless the drive is all of a LUN that has persistent reservations.
    pub fn on(drive: &Drive) -> io::Result<Self> {
        let scsi = Self(drive.clone());
        // READ CAPACITY (16). A partition or a logical volume passes commands on to a LUN that others use too.
        let capacity: [u8; 32] = scsi.ask(&[0x9e, 0x10, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 32, 0, 0])?;
        let (last, block) = (number(&capacity[..8]), number(&capacity[8..12]));
        // A LUN may have grown, and the kernel not have noticed yet. That can't be told from a part of it.
        if last.saturating_add(1).saturating_mul(block) != drive.size()? {
            return Err(io::Error::new(ErrorKind::Unsupported, "it is only part of a LUN"));
        }
        scsi.holder().map(|_| scsi)
    }

    fn ask<const N: usize>(&self, command: &[u8]) -> io::Result<[u8; N]> {
        /// `sg_io_hdr`.
        #[repr(C)]
        #[derive(Default)]
        struct Request {
            interface: i32,
            direction: i32,
            command_len: u8,
            sense_room: u8,
            vectors: u16,
            data_len: u32,
            data: usize,
            command: usize,
            sense: usize,
            timeout: u32,
            flags: u32,
            id: i32,
            tag: usize,
            status: [u8; 4],
            host_status: u16,
            driver_status: u16,
            rest: [u32; 3],
        }
        const FROM_DEVICE: i32 = -3;
        let unsupported = || io::Error::new(ErrorKind::Unsupported, "it has no SCSI persistent reservations");
        for _ in 0..TRIES {
            let (mut data, mut sense) = ([0; N], [0u8; 32]);
            let mut request = Request {
                interface: b'S'.into(),
                direction: FROM_DEVICE,
                command_len: command.len() as u8,
                sense_room: sense.len() as u8,
                data_len: N as u32,
                data: data.as_mut_ptr().expose_provenance(),
                command: command.as_ptr().expose_provenance(),
                sense: sense.as_mut_ptr().expose_provenance(),
                timeout: TIMEOUT_MS,
                ..Request::default()
            };
            // SAFETY: `request` has the layout of `sg_io_hdr`, and its three buffers have the lengths that it gives.
            if unsafe { libc::ioctl(self.0.as_raw_fd(), SG_IO as _, &raw mut request) } < 0 {
                let error = io::Error::last_os_error();
                return Err(match error.raw_os_error() {
                    Some(libc::ENOTTY | libc::EINVAL | libc::ENOSYS | libc::EOPNOTSUPP) => unsupported(),
                    _ => error,
                });
            }
            let is_descriptor = sense[0] & 0x7f >= 0x72;
            match (request.status[0], sense[if is_descriptor { 1 } else { 2 }] & 0xf) {
                (0, _) if request.host_status == 0 => return Ok(data),
                (CHECK_CONDITION, UNIT_ATTENTION) => {}
                (CHECK_CONDITION, ILLEGAL_REQUEST) => return Err(unsupported()),
                (status, sense) => {
                    let host = request.host_status;
                    return Err(io::Error::other(format!(
                        "a SCSI command failed (status {status:#x}, sense key {sense:#x}, host status {host:#x})"
                    )));
                }
            }
        }
        Err(io::Error::other("the array keeps reporting unit attentions"))
    }

    /// A conflict is no error. `argument` is a `pr_registration`, a `pr_reservation` or a `pr_preempt`.
    fn change(&self, call: u32, argument: &[u64; 3]) -> io::Result<()> {
        let mut status = 0;
        for _ in 0..TRIES {
            // SAFETY: each of these calls only reads its argument, of 24 bytes at most.
            status = unsafe { libc::ioctl(self.0.as_raw_fd(), call as _, argument.as_ptr()) };
            match status {
                ..0 => return Err(io::Error::last_os_error()),
                0 => return Ok(()),
                // Linux 6.1 gives the raw result, with the host's status above this byte.
                _ if status as u8 == RESERVATION_CONFLICT => return Ok(()),
                _ if status as u8 == CHECK_CONDITION => {}
                _ => break,
            }
        }
        Err(io::Error::other(format!("the array refused to change its reservation (status {status:#x})")))
    }
}

/// A `u32`, and another that is zero.
fn first_half(value: u64) -> u64 {
    if cfg!(target_endian = "big") { value << 32 } else { value }
}

fn number(big_endian: &[u8]) -> u64 {
    big_endian.iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

impl Lun for Scsi {
    fn holder(&self) -> io::Result<Option<Key>> {
        // PERSISTENT RESERVE IN, READ RESERVATION.
        let answer: [u8; 24] = self.ask(&[0x5e, 1, 0, 0, 0, 0, 0, 0, 24, 0])?;
        Ok((number(&answer[4..8]) > 0).then(|| Key(number(&answer[8..16]))))
    }

    fn register(&self, key: Key) -> io::Result<()> {
        // A deposed store may have left writes in this machine's cache. The array must refuse them while it still does.
        let _ = self.0.sync_data();
        self.change(REGISTER, &[0, key.0, first_half(IGNORE_EXISTING_KEY)])
    }

    fn unregister(&self, key: Key) -> io::Result<()> {
        // Likewise, ours must not come after the next store's. If they can't be written, they are dropped.
        let _ = self.0.sync_data();
        self.change(REGISTER, &[key.0, 0, 0])
    }

    fn reserve(&self, key: Key) -> io::Result<()> {
        self.change(RESERVE, &[key.0, first_half(KIND), 0])
    }

    fn preempt_and_abort(&self, key: Key, victim: Key) -> io::Result<()> {
        self.change(PREEMPT_AND_ABORT, &[key.0, victim.0, first_half(KIND)])
    }

    fn read_beat(&self) -> io::Result<Vec<u8>> {
        assert!(self.0.is_direct());
        let mut sector = vec![0; SECTOR as usize];
        self.0.read_exact_at(&mut sector, BlockDevice::BEAT_OFFSET).map(|()| sector)
    }

    fn write_beat(&self, sector: &[u8]) -> io::Result<()> {
        assert!(self.0.is_direct());
        self.0.write_all_at(sector, BlockDevice::BEAT_OFFSET)
    }
}

//! The Network Block Device protocol, "fixed newstyle", as far as the store speaks it.
//!
//! Its specification is `doc/proto.md` of the NBD project. All numbers are big-endian. Codes that
//! start with `0x53`, an S, are Shoal's own; see [`crate::reservation`].

use bytes::{Buf, BufMut};

use crate::Malformed;

/// The most bytes that one request reads or writes. More would hold up the requests behind it.
pub const MAX_REQUEST: u32 = 1 << 20;

/// The most data in an option or its reply. The specification allows 4 KiB for an export's name.
const MAX_OPTION: u32 = 8 << 10;

/// The [`Request::weight`] that our client has unanswered, at most, in changes and again in other
/// requests. A store takes in more than both, so it never stops listening to such a client.
pub const WINDOW: usize = 4 << 20;

/// A server's first words: two magic numbers, then the flags "fixed newstyle" and "no zeroes".
pub const GREETING: &[u8; 18] = b"NBDMAGICIHAVEOPT\0\x03";

/// What a standby says in place of that. It then hangs up, unless the client secures the connection and knocks.
pub mod standby {
    pub const READY: &[u8; 18] = b"SHOAL-STANDBY yes\n";
    pub const NOT_READY: &[u8; 18] = b"SHOAL-STANDBY no \n";
    /// From a client that can't reach the store that serves.
    pub const KNOCK: u64 = u64::from_be_bytes(*b"KNOCKING");
}

/// The client's flags, in reply to the greeting.
pub const FIXED_NEWSTYLE: u32 = 1;
pub const NO_ZEROES: u32 = 2;

/// The transmission flags that other clients get: has flags, read-only, can have several connections.
pub const EXPORT_FLAGS: u16 = 1 | 1 << 1 | 1 << 8;

/// The one metadata context, which tells holes from data, and the number that we give it.
pub const ALLOCATION: &[u8] = b"base:allocation";
pub const ALLOCATION_ID: u32 = 1;
/// In that context: a hole, which reads as zeros.
pub const HOLE: u32 = 3;

pub mod option {
    pub const EXPORT_NAME: u32 = 1;
    pub const ABORT: u32 = 2;
    pub const LIST: u32 = 3;
    pub const STARTTLS: u32 = 5;
    pub const INFO: u32 = 6;
    pub const GO: u32 = 7;
    pub const STRUCTURED_REPLY: u32 = 8;
    pub const LIST_META_CONTEXT: u32 = 9;
    pub const SET_META_CONTEXT: u32 = 10;
    /// Like `GO` with structured replies. Holds a `Hello`, and its `ACK` a `Result<Welcome, Unwelcome>`.
    pub const HELLO: u32 = hello_in(crate::limits::PROTOCOL_VERSION);

    /// Each protocol has its own. A client tries them from its newest down, until the store supports one.
    pub const fn hello_in(protocol: u32) -> u32 {
        0x5300_0000 | protocol
    }

    /// If `option` is a hello.
    pub fn protocol_of(option: u32) -> Option<u32> {
        Some(option & 0xffff).filter(|protocol| hello_in(*protocol) == option)
    }
}

/// The kinds of reply to an option.
pub mod reply {
    pub const ACK: u32 = 1;
    pub const SERVER: u32 = 2;
    pub const INFO: u32 = 3;
    pub const META_CONTEXT: u32 = 4;
    pub const UNSUPPORTED: u32 = 1 << 31 | 1;
    pub const POLICY: u32 = 1 << 31 | 2;
    pub const INVALID: u32 = 1 << 31 | 3;
    pub const TLS_REQUIRED: u32 = 1 << 31 | 5;
}

pub mod command {
    pub const READ: u16 = 0;
    pub const WRITE: u16 = 1;
    pub const DISCONNECT: u16 = 2;
    pub const FLUSH: u16 = 3;
    pub const BLOCK_STATUS: u16 = 7;
    /// Followed by a `Control`.
    pub const CONTROL: u16 = 0x5300;
    /// NBD's trim with the length in sectors, since 32 bits of bytes are little on 2 PiB.
    pub const DISCARD: u16 = 0x5301;
}

/// The kinds of structured reply.
pub mod chunk {
    pub const NONE: u16 = 0;
    /// An offset (`u64`), then data.
    pub const DATA: u16 = 1;
    /// A context (`u32`), then lengths and their flags (`u32` each).
    pub const BLOCK_STATUS: u16 = 5;
    /// An `Answer`.
    pub const ANSWER: u16 = 0x5300;
    /// Empty, and no answer: more of this request has arrived, and the store waits for the rest.
    pub const ARRIVING: u16 = 0x5301;
    /// An error (`u32`), and the length (`u16`) of a message that follows.
    pub const ERROR: u16 = 1 << 15 | 1;
}

pub mod error {
    pub const NOT_PERMITTED: u32 = 1;
    pub const IO: u32 = 5;
    pub const INVALID: u32 = 22;
    pub const FENCED: u32 = 0x5300;
}

/// An option's header: `IHAVEOPT`, the option (`u32`), the length of its data (`u32`).
pub const OPTION_BYTES: usize = 16;

pub fn encode_option(option: u32, data: &[u8]) -> Vec<u8> {
    [b"IHAVEOPT", &option.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat()
}

/// The option, and the length of its data.
pub fn decode_option(header: &[u8; OPTION_BYTES]) -> Result<(u32, usize), Malformed> {
    let mut rest = header.strip_prefix(b"IHAVEOPT").ok_or(Malformed("NBD option"))?;
    code_and_length(&mut rest)
}

/// The header of an option's reply: magic (`u64`), the option, the kind, the length (`u32` each).
pub const OPTION_REPLY_BYTES: usize = 20;
const OPTION_REPLY_MAGIC: [u8; 8] = 0x3_e889_0455_65a9_u64.to_be_bytes();

pub fn encode_option_reply(option: u32, kind: u32, data: &[u8]) -> Vec<u8> {
    let words = [option, kind, data.len() as u32].map(u32::to_be_bytes);
    [&OPTION_REPLY_MAGIC, words.as_flattened(), data].concat()
}

/// The kind of reply, and the length of its data.
pub fn decode_option_reply(header: &[u8; OPTION_REPLY_BYTES]) -> Result<(u32, usize), Malformed> {
    let rest = header.strip_prefix(&OPTION_REPLY_MAGIC).ok_or(Malformed("reply to an NBD option"))?;
    code_and_length(&mut &rest[4..])
}

fn code_and_length(bytes: &mut &[u8]) -> Result<(u32, usize), Malformed> {
    match (bytes.get_u32(), bytes.get_u32()) {
        (code, len @ ..=MAX_OPTION) => Ok((code, len as usize)),
        _ => Err(Malformed("NBD option: it is too long")),
    }
}

/// The queries in a metadata option: an export's name, a count, and that many queries, with each
/// string after its length (`u32` each).
pub fn decode_queries(mut data: &[u8]) -> Option<Vec<&[u8]>> {
    fn string<'a>(data: &mut &'a [u8]) -> Option<&'a [u8]> {
        let len = data.try_get_u32().ok()?;
        data.split_off(..len as usize)
    }
    string(&mut data)?;
    let count = data.try_get_u32().ok()?;
    (0..count).map(|_| string(&mut data)).collect()
}

/// Magic (`u32`), flags (`u16`), then these fields.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Request {
    pub command: u16,
    pub cookie: u64,
    pub offset: u64,
    pub len: u32,
}

impl Request {
    pub const BYTES: usize = 28;
    const MAGIC: u32 = 0x2560_9513;

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(Self::BYTES);
        bytes.put_u32(Self::MAGIC);
        bytes.put_u16(0);
        bytes.put_u16(self.command);
        bytes.put_u64(self.cookie);
        bytes.put_u64(self.offset);
        bytes.put_u32(self.len);
        bytes
    }

    /// The flags are left out: none changes what the store does.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.len() != Self::BYTES || bytes.get_u32() != Self::MAGIC {
            return Err(Malformed("NBD request"));
        }
        bytes.advance(2);
        let request = Self {
            command: bytes.get_u16(),
            cookie: bytes.get_u64(),
            offset: bytes.get_u64(),
            len: bytes.get_u32(),
        };
        if request.payload() > MAX_REQUEST as usize {
            return Err(Malformed("NBD request: it is too long"));
        }
        Ok(request)
    }

    /// The bytes that follow it.
    pub fn payload(&self) -> usize {
        if matches!(self.command, command::WRITE | command::CONTROL) { self.len as usize } else { 0 }
    }

    /// The store carries out one connection's changes in the order in which they were sent.
    pub fn is_change(&self) -> bool {
        matches!(self.command, command::WRITE | command::DISCARD | command::FLUSH)
    }

    /// The memory that it takes at the store, with a floor that bounds the number of small ones.
    pub fn weight(&self) -> usize {
        let bytes = if self.command == command::READ { self.len as usize } else { self.payload() };
        bytes.max(16 << 10)
    }
}

/// A reply for a client that didn't ask for structured ones. A read's data follows it.
pub fn encode_simple_reply(cookie: u64, error: u32, bytes: &mut Vec<u8>) {
    bytes.put_u32(0x6744_6698);
    bytes.put_u32(error);
    bytes.put_u64(cookie);
}

/// A structured reply's header: magic (`u32`), flags (`u16`), then these fields. The store answers
/// each request with a single one, so the flags always say "done". They do in a [`chunk::ARRIVING`] too.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Chunk {
    pub kind: u16,
    pub cookie: u64,
    pub len: u32,
}

impl Chunk {
    pub const BYTES: usize = 20;
    const MAGIC: u32 = 0x668e_33ef;
    const DONE: u16 = 1;

    pub fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.put_u32(Self::MAGIC);
        bytes.put_u16(Self::DONE);
        bytes.put_u16(self.kind);
        bytes.put_u64(self.cookie);
        bytes.put_u32(self.len);
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.len() != Self::BYTES || bytes.get_u32() != Self::MAGIC || bytes.get_u16() != Self::DONE {
            return Err(Malformed("NBD reply"));
        }
        let chunk = Self { kind: bytes.get_u16(), cookie: bytes.get_u64(), len: bytes.get_u32() };
        if chunk.len > MAX_REQUEST + 8 { Err(Malformed("NBD reply: it is too long")) } else { Ok(chunk) }
    }
}

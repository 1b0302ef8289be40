//! The forms that a reply takes, by what its client has negotiated.

use bytes::BufMut;
use shoal_format::codec;
use shoal_format::nbd::{self, Chunk, Request, chunk};
use shoal_format::release::speaking;
use shoal_format::reservation::{Answer, Control};

/// What a client understands. Each includes the one before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dialect {
    Simple,
    Structured,
    /// With its protocol.
    Shoal(u32),
}

impl Dialect {
    /// The start of a good reply, with room for a body of `len`.
    fn header(self, cookie: u64, kind: u16, len: usize) -> Vec<u8> {
        let mut reply = Vec::with_capacity(Chunk::BYTES + len);
        match self {
            Self::Simple => nbd::encode_simple_reply(cookie, 0, &mut reply),
            _ => Chunk { kind, cookie, len: len as u32 }.encode(&mut reply),
        }
        reply
    }

    pub fn reply(self, cookie: u64, kind: u16, body: &[u8]) -> Vec<u8> {
        let mut reply = self.header(cookie, kind, body.len());
        reply.put_slice(body);
        reply
    }

    /// A read's reply, and where in it the data belongs.
    pub fn blank_read(self, Request { cookie, offset, len, .. }: Request) -> (Vec<u8>, usize) {
        let mut reply = self.header(cookie, chunk::DATA, 8 + len as usize);
        if self >= Self::Structured {
            reply.put_u64(offset);
        }
        let start = reply.len();
        reply.resize(start + len as usize, 0);
        (reply, start)
    }

    pub fn control(self, payload: &[u8]) -> Option<Control> {
        let Self::Shoal(protocol) = self else { return None };
        speaking(protocol, || codec::decode(payload, "control")).ok()
    }

    pub fn answer(self, cookie: u64, answer: &Answer) -> Vec<u8> {
        match self {
            Self::Shoal(protocol) => {
                self.reply(cookie, chunk::ANSWER, &speaking(protocol, || codec::encode(answer)))
            }
            _ => self.reply(cookie, chunk::NONE, &[]),
        }
    }

    pub fn error(self, cookie: u64, code: u32) -> Vec<u8> {
        if self >= Self::Structured {
            return self.reply(cookie, chunk::ERROR, &[&code.to_be_bytes()[..], &[0, 0]].concat());
        }
        let mut reply = Vec::new();
        nbd::encode_simple_reply(cookie, code, &mut reply);
        reply
    }
}

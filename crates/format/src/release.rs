//! How neighbouring releases work together. CONTRIBUTING.md has the rules for changing a message.
//!
//! A process speaks a range of protocols, and a connection uses the newest that both of its ends speak.

use std::cell::Cell;
use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::{OLDEST_PROTOCOL, PROTOCOL_VERSION};

/// Those that this program speaks.
pub const PROTOCOLS: RangeInclusive<u32> = OLDEST_PROTOCOL..=PROTOCOL_VERSION;

/// What a process runs. It is sent before any protocol is agreed on, and stored, so its layout never changes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The newest that it speaks. One release is older than another if this is lower.
    pub protocol: u32,
    pub oldest_protocol: u32,
    pub version: String,
}

impl Release {
    pub fn ours() -> Self {
        let version = env!("CARGO_PKG_VERSION").into();
        Self { protocol: PROTOCOL_VERSION, oldest_protocol: OLDEST_PROTOCOL, version }
    }

    pub fn protocols(&self) -> RangeInclusive<u32> {
        self.oldest_protocol..=self.protocol
    }

    /// The newest protocol that both speak.
    pub fn common_protocol(&self, other: &Self) -> Option<u32> {
        let newest = self.protocol.min(other.protocol);
        (newest >= self.oldest_protocol.max(other.oldest_protocol)).then_some(newest)
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} (protocol {})", self.version.escape_debug(), self.protocol)
    }
}

/// A server's answer to a client's [`Release`]. Its layout never changes either.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Agreement {
    WrongVersion { server: u32 },
    Protocol(u32),
}

thread_local! {
    static SPOKEN: Cell<u32> = const { Cell::new(PROTOCOL_VERSION) };
}

/// Within `work`, messages are encoded and decoded as `protocol` has them.
pub fn speaking<T>(protocol: u32, work: impl FnOnce() -> T) -> T {
    let before = SPOKEN.replace(protocol);
    let output = work();
    SPOKEN.set(before);
    output
}

/// The protocol in which messages are being encoded and decoded.
pub(crate) fn spoken() -> u32 {
    SPOKEN.get()
}

/// A field that was added to a message in protocol `N`. An earlier protocol doesn't send it, and it arrives as the default.
/// It must not be in anything that is stored.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Since<const N: u32, T>(pub T);

impl<const N: u32, T: Serialize> Serialize for Since<N, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if SPOKEN.get() < N { serializer.serialize_unit() } else { self.0.serialize(serializer) }
    }
}

impl<'de, const N: u32, T: Deserialize<'de> + Default> Deserialize<'de> for Since<N, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if SPOKEN.get() < N { Ok(Self::default()) } else { T::deserialize(deserializer).map(Self) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn only_neighbours_have_a_protocol_in_common() {
        let [a, b, c] = [20, 21, 22].map(|protocol| Release {
            protocol,
            oldest_protocol: protocol - 1,
            ..Release::ours()
        });
        let pairs = [(&a, &b), (&b, &a), (&b, &b), (&a, &c), (&c, &a)];
        assert_eq!(pairs.map(|(x, y)| x.common_protocol(y)), [Some(20), Some(20), Some(21), None, None]);
    }

    #[test]
    fn a_later_field_leaves_no_trace_in_an_earlier_protocol() {
        type Later = (u8, Since<21, String>, u8);
        let later: Later = (1, Since("new".into()), 2);
        let [old, new] = [20, 21].map(|protocol| speaking(protocol, || codec::encode(&later)));
        assert_eq!(old, codec::encode(&(1u8, 2u8)));
        assert_eq!(speaking(20, || codec::decode::<Later>(&old, "")), Ok((1, Since::default(), 2)));
        assert_eq!(speaking(21, || codec::decode(&new, "")), Ok(later));
    }

    #[test]
    fn the_first_words_never_change() {
        let release = Release { protocol: 17, oldest_protocol: 16, version: "0.3".into() };
        assert_eq!(codec::encode(&release), b"\x11\x10\x030.3");
        assert_eq!(codec::encode(&Agreement::WrongVersion { server: 16 }), [0, 16]);
        assert_eq!(codec::encode(&Agreement::Protocol(16)), [1, 16]);
    }
}

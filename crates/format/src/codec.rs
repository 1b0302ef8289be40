//! The one serialisation, `postcard`, and the one way in which decoding fails.

use serde::{Deserialize, Serialize};

/// Bytes that are not what they should be. It names the thing that was expected.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_onto(value, Vec::with_capacity(64))
}

/// Appends `value` to `buffer`.
pub fn encode_onto<T: Serialize + ?Sized>(value: &T, buffer: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, buffer).expect("our types serialise, and a Vec never fills")
}

/// The length of the encoding of `value`.
pub fn size<T: Serialize + ?Sized>(value: &T) -> u64 {
    let counter = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, counter).expect("our types serialise") as u64
}

/// Lends the encoding of `value`, which is on the stack if it is short.
pub fn with_encoded<T: Serialize, R>(value: &T, use_bytes: impl FnOnce(&[u8]) -> R) -> R {
    match postcard::to_slice(value, &mut [0; 384]) {
        Ok(bytes) => use_bytes(bytes),
        Err(_too_long) => use_bytes(&encode(value)),
    }
}

/// Decodes all of `bytes`; anything left over is an error.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8], what: &'static str) -> Result<T, Malformed> {
    match decode_front(bytes, what)? {
        (value, []) => Ok(value),
        _ => Err(Malformed(what)),
    }
}

/// Decodes a value from the front of `bytes`, and returns the rest too.
pub fn decode_front<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    what: &'static str,
) -> Result<(T, &'a [u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed(what))
}

//! The `COSE_Sign1` envelope (RFC 9052) around everything that an identity signs.
//!
//! Invariants:
//! - The protected header names a domain, so a signature on one kind of thing is never valid for
//!   another, nor for another version of its format.
//! - A value has one encoding. Each reader takes the fields out, builds the envelope again and
//!   requires the same bytes ([`is_encoding_of`]), so no byte goes unchecked.

use ciborium::Value;
use coset::{CoseSign1, CoseSign1Builder, HeaderBuilder, TaggedCborSerializable, iana};

use crate::ServiceKey;

/// The start of every protected header: the algorithm and the domain tag.
pub(crate) fn protected(domain: &str) -> HeaderBuilder {
    HeaderBuilder::new()
        .algorithm(iana::Algorithm::EdDSA)
        .content_type(domain.to_owned())
}

/// An unsigned envelope whose payload is the CBOR array of `fields`.
pub(crate) fn attached(domain: &str, fields: Vec<Value>) -> CoseSign1 {
    CoseSign1Builder::new()
        .protected(protected(domain).build())
        .payload(to_cbor(&Value::Array(fields)))
        .build()
}

/// The bytes of `envelope` under `signature`.
pub(crate) fn encode(mut envelope: CoseSign1, signature: &[u8]) -> Vec<u8> {
    envelope.signature = signature.to_vec();
    envelope.to_tagged_vec().expect("our headers are valid")
}

/// The bytes of `envelope`, whose payload is attached, under `key`'s signature.
pub(crate) fn sign(envelope: CoseSign1, key: &ServiceKey) -> Vec<u8> {
    let signature = key.sign(&envelope.tbs_data(&[]));
    encode(envelope, &signature)
}

/// Whether `bytes` are exactly `envelope` under `signature`.
pub(crate) fn is_encoding_of(bytes: &[u8], envelope: CoseSign1, signature: &[u8]) -> bool {
    signature.len() == 64 && encode(envelope, signature) == bytes
}

/// Parses an envelope of at most `limit` bytes.
pub(crate) fn decode(bytes: &[u8], limit: usize) -> Option<CoseSign1> {
    (bytes.len() <= limit).then(|| CoseSign1::from_tagged_slice(bytes).ok())?
}

pub(crate) fn to_cbor(value: &Value) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    ciborium::into_writer(value, &mut bytes).expect("a vector takes any value");
    bytes
}

pub(crate) fn bytes(bytes: &[u8]) -> Value {
    Value::Bytes(bytes.to_vec())
}

pub(crate) fn array<T>(items: impl IntoIterator<Item = T>, each: impl Fn(T) -> Value) -> Value {
    Value::Array(items.into_iter().map(each).collect())
}

pub(crate) fn optional<T>(item: Option<T>, some: impl FnOnce(T) -> Value) -> Value {
    item.map_or(Value::Null, some)
}

/// Reads a CBOR array's elements in order. Each read is `None` if the next is of another type.
pub(crate) struct Fields(std::vec::IntoIter<Value>);

impl Fields {
    pub(crate) fn parse(cbor: &[u8]) -> Option<Self> {
        Self::of(ciborium::from_reader(cbor).ok()?)
    }

    pub(crate) fn of(array: Value) -> Option<Self> {
        Some(Self(array.into_array().ok()?.into_iter()))
    }

    pub(crate) fn number<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let number = u64::try_from(self.0.next()?.as_integer()?).ok()?;
        number.try_into().ok()
    }

    pub(crate) fn fixed<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.next()?.into_bytes().ok()?.try_into().ok()
    }

    pub(crate) fn bytes(&mut self) -> Option<Vec<u8>> {
        self.0.next()?.into_bytes().ok()
    }

    pub(crate) fn boolean(&mut self) -> Option<bool> {
        self.0.next()?.as_bool()
    }

    pub(crate) fn text(&mut self) -> Option<String> {
        self.0.next()?.into_text().ok()
    }

    pub(crate) fn array(&mut self) -> Option<Self> {
        Self::of(self.0.next()?)
    }
}

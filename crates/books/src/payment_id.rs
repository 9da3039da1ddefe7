//! The name that a bank gives a payment, so that the payment is made once however often it is sent.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;

use kedge_trust::Time;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use uuid::Uuid;
use uuid::fmt::Hyphenated;

use crate::limits::{self, Invalid, MAX_NAME_BYTES};
use crate::wire::{self, Malformed, Reader};

/// 1 to 64 bytes of text, unique within one bank for ever. Ids are compared byte for byte, but a
/// UUID with its hyphens is put in lower case first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PaymentId {
    /// Zero beyond `len`.
    bytes: [u8; MAX_NAME_BYTES],
    len: u8,
}

impl PaymentId {
    pub fn new(text: &str) -> Result<Self, Invalid> {
        limits::check_name("id", text)?;
        let mut bytes = [0; MAX_NAME_BYTES];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        if as_uuid(text.as_bytes()).is_some() {
            bytes.make_ascii_lowercase();
        }
        Ok(Self {
            bytes,
            len: text.len() as u8,
        })
    }

    /// An id as a leaf or a batch holds it, which is as [`Self::new`] left it.
    pub(crate) fn from_stored(bytes: &[u8]) -> Result<Self, Malformed> {
        let id = Self::new(wire::text(bytes)?).ok();
        id.filter(|id| id.as_bytes() == bytes).ok_or(BAD_ID)
    }

    /// A UUIDv7 of that time, made from ten random bytes.
    pub fn v7(time: Time, random: [u8; 10]) -> Self {
        Self::from(uuid::Builder::from_unix_timestamp_millis(time.millis(), &random).into_uuid())
    }

    /// A UUIDv4, such as a UETR, made from sixteen random bytes.
    pub fn v4(random: [u8; 16]) -> Self {
        Self::from(uuid::Builder::from_random_bytes(random).into_uuid())
    }

    /// The time in it, if it is a UUIDv7.
    pub fn date(&self) -> Option<Time> {
        date_of(self.as_bytes())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.len)]
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(self.as_bytes()).expect("it was made from text")
    }
}

const BAD_ID: Malformed = Malformed("an id is malformed");

#[inline]
pub(crate) fn read_id<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], Malformed> {
    let id = Some(reader.short()?).filter(|id| (1..=MAX_NAME_BYTES).contains(&id.len()));
    id.ok_or(BAD_ID)
}

/// [`PaymentId::date`], for an id as a leaf holds it.
#[inline]
pub(crate) fn date_of(id: &[u8]) -> Option<Time> {
    let is_v7 = |uuid: &Uuid| {
        uuid.get_version() == Some(uuid::Version::SortRand)
            && uuid.get_variant() == uuid::Variant::RFC4122
    };
    let millis = as_uuid(id).filter(is_v7)?.as_u64_pair().0 >> 16;
    Some(Time::from_millis(millis))
}

#[inline]
fn as_uuid(id: &[u8]) -> Option<Uuid> {
    (id.len() == Hyphenated::LENGTH).then(|| Uuid::try_parse_ascii(id).ok())?
}

impl From<Uuid> for PaymentId {
    fn from(uuid: Uuid) -> Self {
        let mut bytes = [0; MAX_NAME_BYTES];
        let len = uuid.hyphenated().encode_lower(&mut bytes).len() as u8;
        Self { bytes, len }
    }
}

impl FromStr for PaymentId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        Self::new(text)
    }
}

impl Hash for PaymentId {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_bytes().hash(state);
    }
}

impl fmt::Display for PaymentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl fmt::Debug for PaymentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl Serialize for PaymentId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for PaymentId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Text;

        impl de::Visitor<'_> for Text {
            type Value = PaymentId;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "an id: a string of 1 to {MAX_NAME_BYTES} bytes")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<PaymentId, E> {
                PaymentId::new(text).map_err(E::custom)
            }
        }

        deserializer.deserialize_str(Text)
    }
}

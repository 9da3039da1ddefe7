//! Bytes that travel with a payment, such as its scheme's own message.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// In JSON it is base64, with padding. The ledger never reads it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Attachment(pub Vec<u8>);

impl Serialize for Attachment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Attachment {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = STANDARD.decode(String::deserialize(deserializer)?);
        let unreadable = |why| de::Error::custom(format!("an attachment is not base64 ({why})"));
        bytes.map(Self).map_err(unreadable)
    }
}

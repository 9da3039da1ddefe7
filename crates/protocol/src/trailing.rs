//! A field that a release adds to a message, while nodes of the release before it still run.

use serde::{Deserialize, Deserializer, Serialize};

/// It must come last in its frame. An earlier node sends none, and passes over one that it is sent;
/// whereas a call that it does not know makes it hang up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Trailing<T>(pub Option<T>);

impl<T> Default for Trailing<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Trailing<T> {
    pub fn is_none(&self) -> bool {
        self.0.is_none()
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Trailing<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // Only the frame's end can be in the way of one byte. Any later error is an error.
        struct Field<T>(std::marker::PhantomData<T>);

        impl<'de, T: Deserialize<'de>> serde::de::Visitor<'de> for Field<T> {
            type Value = Trailing<T>;

            fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str("a last field, or nothing")
            }

            fn visit_seq<A: serde::de::SeqAccess<'de>>(
                self,
                mut parts: A,
            ) -> Result<Self::Value, A::Error> {
                match parts.next_element::<u8>() {
                    Ok(Some(1..)) => parts.next_element().map(Trailing),
                    _ => Ok(Trailing(None)),
                }
            }
        }

        deserializer.deserialize_tuple(2, Field(std::marker::PhantomData))
    }
}

#[cfg(test)]
mod tests {
    use postcard::{from_bytes, to_stdvec};

    use super::*;

    #[test]
    fn nodes_with_and_without_the_field_read_each_other() {
        let with = to_stdvec(&(7u8, Trailing(Some(300u64)))).unwrap();
        let read = |bytes: &[u8]| from_bytes::<(u8, Trailing<u64>)>(bytes);
        assert_eq!(read(&with), Ok((7, Trailing(Some(300)))));
        assert_eq!(from_bytes::<u8>(&with), Ok(7));
        assert_eq!(read(&with[..1]), Ok((7, Trailing(None))));
        assert!(read(&with[..3]).is_err());
    }
}

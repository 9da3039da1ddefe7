//! How a [`Lineage`] is written.
//!
//! JSON names its fields, so a reader passes over those that it does not know. The binary form, which
//! nodes store and send, has no names. There a lineage with keepers begins with a tag in place of
//! the certificate, and any other keeps the layout that earlier releases stored.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Lineage;

const WITH_KEEPERS: &str = "kedge.lineage.v2";

impl Serialize for Lineage {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let lists = (
            &self.links,
            &self.rosters,
            &self.successions,
            &self.policies,
            &self.plans,
            &self.opened,
        );
        let keepers = (&self.keeper_lists, &self.keeper_successions);
        match keepers.0.is_empty() && keepers.1.is_empty() && self.certificate != WITH_KEEPERS {
            true => (&self.certificate, lists).serialize(to),
            false => (WITH_KEEPERS, keepers, &self.certificate, lists).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Lineage {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match from.is_human_readable() {
            true => Self::deserialize(from),
            false => from.deserialize_tuple(4, Binary),
        }
    }
}

struct Binary;

impl<'de> Visitor<'de> for Binary {
    type Value = Lineage;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a lineage")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Lineage, A::Error> {
        let mut it = Lineage {
            certificate: next(&mut parts)?,
            ..Lineage::default()
        };
        if it.certificate == WITH_KEEPERS {
            (it.keeper_lists, it.keeper_successions) = next(&mut parts)?;
            it.certificate = next(&mut parts)?;
        }
        (
            it.links,
            it.rosters,
            it.successions,
            it.policies,
            it.plans,
            it.opened,
        ) = next(&mut parts)?;
        Ok(it)
    }
}

fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(parts: &mut A) -> Result<T, A::Error> {
    (parts.next_element()?).ok_or_else(|| A::Error::custom("the lineage is cut short"))
}

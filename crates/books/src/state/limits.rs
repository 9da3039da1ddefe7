//! The credit limits and freezes that have been set since an account was opened.
//!
//! They lie apart from the terms, so that a full chunk of terms never changes. An account that has
//! none set is not frozen, and has the limit that it was opened with.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::CHUNK;
use crate::limits::MAX_AMOUNT;
use crate::wire::{Malformed, Put, Reader};

/// What the operator can change about an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Limit {
    pub credit_limit: u64,
    pub frozen: bool,
}

/// The limits set in one chunk, by slot. None that is committed is ever removed. Clones share them until one changes.
#[derive(Clone, Debug, Default)]
pub(crate) struct LimitColumn(Option<Arc<BTreeMap<u16, Limit>>>);

impl LimitColumn {
    pub fn from_piece(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut column = Self::default();
        column.apply(bytes).map(|()| column)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    #[inline]
    pub fn get(&self, slot: usize) -> Option<Limit> {
        self.0.as_ref()?.get(&(slot as u16)).copied()
    }

    /// Returns what was set before. `None` takes back a slot's first limit.
    pub fn set(&mut self, slot: usize, limit: Option<Limit>) -> Option<Limit> {
        let limits = Arc::make_mut(self.0.get_or_insert_default());
        let before = match limit {
            Some(limit) => limits.insert(slot as u16, limit),
            None => limits.remove(&(slot as u16)),
        };
        self.0.take_if(|limits| limits.is_empty());
        before
    }

    /// Whether every slot with a limit is below `len`.
    pub fn fits(&self, len: usize) -> bool {
        let last = self.0.as_ref().and_then(|limits| limits.keys().next_back());
        last.is_none_or(|slot| usize::from(*slot) < len)
    }

    pub fn encode(&self) -> Vec<u8> {
        self.since(&Self::default())
    }

    /// The encoding of those limits that `earlier` lacks, or has otherwise.
    pub fn since(&self, earlier: &Self) -> Vec<u8> {
        let mut out = Vec::new();
        let earlier = earlier.0.as_ref();
        let is_shared = |limits| earlier.is_some_and(|earlier| Arc::ptr_eq(earlier, limits));
        let changed = self.0.iter().filter(|limits| !is_shared(limits));
        for (slot, limit) in changed.flat_map(|limits| limits.iter()) {
            if earlier.and_then(|earlier| earlier.get(slot)) != Some(limit) {
                out.extend_from_slice(&slot.to_le_bytes());
                out.put_varint(limit.credit_limit);
                out.push(limit.frozen.into());
            }
        }
        out
    }

    /// Sets the limits in `encoded`.
    pub fn apply(&mut self, encoded: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader::new(encoded);
        while !reader.is_empty() {
            let (slot, credit_limit, frozen) = (reader.u16()?, reader.varint()?, reader.u8()?);
            if usize::from(slot) >= CHUNK || credit_limit > MAX_AMOUNT || frozen > 1 {
                return Err(Malformed("an account's limit is out of range"));
            }
            let limit = Limit {
                credit_limit,
                frozen: frozen == 1,
            };
            Arc::make_mut(self.0.get_or_insert_default()).insert(slot, limit);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delta_holds_only_the_limits_that_changed_and_leads_to_the_same_piece() {
        let earlier = LimitColumn::from_piece(&[3, 0, 50, 0, 9, 0, 60, 0]).unwrap();
        let mut later = earlier.clone();
        assert!(later.since(&earlier).is_empty());
        later
            .apply(&[9, 0, 60, 1, 3, 0, 50, 0, 1, 0, 0, 0])
            .unwrap();
        let delta = later.since(&earlier);
        assert_eq!(delta, [1, 0, 0, 0, 9, 0, 60, 1]);
        let mut followed = earlier;
        followed.apply(&delta).unwrap();
        assert_eq!(followed.encode(), later.encode());
        assert!(later.fits(10) && !later.fits(9));
    }
}

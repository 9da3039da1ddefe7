//! The keepers in the directory.
//!
//! The operators say who should keep the ledger: [`Directory::keepers`]. The service then recovers to
//! a successor whose signed list, which alone says who counts, has those: [`Directory::keeper_list`].
//!
//! Invariant: an operator's request leaves no keepers only if there were none, and otherwise three at
//! least. Only an opening can remove them all.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use kedge_trust::{Anchor, Fingerprint, KeeperList, Lineage};

use crate::directory::{Change, Directory, Member};

impl Directory {
    /// What `recover_after` may be. An ordinary election takes almost the least.
    pub const RECOVER_AFTER_MS: RangeInclusive<u32> = 500..=86_400_000;

    /// The keepers that the operators have named, in order of name.
    pub fn keepers(&self) -> impl ExactSizeIterator<Item = &Member> + Clone {
        self.keepers.values()
    }

    pub fn keeper(&self, name: &str) -> Option<&Member> {
        self.keepers.get(name)
    }

    /// The newest list of `identity`'s keepers, if it has any.
    pub fn keeper_list(&self, identity: &Fingerprint) -> Option<&KeeperList> {
        self.lineage().keeper_lists_of(identity).pop()
    }

    /// Whether the operators have named other keepers than `identity` has, or other addresses.
    pub fn keepers_are_changing(&self, identity: &Fingerprint) -> bool {
        (self.keeper_list(identity)).is_some_and(|list| {
            !(list.keepers.iter().map(Member::from)).eq(self.keepers().cloned())
        })
    }

    /// How long the keepers must miss a leader before the service recovers by itself.
    pub fn recover_after(&self) -> Option<Duration> {
        Some(Duration::from_millis(self.recover_after_ms?.get().into()))
    }

    pub(crate) fn set_recover_after(&mut self, millis: Option<NonZeroU32>) -> Result<bool, String> {
        if millis.is_some_and(|it| !Self::RECOVER_AFTER_MS.contains(&it.get())) {
            return Err("recover_after must be from 500 ms to a day".into());
        }
        Ok(std::mem::replace(&mut self.recover_after_ms, millis) != millis)
    }

    /// Whether a replica may become a spare, and keep its key. Without keepers the keys of former
    /// replicas would add up to a majority of an old roster, which banks follow.
    pub(crate) fn seats_move(&self) -> bool {
        !self.keepers.is_empty()
    }

    /// With those of the `noted` successions that its keepers have signed. An identity's own is signed
    /// after its opening is made, so its log lacks that until a leader has recorded it.
    #[must_use]
    pub fn with_successions<'a>(&self, noted: impl IntoIterator<Item = &'a Lineage>) -> Self {
        let mut whole = self.clone();
        for signed in noted.into_iter().flat_map(|it| &it.keeper_successions) {
            let _unfit = whole.apply(&Change::KeeperSuccession(signed.clone().into()));
        }
        whole
    }

    /// The identities from which only unattended recoveries lead to `identity`, newest first.
    pub fn automatic_ancestors(&self, identity: Fingerprint) -> Vec<Fingerprint> {
        let mut ancestors = Vec::new();
        for signed in self.lineage().keeper_successions().iter().rev() {
            let (step, child) = (&signed.statement, ancestors.last().unwrap_or(&identity));
            let made = Anchor::from_pem(step.certificate.as_bytes());
            match made.is_ok_and(|it| it.fingerprint() == *child) {
                true if step.automatic => ancestors.push(step.parent),
                // It came after `identity`.
                false if ancestors.is_empty() => {}
                _ => break,
            }
        }
        ancestors
    }

    /// Whether what was approved under the identity `named` may be done under `identity`. No operator
    /// decided anything in an unattended recovery, so it ends no approval.
    pub fn continues(&self, named: Fingerprint, identity: Fingerprint) -> bool {
        named == identity || self.automatic_ancestors(identity).contains(&named)
    }

    /// Refuses the outcome of a request that began with the directory `before`.
    pub fn check_keepers(&self, before: &Self) -> Result<(), String> {
        let (count, fewest) = (self.keepers.len(), KeeperList::FEWEST);
        if count < fewest && self.keepers != before.keepers {
            return Err(format!(
                "a service with keepers needs at least {fewest}, and this would leave it {count}; \
                 add {} more in the same step, or first",
                fewest - count
            ));
        }
        if count > before.keepers.len() && self.lineage().last_roster().is_none() {
            return Err(
                "a certificate from release 0.1.0 names no replicas who could sign a list of keepers. \
                 Run `kedge recover`, give the keepers the new service.pem, and add them then"
                    .into(),
            );
        }
        if count == 0 && self.recover_after_ms.is_some() {
            return Err(
                "recover_after needs keepers, which alone prove a recovery lossless".into(),
            );
        }
        if count > 0 && self.sites_needed() > before.sites_needed() {
            return Err(
                "with keepers, sites_needed is 1: a majority of them holds each payment \
                        before it is acknowledged"
                    .into(),
            );
        }
        Ok(())
    }
}

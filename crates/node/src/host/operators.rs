//! Who may recover a replica while it has no current ledger to ask.
//!
//! Whoever spoke last decides. That is usually the ledger: an open replica notes its operators
//! beside its own key, so a revocation outlasts a restart and an emptied or rolled-back disk. It is
//! the machine's administrator if there is no such note, or the configured key has changed since, to
//! one that no ledger has listed.

use std::collections::BTreeSet;
use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use kedge_books::{Directory, Principal, Threshold};
use kedge_local::Owner;
use kedge_protocol::Refusal;
use kedge_rules::admission::{OperatorsAt, Revoked};
use kedge_tasks::offload;
use kedge_trust::{Fingerprint, Seqno};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Host, Vault};

/// What a current ledger last said.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct OperatorsNote {
    /// The key that the configuration named then, and that this note overrules.
    configured: Fingerprint,
    identity: Fingerprint,
    seqno: Seqno,
    keys: BTreeSet<Fingerprint>,
    /// Stored after the rest, and only if it is not the default, so a note of 0.1.0 keeps its bytes.
    #[serde(skip)]
    pub(super) threshold: Threshold,
    /// Stored last, and only if it holds anything.
    #[serde(skip)]
    pub(super) past: Past,
}

/// What had come to an end when a note was made.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Past {
    identities: BTreeSet<Fingerprint>,
    /// The keys that earlier notes listed, and this one does not.
    keys: BTreeSet<Fingerprint>,
}

impl OperatorsNote {
    pub(super) fn with(self, threshold: Threshold, past: Past) -> Self {
        Self {
            threshold,
            past,
            ..self
        }
    }

    fn ever_listed(&self) -> BTreeSet<Fingerprint> {
        &self.keys | &self.past.keys
    }

    /// A rotated key is copied to the running machines, and later revoked. Their next start must not
    /// take that file for the word of root.
    fn is_overruled_by(&self, configured: &Fingerprint) -> bool {
        self.configured != *configured && !self.ever_listed().contains(configured)
    }
}

pub struct Operators {
    configured: Fingerprint,
    was_overruled: bool,
    vault: Arc<dyn Vault>,
    /// Never ahead of the vault's.
    note: ArcSwapOption<OperatorsNote>,
    writing: Mutex<()>,
    /// Those of the configured keys that the service has said are no operators'. A note overrules it.
    disowned: ArcSwap<BTreeSet<Fingerprint>>,
}

impl Operators {
    pub fn read(vault: Arc<dyn Vault>, configured: Fingerprint) -> Result<Self, Refusal> {
        let note = vault.operators()?;
        let was_overruled = (note.as_ref()).is_some_and(|note| note.is_overruled_by(&configured));
        let note = note.filter(|_| !was_overruled);
        Ok(Self {
            configured,
            was_overruled,
            vault,
            note: ArcSwapOption::from_pointee(note),
            writing: Mutex::new(()),
            disowned: ArcSwap::default(),
        })
    }

    pub fn admits(&self, key: &Fingerprint) -> bool {
        match &*self.note.load() {
            Some(note) => note.keys.contains(key),
            None => *key == self.configured && !self.is_disowned(key),
        }
    }

    pub fn is_disowned(&self, key: &Fingerprint) -> bool {
        self.note.load().is_none() && self.disowned.load().contains(key)
    }

    /// Takes the service's word on the configured keys. Says whether that is news.
    pub fn disown(&self, keys: &BTreeSet<Fingerprint>) -> bool {
        *self.disowned.swap(Arc::new(keys.clone())) != *keys
    }

    /// The identity that the note was made under, and what it says.
    pub fn noted(&self) -> Option<(Fingerprint, OperatorsAt)> {
        let note = self.note.load_full()?;
        let (seqno, keys) = (note.seqno, note.keys.clone());
        let threshold = note.threshold;
        Some((
            note.identity,
            OperatorsAt {
                seqno,
                keys,
                threshold,
            },
        ))
    }

    /// Whether the note was made once `identity` had ended. `None` if it knows of no earlier identity,
    /// as none of release 0.3.0 does.
    pub fn follows(&self, identity: &Fingerprint) -> Option<bool> {
        let note = self.note.load_full()?;
        let earlier = &note.past.identities;
        (!earlier.is_empty()).then(|| earlier.contains(identity))
    }

    /// The keys that it has seen revoked, if the note was made under `identity` or after it.
    pub fn revoked_since(&self, identity: &Fingerprint) -> Revoked {
        let is_since = |it: &Arc<OperatorsNote>| {
            it.identity == *identity || it.past.identities.contains(identity)
        };
        let note = self.note.load_full().filter(is_since);
        note.map_or(Revoked::default(), |it| Revoked {
            keys: it.past.keys.clone(),
            is_later: it.identity != *identity,
        })
    }

    /// Whether the machine's administrator has named a key since a ledger last spoke.
    pub fn is_overruled(&self) -> bool {
        self.was_overruled && self.note.load().is_none()
    }

    pub fn agrees_with(&self, directory: &Directory) -> bool {
        let note = self.note.load();
        let listed = directory.keys_of(&Principal::Operator);
        note.as_ref().is_some_and(|note| {
            listed.eq(note.keys.iter().copied()) && note.threshold == directory.threshold()
        })
    }

    /// Whether the note is from later than `seqno`. A cleared replica that restarts its engine
    /// passes through older directories again.
    pub fn is_after(&self, identity: &Fingerprint, seqno: Seqno) -> bool {
        let note = self.note.load();
        note.as_ref()
            .is_some_and(|note| note.identity == *identity && note.seqno > seqno)
    }

    /// `retired` are the identities that the machine has seen replaced. Blocks.
    pub fn note(
        &self,
        identity: Fingerprint,
        seqno: Seqno,
        (directory, retired): (&Directory, &BTreeSet<Fingerprint>),
    ) -> Result<(), Refusal> {
        let _one_at_a_time = self.writing.lock();
        let keys: BTreeSet<_> = directory.keys_of(&Principal::Operator).collect();
        // Before its first commit the ledger names nobody.
        if keys.is_empty() || self.is_after(&identity, seqno) {
            return Ok(());
        }
        let rostered = (directory.lineage().rosters().iter()).map(|it| it.statement.identity);
        let earlier = rostered.chain(retired.iter().copied());
        let listed = self.note.load().as_ref().map(|it| it.ever_listed());
        let note = OperatorsNote {
            past: Past {
                identities: earlier.filter(|it| *it != identity).collect(),
                keys: &listed.unwrap_or_default() - &keys,
            },
            configured: self.configured,
            identity,
            seqno,
            keys,
            threshold: directory.threshold(),
        };
        self.vault.put_operators(&note)?;
        self.note.store(Some(Arc::new(note)));
        Ok(())
    }
}

impl Operators {
    /// Replaces the note of seqno `lost` by what a current ledger says at the earlier `seqno`. Blocks.
    ///
    /// Every disk is rolled back, and a key is then revoked. The note of the lost history would pass
    /// for the later word, and keep that key an operator's.
    pub fn take_back(
        &self,
        lost: Seqno,
        seqno: Seqno,
        directory: &Directory,
    ) -> Result<(), Refusal> {
        let _one_at_a_time = self.writing.lock();
        let Some(old) = self.note.load_full().filter(|note| note.seqno == lost) else {
            return Ok(());
        };
        let note = OperatorsNote {
            past: Past {
                identities: old.past.identities.clone(),
                keys: &old.ever_listed() - &directory.operators(),
            },
            seqno,
            keys: directory.operators(),
            threshold: directory.threshold(),
            ..OperatorsNote::clone(&old)
        };
        self.vault.put_operators(&note)?;
        self.note.store(Some(Arc::new(note)));
        Ok(())
    }
}

impl Host {
    /// Notes the operators of a committed `directory` durably, if they have changed.
    pub async fn note_operators(
        self: &Arc<Self>,
        identity: Fingerprint,
        seqno: Seqno,
        directory: Arc<Directory>,
    ) {
        if self.operators.agrees_with(&directory) {
            return;
        }
        let host = self.clone();
        let noted = offload(move || host.note_directory(identity, seqno, &directory));
        noted.await.unwrap_or_else(|cause| self.fail(cause));
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use kedge_books::Change;

    use super::*;
    use crate::host::KeyFolder;

    const GOLDEN: &[u8] = include_bytes!("../../tests/golden/v1/operators");
    const IDENTITY: Fingerprint = Fingerprint([9; 32]);
    const KEYS: [Fingerprint; 3] = [
        Fingerprint([1; 32]),
        Fingerprint([2; 32]),
        Fingerprint([3; 32]),
    ];

    fn start(folder: &Path, configured: Fingerprint) -> Result<Operators, Refusal> {
        Operators::read(Arc::new(KeyFolder(folder.into())), configured)
    }

    fn note(operators: &Operators, seqno: u64, key: Fingerprint) {
        let mut directory = Directory::default();
        directory.apply(&Change::AddOperator { key }).unwrap();
        let known = (&directory, &BTreeSet::new());
        operators.note(IDENTITY, Seqno(seqno), known).unwrap();
    }

    fn admitted(operators: &Operators) -> [bool; 3] {
        KEYS.map(|key| operators.admits(&key))
    }

    #[test]
    fn the_ledger_overrules_the_configured_key_until_that_is_changed() {
        let folder = tempfile::tempdir().unwrap();
        let start = |key| start(folder.path(), key).unwrap();
        let operators = start(KEYS[0]);
        assert_eq!(admitted(&operators), [true, false, false]);
        note(&operators, 300, KEYS[1]);
        note(&operators, 299, KEYS[0]);
        assert_eq!(admitted(&operators), [false, true, false]);
        assert_eq!(admitted(&start(KEYS[0])), [false, true, false]);
        assert_eq!(admitted(&start(KEYS[2])), [false, false, true]);
        let written = std::fs::read(folder.path().join("operators")).unwrap();
        assert_eq!(written, GOLDEN);
    }

    #[test]
    fn a_key_that_the_ledger_has_listed_overrules_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let start = |key| start(folder.path(), key).unwrap();
        let operators = start(KEYS[0]);
        note(&operators, 300, KEYS[1]);
        note(&operators, 301, KEYS[2]);
        for key in KEYS {
            assert_eq!(admitted(&start(key)), [false, false, true]);
        }
    }

    #[test]
    fn a_damaged_note_never_brings_a_revoked_key_back() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("operators"), &GOLDEN[..40]).unwrap();
        let refusal = start(folder.path(), KEYS[0]).err().unwrap();
        assert!(refusal.message.contains("operator.pem"), "{refusal}");
    }
}

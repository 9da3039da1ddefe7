//! The nodes, the other sources and the identities, as little of each as a recovery can tell apart.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use kedge_books::Member;
use kedge_protocol::Successor;
use kedge_protocol::steps::KeptSuccessor;
use kedge_rules::fence::Fence;
use kedge_rules::histories::SignedEnd;
use kedge_trust::{
    Anchor, Checkpoint, Completeness, Epoch, Fingerprint, KeeperList, LedgerId, Roster, Seqno,
    ServiceKey, Term,
};

use crate::keepers::{KEEPER, KEEPER_KEYS, Keeper};

pub const LEDGER: LedgerId = LedgerId([7; 16]);

/// A history: a letter for each transaction, the term of its last, and how many are signed as
/// committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Log {
    pub term: u64,
    pub text: String,
    pub committed: usize,
}

/// What one disk holds of one identity.
#[derive(Clone, Debug, Default, Hash)]
pub struct Disk {
    pub log: Option<Log>,
    pub counts: bool,
    /// Its process has run since it last caught up.
    pub cleared: bool,
    pub fence: Option<Fence<usize>>,
    pub replaced_by: Option<usize>,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Node {
    /// By identity.
    pub disks: BTreeMap<usize, Disk>,
    pub start: u64,
    /// It has not heard that the operator's key was changed.
    pub turns_key_away: bool,
}

/// An identity in the archive whose epoch is higher than the first identity's.
#[derive(Clone, Copy, Debug, Hash)]
pub struct LaterEpoch {
    /// The links by which the first identity's line and its own part. Only it has one if it descends
    /// from the first.
    pub links: (Option<Completeness>, Completeness),
    /// Whether its last transaction has an earlier time than the first identity's.
    pub is_outlived: bool,
}

#[derive(Clone, Debug, Hash)]
pub struct Identity {
    pub parent: usize,
    /// The parent's history, as far as this one endorses it.
    pub endorsed: String,
    pub completeness: Completeness,
    pub members: Vec<usize>,
    /// The late upload, if the archive had it when this was minted.
    pub uploaded: String,
    pub is_published: bool,
    pub has_opened: bool,
    pub recorded: Unhashed<Option<Arc<Successor>>>,
    pub kept: Unhashed<Option<Arc<KeptSuccessor>>>,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct World {
    /// The replicas, and then the spares.
    pub nodes: Vec<Node>,
    pub replicas: usize,
    /// With none, they are all gone, and three empty ones run.
    pub keepers: Vec<Keeper>,
    /// Otherwise any may be too slow for each of a run's attempts.
    pub has_prompt_keepers: bool,
    /// A node whose disk hangs once it is fenced.
    pub hung: Option<usize>,
    /// A node that runs 0.5.0.
    pub outdated: Option<usize>,
    /// A node among the spares' places that was a replica, and is still in the operator's file.
    pub removed: Option<usize>,
    /// What a replica that was taken for lost may yet upload.
    pub late_upload: Option<Log>,
    /// With whether it can be read.
    pub archive: Option<(Log, bool)>,
    /// Whether it fails every merge, although searches read it.
    pub fails_merges: bool,
    pub later_epoch: Option<LaterEpoch>,
    /// The first identity is number 0, and is not among these.
    pub successors: Vec<Identity>,
    /// The certificate in the operator's file.
    pub newest: usize,
    /// Every history of the first identity that a bank was told of.
    pub acknowledged: Vec<String>,
}

/// A part of the state that the rest determines.
#[derive(Clone, Debug, Default)]
pub struct Unhashed<T>(pub T);

impl<T> Hash for Unhashed<T> {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

pub fn log(term: u64, text: &str, committed: usize) -> Log {
    let text = text.into();
    Log {
        term,
        text,
        committed,
    }
}

pub fn checkpoint(text: &str) -> Checkpoint {
    Checkpoint {
        seqno: Seqno(text.len() as u64),
        root: kedge_trust::Hash::sha256(text.as_bytes()),
    }
}

pub fn shared(one: &str, other: &str) -> usize {
    (one.bytes().zip(other.bytes()))
        .take_while(|(a, b)| a == b)
        .count()
}

impl Log {
    pub fn signed(&self) -> SignedEnd {
        SignedEnd {
            term: Term(self.term),
            end: checkpoint(&self.text),
            committed: checkpoint(&self.text[..self.committed]),
        }
    }

    pub fn holds(&self, point: Checkpoint) -> bool {
        self.text.get(..point.seqno.0 as usize).map(checkpoint) == Some(point)
    }
}

impl World {
    /// Replicas that run with these logs, or have lost their disks, and then spares.
    pub fn of(replicas: &[Option<Log>], spares: &[Option<Log>]) -> Self {
        let node = |(place, log): (usize, &Option<Log>)| {
            let counts = log.is_some() && place < replicas.len();
            let disk = Disk {
                log: log.clone(),
                counts,
                cleared: counts,
                ..Disk::default()
            };
            Node {
                disks: [(0, disk)].into(),
                // No two runs of any nodes share a number.
                start: 100 * place as u64,
                turns_key_away: false,
            }
        };
        Self {
            nodes: replicas
                .iter()
                .chain(spares)
                .enumerate()
                .map(node)
                .collect(),
            replicas: replicas.len(),
            ..Self::default()
        }
    }

    pub fn disk(&mut self, at: usize, identity: usize) -> &mut Disk {
        self.nodes[at].disks.entry(identity).or_default()
    }

    pub fn successor(&mut self, identity: usize) -> &mut Identity {
        &mut self.successors[identity - 1]
    }

    pub fn members(&self, identity: usize) -> Vec<usize> {
        match identity {
            0 => (0..self.replicas).collect(),
            _ => self.successors[identity - 1].members.clone(),
        }
    }
}

/// Each identity's key and certificate.
pub static KEYS: LazyLock<Vec<(ServiceKey, Anchor)>> = LazyLock::new(|| {
    let identity = |number: u8| {
        let key = ServiceKey::from_seed([number + 1; 32]);
        let (identity, epoch) = (key.public().fingerprint(), Epoch(number.into()));
        let roster = Roster::after(None, LEDGER, identity, Vec::new());
        let keepers = KeeperList::after(None, LEDGER, identity, Vec::new());
        let anchor = key.anchor_with_keepers(&roster, None, Some(&keepers), epoch);
        (key, anchor)
    };
    (0..16).map(identity).collect()
});

pub fn identity_of(fingerprint: Fingerprint) -> usize {
    let mut keys = KEYS.iter();
    keys.position(|(_, anchor)| anchor.fingerprint() == fingerprint)
        .expect("the model made every identity")
}

pub fn identity_in(certificate: &str) -> usize {
    (KEYS
        .iter()
        .position(|(_, anchor)| anchor.pem() == certificate))
    .expect("the model made every certificate")
}

pub fn member(at: usize) -> Member {
    if let Some(keeper) = at.checked_sub(KEEPER) {
        return KEEPER_KEYS[keeper].1.clone();
    }
    Member {
        name: format!("n{at}"),
        url: format!("https://n{at}"),
        key: Fingerprint([at as u8 + 1; 32]),
    }
}

pub fn place_of(key: &Fingerprint) -> usize {
    let keeper = KEEPER_KEYS.iter().position(|(_, it)| it.key == *key);
    keeper.map_or_else(|| usize::from(key.0[0] - 1), |at| KEEPER + at)
}

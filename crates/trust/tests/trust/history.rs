//! A ledger of several epochs with all of its keys, as its service and a thief would know it.

use kedge_trust::leaf::{self, Kind};
use kedge_trust::merkle::{Frontier, Nodes, leaf_hash};
use kedge_trust::{
    Anchor, Completeness, Endorsement, Epoch, Hash, LedgerId, Link, Receipt, Seqno, ServiceKey,
    Sidecar,
};

/// The key with this number. Histories use the low numbers of their own family.
pub fn key(family: u8, number: usize) -> ServiceKey {
    ServiceKey::from_seed(Hash::sha256(format!("{family} {number}").as_bytes()).0)
}

pub fn leaf(seqno: u64, body: &str) -> Vec<u8> {
    let mut leaf = Vec::new();
    leaf::put_header(&mut leaf, Seqno(seqno), Kind::Payment);
    leaf.extend_from_slice(body.as_bytes());
    leaf
}

/// `link` with one bit of its signature flipped.
pub fn badly_signed(link: &Link) -> Link {
    let mut bytes = link.bytes().to_vec();
    let place = bytes.len() - 40;
    bytes[place] ^= 1;
    Link::from_bytes(&bytes).unwrap()
}

pub struct History {
    pub ledger: LedgerId,
    /// By epoch. The last is the anchor's.
    pub keys: Vec<ServiceKey>,
    /// `links[e]` endorses epoch `e`.
    pub links: Vec<Link>,
    pub leaves: Vec<Vec<u8>>,
    /// The last seqno of each epoch.
    pub ends: Vec<u64>,
}

impl History {
    /// One epoch for each of `lengths`, with that many transactions.
    pub fn new(family: u8, lengths: &[u64]) -> Self {
        Self::of_leaves(family, lengths, |seqno| {
            leaf(seqno, &format!("payment {family}/{seqno}"))
        })
    }

    pub fn of_leaves(family: u8, lengths: &[u64], leaf: impl Fn(u64) -> Vec<u8>) -> Self {
        let ledger = LedgerId([family; 16]);
        let keys: Vec<_> = (0..lengths.len()).map(|epoch| key(family, epoch)).collect();
        let (mut links, mut leaves, mut ends) = (Vec::<Link>::new(), Vec::new(), Vec::new());
        let mut tree = Frontier::new();
        for (epoch, length) in lengths.iter().enumerate() {
            let first = tree.seqno().next();
            for seqno in first.0..first.0 + length {
                leaves.push(leaf(seqno));
                tree.push(leaf_hash(&leaves[leaves.len() - 1]));
            }
            ends.push(tree.size());
            let claims = Endorsement {
                ledger,
                epoch: Epoch(epoch as u64 + 1),
                previous: keys[epoch].public(),
                first,
                last: tree.seqno(),
                root: tree.root(),
                previous_link: links.last().map(Link::hash),
                completeness: completeness(epoch, tree.seqno()),
                operators_replaced: false,
            };
            links.extend(keys.get(epoch + 1).map(|key| Link::sign(&claims, key)));
        }
        Self {
            ledger,
            keys,
            links,
            leaves,
            ends,
        }
    }

    pub fn anchor_at(&self, epoch: usize) -> Anchor {
        self.keys[epoch].anchor(self.ledger, Epoch(epoch as u64))
    }

    pub fn anchor(&self) -> Anchor {
        self.anchor_at(self.keys.len() - 1)
    }

    pub fn epoch_of(&self, seqno: u64) -> usize {
        self.ends.partition_point(|end| *end < seqno)
    }

    /// The root at `size`, and the proof of `seqno` under it.
    pub fn proof(&self, seqno: u64, size: u64) -> (Hash, Vec<Hash>) {
        let hashes: Vec<_> = self.leaves[..size as usize]
            .iter()
            .map(|leaf| leaf_hash(leaf))
            .collect();
        let mut nodes = Nodes::new();
        nodes.add_leaves(0, &hashes);
        (
            kedge_trust::merkle::root_of(&hashes),
            nodes.inclusion_proof(seqno - 1, size).unwrap(),
        )
    }

    /// A receipt for `seqno` that `key` signs as `epoch`'s identity, at `size`.
    pub fn receipt_by(&self, key: &ServiceKey, epoch: usize, seqno: u64, size: u64) -> Receipt {
        let (root, path) = self.proof(seqno, size);
        let leaf = &self.leaves[seqno as usize - 1];
        Receipt::sign(
            key,
            self.ledger,
            Epoch(epoch as u64),
            Seqno(size),
            root,
            leaf,
            path,
        )
    }

    /// The receipt that `epoch`'s identity gave for `seqno` at the end of its reign.
    pub fn receipt(&self, epoch: usize, seqno: u64) -> Receipt {
        self.receipt_by(&self.keys[epoch], epoch, seqno, self.ends[epoch])
    }

    pub fn sidecar(&self, seqno: u64) -> Sidecar {
        let epoch = self.epoch_of(seqno);
        let links = self.links[epoch..].to_vec();
        let path = if links.is_empty() {
            Vec::new()
        } else {
            self.proof(seqno, self.ends[epoch]).1
        };
        Sidecar {
            seqno: Seqno(seqno),
            leaf_hash: leaf_hash(&self.leaves[seqno as usize - 1]),
            links,
            path,
        }
    }

    /// The link that endorses `epoch`, changed and then signed by `key`.
    pub fn link_by(
        &self,
        key: &ServiceKey,
        epoch: usize,
        change: impl FnOnce(&mut Endorsement),
    ) -> Link {
        let mut claims = *self.links[epoch].claims();
        change(&mut claims);
        Link::sign(&claims, key)
    }

    /// What a thief of the keys writes: the same, but for the transaction at `seqno`.
    pub fn rewritten(&self, seqno: u64) -> Self {
        let starts = [0].into_iter().chain(self.ends.iter().copied());
        let lengths: Vec<_> = self
            .ends
            .iter()
            .zip(starts)
            .map(|(end, start)| end - start)
            .collect();
        Self::of_leaves(self.ledger.0[0], &lengths, |at| {
            if at == seqno {
                leaf(at, "pay the thief")
            } else {
                self.leaves[at as usize - 1].clone()
            }
        })
    }
}

fn completeness(epoch: usize, after: Seqno) -> Completeness {
    match epoch % 4 {
        0 => Completeness::Quorum { disks: 7, of: 7 },
        1 => Completeness::MajorityRunning { disks: 4, of: 7 },
        2 => Completeness::MajorityAttested { disks: 4, of: 7 },
        _ => Completeness::LossAccepted {
            disks: 1,
            of: 7,
            after,
        },
    }
}

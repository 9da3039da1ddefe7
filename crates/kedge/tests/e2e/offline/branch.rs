//! A history that goes on in memory, with the product's own executor and sealer, as a service, its
//! clone or a recovery would take it.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use kedge_books::{NewAccount, Request, Signer, Stamp};
use kedge_restore::{Options, Restored, Sources, restore};
use kedge_store::{
    Archive, Cut, Entry, EntryId, Index, LocalDisk, Marker, Membership, Payload, Retention, Tail,
    Unsealed,
};
use kedge_trust::{Anchor, Checkpoint, Completeness, Seqno, ServiceKey, Term, Time};

use super::history::History;
use crate::harness::{Scratch, scratch};

pub struct Branch {
    pub anchor: Anchor,
    pub signer: Signer,
    /// All of the present epoch that the history had not sealed.
    pub tail: Tail,
    /// What has ended since.
    pub cuts: Vec<Cut>,
    restored: Option<Restored>,
    /// The history's own files, and whatever earlier epochs of this branch left.
    data: Scratch,
}

impl Branch {
    pub fn of(history: &History) -> Self {
        let data = scratch();
        for (path, bytes) in history.contents() {
            let copy = data
                .path()
                .join(path.strip_prefix(history.path("data")).unwrap());
            fs::create_dir_all(copy.parent().unwrap()).unwrap();
            fs::write(copy, bytes).unwrap();
        }
        let tail = history.tail();
        let mut branch = Branch {
            anchor: history.anchor(),
            signer: history.signer(tail.head().epoch),
            tail,
            cuts: Vec::new(),
            restored: None,
            data,
        };
        branch.load();
        branch
    }

    pub fn restore(&self) -> Restored {
        let sources = Sources::one(Arc::new(LocalDisk::new(self.data.path())));
        restore(&sources, &self.anchor, &self.tail, &Options::default()).unwrap()
    }

    fn load(&mut self) {
        let mut restored = self.restore();
        for entry in self.tail.entries() {
            let committed = entry.block().map(|block| {
                restored.executor.replay(block).unwrap();
                restored.executor.commit()
            });
            self.cuts
                .extend(restored.sealer.feed(entry, committed.as_ref()));
        }
        self.restored = Some(restored);
    }

    pub fn end(&self) -> Checkpoint {
        Checkpoint::of(self.restored.as_ref().unwrap().executor.state().frontier())
    }

    /// Opens `count` accounts in one block of `term`, `seconds` after the last. Its header says that
    /// all before it is committed.
    pub fn open(&mut self, term: u64, prefix: &str, count: u64, seconds: u64) -> &mut Self {
        let first = self.end().seqno.0;
        let account = |number| NewAccount {
            id: format!("{prefix}-{number}"),
            bank: "bank01".into(),
            currency: "EUR".into(),
            credit_limit: 0,
        };
        let accounts =
            (count > 0).then(|| Request::accounts((first..first + count).map(account).collect()));
        let requests = Vec::from_iter(accounts.transpose().unwrap());
        self.append(term, &requests, seconds)
    }

    fn append(&mut self, term: u64, requests: &[Request], seconds: u64) -> &mut Self {
        let Restored {
            executor, sealer, ..
        } = self.restored.as_mut().unwrap();
        let stamp = Stamp {
            time: Time::from_millis(executor.state().time().millis() + 1000 * seconds),
            secret: [7; 32],
        };
        let (block, _) = executor.execute_stamped(requests, &self.signer, Term(term), stamp);
        let entry = Entry {
            id: EntryId {
                term: Term(term),
                index: Index::after(self.tail.last_id()),
            },
            payload: Payload::Block(block.into()),
        };
        self.cuts
            .extend(sealer.feed(&entry, Some(&executor.commit())));
        self.tail.extend([entry]).unwrap();
        self
    }

    /// Signs the commit point, as an idle leader does.
    pub fn rest(&mut self, term: u64) -> &mut Self {
        self.open(term, "", 0, 0)
    }

    /// Fills a segment, and writes a snapshot of its cut to `folder`.
    pub fn snapshot(&mut self, term: u64, folder: &Path) {
        self.open(term, "filler", 1000, 1);
        let (disk, cut) = (LocalDisk::new(folder), self.cuts.last().unwrap().clone());
        let sealer = &mut self.restored.as_mut().unwrap().sealer;
        sealer.set_retention(Retention::KeepAll);
        let staged = sealer.stage(&disk, &cut).unwrap();
        self.append(term, &[Request::Evidence(cut.evidence)], 1);
        let Checkpoint { seqno, root } = self.end();
        let sealer = &mut self.restored.as_mut().unwrap().sealer;
        let open = sealer.open_part();
        let mut nodes = open.nodes();
        open.add_tile_leaves(&mut nodes, seqno);
        let path = nodes.inclusion_proof(seqno.index(), seqno.0).unwrap();
        let leaf = open.blocks_from(seqno).next().unwrap().leaf(seqno).unwrap();
        let receipt = self.signer.receipt(seqno, root, &leaf, path);
        sealer.publish(&disk, staged, &receipt).unwrap();
    }

    pub fn recover(&mut self, loss_after: Option<Seqno>) -> &mut Self {
        let mut finished = self.restore().finish(&self.tail).unwrap();
        self.signer = Signer {
            key: Arc::new(ServiceKey::generate()),
            epoch: self.signer.epoch.next(),
            ..self.signer
        };
        let (disks, of) = (1, 1);
        let how = loss_after.map_or(Completeness::Quorum { disks, of }, |after| {
            Completeness::LossAccepted { disks, of, after }
        });
        let opening = finished.succeed(&self.signer, how, Membership::default(), Vec::new());
        let (opening, disk) = (opening.unwrap(), LocalDisk::new(self.data.path()));
        self.anchor = (self.signer.key).anchor(self.signer.ledger, self.signer.epoch);
        self.cuts.clone_from(&finished.cuts);
        finished.install(&disk, &self.anchor, &opening).unwrap();
        self.tail = opening.tail();
        self.load();
        self
    }

    /// Writes the whole tail to `folder` as open segments.
    pub fn write_log(&self, folder: &Path) {
        fs::create_dir_all(folder.join("ledger")).unwrap();
        for segment in &self.tail.segments {
            let (head, entries) = (segment.head.clone(), segment.entries.clone());
            let path = folder.join(head.open_name().to_string());
            fs::write(
                path,
                Unsealed {
                    head,
                    entries: entries.into(),
                }
                .encode(),
            )
            .unwrap();
        }
    }

    /// Uploads all of the branch, as its replicas would.
    pub fn upload(&self, folder: &Path) {
        let archive = Archive::open(folder.to_str().unwrap()).unwrap();
        let ledger = self.signer.ledger;
        let marker = Marker {
            ledger,
            generation: 0,
        };
        marker.write(&archive).unwrap();
        for file in fs::read_dir(self.data.path().join("ledger")).unwrap() {
            let file = file.unwrap();
            let name = format!("ledger/{}", file.file_name().to_str().unwrap());
            if !name.contains("-open-") {
                archive
                    .put(&name, fs::read(file.path()).unwrap().into())
                    .unwrap();
            }
        }
        for cut in &self.cuts {
            archive.put(&cut.name().to_string(), cut.bytes()).unwrap();
        }
        let open = self.tail.segments.last().unwrap();
        let (head, entries) = (open.head.clone(), open.entries.clone());
        let run = Unsealed {
            head,
            entries: entries.into(),
        };
        archive.put(&run.name(), run.encode()).unwrap();
    }
}

//! Plays a service of one replica: signs blocks, records evidence and goes through recoveries.

use std::collections::VecDeque;
use std::sync::Arc;

use kedge_books::{Change, Committed, Executor, Member, Request, Signer, Stamp, State};
use kedge_restore::{EpochPlan, FirstSegment};
use kedge_store::{Entry, EntryId, Index, Membership, Payload};
use kedge_trust::leaf;
use kedge_trust::merkle::{Frontier, Nodes};
use kedge_trust::{
    Anchor, Completeness, Epoch, Format, Hash, LedgerId, Link, Receipt, Seqno, ServiceKey, Term,
    Time, generate_credentials,
};

use super::Settings;
use super::script::{Event, ScriptStep};
use super::sealing::{End, Feed, Sealing};
use super::snapshots::Schedule;
use super::target::Target;
use super::workload::{BANKS, bank_name};

/// Each epoch has one leader.
const TERM: Term = Term(1);
/// Evidence lands this many blocks after its cut, by when the sealer has mostly computed it.
const EVIDENCE_LAG: u32 = 8;
/// The history begins with the year 2025, at 30,000 transactions a second.
const START_MILLIS: u64 = 1_735_689_600_000;
const PER_MILLISECOND: u64 = 30;

/// The ledger's time once it has so many transactions.
pub fn time_after(transactions: u64) -> Time {
    Time::from_millis(START_MILLIS + transactions / PER_MILLISECOND)
}

/// Where the history stops.
pub struct Tip {
    pub anchor: Anchor,
    pub epoch: Epoch,
    pub seqno: Seqno,
    pub state_digest: Hash,
}

pub struct Service<'a> {
    target: &'a Target,
    sealing: Sealing,
    schedule: Schedule,
    executor: Executor,
    membership: Membership,
    signer: Signer,
    links: Vec<Link>,
    next_index: Index,
    /// For each cut whose evidence is not yet recorded, the blocks since.
    unrecorded: VecDeque<u32>,
}

impl<'a> Service<'a> {
    /// Founds a ledger. The keys of its operator, banks and replica are thrown away.
    pub fn new(settings: &Settings, target: &'a Target, sealing: Sealing) -> anyhow::Result<Self> {
        let fresh_key = |name: &str| generate_credentials(name).fingerprint;
        let replica = Member {
            name: "synth".into(),
            url: "https://synth.invalid:1".into(),
            key: fresh_key("synth"),
        };
        let mut changes = vec![
            Change::SnapshotEvery(settings.snapshot_every),
            Change::AddOperator {
                key: fresh_key("operator"),
            },
            Change::AddReplica(replica.clone()),
        ];
        changes.extend((0..BANKS).map(bank_name).map(|name| Change::AddBank {
            key: fresh_key(&name),
            name,
        }));
        let (signer, membership) = (
            mint(LedgerId::generate(), Epoch(0)),
            Membership::of([replica]),
        );
        let format = settings.format_1.map_or(Format::NEWEST, |_| Format::V1);
        let opening = FirstSegment::genesis_in(format, &signer, membership.clone(), changes)?;
        let mut service = Self {
            target,
            sealing,
            schedule: Schedule::new(settings),
            executor: Executor::new(State::empty()),
            membership,
            signer,
            links: Vec::new(),
            next_index: Index(0),
            unrecorded: VecDeque::new(),
        };
        service.open(opening)?;
        Ok(service)
    }

    pub fn take(&mut self, ScriptStep { event, remaining }: ScriptStep) -> anyhow::Result<()> {
        self.schedule.set_remaining(remaining);
        match event {
            Event::Block(requests) => {
                self.unrecorded.iter_mut().for_each(|blocks| *blocks += 1);
                self.commit(&requests)?;
                self.record_evidence(EVIDENCE_LAG)
            }
            Event::Upgrade => self.commit(&[Request::Upgrade(Format::NEWEST, self.links.clone())]),
            Event::Recovery { crashed } => self.recover(crashed),
        }
    }

    /// Stops cleanly, as an idle service does, and then lets some recoveries die.
    pub fn stop(mut self, crashed: u32) -> anyhow::Result<Tip> {
        self.record_evidence(0)?;
        self.commit(&[])?;
        self.sealing.feed(Feed::Stop)?;
        let end = self.sealing.next_cut()?;
        self.crash(crashed, &end)?;
        let Signer { key, ledger, epoch } = &self.signer;
        Ok(Tip {
            anchor: key.anchor(*ledger, *epoch),
            epoch: *epoch,
            seqno: end.evidence.seqno,
            state_digest: end.evidence.state,
        })
    }

    fn recover(&mut self, crashed: u32) -> anyhow::Result<()> {
        self.record_evidence(0)?;
        let snapshot = self.schedule.at_recovery(self.executor.tip());
        self.sealing.feed(Feed::EndEpoch { snapshot })?;
        let end = self.sealing.next_cut()?;
        self.crash(crashed, &end)?;
        let opening;
        (self.signer, opening) = self.succeed(&end)?;
        self.open(opening)
    }

    /// Leaves what recoveries do that die before they are recorded: an opening and no more.
    fn crash(&mut self, attempts: u32, end: &End) -> anyhow::Result<()> {
        for attempt in 1..=attempts {
            let (signer, opening) = self.succeed(end)?;
            opening.write(self.target.disk())?;
            self.target
                .keep_identity(&signer, &format!("-dangling-{attempt}"))?;
        }
        Ok(())
    }

    fn succeed(&mut self, end: &End) -> anyhow::Result<(Signer, FirstSegment)> {
        let signer = mint(self.signer.ledger, self.signer.epoch.next());
        let epoch_plan = EpochPlan {
            operators_replaced: false,
            completeness: Completeness::Quorum { disks: 1, of: 1 },
            membership: self.membership.clone(),
            changes: Vec::new(),
            evidence: vec![end.evidence],
        };
        let opening = FirstSegment::after(&mut self.executor, &end.head, &signer, epoch_plan)?;
        Ok((signer, opening))
    }

    fn open(&mut self, FirstSegment { head, entries }: FirstSegment) -> anyhow::Result<()> {
        self.target.keep_identity(&self.signer, "")?;
        self.executor.begin_epoch();
        self.links.extend(head.link.clone());
        self.sealing.feed(Feed::BeginEpoch(head))?;
        for entry in entries {
            if let Some(block) = entry.block() {
                self.executor.replay(block)?;
            }
            self.pass_on(entry)?;
        }
        self.append(Payload::Blank)
    }

    /// Records the evidence of each cut that is at least `lag` blocks old.
    fn record_evidence(&mut self, lag: u32) -> anyhow::Result<()> {
        while self
            .unrecorded
            .pop_front_if(|blocks| *blocks >= lag)
            .is_some()
        {
            let evidence = self.sealing.next_cut()?.evidence;
            self.commit(&[Request::Evidence(evidence)])?;
        }
        Ok(())
    }

    fn commit(&mut self, requests: &[Request]) -> anyhow::Result<()> {
        let tip = self.executor.tip().0;
        let stamp = Stamp {
            time: time_after(tip),
            secret: self.signer.key.derive_secret(&tip.to_be_bytes()),
        };
        let (block, _) = (self.executor).execute_stamped(requests, &self.signer, TERM, stamp);
        self.append(Payload::Block(block.into()))
    }

    fn append(&mut self, payload: Payload) -> anyhow::Result<()> {
        self.pass_on(Entry {
            id: EntryId {
                term: TERM,
                index: self.next_index,
            },
            payload,
        })
    }

    /// Commits an entry whose block, if it has one, has been executed, and hands it to the sealer.
    fn pass_on(&mut self, entry: Entry) -> anyhow::Result<()> {
        self.next_index = Index::after(Some(entry.id));
        let before = self.executor.committed().frontier().clone();
        let committed = entry.block().map(|_| Box::new(self.executor.commit()));
        let receipt = committed
            .as_ref()
            .and_then(|committed| self.evidence_receipt(&before, committed));
        if entry.closes() {
            self.unrecorded.push_back(0);
        }
        let snapshot = entry.closes() && self.schedule.at_cut(self.executor.tip());
        self.sealing.feed(Feed::Entry {
            entry,
            committed,
            snapshot,
        })?;
        receipt.map_or(Ok(()), |receipt| self.sealing.feed(Feed::Receipt(receipt)))
    }

    /// The receipt for a block's evidence, of which there is at most one here.
    fn evidence_receipt(&self, before: &Frontier, committed: &Committed) -> Option<Receipt> {
        let leaf = committed.evidence().next()?;
        let (mut nodes, after) = (Nodes::new(), committed.frontier());
        nodes.add_frontier(before);
        nodes.add_leaves(before.size(), &committed.leaf_hashes);
        let path = nodes.inclusion_proof(leaf::seqno(&leaf)?.index(), after.size());
        let path = path.expect("the nodes cover the tree");
        Some(
            self.signer
                .receipt(after.seqno(), after.root(), &leaf, path),
        )
    }
}

fn mint(ledger: LedgerId, epoch: Epoch) -> Signer {
    Signer {
        key: Arc::new(ServiceKey::generate()),
        ledger,
        epoch,
    }
}

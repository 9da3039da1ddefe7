//! How keepers answer the command's real calls. Their fences, records and choices are those of
//! [`kedge_rules::keepers`], and they sign successions with real keys.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use kedge_books::{Member, Signer};
use kedge_protocol::steps::*;
use kedge_protocol::{Refusal, Reply, Request};
use kedge_restore::FirstSegment;
use kedge_rules::fence::{Fence, adopted};
use kedge_rules::keepers::{self, Answer, Choice, Disk, End, Report, Reports, Standing};
use kedge_rules::quorum::Quorum;
use kedge_store::{EntryId, Index, Membership, ReplicaId};
use kedge_trust::{Checkpoint, Code, Epoch, KeeperList, Lineage, OwnKey, ServiceKey, Signed, Term};

use crate::Safeguard::*;
use crate::nodes::{Nodes, id, refusal};
use crate::world::*;

/// The place of the first keeper, after every replica's and spare's.
pub const KEEPER: usize = 10;

pub static KEEPER_KEYS: LazyLock<Vec<(OwnKey, Member)>> = LazyLock::new(|| {
    let keeper = |number: u8| {
        let own = OwnKey::from_seed([100 + number; 32]);
        let (name, url) = (format!("k{number}"), format!("https://k{number}"));
        let key = own.fingerprint();
        (own, Member { name, url, key })
    };
    (0..5).map(keeper).collect()
});

/// Only its replicas are read, which are always the same three.
static OPENING: LazyLock<FirstSegment> = LazyLock::new(|| {
    let signer = Signer {
        key: Arc::new(ServiceKey::from_seed([99; 32])),
        ledger: LEDGER,
        epoch: Epoch(0),
    };
    FirstSegment::genesis(&signer, Membership::of((0..3).map(member)), Vec::new()).unwrap()
});

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Operators;

impl keepers::Authority for Operators {
    fn is_automatic(&self) -> bool {
        false
    }
}

#[derive(Clone, Debug, Hash)]
pub struct Keeper {
    /// It records a successor by its number.
    pub standing: Standing<usize, Operators>,
    /// Its `committed` is as much as it knows to be released.
    pub log: Log,
    pub counts: bool,
    /// The keepers of one side reach each other, and none of another side.
    pub side: u8,
}

impl World {
    /// Keepers that have kept running with these logs, each with how much it knows to be released. The
    /// three replicas are empty.
    pub fn of_keepers(logs: &[(&str, usize)]) -> Self {
        let keeper = |(at, (text, released)): (usize, &(&str, usize))| Keeper {
            standing: Standing {
                disk: Disk::Whole,
                ..Standing::empty(id(KEEPER + at), KEYS[0].1.fingerprint(), Epoch(0))
            },
            log: log(1, text, *released),
            counts: true,
            side: 0,
        };
        Self {
            keepers: logs.iter().enumerate().map(keeper).collect(),
            ..Self::of(&[None, None, None], &[])
        }
    }

    pub fn keeper_members(&self) -> Vec<Member> {
        (0..self.keepers.len().max(KeeperList::FEWEST))
            .map(|at| member(KEEPER + at))
            .collect()
    }

    /// A leader of the first identity sends a payment to these keepers. It is acknowledged if all take it.
    pub fn pay_through(&mut self, keepers: &[usize]) -> Option<()> {
        let mut log = self.keepers[*keepers.first()?].log.clone();
        let takes = |it: &Keeper| it.standing.ending.is_none() && it.standing.epoch == Epoch(0);
        let is_ready = |it: &Keeper| takes(it) && log.text.starts_with(&it.log.text);
        keepers
            .iter()
            .all(|at| is_ready(&self.keepers[*at]))
            .then_some(())?;
        log.text.push('p');
        keepers
            .iter()
            .for_each(|at| self.keepers[*at].log = log.clone());
        self.acknowledged.push(log.text);
        Some(())
    }

    /// Makes what a replica has `minted` the successor of an identity with keepers.
    pub fn name_keepers(&self, parent: usize, minted: &mut Minted) {
        let list = |previous: Option<&KeeperList>, identity: usize| {
            let entries = self.keeper_members().iter().map(Into::into).collect();
            KeeperList::after(previous, LEDGER, KEYS[identity].1.fingerprint(), entries)
        };
        let old = list(None, parent);
        let new = list(Some(&old), identity_in(&minted.certificate));
        minted.lineage.keeper_lists = vec![Signed::new(old), Signed::new(new)];
        minted.opening = OPENING.clone();
        minted.opening.head.link = minted.lineage.links.last().cloned();
    }
}

fn end_of(log: &Log) -> End {
    let Checkpoint { seqno, root } = checkpoint(&log.text);
    let (term, index) = (Term(log.term), Index(seqno.0));
    let entry = EntryId { term, index };
    End { seqno, entry, root }
}

impl Keeper {
    fn answer(&self) -> Answer {
        Answer {
            keeper: self.standing.keeper,
            identity: self.standing.identity,
            epoch: self.standing.epoch,
            starts: self.standing.starts.clone(),
            counts: self.counts,
            disk: self.standing.disk,
            is_fenced: self.standing.ending.is_some(),
            end: Some(end_of(&self.log)),
        }
    }
}

fn reports_in(grounds: &KeeperGrounds) -> Reports {
    let reports = grounds.words.iter().map(|it| it.statement.report.clone());
    reports.map(|it| (it.answer.keeper, it)).collect()
}

fn choice_by(identity: usize, grounds: &KeeperGrounds) -> Result<Choice, Refusal> {
    let holder = grounds.sources.first().map(|it| ReplicaId::of(&it.key));
    let (identity, reports) = (KEYS[identity].1.fingerprint(), reports_in(grounds));
    (keepers::choose_by_hand(identity, &reports, grounds.is_attested, holder))
        .map_err(|_| refusal(Code::OpeningInvalid))
}

pub fn nothing_lacking() -> Lacking {
    Lacking {
        seqnos: Default::default(),
        is_settled: true,
        is_in_vain: false,
    }
}

fn answer_as_new_keeper(step: &RecoveryStep) -> Reply {
    match step {
        RecoveryStep::AskVacancy(_) => AskVacancy::reply(Ok(Vacancy { has_lapsed: false })),
        RecoveryStep::Enlist(_) => Enlist::reply(Ok(Enlisted::Holds(nothing_lacking()))),
        _ => Err(refusal(Code::UnknownIdentity)),
    }
}

impl Nodes<'_> {
    pub fn answer_as_keeper(&mut self, at: usize, identity: usize, step: RecoveryStep) -> Reply {
        if self.world.keepers.is_empty() {
            return answer_as_new_keeper(&step);
        }
        match &step {
            RecoveryStep::Deliver(Deliver(lineage)) => {
                self.follow(at, lineage);
                return Deliver::reply(Ok(()));
            }
            RecoveryStep::KeeperLook(look) => {
                look.succession.iter().for_each(|it| self.follow(at, it))
            }
            _ => {}
        }
        let own = identity_of(self.world.keepers[at].standing.identity);
        if own != identity {
            let has_left = own > identity;
            return Err(refusal(if has_left {
                Code::StaleIdentity
            } else {
                Code::UnknownIdentity
            }));
        }
        match step {
            RecoveryStep::KeeperLook(step) => {
                KeeperLook::reply(Ok(self.keepers_report(at, &step.points)))
            }
            RecoveryStep::KeeperFence(step) => {
                let standing = &mut self.world.keepers[at].standing;
                (standing.fence(step.ballot, Operators)).map_err(|_| Refusal::superseded())?;
                KeeperFence::reply(Ok(self.keepers_report(at, &step.points)))
            }
            RecoveryStep::KeeperPrepare(KeeperPrepare(grounds)) => {
                let choice = choice_by(identity, &grounds)?;
                KeeperPrepare::reply(self.reach(at, &choice, choice.has_rivals))
            }
            RecoveryStep::KeeperRecord(step) => {
                KeeperRecord::reply(self.keep_record(at, identity, step))
            }
            _ => Err(refusal(Code::BadRequest)),
        }
    }

    fn follow(&mut self, at: usize, lineage: &Lineage) {
        let successor = identity_in(&lineage.certificate);
        let text = format!("{}|", self.world.successor(successor).endorsed);
        let keeper = &mut self.world.keepers[at];
        if successor > identity_of(keeper.standing.identity) {
            (keeper.standing).follow(KEYS[successor].1.fingerprint(), Epoch(successor as u64));
            keeper.log = log(0, &text, 0);
        }
    }

    fn keepers_report(&self, at: usize, points: &BTreeSet<Checkpoint>) -> KeeperReport {
        let (world, keeper) = (&*self.world, &self.world.keepers[at]);
        let (text, everyone) = (&keeper.log.text, world.keeper_members());
        let within = points.iter().filter(|it| it.seqno.0 <= text.len() as u64);
        let (holds, lacks): (_, BTreeSet<_>) = within.partition(|it| keeper.log.holds(**it));
        let mut report = Report {
            answer: keeper.answer(),
            keepers: Quorum::new([everyone.iter().map(|it| ReplicaId::of(&it.key)).collect()]),
            holds,
        };
        if keeper.log.committed > 0 {
            report.note_release(checkpoint(&text[..keeper.log.committed]));
        }
        for point in &lacks {
            report.note_lack(*point);
            (report.holds).extend((1..point.seqno.0 as usize).map(|end| checkpoint(&text[..end])));
        }
        let fence = keeper.standing.ending.as_ref().map(|it| &it.fence);
        let record = (fence.and_then(|it| it.record)).filter(|_| self.keeps(RecordsAreAdopted));
        let kept = |number: usize| world.successors[number - 1].kept.0.as_deref().cloned();
        let successor = record.and_then(|(_, number)| kept(number));
        let fence = fence.map(|fence| Fence {
            ballot: fence.ballot,
            record: record
                .zip(successor.as_ref())
                .map(|((ballot, _), it)| (ballot, it.hash())),
        });
        KeeperReport {
            word: Signed::new(KeepersWord {
                report,
                fence,
                runner: None,
            }),
            lacks,
            record: successor,
            keepers: everyone,
            replicas: (0..world.replicas).map(member).collect(),
            settings: Settings {
                sites_needed: 1,
                ..Settings::default()
            },
            outlook: Outlook::default(),
            lineage: None,
            strength: world.replicas as u32,
            continued: Vec::new(),
        }
    }

    /// Gets the chosen log from a keeper of its side: as its own, or else beside that.
    fn reach(&mut self, at: usize, choice: &Choice, has_rivals: bool) -> Result<(), Refusal> {
        let (own, end) = (&self.world.keepers[at], choice.end.checkpoint());
        let mut near = self.world.keepers.iter().filter(|it| it.side == own.side);
        let source = near.find(|it| it.log.holds(end));
        let source = source.ok_or_else(|| refusal(Code::LogUnavailable))?;
        let text = source.log.text[..end.seqno.0 as usize].to_owned();
        let is_rival = !own.log.holds(end) && !text.starts_with(&own.log.text);
        if is_rival && !has_rivals {
            return Err(refusal(Code::LogUnavailable));
        }
        if !(own.log.holds(end) || is_rival && self.keeps(BranchesStayUntilTheEnd)) {
            self.world.keepers[at].log.text = text;
        }
        Ok(())
    }

    fn keep_record(
        &mut self,
        at: usize,
        identity: usize,
        KeeperRecord { grounds, successor }: KeeperRecord,
    ) -> Result<KeeperRecorded, Refusal> {
        let (choice, first) = (
            choice_by(identity, &grounds)?,
            choice_by(identity, &successor.grounds)?,
        );
        let fences = grounds.words.iter().flat_map(|it| &it.statement.fence);
        let claims = successor
            .opening
            .head
            .link
            .as_ref()
            .expect("it was minted")
            .claims();
        let is_true = adopted(fences).is_none_or(|hash| *hash == successor.hash())
            && (claims.root, claims.completeness) == (first.end.root, first.completeness());
        assert!(is_true, "the command shows a keeper what that would refuse");
        self.reach(at, &first, first.has_rivals || choice.has_rivals)?;
        let number = identity_in(&successor.lineage.certificate);
        let succession = successor.succession(grounds.ballot, &choice.keepers);
        self.world
            .successor(number)
            .kept
            .0
            .get_or_insert(successor.into());
        let keeper = &mut self.world.keepers[at];
        (keeper
            .standing
            .record(grounds.ballot, number, &reports_in(&grounds)))
        .map_err(|_| Refusal::superseded())?;
        Ok(KeeperRecorded {
            answer: keeper.answer(),
            signature: KEEPER_KEYS[at]
                .0
                .sign(&succession.expect("it names keepers")),
        })
    }
}

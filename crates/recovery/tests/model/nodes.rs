//! How the nodes answer the command's real calls. Every decision is one of [`kedge_rules`].
//!
//! A safeguard of the command is left out by hiding from it what it goes by.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use kedge_books::Signer;
use kedge_protocol::statements::Installation;
use kedge_protocol::steps::*;
use kedge_protocol::{Call, Refusal, Reply, Request, Start};
use kedge_restore::{FirstSegment, Fork, Path, Report};
use kedge_rules::disks::LogSummary;
use kedge_rules::fence::Ballot;
use kedge_rules::histories;
use kedge_rules::quorum::Quorum;
use kedge_store::{EntryId, Index, Membership, ReplicaId};
use kedge_trust::{Code, Endorsement, Epoch, Hash, Lineage, Link, Roster, Seqno, Signed, Term};

use crate::Safeguard::{self, *};
use crate::keepers::{KEEPER, nothing_lacking};
use crate::world::*;

/// One command's view of the nodes.
pub struct Nodes<'a> {
    pub world: &'a mut World,
    pub without: Option<Safeguard>,
    /// The history that its attempt has restored.
    pub restored: &'a mut Option<Log>,
    /// What the archive held when it was first read.
    pub first_upload: &'a mut Option<Log>,
}

static OPENING: LazyLock<FirstSegment> = LazyLock::new(|| {
    let signer = Signer {
        key: Arc::new(kedge_trust::ServiceKey::from_seed([99; 32])),
        ledger: LEDGER,
        epoch: Epoch(0),
    };
    FirstSegment::genesis(&signer, Membership::of([member(0)]), Vec::new()).unwrap()
});

pub fn id(at: usize) -> ReplicaId {
    ReplicaId::of(&member(at).key)
}

fn roster(previous: Option<&Roster>, identity: usize, members: &[usize]) -> Roster {
    let entries = members.iter().map(|at| (&member(*at)).into()).collect();
    Roster::after(previous, LEDGER, KEYS[identity].1.fingerprint(), entries)
}

fn last_id(log: &Log) -> Option<EntryId> {
    Some(EntryId {
        term: Term(log.term),
        index: Index(log.text.len() as u64),
    })
}

pub fn refusal(code: Code) -> Refusal {
    Refusal::new(code, code.name())
}

impl Nodes<'_> {
    pub fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    pub fn answer(&mut self, at: usize, call: &Call) -> Reply {
        let Call::Recovery(identity, step) = call else {
            unreachable!("there are no mirrors");
        };
        if let Some(keeper) = at.checked_sub(KEEPER) {
            return self.answer_as_keeper(keeper, identity_of(*identity), (**step).clone());
        }
        if self.world.nodes[at].turns_key_away {
            return Err(refusal(Code::NotAdmitted));
        }
        let identity = identity_of(*identity);
        let disk = self.world.disk(at, identity).clone();
        if let Some(ballot) = step.ballot() {
            disk.replaced_by
                .map_or(Ok(()), |_| Err(refusal(Code::StaleIdentity)))?;
            let fence = disk.fence.filter(|_| self.keeps(LowerBallotsAreRefused));
            (fence.unwrap_or_default().admit(ballot)).map_err(|_| Refusal::superseded())?;
        }
        match (**step).clone() {
            RecoveryStep::Look(_) => Look::reply(Ok(self.report(at, identity))),
            RecoveryStep::Search(step) => Search::reply(Ok(self.search(at, identity, &step))),
            RecoveryStep::Compare(step) => CompareRoots::reply(Ok(self.compare(identity, &step))),
            RecoveryStep::Prefetch(_) => Prefetch::reply(Ok(())),
            RecoveryStep::Rehearse(_) => Rehearse::reply(Ok(Rehearsed {
                settings: Settings::default(),
                outlook: Some(Ok(self.outlook(identity))),
                hole: None,
                replicas: self
                    .world
                    .members(identity)
                    .into_iter()
                    .map(member)
                    .collect(),
                keeper_lists: Vec::new(),
            })),
            RecoveryStep::Fence(RaiseFence { ballot, .. }) => {
                self.world
                    .disk(at, identity)
                    .fence
                    .get_or_insert_default()
                    .ballot = ballot;
                RaiseFence::reply(Ok(self.report(at, identity)))
            }
            RecoveryStep::Prepare(step) => Prepare::reply(self.prepare(identity, &step)),
            RecoveryStep::Watch(_) => Watch::reply(Ok(Vitals {
                start: Start(self.world.nodes[at].start),
                progress: None,
            })),
            RecoveryStep::Mint(step) => {
                let mut minted = self.mint(at, identity, &step);
                if !self.world.keepers.is_empty() {
                    self.world.name_keepers(identity, &mut minted);
                }
                Mint::reply(Ok(minted))
            }
            RecoveryStep::Install(step) => {
                let successor = identity_in(&step.minted.certificate);
                let text = format!("{}|", self.world.successor(successor).endorsed);
                *self.world.disk(at, successor) = Disk {
                    log: Some(log(0, &text, 0)),
                    counts: true,
                    cleared: true,
                    ..Disk::default()
                };
                Install::reply(Ok(None))
            }
            RecoveryStep::Record(step) => Record::reply(self.record(at, identity, step)),
            RecoveryStep::AskLacking(_) => AskLacking::reply(Ok(nothing_lacking())),
            RecoveryStep::Open(_) => Open::reply(Ok(())),
            RecoveryStep::AwaitOpen(_) => AwaitOpen::reply(self.open(at, identity)),
            _ => Err(refusal(Code::NotFound)),
        }
    }

    fn outlook(&self, identity: usize) -> Outlook {
        let own = identity.checked_sub(1).map(|at| &self.world.successors[at]);
        Outlook {
            inherited: Seqno(own.map_or(0, |it| it.endorsed.len() as u64)),
            ..Outlook::default()
        }
    }

    fn summary(&self, identity: usize, disk: &Disk, log: &Log) -> LogSummary {
        LogSummary {
            last: last_id(log),
            seqno: Seqno(log.text.len() as u64),
            committed: Seqno(match self.keeps(LossBeginsAtTheCommit) {
                true => log.committed as u64,
                false => log.text.len() as u64,
            }),
            loss: None,
            quorum: Quorum::new([self.world.members(identity).into_iter().map(id).collect()]),
            counts: disk.counts,
            cleared: disk.cleared,
        }
    }

    fn report(&mut self, at: usize, identity: usize) -> DiskReport {
        let (disk, start) = (
            self.world.disk(at, identity).clone(),
            self.world.nodes[at].start,
        );
        let log = disk.log.as_ref().filter(|_| disk.replaced_by.is_none());
        let record = (disk.fence.as_ref().and_then(|fence| fence.record))
            .filter(|_| self.keeps(RecordsAreAdopted));
        let with_successor = |(ballot, successor): (Ballot, usize)| {
            let stored = self.world.successors[successor - 1].recorded.0.as_deref();
            let mut stored = stored.expect("it was recorded").clone();
            stored
                .lineage
                .take_if(|_| !self.keeps(LossBeginsAtTheParting));
            (ballot, stored)
        };
        let members = Vec::from_iter(self.world.members(identity).into_iter().map(member));
        DiskReport {
            start: Start(start),
            log_summary: log.map(|log| self.summary(identity, &disk, log)),
            root: log.map(|log| checkpoint(&log.text).root),
            members: members.clone(),
            replicas: members,
            voted: Term(log.map_or(0, |log| log.term)),
            fence: (disk.fence.as_ref()).map(|fence| kedge_rules::fence::Fence {
                ballot: fence.ballot,
                record: record.map(with_successor),
            }),
            replaced_by: disk.replaced_by.map(|later| KEYS[later].1.fingerprint()),
            threshold: Some(Default::default()),
            signed_policy: None,
            named_by_root: None,
            settings: log.map(|_| Settings::default()),
            signed_end: log.map(Log::signed),
            departed: Vec::from_iter(log.and(self.world.removed).map(|at| member(at).key)),
            archive: self.world.archive.as_ref().map(|_| "archive".into()),
            has_searched: false,
            fetched_from: None,
            claims: Vec::new(),
            trouble: disk.replaced_by.map(|_| refusal(Code::StaleIdentity)),
            signed: Default::default(),
            lineage: None,
            token_holder: Default::default(),
            details: Some(DiskDetails {
                is_own: log.is_some(),
                outlook: log.map(|_| self.outlook(identity)),
                ..DiskDetails::default()
            }),
        }
    }

    fn search(&mut self, at: usize, identity: usize, step: &Search) -> Searched {
        let (world, merge) = (&*self.world, step.merge.as_ref());
        let on_disk = |node: &kedge_books::Member| {
            let disk = world.nodes.get(place_of(&node.key))?.disks.get(&identity)?;
            Some((node.name.clone(), disk.log.clone()?))
        };
        let mut logs = Vec::from_iter(merge.iter().flat_map(|it| &it.disks).filter_map(on_disk));
        let archive = world
            .archive
            .clone()
            .filter(|(_, is_readable)| *is_readable && step.reads_archive)
            .filter(|_| !(world.fails_merges && merge.is_some()));
        logs.extend(archive.iter().map(|(now, _)| {
            let first = self.first_upload.get_or_insert(now.clone()).clone();
            let is_fresh = self.without != Some(TheArchiveIsAskedAgain);
            ("archive".into(), if is_fresh { now.clone() } else { first })
        }));
        logs.sort_by_key(|(_, log)| {
            merge
                .and_then(|it| it.floor)
                .is_some_and(|it| !log.holds(it))
        });
        let signed = |(_, log): &(_, Log)| match self.keeps(CommitPointsRankFirst) {
            true => log.signed(),
            false => Log {
                committed: 0,
                ..log.clone()
            }
            .signed(),
        };
        let ends = Vec::from_iter(logs.iter().map(signed));
        let ranking = histories::rank(&ends, |place, point| logs[place].1.holds(point));
        let found = ranking.map(|ranking| {
            let (place, best) = &logs[ranking.best];
            let fork = |other: &usize| Fork {
                place: logs[*other].0.clone(),
                after: Seqno(shared(&best.text, &logs[*other].1.text) as u64),
                end: ends[*other].end,
            };
            let members = Vec::from_iter(world.members(identity).into_iter().map(member));
            Found {
                log: self.summary(identity, &Disk::default(), best),
                signed: best.signed(),
                place: place.clone(),
                is_on_disk: *place == member(at).name,
                is_in_memory: false,
                members: members.clone(),
                replicas: members,
                forks: ranking.forks.iter().map(fork).collect(),
                warnings: Vec::new(),
            }
        });
        let is_unread =
            world.archive.is_some() && archive.is_none() && self.keeps(UnreadIsNotEmpty);
        let is_stale = |later: LaterEpoch| {
            !histories::is_abandoned(later.links, || false, || later.is_outlived)
        };
        Searched {
            found: match archive.and(world.later_epoch).is_some_and(is_stale) {
                true => Err(refusal(Code::StaleIdentity)),
                false => found.ok_or_else(|| refusal(Code::UnknownIdentity)),
            },
            on_disk: None,
            cost: Default::default(),
            disowned: None,
            unreached: None,
            leftovers: Vec::new(),
            is_half_refreshed: false,
            archived: step.reads_archive.then(|| {
                if is_unread {
                    Err("unread".into())
                } else {
                    Ok(Seqno(0))
                }
            }),
        }
    }

    /// The history of `identity` that ends at `end`, on any source.
    fn history(&self, identity: usize, end: kedge_trust::Checkpoint) -> Option<Log> {
        let world = &*self.world;
        let on_disks =
            (world.nodes.iter()).filter_map(|node| node.disks.get(&identity)?.log.as_ref());
        let mut all = on_disks.chain(world.archive.iter().map(|(log, _)| log));
        let found = all.find(|log| log.holds(end))?;
        Some(log(found.term, &found.text[..end.seqno.0 as usize], 0))
    }

    fn compare(&self, identity: usize, step: &CompareRoots) -> Vec<Option<bool>> {
        let log = self.history(identity, step.end).expect("it was offered");
        let holds = |point: &_| Some(log.holds(*point));
        step.points.iter().map(holds).collect()
    }

    fn prepare(&mut self, identity: usize, step: &Prepare) -> Result<Prepared, Refusal> {
        let holder = place_of(&step.holder.key);
        let own = match holder.checked_sub(KEEPER) {
            Some(keeper) => Some(self.world.keepers[keeper].log.clone()),
            None => self.world.disk(holder, identity).log.clone(),
        };
        let log = match step.found {
            Some(end) => self.history(identity, end),
            None => own.filter(|log| last_id(log) == step.log.last()),
        };
        let log = self
            .restored
            .insert(log.ok_or_else(|| refusal(Code::Interrupted))?);
        let end = checkpoint(&log.text);
        let report = Report {
            path: Path::Memory,
            snapshot: None,
            rejected: Vec::new(),
            dangling_ignored: 0,
            seqno: end.seqno,
            epoch: Epoch(0),
            state_digest: end.root,
            ledger_bytes: 0,
            bytes_read: 0,
            reads: 0,
            deltas_applied: 0,
            segments_executed: 0,
            seconds: 0.0,
            warnings: Vec::new(),
            losses: Vec::new(),
        };
        Ok(Prepared {
            report,
            replicas: self
                .world
                .members(identity)
                .into_iter()
                .map(member)
                .collect(),
            spares: Vec::new(),
            manifest: None,
            has_archive: false,
            sites_needed: 1,
        })
    }

    fn mint(&mut self, at: usize, parent: usize, step: &Mint) -> Minted {
        let log = self.restored.clone().expect("the minter has restored");
        let members = Vec::from_iter(step.replicas.iter().map(|one| place_of(&one.key)));
        let (identity, end) = (self.world.successors.len() + 1, checkpoint(&log.text));
        let old = roster(None, parent, &self.world.members(parent));
        let new = roster(Some(&old), identity, &members);
        self.world.successors.push(Identity {
            parent,
            endorsed: log.text.clone(),
            completeness: step.completeness,
            members,
            uploaded: (self.world.archive.iter())
                .filter(|(log, _)| Some(log) == self.world.late_upload.as_ref())
                .map(|(log, _)| log.text.clone())
                .collect(),
            is_published: false,
            has_opened: false,
            recorded: Unhashed(None),
            kept: Unhashed(None),
        });
        let claims = Endorsement {
            ledger: LEDGER,
            epoch: Epoch(identity as u64),
            previous: KEYS[parent].0.public(),
            first: Seqno(1),
            last: end.seqno,
            root: end.root,
            previous_link: Some(Hash([0; 32])).filter(|_| identity > 1),
            completeness: step.completeness,
            operators_replaced: false,
        };
        let certificate = KEYS[identity].1.pem().to_owned();
        Minted {
            certificate: certificate.clone(),
            opening: OPENING.clone(),
            lineage: Lineage {
                keeper_lists: Vec::new(),
                keeper_successions: Vec::new(),
                certificate,
                links: vec![Link::sign(&claims, &KEYS[identity].0)],
                rosters: vec![Signed::new(old), Signed::new(new)],
                successions: Vec::new(),
                policies: Vec::new(),
                plans: Vec::new(),
                opened: Vec::new(),
            },
            installation: Signed::new(Installation {
                certificate: Hash([identity as u8; 32]),
                link: Hash([0; 32]),
                log: LogEnd::Entry(last_id(&log), end.seqno),
                minter: member(at).key,
            }),
        }
    }

    fn record(&mut self, at: usize, identity: usize, step: Record) -> Result<(), Refusal> {
        let start = self.world.nodes[at].start;
        if step.start != Start(start) {
            return Err(refusal(Code::NoReply));
        }
        let successor = identity_in(&step.successor.certificate);
        self.world
            .successor(successor)
            .recorded
            .0
            .get_or_insert(step.successor.into());
        let (is_durable, is_ordered) = (
            self.keeps(RecordsAreDurable),
            self.keeps(LowerBallotsAreRefused),
        );
        let disk = self.world.disk(at, identity);
        let mut fence = disk
            .fence
            .clone()
            .filter(|_| is_ordered)
            .unwrap_or_default();
        (fence.record(step.ballot, successor)).map_err(|_| Refusal::superseded())?;
        if is_durable {
            disk.fence = Some(fence);
        }
        Ok(())
    }

    fn open(&mut self, at: usize, identity: usize) -> Result<(), Refusal> {
        let members = self.world.members(identity);
        let is_free = |at: &&usize| {
            let disk = self.world.nodes[**at].disks.get(&identity);
            disk.is_some_and(|disk| disk.counts && disk.fence.is_none())
        };
        let free = BTreeSet::from_iter(members.iter().filter(is_free).map(|at| id(*at)));
        let quorum = Quorum::new([members.into_iter().map(id).collect()]);
        if !free.contains(&id(at)) || !quorum.outlasts_a_rollback(|id| free.contains(id)) {
            return Err(Refusal::superseded());
        }
        let disk = self.world.disk(at, identity);
        disk.log.as_mut().expect("it counts").term = 1;
        self.world.successor(identity).has_opened = true;
        let mut ancestor = identity;
        while ancestor > 0 {
            ancestor = self.world.successor(ancestor).parent;
            self.world.disk(at, ancestor).replaced_by = Some(identity);
        }
        Ok(())
    }
}

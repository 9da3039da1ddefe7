//! A verified state at the end of an epoch, and the step into the next one.
//!
//! Installing writes the old epoch's sealed copies first and the new epoch's open file last, so
//! an identity's log never exists on a disk without the history that it endorses. The old epoch's
//! open files stay as they are.

use std::time::Instant;

use kedge_books::{Block, Change, Closing, Committed, Executor, Signer};
use kedge_store::{Cut, Disk, Draft, Entry, Head, Membership, Sealer, SegmentName};
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Anchor, Chain, Completeness, Endorsement, Evidence};

use crate::opening::{EpochPlan, endorsement};
use crate::reseal::commit_all;
use crate::{Error, FirstSegment, Report, tail};

/// The executor and the sealer both stand at the epoch's end.
pub struct Finished {
    pub executor: Executor,
    pub sealer: Sealer,
    pub chain: Chain,
    pub report: Report,
    /// The tail, cut into the segments that are still to be sealed.
    pub cuts: Vec<Cut>,
    /// The start of one of their sealed copies, if that was written meanwhile.
    pub draft: Option<Draft>,
    /// The head of the tail's first segment.
    pub(crate) head: Head,
    pub(crate) unrecorded: Vec<Evidence>,
}

/// The executor and the sealer both stand just before the new epoch's first entry, as those of a
/// [`crate::Restored`] for [`FirstSegment::tail`] would.
pub struct Installed {
    pub executor: Executor,
    pub sealer: Sealer,
    /// The new identity's.
    pub chain: Chain,
    pub report: Report,
    /// The cut at the old epoch's end, if the opening block holds its evidence. For the epoch's
    /// first snapshot, give it to [`Sealer::stage`] before feeding the sealer anything.
    pub first_cut: Option<Cut>,
}

impl Finished {
    /// Executes `rest`, which the anchor signed, and ends the epoch there. The executor stands before
    /// it, and the sealer before `backlog`: committed entries, with what committing them gave.
    ///
    /// Where a segment ends is derived. One copy marks a signed block as its segment's last, which takes
    /// no key. If the block then failed to execute, its payments would be dropped, or nothing would open.
    pub fn after<'a>(
        (mut executor, mut sealer, chain): (Executor, Sealer, Chain),
        mut report: Report,
        backlog: &'a [(Entry, Option<Committed>)],
        rest: impl Iterator<Item = &'a Entry> + Clone,
    ) -> Result<Self, Error> {
        let (started, head) = (Instant::now(), sealer.open_part().head().clone());
        let mut cuts = Vec::new();
        for (entry, committed) in backlog {
            cuts.extend(sealer.feed(entry, committed.as_ref()));
        }
        cuts.extend(commit_all(
            &mut executor,
            &mut sealer,
            rest.clone(),
            Closing::Derived,
        )?);
        cuts.extend(sealer.end_epoch());
        executor.begin_epoch();

        let mut unrecorded = unrecorded(&cuts, backlog.iter().map(|(entry, _)| entry).chain(rest))?;
        // The archive ends on a sealed segment, so the epoch ends with no further cut. With no snapshot
        // of that one, replicas under a disk budget would leave the balances to the archive alone.
        let standing = sealer.unrecorded_cut().filter(|_| cuts.is_empty());
        unrecorded.extend(standing.map(|cut| cut.evidence));
        report.seqno = executor.tip();
        report.state_digest = match cuts.last() {
            Some(cut) => cut.evidence.state,
            None => executor.digest(),
        };
        report.seconds += started.elapsed().as_secs_f64();
        Ok(Self {
            executor,
            sealer,
            chain,
            report,
            cuts,
            draft: None,
            head,
            unrecorded,
        })
    }

    /// A head of the epoch that has ended, which names its ledger, epoch and key.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The opening with which `signer`, a fresh key, succeeds this epoch. Changes nothing.
    pub fn succeed(
        &mut self,
        signer: &Signer,
        completeness: Completeness,
        membership: Membership,
        changes: Vec<Change>,
    ) -> Result<FirstSegment, Error> {
        self.succeed_by(signer, self.epoch_plan(completeness, membership, changes))
    }

    /// What [`Self::succeed`] would open with, for a caller that has more to say.
    pub fn epoch_plan(
        &self,
        completeness: Completeness,
        membership: Membership,
        changes: Vec<Change>,
    ) -> EpochPlan {
        EpochPlan {
            completeness,
            operators_replaced: false,
            membership,
            changes,
            evidence: self.unrecorded.clone(),
        }
    }

    pub fn succeed_by(
        &mut self,
        signer: &Signer,
        epoch_plan: EpochPlan,
    ) -> Result<FirstSegment, Error> {
        let last = self.sealer.open_part().head();
        FirstSegment::after(&mut self.executor, last, signer, epoch_plan)
    }

    /// [`Self::store`], then [`Self::enter`].
    pub fn install(
        mut self,
        disk: &dyn Disk,
        successor: &Anchor,
        opening: &FirstSegment,
    ) -> Result<Installed, Error> {
        let chain = self.store(disk, successor, opening)?;
        Ok(self.enter(chain, opening))
    }

    /// Checks that `opening` is the work of `successor` and follows from this very state, then
    /// makes both durable. A log that `successor` already has on this disk is left as it is.
    /// Gives the successor's chain. The state stays as it was, in case another succeeds instead.
    pub fn store(
        &mut self,
        disk: &dyn Disk,
        successor: &Anchor,
        opening: &FirstSegment,
    ) -> Result<Chain, Error> {
        let chain = self.check(successor, opening).map_err(Error::BadOpening)?;
        let storage = |error| Error::storage(disk, error);
        for cut in &self.cuts {
            let written = match self.draft.take_if(|draft| draft.begins(cut)) {
                // A node that loads another identity meanwhile sweeps half-written files away.
                Some(draft) => draft.complete(cut).or_else(|_| cut.write_copy(disk)),
                None => cut.write_copy(disk),
            };
            written.map_err(storage)?;
        }
        self.draft = None;
        let open = SegmentName::list_open(disk).map_err(storage)?;
        if !open
            .iter()
            .any(|name| name.is_open_under(&successor.fingerprint()))
        {
            opening.write(disk)?;
        }
        Ok(chain)
    }

    /// Steps into the epoch whose `opening` was stored.
    pub fn enter(mut self, chain: Chain, opening: &FirstSegment) -> Installed {
        self.sealer.begin_epoch(opening.head.clone());
        Installed {
            first_cut: self
                .cuts
                .pop()
                .or_else(|| self.sealer.unrecorded_cut())
                .filter(|cut| evidence_in(opening).any(|evidence| evidence == cut.evidence)),
            executor: self.executor,
            sealer: self.sealer,
            chain,
            report: self.report,
        }
    }

    fn check(&mut self, successor: &Anchor, opening: &FirstSegment) -> Result<Chain, String> {
        let (link, block) = opening
            .head
            .link
            .as_ref()
            .zip(opening.block())
            .ok_or("it is malformed")?;
        let due = Endorsement {
            operators_replaced: link.claims().operators_replaced,
            ..endorsement(
                &self.head,
                self.executor.state(),
                link.claims().completeness,
            )
        };
        let (last, end) = (
            self.sealer.open_part().head(),
            self.executor.state().frontier(),
        );
        let head = last.next_epoch(end, successor.key(), link.clone());
        if *link.claims() != due || opening.head != head {
            return Err(format!(
                "it does not endorse the ledger that ends here at seqno {}",
                due.last
            ));
        }
        let bodies = |kind| {
            block
                .records()
                .filter(move |leaf| leaf::kind(leaf) == Some(kind))
                .map(leaf::body)
        };
        if !bodies(Kind::Endorsement).eq([link.bytes()]) {
            return Err("its block does not record its endorsement".into());
        }
        if !evidence_in(opening).all(|evidence| self.admits(&evidence)) {
            return Err("its evidence is not what this replica computed".into());
        }
        tail::check_last_signature(successor, &opening.tail())
            .map_err(|error| error.to_string())?;
        self.executor
            .replay(block)
            .map_err(|divergence| divergence.to_string())?;
        self.executor.rollback();
        self.chain
            .extend(successor, link.clone())
            .map_err(|error| error.to_string())
    }

    /// Replicas with the same log may have sealed more or less of it, so the minter can have
    /// computed cuts that lie before this replica's tail, and skipped some within it.
    fn admits(&self, evidence: &Evidence) -> bool {
        match self
            .unrecorded
            .iter()
            .find(|own| own.seqno == evidence.seqno)
        {
            Some(own) => own == evidence,
            None => evidence.seqno <= self.head.start.seqno(),
        }
    }

    /// Whether `opening` follows a log with these very transactions in other bytes. No root covers a
    /// block's header or the entries between blocks, but a manifest has their lengths.
    pub fn follows_other_bytes(&self, opening: &FirstSegment) -> bool {
        evidence_in(opening).any(|theirs| {
            self.unrecorded.iter().any(|own| {
                let manifest = own.manifest;
                *own != theirs && *own == Evidence { manifest, ..theirs }
            })
        })
    }
}

/// The evidence of those `cuts` that `entries` have none for. The rest must agree with theirs.
fn unrecorded<'a>(
    cuts: &[Cut],
    entries: impl Iterator<Item = &'a Entry>,
) -> Result<Vec<Evidence>, Error> {
    let mut unrecorded = Vec::from_iter(cuts.iter().map(|cut| cut.evidence));
    for recorded in evidence_of(entries.filter_map(Entry::block)) {
        if let Some(at) = (unrecorded.iter()).position(|own| own.seqno == recorded.seqno)
            && unrecorded.remove(at) != recorded
        {
            let problem = "the ledger records other digests";
            return Err(Error::diverged(recorded.seqno, problem));
        }
    }
    Ok(unrecorded)
}

pub fn evidence_in(opening: &FirstSegment) -> impl Iterator<Item = Evidence> {
    evidence_of(opening.block().into_iter())
}

fn evidence_of<'a>(blocks: impl Iterator<Item = &'a Block>) -> impl Iterator<Item = Evidence> {
    let leaves = blocks.flat_map(Block::records);
    let records = leaves.filter(|leaf| leaf::kind(leaf) == Some(Kind::Evidence));
    records.filter_map(|leaf| Evidence::decode(leaf::body(leaf)).ok())
}

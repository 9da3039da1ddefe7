//! A history that cannot be compared with a disk, a backup or a keeper is not known to go on from it.
//!
//! A clone writes 1,200 payments to the archive, and the segment in which it parts from the service is
//! lost. One real disk is left, with 50 payments of its own. It looks just like a disk that is behind.

use kedge_protocol::Refusal;
use kedge_store::ReplicaId;
use kedge_trust::{Checkpoint, Code};

use super::Machine;
use super::choose::Choice;
use super::searchers::has_served;
use super::witnesses::commit_shown;

/// How far a copy of the ledger outside the archive goes.
#[derive(Clone, Copy)]
pub(super) struct LedgerCopy {
    node: ReplicaId,
    kind: Kind,
    committed: Checkpoint,
    end: Option<Checkpoint>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// An earlier log among a backup's files.
    Leftover,
    Backup,
    Keeper,
    /// A disk that has served the identity.
    Served,
}

impl LedgerCopy {
    pub fn points(&self) -> impl Iterator<Item = Checkpoint> + use<> {
        self.end.into_iter().chain([self.committed])
    }
}

impl Machine {
    pub(super) fn copies(&self, is_fenced: bool) -> Vec<LedgerCopy> {
        let on_disks = (self.reports(is_fenced).answers.iter()).filter_map(|(id, report)| {
            Some(LedgerCopy {
                node: *id,
                kind: if has_served(report) {
                    Kind::Served
                } else {
                    Kind::Backup
                },
                committed: commit_shown(report)?,
                end: (report.log_summary.as_ref().zip(report.root)).map(|(log, root)| Checkpoint {
                    seqno: log.seqno,
                    root,
                }),
            })
        });
        // A keeper is fed only what is committed.
        let on_keepers = self.keepers_ends().map(|(node, committed)| LedgerCopy {
            node,
            kind: Kind::Keeper,
            committed,
            end: None,
        });
        let left = (self.rounds.searches.answers.iter()).flat_map(|(id, searched)| {
            searched.leftovers.iter().map(|signed| LedgerCopy {
                node: *id,
                kind: Kind::Leftover,
                committed: signed.committed,
                end: Some(signed.end),
            })
        });
        on_disks.chain(on_keepers).chain(left).collect()
    }

    /// The furthest copy at whose commit point `found` cannot be read, unless one that goes as far bears
    /// `found` out. A backup speaks neither for a disk that has served, nor for its own earlier log.
    pub(super) fn uncompared(&self, found: &Choice, is_fenced: bool) -> Option<LedgerCopy> {
        let (end, copies) = (found.signed()?.end, self.copies(is_fenced));
        let is_held = |point: &Checkpoint| self.compared(end, *point) == Some(Some(true));
        let is_borne_out = |copy: &LedgerCopy| {
            let may_speak = |it: &&LedgerCopy| {
                use Kind::{Backup, Leftover, Served};
                !matches!(
                    (it.kind, copy.kind),
                    (Backup | Leftover, Served) | (Backup, Leftover)
                )
            };
            let points = copies.iter().filter(may_speak).flat_map(LedgerCopy::points);
            points
                .filter(is_held)
                .any(|it| it.seqno >= copy.committed.seqno)
        };
        // A refresh that was cut short leaves the old log beside the newer segments. They are one copy.
        let goes_on = |copy: &LedgerCopy| {
            let searched = self.rounds.searches.answers.get(&copy.node);
            let searched = searched.filter(|it| it.is_half_refreshed && copy.kind != Kind::Served);
            let own = searched.and_then(|it| it.found.as_ref().ok());
            own.is_some_and(|it| {
                it.is_on_disk
                    && it.signed.end.seqno > copy.committed.seqno
                    && is_held(&it.signed.end)
            })
        };
        let unread = (copies.iter()).filter(|it| self.compared(end, it.committed) == Some(None));
        let open = unread.filter(|copy| !is_borne_out(copy) && !goes_on(copy));
        open.max_by_key(|copy| (copy.committed, copy.kind)).copied()
    }

    /// Either choice may lose payments, so only a floor makes it.
    pub(super) fn check_compared(&self, found: &Choice, is_fenced: bool) -> Result<(), Refusal> {
        let is_undecided = |copy: &LedgerCopy| {
            self.plan
                .floor
                .is_none_or(|it| it.seqno <= copy.committed.seqno)
        };
        let undecided = self.uncompared(found, is_fenced).filter(is_undecided);
        let Some((copy, signed)) = undecided.zip(found.signed()) else {
            return Ok(());
        };
        let (name, own, end) = (self.plan.name(&copy.node), copy.committed, signed.end);
        let floor = |point: Checkpoint| format!("--floor {}:{}", point.seqno, point.root);
        let (at, reach, longer, shorter) = (own.seqno, end.seqno, floor(end), floor(own));
        let message = match copy.kind {
            Kind::Leftover => format!(
                "{name} has an older open segment beside its log, committed up to seqno {at}. The \
                 history found reaches seqno {reach}, but its segment with seqno {at} is missing or \
                 damaged, so the two cannot be compared.\nA copy that is made without deleting keeps \
                 such files. Unless a clone's files may have been added, move the open segments that \
                 begin at or before seqno {at} out of its ledger/ and set-aside/, and run this command again. \
                 If the later files are a clone's, drop them with {shorter}"
            ),
            Kind::Backup | Kind::Keeper | Kind::Served => format!(
                "{name}'s disk is committed up to seqno {at}. A longer history reaches seqno {reach}, \
                 but its segment with seqno {at} is missing or damaged, so it may be a clone's.\nPut \
                 that segment back, or choose. To keep the longer history, add {longer}. To keep \
                 {name}'s, add {shorter}"
            ),
        };
        Err(Refusal::new(Code::LedgerDamaged, message))
    }
}

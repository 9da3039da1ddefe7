//! What a replica signs with its own key when its identity ends. This checks the signatures on what
//! it is shown; the decisions are those of [`kedge_rules::succession`].

use std::collections::{BTreeMap, BTreeSet};

use kedge_protocol::statements::{FencedDisk, Grounds, certificate_hash};
use kedge_protocol::steps::{LogEnd, Record};
use kedge_protocol::{DiskReport, Successor};
use kedge_rules::fence::Ballot;
use kedge_rules::succession::{self, Case, FenceReport, FenceReports, Recorded};
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Fingerprint, Hash, Roster, RosterEntry, Signature, Signed, Statement};

use crate::replica::Replica;

/// More than any membership has. Further reports are not looked at.
const MOST_REPORTS: usize = 256;

/// What a replica makes of a successor that it is asked to record.
pub(crate) struct Judgement {
    pub was_checked: bool,
    /// Or else why not.
    pub signature: Result<Signature, String>,
}

impl Replica {
    /// Signs what `report` says, which was made behind the fence of `ballot`.
    pub(crate) fn sign_report(
        &self,
        identity: Fingerprint,
        ballot: Ballot,
        report: &DiskReport,
    ) -> Option<Signed<FencedDisk>> {
        let checked = self
            .host
            .durable_state
            .get()
            .checked
            .get(&identity)
            .copied();
        let record = report.fence.as_ref()?.record.as_ref();
        let statement = FencedDisk {
            identity,
            members: report.members.iter().map(|member| member.key).collect(),
            report: FenceReport {
                ballot,
                start: report.start.0,
                log: report.log_summary.clone()?,
                root: report.root?,
                voted: report.voted,
                record: record.map(|(ballot, successor)| Recorded {
                    ballot: *ballot,
                    successor: certificate_hash(&successor.certificate),
                    was_checked: checked == Some(*ballot),
                }),
            },
        };
        Some(Signed::by(&self.host.setup.own_key, statement))
    }

    /// The signature must not leave this replica until the record is durable.
    pub(crate) fn sign_succession(&self, identity: Fingerprint, step: &Record) -> Judgement {
        if !self.may_sign_for(&identity, &step.successor) {
            return Judgement {
                was_checked: false,
                signature: Err("it is not the successor that the operators approved".into()),
            };
        }
        let judge = || {
            let Successor { certificate, .. } = &step.successor;
            let grounds = step.successor.grounds.as_ref()?;
            let statement = grounds.succession(certificate, step.ballot)?;
            let case = case_of(identity, &step.successor, grounds)?;
            let now = match step.reports == grounds.reports {
                true => case.reports.clone(),
                false => verified(identity, &grounds.rosters, &step.reports),
            };
            let own = (self.host.id, self.host.start.0);
            let doubts = succession::doubts(own, step.ballot, &now, &case);
            let others = step.signatures.iter().take(MOST_REPORTS);
            let others = ids(&others.filter_map(|one| one.signer(&statement)).collect());
            let is_settled = succession::may_countersign(&doubts, &others, &now, &case);
            Some(Judgement {
                was_checked: succession::is_checked(&doubts),
                signature: match doubts.first().filter(|_| !is_settled) {
                    Some(doubt) => Err(doubt.to_string()),
                    None => Ok(self.host.setup.own_key.sign(&statement)),
                },
            })
        };
        judge().unwrap_or_else(|| Judgement {
            was_checked: false,
            signature: Err("its certificate, link and rosters do not belong together".into()),
        })
    }
}

/// What `grounds` show, unless their parts are not all about `successor` and `parent`.
fn case_of(parent: Fingerprint, successor: &Successor, grounds: &Grounds) -> Option<Case<Hash>> {
    let Grounds {
        link,
        rosters,
        new_roster,
        installation,
        ..
    } = grounds;
    let (claims, installed) = (link.claims(), &installation.statement);
    let anchor = Anchor::from_pem(successor.certificate.as_bytes()).ok()?;
    let named = BTreeSet::from_iter(successor.replicas.iter().map(RosterEntry::from));
    let chained = || rosters.iter().chain([new_roster]);
    let belong_together = claims.previous.fingerprint() == parent
        && link.signer() == anchor.key()
        && anchor.roster() == Some(new_roster.hash())
        && named.iter().eq(&new_roster.replicas)
        && rosters.iter().all(|roster| roster.identity == parent)
        && (chained().skip(1).zip(chained())).all(|(next, before)| next.follows(before))
        && installed.certificate == certificate_hash(&successor.certificate)
        && installed.link == link.hash();
    let LogEnd::Entry(last, seqno) = installed.log;
    belong_together.then(|| Case {
        successor: installed.certificate,
        completeness: claims.completeness,
        end: (claims.last, claims.root),
        rosters: rosters.iter().map(|roster| ids(&roster.keys())).collect(),
        reports: verified(parent, rosters, &grounds.reports),
        new_roster: ids(&new_roster.keys()),
        minter: ReplicaId::of(&installed.minter),
        attesters: ids(&(&installation.signers() & &new_roster.keys())),
        restored: (last, seqno),
    })
}

/// The reports on `identity` that a replica of `rosters` signed, or a learner in such a one's log.
fn verified(
    identity: Fingerprint,
    rosters: &[Roster],
    reports: &[Signed<FencedDisk>],
) -> FenceReports<Hash> {
    let on_identity = |report: &&Signed<FencedDisk>| report.statement.identity == identity;
    let signed: BTreeMap<_, _> = (reports.iter().take(MOST_REPORTS).filter(on_identity))
        .filter_map(|one| {
            Some((
                one.signatures.first()?.signer(&one.statement)?,
                &one.statement,
            ))
        })
        .collect();
    let mut known = BTreeSet::from_iter(rosters.iter().flat_map(Roster::keys));
    let of_rosters = Vec::from_iter(known.iter().filter_map(|key| signed.get(key)));
    known.extend(of_rosters.iter().flat_map(|disk| &disk.members));
    let signed = signed.iter().filter(|(key, _)| known.contains(key));
    (signed.map(|(key, disk)| (ReplicaId::of(key), disk.report.clone()))).collect()
}

fn ids(keys: &BTreeSet<Fingerprint>) -> BTreeSet<ReplicaId> {
    keys.iter().map(ReplicaId::of).collect()
}

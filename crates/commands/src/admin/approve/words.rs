//! A plan in words. Names are quoted, since whoever wrote the file chose them.

use kedge_books::{Change, Member, Plan, Proposal, Signers};
use kedge_node::config::RecoverAfter;
use kedge_trust::{BanksFollow, RecoveryPlan, Time};

use super::PlanFile;

impl PlanFile {
    /// All that a signature would allow.
    pub fn in_words(&self) -> String {
        let proposal = &self.proposal;
        let noted = |(place, one)| match self.notes.get(&place) {
            Some(note) => format!("{} (the file notes: {note:?})", change(one, proposal)),
            None => change(one, proposal),
        };
        let mut lines = vec![format!(
            "Plan {}. Under identity {}, at version {} of the directory:",
            proposal.plan.hash(),
            proposal.identity,
            proposal.version
        )];
        match &proposal.plan {
            Plan::Changes(changes) => lines.extend(changes.iter().enumerate().map(noted)),
            Plan::ForcedChanges(changes) => {
                lines.extend(changes.iter().enumerate().map(noted));
                let forced = "by FORCE: even if payments stop, a restart could close the service, \
                    or history that only a removed replica holds is lost";
                lines.push(forced.into());
            }
            Plan::Recovery(plan) => {
                lines.push(
                    "end that identity, and give the next one's key to these replicas".into(),
                );
                lines.extend(recovery(plan));
                let followed =
                    "have banks follow by themselves: you attest that the other replicas are dead";
                lines.extend((plan.banks_follow == BanksFollow::Approved).then(|| followed.into()));
            }
            Plan::Drill(plan) => {
                lines.push(
                "as a DRILL, with no effect on the service itself, open a copy on these machines"
                    .into(),
            );
                lines.extend(recovery(plan));
            }
        }
        if proposal.plan.changes().is_none() && !self.notes.is_empty() {
            lines.push("The file notes what its dry run found, which nobody signs:".into());
            lines.extend(self.notes.values().map(|note| format!("  {note:?}")));
        }
        lines.join("\n  ")
    }
}

fn recovery(plan: &RecoveryPlan) -> Vec<String> {
    let RecoveryPlan {
        onto,
        sites: _,
        sites_needed,
        floor,
        disks_intact,
        accept_loss_after,
        without_archive,
        supersedes,
        banks_follow: _,
    } = plan;
    let mut lines = Vec::from_iter(onto.iter().map(|one| format!("  {}", node(&one.into()))));
    let keeps = |one| keeper(&Member::from(one));
    lines.extend(plan.new_keepers().iter().map(keeps));
    lines.extend((plan.placements().iter()).map(|(name, site)| in_site(name, site)));
    lines.extend(sites_needed.map(needs_sites));
    lines.extend(floor.map(|floor| {
        format!(
            "keep all up to seqno {}, whose root is {}",
            floor.seqno, floor.root
        )
    }));
    let intact = "go ahead on a bare majority of disks, none of them restored or damaged";
    lines.extend(disks_intact.then(|| intact.into()));
    let loss =
        |after| format!("ACCEPT THE LOSS of everything after seqno {after} that is not found");
    lines.extend(accept_loss_after.map(loss));
    let unread = "GO ON WITHOUT THE ARCHIVE, which may hold later payments";
    lines.extend(without_archive.then(|| unread.into()));
    let abandon = |one: &_| match *one {
        RecoveryPlan::KEEPERS => {
            "GO ON WITHOUT THE KEEPERS, which may hold later payments, and remove them".into()
        }
        one => format!("ABANDON the earlier successor or plan {one}, with all its payments"),
    };
    lines.extend(supersedes.iter().map(abandon));
    lines
}

fn node(Member { name, url, key }: &Member) -> String {
    format!("{name:?} at {url:?}, with the key {key}")
}

fn keeper(member: &Member) -> String {
    let keeper = node(member);
    format!("give the whole ledger, and a say in every recovery, to the keeper {keeper}")
}

fn in_site(name: &str, site: &str) -> String {
    format!("count {name:?} as standing in the site {site:?}")
}

fn needs_sites(needed: u32) -> String {
    format!("acknowledge a payment once {needed} site(s) have it")
}

fn change(change: &Change, proposal: &Proposal) -> String {
    match change {
        Change::AddBank { name, key } => format!("let the key {key} pay as the bank {name:?}"),
        Change::RevokeKey { key } => match proposal.holders.get(key) {
            Some(holder) => {
                format!("revoke the key {key}, which the file says belongs to {holder}")
            }
            None => format!("revoke the key {key}; the file does not say whose it is"),
        },
        Change::AddOperator { key } => format!("make the key {key} an operator's"),
        Change::AddAuditor { key } => format!("let the key {key} read everything"),
        Change::AddReplica(member) => {
            format!("give the service's key to the replica {}", node(member))
        }
        Change::RemoveReplica { name } => format!("remove the replica {name:?}"),
        Change::AddMirror(member) => {
            format!("give the whole ledger to the mirror {}", node(member))
        }
        Change::RemoveMirror { name } => format!("revoke the mirror {name:?}"),
        Change::AddSpare(member) => format!("give the whole ledger to the spare {}", node(member)),
        Change::RemoveSpare { name } => format!("remove the spare {name:?}"),
        Change::AddKeeper(member) => keeper(member),
        Change::RemoveKeeper { name } => format!("remove the keeper {name:?}"),
        Change::Site { name, site } => in_site(name, site),
        Change::SitesNeeded(needed) => needs_sites(*needed),
        Change::ForgetIdsAfter(None) => "remember payment ids for ever".into(),
        Change::ForgetIdsAfter(Some(days)) => {
            format!("forget payment ids after {days} days, so that a later repeat can pay again")
        }
        Change::RecoverAfter(None) => "never recover unless operators ask for it".into(),
        Change::RecoverAfter(Some(millis)) => format!(
            "recover with no approval, onto any listed replicas and spares, once the keepers have \
             missed a leader for {}",
            RecoverAfter(Some(millis.get()))
        ),
        Change::SnapshotEvery(every) => format!("take a snapshot every {every} transactions"),
        Change::Stop { bank } => format!("stop the payments of the bank {bank:?}"),
        Change::LiftStop { bank, version } => {
            let when = version.map_or("even if", |_| "unless");
            format!(
                "let every key of the stopped bank {bank:?} pay again, {when} it is stopped anew"
            )
        }
        Change::CreditCap {
            bank,
            currency,
            amount,
        } => {
            let whose = bank
                .as_ref()
                .map_or("each bank".into(), |bank| format!("the bank {bank:?}"));
            match amount {
                Some(amount) => format!("cap the credit of {whose} in {currency:?} at {amount}"),
                None => format!("take off the cap on the credit of {whose} in {currency:?}"),
            }
        }
        Change::ReleaseHolds { epoch } => format!(
            "let holds from before the loss accepted at epoch {epoch} expire, although a lost \
             transaction may have confirmed them"
        ),
        Change::Unfreeze { account, as_of } => {
            let when = as_of.map_or("even if it is frozen anew".into(), |it| {
                format!("unless it is frozen anew after {}", Time::from_millis(it))
            });
            format!("let the frozen account {account:?} pay and be paid again, {when}")
        }
        Change::DayEnds(rule) => format!(
            "end each business date, today's too, at {:?}, by the zone's rule {:?}",
            rule.to_string(),
            rule.posix
        ),
        Change::PostponeDay { date, until } => {
            format!("keep the business date {date} open until {until}")
        }
        Change::CloseDay { date } => {
            format!("close the business date {date} now, which moves the date ahead for good")
        }
        Change::BanksFollow(which) => format!("have banks follow {which} recoveries by themselves"),
        Change::OperatorsNeeded(needed) => {
            format!("from then on, need {needed} operators' approval")
        }
        Change::RequireSignatures(of) => {
            let whose = match of {
                Signers::All => "the operators and every bank".into(),
                Signers::Operators => "the operators".into(),
                Signers::Bank(bank) => format!("the bank {bank:?}"),
            };
            format!("refuse every unsigned write by {whose}")
        }
        Change::AllowUnsigned { bank } => format!(
            "take unsigned writes by the bank {bank:?}, so that an intruder on the replicas could pay \
             in its name"
        ),
        other => format!("make the change {other:?}"),
    }
}

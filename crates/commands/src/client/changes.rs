//! How the commands that change the directory save a plan, or carry one out.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::ensure;
use kedge_books::{Change, Plan, Principal, Proposal, outdated};
use kedge_client::wire::Listing;
use kedge_trust::{Code, Fingerprint};
use serde_json::json;

use super::connection::Connection;
use crate::admin::{approve, folder};
use crate::output::{Output, Refusal};

/// A connection, and the flags for a change that several operators must approve.
#[derive(clap::Args)]
pub struct Changer {
    /// Say what would change, and change nothing
    #[arg(long, conflicts_with = "approved")]
    dry_run: bool,
    /// Save the change in this file for `kedge approve`, instead of making it
    #[arg(long, value_name = "FILE", conflicts_with = "approved")]
    plan: Option<PathBuf>,
    /// The same change's plan, once enough operators have approved it
    #[arg(long, value_name = "FILE")]
    approved: Option<PathBuf>,
    #[command(flatten)]
    pub connection: Connection,
}

impl Changer {
    pub fn only_plans(&self) -> bool {
        self.dry_run || self.plan.is_some()
    }

    pub fn is_approved(&self) -> bool {
        self.approved.is_some()
    }

    /// Makes `changes` and says `done`, or else plans them.
    pub async fn apply(&self, changes: &[Change], done: &str, out: Output) -> anyhow::Result<()> {
        if !self.only_plans() {
            self.make(changes).await?;
            return out.print(&json!({ "applied": changes }), done);
        }
        let listing = self.connection.client()?.directory().await?;
        let identity = folder::anchor_in(&self.connection.settings()?.anchor)?.fingerprint();
        let proposal = Proposal {
            holders: holders(&listing),
            ..Proposal::new(identity, listing.version, Plan::Changes(changes.to_vec()))
        };
        if let Some(path) = &self.plan
            && let Some(warning) = approve::save(path, proposal.clone())?
        {
            out.say(warning.message);
        }
        let words = approve::in_words(&proposal);
        out.print(&proposal, format_args!("{words}\nNothing was changed."))
    }

    pub async fn make(&self, changes: &[Change]) -> anyhow::Result<()> {
        let client = self.connection.client()?;
        let Some(path) = &self.approved else {
            return Ok(client.change(changes).await?);
        };
        let (proposal, now) = (approve::read(path)?, client.directory().await?.version);
        let used = Refusal::new(Code::NotApproved, outdated(proposal.version, now));
        ensure!(proposal.version == now, used);
        let is_same = proposal.plan == Plan::Changes(changes.to_vec());
        ensure!(is_same, approve::differs(path, &proposal));
        let approval = [Change::Approved(proposal.approval().into())];
        Ok(client.change(&[&approval, changes].concat()).await?)
    }
}

/// The keys of the operators, the auditors and the banks.
pub fn holders(listing: &Listing) -> BTreeMap<Fingerprint, Principal> {
    let banks = (listing.banks.iter()).map(|(name, keys)| (Principal::Bank(name.clone()), keys));
    let others = [
        (Principal::Auditor, &listing.auditors),
        (Principal::Operator, &listing.operator),
    ];
    let each = |(holder, keys): (Principal, &Vec<_>)| {
        Vec::from_iter(keys.iter().map(|key| (*key, holder.clone())))
    };
    banks.chain(others).flat_map(each).collect()
}

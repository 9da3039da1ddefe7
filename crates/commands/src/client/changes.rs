//! How the commands that change the directory save a plan, or carry one out.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, ensure};
use kedge_books::{Change, FORCE_IS_PLANNED, Plan, Principal, Proposal, outdated};
use kedge_client::wire::Listing;
use kedge_client::{Client, Error};
use kedge_trust::{Code, Fingerprint, Format};
use serde_json::json;

use super::connection::Connection;
use crate::admin::approve::{self, Notes, PlanFile};
use crate::admin::settings;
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
    /// The same change's plan, once enough operators have approved it; repeat it for copies signed apart
    #[arg(long, value_name = "FILE")]
    approved: Vec<PathBuf>,
    #[command(flatten)]
    pub connection: Connection,
    #[arg(skip)]
    has_changed: AtomicBool,
    /// See [`Client::forcing`].
    #[arg(skip)]
    pub is_forced: bool,
}

impl Changer {
    pub fn only_plans(&self) -> bool {
        self.dry_run || self.plan.is_some()
    }

    pub fn is_approved(&self) -> bool {
        !self.approved.is_empty()
    }

    /// The plan with the signatures of all its copies, and the first copy's path.
    pub fn approved(&self) -> anyhow::Result<Option<(&Path, PlanFile)>> {
        approve::read_copies(&self.approved)
    }

    /// Whether an unattended recovery may have seated or unseated a node since the plan was made.
    pub fn may_find_moved(&self, now: &Listing) -> bool {
        self.is_approved() && !now.automatic_ancestors.is_empty()
    }

    /// [`Self::apply`] for settings, which the operator's files then follow.
    pub async fn set(&self, changes: &[Change], done: &str, out: Output) -> anyhow::Result<()> {
        self.apply(changes, done, out).await?;
        if !self.only_plans() {
            let now = self.listing_after(changes).await;
            let note = |config: &_| {
                let now = now.context("cluster.toml was not updated")?;
                settings::note(config, changes, now.as_ref())
            };
            self.connection.update_files(note, out).await;
        }
        Ok(())
    }

    async fn listing_after(&self, changes: &[Change]) -> anyhow::Result<Option<Listing>> {
        match changes.iter().any(settings::is_one_of_a_list) {
            true => Ok(Some(self.connection.client()?.directory().await?)),
            false => Ok(None),
        }
    }

    /// Makes `changes` and says `done`, or else plans them.
    pub async fn apply(&self, changes: &[Change], done: &str, out: Output) -> anyhow::Result<()> {
        if !self.only_plans() {
            self.make(changes).await?;
            return out.print(&json!({ "applied": changes }), done);
        }
        self.plan(changes, Notes::new(), out).await
    }

    /// Shows `changes` as a plan, and saves that if asked to.
    pub async fn plan(&self, changes: &[Change], notes: Notes, out: Output) -> anyhow::Result<()> {
        let client = self.connection.client()?;
        let now = client.directory().await?;
        let (version, holders) = (now.version, holders(&now));
        let identity = client.identity();
        let proposal = Proposal {
            holders,
            ..Proposal::new(identity, version, self.plan_of(&client, changes).await?)
        };
        let file = PlanFile { proposal, notes };
        if let Some(path) = &self.plan
            && let Some(warning) = approve::save(path, file.clone())?
        {
            out.say(warning.message);
        }
        let words = file.in_words();
        out.print(&file, format_args!("{words}\nNothing was changed."))
    }

    /// What operators must approve for this command to make `changes`.
    async fn plan_of(&self, client: &Client, changes: &[Change]) -> anyhow::Result<Plan> {
        if !self.is_forced {
            return Ok(Plan::Changes(changes.to_vec()));
        }
        let format = client.directory().await?.storage_format;
        let format = format.map_or(Ok(Format::V3), Format::try_from)?;
        Ok(Plan::of_changes(changes, true, format))
    }

    /// Once a command has made one change, no error of its next says that nothing was applied.
    pub async fn make(&self, changes: &[Change]) -> anyhow::Result<()> {
        let is_later = self.has_changed.swap(true, Relaxed);
        let made = self.request(changes, false).await;
        made.map_err(|error| match error.downcast_ref::<Error>() {
            Some(Error::Unavailable { .. } | Error::Halted(_)) if is_later => {
                let error = error.downcast::<Error>().expect("it is one");
                anyhow::Error::new(error.in_doubt()).context("the first change was made")
            }
            _ => error,
        })
    }

    /// Asks for `changes` that hold already, so that no earlier attempt at their opposite can be made.
    /// An approved plan does that by itself.
    ///
    /// `replica add` gives up while its attempt is stuck on the way. `replica remove` finds nothing to
    /// do, and succeeds. The attempt arrives, and the machine is given the service key.
    pub async fn restate(&self, changes: &[Change]) -> anyhow::Result<()> {
        if self.only_plans() || self.is_approved() || changes.is_empty() {
            return Ok(());
        }
        Ok(self.connection.client()?.change(changes).await?)
    }

    /// Makes `changes` that hold already. Their plan may be the last that was carried out.
    pub async fn make_again(&self, changes: &[Change]) -> anyhow::Result<()> {
        self.request(changes, true).await
    }

    async fn request(&self, changes: &[Change], may_repeat: bool) -> anyhow::Result<()> {
        let client = self.connection.client()?.forcing(self.is_forced);
        let (mut request, mut used) = (changes.to_vec(), None);
        if let Some((path, PlanFile { proposal, .. })) = self.approved()? {
            let now = client.directory().await?.version;
            // Only the service knows whether its reopenings alone have moved the version since.
            let why = || Refusal::new(Code::NotApproved, outdated(proposal.version, now));
            used = (proposal.version != now).then(why);
            ensure!(
                proposal.version == now || may_repeat && proposal.version < now,
                why()
            );
            let is_same = proposal.plan.changes() == Some(changes);
            ensure!(is_same, approve::differs(path, &proposal));
            ensure!(
                proposal.plan == self.plan_of(&client, changes).await?,
                Refusal::new(Code::NotApproved, FORCE_IS_PLANNED)
            );
            request.insert(0, Change::Approved(proposal.approval().into()));
        }
        match (client.change(&request).await, used) {
            (Err(error), Some(used)) if error.code() == Code::ChangeRefused => Err(used.into()),
            (made, _) => Ok(made?),
        }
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

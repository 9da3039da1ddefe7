//! `kedge apply`: makes the service's nodes and settings match `cluster.toml`.
//!
//! Invariant: all differences go in one request, which the service takes whole or not at all. The
//! leader then moves the voters and the keepers by itself, and this command only watches. So one
//! approval is enough, and the command may die anywhere.

mod differences;
mod settling;

use anyhow::{Context, ensure};
use kedge_books::{Plan, Proposal};
use kedge_client::wire::Listing;
use kedge_client::{Change, Client, Error};
use kedge_node::config::ClusterConfig;
use kedge_trust::{Code, Fingerprint};
use serde_json::json;
use tokio::time::sleep;

use self::differences::{Difference, Goal, removed_by};
use super::changes::Changer;
use super::waits::{RECHECK_GAP, naming_the_archive};
use crate::admin::approve::{self, Notes, PlanFile};
use crate::admin::node_lists;
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct Apply {
    #[command(flatten)]
    changer: Changer,
}

impl Apply {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        (self.changer.connection.keeping_opening(self.apply(out))).await
    }

    async fn apply(&self, out: Output) -> anyhow::Result<()> {
        let connection = &self.changer.connection;
        let prepared = connection.prepared()?;
        let path =
            node_lists::find_description(&connection.folder()?, &prepared).ok_or_else(|| {
                let message =
                    "cluster.toml was not found; give its path as `description` in operator.toml";
                Refusal::new(Code::BadSettings, message)
            })?;
        let (cluster, client) = (ClusterConfig::load(&path)?, connection.client()?);
        let now = client.directory().await?;
        let began_under = client.anchor();
        let goal =
            Goal::new(&cluster, &prepared, &now).with_context(|| path.display().to_string())?;
        let mut differences = goal.differences(&now);
        for difference in &differences {
            if let Change::AddReplica(node)
            | Change::AddSpare(node)
            | Change::AddKeeper(node)
            | Change::AddMirror(node) = &difference.change
            {
                connection.check_prepared(node)?;
            }
        }
        for bank in (cluster.banks.iter()).filter(|it| !now.banks.contains_key(*it)) {
            out.say(format_args!(
                "There is no bank {bank}. This command adds no keys; use `kedge bank add`."
            ));
        }
        if self.changer.only_plans() {
            return self.plan(&differences, out).await;
        }

        let request = self.allowed(&goal, &differences, &now)?;
        if now.operators_needed == 1 {
            turn_back_earlier_attempts(&client, &now).await?;
        }
        if let Some(changes) = &request {
            differences.retain(|it| changes.contains(&it.change));
            out.say(in_words(&differences, client.identity(), &now));
            let patience = connection.settings()?.patience;
            settling::until_running(&settling::newcomers(changes), patience).await?;
            self.changer.make_again(changes).await?;
        }
        let changes = request
            .filter(|_| !differences.is_empty())
            .unwrap_or_default();
        let (before, now) = (now, while_it_matches(&goal, &client).await?);
        let overtaken = async {
            loop {
                sleep(RECHECK_GAP).await;
                while_it_matches(&goal, &client).await?;
            }
        };
        let settled = settling::until_settled(&goal, (&before, &began_under), connection, out);
        // The replicas that leave may be the only ones that serve until then, so they stay on file.
        let absent = tokio::select! {
            absent = naming_the_archive(&client, out, settled) => absent,
            error = overtaken => error,
        }?;
        let mut removed = now.removed_nodes;
        removed.extend(changes.iter().filter_map(removed_by).cloned());
        let adopt = |config: &_| node_lists::adopt(config, &cluster, &removed);
        connection.update_files(adopt, out).await;
        let mut text = format!(
            "The service matches {}: {} replicas, {} spares, {} keepers and {} mirrors. Changes made: {}.",
            path.display(),
            now.replicas.len(),
            now.spares.len(),
            now.keepers.len(),
            now.mirrors.len(),
            changes.len()
        );
        let others = now.mirrors.len() - cluster.mirrors.len();
        if others > 0 {
            text += &format!(
                "\n{others} of the mirrors were not prepared in this folder, and stay; `kedge directory` lists them."
            );
        }
        if !absent.is_empty() {
            text += &format!("\nThese do not answer: {}.", absent.join(", "));
        }
        out.print(&json!({ "applied": changes, "silent": absent }), text)
    }

    async fn plan(&self, differences: &[Difference], out: Output) -> anyhow::Result<()> {
        let (changes, notes) = split(differences);
        if changes.is_empty() {
            out.say("The service matches cluster.toml, so the plan is empty.");
        }
        let absent = settling::absent(&settling::newcomers(&changes)).await;
        if !absent.is_empty() {
            out.say(format_args!(
                "These must run before the plan is carried out: {}.",
                absent.join(", ")
            ));
        }
        self.changer.plan(&changes, notes, out).await
    }

    /// The changes to ask for, if any: the approved plan's if there is one, and otherwise the `differences`.
    fn allowed(
        &self,
        goal: &Goal,
        differences: &[Difference],
        now: &Listing,
    ) -> anyhow::Result<Option<Vec<Change>>> {
        let Some((path, PlanFile { proposal, notes })) = self.changer.approved()? else {
            check_noted(differences, &Notes::new())?;
            return Ok((!differences.is_empty()).then(|| split(differences).0));
        };
        let Plan::Changes(planned) = &proposal.plan else {
            return Err(approve::differs(path, &proposal).into());
        };
        // An unattended recovery since then has moved seats, which the plan could not foresee.
        let is_whole = differences.iter().all(|it| planned.contains(&it.change))
            || now.automatic_ancestors.contains(&proposal.identity);
        ensure!(
            is_whole && goal.agrees_with(planned),
            approve::differs(path, &proposal)
        );
        check_noted(differences, &notes)?;
        // Even a plan that alters nothing ends every other, of which one may be on its way.
        let is_unused = now.operators_needed > 1 && proposal.version == now.version;
        Ok((is_unused || !differences.is_empty()).then(|| planned.clone()))
    }
}

/// `apply` gives up while its attempt to list a replica is stuck on the way. The operator deletes the
/// table, and the service matches the file. The attempt arrives, and the machine gets the service key.
///
/// A request that names every replica overtakes all such attempts.
async fn turn_back_earlier_attempts(client: &Client, now: &Listing) -> anyhow::Result<()> {
    let replicas = Vec::from_iter(now.replicas.iter().cloned().map(Change::AddReplica));
    let message =
        "the replicas have changed just now, so this command went no further; apply the file again";
    ensure!(
        client.restate(&replicas).await?,
        Refusal::new(Code::Overtaken, message)
    );
    Ok(())
}

/// The directory, unless another operator or an unattended recovery has moved it from the goal.
async fn while_it_matches(goal: &Goal<'_>, client: &Client) -> anyhow::Result<Listing> {
    let now = client.directory().await.map_err(Error::in_doubt)?;
    let left = goal.differences(&now);
    let message = format!(
        "the changes were made, but the service has changed meanwhile too, so apply the file again, \
         with a new plan if it needs one. {}",
        in_words(&left, client.identity(), &now)
    );
    ensure!(left.is_empty(), Refusal::new(Code::Overtaken, message));
    Ok(now)
}

/// A mirror is stolen and revoked. Another operator applies last week's copy of the file, to change a
/// setting. The thief reads the ledger again.
fn check_noted(differences: &[Difference], seen: &Notes) -> Result<(), Refusal> {
    let is_unseen = |it: &&Difference| it.is_suspect && !seen.values().any(|note| *note == it.note);
    let unseen = Vec::from_iter(
        differences
            .iter()
            .filter(is_unseen)
            .map(|it| it.note.as_str()),
    );
    let message = format!(
        "nothing was changed, since cluster.toml may be out of date: {}. Correct the file. If it is \
         right, save a plan with --dry-run --plan FILE, sign it with `kedge approve`, and use --approved FILE",
        unseen.join("; ")
    );
    unseen
        .is_empty()
        .then_some(())
        .ok_or(Refusal::new(Code::NotApproved, message))
}

fn split(differences: &[Difference]) -> (Vec<Change>, Notes) {
    let placed = differences.iter().enumerate();
    placed
        .map(|(place, it)| (it.change.clone(), (place, it.note.clone())))
        .unzip()
}

fn in_words(differences: &[Difference], identity: Fingerprint, now: &Listing) -> String {
    let (changes, notes) = split(differences);
    let proposal = Proposal::new(identity, now.version, Plan::Changes(changes));
    PlanFile { proposal, notes }.in_words()
}

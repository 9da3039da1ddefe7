//! `kedge recover`: turns the operator's files and flags into a recovery [`Plan`], and runs it.

mod plan_file;
mod unattended;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::bail;
use kedge_books::{Change, Member};
use kedge_node::config::{ClusterConfig, OperatorConfig};
use kedge_peer::tls::{NodeKey, TlsNetwork};
use kedge_peer::{DrillNetwork, Network};
use kedge_recovery::{
    self as recovery, Attestation, Choices, Kind, Milestone, Outcome, Plan, Refused,
};
use kedge_restore::Warning;
use kedge_trust::{Checkpoint, Code, Fingerprint, OwnKey, Seqno};
use rustix::process::{Signal, getpid, kill_process};

use super::certificate::{Published, forget_draft, keep_draft, keep_note, read_draft, read_note};
use super::folder::{self, Folder};
use super::{approve, init, node_lists};
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The operator's settings, as `kedge init` wrote them
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The replicas of the new epoch [default: those that the ledger lists]
    #[arg(long, value_name = "NAME", num_args = 1.., value_delimiter = ',')]
    onto: Vec<String>,
    /// Take over the history that the replicas offer with `kedge node --hold --from`, such as one
    /// from `kedge synth`, with the keys that `kedge init` made from this cluster file
    #[arg(long, value_name = "CLUSTER_FILE", requires = "identity")]
    import: Option<PathBuf>,
    /// Practise on spare machines: restore onto them alone, as an identity that is marked as a
    /// drill, calls no other node and writes to no archive
    #[arg(long, conflicts_with = "import")]
    drill: bool,
    /// End a drill on every machine in the operator's file, and do nothing else
    #[arg(long, conflicts_with_all = ["drill", "import", "onto", "dry_run", "approved"])]
    end_drill: bool,
    /// Give up a recovery that was begun by hand, so that the service may recover by itself
    #[arg(long, conflicts_with_all = ["drill", "import", "onto", "dry_run", "end_drill"])]
    withdraw: bool,
    #[command(flatten)]
    flags: Flags,
}

/// The operator's say in a recovery, on real machines or a local cluster.
#[derive(clap::Args, Clone, Default)]
pub struct Flags {
    /// The newest certificate, which stays unchanged [default: service.pem, which is replaced]
    #[arg(long, value_name = "PEM")]
    pub identity: Option<PathBuf>,
    /// Try this snapshot; if it fails, replay in full
    #[arg(long, value_name = "FILE")]
    pub snapshot: Option<PathBuf>,
    /// Trust no snapshot or delta: execute every transaction from genesis
    #[arg(long, conflicts_with = "snapshot")]
    pub full_replay: bool,
    /// Refuse unless the ledger holds the transactions of these receipts
    #[arg(long, value_name = "FILE", num_args = 1..)]
    pub receipts: Vec<PathBuf>,
    /// Attest that no disk was restored or damaged, so that a bare majority of the keepers is enough
    #[arg(long)]
    pub disks_intact: bool,
    /// Accept losing what follows this seqno, and attest that the missing replicas will never
    /// start again with their data
    #[arg(long, value_name = "SEQNO")]
    pub accept_loss_after: Option<u64>,
    /// In the last resort, plan for the loss of whatever follows the last seqno found, and attest
    /// the same. The plan names that seqno
    #[arg(long, requires = "plan", conflicts_with_all = ["accept_loss_after", "approved"])]
    pub accept_loss: bool,
    /// Go on although a configured archive cannot be read or has no marker
    #[arg(long)]
    pub without_archive: bool,
    /// The last resort, when most keepers are gone: record a possible loss, and reopen with the
    /// keepers of the operator's file that run on empty disks, three at least
    #[arg(long)]
    pub without_keepers: bool,
    /// Abandon this earlier successor of the identity, or the earlier plan with this hash
    #[arg(long, value_name = "FINGERPRINT")]
    pub supersede: Vec<Fingerprint>,
    /// Where histories conflict, recover the one that holds this
    #[arg(long, value_name = "SEQNO:ROOT", value_parser = checkpoint, conflicts_with = "approved")]
    pub floor: Option<Checkpoint>,
    /// Say what the recovery would do and whom it would stop, and change nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Save the dry run's plan in this file, for `kedge approve`, and have empty machines restore the state
    #[arg(long, value_name = "FILE", requires = "dry_run")]
    pub plan: Option<PathBuf>,
    /// Carry out this plan, which enough operators have approved; repeat it for copies signed apart
    #[arg(long, value_name = "FILE")]
    pub approved: Vec<PathBuf>,
    /// For drills: kill this command after that step, as a power cut would
    #[arg(long, value_name = "STEP")]
    pub die_after: Option<RecoverCommand>,
}

#[derive(clap::ValueEnum, Clone, Copy)]
pub enum RecoverCommand {
    Fence,
    Choose,
    Mint,
    Record,
    Publish,
    Open,
}

fn checkpoint(text: &str) -> Result<Checkpoint, &'static str> {
    kedge_wire::checkpoint_from_header(text.as_bytes()).ok_or("it is not SEQNO:ROOT")
}

/// A recovery whose files have all been read.
pub struct Recovery {
    plan: Plan,
    key: NodeKey,
    config: PathBuf,
    published: Published,
    /// All that the operator's file names.
    nodes: Vec<Member>,
}

impl Arguments {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let config = std::path::absolute(&self.config)?;
        let mut recovery = Recovery::onto(&config, &self.onto, &self.flags)?;
        if self.end_drill {
            return recovery.end_drill(out).await;
        }
        if self.withdraw {
            return recovery.withdraw(out).await;
        }
        if let Some(cluster) = &self.import {
            let folder = Folder::new(&self.config.with_file_name("."))?;
            recovery.import(init::admissions(&folder, &ClusterConfig::load(cluster)?)?);
            if !self.flags.dry_run {
                recovery.plan.check_import_is_approved()?;
            }
            recovery::check_import_has_room(&recovery.plan, recovery.network()).await?;
        }
        if self.drill {
            recovery.drill();
        }
        if self.flags.dry_run {
            return recovery.preview(&self.flags, out).await;
        }
        print_report(out, &recovery.run().await?, recovery.published.path())
    }
}

impl Recovery {
    /// From the operator's file `config`.
    pub fn new(config: &Path, flags: &Flags) -> anyhow::Result<Self> {
        Self::onto(config, &[], flags)
    }

    fn onto(config: &Path, onto: &[String], flags: &Flags) -> anyhow::Result<Self> {
        let (operator, fatal) = (
            OperatorConfig::load(config)?,
            flags.die_after.map(Milestone::from),
        );
        let anchor = folder::anchor_in(flags.identity.as_ref().unwrap_or(&operator.identity))?;
        // Keepers try receipts only behind their fence, so a wrong file would close the service.
        let receipts = folder::read_receipts(&flags.receipts)?;
        for (name, bytes) in &receipts {
            anyhow::Context::with_context(kedge_trust::Receipt::from_bytes(bytes), || {
                format!("cannot use {name}")
            })?;
        }
        let snapshot = flags.snapshot.as_ref().map(std::path::absolute);
        let key = NodeKey::load(&operator.certificate, &operator.key)?;
        let published = Published::new(operator.identity.clone(), anchor.clone());
        let (certificate, identity) = (operator.identity.clone(), anchor.fingerprint());
        let note = read_note(&certificate, &identity)?.unwrap_or_default();
        let parents = published.parents()?;
        let nodes = operator.nodes().cloned().collect();
        let archive =
            node_lists::find_archive(&Folder::new(&config.with_file_name("."))?, &operator);
        let beside = certificate.clone();
        let mut plan = Plan {
            operator: Some(key.fingerprint()),
            own_key: Some(OwnKey::from_pem(&folder::read(&operator.key)?)?.into()),
            published: published.successors_of(identity, &parents)?,
            unfinished: published.unfinished_branch(identity, &parents)?,
            parents,
            unreported: note.unreported,
            opening: note.opening,
            notices: note.notices,
            draft: read_draft(&certificate),
            keep_draft: Arc::new(move |draft| keep_draft(&beside, draft)),
            keep: Arc::new(move |identity, note| {
                keep_note(&certificate, &identity, note)
                    .map_err(|error| Refusal::new(Code::IoError, format!("{error:#}")))
            }),
            proposes: flags.plan.is_some(),
            replicas: (!onto.is_empty())
                .then(|| named(&operator, onto))
                .transpose()?,
            spares: operator.spares,
            mirrors: operator.mirrors,
            keepers: operator.keepers,
            succession: note.succession,
            removed: operator.removed,
            sites: operator.sites,
            choices: Choices {
                snapshot: snapshot.transpose()?,
                full_replay: flags.full_replay,
                receipts,
                from_files: false,
            },
            attestation: Attestation {
                disks_intact: flags.disks_intact,
                accept_loss_after: flags.accept_loss_after.map(Seqno),
            },
            proposes_loss: flags.accept_loss,
            floor: flags.floor,
            archive,
            without_archive: flags.without_archive,
            kind: match flags.without_keepers {
                true => Kind::LAST_RESORT,
                false => Kind::ThroughKeepers,
            },
            supersedes: flags.supersede.iter().copied().collect(),
            plans_made: published.plans_made()?,
            passed: Arc::new(move |milestone| {
                if Some(milestone) == fatal {
                    kill_process(getpid(), Signal::KILL).expect("a process may signal itself");
                }
            }),
            ..Plan::new(anchor, operator.replicas, 0)
        };
        if let Some((path, file)) = approve::read_copies(&flags.approved)? {
            plan_file::adopt(&mut plan, path, file.proposal)?;
        }
        // A successor's note may have outlived its certificate.
        for named in &plan.supersedes {
            let link = read_note(published.path(), named)?.and_then(|note| note.link);
            if let Some(link) = link.filter(|it| it.claims().previous == plan.anchor.key()) {
                plan.published.entry(*named).or_insert(Some(link));
            }
        }
        Ok(Self {
            published,
            nodes,
            plan,
            config: config.into(),
            key,
        })
    }

    /// Takes over another service's history, whose keys give way to `admissions`.
    pub fn import(&mut self, admissions: Vec<Change>) {
        self.plan.replicas = Some(self.plan.contacts.clone());
        self.plan.kind = Kind::Import(admissions);
        self.plan.notices.clear();
    }

    /// Has `opened` called as soon as the service takes writes, which may be long before the run ends.
    pub fn once_open(&mut self, opened: impl Fn() + Send + Sync + 'static) {
        let passed = self.plan.passed.clone();
        self.plan.passed = Arc::new(move |milestone| {
            if milestone == Milestone::Open {
                opened();
            }
            passed(milestone);
        });
    }

    /// Makes it a drill on the replicas named, or else on the spares, or else on all that are listed.
    fn drill(&mut self) {
        let plan = &mut self.plan;
        (plan.kind, plan.unreported, plan.opening) = (Kind::Drill, None, None);
        plan.notices.clear();
        plan.keep = Arc::new(|_, _| Ok(()));
        let unnamed = if plan.spares.is_empty() {
            &plan.contacts
        } else {
            &plan.spares
        };
        plan.replicas.get_or_insert_with(|| unnamed.clone());
        self.published = self.published.of_drill();
    }

    fn network(&self) -> Arc<dyn Network> {
        let network = Arc::new(TlsNetwork::new(&self.key));
        match self.plan.is_drill() {
            true => Arc::new(DrillNetwork(network)),
            false => network,
        }
    }

    fn fresh_plan(&self) -> Plan {
        Plan {
            attempt: rand::random(),
            ..self.plan.clone()
        }
    }

    /// Recovers the service, and brings the operator's file up to date.
    pub async fn run(&self) -> Result<Outcome, Refused> {
        let attempt = |plan| recovery::recover(plan, self.network(), &self.published);
        let attempt = |plan| self.with_opening(plan, attempt);
        let (mut outcome, handed_in) =
            (self.across_unattended_links(self.fresh_plan(), attempt)).await?;
        outcome.report.warnings.extend(handed_in);
        forget_draft(self.published.path());
        if !self.plan.is_drill()
            && let Err(error) = node_lists::after_recovery(&self.config, &outcome)
        {
            let message = format!("{error:#}; list the new replicas there, and drop the lost ones");
            (outcome.report.warnings).push(Warning::new(Code::IoError, message));
        }
        if !(self.plan.is_copy() || outcome.is_archived) {
            let kept = self.published.keep_opening(self.network(), &outcome.onto);
            outcome.report.warnings.extend(kept.await.err());
        }
        if !self.plan.is_drill()
            && let Err(error) = self.published.mark_reported()
        {
            let message = format!("{error:#}; the next recovery will repeat these warnings");
            (outcome.report.warnings).push(Warning::new(Code::IoError, message));
        }
        Ok(outcome)
    }

    /// Says what it would do, and saves that as a plan if `flags` ask for one.
    pub async fn preview(&self, flags: &Flags, out: Output) -> anyhow::Result<()> {
        let attempt = |plan| recovery::dry_run(plan, self.network());
        let attempt = |plan| self.with_opening(plan, attempt);
        let ((mut preview, staging), handed_in) =
            (self.across_unattended_links(self.plan.clone(), attempt)).await?;
        preview.warnings.extend(handed_in);
        self.published.check_folder()?;
        if let Some(path) = &flags.plan {
            let proposal = self.plan.proposal(&preview);
            self.published.note_plan(&proposal.plan)?;
            let notes = preview.for_approvers().into_iter().enumerate().collect();
            (preview.warnings).extend(approve::save(path, approve::PlanFile { proposal, notes })?);
            if preview.to_stage.is_some() {
                let path = path.display();
                tracing::info!("{path} can be approved now, while the empty machines restore");
            }
        }
        preview.staged = staging.await;
        let text = format_args!("{preview}\n{}Nothing was changed.", preview.staged);
        out.print(&preview, text)
    }

    /// A slow name server must not make a machine pass for lost.
    async fn look_up_names(&self) {
        let nodes = self.nodes.iter();
        let hosts = nodes.filter_map(|node| kedge_peer::tls::host_and_port(&node.url).ok());
        kedge_client::wire::tcp::look_up(Vec::from_iter(hosts.map(|(host, _)| host))).await;
    }

    async fn end_drill(&self, out: Output) -> anyhow::Result<()> {
        self.look_up_names().await;
        let network = Arc::new(TlsNetwork::new(&self.key));
        let (mut ended, mut unreached) = (Vec::new(), Vec::new());
        for (name, answer) in recovery::end_drill(&self.plan, network).await {
            match answer {
                Ok(had_one) => ended.extend(had_one.then_some(name)),
                Err(why) => unreached.push(Warning::new(why.code, why.message)),
            }
        }
        if unreached.is_empty() {
            self.published.of_drill().remove()?;
        }
        let mut text = match ended.is_empty() {
            true => "No machine that answered had a drill.".to_owned(),
            false => format!("The drill has ended on {}.", ended.join(", ")),
        };
        for Warning { code, message } in &unreached {
            text += &format!("\nWarning ({code}): {message}; any drill there goes on");
        }
        out.print(
            &serde_json::json!({"ended": ended, "warnings": unreached}),
            text,
        )
    }

    /// Makes the attempt again if the operator's folder has the identity's opening, and the other
    /// sources lack that or some of the history before it.
    async fn with_opening<T, F: Future<Output = Result<T, Refused>>>(
        &self,
        plan: Plan,
        attempt: impl Fn(Plan) -> F,
    ) -> Result<(T, Option<Warning>), Refused> {
        let identity = plan.anchor.fingerprint();
        let has_opening = self.published.has_opening_of(&identity);
        let refused = match attempt(Plan {
            has_opening,
            ..plan.clone()
        })
        .await
        {
            Ok(done) => return Ok((done, None)),
            Err(refused) => refused,
        };
        let codes = [Code::UnknownIdentity, Code::LedgerDamaged];
        let lacks_ledger = codes.contains(&refused.refusal.code) && refused.loss.is_none();
        if !lacks_ledger || !has_opening || self.published.has_changed() {
            return Err(self.explain(refused));
        }
        let files = self
            .published
            .opening_of(&identity)
            .map_err(Refusal::from)?;
        let taker = recovery::hand_in(&plan, self.network(), &files).await?;
        let copied = taker.as_ref().map(|taker| {
            let taker = &taker.peer().name;
            let message = format!(
                "no source had this identity's opening and all that it rests on, so {} was copied to {taker}",
                self.published.opening().display()
            );
            Warning::new(Code::NotArchived, message)
        });
        let done = attempt(plan.clone()).await;
        Ok((done.map_err(|refused| self.explain(refused))?, copied))
    }

    /// Adds to a refusal what only the operator's files show.
    fn explain(&self, refused: Refused) -> Refused {
        let refusal = &refused.refusal;
        let is_short = [
            Code::TooFewLedgers,
            Code::TooFewKeepers,
            Code::LedgerDamaged,
        ]
        .contains(&refusal.code);
        // Disks that have moved on to a rival's identity no longer count for this one. The
        // operator must not be advised to accept a loss for that.
        if is_short && self.published.is_a_rivals() {
            return Refusal::superseded().into();
        }
        let earlier = self.published.before(&self.plan.anchor.fingerprint());
        let lacks_ledger = refusal.is(Code::UnknownIdentity) || refusal.is(Code::LedgerDamaged);
        // Only the replay may have lacked something, and going back would abandon a sound identity.
        if self.plan.choices.full_replay
            && refusal.is(Code::LedgerDamaged)
            && refused.loss.is_none()
        {
            let message = format!(
                "{refusal}.\nA full replay needs every segment. Put them back, or leave out --full-replay"
            );
            return Refusal::new(refusal.code, message).into();
        }
        if !lacks_ledger || refused.loss.is_some() || !earlier.exists() {
            return refused;
        }
        let message = format!(
            "{refusal}.\nIf no backup or archive reaches the recovery that made this certificate, \
             the way back is the certificate before it: add --identity {}",
            earlier.display()
        );
        Refusal::new(refusal.code, message).into()
    }

    /// Whether any recovery has published a certificate since this one began.
    pub fn identity_changed(&self) -> bool {
        self.published.has_changed()
    }
}

pub fn print_report(out: Output, outcome: &Outcome, identity: &Path) -> anyhow::Result<()> {
    let fingerprint = folder::anchor_in(identity)?.fingerprint();
    let mut value = serde_json::to_value(outcome)?;
    value["fingerprint"] = fingerprint.to_string().into();
    value["certificate"] = identity.display().to_string().into();
    let what = if outcome.grounds.completeness.is_drill() {
        "drill"
    } else {
        "service"
    };
    let text = format_args!(
        "{outcome}\nThe {what} is open. Its new certificate is {}, with fingerprint\n{fingerprint}",
        identity.display()
    );
    out.print(&value, text)
}

fn named(operator: &OperatorConfig, names: &[String]) -> anyhow::Result<Vec<Member>> {
    let replicas = Vec::from_iter(operator.may_vote().cloned());
    if let Some(name) = names
        .iter()
        .find(|name| !replicas.iter().any(|known| known.name == **name))
    {
        let message = format!("no replica {name:?} has been prepared; see `kedge init --add`");
        bail!(Refusal::new(Code::UnknownNode, message));
    }
    Ok(replicas
        .iter()
        .filter(|known| names.contains(&known.name))
        .cloned()
        .collect())
}

impl From<RecoverCommand> for Milestone {
    fn from(step: RecoverCommand) -> Self {
        match step {
            RecoverCommand::Fence => Self::Fence,
            RecoverCommand::Choose => Self::Choose,
            RecoverCommand::Mint => Self::Mint,
            RecoverCommand::Record => Self::Record,
            RecoverCommand::Publish => Self::Publish,
            RecoverCommand::Open => Self::Open,
        }
    }
}

//! `kedge recover`: turns the operator's files and flags into a recovery [`Plan`], and runs it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{bail, ensure};
use kedge_books::{Change, Member, Proposal};
use kedge_node::config::{ClusterConfig, OperatorConfig};
use kedge_peer::tls::{NodeKey, TlsNetwork};
use kedge_recovery::{self as recovery, Attestation, Choices, Milestone, Outcome, Plan};
use kedge_restore::Warning;
use kedge_trust::{Code, Seqno};
use rustix::process::{Signal, getpid, kill_process};

use super::certificate::Published;
use super::folder::{self, Folder};
use super::{approve, init};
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
    #[arg(long, conflicts_with_all = ["import", "approved", "plan"])]
    drill: bool,
    #[command(flatten)]
    flags: Flags,
}

/// The operator's say in a recovery, on real machines or a local cluster.
#[derive(clap::Args, Clone, Default)]
pub struct Flags {
    /// The newest certificate, which stays unchanged [default: service.pem, which is replaced]
    #[arg(long, value_name = "PEM")]
    pub identity: Option<PathBuf>,
    /// Try only this snapshot; if it fails, replay in full
    #[arg(long, value_name = "FILE")]
    pub snapshot: Option<PathBuf>,
    /// Trust no snapshot or delta: execute every transaction from genesis
    #[arg(long, conflicts_with = "snapshot")]
    pub full_replay: bool,
    /// Refuse unless the ledger holds the transactions of these receipts
    #[arg(long, value_name = "FILE", num_args = 1..)]
    pub receipts: Vec<PathBuf>,
    /// Attest that no disk was restored or damaged, so that a bare majority is enough
    #[arg(long)]
    pub disks_intact: bool,
    /// Accept losing what follows this seqno, and attest that the missing replicas will never
    /// start again with their data
    #[arg(long, value_name = "SEQNO")]
    pub accept_loss_after: Option<u64>,
    /// Say what the recovery would do and whom it would stop, and change nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Save the dry run's plan in this file, for `kedge approve`
    #[arg(long, value_name = "FILE", requires = "dry_run")]
    pub plan: Option<PathBuf>,
    /// Carry out this plan, which enough operators have approved
    #[arg(long, value_name = "FILE")]
    pub approved: Option<PathBuf>,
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
}

/// A recovery whose files have all been read.
pub struct Recovery {
    plan: Plan,
    key: NodeKey,
    published: Published,
}

impl Arguments {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let config = std::path::absolute(&self.config)?;
        let operator = OperatorConfig::load(&config)?;
        let mut recovery = Recovery::new(&operator, &self.flags)?;
        if let Some(cluster) = &self.import {
            let folder = Folder::new(&self.config.with_file_name("."))?;
            recovery.import(init::admissions(&folder, &ClusterConfig::load(cluster)?)?);
        }
        if !self.onto.is_empty() {
            let (onto, plan) = (named(&operator, &self.onto)?, &mut recovery.plan);
            let planned = plan.replicas.replace(onto.clone()).unwrap_or_default();
            let is_same =
                planned.len() == onto.len() && onto.iter().all(|one| planned.contains(one));
            if let Some((path, approved)) = self.flags.approved.as_ref().zip(plan.approval.as_ref())
            {
                ensure!(is_same, approve::differs(path, approved));
            }
        }
        if self.drill {
            recovery.drill();
        }
        if self.flags.dry_run {
            return recovery.preview(&self.flags, out).await;
        }
        let mut outcome = recovery.run().await?;
        if !self.drill
            && let Err(error) = update_config(&config, &outcome)
        {
            let message = format!("{error:#}; list the new replicas there, and drop the lost ones");
            outcome
                .report
                .warnings
                .push(Warning::new(Code::IoError, message));
        }
        print_report(out, &outcome, recovery.published.path())
    }
}

/// Makes the spares that now serve replicas in the operator's file, and drops those that were lost.
fn update_config(path: &Path, outcome: &Outcome) -> anyhow::Result<()> {
    let before = OperatorConfig::load(path)?;
    let mut after = before.clone();
    after
        .replicas
        .retain(|replica| !outcome.lost.contains(&replica.name));
    (after.replicas).extend(
        after
            .spares
            .extract_if(.., |spare| outcome.onto.contains(spare)),
    );
    match after == before {
        true => Ok(()),
        false => init::write_operator_config(path, after),
    }
}

impl Recovery {
    pub fn new(operator: &OperatorConfig, flags: &Flags) -> anyhow::Result<Self> {
        let fatal = flags.die_after.map(Milestone::from);
        let plan = Plan {
            anchor: folder::anchor_in(flags.identity.as_ref().unwrap_or(&operator.identity))?,
            contacts: operator.replicas.clone(),
            replicas: None,
            spares: operator.spares.clone(),
            approval: None,
            choices: Choices {
                snapshot: flags
                    .snapshot
                    .as_ref()
                    .map(std::path::absolute)
                    .transpose()?,
                full_replay: flags.full_replay,
                receipts: folder::read_receipts(&flags.receipts)?,
                from_files: false,
            },
            attestation: Attestation {
                disks_intact: flags.disks_intact,
                accept_loss_after: flags.accept_loss_after.map(Seqno),
            },
            drill: false,
            import: None,
            attempt: rand::random(),
            passed: Arc::new(move |milestone| {
                if Some(milestone) == fatal {
                    kill_process(getpid(), Signal::KILL).expect("a process may signal itself");
                }
            }),
        };
        let mut recovery = Self {
            published: Published::new(operator.identity.clone(), plan.anchor.clone()),
            plan,
            key: NodeKey::load(&operator.certificate, &operator.key)?,
        };
        if let Some(path) = &flags.approved {
            recovery.adopt(path)?;
        }
        Ok(recovery)
    }

    /// Takes its replicas and attestations from an approved plan. Flags may only repeat those.
    fn adopt(&mut self, path: &Path) -> anyhow::Result<()> {
        let (proposal, plan) = (approve::read(path)?, &mut self.plan);
        let kedge_books::Plan::Recovery(approved) = &proposal.plan else {
            bail!(approve::differs(path, &proposal));
        };
        let Attestation {
            disks_intact,
            accept_loss_after,
        } = plan.attestation;
        let has_moved = |one: &Member| {
            (plan.contacts.iter().chain(&plan.spares)).any(|own| own.key == one.key && own != one)
        };
        let onto = Vec::from_iter(approved.onto.iter().map(Member::from));
        let agrees = (approved.disks_intact || !disks_intact)
            && (accept_loss_after.is_none() || accept_loss_after == approved.accept_loss_after)
            && !onto.iter().any(has_moved);
        ensure!(agrees, approve::differs(path, &proposal));
        plan.replicas = Some(onto);
        plan.attestation = Attestation {
            disks_intact: approved.disks_intact,
            accept_loss_after: approved.accept_loss_after,
        };
        plan.approval = Some(proposal);
        Ok(())
    }

    /// Takes over another service's history, whose keys give way to `admissions`.
    pub fn import(&mut self, admissions: Vec<Change>) {
        self.plan.replicas = Some(self.plan.contacts.clone());
        self.plan.import = Some(admissions);
    }

    /// Makes it a drill on the replicas named, or else on the spares, or else on all that are listed.
    fn drill(&mut self) {
        let plan = &mut self.plan;
        plan.drill = true;
        let unnamed = if plan.spares.is_empty() {
            &plan.contacts
        } else {
            &plan.spares
        };
        let spares = plan.replicas.get_or_insert_with(|| unnamed.clone());
        // A file that lists other replicas too is the service's own, and so is its certificate.
        if plan
            .contacts
            .iter()
            .any(|replica| !spares.contains(replica))
        {
            let path = self.published.path().with_file_name("drill.pem");
            self.published = Published::new(path, plan.anchor.clone());
        }
    }

    pub async fn run(&self) -> Result<Outcome, Refusal> {
        let plan = Plan {
            attempt: rand::random(),
            ..self.plan.clone()
        };
        let network = Arc::new(TlsNetwork::new(&self.key));
        let outcome = recovery::recover(plan, network, &self.published).await;
        outcome.map_err(|refusal| self.explain(refusal))
    }

    /// Says what it would do, and saves that as a plan if `flags` ask for one.
    pub async fn preview(&self, flags: &Flags, out: Output) -> anyhow::Result<()> {
        let network = Arc::new(TlsNetwork::new(&self.key));
        let preview = recovery::dry_run(&self.plan, network).await;
        let preview = preview.map_err(|refusal| self.explain(refusal))?;
        self.published.check_folder()?;
        if let Some(path) = &flags.plan {
            let plan = kedge_books::Plan::Recovery(kedge_trust::RecoveryPlan {
                onto: preview.onto.iter().map(Into::into).collect(),
                disks_intact: self.plan.attestation.disks_intact,
                accept_loss_after: self.plan.attestation.accept_loss_after,
                banks_follow: match self.plan.anchor.policy() {
                    Some(_) => kedge_trust::BanksFollow::Approved,
                    None => kedge_trust::BanksFollow::Lossless,
                },
                ..Default::default()
            });
            approve::write(
                path,
                &Proposal::new(preview.identity, preview.version, plan),
            )?;
        }
        out.print(&preview, format_args!("{preview}\nNothing was changed."))
    }

    /// Adds to a refusal what only the operator's files show.
    fn explain(&self, refusal: Refusal) -> Refusal {
        let is_short = refusal.is(Code::TooFewLedgers) || refusal.is(Code::LedgerDamaged);
        // Disks that have moved on to a rival's identity no longer count for this one. The
        // operator must not be advised to accept a loss for that.
        if is_short && self.published.is_a_rivals() {
            return Refusal::superseded();
        }
        let earlier = self.published.before(&self.plan.anchor.fingerprint());
        if !refusal.is(Code::UnknownIdentity) || !earlier.exists() {
            return refusal;
        }
        let message = format!(
            "{refusal}. If every disk was lost just after the recovery that made this certificate, \
             the way back is the certificate before it: add --identity {}",
            earlier.display()
        );
        Refusal::new(refusal.code, message)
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
    let what = if outcome.completeness.is_drill() {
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
        }
    }
}

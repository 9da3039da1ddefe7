//! `kedge recover`: turns the operator's files and flags into a recovery [`Plan`], and runs it.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::bail;
use kedge_books::{Change, Member};
use kedge_node::config::{ClusterConfig, OperatorConfig};
use kedge_node::recovery::{self, AnchorFile, AnchorPath, Attestation, Choices, Milestone, Plan};
use kedge_node::tls::{NodeKey, TlsNetwork};
use kedge_restore::Report;
use kedge_trust::{Anchor, Code, Fingerprint, Seqno};
use parking_lot::Mutex;
use rustix::process::{Signal, getpid, kill_process};

use super::folder::{self, Folder};
use super::init;
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The operator's settings, as `kedge init` wrote them
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The replicas of the new epoch [default: those of the last]
    #[arg(long, value_name = "NAME", num_args = 1.., value_delimiter = ',')]
    onto: Vec<String>,
    /// Take over the history that the replicas offer with `kedge node --hold --from`, such as one
    /// from `kedge synth`, with the keys that `kedge init` made from this cluster file
    #[arg(long, value_name = "CLUSTER_FILE", requires = "identity")]
    import: Option<PathBuf>,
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
        let operator = OperatorConfig::load(&self.config)?;
        let mut recovery = Recovery::new(&operator, &self.flags)?;
        if let Some(cluster) = &self.import {
            let folder = Folder::new(&self.config.with_file_name("."))?;
            recovery.import(init::admissions(&folder, &ClusterConfig::load(cluster)?)?);
        }
        if !self.onto.is_empty() {
            recovery.plan.replicas = Some(named(&operator.replicas, &self.onto)?);
        }
        print_report(out, &recovery.run().await?, &operator.identity)
    }
}

impl Recovery {
    pub fn new(operator: &OperatorConfig, flags: &Flags) -> anyhow::Result<Self> {
        let fatal = flags.die_after.map(Milestone::from);
        let file = AnchorPath(operator.identity.clone());
        let published = Published {
            held: file.read().ok().map(|held| held.fingerprint()),
            file,
            own: Mutex::default(),
        };
        let plan = Plan {
            anchor: folder::anchor_in(flags.identity.as_ref().unwrap_or(&operator.identity))?,
            contacts: operator.replicas.clone(),
            replicas: None,
            choices: Choices {
                snapshot: flags
                    .snapshot
                    .as_ref()
                    .map(std::path::absolute)
                    .transpose()?,
                full_replay: flags.full_replay,
                receipts: folder::read_receipts(&flags.receipts)?,
            },
            attestation: Attestation {
                disks_intact: flags.disks_intact,
                accept_loss_after: flags.accept_loss_after.map(Seqno),
            },
            import: None,
            attempt: rand::random(),
            passed: Arc::new(move |milestone| {
                if Some(milestone) == fatal {
                    kill_process(getpid(), Signal::KILL).expect("a process may signal itself");
                }
            }),
        };
        Ok(Self {
            plan,
            key: NodeKey::load(&operator.certificate, &operator.key)?,
            published,
        })
    }

    /// Takes over another service's history, whose keys give way to `admissions`.
    pub fn import(&mut self, admissions: Vec<Change>) {
        self.plan.replicas = Some(self.plan.contacts.clone());
        self.plan.import = Some(admissions);
    }

    pub async fn run(&self) -> Result<Report, Refusal> {
        let plan = Plan {
            attempt: rand::random(),
            ..self.plan.clone()
        };
        let network = Arc::new(TlsNetwork::new(&self.key));
        match recovery::recover(plan, network, &self.published).await {
            // Disks that have moved on to a rival's identity no longer count for this one. The
            // operator must not be advised to accept a loss for that.
            Err(refusal)
                if (refusal.is(Code::TooFewLedgers) || refusal.is(Code::LedgerDamaged))
                    && self.published.is_a_rivals() =>
            {
                Err(Refusal::superseded())
            }
            outcome => outcome,
        }
    }

    /// Whether any recovery has published a certificate since this one began.
    pub fn identity_changed(&self) -> bool {
        self.published.read().ok().map(|now| now.fingerprint()) != self.published.held
    }
}

pub fn print_report(
    out: Output,
    report: &Report,
    identity: &std::path::Path,
) -> anyhow::Result<()> {
    let fingerprint = folder::anchor_in(identity)?.fingerprint();
    let mut value = serde_json::to_value(report)?;
    value["fingerprint"] = fingerprint.to_string().into();
    let text = format_args!(
        "{report}\nThe service is open. Its new certificate is {}, with fingerprint\n{fingerprint}",
        identity.display()
    );
    out.print(&value, text)
}

fn named(replicas: &[Member], names: &[String]) -> anyhow::Result<Vec<Member>> {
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

/// The operator's certificate file. With `--identity` it need not hold the identity that is being
/// recovered; it is still replaced only if no other recovery has changed it meanwhile.
struct Published {
    file: AnchorPath,
    held: Option<Fingerprint>,
    /// The last identity that this command tried to publish.
    own: Mutex<Option<Fingerprint>>,
}

impl Published {
    /// Whether the file holds an identity that another recovery has put there since this one began.
    fn is_a_rivals(&self) -> bool {
        let now = self.read().ok().map(|now| now.fingerprint());
        now.is_some() && now != self.held && now != *self.own.lock()
    }
}

impl AnchorFile for Published {
    fn read(&self) -> Result<Anchor, Refusal> {
        self.file.read()
    }

    fn replace(&self, parents: &[Fingerprint], successor: &Anchor) -> Result<(), Refusal> {
        *self.own.lock() = Some(successor.fingerprint());
        if self.read().is_ok() {
            return self
                .file
                .replace(&[parents, self.held.as_slice()].concat(), successor);
        }
        folder::replace(&self.file.0, successor.pem())
            .map_err(|error| Refusal::new(Code::IoError, format!("{error:#}")))
    }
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

//! What a recovery reports: what it did, what it would do, or why it will not.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::steps::{Cost, Settings, Stage};
use kedge_restore::{Path, Report, Warning};
use kedge_trust::{Checkpoint, Fingerprint, Seqno};
use serde::Serialize;

use crate::survey::Survey;
use crate::{Grounds, Staged};

/// A recovery that has opened.
#[derive(Debug, Clone, Serialize)]
pub struct Outcome {
    /// The restore of the replica that minted the identity, with the recovery's own warnings.
    #[serde(flatten)]
    pub report: Report,
    /// The grounds for going ahead, as the new identity signed them; or a killed run's, if weaker.
    #[serde(flatten)]
    pub grounds: Grounds,
    /// Whether a caller that holds the certificate which the command began with follows by itself.
    pub followed: bool,
    #[serde(flatten)]
    pub findings: Findings,
    /// Each replica that had restored the state by the time the command ended.
    pub replicas: Vec<ReplicaWork>,
    /// The machines on which the old identity was ended.
    pub stopped: Vec<String>,
    /// The replicas of the new identity.
    pub onto: Vec<Member>,
    /// The keepers that the last resort or an import has brought in.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub new_keepers: Vec<Member>,
    /// The sites that it gave to nodes.
    #[serde(skip)]
    pub sites: BTreeMap<String, String>,
    /// The parent's replicas that did not answer and are not among those, and the spares that go too.
    pub lost: Vec<String>,
    /// Every node that the new identity lists no more, whether or not it answered.
    pub removed: Vec<String>,
    #[serde(skip)]
    pub(crate) to_survey: Option<Survey>,
    /// Those of `onto` that the ledger did not list before.
    #[serde(skip)]
    pub joined: Vec<String>,
    /// Whether an archive or the keepers hold the opening.
    #[serde(skip)]
    pub is_archived: bool,
    /// Where the time went, in order, up to the first commit.
    pub steps: Vec<StepTime>,
}

/// What a recovery would do if it were run now.
#[derive(Debug, Clone, Serialize)]
pub struct Preview {
    /// The identity that it would end.
    pub identity: Fingerprint,
    /// Where the chosen log ends now. A service that is running will have gone further.
    pub seqno: Seqno,
    /// The machine that has that log.
    pub holder: String,
    #[serde(flatten)]
    pub grounds: Grounds,
    /// The loss that a plan must accept.
    #[serde(skip)]
    pub accepts_loss_after: Option<Seqno>,
    /// With a loss: the highest signed commit point, which the recovered history will hold.
    pub floor: Option<Checkpoint>,
    /// The later identities that it would end too.
    pub abandons: BTreeSet<Fingerprint>,
    #[serde(flatten)]
    pub findings: Findings,
    /// The machines that answered, and would be stopped.
    pub stops: Vec<String>,
    /// The replicas of the new identity, and the site of each that names one.
    pub onto: Vec<Member>,
    pub sites: BTreeMap<String, String>,
    /// The keepers that the last resort would bring in.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub new_keepers: Vec<Member>,
    /// Every node that the new identity would list no more.
    pub removed: Vec<String>,
    #[serde(skip)]
    pub(crate) to_survey: Option<Survey>,
    /// The spares that stay listed.
    #[serde(skip)]
    pub kept_spares: Vec<Member>,
    /// How many operators must approve it, and the version of the directory that they would sign for.
    pub operators_needed: u32,
    pub version: u64,
    /// The identity that they would sign for, which is the one that the banks hold.
    #[serde(skip)]
    pub subject: Fingerprint,
    #[serde(skip)]
    pub settings: Settings,
    /// What [`crate::Staging`] asks of the new replicas that have no ledger, and what came of that.
    #[serde(skip)]
    pub to_stage: Option<Stage>,
    #[serde(flatten)]
    pub staged: Staged,
    pub warnings: Vec<Warning>,
}

/// Why a recovery does not go ahead.
#[derive(Debug, Clone, Serialize)]
pub struct Refused {
    #[serde(flatten)]
    pub refusal: Refusal,
    /// Given where accepting a loss would let it.
    #[serde(flatten)]
    pub loss: Option<Box<LossToAccept>>,
}

#[derive(Debug, Clone, Serialize)]
pub struct LossToAccept {
    /// The seqno after which it would have to be accepted.
    pub last: Seqno,
    #[serde(flatten)]
    pub findings: Findings,
}

#[derive(Debug, Clone, Serialize)]
pub struct Findings {
    pub following: Following,
    pub sources: Vec<Source>,
    pub banks: Vec<Claim>,
    #[serde(skip)]
    pub may_lose: bool,
    /// Where the time went: each search that asked the archive or another node, in order.
    pub searches: Vec<SearchCost>,
}

#[derive(Debug, Clone, Serialize)]
pub struct SearchCost {
    /// The machine that searched.
    pub name: String,
    /// Whether it read other machines as well as the archive.
    pub merged: bool,
    #[serde(flatten)]
    pub cost: Cost,
}

/// How banks and mirrors come by the new certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Following {
    /// The keepers sign it.
    Keepers,
    /// The operators' approvals vouch for it, and each bank checks for its own payments.
    Approved,
    ByHand,
}

#[derive(Debug, Clone, Serialize)]
pub struct Source {
    pub name: String,
    pub kind: SourceKind,
    pub last: Seqno,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceKind {
    Keeper,
    Replica,
    Spare,
    Archive,
}

/// The highest checkpoint that a bank has shown any node. Nothing signs it.
#[derive(Debug, Clone, Serialize)]
pub struct Claim {
    pub name: String,
    pub seen: Seqno,
    /// Whether the chosen history holds it, if that was compared by its root.
    pub held: Option<bool>,
    /// Whether it holds the bank's payments: `false`, or not known. Another of the bank's programs may
    /// have been told of more, or this one since its claim.
    pub found: Option<bool>,
}

#[derive(Debug, Clone, Serialize)]
pub struct ReplicaWork {
    pub name: String,
    pub path: Path,
    pub bytes_read: u64,
    pub reads: u64,
    pub seconds: f64,
}

#[derive(Debug, Clone, Serialize)]
pub struct StepTime {
    pub name: &'static str,
    pub seconds: f64,
}

impl From<Refusal> for Refused {
    fn from(refusal: Refusal) -> Self {
        Self {
            refusal,
            loss: None,
        }
    }
}

impl fmt::Display for Refused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.refusal.fmt(f)
    }
}

impl std::error::Error for Refused {}

pub fn names<'a>(members: impl IntoIterator<Item = &'a Member>) -> String {
    Vec::from_iter(members.into_iter().map(|member| member.name.as_str())).join(", ")
}

/// A line for each kind of source, and one for the banks. Mirrors supply the banks' names.
impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for same in self.sources.chunk_by(|one, next| one.kind == next.kind) {
            let Some(best) = same.iter().rev().max_by_key(|source| source.last) else {
                continue;
            };
            let (Source { name, last, .. }, count) = (best, same.len());
            match best.kind {
                SourceKind::Archive => writeln!(f, "The archive {name} reaches seqno {last}."),
                SourceKind::Replica => {
                    writeln!(f, "Replicas: {count}; {name} reaches seqno {last}.")
                }
                SourceKind::Keeper => writeln!(f, "Keepers: {count}; {name} reaches seqno {last}."),
                SourceKind::Spare => writeln!(f, "Spares: {count}; {name} reaches seqno {last}."),
            }?;
        }
        let lacking = self.banks.iter().filter(|claim| claim.found == Some(false));
        for Claim { name, seen, .. } in lacking {
            writeln!(
                f,
                "The bank {name:?} claims to have seen seqno {seen}, which is NOT FOUND."
            )?;
        }
        let held = self.banks.iter().filter(|claim| claim.held == Some(true));
        let held = Vec::from_iter(held.map(|claim| format!("{:?}", claim.name))).join(", ");
        if !held.is_empty() && self.may_lose {
            writeln!(
                f,
                "The history holds what these banks last claimed to have seen: {held}. Any bank may \
                 have been told of more, and checks for itself."
            )?;
        }
        f.write_str(match self.following {
            Following::Keepers => "Banks and mirrors follow by themselves.",
            Following::Approved => {
                "Mirrors follow by themselves, and so does each bank whose payments are all found."
            }
            Following::ByHand => {
                "As it stands, every bank and mirror STOPS until it is handed the new certificate."
            }
        })
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n{}.", self.report, self.grounds)?;
        if !self.grounds.completeness.is_drill() {
            writeln!(f, "{}", self.findings)?;
        }
        if !self.removed.is_empty() {
            let (onto, removed) = (names(&self.onto), self.removed.join(", "));
            writeln!(f, "It runs on {onto}, without {removed}.")?;
        }
        if !self.new_keepers.is_empty() {
            writeln!(f, "Its keepers are {}.", names(&self.new_keepers))?;
        }
        let time = |step: &StepTime| format!("{} {:.2}", step.name, step.seconds);
        let steps = Vec::from_iter(self.steps.iter().map(time));
        write!(f, "Seconds in each step: {}.", steps.join(", "))
    }
}

impl Preview {
    /// What an approver must know, and cannot tell from the plan itself.
    pub fn for_approvers(&self) -> Vec<String> {
        let end = format!("the ledger reaches seqno {}", self.seqno);
        let removed = Some(self.removed.join(", ")).filter(|names| !names.is_empty());
        let warnings = (self.warnings.iter()).map(|it| format!("{}: {}", it.code, it.message));
        [self.grounds.to_string(), end]
            .into_iter()
            .chain(removed.map(|names| format!("it removes {names}")))
            .chain(warnings)
            .collect()
    }
}

impl fmt::Display for Preview {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Warning { code, message } in &self.warnings {
            writeln!(f, "Warning ({code}): {message}")?;
        }
        if !self.grounds.completeness.is_drill() {
            writeln!(f, "It would stop {}.", self.stops.join(", "))?;
        }
        writeln!(
            f,
            "It would restore the ledger of identity {} up to seqno {}, as {} has found it.",
            self.identity, self.seqno, self.holder
        )?;
        writeln!(f, "{}.", self.grounds)?;
        if !self.grounds.completeness.is_drill() {
            writeln!(f, "{}", self.findings)?;
        }
        for identity in &self.abandons {
            writeln!(
                f,
                "It would abandon identity {identity}, and all that it did."
            )?;
        }
        if !self.removed.is_empty() {
            writeln!(f, "It would remove {}.", self.removed.join(", "))?;
        }
        if self.operators_needed > 1 {
            let needed = self.operators_needed;
            writeln!(f, "It needs the approval of {needed} operators.")?;
        }
        if !self.new_keepers.is_empty() {
            writeln!(f, "Its new keepers would be {}.", names(&self.new_keepers))?;
        }
        write!(f, "It would open a new identity on {}.", names(&self.onto))
    }
}

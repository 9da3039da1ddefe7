//! An inspection in words and tables, the same for the terminal and the page.

use kedge_restore::{ChainFrom, Inspection, Kinship, Reign, SnapshotVerdict, Usability, Warning};
use kedge_trust::{Code, Completeness, Seqno};

use super::Record;
use crate::client::table::word;

/// How much attention something deserves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tone {
    Plain,
    /// What a recovery would start from.
    Chosen,
    Harmless,
    Warning,
    Bad,
}

impl Tone {
    pub fn class(self) -> &'static str {
        match self {
            Tone::Plain => "plain",
            Tone::Chosen => "chosen",
            Tone::Harmless => "harmless",
            Tone::Warning => "warning",
            Tone::Bad => "bad",
        }
    }
}

pub struct Table<const N: usize> {
    pub title: &'static str,
    pub summary: String,
    pub header: [&'static str; N],
    pub rows: Vec<(Tone, [String; N])>,
}

pub fn facts(record: &Record) -> Vec<(&'static str, String)> {
    let ledger = record
        .found
        .ledger
        .map_or("none here is this identity's".into(), |id| id.to_string());
    vec![
        ("Files", record.sources.join(", then ")),
        ("Identity supplied", record.found.anchor.to_string()),
        ("Ledger", ledger),
        (
            "Inspected",
            format!(
                "{} by Kedge {}",
                record.inspected_at,
                env!("CARGO_PKG_VERSION")
            ),
        ),
    ]
}

pub fn headline(found: &Inspection) -> (Tone, String) {
    let Some(report) = &found.recovery else {
        return (
            Tone::Bad,
            "A recovery from these files would refuse.".into(),
        );
    };
    let path = match &report.snapshot {
        Some(snapshot) => format!("from the snapshot at seqno {}", snapshot.seqno),
        None => "by full replay".into(),
    };
    let faults = [
        Code::LedgerDamaged,
        Code::CopyDamaged,
        Code::LogTorn,
        Code::StrayFile,
        Code::LinkedFiles,
    ];
    let is_fault = |warning: &Warning| faults.contains(&warning.code);
    let sound =
        found.gaps.is_empty() && rejected(found) == 0 && !report.warnings.iter().any(is_fault);
    let but = if sound {
        ""
    } else {
        ", but some files need attention"
    };
    let tone = if sound { Tone::Chosen } else { Tone::Warning };
    (
        tone,
        format!("A recovery would reach seqno {} {path}{but}.", report.seqno),
    )
}

/// The steps that a recovery would take, or why it would refuse.
pub fn recovery(found: &Inspection) -> Vec<String> {
    let steps = found.recovery.iter().flat_map(|report| {
        report
            .to_string()
            .lines()
            .map(String::from)
            .collect::<Vec<_>>()
    });
    let refusal = found
        .refusal
        .iter()
        .map(|reason| format!("{}: {}", reason.code, reason.message));
    // A report has lines of its own for these.
    let losses = found.losses.iter().filter(|_| found.recovery.is_none());
    (steps.chain(losses.map(ToString::to_string)).chain(refusal)).collect()
}

pub fn identities(found: &Inspection) -> Table<5> {
    let count = |standings: &[Kinship]| {
        found
            .identities
            .iter()
            .filter(|reign| standings.contains(&reign.standing))
            .count()
    };
    Table {
        title: "Identities",
        summary: format!(
            "{} on the chain of the identity supplied, {} dangling, {} that it does not vouch for",
            count(&[Kinship::Anchor, Kinship::Endorsed]),
            count(&[Kinship::Dangling]),
            count(&[Kinship::Unendorsed]),
        ),
        header: ["epoch", "identity", "seqnos", "standing", "began"],
        rows: found
            .identities
            .iter()
            .map(|reign| (tone_of_reign(reign), identity_row(reign)))
            .collect(),
    }
}

fn identity_row(reign: &Reign) -> [String; 5] {
    let (twig, standing) = match reign.standing {
        Kinship::Anchor => ("●", "supplied"),
        Kinship::Endorsed => ("○", "endorsed"),
        Kinship::Dangling => ("├─╴", "dangling: never opened"),
        Kinship::Unendorsed => ("?", "opened, but not endorsed"),
    };
    let began = match (reign.parent, reign.completeness) {
        (Some(parent), Some(completeness)) => {
            format!("from {parent:.8} with {}", disks(completeness))
        }
        _ if reign.epoch.0 == 0 => "at genesis".into(),
        _ => "in segments that are not here".into(),
    };
    [
        reign.epoch.to_string(),
        format!("{twig} {:.16}", reign.fingerprint),
        span(reign.first, reign.last),
        standing.into(),
        began,
    ]
}

fn disks(completeness: Completeness) -> String {
    match completeness {
        Completeness::Quorum { disks, of } => format!("{disks} of {of} disks"),
        Completeness::MajorityRunning { disks, of } => {
            format!("{disks} of {of} disks, all still running")
        }
        Completeness::MajorityAttested { disks, of } => {
            format!("{disks} of {of} disks, attested intact")
        }
        Completeness::LossAccepted { disks, of, after } => {
            format!("{disks} of {of} disks, LOSS ACCEPTED after seqno {after}")
        }
        Completeness::Drill { after, .. } => format!("a copy up to seqno {after}, as a DRILL"),
    }
}

pub fn tone_of_reign(reign: &Reign) -> Tone {
    match (reign.standing, reign.completeness) {
        (Kinship::Dangling, _) => Tone::Harmless,
        (Kinship::Unendorsed, _) => Tone::Bad,
        (_, Some(Completeness::LossAccepted { .. } | Completeness::Drill { .. })) => Tone::Warning,
        (Kinship::Anchor, _) => Tone::Chosen,
        (Kinship::Endorsed, _) => Tone::Plain,
    }
}

pub fn snapshots(found: &Inspection) -> Table<4> {
    let verified = found
        .snapshots
        .iter()
        .filter(|one| matches!(one.verdict, Usability::Verified { .. }));
    let row = |snapshot: &SnapshotVerdict| {
        let (tone, verdict, reason) = verdict_of(found, snapshot);
        let name = snapshot
            .file
            .strip_prefix(first_folder(found))
            .unwrap_or(&snapshot.file);
        (
            tone,
            [
                name.to_owned(),
                word(snapshot.epoch),
                verdict.to_owned(),
                reason,
            ],
        )
    };
    Table {
        title: "Snapshots",
        summary: format!(
            "{} found, {} verified, {} rejected",
            found.snapshots.len(),
            verified.count(),
            rejected(found)
        ),
        header: ["file", "epoch", "verdict", "reason"],
        rows: found.snapshots.iter().map(row).collect(),
    }
}

/// The folder of the newest snapshot, which the table need not repeat on every row.
fn first_folder(found: &Inspection) -> &str {
    let file = found
        .snapshots
        .first()
        .map_or("", |snapshot| &snapshot.file);
    file.rfind('/').map_or("", |slash| &file[..=slash])
}

pub fn verdict_of<'a>(
    found: &Inspection,
    snapshot: &'a SnapshotVerdict,
) -> (Tone, &'a str, String) {
    let used = found
        .recovery
        .as_ref()
        .and_then(|report| report.snapshot.as_ref());
    let is_used = used.is_some_and(|used| used.file == snapshot.file);
    match &snapshot.verdict {
        Usability::Verified {
            chain_links,
            chain_from,
        } => {
            let how = match (chain_links, chain_from) {
                (0, _) => "signed by the identity supplied".into(),
                (links, ChainFrom::Sidecar) => format!("a chain of {links} from its sidecar"),
                (links, ChainFrom::Ledger) => {
                    format!("a chain of {links} collected from the ledger")
                }
            };
            if is_used {
                (Tone::Chosen, "verified, would be used", how)
            } else {
                (Tone::Plain, "verified", how)
            }
        }
        Usability::Rejected(reason) if is_used => {
            let last_resort =
                "; with no other way left, it would be used with the ledger's own chain";
            (
                Tone::Warning,
                reason.code.name(),
                reason.message.clone() + last_resort,
            )
        }
        Usability::Rejected(reason) => (Tone::Bad, reason.code.name(), reason.message.clone()),
        Usability::Ahead => (
            Tone::Harmless,
            "ahead",
            "it is newer than the start of this log".into(),
        ),
        Usability::NotChecked => (
            Tone::Harmless,
            "not checked",
            "it is older than --newest allows".into(),
        ),
    }
}

fn rejected(found: &Inspection) -> usize {
    found
        .snapshots
        .iter()
        .filter(|one| matches!(one.verdict, Usability::Rejected(_)))
        .count()
}

pub fn gaps(found: &Inspection) -> Table<2> {
    let count = if found.gaps.is_empty() {
        "none".into()
    } else {
        found.gaps.len().to_string()
    };
    Table {
        title: "Gaps",
        summary: format!(
            "{count} among {} sealed segments (by their summaries; kedge audit reads every byte)",
            found.segments
        ),
        header: ["seqnos", "reason"],
        rows: found
            .gaps
            .iter()
            .map(|gap| (Tone::Bad, [span(gap.first, gap.last), gap.message.clone()]))
            .collect(),
    }
}

pub fn span(first: Seqno, last: Option<Seqno>) -> String {
    format!(
        "{first}–{}",
        last.map_or("?".into(), |last| last.to_string())
    )
}

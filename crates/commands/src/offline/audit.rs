//! `kedge audit`: whether anything in a data directory or an archive is damaged or false.

use std::fmt::Write;
use std::time::Instant;

use kedge_restore::{Audit, Options, Warning, audit, left_behind};
use kedge_trust::{Code, Fingerprint, Seqno};

use super::{Ledger, gauge, with_warnings};
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: Ledger,
    /// Check the ledger only from this seqno on, starting at the last snapshot before it
    #[arg(long, value_name = "SEQNO", default_value_t = 1)]
    since: u64,
    /// The fingerprint in the report of the audit that reached --since. Without it, the audit goes back to any loss
    /// that was accepted below that seqno
    #[arg(long, value_name = "FINGERPRINT", requires = "since")]
    since_identity: Option<Fingerprint>,
}

impl Arguments {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        let started = Instant::now();
        let (located, options) = (self.ledger.locate()?, Options::default());
        let (sources, anchor) = (&located.sources, &located.anchor);
        let since = (Seqno(self.since), self.since_identity);
        let work = || audit(located.data(), sources, anchor, since, &options);
        let mut audit = gauge::showing(&options.progress, work)?;
        audit.report.seconds = started.elapsed().as_secs_f64();
        let moved = sources.sources.iter().filter_map(|it| left_behind(&**it));
        (audit.report.warnings).extend(moved.map(|why| Warning::new(why.code(), why)));
        audit.report.warnings.extend(located.warnings);
        let (report, sound) = (&audit.report, soundness(&audit));
        if let Some(unread) = (report.rejected.iter()).find(|it| it.code == Code::CopyUnreadable) {
            let message = format!(
                "{sound}, but not all of its snapshots could be read: {unread}; put that right and try again"
            );
            return Err(Refusal::new(unread.code, message).into());
        }
        if let Some(newest) = report.rejected.first() {
            let count = report.rejected.len();
            let message = format!(
                "{sound}, but {count} of its snapshots do not verify, the newest being {newest}; \
                 run `kedge sidecars` if a chain is at fault, and otherwise remove them"
            );
            return Err(Refusal::new(newest.code, message).into());
        }
        let mut text = String::new();
        for loss in &report.losses {
            writeln!(text, "{loss}")?;
        }
        write!(
            text,
            "{sound}.\nIts identity is {}.\n{} snapshots verify.\n{} signed orders verify.",
            audit.fingerprint, audit.snapshots_verified, audit.orders
        )?;
        out.print(&audit, with_warnings(&report.warnings, text))
    }
}

fn soundness(Audit { report, first, .. }: &Audit) -> String {
    let from = match first.0 {
        ..=1 => "genesis".to_owned(),
        first => format!("seqno {first}"),
    };
    format!(
        "The ledger is sound from {from} to seqno {} in epoch {}, with state digest {}",
        report.seqno, report.epoch, report.state_digest
    )
}

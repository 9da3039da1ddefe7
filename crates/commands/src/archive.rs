//! `kedge archive`: what an operator can do to an archive.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, bail};
use kedge_restore::{PutBack, put_back};
use kedge_store::{Archive, Error, FileSource, Marker};
use kedge_trust::Code;
use serde_json::json;

use crate::admin::folder;
use crate::output::{Output, Refusal};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Vouch for a place as this ledger's archive, so that replicas verify it afresh and fill it
    ///
    /// Replicas mark an archive themselves at its first use. Run this only when they refuse one
    /// that is really meant: it was lost and is now empty, or was put back from an older copy.
    Init(Place),
    /// Put back the files that were deleted or overwritten in a bucket that keeps versions
    ///
    /// For each such file, the newest version that verifies becomes the current one again. Nothing
    /// is removed, so it is safe to interrupt this and to run it again.
    Restore(Place),
}

#[derive(clap::Args)]
pub struct Place {
    /// The archive: a directory, or s3://bucket/prefix
    #[arg(long, value_name = "PLACE")]
    archive: String,
    /// The service's newest certificate
    #[arg(long, value_name = "PEM")]
    identity: PathBuf,
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::Init(place) => place.init(out),
            Self::Restore(place) => place.restore(out),
        }
    }
}

impl Place {
    fn restore(self, out: Output) -> anyhow::Result<()> {
        let (place, anchor) = (self.archive, folder::anchor_in(&self.identity)?);
        let archive =
            Archive::open(&place).with_context(|| format!("cannot use the archive {place}"))?;
        if !archive.is_object_store() {
            let message = format!(
                "{place} is a directory, which keeps no versions; put it back from a backup"
            );
            bail!(Refusal::new(Code::BadSettings, message));
        }
        let PutBack {
            restored,
            unverified,
        } = put_back(&Arc::new(archive), &anchor, kedge_ids::is_recorded_file)
            .map_err(|error| Refusal::new(error.code(), error.to_string()))?;
        let mut text =
            format!("Files put back in {place} from their earlier versions: {restored}.");
        if let Some(first) = unverified.first() {
            text += &format!(
                "\nFiles of which no version verifies under this certificate: {}, such as {first}.",
                unverified.len()
            );
        }
        text += "\n`kedge rehearse` shows how far the archive now leads.";
        out.print(
            &json!({"archive": place, "restored": restored, "unverified": unverified}),
            text,
        )
    }

    fn init(self, out: Output) -> anyhow::Result<()> {
        let Self {
            archive: place,
            identity,
        } = self;
        let Some((ledger, _)) = folder::anchor_in(&identity)?.minted_for() else {
            let message = format!(
                "{} does not name its ledger; give a certificate as Kedge wrote it",
                identity.display()
            );
            bail!(Refusal::new(Code::BadSettings, message));
        };
        let unusable = || format!("cannot use the archive {place}");
        let archive = Archive::open(&place).with_context(unusable)?;
        let before = match Marker::read(&archive) {
            Err(Error::Damaged { .. }) => None,
            read => read.with_context(unusable)?,
        };
        if let Some(other) = before.filter(|marker| marker.ledger != ledger) {
            let message = format!(
                "{place} is the archive of ledger {}, not of {ledger}; choose another place",
                other.ledger
            );
            bail!(Refusal::new(Code::AlreadyInitialised, message));
        }
        // It must exceed any that the replicas have seen, including one that this place has lost.
        let now = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let generation = before.map_or(now, |marker| now.max(marker.generation.saturating_add(1)));
        Marker { ledger, generation }
            .write(&archive)
            .with_context(unusable)?;
        let text = format!(
            "{place} is now marked as the archive of ledger {ledger}. Running replicas will verify what it holds, and upload the rest."
        );
        out.print(
            &json!({"archive": place, "ledger": ledger.to_string()}),
            text,
        )
    }
}

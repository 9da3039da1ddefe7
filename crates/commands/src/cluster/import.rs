//! Starts a local cluster from another data directory's history, which stays unchanged.
//!
//! The sealed segments go to one archive that all replicas share, as hard links where the file
//! system allows. A marker stands until the service has opened, so that a killed import is
//! finished by the same command.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use kedge_node::config::{ClusterConfig, NodeRole};
use kedge_recovery::Outcome;
use kedge_store::{Archive, FileSource, LEDGER, LocalDisk, PIECES, SNAPSHOTS, SegmentName};
use kedge_trust::Code;
use rayon::prelude::*;

use super::{Cluster, Launch, Shape};
use crate::admin::recover::{Flags, Recovery};
use crate::admin::{folder, init};
use crate::output::Refusal;

/// A history with one member, such as `kedge synth` makes.
pub struct Source {
    pub data: PathBuf,
    /// With the history's newest certificate as their `identity`.
    pub flags: Flags,
}

/// Any budget keeps each replica from fetching its own copy of the archive; this one drops nothing.
const NEVER_REACHED: bytesize::ByteSize = bytesize::ByteSize::pib(1);

impl Cluster {
    /// Whether the cluster is yet to be created, or its import did not finish.
    pub fn can_import(&self) -> bool {
        !self.exists() || self.marker().exists()
    }

    pub async fn import(&self, shape: &Shape, source: &Source) -> anyhow::Result<Outcome> {
        let data = std::path::absolute(&source.data)?;
        let identity = source
            .flags
            .identity
            .as_ref()
            .context("an import needs --identity")?;
        let anchor = folder::anchor_in(identity)?;
        if !self.exists() {
            // A wrong certificate or folder is refused here, before anything is made.
            kedge_restore::own_log(&LocalDisk::new(&data), &anchor)?;
            let mut description = self.describe(shape)?;
            let own_archive = self.own_archive().into_os_string().into_string();
            let own_archive = own_archive
                .ok()
                .context("the cluster's path is not UTF-8")?;
            description.archive.get_or_insert(own_archive);
            description.disk_budget.get_or_insert(NEVER_REACHED);
            let nodes = init::prepare(&self.folder, &super::for_a_trial(&description))?;
            init::hand_out(&self.folder, &nodes, &anchor)?;
            folder::replace(&self.marker(), data.as_os_str().as_encoded_bytes())?;
            self.enlist(&description, &nodes)?;
        } else if folder::read(&self.marker())? != data.as_os_str().as_encoded_bytes() {
            let dir = self.folder.path().display();
            let message =
                format!("{dir} holds part of another history; remove it, or choose another folder");
            bail!(Refusal::new(Code::AlreadyInitialised, message));
        }

        let description = ClusterConfig::load(&self.description())?;
        fill(
            description
                .archive
                .as_deref()
                .context("cluster.toml names no archive")?,
            &data,
        )?;
        let keepers = self.listing()?.names(NodeRole::Keeper);
        self.start(&keepers, &Launch::Serve).await?;
        let mut recovery = Recovery::new(&self.folder.config(), &source.flags)?;
        recovery.import(init::admissions(
            &self.folder,
            &super::for_a_trial(&description),
        )?);
        // An import that has opened cannot be repeated, and its keepers may copy for long.
        let marker = self.marker();
        recovery.once_open(move || _ = fs::remove_file(&marker));
        let report = self
            .carry_out(&recovery, &Launch::Hold { from: Some(data) })
            .await?;
        if self.marker().exists() {
            fs::remove_file(self.marker())?;
        }
        self.until_open(Duration::from_secs(1)).await?;
        Ok(report)
    }

    fn marker(&self) -> PathBuf {
        self.folder.path().join("importing")
    }
}

/// Gives the archive every sealed segment of `data` that it lacks. Where it costs only links, the
/// archive gets the snapshots too, so that no replica has to copy one before it opens.
fn fill(place: &str, data: &Path) -> anyhow::Result<()> {
    let is_folder = !place.contains("://");
    let folders = [LEDGER, SNAPSHOTS, PIECES].map(|folder| Path::new(place).join(folder));
    if is_folder {
        folder::create_private(Path::new(place))?;
        folders.iter().try_for_each(fs::create_dir_all)?;
    }
    let link = |name: &str| {
        is_folder && fs::hard_link(data.join(name), Path::new(place).join(name)).is_ok()
    };
    let (archive, source) = (Archive::open(place)?, LocalDisk::new(data));
    let held: HashSet<_> = archive.list(LEDGER)?.into_iter().collect();
    let is_sealed =
        |name: &str| matches!(SegmentName::parse(name), Some(SegmentName::Sealed { .. }));
    let mut lacking = source.list(LEDGER)?;
    lacking.retain(|file| is_sealed(&file.0) && !held.contains(file) && !link(&file.0));
    lacking.par_iter().try_for_each(|(name, length)| {
        let copy = source
            .read(name, 0..*length)
            .and_then(|bytes| archive.put(name, bytes));
        copy.with_context(|| format!("cannot copy {name} to the archive"))
    })?;
    if is_folder {
        for (name, _) in [source.list(PIECES)?, source.list(SNAPSHOTS)?].concat() {
            link(&name);
        }
        folders
            .iter()
            .try_for_each(|folder| fs::File::open(folder)?.sync_all())?;
    }
    Ok(())
}

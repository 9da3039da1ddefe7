//! A drill's place on a machine: a folder `drill` in the data directory, and one beside the keys.

use std::fs;
use std::io::{self, ErrorKind::NotFound};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kedge_node::config::NodeConfig;
use kedge_node::host::{DrillFolder, DrillRole, KeyFolder, Setup, Vault};
use kedge_peer::DrillNetwork;
use kedge_peer::tls::NodeKey;
use kedge_protocol::{AnchorFile, AnchorPath, Refusal};
use kedge_store::{FileSource, HighWaterMark, LEDGER, LocalDisk, PIECES, SNAPSHOTS, SegmentName};
use kedge_trust::Code;
use kedge_wire::files::{self, Readers};

use super::node::replica_setup;

const FOLDER: &str = "drill";
/// How often the copy starts over because the host sealed a segment meanwhile.
const ATTEMPTS: usize = 8;

pub struct Folders {
    host: NodeConfig,
    host_keys: PathBuf,
    data: PathBuf,
    keys: PathBuf,
    /// Written last and removed first, so that a drill is there whole or not at all.
    anchor: PathBuf,
}

impl Folders {
    pub fn of(host: &NodeConfig, host_keys: &Path) -> Self {
        Self {
            data: host.data.join(FOLDER),
            keys: host_keys.join(FOLDER),
            anchor: host_keys.join(FOLDER).join("drill.pem"),
            host_keys: host_keys.into(),
            host: host.clone(),
        }
    }

    fn setup(&self) -> Result<Setup, Refusal> {
        let host = NodeKey::load(&self.host.certificate, &self.host.key).map_err(Into::into);
        let host = host.and_then(|key| replica_setup(&self.host, &key));
        let host = host.map_err(|why| Refusal::new(Code::BadSettings, format!("{why:#}")))?;
        let (anchor, vault) = (
            AnchorPath(self.anchor.clone()),
            KeyFolder(self.keys.clone()),
        );
        Ok(Setup {
            hold: vault.get(&anchor.read()?.fingerprint())?.is_none(),
            drill: DrillRole::Guest,
            disk: Arc::new(LocalDisk::owned(&self.data)),
            anchor: Arc::new(anchor),
            vault: Arc::new(vault),
            network: Arc::new(DrillNetwork(host.network)),
            peers: Vec::new(),
            ..host
        })
    }

    /// Open segments are still being written, so they are copied. All else is only ever replaced
    /// whole, and is linked.
    fn copy_ledger(&self) -> io::Result<()> {
        let (host, to) = (LocalDisk::new(&self.host.data), |name: &str| {
            self.data.join(name)
        });
        let from = |name: &str| self.host.data.join(name);
        for folder in [LEDGER, PIECES] {
            fs::create_dir_all(to(folder))?;
        }
        unless_gone(fs::copy(from(HighWaterMark::FILE), to(HighWaterMark::FILE)))?;
        for open in SegmentName::list_open(&host)?
            .iter()
            .map(ToString::to_string)
        {
            fs::copy(from(&open), to(&open))?;
        }
        for folder in [SNAPSHOTS, PIECES, LEDGER] {
            for (name, _) in host.list(folder)? {
                let is_sealed =
                    matches!(SegmentName::parse(&name), Some(SegmentName::Sealed { .. }));
                if folder != LEDGER || is_sealed {
                    unless_gone(link_or_copy(&from(&name), &to(&name)))?;
                }
            }
        }
        Ok(())
    }
}

impl DrillFolder for Folders {
    fn open(&self) -> Result<Option<Setup>, Refusal> {
        match fs::exists(&self.anchor)? {
            true => self.setup().map(Some),
            false => Ok(None),
        }
    }

    fn create(&self) -> Result<Setup, Refusal> {
        for attempt in 1..=ATTEMPTS {
            self.remove()?;
            match self.copy_ledger() {
                Err(error) if error.kind() == NotFound && attempt < ATTEMPTS => {}
                copied => {
                    copied?;
                    break;
                }
            }
        }
        fs::create_dir(&self.keys)?;
        if let Some(operators) = KeyFolder(self.host_keys.clone()).operators()? {
            KeyFolder(self.keys.clone()).put_operators(&operators)?;
        }
        let certificate = AnchorPath(self.host.identity.clone()).read()?;
        files::replace(&self.anchor, certificate.pem().as_bytes(), Readers::Anyone)?;
        self.setup()
    }

    fn remove(&self) -> Result<(), Refusal> {
        for (path, is_folder) in [
            (&self.anchor, false),
            (&self.keys, true),
            (&self.data, true),
        ] {
            match is_folder {
                _ if !fs::exists(path)? => {}
                true => fs::remove_dir_all(path)?,
                false => fs::remove_file(path)?,
            }
        }
        Ok(())
    }
}

/// A folder of the data directory may be a link to another disk.
fn link_or_copy(from: &Path, to: &Path) -> io::Result<()> {
    match fs::hard_link(from, to) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => fs::copy(from, to).map(drop),
        linked => linked,
    }
}

pub(super) fn unless_gone<T>(result: io::Result<T>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == NotFound => Ok(()),
        other => other.map(drop),
    }
}

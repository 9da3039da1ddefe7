//! Where `kedge init` puts things, and how it writes them.
//!
//! ```text
//! service.pem  operator.pem  operator.key  operator.toml  operator.lock
//! operators/operatorN.pem  operators/operatorN.key
//! banks/NAME.pem  banks/NAME.key
//! nodes/NAME/     node.toml  node.pem  node.key  service.pem  operator.pem  data/
//! ```

use std::collections::BTreeSet;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, bail};
use bytes::Bytes;
use kedge_trust::{
    Anchor, Fingerprint, Receipt, certificate_fingerprint, certificate_from_pem,
    generate_credentials,
};
use kedge_wire::files::{self, Readers};

pub const IDENTITY: &str = "service.pem";
pub const OPERATOR_CERTIFICATE: &str = "operator.pem";
pub const OPERATOR_KEY: &str = "operator.key";
pub const NODE_CERTIFICATE: &str = "node.pem";
pub const NODE_KEY: &str = "node.key";
pub const DATA: &str = "data";
const SMALL: usize = 4 << 20;

/// The operator's folder.
#[derive(Clone)]
pub struct Folder(PathBuf);

/// The folder that goes to one node's machine.
pub struct NodeFolder(PathBuf);

/// A certificate and its private key.
pub struct KeyFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl Folder {
    pub fn new(path: &Path) -> io::Result<Self> {
        std::path::absolute(path).map(Self)
    }

    /// The one in which `data` is a node's data directory, if there is one.
    pub fn holding(data: &Path) -> io::Result<Option<Self>> {
        let data = std::path::absolute(data)?;
        let is_its = |folder: &Self| data.starts_with(folder.0.join("nodes"));
        let folder = data.ancestors().nth(3).map(|path| Self(path.into()));
        Ok(folder.filter(|folder| is_its(folder) && folder.config().exists()))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn identity(&self) -> PathBuf {
        self.0.join(IDENTITY)
    }

    pub fn config(&self) -> PathBuf {
        self.0.join("operator.toml")
    }

    pub fn operator(&self) -> KeyFiles {
        KeyFiles {
            certificate: self.0.join(OPERATOR_CERTIFICATE),
            key: self.0.join(OPERATOR_KEY),
        }
    }

    /// One of several operators, counting from 1. The first is also [`Self::operator`].
    pub fn nth_operator(&self, number: u32) -> KeyFiles {
        let file = |ending| self.0.join(format!("operators/operator{number}.{ending}"));
        KeyFiles {
            certificate: file("pem"),
            key: file("key"),
        }
    }

    /// The keys of the operators whose certificates are here and can be read.
    pub fn operator_keys(&self) -> BTreeSet<Fingerprint> {
        let others = fs::read_dir(self.0.join("operators")).into_iter().flatten();
        let files = others.filter_map(|entry| Some(entry.ok()?.path()));
        (files.chain([self.operator().certificate]))
            .filter(|path| path.extension().is_some_and(|it| it == "pem"))
            .flat_map(|path| keys_in_certificates(&path).unwrap_or_default())
            .collect()
    }

    pub fn bank(&self, name: &str) -> KeyFiles {
        let file = |ending| self.0.join("banks").join(format!("{name}.{ending}"));
        KeyFiles {
            certificate: file("pem"),
            key: file("key"),
        }
    }

    pub fn node(&self, name: &str) -> NodeFolder {
        NodeFolder(self.0.join("nodes").join(name))
    }
}

impl NodeFolder {
    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn config(&self) -> PathBuf {
        self.0.join("node.toml")
    }

    pub fn identity(&self) -> PathBuf {
        self.0.join(IDENTITY)
    }

    /// It lies there from [`Self::begin`] until the folder is whole.
    pub fn unfinished(&self) -> PathBuf {
        self.0.join("unfinished")
    }

    pub fn is_prepared(&self) -> bool {
        self.config().exists() && !self.is_abandoned()
    }

    /// No node can have run from it, since it never got the service's certificate.
    fn is_abandoned(&self) -> bool {
        self.unfinished().exists() && !self.identity().exists()
    }

    /// For a node that `operator.toml` does not have. Only a key that an interrupted run has left goes.
    pub fn begin(&self) -> anyhow::Result<()> {
        let key = self.keys().key;
        match (key.exists(), self.is_abandoned()) {
            (true, true) => write(&key, |key| fs::remove_file(key)),
            (true, false) => Ok(()),
            (false, _) => {
                write(&self.0, create_private)?;
                replace(&self.unfinished(), "Run `kedge init --add` again.\n")
            }
        }
    }

    pub fn data(&self) -> PathBuf {
        self.0.join(DATA)
    }

    pub fn keys(&self) -> KeyFiles {
        KeyFiles {
            certificate: self.0.join(NODE_CERTIFICATE),
            key: self.0.join(NODE_KEY),
        }
    }
}

impl KeyFiles {
    /// Writes a new key and its certificate. An existing key is never replaced.
    pub fn generate(&self, name: &str) -> anyhow::Result<Fingerprint> {
        let credentials = generate_credentials(name);
        let secret = credentials.key_pem.as_bytes();
        write(&self.key, |path| {
            files::create(path, secret, Readers::Owner)
        })?;
        replace(&self.certificate, &credentials.certificate_pem)?;
        self.fingerprint()
    }

    /// Stores the certificate in `file`, whose key is elsewhere.
    pub fn take_certificate(&self, file: &Path) -> anyhow::Result<Fingerprint> {
        replace(&self.certificate, read(file)?)?;
        self.fingerprint()
    }

    /// Writes a copy of both files. An existing key is never replaced.
    pub fn copy_to(&self, other: &Self) -> anyhow::Result<()> {
        let secret = read(&self.key)?;
        write(&other.key, |path| {
            files::create(path, &secret, Readers::Owner)
        })?;
        replace(&other.certificate, read(&self.certificate)?)
    }

    pub fn fingerprint(&self) -> anyhow::Result<Fingerprint> {
        usable_key_in(&self.certificate)
    }
}

/// The fingerprint of the key that a PEM certificate carries.
pub fn key_in_certificate(path: &Path) -> anyhow::Result<Fingerprint> {
    let der = certificate_from_pem(&read(path)?);
    let key = der.and_then(|der| certificate_fingerprint(&der));
    key.with_context(|| format!("cannot use {}", path.display()))
}

/// The key of every certificate in a PEM file. There is at least one.
pub fn keys_in_certificates(path: &Path) -> anyhow::Result<Vec<Fingerprint>> {
    let text = String::from_utf8_lossy(&read(path)?).into_owned();
    let later = text.match_indices("-----BEGIN CERTIFICATE-----").skip(1);
    let keys = [0].into_iter().chain(later.map(|(at, _)| at)).map(|at| {
        certificate_from_pem(&text.as_bytes()[at..]).and_then(|der| certificate_fingerprint(&der))
    });
    (keys.collect::<Result<_, _>>()).with_context(|| format!("cannot use {}", path.display()))
}

/// The key of the first, if its holder could connect with that certificate.
pub fn usable_key_in(path: &Path) -> anyhow::Result<Fingerprint> {
    let key = certificate_from_pem(&read(path)?).and_then(|der| kedge_peer::tls::usable_key(&der));
    key.with_context(|| format!("cannot use {}", path.display()))
}

pub fn anchor_in(path: &Path) -> anyhow::Result<Anchor> {
    Anchor::from_pem(&read(path)?).with_context(|| format!("cannot use {}", path.display()))
}

/// Reads a small file, such as a certificate.
pub fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    read_at_most(path, SMALL)
}

/// [`files::read_at_most`], naming the file in any error.
pub fn read_at_most(path: &Path, limit: usize) -> anyhow::Result<Vec<u8>> {
    files::read_at_most(path, limit).with_context(|| format!("cannot read {}", path.display()))
}

/// Each receipt, with its name for messages.
pub fn read_receipts(paths: &[PathBuf]) -> anyhow::Result<Vec<(String, Bytes)>> {
    let receipt = |path: &PathBuf| {
        Ok((
            path.display().to_string(),
            read_at_most(path, Receipt::MAX_LEN)?.into(),
        ))
    };
    paths.iter().map(receipt).collect()
}

/// Writes a file that anyone may read, atomically and durably.
pub fn replace(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    write(path, |path| {
        files::replace(path, contents.as_ref(), Readers::Anyone)
    })
}

/// How long a command with no `--timeout` waits for its turn.
pub const TURN_TIME: Duration = Duration::from_secs(30);

/// Keeps other commands from rewriting `operator.toml` at `config`, and its `cluster.toml`, until the
/// result is dropped. A folder that has no such file yet, or cannot be written, needs no turn.
pub fn take_turn(config: &Path, patience: Duration) -> anyhow::Result<Option<fs::File>> {
    use io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem, WouldBlock};
    if !config.exists() {
        return Ok(None);
    }
    let path = config.with_file_name("operator.lock");
    let locked = match fs::File::create(&path).or_else(|why| fs::File::open(&path).or(Err(why))) {
        Err(why) if matches!(why.kind(), PermissionDenied | ReadOnlyFilesystem) => Ok(None),
        opened => opened.and_then(|file| files::lock_within(&file, patience).map(|()| Some(file))),
    };
    let path = path.display();
    match locked {
        Err(why) if why.kind() == WouldBlock => {
            bail!("another command has held {path} for {patience:?}; let it finish, or end it")
        }
        locked => locked.with_context(|| format!("cannot lock {path}")),
    }
}

/// The file to replace when a person names `path` for a command's output. It need not exist.
///
/// If a link itself were replaced, the file behind it would keep last week's rows for others to pay.
pub fn destination(path: &Path) -> anyhow::Result<PathBuf> {
    let unwritable = || format!("cannot write {}", path.display());
    match fs::metadata(path) {
        Ok(found) => anyhow::ensure!(found.is_file(), "{}: it is no plain file", unwritable()),
        Err(why) if why.kind() == io::ErrorKind::NotFound => {}
        // Links that lead in a circle end here.
        Err(why) => return Err(why).with_context(unwritable),
    }
    match (fs::read_link(path), path.parent()) {
        (Ok(next), Some(folder)) => destination(&folder.join(next)),
        _ => Ok(path.into()),
    }
}

/// Makes a folder for a ledger, which only its owner may enter. One that exists stays as it is.
pub fn create_private(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    (fs::DirBuilder::new().recursive(true).mode(0o700)).create(path)
}

/// Takes away the rights of all but the owner and the group. Only the owner can.
pub fn shut_others_out(path: &Path) -> io::Result<()> {
    use std::os::unix::fs::PermissionsExt;
    let mode = fs::metadata(path)?.permissions().mode();
    match fs::set_permissions(path, fs::Permissions::from_mode(mode & !0o007)) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        done => done,
    }
}

/// Makes the file's folder first, and names the file in any error.
fn write(path: &Path, write: impl FnOnce(&Path) -> io::Result<()>) -> anyhow::Result<()> {
    let folder = path.parent().map_or(Ok(()), fs::create_dir_all);
    folder
        .and_then(|()| write(path))
        .with_context(|| format!("cannot write {}", path.display()))
}

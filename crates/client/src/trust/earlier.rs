//! What an operator's folder keeps of the identities that it has followed past.
//!
//! The service recovers by itself, and `kedge status` follows it. Every disk is then lost. The newest
//! backup is of the identity before, and only that one's certificate opens it.

use std::io;
use std::path::{Path, PathBuf};

use kedge_trust::{Anchor, Fingerprint, Lineage};
use kedge_wire::files::{self, Readers};

use super::files::Files;

/// Where the certificate that `identity` succeeded is kept: `service.before-….pem`.
pub fn before_beside(certificate: &Path, identity: &Fingerprint) -> PathBuf {
    certificate.with_extension(format!("before-{identity:.16}.pem"))
}

/// Where that of `identity` is kept, if it is not known as another's parent: `service.replaced-….pem`.
pub fn replaced_beside(certificate: &Path, identity: &Fingerprint) -> PathBuf {
    certificate.with_extension(format!("replaced-{identity:.16}.pem"))
}

/// Where the note on the recovery that made `identity` is kept: `service.recovery-….json`.
pub fn note_beside(certificate: &Path, identity: &Fingerprint) -> PathBuf {
    certificate.with_extension(format!("recovery-{identity:.16}.json"))
}

impl Files {
    /// A bank's key or an observer's may be used in the operator's folder too.
    fn is_in_office(&self) -> bool {
        let has_settings = || self.certificate.with_file_name("operator.toml").exists();
        !self.is_apart && (self.is_for_operator || has_settings())
    }

    /// Keeps what a recovery by hand would have, for each step of a verified `lineage` from `held`.
    pub(super) fn keep_steps(&self, held: &Anchor, lineage: &Lineage) -> io::Result<()> {
        if !self.is_in_office() {
            return Ok(());
        }
        let kept = (lineage.keeper_successions.iter()).map(|it| &it.statement.certificate);
        let anchors = kept.filter_map(|pem| Anchor::from_pem(pem.as_bytes()).ok());
        let anchors = Vec::from_iter([held.clone()].into_iter().chain(anchors));
        for link in &lineage.links {
            let Some(parent) = anchors.iter().find(|it| it.key() == link.claims().previous) else {
                continue;
            };
            let identity = link.signer().fingerprint();
            let note = serde_json::json!({ "link": link }).to_string();
            keep(&note_beside(&self.certificate, &identity), &note)?;
            keep(&before_beside(&self.certificate, &identity), parent.pem())?;
        }
        Ok(())
    }

    /// Keeps the certificate that is about to give way to `new`, unless the folder has it already.
    pub(super) fn keep_replaced(&self, replaced: &Anchor, new: &Anchor) -> io::Result<()> {
        if !self.is_in_office() || replaced == new {
            return Ok(());
        }
        let before = std::fs::read(before_beside(&self.certificate, &new.fingerprint()));
        match before.is_ok_and(|pem| pem == replaced.pem().as_bytes()) {
            true => Ok(()),
            false => keep(
                &replaced_beside(&self.certificate, &replaced.fingerprint()),
                replaced.pem(),
            ),
        }
    }
}

/// What a recovery has written there stays.
fn keep(path: &Path, text: &str) -> io::Result<()> {
    match files::create(path, text.as_bytes(), Readers::Anyone) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        created => created,
    }
}

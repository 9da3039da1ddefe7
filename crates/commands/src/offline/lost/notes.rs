//! Reads the links of recoveries from the operator's notes.

use std::path::Path;

use anyhow::Context;
use kedge_recovery::Publication;
use kedge_trust::Link;

use crate::admin::certificate::read_note;
use crate::admin::folder::{self, Folder};

/// The links in one note, or in the operator's folder.
pub fn links_in(path: &Path) -> anyhow::Result<Vec<Link>> {
    if path.is_dir() {
        return todays(&Folder::new(path)?);
    }
    let note: Publication = serde_json::from_slice(&folder::read(path)?)
        .with_context(|| format!("{} is no recovery's note", path.display()))?;
    Ok(Vec::from_iter(note.link))
}

/// Those of today's identity and its ancestors, newest first. What an abandoned recovery kept is
/// lost after all.
pub fn todays(folder: &Folder) -> anyhow::Result<Vec<Link>> {
    let (certificate, mut links) = (folder.identity(), Vec::<Link>::new());
    let mut identity = folder::anchor_in(&certificate)?.fingerprint();
    while let Some(link) = read_note(&certificate, &identity)?.and_then(|note| note.link)
        && link.signer().fingerprint() == identity
        && (links.last()).is_none_or(|later| link.claims().epoch < later.claims().epoch)
    {
        identity = link.claims().previous.fingerprint();
        links.push(link);
    }
    Ok(links)
}

//! Finds the link of the recovery that went on from a seqno, among the operator's notes.

use std::path::Path;

use anyhow::Context;
use kedge_local::lost::goes_on_from;
use kedge_recovery::Publication;
use kedge_trust::{Link, Seqno};

use crate::admin::certificate::read_note;
use crate::admin::folder::{self, Folder};

/// `path` is the operator's folder, or one note.
pub fn named(path: &Path, after: Seqno) -> anyhow::Result<Link> {
    let link = match path.is_dir() {
        true => in_folder(&Folder::new(path)?, after)?,
        false => {
            let note: Publication = serde_json::from_slice(&folder::read(path)?)
                .with_context(|| format!("{} is no recovery's note", path.display()))?;
            note.link.filter(|link| goes_on_from(link, after))
        }
    };
    link.with_context(|| {
        format!(
            "{} has no note of a recovery that went on from seqno {after}; give the folder from \
             which the recovery was run, and the \"last kept\" of `kedge recoveries`",
            path.display()
        )
    })
}

/// The same, if `data` still lies in the operator's folder.
pub fn around(data: &Path, after: Seqno) -> anyhow::Result<Option<Link>> {
    match Folder::holding(data)? {
        Some(folder) => in_folder(&folder, after),
        None => Ok(None),
    }
}

/// Only today's identity and its ancestors count. What an abandoned recovery kept is lost after all.
fn in_folder(folder: &Folder, after: Seqno) -> anyhow::Result<Option<Link>> {
    let certificate = folder.identity();
    let (mut identity, mut later) = (folder::anchor_in(&certificate)?.fingerprint(), None);
    while let Some(link) = read_note(&certificate, &identity)?.and_then(|note| note.link)
        && link.signer().fingerprint() == identity
        && later.is_none_or(|later| link.claims().epoch < later)
    {
        if goes_on_from(&link, after) {
            return Ok(Some(link));
        }
        (identity, later) = (
            link.claims().previous.fingerprint(),
            Some(link.claims().epoch),
        );
    }
    Ok(None)
}

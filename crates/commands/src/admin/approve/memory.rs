//! What an operator's key has signed, kept in a file beside it.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::Path;

use anyhow::Context;
use kedge_rules::consent::{Consent, Kind};
use kedge_trust::{Code, Fingerprint};
use kedge_wire::files;

use crate::admin::folder;
use crate::output::Refusal;

/// Older plans are forgotten. Their identities and versions have long gone.
const MOST_PLANS: usize = 2000;
const MOST_BYTES: usize = 16 << 20;

/// Notes `next` durably in the file at `path`, unless a plan in it is a rival.
pub fn remember(
    path: &Path,
    next: Consent,
    abandoned: &BTreeSet<Fingerprint>,
) -> anyhow::Result<()> {
    let unusable = || {
        format!(
            "cannot use {}, which lists what this key has signed; --signed FILE names another place",
            path.display()
        )
    };
    let beside = std::path::absolute(path)?.with_file_name(".");
    let lock = File::open(beside).with_context(unusable)?;
    lock.lock().with_context(unusable)?;
    let mut signed: Vec<Consent> = match files::read_at_most(path, MOST_BYTES) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        read => serde_json::from_slice(&read.with_context(unusable)?).with_context(unusable)?,
    };
    if let Some(rival) = next.rival(&signed, abandoned) {
        return Err(Refusal::new(Code::NotApproved, explain(rival, &next)).into());
    }
    if signed.last() == Some(&next) {
        return Ok(());
    }
    signed.push(next);
    signed.drain(..signed.len().saturating_sub(MOST_PLANS));
    folder::replace(path, serde_json::to_string_pretty(&signed)? + "\n").with_context(unusable)
}

fn explain(rival: &Consent, next: &Consent) -> String {
    let (plan, identity, version) = (rival.plan, rival.identity, rival.version);
    let (what, remedy) = match (&rival.kind, &next.kind) {
        (Kind::Recovery(before, _), Kind::Recovery(..)) => {
            let kept = String::from_iter(before.iter().map(|one| format!(" --supersede {one}")));
            let remedy = format!(
                "have this plan made again with{kept} --supersede {plan}, or with the fingerprint of \
                 the identity that it made in the last place"
            );
            ("another recovery", remedy)
        }
        (Kind::Recovery(..), _) => ("a recovery", format!("approve with --supersede {plan}")),
        _ => (
            "a change of sites",
            format!("approve with --supersede {plan}"),
        ),
    };
    format!(
        "this key has approved {what} of identity {identity} (plan {plan}, at version {version}). \
         Both could take payments, on different branches, so nothing was signed. If that plan was \
         never carried out and never will be, or all that it opened is dead, {remedy}"
    )
}

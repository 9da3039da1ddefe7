//! The operator's certificate file, which a recovery replaces, and the earlier ones kept beside it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::{Member, Plan};
use kedge_client::{before_beside, note_beside, publish, published_beside, replaced_beside};
use kedge_node::replica::files_over;
use kedge_peer::Network;
use kedge_protocol::Connection;
use kedge_protocol::files::CHUNK;
use kedge_protocol::steps::KeepFile;
use kedge_protocol::{AnchorFile, AnchorPath};
use kedge_recovery::{Draft, Publication, ancestry};
use kedge_restore::{Warning, keep_opening};
use kedge_store::{FileSource, LEDGER, LocalDisk, SegmentName};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Fingerprint, Link, RecoveryPlan};
use kedge_wire::files;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::folder;
use crate::output::Refusal;

/// With `--identity` the file need not hold the identity that is being recovered; it is still
/// replaced only if no other recovery has changed it meanwhile.
pub struct Published {
    file: AnchorPath,
    held: Option<Fingerprint>,
    /// The identity that is being recovered, and then each that this command tried to publish.
    line: Mutex<Vec<Anchor>>,
    /// A drill's earlier certificates are the way back to nothing, so none is kept.
    is_drill: bool,
    /// The service's, also for a drill.
    opening: PathBuf,
}

/// The folder beside `certificate` that holds its opening, if no archive does.
pub fn opening_beside(certificate: &Path) -> PathBuf {
    certificate.with_extension("opening")
}

pub fn read_note(
    certificate: &Path,
    identity: &Fingerprint,
) -> anyhow::Result<Option<Publication>> {
    read_if_there(&note_beside(certificate, identity))
}

fn read_if_there<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let cannot_read = || format!("cannot read {}", path.display());
    if !path.try_exists().with_context(cannot_read)? {
        return Ok(None);
    }
    serde_json::from_slice(&folder::read(path)?).with_context(|| {
        format!(
            "{} is damaged; put a copy back, or move it away",
            path.display()
        )
    })
}

pub fn keep_note(
    certificate: &Path,
    identity: &Fingerprint,
    note: &Publication,
) -> anyhow::Result<()> {
    folder::replace(
        &note_beside(certificate, identity),
        serde_json::to_string_pretty(note)?,
    )
}

fn draft_beside(certificate: &Path) -> PathBuf {
    certificate.with_extension("minted.json")
}

/// One that cannot be read costs a rerun one more step.
pub fn read_draft(certificate: &Path) -> Option<Draft> {
    read_if_there(&draft_beside(certificate)).ok()?
}

/// Not synced, since the service is closed meanwhile.
pub fn keep_draft(certificate: &Path, draft: &Draft) {
    let json = serde_json::to_vec(draft).expect("it has a JSON form");
    if let Err(why) = std::fs::write(draft_beside(certificate), json) {
        tracing::debug!("what was minted is not kept: {why}");
    }
}

pub fn forget_draft(certificate: &Path) {
    let _if_there = std::fs::remove_file(draft_beside(certificate));
}

impl Published {
    pub fn new(path: PathBuf, recovered: Anchor) -> Self {
        let file = AnchorPath(path);
        Self {
            held: file.read().ok().map(|held| held.fingerprint()),
            opening: opening_beside(&file.0),
            file,
            line: Mutex::new(vec![recovered]),
            is_drill: false,
        }
    }

    /// The file of a drill of the same identity: `drill.pem`, beside this one.
    pub fn of_drill(&self) -> Self {
        let recovered = self.line.lock()[0].clone();
        Self {
            is_drill: true,
            opening: self.opening.clone(),
            ..Self::new(self.path().with_file_name("drill.pem"), recovered)
        }
    }

    /// Notes that it is this later identity that is being recovered.
    pub fn go_on_from(&self, successor: Anchor) {
        self.line.lock().push(successor);
    }

    pub fn remove(&self) -> std::io::Result<()> {
        super::drill::unless_gone(std::fs::remove_file(published_beside(self.path())))?;
        super::drill::unless_gone(std::fs::remove_file(self.path()))
    }

    /// Has the clients in this folder take `successor` as the operator's own decision.
    fn list(&self, successor: &Anchor) -> anyhow::Result<()> {
        let (path, identity) = (self.path(), successor.fingerprint());
        let link = read_note(path, &identity)?.and_then(|note| note.link);
        publish(path, identity, link.as_ref())
            .with_context(|| format!("cannot write {}", published_beside(path).display()))
    }

    pub fn path(&self) -> &Path {
        &self.file.0
    }

    pub fn opening(&self) -> &Path {
        &self.opening
    }

    /// Whether any recovery has published a certificate since this one began.
    pub fn has_changed(&self) -> bool {
        self.now() != self.held
    }

    /// Whether the file holds an identity that another recovery has put there since this one began.
    pub fn is_a_rivals(&self) -> bool {
        let is_own = |now| (self.line.lock()[1..].iter()).any(|own| own.fingerprint() == now);
        self.has_changed() && self.now().is_some_and(|now| !is_own(now))
    }

    /// Where the certificate that `identity` succeeded is kept: `service.before-….pem`.
    pub fn before(&self, identity: &Fingerprint) -> PathBuf {
        before_beside(self.path(), identity)
    }

    /// The hashes of the recoveries' plans that were made here.
    pub fn plans_made(&self) -> anyhow::Result<BTreeMap<Fingerprint, RecoveryPlan>> {
        Ok(read_if_there(&self.plans())?.unwrap_or_default())
    }

    pub fn note_plan(&self, plan: &Plan) -> anyhow::Result<()> {
        let Plan::Recovery(recovery) = plan else {
            return Ok(());
        };
        let mut made = self.plans_made()?;
        made.insert(Fingerprint(plan.hash().0), recovery.clone());
        folder::replace(&self.plans(), serde_json::to_string_pretty(&made)?)
    }

    fn plans(&self) -> PathBuf {
        self.path().with_extension("plans.json")
    }

    /// The parent of each identity that was published here.
    pub fn parents(&self) -> anyhow::Result<BTreeMap<Fingerprint, Fingerprint>> {
        let mut certificates = Vec::new();
        for entry in std::fs::read_dir(self.path().with_file_name("."))? {
            let path = entry?.path();
            let is_pem = path.extension().is_some_and(|it| it == "pem");
            certificates.extend(is_pem.then(|| folder::anchor_in(&path).ok()).flatten());
        }
        let with_parent = |it| Some((it, folder::anchor_in(&self.before(&it)).ok()?.fingerprint()));
        let identities = certificates.iter().map(Anchor::fingerprint);
        Ok(identities.filter_map(with_parent).collect())
    }

    /// The successors of `identity` that were published here, each with its link if that was kept.
    ///
    /// If the file's own identity is on another branch, the first of that branch is among them, with
    /// whichever link parts the two sooner. Banks were told of its payments too.
    pub fn successors_of(
        &self,
        identity: Fingerprint,
        parents: &BTreeMap<Fingerprint, Fingerprint>,
    ) -> anyhow::Result<BTreeMap<Fingerprint, Option<Link>>> {
        let link_of = |it| anyhow::Ok(read_note(self.path(), it)?.and_then(|note| note.link));
        let mut successors = BTreeMap::new();
        for (child, _) in parents.iter().filter(|(_, parent)| **parent == identity) {
            successors.insert(*child, link_of(child)?);
        }
        if let Some((theirs, own)) = self.other_branch(identity, parents) {
            let links = link_of(&theirs[0])?.into_iter().chain(link_of(&own)?);
            let parting = |link: &Link| link.claims().lost_after().unwrap_or(link.claims().last);
            successors.insert(theirs[0], links.min_by_key(parting));
        }
        Ok(successors)
    }

    /// If the file's own identity is on another branch than `identity`: that branch from where they
    /// part, and the first on the branch of `identity`.
    fn other_branch(
        &self,
        identity: Fingerprint,
        parents: &BTreeMap<Fingerprint, Fingerprint>,
    ) -> Option<(Vec<Fingerprint>, Fingerprint)> {
        let line = |last| Vec::from_iter(ancestry(last, parents));
        let (mut own, mut theirs) = (line(identity), line(self.held?));
        (own.last() == theirs.last()).then_some(())?;
        while !own.is_empty() && own.last() == theirs.last() {
            own.pop();
            theirs.pop();
        }
        theirs.reverse();
        own.pop()
            .filter(|_| !theirs.is_empty())
            .map(|own| (theirs, own))
    }

    /// The certificates of that other branch, oldest first, if no command has seen any of them open.
    pub fn unfinished_branch(
        &self,
        identity: Fingerprint,
        parents: &BTreeMap<Fingerprint, Fingerprint>,
    ) -> anyhow::Result<Vec<Anchor>> {
        let Some((branch, _)) = self.other_branch(identity, parents) else {
            return Ok(Vec::new());
        };
        for one in &branch {
            if read_note(self.path(), one)?.is_none_or(|note| note.unreported.is_none()) {
                return Ok(Vec::new());
            }
        }
        let earlier = branch[1..].iter().map(|child| self.before(child));
        let files = earlier.chain([self.path().into()]);
        files.map(|path| folder::anchor_in(&path)).collect()
    }

    /// Notes that the operator has been told all that this command's recovery did.
    pub fn mark_reported(&self) -> anyhow::Result<()> {
        for identity in self.line.lock().iter().map(Anchor::fingerprint) {
            if let Some(mut note) = read_note(self.path(), &identity)?
                && note.unreported.take().is_some()
            {
                note.opening = None;
                keep_note(self.path(), &identity, &note)?;
            }
        }
        Ok(())
    }

    pub fn has_opening_of(&self, identity: &Fingerprint) -> bool {
        self.files_of_opening(identity)
            .is_ok_and(|it| !it.is_empty())
    }

    fn files_of_opening(&self, identity: &Fingerprint) -> std::io::Result<Vec<(String, u64)>> {
        let mut files = LocalDisk::new(&self.opening).list(LEDGER)?;
        let is_log =
            |name: &str| SegmentName::parse(name).is_some_and(|it| it.is_open_under(identity));
        let is_sealed =
            |name: &str| matches!(SegmentName::parse(name), Some(SegmentName::Sealed { .. }));
        let has_log = files.iter().any(|(name, _)| is_log(name));
        files.retain(|(name, _)| has_log && (is_sealed(name) || is_log(name)));
        files.sort_by_key(|(name, _)| is_log(name));
        Ok(files)
    }

    /// The files that were kept beside the certificate for `identity`, in parts that fit a call, its log
    /// last. There are none if they are another identity's.
    pub fn opening_of(&self, identity: &Fingerprint) -> std::io::Result<Vec<KeepFile>> {
        let folder = LocalDisk::new(&self.opening);
        let mut parts = Vec::new();
        for (name, length) in self.files_of_opening(identity)? {
            for offset in (0..length).step_by(CHUNK as usize) {
                parts.push(KeepFile {
                    bytes: folder.read(&name, offset..length.min(offset + CHUNK))?,
                    name: name.clone(),
                    offset,
                    is_last: offset + CHUNK >= length,
                });
            }
        }
        Ok(parts)
    }

    /// Keeps beside the certificate what it needs to open an earlier backup, from one of `replicas`.
    pub async fn keep_opening(
        &self,
        network: Arc<dyn Network>,
        replicas: &[Member],
    ) -> Result<(), Warning> {
        let (anchor, path) = (self.line.lock().last().cloned(), self.opening.clone());
        let (anchor, stop) = (anchor.expect("it is never empty"), Default::default());
        let copy = |replica: &Member| {
            let files = files_over(Connection::new(network.clone(), replica.clone()), &stop);
            // One that has gone dark since the opening must not hold up the others.
            let probe = files.clone();
            Box::pin(offload(move || probe.list_unsealed().map(|_| files)))
        };
        let mut answers = FuturesUnordered::from_iter(replicas.iter().map(copy));
        let mut failure = "no replica answered".to_owned();
        while let Some(answer) = answers.next().await {
            let Ok(files) = answer else { continue };
            // Release 0.3.0 made it readable by all.
            if let Err(error) =
                folder::create_private(&path).and_then(|()| folder::shut_others_out(&path))
            {
                failure = error.to_string();
                break;
            }
            let (anchor, folder) = (anchor.clone(), LocalDisk::new(&path));
            match offload(move || keep_opening(files, &anchor, &folder)).await {
                Ok(()) => {
                    stop.cancel();
                    return Ok(());
                }
                Err(error) => failure = error.to_string(),
            }
        }
        let message = format!(
            "the opening could not be kept in {}: {failure}. The new certificate opens no earlier \
             backup, so make one now",
            path.display()
        );
        Err(Warning::new(Code::NotArchived, message))
    }

    /// Refuses unless a file can be written beside this one. Leaves no trace.
    pub fn check_folder(&self) -> Result<(), Refusal> {
        files::check_writable(self.path()).map_err(|error| {
            let path = self.path().display();
            self.unsaveable(format!(
                "cannot write beside the certificate {path}: {error}"
            ))
        })
    }

    fn unsaveable(&self, why: impl std::fmt::Display) -> Refusal {
        let message = format!(
            "{why}. The new certificate could not have been saved, so the service was left alone; \
             make the folder writable, or run the command from a copy of it"
        );
        Refusal::new(Code::IoError, message)
    }

    fn now(&self) -> Option<Fingerprint> {
        self.read().ok().map(|now| now.fingerprint())
    }
}

impl AnchorFile for Published {
    fn read(&self) -> Result<Anchor, Refusal> {
        self.file.read()
    }

    fn check_replaceable(&self) -> Result<(), Refusal> {
        self.check_folder()?;
        match self.path().exists() {
            true => (self.file.check_replaceable()).map_err(|why| self.unsaveable(why)),
            false => Ok(()),
        }
    }

    fn replace(&self, parents: &[Fingerprint], successor: &Anchor) -> Result<(), Refusal> {
        let unsaved = |error| Refusal::new(Code::IoError, format!("{error:#}"));
        let save =
            |path: &Path, anchor: &Anchor| folder::replace(path, anchor.pem()).map_err(unsaved);
        let mut line = self.line.lock();
        let parent = line[line.len() - 1].clone();
        line.push(successor.clone());
        self.list(successor).map_err(unsaved)?;
        if self.is_drill {
            return save(self.path(), successor);
        }
        save(&self.before(&successor.fingerprint()), &parent)?;
        let Ok(replaced) = self.read() else {
            return save(self.path(), successor);
        };
        if replaced != parent && replaced != *successor {
            save(
                &replaced_beside(self.path(), &replaced.fingerprint()),
                &replaced,
            )?;
        }
        (self.file).replace(&[parents, self.held.as_slice()].concat(), successor)
    }
}

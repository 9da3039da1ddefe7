//! What a replica must remember besides its log: its vote, its fences, and whether its disk counts.
//!
//! A disk without this note, or with another replica's, counts for no identity. So an emptied or
//! copied directory needs no special handling. The note is never taken for missing when it is there:
//! - it is stored twice, so damage to one place loses nothing;
//! - with both copies damaged it is set aside, and an alarm says what was forgotten;
//! - one that cannot be read just now, or is sound but not understood, stops the start.

mod format;
mod v2;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::ArcSwap;
use kedge_protocol::Refusal;
use kedge_protocol::Successor;
use kedge_rules::clearance::Candidacy;
use kedge_rules::discard::Loss;
use kedge_rules::fence::{Ballot, Fence};
use kedge_store::{Disk, SET_ASIDE, read_doubled_note, write_doubled_note};
use kedge_trust::{Anchor, Code, Fingerprint, Lineage};
use parking_lot::Mutex;

use super::StoredPeers;

const FILE: &str = "standing";

#[derive(Debug, Clone, PartialEq)]
pub struct DurableState {
    /// The key of the replica whose disk this is.
    owner: Fingerprint,
    /// The identities of whose logs this disk holds everything that its replica acknowledged.
    pub counts_for: BTreeSet<Fingerprint>,
    pub vote: Option<(Fingerprint, Candidacy)>,
    pub fences: BTreeMap<Fingerprint, Fence<Successor>>,
    /// The newest identity that the replica saw open.
    pub opened: Option<Fingerprint>,
    /// That identity's ancestors. Being here is a fence for good, and replaces the one in `fences`.
    pub retired: BTreeSet<Fingerprint>,
    pub peers: Option<StoredPeers>,
    /// The run that left a token with the leader as it stopped.
    pub planned_stop: Option<u64>,
    /// A loss under this identity, which only a recovery gets past.
    pub loss: Option<(Fingerprint, Loss)>,
    /// Only earlier releases wrote or read this.
    pub checked: BTreeMap<Fingerprint, Ballot>,
    /// The last steps that lead to an identity, as they stood when it began.
    pub lineages: BTreeMap<Fingerprint, Lineage>,
}

impl DurableState {
    fn empty(owner: Fingerprint) -> Self {
        let (counts_for, vote, fences, opened, retired) = Default::default();
        Self {
            owner,
            counts_for,
            vote,
            fences,
            opened,
            retired,
            peers: None,
            planned_stop: None,
            loss: None,
            checked: BTreeMap::new(),
            lineages: BTreeMap::new(),
        }
    }

    /// Keeps `lineage`, with whatever else is known for its identity.
    pub fn note_lineage(&mut self, mut lineage: Lineage) {
        let Ok(anchor) = Anchor::from_pem(lineage.certificate.as_bytes()) else {
            return;
        };
        if let Some(mut known) = self.lineages.remove(&anchor.fingerprint()) {
            if known.links.len() > lineage.links.len() {
                std::mem::swap(&mut known, &mut lineage);
            }
            lineage.supplement(&known);
        }
        self.lineages.insert(anchor.fingerprint(), lineage);
    }

    /// Where the service has gone from `identity`, if it has gone on without the replica `own`.
    /// One that goes with it says nothing until it has the new anchor.
    pub fn onward(&self, identity: &Fingerprint, own: &Fingerprint) -> Option<&Lineage> {
        let leads_away = |lineage: &&Lineage| {
            lineage.is_vouched_for()
                && descends(lineage, identity)
                && (lineage.rosters.last()).is_some_and(|last| !last.statement.keys().contains(own))
        };
        let epoch = |lineage: &&Lineage| lineage.links.last().map(|link| link.claims().epoch);
        self.lineages.values().filter(leads_away).max_by_key(epoch)
    }

    pub fn loss(&self, identity: &Fingerprint) -> Option<&Loss> {
        let (under, loss) = self.loss.as_ref()?;
        (under == identity).then_some(loss)
    }

    pub fn is_fenced(&self, identity: &Fingerprint) -> bool {
        self.fences.contains_key(identity) || self.retired.contains(identity)
    }

    /// Refuses an identity that a later one is known to have replaced.
    pub fn check_current(&self, identity: &Fingerprint) -> Result<(), Refusal> {
        match self.opened.filter(|_| self.retired.contains(identity)) {
            Some(newest) => Err(stale(identity, &newest)),
            None => Ok(()),
        }
    }

    /// Notes that `identity`, which descends from `ancestors`, has opened and that this disk counts.
    pub fn open(
        &mut self,
        identity: Fingerprint,
        ancestors: impl IntoIterator<Item = Fingerprint>,
    ) {
        self.retired.extend(ancestors);
        (self.opened, self.planned_stop) = (Some(identity), None);
        self.loss.take_if(|(under, _)| *under != identity);
        self.counts_for.insert(identity);
        self.counts_for
            .retain(|earlier| !self.retired.contains(earlier));
        self.fences
            .retain(|earlier, _| !self.retired.contains(earlier));
        self.checked
            .retain(|under, _| self.fences.contains_key(under));
        self.lineages
            .retain(|of, lineage| *of == identity || descends(lineage, &identity));
    }
}

pub fn descends(lineage: &Lineage, from: &Fingerprint) -> bool {
    (lineage.links.iter()).any(|link| link.claims().previous.fingerprint() == *from)
}

pub fn stale(supplied: &Fingerprint, found: &Fingerprint) -> Refusal {
    let message = format!(
        "the certificate supplied is identity {supplied}, but identity {found} has opened and is not \
         its ancestor; going on would drop payments, so supply the newest certificate"
    );
    Refusal::new(Code::StaleIdentity, message)
}

fn not_understood(why: String) -> Refusal {
    let message = format!(
        "{FILE} in the data directory is intact, but this release cannot read it: {why}. It holds \
         this replica's vote and fences, so leave it, and start the release that wrote it"
    );
    Refusal::new(Code::StorageFailed, message)
}

/// The note on disk, and a copy in memory that is never ahead of it.
pub struct DurableStateFile {
    disk: Arc<dyn Disk>,
    current: ArcSwap<DurableState>,
    writing: Mutex<()>,
    /// What the operator must hear of, if the note was found damaged.
    pub damage: Option<String>,
}

impl DurableStateFile {
    pub fn read(disk: Arc<dyn Disk>, owner: Fingerprint) -> Result<Self, Refusal> {
        let (body, damage) = match read_doubled_note(&*disk, FILE) {
            Err(error @ kedge_store::Error::Damaged { .. }) => {
                let kept = format!("{SET_ASIDE}/{FILE}");
                disk.rename(FILE, &kept)?;
                let damage = format!(
                    "{error}. It is kept as {kept}. This disk has forgotten its vote and its fences, \
                     so it does not count until it has caught up"
                );
                (None, Some(damage))
            }
            read => (read?, None),
        };
        let stored = body.map(|body| format::decode(&body)).transpose();
        let durable_state = match stored.map_err(not_understood)? {
            Some(own) if own.owner == owner => own,
            Some(copied) => DurableState {
                owner,
                counts_for: BTreeSet::new(),
                vote: None,
                planned_stop: None,
                loss: None,
                ..copied
            },
            None => DurableState::empty(owner),
        };
        Ok(Self {
            disk,
            current: ArcSwap::from_pointee(durable_state),
            writing: Mutex::new(()),
            damage,
        })
    }

    pub fn get(&self) -> Arc<DurableState> {
        self.current.load_full()
    }

    /// Removes the disk's half-written files. A recovery may record a successor at any moment, so
    /// this waits for a note that is being written. Blocks.
    pub fn remove_partial_files(&self) -> Result<(), Refusal> {
        let _no_note_in_flight = self.writing.lock();
        Ok(kedge_store::remove_partial_files(&*self.disk)?)
    }

    /// Changes the note durably. Blocks.
    pub fn update<T>(&self, change: impl FnOnce(&mut DurableState) -> T) -> Result<T, Refusal> {
        let _one_at_a_time = self.writing.lock();
        let mut durable_state = DurableState::clone(&self.get());
        let result = change(&mut durable_state);
        if durable_state != *self.get() {
            write_doubled_note(&*self.disk, FILE, &format::encode(&durable_state))?;
            self.current.store(Arc::new(durable_state));
        }
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use kedge_books::Member;
    use kedge_store::{LocalDisk, ReplicaId};
    use kedge_trust::Term;

    use super::*;

    const GOLDEN: &[u8] = include_bytes!("../../tests/golden/v1/standing");
    const GOLDEN_2: &[u8] = include_bytes!("../../tests/golden/v2/standing");
    const OWNER: Fingerprint = Fingerprint([1; 32]);
    const PARENT: Fingerprint = Fingerprint([2; 32]);
    const IDENTITY: Fingerprint = Fingerprint([3; 32]);

    fn fill(durable_state: &mut DurableState) {
        durable_state.open(IDENTITY, [PARENT]);
        durable_state.vote = Some((
            IDENTITY,
            Candidacy {
                term: Term(7),
                replica: ReplicaId(9),
            },
        ));
        let replica = Member {
            name: "replica1".into(),
            url: "https://one.example:7100".into(),
            key: OWNER,
        };
        let successor = Successor {
            certificate: "a certificate".into(),
            replicas: vec![replica],
            lineage: None,
            grounds: None,
        };
        let fence = durable_state.fences.entry(IDENTITY).or_default();
        fence
            .record(
                Ballot {
                    round: 2,
                    attempt: 300,
                },
                successor,
            )
            .unwrap();
    }

    fn read(bytes: &[u8], owner: Fingerprint) -> Arc<DurableState> {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(FILE), bytes).unwrap();
        DurableStateFile::read(Arc::new(LocalDisk::new(folder.path())), owner)
            .unwrap()
            .get()
    }

    /// The file as it is written today, and what it says.
    fn written() -> (Vec<u8>, Arc<DurableState>) {
        let folder = tempfile::tempdir().unwrap();
        let file = DurableStateFile::read(Arc::new(LocalDisk::new(folder.path())), OWNER).unwrap();
        file.update(fill).unwrap();
        (std::fs::read(folder.path().join(FILE)).unwrap(), file.get())
    }

    #[test]
    fn the_golden_notes_of_both_versions_open_whole() {
        let (bytes, state) = written();
        for note in [GOLDEN, GOLDEN_2, &bytes] {
            assert_eq!(read(note, OWNER), state);
        }
    }

    /// Release 0.2.0 wrote the first, in the midst of a recovery. The second has every field filled.
    #[test]
    fn every_field_is_written_back_as_it_was_read() {
        let json = |body: &[u8]| {
            let (_tag, json) = std::str::from_utf8(body).unwrap().split_once('\n').unwrap();
            serde_json::from_str::<serde_json::Value>(json).unwrap()
        };
        let rewritten = |body: &[u8]| json(&format::encode(&format::decode(body).unwrap()));
        let folder = LocalDisk::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/v2"));
        let body = |name| read_doubled_note(&folder, name).unwrap().unwrap();

        let (released, full) = (body("standing-of-0.2.0"), body("standing-in-full"));
        assert_eq!(rewritten(&full), json(&full));
        let added = [r#""opened":[],"#, r#""plans":[],"#, r#""policies":[],"#];
        let without = |text: String, field| text.replace(field, "");
        let again = (added.into_iter()).fold(rewritten(&released).to_string(), without);
        assert_eq!(again, json(&released).to_string());
    }

    #[test]
    fn damage_to_any_one_byte_loses_nothing() {
        let (bytes, state) = written();
        for at in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[at] ^= 0x10;
            assert_eq!(read(&damaged, OWNER), state, "byte {at}");
        }
    }

    #[test]
    fn a_sound_note_that_is_not_understood_stops_the_start_and_is_left_alone() {
        let newer = String::from_utf8(format::encode(&written().1)).unwrap();
        for body in [&newer.replacen('{', "{\"later\":1,", 1), "something else"] {
            let folder = tempfile::tempdir().unwrap();
            let disk = Arc::new(LocalDisk::new(folder.path()));
            write_doubled_note(&*disk, FILE, body.as_bytes()).unwrap();
            let refusal = DurableStateFile::read(disk.clone(), OWNER).err().unwrap();
            assert!(refusal.is(Code::StorageFailed), "{refusal}");
            assert_eq!(read_doubled_note(&*disk, FILE).unwrap().unwrap(), body);
        }
    }

    #[test]
    fn a_copy_of_another_replicas_disk_keeps_its_fences_but_does_not_count() {
        let copied = read(GOLDEN, Fingerprint([8; 32]));
        assert!(copied.counts_for.is_empty() && copied.vote.is_none());
        assert!(copied.is_fenced(&IDENTITY) && copied.is_fenced(&PARENT));
    }

    #[test]
    fn a_note_with_no_sound_copy_is_kept_and_reported_and_its_disk_does_not_count() {
        let folder = tempfile::tempdir().unwrap();
        let damaged = &GOLDEN[..GOLDEN.len() - 1];
        std::fs::write(folder.path().join(FILE), damaged).unwrap();
        let file = DurableStateFile::read(Arc::new(LocalDisk::new(folder.path())), OWNER).unwrap();
        assert!(file.get().counts_for.is_empty());
        assert!(file.damage.unwrap().contains("fences"));
        let kept = folder.path().join(SET_ASIDE).join(FILE);
        assert_eq!(std::fs::read(kept).unwrap(), damaged);
    }
}

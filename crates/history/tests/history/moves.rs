//! After a recovery, the note of a move ends only if the service has reopened on the old place.

use std::sync::Arc;

use kedge_history::Peer;
use kedge_store::{Archive, FileSource, Move, Moved, UNSEALED};
use kedge_trust::Epoch;

use crate::archive::{mark, marker_of};
use crate::fixture::{LEDGER, Probe};
use crate::rig::Rig;

/// A place that the service left in the epoch before this one, and a replica that still has it.
fn survivor() -> (Arc<Probe>, Rig) {
    let old = LEDGER.disk(|_| true);
    mark(&old, 1, 0);
    let (marker, to) = (marker_of(&old).unwrap(), Probe::elsewhere().label());
    let note = Moved::from(marker, Epoch(1), to, Move::default());
    Moved::write(Some(&note), &Archive::on_disk(old.clone())).unwrap();
    let rig = Rig::new(&LEDGER.disk(|_| true), Some(&old), None);
    (old, rig)
}

/// A voter that has `archive`, and has yet to upload. With none it does not answer.
fn voter(id: u64, archive: Option<&Arc<Probe>>) -> Peer {
    let disk = LEDGER.disk(|_| true);
    let mut rig = Rig::of(id, &disk, LEDGER.history(&disk, archive), None);
    if archive.is_some() {
        rig.step_the_disks_worker();
    }
    rig.as_peer()
}

/// After a while beside `peers`: whether `old` has a run, and whether its note holds.
fn outcome(rig: &mut Rig, old: &Probe, peers: [Peer; 2]) -> (bool, bool) {
    (0..100).for_each(|_| rig.step(peers.to_vec()));
    let has_run = !old.list(UNSEALED).unwrap().is_empty();
    (has_run, Moved::read(old).unwrap().is_some())
}

#[test]
fn a_survivor_uploads_only_once_it_has_heard_its_peers_and_renewed_the_note() {
    let (old, mut rig) = survivor();
    let silent = [voter(1, None), voter(2, None)];
    assert_eq!(outcome(&mut rig, &old, silent), (false, true));
    let moved = [voter(1, Some(&Probe::elsewhere())), voter(2, None)];
    assert_eq!(outcome(&mut rig, &old, moved), (true, true));
}

#[test]
fn a_majority_on_the_old_place_ends_the_note_until_a_voter_is_heard_to_be_elsewhere() {
    let (old, mut rig) = survivor();
    let majority = [voter(1, Some(&old)), voter(2, None)];
    assert_eq!(outcome(&mut rig, &old, majority), (true, false));
    let all = [voter(1, Some(&old)), voter(2, Some(&Probe::elsewhere()))];
    assert_eq!(outcome(&mut rig, &old, all), (true, true));
}

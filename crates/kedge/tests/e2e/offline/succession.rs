//! The step from a restored ledger into the next epoch, as each replica of a recovery takes it.

use std::fs;
use std::sync::Arc;

use kedge_books::Signer;
use kedge_restore::{Finished, FirstSegment, Options, Restored, Sources, own_log, restore};
use kedge_store::{FileSource, LocalDisk, Membership, Tail};
use kedge_trust::{Completeness, Endorsement, Link, ServiceKey};

use super::history::History;
use crate::harness::kedge;

fn restored(history: &History) -> (Restored, Tail) {
    let (disk, anchor) = (history.disk(), history.anchor());
    let tail = own_log(&disk, &anchor).unwrap();
    let restored = restore(
        &Sources::one(Arc::new(disk)),
        &anchor,
        &tail,
        &Options::default(),
    );
    (restored.unwrap(), tail)
}

fn finished(history: &History) -> Finished {
    let (restored, tail) = restored(history);
    restored.finish(&tail).unwrap()
}

fn mint(finished: &mut Finished) -> (Signer, FirstSegment) {
    let (ledger, epoch) = (finished.head().ledger, finished.head().epoch.next());
    let signer = Signer {
        key: Arc::new(ServiceKey::generate()),
        ledger,
        epoch,
    };
    let completeness = Completeness::Quorum { disks: 1, of: 1 };
    let opening = finished.succeed(&signer, completeness, Membership::default(), Vec::new());
    (signer, opening.unwrap())
}

#[test]
fn an_empty_disk_that_kept_and_installed_can_be_recovered_alone() {
    let history = History::small();
    history.keep_only_snapshot(2);
    let (fresh, before) = (LocalDisk::new(history.path("fresh")), history.contents());
    let (restored, tail) = restored(&history);
    restored.keep(&fresh, &[]).unwrap();
    let mut finished = restored.finish(&tail).unwrap();
    let (signer, opening) = mint(&mut finished);
    let successor = signer.key.anchor(signer.ledger, signer.epoch);
    finished.install(&fresh, &successor, &opening).unwrap();
    assert!(history.contents() == before);

    let certificate = history.path("successor.pem");
    fs::write(&certificate, successor.pem()).unwrap();
    let report = kedge("rehearse")
        .with("--data", fresh.path(""))
        .with("--identity", certificate)
        .ok();
    assert_eq!(report["seqno"], opening.tail().last_seqno().0);
    assert_eq!(
        (&report["epoch"], &report["segments_executed"]),
        (&7.into(), &0.into())
    );
}

#[test]
fn an_opening_that_endorses_another_ledger_end_or_is_another_keys_writes_nothing() {
    let history = History::small();
    let fresh = LocalDisk::new(history.path("fresh"));
    let (signer, sound) = mint(&mut finished(&history));
    let successor = signer.key.anchor(signer.ledger, signer.epoch);

    let mut misplaced = sound.clone();
    let claims = *sound.head.link.as_ref().unwrap().claims();
    misplaced.head.link = Some(Link::sign(
        &Endorsement {
            last: claims.last.next(),
            ..claims
        },
        &signer.key,
    ));
    let (_, rival) = mint(&mut finished(&history));
    let spliced = FirstSegment {
        head: sound.head,
        entries: rival.entries.clone(),
    };
    for opening in [misplaced, rival, spliced] {
        let refusal = finished(&history)
            .install(&fresh, &successor, &opening)
            .err();
        assert_eq!(
            refusal.map(|error| error.code().name()),
            Some("opening_invalid")
        );
    }
    assert!(fresh.list("ledger").unwrap().is_empty());
}

//! The last rotation of slices gives the state, and whoever goes on from it seals the same bytes.

use bytes::Bytes;
use kedge_books::{Change, Delta, Request, State};
use kedge_store::{Cut, Extent, Image, Ranges, Result, Sealed, Sealer, SegmentName};
use kedge_trust::{
    Completeness, Endorsement, Epoch, Format, Hash, Link, ProvenEvidence, Roster, Seqno,
    ServiceKey, Signed,
};

use crate::fixture::{Ledger, anchor, members, signer};

const CHUNK: usize = 16_384;

/// A ledger with every cut that it has made.
struct History {
    ledger: Ledger,
    sealer: Sealer,
    followed: usize,
    cuts: Vec<Point>,
}

struct Point {
    cut: Cut,
    file: Bytes,
    state: State,
    evidence: ProvenEvidence,
    /// How many entries lie before it.
    entries: usize,
}

impl History {
    fn new(format: Format, accounts: usize, snapshot_every: u64) -> Self {
        let ledger = Ledger::in_format(format, 1, accounts, snapshot_every);
        Self {
            sealer: Sealer::new(State::empty(), ledger.head(), None, None),
            ledger,
            followed: 0,
            cuts: Vec::new(),
        }
    }

    fn fill(&mut self, segments: usize) {
        for _ in 0..segments {
            self.ledger.fill_segment(10);
            self.follow();
        }
    }

    /// Records what a recovery does, and ends the segment.
    fn recover(&mut self) {
        let state = self.sealer.state();
        let epoch = Epoch(state.links().len() as u64 + 1);
        let key = ServiceKey::from_seed(Hash::sha256(&epoch.0.to_be_bytes()).0);
        let claims = Endorsement {
            ledger: signer().ledger,
            epoch,
            previous: key.public(),
            first: Seqno(1),
            last: state.seqno(),
            root: state.frontier().root(),
            previous_link: None,
            completeness: Completeness::Quorum { disks: 7, of: 7 },
            operators_replaced: false,
        };
        let (before, replicas) = (
            state.directory().lineage().last_roster(),
            members(7).members,
        );
        let identity = key.public().fingerprint();
        let roster = Roster::after(
            before,
            claims.ledger,
            identity,
            replicas.values().map(Into::into).collect(),
        );
        self.ledger.execute(&[
            Request::Endorsement(Link::sign(&claims, &key)),
            Request::Changes(vec![Change::Roster(Box::new(Signed::new(roster)))]),
        ]);
        self.fill(1);
    }

    fn follow(&mut self) {
        while let Some((entry, committed)) = self.ledger.steps.get(self.followed) {
            self.followed += 1;
            if let Some(cut) = self.sealer.feed(entry, committed.as_ref()) {
                let receipt = self.ledger.record(cut.evidence);
                self.cuts.push(Point {
                    file: cut.bytes(),
                    state: self.sealer.state().clone(),
                    evidence: receipt.verify(&anchor(), None).unwrap().evidence().unwrap(),
                    entries: self.followed,
                    cut,
                });
            }
        }
    }

    fn read(&self, extent: &Extent) -> Bytes {
        let point = self.cuts.iter().find(|it| it.cut.name() == extent.name);
        let file = &point.unwrap().file;
        file.slice(extent.bytes.start as usize..extent.bytes.end as usize)
    }

    /// The state at a cut from its manifest, and the reads of each round.
    fn image(&self, at: usize, older: Option<usize>) -> Option<(Result<State>, Vec<Vec<Extent>>)> {
        let point = &self.cuts[at];
        let older = older.map(|older| &self.cuts[older].state);
        let known = older.map_or((Default::default(), 0), |it| (it.seqno(), it.full_chunks()));
        let (mut image, mut rounds) = (
            Image::new(point.cut.manifest()?, known.0, known.1)?,
            Vec::new(),
        );
        while let wanted = image.wanted()
            && !wanted.is_empty()
        {
            for extent in &wanted {
                image.add(extent.decode(self.read(extent)).unwrap());
            }
            rounds.push(wanted);
        }
        let end = point.state.frontier().clone();
        Some((
            image.finish((older.cloned(), None), end, &point.evidence),
            rounds,
        ))
    }

    /// The bytes that these segments give to terms, and to slices and manifests less the tree's hashes,
    /// and to entries.
    fn bytes(&self, from: usize) -> [u64; 3] {
        self.cuts[from..].iter().fold([0; 3], |sum, point| {
            let sealed = Sealed::parse(&point.cut.name().to_string(), &point.file).unwrap();
            let (at, ranges) = (
                sealed.summary().offsets,
                point.cut.manifest().unwrap().ranges(),
            );
            let repeated = ranges.map_or(0, |Ranges { start, ranges }| {
                let hashes = ranges.iter().map(|range| range.hashes().len());
                start.hashes().len() + hashes.sum::<usize>()
            });
            assert!(repeated < 120, "a manifest repeats {repeated} hashes");
            [
                sum[0] + at.slice - at.terms,
                sum[1] + at.delta - at.slice + at.summary - at.manifest - 32 * repeated as u64,
                sum[2] + at.index - at.entries,
            ]
        })
    }
}

#[test]
fn the_last_rotation_gives_the_state_at_every_cut_as_accounts_open() {
    for format in [Format::V2, Format::V3] {
        let mut history = History::new(format, 100, 30);
        for count in [2, CHUNK, 10, CHUNK - 200, 88, 2, 2 * CHUNK] {
            history.fill(7);
            history.ledger.open(count);
            history.follow();
        }
        history.fill(5);
        for at in 0..history.cuts.len() {
            for older in [None, Some(0), Some(at / 2), Some(at.max(1) - 1), Some(at)] {
                let (state, _) = history.image(at, older).unwrap();
                state.unwrap_or_else(|error| panic!("cut {at} from {older:?}: {error}"));
            }
        }
    }
}

#[test]
fn tiny_segments_keep_the_rotation_short_and_two_rounds_of_reads_find_it() {
    for format in [Format::V2, Format::V3] {
        let mut history = History::new(format, 3 * CHUNK + 100, 10);
        history.fill(900);
        for at in (0..900).step_by(37) {
            let (state, rounds) = history.image(at, None).unwrap();
            state.unwrap();
            let reads: usize = rounds.iter().map(Vec::len).sum();
            assert!(rounds.len() <= 2 && reads <= 350, "{reads} at cut {at}");
        }
        assert_eq!(history.image(899, None).unwrap().1.len(), 2);
        let [terms, ..] = history.bytes(1);
        assert_eq!(terms, 899 * 16, "full terms are stored once");
    }
}

#[test]
fn slices_take_about_a_fiftieth_of_the_entries() {
    for format in [Format::V2, Format::V3] {
        let mut history = History::new(format, 2 * CHUNK, 2000);
        for _ in 0..60 {
            history.ledger.fill_segment(500);
            history.follow();
        }
        let [_, slices, entries] = history.bytes(1);
        assert!(
            (15..30).contains(&(slices * 1000 / entries)),
            "{slices} of {entries}"
        );
    }
}

#[test]
fn what_an_older_state_still_holds_is_not_read() {
    for format in [Format::V2, Format::V3] {
        let mut history = History::new(format, 2 * CHUNK, 10);
        history.fill(40);
        let first = history.cuts[0].cut.name();
        let (_, rounds) = history.image(39, Some(36)).unwrap();
        assert_eq!(rounds.concat().len(), 3);
        let (_, rounds) = history.image(39, Some(0)).unwrap();
        assert!(rounds.concat().iter().all(|extent| extent.name != first));
    }
}

#[test]
fn the_first_rotation_after_an_upgrade_takes_in_the_terms_that_were_full() {
    for format in [Format::V2, Format::V3] {
        let mut history = History::new(Format::V1, 2 * CHUNK + 50, 10);
        history.fill(3);
        history
            .ledger
            .execute(&[Request::Upgrade(format, Vec::new())]);
        history.follow();
        history.fill(300);
        let formats = [3, 4].map(|at| history.cuts[at].cut.segment().head().format);
        assert_eq!(formats, [Format::V1, format]);
        assert!(history.image(5, None).is_none());
        history.image(5, Some(3)).unwrap().0.unwrap();
        for older in [None, Some(0)] {
            let (state, rounds) = history.image(303, older).unwrap();
            state.unwrap();
            let upgrade = history.cuts[3].state.seqno();
            assert!(rounds.concat().iter().all(|it| it.name.first() > upgrade));
        }
    }
}

#[test]
fn format_3_stores_the_terms_of_format_2_again_packed_and_then_reads_only_those() {
    let mut history = History::new(Format::V2, 2 * CHUNK + 50, 10);
    history.fill(3);
    history
        .ledger
        .execute(&[Request::Upgrade(Format::NEWEST, Vec::new())]);
    history.follow();
    history.fill(500);
    for at in (0..504).step_by(11) {
        history.image(at, None).unwrap().0.unwrap();
    }
    let ([all, ..], [packed, ..]) = (history.bytes(0), history.bytes(3));
    assert!(3 * packed < all - packed, "{packed} of {all}");
    let (_, rounds) = history.image(503, None).unwrap();
    let upgrade = history.cuts[2].state.seqno();
    assert!(rounds.concat().iter().all(|it| it.name.first() > upgrade));
}

#[test]
fn a_replica_restored_at_any_cut_seals_the_same_bytes_as_its_peers() {
    for format in [Format::V2, Format::V3] {
        let mut history = History::new(format, CHUNK + 10, 10);
        history.fill(140);
        for (at, point) in history.cuts.iter().enumerate().step_by(21) {
            let sealed = Sealed::parse(&point.cut.name().to_string(), &point.file).unwrap();
            let manifest = sealed.split(&point.file).unwrap().manifest.unwrap();
            assert!(manifest.is_in(&point.evidence));
            let lengths = history.cuts[..=at].iter().map(|it| it.file.len() as u64);
            assert_eq!(manifest.ledger_bytes(), lengths.sum::<u64>());

            let state = history.image(at, None).unwrap().0.unwrap();
            let head = point.cut.next_head().unwrap().clone();
            let mut sealer = Sealer::new(state, head, Some(manifest), None);
            let steps = history.ledger.steps[point.entries..].iter();
            let cuts =
                steps.filter_map(|(entry, committed)| sealer.feed(entry, committed.as_ref()));
            let files = history.cuts[at + 1..].iter().map(|it| it.file.clone());
            assert!(cuts.map(|cut| cut.bytes()).eq(files), "from cut {at}");
        }
    }
}

#[test]
fn a_damaged_or_misplaced_read_is_refused_so_that_another_copy_can_be_tried() {
    for format in [Format::V2, Format::V3] {
        let mut history = History::new(format, CHUNK + 10, 10);
        history.fill(200);
        let extents = history.image(199, None).unwrap().1.concat();
        for (extent, other) in extents.iter().zip(&extents[1..]) {
            let mut bytes = history.read(extent).to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            assert!(extent.decode(bytes.into()).is_err());
            assert!(extent.decode(history.read(other)).is_err());
        }
    }
}

#[test]
fn an_image_that_lacks_any_read_releases_no_state() {
    for format in [Format::V2, Format::V3] {
        let mut history = History::new(format, CHUNK + 10, 10);
        history.fill(12);
        let point = &history.cuts[11];
        let extents = history.image(11, None).unwrap().1.concat();
        for lacking in 0..extents.len() {
            let mut image =
                Image::new(point.cut.manifest().unwrap(), Default::default(), 0).unwrap();
            for (_, extent) in extents.iter().enumerate().filter(|(n, _)| *n != lacking) {
                image.add(extent.decode(history.read(extent)).unwrap());
            }
            let end = point.state.frontier().clone();
            assert!(
                image.finish((None, None), end, &point.evidence).is_err(),
                "{lacking}"
            );
        }
    }
}

#[test]
fn pointers_lead_to_any_segment_in_a_logarithmic_number_of_hops() {
    for format in [Format::V2, Format::V3] {
        let mut history = History::new(format, 10, 10);
        history.fill(500);
        let head_of = |name: &SegmentName| {
            let point = history.cuts.iter().find(|it| it.cut.name() == *name);
            point.unwrap().cut.segment().head()
        };
        for wanted in history.cuts.iter().map(|point| point.cut.name()) {
            let (mut head, mut hops) = (history.sealer.open_part().head(), 0);
            while head.first() != wanted.first() {
                let mut pointers = head.earlier.iter();
                head = head_of(pointers.find(|it| it.first() >= wanted.first()).unwrap());
                hops += 1;
            }
            assert!(hops <= 13, "{hops} hops to {wanted}");
        }
    }
}

#[test]
fn a_thousand_recoveries_take_space_in_proportion_to_their_number() {
    let mut history = History::new(Format::V3, 10, 10);
    (0..1000).for_each(|_| history.recover());
    let bytes = |cuts: &[Point]| cuts.iter().map(|it| it.file.len()).sum::<usize>();
    let (early, late) = (
        bytes(&history.cuts[100..300]),
        bytes(&history.cuts[800..1000]),
    );
    println!("200 recoveries take {early} bytes early on, and {late} at the end");
    assert!(late < 2 * early);
    let at = history.cuts.len() - 1;
    let mut last = history.image(at, None).unwrap().0.unwrap();
    let counts = (
        last.links().len(),
        last.directory().lineage().rosters().len(),
    );
    assert_eq!(counts, (1000, 1000));
    let earlier = history.cuts[at - 1].state.outline().pieces;
    let changed = last
        .outline()
        .pieces
        .into_iter()
        .filter(|it| !earlier.contains(it));
    assert!(
        changed.map(|piece| piece.size).sum::<u32>() < 300_000,
        "what a snapshot adds"
    );
}

#[test]
fn the_lineage_comes_whole_through_the_upgrade_to_format_3_by_any_way() {
    let mut history = History::new(Format::V2, CHUNK + 10, 10);
    (0..40).for_each(|_| history.recover());
    let links = history.sealer.state().links().to_vec();
    history
        .ledger
        .execute(&[Request::Upgrade(Format::NEWEST, links)]);
    history.follow();
    (0..40).for_each(|_| history.recover());
    history.fill(20);
    for at in 30..history.cuts.len() {
        for older in [None, Some(0), Some(29), Some(at - 1)] {
            let state = history.image(at, older).unwrap().0.unwrap();
            assert_eq!(state.directory(), history.cuts[at].state.directory());
        }
    }
    let (last, mut state) = (history.cuts.last().unwrap(), State::empty());
    let deltas = history
        .cuts
        .iter()
        .map(|it| Delta::decode(it.cut.delta().clone()).unwrap());
    (state.apply_all(&Vec::from_iter(deltas), last.state.frontier().clone())).unwrap();
    state.check(&last.evidence).unwrap();
    let extents = last.cut.manifest().unwrap().links_extents();
    let read = |extent: &Extent| extent.decode(history.read(extent)).unwrap().links();
    let stored = Vec::from_iter(extents.iter().flat_map(read));
    assert!(state.links().iter().all(|link| stored.contains(link)));
}

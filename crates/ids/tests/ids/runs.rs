//! The upkeep, on disks in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kedge_books::IdRunRoot;
use kedge_ids::{Files, Shelf, Upkeep};
use kedge_store::ids::{IDS, SealedIds};
use kedge_store::{Disk, FileSource, LEDGER, LocalDisk, MemoryDisk, write_atomic};
use kedge_trust::{Hash, Seqno, Time};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::lists::{fingerprint, seal};

struct Node {
    files: Files,
    shelf: Arc<Shelf>,
    upkeep: Upkeep,
    sealed: SealedIds,
    now: Duration,
}

impl Node {
    fn on(disk: Arc<dyn Disk>, secret: u8, sealed: SealedIds) -> Self {
        let shelf = Arc::<Shelf>::default();
        Self {
            files: Files {
                disk,
                others: Vec::new(),
            },
            upkeep: Upkeep::new(shelf.clone(), &[secret; 32]),
            now: Duration::ZERO,
            shelf,
            sealed,
        }
    }

    fn after(lists: u64, each: u64, date: impl Fn(u64) -> Option<u64>) -> Self {
        let mut node = Self::on(Arc::new(MemoryDisk::new(0)), 1, SealedIds::default());
        for list in 0..lists {
            seal(&*node.files.disk, &mut node.sealed, each, date(list));
            node.settle();
        }
        node
    }

    fn restarted(&self) -> Self {
        Self::on(self.files.disk.clone(), 1, self.sealed.clone())
    }

    /// A node with an empty disk, whose ledger records the roots of this one's runs.
    fn newcomer(&self) -> Self {
        let mut node = Self::on(Arc::new(MemoryDisk::new(0)), 2, self.sealed.clone());
        for (name, file) in self
            .folder(IDS)
            .into_iter()
            .filter(|it| it.0.ends_with(".run"))
        {
            let root = Hash(blake3::hash(&file[..file.len() - 32]).into());
            let (last, level) = (name[4..14].parse().unwrap(), name[15..16].parse().unwrap());
            node.sealed.vouch(IdRunRoot { level, last, root });
        }
        node.files.others.push(self.files.disk.clone());
        node
    }

    fn step(&mut self) -> bool {
        self.now += Duration::from_secs(24 * 3600);
        self.upkeep.step(&self.files, &self.sealed, self.now)
    }

    fn settle(&mut self) {
        assert!((0..10_000).any(|_| !self.step()), "the upkeep never rests");
    }

    /// Whether the id of that transaction is found. `None` if the node cannot tell.
    fn finds(&self, seqno: u64, date: Option<u64>) -> Option<bool> {
        let (cover, date) = (self.shelf.cover(&self.sealed), date.map(Time::from_millis));
        let found = cover.matches(&self.files, fingerprint(seqno), date).ok()?;
        assert!(found.iter().all(|found| *found == Seqno(seqno)));
        Some(!found.is_empty())
    }

    /// What it says of every so many of the ids that are used.
    fn answers(&self, every: usize) -> impl Iterator<Item = Option<bool>> {
        (1..=self.sealed.last.unwrap().so_far.count)
            .step_by(every)
            .map(|seqno| self.finds(seqno, None))
    }

    fn folder(&self, folder: &str) -> BTreeMap<String, Bytes> {
        read_folder(&*self.files.disk, folder)
    }

    fn lose(&self, folder: &str) {
        self.folder(folder)
            .keys()
            .for_each(|name| self.files.disk.remove(name).unwrap());
    }
}

fn read_folder(source: &dyn FileSource, folder: &str) -> BTreeMap<String, Bytes> {
    let read =
        |(name, length): (String, u64)| (name.clone(), source.read(&name, 0..length).unwrap());
    source.list(folder).unwrap().into_iter().map(read).collect()
}

#[test]
fn lists_merge_into_a_few_runs_which_outlive_their_segments_and_a_restart() {
    let node = Node::after(64 + 8 + 1, 100, |_| None);
    assert_eq!(node.folder(IDS).len(), 2 * 3);
    node.lose(LEDGER);
    for mut node in [node.restarted(), node.newcomer()] {
        node.settle();
        assert!(node.answers(1).all(|found| found == Some(true)));
        assert!((10_000..20_000).all(|unused| node.finds(unused, None) == Some(false)));
    }
}

#[test]
fn a_run_of_several_parts_finds_each_id_in_under_twelve_bytes() {
    let node = Node::after(8, 270_000, |_| None);
    let files = node.folder(IDS);
    assert_eq!(files.len(), 1 + 2);
    assert!(files.values().map(Bytes::len).sum::<usize>() < 12 * 8 * 270_000);
    assert!(node.answers(97).all(|found| found == Some(true)));
}

#[test]
fn a_single_list_may_need_several_parts() {
    let node = Node::after(1, 2_100_000, |_| None);
    assert_eq!(node.folder(IDS).len(), 1 + 2);
    assert!(node.answers(97).all(|found| found == Some(true)));
}

#[test]
fn no_harm_to_runs_makes_a_used_id_new_and_all_of_it_is_repaired() {
    let mut node = Node::after(64 + 8 + 2, 20, |_| None);
    let sound = node.folder(IDS);
    for seed in 0..60 {
        let mut rng = StdRng::seed_from_u64(seed);
        for (name, file) in &sound {
            let (mut file, at) = (file.to_vec(), rng.random_range(0..file.len()));
            match rng.random_range(0..12) {
                0 => file[at] ^= 1,
                1 => file[..at].fill(0),
                2 => file[at..].fill(0),
                3 => file.truncate(at),
                4 => file = sound.values().nth(at % sound.len()).unwrap().to_vec(),
                _ => {}
            }
            match rng.random_bool(0.1) {
                true => node.files.disk.remove(name).unwrap(),
                false => write_atomic(&*node.files.disk, name, &file).unwrap(),
            }
        }
        if seed % 2 == 0 {
            node = node.restarted();
        }
        while {
            assert!(
                node.answers(41).all(|found| found != Some(false)),
                "seed {seed}"
            );
            node.step()
        } {}
        assert!(
            node.answers(1).all(|found| found == Some(true)),
            "seed {seed}"
        );
        assert!(node.folder(IDS) == sound, "seed {seed}");
    }
}

#[test]
fn a_run_whose_hashes_agree_but_whose_root_the_ledger_lacks_is_not_believed() {
    let forger = Node::after(8, 4, |_| None);
    let mut node = forger.newcomer();
    let files = Vec::from_iter(
        forger
            .folder(IDS)
            .into_iter()
            .map(|(name, file)| (name, file.to_vec())),
    );
    let [(part_name, mut part), (header_name, mut header)] = files.try_into().unwrap();
    part[..64].fill(0);
    let hash_at = header.len() - 64;
    assert_ne!(
        header[hash_at..][..32],
        *blake3::hash(&part[..84]).as_bytes()
    );
    header[hash_at..][..32].copy_from_slice(blake3::hash(&part[..84]).as_bytes());
    write_atomic(&*forger.files.disk, &part_name, &part).unwrap();
    write_atomic(&*forger.files.disk, &header_name, &header).unwrap();
    node.settle();
    assert!(node.answers(1).all(|found| found == Some(true)));

    let mut misled = forger.newcomer();
    misled.settle();
    assert_eq!(
        misled.finds(1, None),
        Some(false),
        "only the root gives the forgery away"
    );
}

#[test]
fn recent_uuids_are_answered_before_any_large_filter_and_even_if_the_time_went_back() {
    const LEAP: u64 = 9_000_000;
    let old = Node::after(64, 10, |list| {
        Some(if list == 61 { LEAP } else { list * 1000 })
    });
    let mut node = old.newcomer();
    assert_eq!(node.finds(999, Some(LEAP + 1)), Some(false));
    assert_eq!(node.finds(999, None), Some(false));
    assert_eq!(node.finds(611, Some(LEAP)), None);
    while node.finds(611, Some(LEAP)).is_none() {
        assert!(node.step());
    }
    assert_eq!(node.finds(611, Some(LEAP)), Some(true));
    assert_eq!(node.finds(999, Some(64_000)), Some(false));
    assert_eq!(node.finds(1, Some(0)), None);
    node.settle();
    assert_eq!(node.finds(1, Some(0)), Some(true));
}

#[test]
fn ids_are_forgotten_after_their_days_but_not_by_a_leap_of_the_time() {
    const HOUR: u64 = 3_600_000;
    let mut node = Node::after(8 + 25, 10, |list| Some(list * HOUR));
    let is_forgotten = |node: &Node, hour| {
        node.shelf.cover(&node.sealed).newest_forgotten() >= Some(Time::from_millis(hour * HOUR))
    };
    assert!(!is_forgotten(&node, 0));
    seal(
        &*node.files.disk,
        &mut node.sealed,
        10,
        Some(100_000 * HOUR),
    );
    node.sealed.forget_after(1.try_into().unwrap());
    node.sealed.forget_after(9.try_into().unwrap());
    node.settle();
    assert_eq!(node.folder(IDS).len(), 2 * (3 + 2));
    assert!(is_forgotten(&node, 7) && !is_forgotten(&node, 8));
    assert_eq!(node.finds(71, Some(7 * HOUR)), Some(false));
    assert_eq!(node.finds(81, Some(8 * HOUR)), Some(true));
}

/// `KEDGE_WRITE_GOLDEN=1` writes the files, which never change once their format is released.
#[test]
fn runs_are_written_to_the_same_bytes_as_ever() {
    let golden = LocalDisk::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/v4"));
    let made = Node::after(9, 70, |list| (list % 2 == 0).then_some(list)).folder(IDS);
    if std::env::var_os("KEDGE_WRITE_GOLDEN").is_some() {
        made.iter()
            .for_each(|(name, file)| write_atomic(&golden, name, file).unwrap());
    }
    assert!(made == read_folder(&golden, IDS));
}

#[test]
fn a_newcomer_reports_a_problem_only_once_a_second_try_has_failed() {
    let mut node = Node::after(2, 100, |_| None).newcomer();
    node.files.others.clear();
    node.settle();
    assert_eq!(node.upkeep.problem(), None);
    node.step();
    assert!(node.upkeep.problem().is_some());
}

#[test]
fn a_newcomer_that_began_on_the_lists_takes_the_merged_run_when_one_is_lost() {
    let old = Node::after(8 + 1, 100, |_| None);
    let (mut node, runs) = (old.newcomer(), old.folder(IDS));
    let first = old.folder(LEDGER).into_keys().next().unwrap();
    old.files.disk.remove(&first).unwrap();
    old.lose(IDS);
    node.settle();
    assert_eq!(node.finds(1, None), None);
    for (name, file) in runs {
        write_atomic(&*old.files.disk, &name, &file).unwrap();
    }
    node.settle();
    assert!(node.answers(1).all(|found| found == Some(true)));
}

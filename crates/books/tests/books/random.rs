//! Random histories, with rollbacks, against the reference and along every path to a state.

use std::collections::{HashSet, VecDeque};

use kedge_books::limits::MAX_AMOUNT;
use kedge_books::*;
use kedge_trust::merkle::Frontier;
use kedge_trust::{BlockHeader, Format, Hash, ServiceKey, Time, leaf};
use rand::prelude::*;

use crate::harness::*;
use crate::reference::{Action, Reference};

const BANKS: [&str; 3] = ["east", "north", "south"];
const CHANNELS: [&str; 3] = ["a", "b", "ç"];

/// Makes actions that mostly succeed, and fail in every way.
struct Script {
    rng: StdRng,
    ids: usize,
    most_items: usize,
}

impl Script {
    fn action(&mut self, books: &Reference) -> Action {
        let bank = BANKS.choose(&mut self.rng).unwrap().to_string();
        let items = self.rng.random_range(1..=self.most_items);
        match self.rng.random_range(0..10) {
            0 => Action::AddBank(bank),
            1..=3 => Action::Open((0..items).map(|_| self.account()).collect()),
            4 if books.time.is_some() => {
                Action::Change((0..items).map(|_| self.change()).collect())
            }
            _ => {
                let channel = CHANNELS.choose(&mut self.rng).unwrap().to_string();
                let last = books.channels.get(&(bank.clone(), channel.clone()));
                let mut payments: Vec<_> = (0..items).map(|_| self.payment()).collect();
                let sequence = last.map_or(0, |last| last.0)
                    + [0, 0, 2, 1, 1, 1, 1, 1].choose(&mut self.rng).unwrap();
                if let Some(last) = last.filter(|_| self.rng.random_bool(0.4)) {
                    payments = last.1.clone();
                }
                Action::Pay {
                    bank,
                    channel,
                    sequence,
                    payments,
                }
            }
        }
    }

    fn id(&mut self) -> String {
        format!("№{}", self.rng.random_range(0..self.ids))
    }

    fn currency(&mut self) -> &'static str {
        if self.rng.random_bool(0.9) {
            "EUR"
        } else {
            "USD"
        }
    }

    fn account(&mut self) -> NewAccount {
        let credit_limit = *[0, 500, MAX_AMOUNT].choose(&mut self.rng).unwrap();
        account(
            &self.id(),
            BANKS.choose(&mut self.rng).unwrap(),
            self.currency(),
            credit_limit,
        )
    }

    fn change(&mut self) -> AccountChange {
        let limits = [None, Some(0), Some(500), Some(MAX_AMOUNT)];
        let freezes = [None, Some(false), Some(false), Some(true)];
        AccountChange {
            id: self.id(),
            credit_limit: *limits.choose(&mut self.rng).unwrap(),
            frozen: *freezes.choose(&mut self.rng).unwrap(),
        }
    }

    fn payment(&mut self) -> Payment {
        let amount = *[1, 200, 500, MAX_AMOUNT / 2, MAX_AMOUNT]
            .choose(&mut self.rng)
            .unwrap();
        Payment {
            currency: self.currency().into(),
            reference: self.id(),
            ..payment(&self.id(), &self.id(), amount)
        }
    }
}

/// A sealed segment, as far as the books know it.
struct Segment {
    blocks: Vec<Block>,
    delta: Delta,
    evidence: kedge_trust::Evidence,
    end: kedge_trust::merkle::Frontier,
}

struct Run {
    seed: u64,
    leader: Leader,
    follower: Executor,
    /// The reference at the committed state, and after each uncommitted block.
    references: VecDeque<Reference>,
    segments: Vec<Segment>,
    outcomes: HashSet<Outcome>,
}

impl Run {
    fn new(seed: u64, ids: usize, most_items: usize, steps: usize) -> Self {
        let mut script = Script {
            rng: StdRng::seed_from_u64(seed),
            ids,
            most_items,
        };
        let mut run = Self {
            seed,
            leader: Leader::empty_in(
                [Format::V1, Format::V1, Format::V2, Format::V3][seed as usize % 4],
            ),
            follower: Executor::new(State::empty()),
            references: [Reference::default()].into(),
            segments: Vec::new(),
            outcomes: HashSet::new(),
        };
        for _ in 0..steps {
            match script.rng.random_range(0..10) {
                0 if run.references.len() > 1 => run.roll_back(),
                1..=4 if run.references.len() > 1 => run.commit(script.rng.random_bool(0.3)),
                _ => run.execute(&mut script),
            }
            run.check_reads(&mut script);
        }
        while run.references.len() > 1 {
            run.commit(false);
        }
        run.cut();
        run
    }

    fn execute(&mut self, script: &mut Script) {
        let mut reference = self.references.back().unwrap().clone();
        let (mut requests, mut expected) = (Vec::new(), Vec::new());
        let format = self.leader.executor.state().format();
        reference.time =
            (format >= Format::V2).then(|| Time::from_millis(self.leader.time.millis() + 1000));
        // A third of the histories stay in format 1, a third begin in format 2, and the rest upgrade.
        let upgrades =
            format < Format::NEWEST && !self.seed.is_multiple_of(4) && script.rng.random_bool(0.05);
        if upgrades {
            requests.push(Request::Upgrade(Format::NEWEST, Vec::new()));
            expected.push(Reply::Recorded);
            reference.seqno = (reference.seqno + 1).next_multiple_of(64);
        }
        for _ in 0..if upgrades {
            0
        } else {
            script.rng.random_range(0..5)
        } {
            let action = script.action(&reference);
            requests.push(action.request());
            expected.push(reference.apply(&action));
            // As a leader's does, since orders are judged by the directory before their block.
            if format >= Format::V5 && matches!(action, Action::AddBank(_)) {
                break;
            }
        }
        let (block, replies) = self.leader.execute(&requests);
        assert!(replies == expected, "seed {}", self.seed);
        assert_eq!(block.last().0, reference.seqno, "seed {}", self.seed);
        assert_eq!(self.follower.replay(&block), Ok(()), "seed {}", self.seed);
        for reply in replies {
            if let Reply::Payments { outcomes, .. } = reply {
                self.outcomes.extend(outcomes);
            }
        }
        self.references.push_back(reference);
    }

    fn roll_back(&mut self) {
        self.leader.executor.rollback();
        self.follower.rollback();
        self.references.pop_back();
    }

    fn commit(&mut self, cut: bool) {
        self.leader.commit_oldest();
        self.follower.commit();
        self.references.pop_front();
        // A ledger has no format, and so no cut, before its first transaction.
        if cut && self.references[0].seqno > 0 {
            self.cut();
        }
    }

    fn cut(&mut self) {
        let (delta, evidence) = self.leader.shadow.cut();
        let (blocks, end) = (
            std::mem::take(&mut self.leader.blocks),
            self.leader.shadow.state().frontier().clone(),
        );
        self.segments.push(Segment {
            blocks,
            delta,
            evidence,
            end,
        });
    }

    fn check_reads(&self, script: &mut Script) {
        let (reference, seed) = (&self.references[0], self.seed);
        for view in [self.leader.executor.committed(), self.follower.committed()] {
            assert_eq!(view.seqno().0, reference.seqno, "seed {seed}");
            assert_eq!(view.directory().banks(), reference.banks, "seed {seed}");
            for id in (0..20).map(|_| script.id()) {
                assert_eq!(view.account(&id), reference.account(&id), "seed {seed}");
            }
            let (after, bank) = (
                script.id(),
                BANKS.get(script.rng.random_range(0..4)).copied(),
            );
            let listed = reference.accounts.iter().filter(|(id, (account, _))| {
                **id > after && bank.is_none_or(|bank| bank == account.bank)
            });
            let listed = Vec::from_iter(listed.map(|(id, _)| id.clone()).take(9));
            assert_eq!(
                view.account_ids().after(bank, &after, 9),
                listed,
                "seed {seed}"
            );
            for bank in BANKS {
                let channels = reference.channels(bank);
                assert_eq!(view.channels(bank), channels, "seed {seed}");
                for name in CHANNELS {
                    let last = channels.iter().find(|channel| channel.0 == name);
                    assert_eq!(
                        view.channel(bank, name),
                        last.map_or(0, |last| last.1),
                        "seed {seed}"
                    );
                }
            }
        }
    }

    /// Reaches the last cut by executing, by deltas, by a mix of both, and from pieces.
    fn check_paths(&mut self) {
        let (last, seed) = (self.segments.last().unwrap(), self.seed);
        let (mut bulk, mut mixed) = (Executor::new(State::empty()), Executor::new(State::empty()));
        for (number, segment) in self.segments.iter().enumerate() {
            bulk.replay_hashed(&segment.blocks, segment.end.clone())
                .unwrap();
            assert_eq!(bulk.digest(), segment.evidence.state, "seed {seed}");
            match number % 2 {
                0 => mixed
                    .replay_hashed(&segment.blocks, segment.end.clone())
                    .unwrap(),
                _ => mixed
                    .apply_all(std::slice::from_ref(&segment.delta), segment.end.clone())
                    .unwrap(),
            }
            assert_eq!(mixed.digest(), segment.evidence.state, "seed {seed}");
        }
        let deltas: Vec<_> = self
            .segments
            .iter()
            .map(|segment| Delta::decode(segment.delta.bytes().clone()).unwrap())
            .collect();
        let mut skipped = State::empty();
        skipped.apply_all(&deltas, last.end.clone()).unwrap();
        let loaded = Unverified::from_pieces(pieces(&skipped), last.end.clone()).unwrap();
        let loaded = Executor::new(loaded.verify(&proven(&last.evidence)).unwrap());
        for mut executor in [
            self.leader.executor.clone(),
            self.follower.clone(),
            bulk,
            mixed,
            loaded,
        ] {
            assert_eq!(executor.digest(), last.evidence.state, "seed {seed}");
            assert_eq!(
                executor
                    .state()
                    .balances()
                    .map(|(_, balance)| i128::from(balance))
                    .sum::<i128>(),
                0
            );
            for id in self.references[0].accounts.keys() {
                assert_eq!(
                    executor.committed().account(id),
                    self.references[0].account(id),
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn small_histories_agree_with_the_reference_on_every_path() {
    let mut outcomes = HashSet::new();
    for seed in 0..150 {
        let mut run = Run::new(seed, 24, 6, 120);
        run.check_paths();
        outcomes.extend(run.outcomes);
    }
    assert_eq!(
        outcomes.len(),
        1 + Reason::PLAIN.len(),
        "every outcome was met"
    );
}

#[test]
fn histories_with_large_blocks_and_many_chunks_agree_too() {
    for seed in 1000..1002 {
        let mut run = Run::new(seed, 60_000, 4000, 140);
        run.check_paths();
        assert!(run.follower.state().account_count() > 16_384, "seed {seed}");
    }
}

/// Changes one leaf a little: mostly its outcome, or a digit, which makes one account's id another's.
fn falsify(blocks: &mut [Block], rng: &mut StdRng) -> Option<()> {
    let block = blocks.choose_mut(rng)?;
    let leaf = block.records().choose(rng)?;
    let start = leaf.as_ptr().addr() - block.records.as_ptr().addr();
    let body = start + leaf::HEADER_LEN..start + leaf.len();
    let mut bytes = block.records.to_vec();
    let digit = body
        .clone()
        .filter(|&at| bytes[at].is_ascii_digit())
        .choose(rng);
    match rng.random_range(0..4) {
        0 => bytes[rng.random_range(body)] ^= 1 << rng.random_range(0..8),
        1 => bytes[body.start] = rng.random_range(0..=Reason::PLAIN.len() as u8),
        _ => bytes[digit?] = rng.random_range(b'0'..=b'9'),
    }
    block.records = bytes.into();
    Some(())
}

/// Signs the blocks as they now are, and executes them in order.
fn replay_in_order(executor: &mut Executor, blocks: &[Block]) -> Result<(), Divergence> {
    let key = ServiceKey::from_seed([7; 32]);
    for block in blocks {
        let mut tree = executor.state().frontier().clone();
        block
            .leaf_hashes()
            .into_iter()
            .for_each(|hash| tree.push(hash));
        let header = BlockHeader {
            root: tree.root(),
            ..BlockHeader::peek(&block.signature).unwrap()
        };
        executor.replay(&Block {
            signature: header.sign(&key),
            closes: block.closes.as_ref().map(|_| tree),
            ..block.clone()
        })?;
        executor.commit();
    }
    Ok(())
}

#[test]
fn a_falsified_segment_gets_the_same_verdict_in_bulk_as_in_order() {
    let mut verdicts = [0, 0];
    for seed in 2000..2040 {
        let (run, mut rng) = (Run::new(seed, 24, 6, 120), StdRng::seed_from_u64(seed));
        let mut before = Executor::new(State::empty());
        for segment in &run.segments {
            for _ in 0..40 {
                let mut blocks = segment.blocks.clone();
                falsify(&mut blocks, &mut rng);
                let (mut ordered, mut bulk) = (before.clone(), before.clone());
                let verdict = replay_in_order(&mut ordered, &blocks);
                let due = verdict.is_ok().then(|| ordered.digest());
                let end = due
                    .map_or(&segment.end, |_| ordered.state().frontier())
                    .clone();
                let found = bulk
                    .replay_hashed(&blocks, end)
                    .ok()
                    .map(|()| bulk.digest());
                assert_eq!(found, due, "seed {seed}: {verdict:?}");
                verdicts[usize::from(due.is_some())] += 1;
            }
            before
                .replay_hashed(&segment.blocks, segment.end.clone())
                .unwrap();
        }
    }
    assert!(verdicts.iter().all(|&count| count > 1000), "{verdicts:?}");
}

/// Executes each range from the state that the tallies of those before it give. The digest at the
/// end counts only if each range ends where the next began.
fn replay_divided(ranges: &[(&[Block], Frontier)]) -> Option<Hash> {
    let mut guessed = Executor::new(State::empty());
    for (blocks, end) in ranges {
        let (mut executed, mut tally) = (guessed.clone(), Tally::default());
        executed.replay_hashed(blocks, end.clone()).ok()?;
        blocks.chunks(3).try_for_each(|some| tally.add(some)).ok()?;
        guessed.apply_tally(&tally.encode(), end.clone()).ok()?;
        (executed.digest() == guessed.digest()).then_some(())?;
    }
    Some(guessed.digest())
}

#[test]
fn true_and_falsified_histories_cut_anywhere_get_the_same_verdict_divided_as_in_order() {
    let mut verdicts = [0, 0];
    for seed in 3000..3060 {
        let (run, mut rng) = (Run::new(seed, 24, 6, 60), StdRng::seed_from_u64(seed));
        let truth = Vec::from_iter(run.segments.iter().flat_map(|it| it.blocks.clone()));
        for round in 0..50 {
            let (mut blocks, mut ordered) = (truth.clone(), Executor::new(State::empty()));
            for _ in 0..round % 5 {
                falsify(&mut blocks, &mut rng);
            }
            let due = (replay_in_order(&mut ordered, &blocks).ok()).map(|()| ordered.digest());
            let (mut tree, odds) = (Frontier::new(), rng.random_range(0.5..1.0));
            let ranges = blocks.chunk_by(|_, _| rng.random_bool(odds)).map(|range| {
                (range.iter().flat_map(Block::leaf_hashes)).for_each(|hash| tree.push(hash));
                (range, tree.clone())
            });
            let found = replay_divided(&Vec::from_iter(ranges));
            assert_eq!(found, due, "seed {seed}, round {round}");
            verdicts[usize::from(due.is_some())] += 1;
        }
    }
    assert!(verdicts.iter().all(|&count| count > 700), "{verdicts:?}");
}

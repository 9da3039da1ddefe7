use kedge_books::{Outcome, Reason};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

/// Values from this one on are rejected.
const TYPO: Value = 100;
const PLAIN: Asked = Asked {
    again: false,
    sequence: None,
};
const AGAIN: Asked = Asked {
    again: true,
    sequence: None,
};

/// Requests of two rows, each with its channel. Time stands still at 10.
#[derive(Default)]
struct Ledger(Vec<(usize, Vec<Value>)>);

fn parts(file: &[Value]) -> Vec<Vec<Value>> {
    file.chunks(2).map(Vec::from).collect()
}

fn numbered(asked: Asked, number: u64) -> Asked {
    let sequence = Some(number);
    Asked { sequence, ..asked }
}

impl Ledger {
    fn shared(requests: &[&[Value]]) -> Self {
        Self(requests.iter().map(|it| (SHARED, it.to_vec())).collect())
    }

    fn record(&self, file: &[Value]) -> Record {
        let channel = |name: &str| Channel {
            name: name.into(),
            last: 0,
            is_own: name == "own",
        };
        let mut record = Record {
            channels: vec![channel("shared"), channel("own")],
            ..Record::default()
        };
        for (at, (channel, values)) in (1..).zip(&self.0) {
            record.channels[*channel].last += 1;
            let rows = (2 * at..).zip(values).filter(|it| file.contains(it.1));
            let rows = Vec::from_iter(rows.map(|(seqno, &value)| {
                let outcome = match value {
                    TYPO.. => Outcome::Rejected(Reason::UnknownAccount),
                    _ => Outcome::Settled,
                };
                let time = Some(Time::from_millis(10));
                (value, PaymentResult::new(Seqno(seqno), time, outcome))
            }));
            record.requests.extend((!rows.is_empty()).then(|| Request {
                channel: *channel,
                sequence: record.channels[*channel].last,
                is_whole: rows.len() == values.len(),
                rows,
            }));
        }
        record
    }

    /// How many requests are skipped, and what follows.
    fn plan(&self, file: &[Value], asked: Asked) -> (usize, Step) {
        let record = self.record(file);
        let Plan { run, step } = plan(&parts(file), &record, asked);
        (run.len(), step)
    }

    fn times_sent(&self, value: Value) -> usize {
        let values = self.0.iter().flat_map(|(_, values)| values);
        values.filter(|it| **it == value).count()
    }
}

/// Commands plan from what they read, and their requests arrive in any order, or never.
#[test]
fn no_row_is_paid_twice_however_runs_of_similar_files_interleave() {
    let mut finished = 0;
    for seed in 0..3000 {
        let (mut random, mut ledger) = (StdRng::seed_from_u64(seed), Ledger::default());
        let mut commands = Vec::<(Vec<Value>, usize, usize)>::new();
        for _ in 0..40 {
            if commands.is_empty() || random.random_bool(0.4) {
                let mut file = Vec::from_iter(random.random_range(0..3) * 2..8);
                file.truncate(random.random_range(1..9));
                match random.random_range(0..5) {
                    0 => file.shuffle(&mut random),
                    1 => file[0] += TYPO,
                    _ => {}
                }
                let asked = Asked {
                    sequence: random.random_bool(0.3).then(|| random.random_range(2..6)),
                    ..PLAIN
                };
                if let (sent, Step::Send(SHARED)) = ledger.plan(&file, asked) {
                    commands.push((file, sent, ledger.0.len()));
                }
                continue;
            }
            let (file, sent, last) = commands.swap_remove(random.random_range(0..commands.len()));
            match parts(&file).get(sent) {
                None => {
                    finished += 1;
                    assert!(file.iter().all(|it| ledger.times_sent(*it) > 0), "{seed}");
                }
                Some(part) if last == ledger.0.len() => {
                    ledger.0.push((SHARED, part.clone()));
                    commands.extend(
                        random
                            .random_bool(0.7)
                            .then_some((file, sent + 1, last + 1)),
                    );
                }
                Some(_) => {}
            }
        }
        assert!((0..8).all(|it| ledger.times_sent(it) <= 1), "seed {seed}");
    }
    assert!(finished > 1000);
}

#[test]
fn a_run_goes_on_past_other_files_unless_they_paid_its_rest() {
    let file = [1, 2, 3, 4, 5];
    let ledger = Ledger::shared(&[&[1, 2], &[9], &[3, 4], &[8]]);
    // That is also what the finished file 1, 2, 3, 4, 8 leaves.
    assert_eq!(ledger.plan(&file, PLAIN), (2, Step::Unfinished));
    let resumed = ledger.plan(&file, numbered(PLAIN, 1));
    assert_eq!(resumed, (2, Step::Send(SHARED)));
    let ledger = Ledger::shared(&[&[1, 2], &[9], &[3, 4]]);
    assert_eq!(ledger.plan(&file, PLAIN), (2, Step::Send(SHARED)));
    let ledger = Ledger::shared(&[&[1, 2], &[5, 9]]);
    for asked in [PLAIN, numbered(PLAIN, 1), numbered(AGAIN, 1)] {
        let refusal = Step::Settled(vec![(4, Seqno(4))]);
        assert_eq!(ledger.plan(&file, asked), (1, refusal));
    }
}

#[test]
fn again_begins_one_run_for_each_number() {
    let (file, send) = ([1, 2, 3], || Step::Send(SHARED));
    let mut ledger = Ledger::shared(&[&[1, 2], &[3]]);
    assert_eq!(ledger.plan(&file, PLAIN), (2, Step::Sent));
    assert_eq!(ledger.plan(&file, numbered(AGAIN, 3)), (0, send()));
    assert_eq!(ledger.plan(&file, numbered(AGAIN, 9)).1, Step::NumberGone);
    ledger.0.push((SHARED, vec![1, 2]));
    for asked in [AGAIN, numbered(AGAIN, 4), numbered(PLAIN, 3)] {
        assert_eq!(ledger.plan(&file, asked), (1, send()));
    }
    ledger.0.push((SHARED, vec![9]));
    assert_eq!(ledger.plan(&file, AGAIN), (1, Step::Unfinished));
    assert_eq!(ledger.plan(&file, numbered(AGAIN, 5)), (0, send()));
    ledger.0.push((SHARED, vec![3]));
    assert_eq!(ledger.plan(&file, numbered(AGAIN, 3)), (2, send()));
    assert_eq!(ledger.plan(&file, numbered(AGAIN, 4)), (2, Step::Sent));
}

#[test]
fn after_five_days_only_the_same_file_is_known() {
    let step = |file: &[Value]| {
        let mut record = Ledger::shared(&[&[1, 2], &[3]]).record(file);
        record.since = Time::from_millis(11);
        plan(&parts(file), &record, PLAIN).step
    };
    assert_eq!(step(&[1, 2, 3]), Step::Sent);
    assert_eq!(step(&[3, 2, 1]), Step::Send(SHARED));
    assert_eq!(step(&[1, 2, 4]), Step::Unfinished);
}

#[test]
fn a_number_that_0_3_0_printed_is_never_left_open() {
    let file = [1, 2, 3];
    let mut ledger = Ledger::default();
    assert_eq!(ledger.plan(&file, numbered(PLAIN, 1)).1, Step::VoidFormer);
    ledger.0.push((FORMER, vec![1, 2]));
    for asked in [PLAIN, numbered(PLAIN, 1), numbered(PLAIN, 2)] {
        assert_eq!(ledger.plan(&file, asked), (1, Step::Send(FORMER)));
    }
    ledger.0.push((FORMER, vec![3]));
    assert_eq!(ledger.plan(&file, PLAIN), (2, Step::Sent));
    let again = ledger.plan(&file, numbered(PLAIN, 3));
    assert_eq!(again, (0, Step::Send(FORMER)));
}

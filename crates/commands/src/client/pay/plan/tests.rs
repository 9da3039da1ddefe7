use kedge_books::{Outcome, Reason};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::*;

/// Values from this one on are rejected.
const TYPO: Value = 100;
const PLAIN: Asked = Asked {
    again: false,
    is_former: false,
    is_under_way: false,
    run: None,
    sequence: None,
};
const AGAIN: Asked = Asked {
    again: true,
    ..PLAIN
};

#[derive(Clone, Debug, PartialEq)]
enum Sent {
    Rows(Vec<Value>),
    /// A file, one of its parts, and a run.
    Label(Vec<Value>, usize, u64),
}

/// Requests of up to two rows, each with its channel. Time stands still at 10.
#[derive(Default)]
struct Ledger(Vec<(usize, Sent)>);

fn parts(file: &[Value]) -> Vec<Vec<Value>> {
    file.chunks(2).map(Vec::from).collect()
}

fn numbered(asked: Asked, number: u64) -> Asked {
    Asked::new(asked.again, Some(number), false)
}

fn of_run(asked: Asked, number: u64) -> Asked {
    let run = Some(number);
    Asked { run, ..asked }
}

impl Ledger {
    fn bare(&mut self, channel: usize, rows: &[Value]) -> &mut Self {
        self.0.push((channel, Sent::Rows(rows.into())));
        self
    }

    fn label(&mut self, file: &[Value], part: usize, run: u64) -> &mut Self {
        self.0.push((SHARED, Sent::Label(file.into(), part, run)));
        self
    }

    fn labelled(&mut self, file: &[Value], part: usize, run: u64) -> &mut Self {
        self.label(file, part, run).bare(SHARED, &parts(file)[part])
    }

    fn record(&self, file: &[Value]) -> Record {
        let channel = |name: &str| Channel {
            name: name.into(),
            last: 0,
            holds: match name {
                "own" => Holds::ThisFile,
                _ => Holds::AnyFile,
            },
        };
        let mut record = Record {
            channels: vec![channel("shared"), channel("own")],
            ..Record::default()
        };
        let result = |seqno, value| {
            let outcome = match value {
                TYPO.. => Outcome::Rejected(Reason::UnknownAccount),
                _ => Outcome::Settled,
            };
            PaymentResult::new(Seqno(seqno), Some(Time::from_millis(10)), outcome)
        };
        for (at, (channel, sent)) in (1..).zip(&self.0) {
            record.channels[*channel].last += 1;
            let sequence = record.channels[*channel].last;
            match sent {
                Sent::Label(named, part, run) => {
                    let rows = (parts(file).iter()).position(|it| *it == parts(named)[*part]);
                    let (part, run) = ((named == file).then_some(*part), *run);
                    let label = rows.map(|rows| (Label { rows, part, run }, result(2 * at, TYPO)));
                    record.labels.extend(label.map(|it| (sequence, it)));
                }
                Sent::Rows(values) => {
                    let rows = (2 * at..).zip(values).filter(|it| file.contains(it.1));
                    let rows = Vec::from_iter(rows.map(|(seqno, &it)| (it, result(seqno, it))));
                    record
                        .requests
                        .extend((!rows.is_empty()).then_some(Request {
                            channel: *channel,
                            sequence,
                            is_whole: rows.len() == values.len(),
                            run: None,
                            rows,
                        }));
                }
            }
        }
        record
    }

    /// How many requests are skipped, and what follows.
    fn plan(&self, file: &[Value], asked: Asked) -> (usize, Step) {
        let record = self.record(file);
        let Plan { run, step } = plan(&parts(file), &record, asked);
        (run.requests.len(), step)
    }

    fn times_sent(&self, value: Value) -> usize {
        let holds = |sent: &Sent| matches!(sent, Sent::Rows(rows) if rows.contains(&value));
        self.0.iter().filter(|(_, sent)| holds(sent)).count()
    }
}

/// A command that has planned, and has yet to send `due`.
struct Command {
    file: Vec<Value>,
    /// What tells its payments from those of any other command, but a rerun.
    intent: (Vec<Value>, Option<u64>),
    due: Vec<Sent>,
    last: usize,
    /// The places in the ledger of the requests that it will report.
    reported: Vec<usize>,
}

/// Commands plan from what they read, and their requests arrive in any order, or never.
fn interleave(seed: u64, share_of_again: f64) -> (Ledger, Vec<Command>) {
    let (mut random, mut ledger) = (StdRng::seed_from_u64(seed), Ledger::default());
    let (mut commands, mut finished) = (Vec::<Command>::new(), Vec::new());
    let mut printed = Vec::<(Vec<Value>, Asked)>::new();
    for step in 0..60 {
        if commands.is_empty() || random.random_bool(0.3) {
            let mut file = Vec::from_iter(random.random_range(0..3) * 2..8);
            file.truncate(random.random_range(1..9));
            match random.random_range(0..5) {
                0 => file.shuffle(&mut random),
                1 => file[0] += TYPO,
                _ => {}
            }
            let again = random.random_bool(share_of_again);
            let asked = Asked {
                sequence: (!again && random.random_bool(0.3)).then(|| random.random_range(2..6)),
                again,
                ..PLAIN
            };
            let rerun = printed.choose(&mut random).cloned();
            let (file, asked) = rerun.filter(|_| random.random()).unwrap_or((file, asked));
            let record = ledger.record(&file);
            let Plan { run, step: next } = plan(&parts(&file), &record, asked);
            let number = run.number.unwrap_or(1000 + step);
            let mut due = Vec::new();
            for (part, rows) in parts(&file)
                .into_iter()
                .enumerate()
                .skip(run.requests.len())
            {
                due.extend(
                    (next == Step::SendLabelled).then(|| Sent::Label(file.clone(), part, number)),
                );
                due.push(Sent::Rows(rows));
            }
            if matches!(next, Step::Send(SHARED) | Step::SendLabelled) {
                printed.push((file.clone(), of_run(asked, number)));
                let place = |it: &&Request| it.seqno().0 as usize / 2 - 1;
                commands.push(Command {
                    intent: (file.clone(), (next == Step::SendLabelled).then_some(number)),
                    reported: run.requests.iter().map(place).collect(),
                    last: ledger.0.len(),
                    file,
                    due,
                });
            }
            continue;
        }
        let mut command = commands.swap_remove(random.random_range(0..commands.len()));
        if command.due.is_empty() {
            finished.push(command);
            continue;
        }
        let sent = (SHARED, command.due.remove(0));
        // The service answers a repeat of the last request, whoever sends it.
        match ledger.0.len() - command.last {
            0 => ledger.0.push(sent.clone()),
            1 if ledger.0.last() == Some(&sent) => {}
            _ => continue,
        }
        let is_rows = matches!(sent.1, Sent::Rows(_));
        command.reported.extend(is_rows.then_some(command.last));
        command.last += 1;
        commands.extend(random.random_bool(0.85).then_some(command));
    }
    (ledger, finished)
}

#[test]
fn no_row_is_paid_twice_however_runs_of_similar_files_interleave() {
    let mut count = 0;
    for seed in 0..3000 {
        let (ledger, finished) = interleave(seed, 0.0);
        let mut rows = finished.iter().flat_map(|it| &it.file);
        assert!(rows.all(|it| ledger.times_sent(*it) > 0), "seed {seed}");
        assert!((0..8).all(|it| ledger.times_sent(it) <= 1), "seed {seed}");
        count += finished.len();
    }
    assert!(count > 1000);
}

#[test]
fn no_request_is_reported_for_two_files_or_two_runs_and_no_run_sends_one_twice() {
    let mut count = 0;
    for seed in 0..3000 {
        let (ledger, finished) = interleave(seed, 0.4);
        let (mut owners, mut runs) = (HashMap::new(), HashMap::new());
        for Command {
            file,
            intent,
            reported,
            ..
        } in &finished
        {
            let sent = reported.iter().map(|at| ledger.0[*at].1.clone());
            assert!(
                sent.eq(parts(file).into_iter().map(Sent::Rows)),
                "seed {seed}"
            );
            if intent.1.is_some() || parts(file).len() == 1 {
                for at in reported {
                    assert_eq!(*owners.entry(at).or_insert(intent), intent, "seed {seed}");
                }
            }
            if intent.1.is_some() {
                assert_eq!(
                    *runs.entry(intent).or_insert(reported),
                    reported,
                    "seed {seed}"
                );
            }
        }
        count += finished.len();
    }
    assert!(count > 1000);
}

#[test]
fn a_run_goes_on_past_other_files_unless_they_paid_its_rest() {
    let (file, mut ledger) = ([1, 2, 3, 4, 5], Ledger::default());
    ledger.labelled(&file, 0, 70).bare(SHARED, &[9]);
    ledger.labelled(&file, 1, 70).bare(SHARED, &[8]);
    for asked in [PLAIN, numbered(PLAIN, 2), of_run(PLAIN, 70)] {
        assert_eq!(ledger.plan(&file, asked), (2, Step::SendLabelled));
    }
    ledger.bare(SHARED, &[5, 9]);
    for asked in [PLAIN, numbered(PLAIN, 2), of_run(AGAIN, 70)] {
        let refusal = Step::Settled(vec![(4, Seqno(14))]);
        assert_eq!(ledger.plan(&file, asked), (2, refusal));
    }
}

#[test]
fn a_file_that_began_alike_is_never_taken_for_this_one() {
    let (mut whole, mut cut_short) = (Ledger::default(), Ledger::default());
    whole.bare(SHARED, &[1, 2]);
    cut_short.labelled(&[1, 2, 3], 0, 70);
    for ledger in [whole, cut_short] {
        for asked in [PLAIN, numbered(PLAIN, 1), numbered(PLAIN, 2)] {
            let plan = ledger.plan(&[1, 2, 4], asked);
            assert!(matches!(plan, (0, Step::Settled(_))), "{plan:?}");
        }
        assert_eq!(ledger.plan(&[1, 2, 4], AGAIN), (0, Step::SendLabelled));
    }
}

#[test]
fn again_begins_one_run_for_each_number() {
    let (file, mut ledger) = ([1, 2, 3], Ledger::default());
    let send = || Step::SendLabelled;
    ledger.labelled(&file, 0, 70).labelled(&file, 1, 70);
    assert_eq!(ledger.plan(&file, PLAIN), (2, Step::Sent));
    assert_eq!(ledger.plan(&file, AGAIN), (0, send()));
    assert_eq!(ledger.plan(&file, numbered(AGAIN, 9)).1, Step::Sent);
    ledger.labelled(&file, 0, 71);
    for asked in [of_run(AGAIN, 71), of_run(PLAIN, 71)] {
        assert_eq!(ledger.plan(&file, asked), (1, send()));
    }
    for asked in [AGAIN, PLAIN] {
        assert_eq!(ledger.plan(&file, asked), (1, Step::Unfinished));
    }
    assert_eq!(ledger.plan(&file, of_run(AGAIN, 72)), (0, send()));
    ledger.labelled(&file, 0, 72).labelled(&file, 1, 72);
    assert_eq!(ledger.plan(&file, of_run(AGAIN, 71)), (1, send()));
    assert_eq!(ledger.plan(&file, of_run(AGAIN, 72)), (2, send()));
}

#[test]
fn a_file_that_was_paid_is_not_called_settled_once_all_its_rows_have_since_been_rejected() {
    let step = |ledger: &Ledger, rejected: &[u64]| {
        let mut record = ledger.record(&[1, 2]);
        let rows = record.requests.iter_mut().flat_map(|it| &mut it.rows);
        for (_, result) in rows.filter(|it| rejected.contains(&it.1.seqno.0)) {
            result.status = PaymentStatus::Rejected;
        }
        plan(&parts(&[1, 2]), &record, PLAIN).step
    };
    let mut ledger = Ledger::default();
    ledger.bare(SHARED, &[1, 2]).labelled(&[1, 2], 0, 70);
    assert_eq!(step(&ledger, &[6, 7]), Step::RejectedSince(vec![]));
    assert_eq!(step(&ledger, &[7]), Step::Sent);
    assert_eq!(step(&ledger, &[2, 3]), Step::Sent);
    ledger.bare(SHARED, &[2, 9]);
    assert_eq!(
        step(&ledger, &[6, 7]),
        Step::RejectedSince(vec![(1, Seqno(8))])
    );
    assert_eq!(step(&ledger, &[6, 7, 8]), Step::RejectedSince(vec![]));
}

#[test]
fn after_five_days_only_the_same_file_is_known() {
    let mut ledger = Ledger::default();
    ledger
        .labelled(&[1, 2, 3], 0, 70)
        .labelled(&[1, 2, 3], 1, 70);
    ledger.labelled(&[1, 2, 5], 0, 71);
    let step = |file: &[Value]| {
        let mut record = ledger.record(file);
        record.since = Time::from_millis(11);
        plan(&parts(file), &record, PLAIN).step
    };
    assert_eq!(step(&[1, 2, 3]), Step::Sent);
    assert_eq!(step(&[3, 2, 1]), Step::SendLabelled);
    assert_eq!(step(&[1, 2, 4]), Step::SendLabelled);
    assert_eq!(step(&[1, 2]), Step::Send(SHARED));
    assert_eq!(step(&[1, 2, 5]), Step::Unfinished);
}

#[test]
fn what_cannot_be_read_stops_all_but_a_run_that_began_after_it() {
    let (file, mut ledger) = ([1, 2, 3], Ledger::default());
    ledger.bare(SHARED, &[9]).labelled(&file, 0, 70);
    let step = |file: &[Value], asked, seqno| {
        let mut record = ledger.record(file);
        record.unread.push(Seqno(seqno)..=Seqno(seqno));
        plan(&parts(file), &record, asked).step
    };
    let unread = |seqno| Step::Unread(Seqno(seqno)..=Seqno(seqno));
    assert_eq!(step(&[7], PLAIN, 2), unread(2));
    assert_eq!(step(&[7], of_run(AGAIN, 71), 2), unread(2));
    assert_eq!(step(&[7], AGAIN, 2), Step::SendLabelled);
    assert_eq!(step(&file, of_run(AGAIN, 70), 2), Step::SendLabelled);
    assert_eq!(step(&file, of_run(AGAIN, 70), 9), unread(9));
}

#[test]
fn a_number_that_0_3_0_printed_is_never_left_open() {
    let file = [1, 2, 3];
    let mut ledger = Ledger::default();
    assert_eq!(ledger.plan(&file, numbered(PLAIN, 1)).1, Step::VoidFormer);
    ledger.bare(FORMER, &[1, 2]);
    for asked in [PLAIN, numbered(PLAIN, 1), numbered(PLAIN, 2)] {
        assert_eq!(ledger.plan(&file, asked), (1, Step::Send(FORMER)));
    }
    ledger.bare(FORMER, &[3]);
    assert_eq!(ledger.plan(&file, PLAIN), (2, Step::Sent));
    for asked in [numbered(PLAIN, 3), numbered(AGAIN, 3)] {
        assert_eq!(ledger.plan(&file, asked), (0, Step::Send(FORMER)));
    }
}

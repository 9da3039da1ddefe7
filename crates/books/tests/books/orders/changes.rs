//! Where all must sign, a block has accounts and changes only as they were signed: once, and in turn.

use std::cell::Cell;

use kedge_trust::{Epoch, Evidence, KeeperList, Roster, RosterEntry, Signed};

use super::*;

const OPERATORS: [u8; 2] = [21, 22];
const REPLICAS: [u8; 3] = [31, 32, 33];
const KEEPERS: [u8; 3] = [41, 42, 43];

fn node(seed: u8) -> Member {
    Member {
        name: format!("node{seed}"),
        url: format!("https://node{seed}"),
        key: own_key(seed).fingerprint(),
    }
}

fn entries(seeds: &[u8]) -> Vec<RosterEntry> {
    seeds.iter().map(|it| (&node(*it)).into()).collect()
}

fn signed_by<T: kedge_trust::Statement>(seeds: &[u8], statement: T) -> Signed<T> {
    let signatures = seeds.iter().map(|it| own_key(*it).sign(&statement));
    Signed {
        signatures: signatures.collect(),
        statement,
    }
}

fn identity() -> kedge_trust::Fingerprint {
    signer().key.public().fingerprint()
}

fn freeze(id: &str, frozen: bool) -> Request {
    let change = AccountChange {
        id: id.into(),
        credit_limit: None,
        frozen: Some(frozen),
    };
    Request::account_changes(vec![change]).unwrap()
}

fn change(change: Change) -> Request {
    Request::Changes(vec![change])
}

fn stop(bank: &str) -> Change {
    Change::Stop { bank: bank.into() }
}

impl Service {
    fn signed_by_all() -> Self {
        let mut service = Self::in_format(Format::V5);
        let operators = OPERATORS.map(|it| Change::AddOperator { key: node(it).key });
        let ledger = signer().ledger;
        let roster = Roster::after(None, ledger, identity(), entries(&REPLICAS));
        let list = KeeperList::after(None, ledger, identity(), entries(&KEEPERS));
        let rest = [
            Change::Roster(signed_by(&[], roster).into()),
            Change::KeeperList(signed_by(&[], list).into()),
        ];
        let replicas = REPLICAS.map(node).map(Change::AddReplica);
        service.commit(&[Request::Changes(
            [&operators[..], &replicas, &rest].concat(),
        )]);
        service.carry_out(
            OPERATORS[0],
            change(Change::RequireSignatures(Signers::All)),
        );
        service
    }

    fn directory(&self) -> &Directory {
        self.leader.executor.state().directory()
    }

    /// Each order has a seed of its own.
    fn instruction(&self, by: u8, request: Request, previous: Option<Hash>) -> Request {
        thread_local!(static MADE: Cell<u64> = const { Cell::new(0) });
        let seed = Seed(Hash::sha256(&MADE.replace(MADE.get() + 1).to_le_bytes()).0);
        let (what, now) = (Instruction::new(request, false).unwrap(), self.leader.time);
        let times = (now, Time::from_millis(now.millis() + 1_800_000));
        let order = what.order(Scope::of(signer().ledger, &[]), times, &seed, previous);
        let signed = what.signed(SignedOrder::by(&own_key(by), order), seed);
        Request::Instructed(signed.unwrap().into())
    }

    /// As its author would sign it if he had just looked.
    fn current(&self, by: u8, request: Request) -> Request {
        self.instruction(by, request, Some(self.directory().orders_so_far()))
    }

    fn book(&mut self, request: &Request) -> Reply {
        self.commit(std::slice::from_ref(request)).1.remove(0)
    }

    #[track_caller]
    fn carry_out(&mut self, by: u8, request: Request) -> Block {
        let (block, _) = self.commit(&[self.current(by, request)]);
        assert_eq!(kinds(&block)[0], Kind::Order);
        block
    }

    fn approved(&self, changes: Vec<Change>) -> Request {
        let version = self.directory().threshold().version;
        let approval =
            Proposal::new(identity(), version, Plan::Changes(changes.clone())).approval();
        let approval = Change::Approved(signed_by(&OPERATORS, approval.statement).into());
        Request::Changes([vec![approval], changes].concat())
    }

    /// What the judge says of a block that `other` makes, which stands at the same seqno and time.
    fn judges_that_of(&self, other: &Self, request: Request) -> Result<(), String> {
        let (leader, judge) = (other.leader.clone(), self.judge.clone());
        Self { leader, judge }.judges(&[request], |records| assert!(!records.is_empty()))
    }

    /// Whose leader takes itself for free to book anything.
    fn unbound(&self) -> Self {
        let mut own = self.clone();
        own.leader.executor.demand_signatures(Signing::default());
        own
    }

    /// Neither does a sound leader book `request`, nor does the judge take it from one that does.
    #[track_caller]
    fn refuses_unsigned(&self, request: Request) {
        assert_refused(refusal(&self.clone().book(&request)), "must sign");
        assert_refused(self.judges_that_of(&self.unbound(), request), "must sign");
    }
}

#[test]
fn signed_accounts_and_changes_stand_and_every_way_to_the_state_agrees() {
    let mut service = Service::signed_by_all();
    let (before, first) = (service.judge.clone(), service.leader.blocks.len());
    let accounts = ["a", "n2", "b"].map(|id| account(id, "north", "EUR", 0));
    let block = service.carry_out(OPERATORS[0], open(accounts));
    assert_eq!(
        kinds(&block),
        [Kind::Order, Kind::Account, Kind::Account, Kind::Omitted]
    );
    let author = service.author_of(&block, Seqno(block.first.0 + 2));
    assert_eq!(author, Some(node(OPERATORS[0]).key));

    service.carry_out(OPERATORS[1], freeze("a", true));
    let many = (0..2000).map(|n| AccountChange {
        id: if n % 2 == 0 {
            "b".into()
        } else {
            format!("{n:040}")
        },
        credit_limit: Some(n / 4),
        frozen: None,
    });
    service.carry_out(
        OPERATORS[1],
        Request::account_changes(many.collect()).unwrap(),
    );
    service.carry_out(OPERATORS[0], change(Change::OperatorsNeeded(2)));
    let unfreeze = Change::Unfreeze {
        account: "a".into(),
        as_of: None,
    };
    service.carry_out(OPERATORS[0], service.approved(vec![unfreeze]));
    let (bank, epoch) = ("south".into(), Epoch(1));
    service.carry_out(SOUTH, change(Change::AcknowledgeLoss { bank, epoch }));
    let paid = service.signed(NORTH, send(&[named("a", 1)]));
    service.commit(&[
        paid,
        service.instruction(NORTH, change(stop("north")), None),
    ]);
    assert!(service.directory().is_stopped("north"));

    let (blocks, state) = (&service.leader.blocks[first..], service.judge.state());
    let (mut replayed, mut tallied, mut tally) = (before.clone(), before, Tally::default());
    (replayed.replay_hashed(blocks, state.frontier().clone())).unwrap();
    tally.add(blocks).unwrap();
    (tallied.apply_tally(&tally.encode(), state.frontier().clone())).unwrap();
    let (digest, (_, evidence)) = (service.judge.digest(), service.leader.shadow.cut());
    assert_eq!(
        [replayed.digest(), tallied.digest(), evidence.state],
        [digest; 3]
    );
    assert!(!pieces(service.judge.state()).is_empty());
}

#[test]
fn no_account_or_change_stands_unsigned() {
    let service = Service::signed_by_all();
    let asked = |by: u8, request: Request| request.asked_by(node(by).key, Intent::default());
    let (bank, epoch) = ("north".to_owned(), Epoch(1));
    let changes = [
        add_bank("north", 77),
        stop("north"),
        Change::AcknowledgeLoss {
            bank: bank.clone(),
            epoch,
        },
        Change::RequireSignatures(Signers::Bank(bank)),
        Change::SnapshotEvery(1 << 40),
        Change::SnapshotEvery(1),
    ];
    for request in changes.map(change).into_iter().chain([freeze("n1", true)]) {
        for by in [OPERATORS[0], NORTH, REPLICAS[0]] {
            service.refuses_unsigned(asked(by, request.clone()));
        }
        service.refuses_unsigned(request);
    }
    service.refuses_unsigned(open([account("his", "north", "EUR", 1 << 40)]));
    service.refuses_unsigned(change(Change::Reopened));
    service.refuses_unsigned(change(Change::Intent(Box::default())));
}

#[test]
fn a_bank_that_need_not_sign_can_stop_only_itself_unsigned() {
    let mut service = Service::signed_by_all();
    let bank = "north".into();
    service.carry_out(OPERATORS[0], change(Change::AllowUnsigned { bank }));
    let by_north = |bank, intent| change(stop(bank)).asked_by(node(NORTH).key, intent);
    service.refuses_unsigned(by_north("south", Intent::default()));
    let forced = Intent {
        forced_out: [node(REPLICAS[0]).name].into(),
        ..Intent::default()
    };
    let verdict = service.judges_that_of(&service.unbound(), by_north("north", forced));
    assert_refused(verdict, "must sign");
    service.book(&by_north("north", Intent::default()));
    assert!(service.directory().is_stopped("north"));
}

#[test]
fn a_leader_can_close_a_segment_and_note_the_time_without_an_order() {
    let mut service = Service::signed_by_all();
    let every = service.directory().snapshot_every();
    for changes in [
        [7, every].map(Change::SnapshotEvery).into(),
        vec![Change::TimePassed],
    ] {
        assert_eq!(
            service.book(&Request::Changes(changes)),
            Reply::Changes(Ok(()))
        );
    }
}

#[test]
fn no_leaf_of_an_order_of_changes_can_be_altered_dropped_or_added() {
    let service = Service::signed_by_all();
    let changes = Request::Changes(vec![add_bank("west", 77), stop("north")]);
    for request in [changes, freeze("n1", true), freeze("n1", false)] {
        let request = [service.current(OPERATORS[0], request)];
        let (block, _) = service.leader.clone().execute(&request);
        assert_eq!(service.judges(&request, |_| ()), Ok(()));
        for (place, record) in block.records().enumerate() {
            for at in leaf::HEADER_LEN..record.len() {
                let verdict = service.judges(&request, |it| it[place][at] ^= 1);
                assert!(verdict.is_err(), "byte {at} of leaf {place}");
            }
            for count in [0, 1] {
                let dropped = service.judges(&request, |it| {
                    it[0][leaf::HEADER_LEN] -= count;
                    it.remove(place);
                });
                let repeated = service.judges(&request, |it| {
                    it[0][leaf::HEADER_LEN] += count;
                    it.push(it[place].clone());
                });
                assert!(dropped.is_err() && repeated.is_err(), "leaf {place}");
            }
        }
    }
}

#[test]
fn an_order_counts_only_from_a_key_that_may_ask_for_it_and_in_its_time() {
    let mut service = Service::signed_by_all();
    let accounts = open([account("his", "north", "EUR", 0)]);
    for by in [SOUTH, REPLICAS[0], 99] {
        for request in [accounts.clone(), freeze("n1", true), change(stop("north"))] {
            let reply = service.book(&service.current(by, request));
            assert_refused(refusal(&reply), "not listed for");
        }
    }
    let (mut other, key) = (service.clone(), node(99).key);
    other.carry_out(OPERATORS[0], change(Change::AddOperator { key }));
    service.carry_out(OPERATORS[0], change(Change::AddAuditor { key }));
    for request in [accounts, freeze("n1", true)] {
        let verdict = service.judges_that_of(&other, other.current(99, request));
        assert_refused(verdict, "not listed for");
    }
    let held = service.current(OPERATORS[0], freeze("n1", true));
    service.leader.time = Time::from_millis(service.leader.time.millis() + 1_800_000);
    assert_refused(refusal(&service.book(&held)), "expired");
}

#[test]
fn no_order_works_twice() {
    let mut service = Service::signed_by_all();
    let stopping = service.instruction(NORTH, change(stop("north")), None);
    let restating = service.current(OPERATORS[0], freeze("n1", false));
    for request in [&stopping, &restating] {
        service.book(request);
    }
    let (bank, version) = ("north".into(), None);
    service.carry_out(OPERATORS[0], change(Change::LiftStop { bank, version }));
    for request in [&stopping, &restating] {
        assert_refused(refusal(&service.book(request)), "carried out");
    }
    assert!(!service.directory().is_stopped("north"));
}

#[test]
fn no_order_undoes_a_later_one() {
    let mut service = Service::signed_by_all();
    service.carry_out(OPERATORS[0], freeze("n1", true));
    let held = service.current(OPERATORS[0], freeze("n1", false));
    let mut other = service.clone();
    other.carry_out(OPERATORS[1], freeze("n2", false));
    service.carry_out(OPERATORS[1], freeze("n1", true));
    assert_eq!(other.judges(std::slice::from_ref(&held), |_| ()), Ok(()));
    assert_refused(service.judges_that_of(&other, held.clone()), "would undo");

    let blind = service.instruction(OPERATORS[0], freeze("n1", false), None);
    for _ in 0..300 {
        service.carry_out(OPERATORS[1], freeze("n2", false));
        assert_refused(refusal(&service.book(&held)), "would undo");
    }
    assert_refused(refusal(&service.book(&blind)), "would undo");
}

/// He holds two orders back, and gives the second's author the hash that the first will lead to.
#[test]
fn an_author_cannot_be_given_a_previous_that_covers_an_order_yet_to_be_made() {
    let mut service = Service::signed_by_all();
    service.carry_out(OPERATORS[0], freeze("n1", true));
    let (mut foreseen, first) = (
        service.clone(),
        service.current(OPERATORS[0], freeze("n2", true)),
    );
    foreseen.book(&first);
    let second = foreseen.current(OPERATORS[0], freeze("n1", false));
    service.carry_out(OPERATORS[1], freeze("n1", true));
    service.book(&first);
    assert_refused(refusal(&service.book(&second)), "would undo");
}

#[test]
fn with_one_operators_key_he_does_no_more_than_one_operator_may() {
    let mut service = Service::signed_by_all();
    service.carry_out(OPERATORS[0], freeze("n1", true));
    let mut other = service.clone();
    service.carry_out(OPERATORS[0], change(Change::OperatorsNeeded(2)));
    other.carry_out(
        OPERATORS[0],
        Request::Changes(vec![add_bank("west", 70), add_bank("east", 71)]),
    );
    let limit = AccountChange {
        id: "n2".into(),
        credit_limit: Some(1 << 40),
        frozen: None,
    };
    for (request, words) in [
        (open([account("his", "north", "EUR", 1)]), "OverCap"),
        (
            Request::account_changes(vec![limit]).unwrap(),
            "other leaves",
        ),
        (freeze("n1", false), "must approve"),
        (change(add_bank("north", 77)), "must approve"),
        (change(Change::SnapshotEvery(1 << 40)), "must approve"),
    ] {
        let verdict = service.judges_that_of(&other, other.current(OPERATORS[0], request));
        assert_refused(verdict, words);
    }
}

#[test]
fn a_plan_from_before_approvals_lapses_when_they_begin() {
    let mut service = Service::signed_by_all();
    let plan = service.approved(vec![Change::AddAuditor { key: key(77) }]);
    service.carry_out(OPERATORS[0], change(Change::OperatorsNeeded(2)));
    let reply = service.book(&service.current(OPERATORS[0], plan));
    assert_refused(refusal(&reply), "Make a new plan");
}

#[test]
fn a_roster_stands_only_as_a_step_towards_the_listed_replicas() {
    let mut service = Service::signed_by_all();
    let mut other = service.clone();
    other.carry_out(OPERATORS[0], change(Change::AddReplica(node(35))));
    service.carry_out(OPERATORS[0], change(Change::AddReplica(node(34))));
    let last = service.directory().lineage().last_roster().cloned();
    let roster = |seeds: &[u8]| {
        let next = Roster::after(last.as_ref(), signer().ledger, identity(), entries(seeds));
        change(Change::Roster(signed_by(&REPLICAS, next).into()))
    };
    let his = [
        &[31, 32, 33, 35][..],
        &[31, 32],
        &REPLICAS,
        &[31, 31, 32, 33],
    ];
    for seeds in his {
        assert_refused(refusal(&service.book(&roster(seeds))), "no step");
    }
    assert_refused(service.judges_that_of(&other, roster(his[0])), "no step");
    assert_eq!(
        service.book(&roster(&[31, 32, 33, 34])),
        Reply::Changes(Ok(()))
    );
}

#[test]
fn digests_stand_only_with_the_signatures_of_most_keepers() {
    let mut service = Service::signed_by_all();
    let (_, evidence) = service.leader.shadow.cut();
    let run = |root| IdRunRoot {
        level: 0,
        last: 1,
        root,
    };
    let state = Hash([7; 32]);
    for (own, his) in [
        (
            Finding::Evidence(evidence),
            Finding::Evidence(Evidence { state, ..evidence }),
        ),
        (
            Finding::IdRuns(vec![run(evidence.state)]),
            Finding::IdRuns(vec![run(state)]),
        ),
    ] {
        let by = |seeds: &[u8], under| signed_by(seeds, own.statement(under)).signatures;
        let sound = [Request::Vouched(own.clone(), by(&KEEPERS[1..], identity()))];
        for (finding, signatures) in [
            (&his, by(&KEEPERS, identity())),
            (&own, by(&KEEPERS, key(1))),
            (&own, by(&[KEEPERS[0]; 2], identity())),
            (&own, by(&REPLICAS, identity())),
        ] {
            let request = Request::Vouched(finding.clone(), signatures);
            assert_refused(refusal(&service.book(&request)), "most keepers");
            assert_refused(
                service.judges_that_of(&service.unbound(), request),
                "most keepers",
            );
        }
        let altered = service.judges(&sound, |it| *it[0].last_mut().unwrap() ^= 1);
        assert_refused(altered, "most keepers");
        assert_refused(
            service.judges(&sound, |it| drop(it.remove(0))),
            "follow nothing",
        );
        assert_eq!(kinds(&service.commit(&sound).0)[1], Kind::Vouching);
    }
}

#[test]
fn a_kept_plan_ends_no_later_freeze_or_stop_whoever_signs_it_anew() {
    let mut service = Service::signed_by_all();
    service.carry_out(OPERATORS[0], change(Change::OperatorsNeeded(2)));
    let ask_for_both = |service: &mut Service| {
        service.carry_out(OPERATORS[1], freeze("n1", true));
        service.carry_out(NORTH, change(stop("north")));
    };
    ask_for_both(&mut service);
    let (account, bank) = ("n1".into(), "north".into());
    let as_of = Some(service.directory().newest_version().0);
    let version = service.directory().last_stop("north").map(|it| it.0);
    let plans = [
        Change::Unfreeze { account, as_of },
        Change::LiftStop { bank, version },
    ];
    let plans = plans.map(|it| service.approved(vec![it]));
    ask_for_both(&mut service);
    for plan in plans {
        let reply = service.book(&service.current(OPERATORS[0], plan));
        assert_refused(refusal(&reply), "since this plan was made");
    }
}

#[test]
fn an_opening_has_no_account_and_no_change_in_anybodys_name() {
    let service = Service::signed_by_all();
    let (added, opening) = (
        change(Change::AddReplica(node(34))),
        service.leader.recovery(Epoch(1), false),
    );
    assert_eq!(
        service.judges(&[opening.clone(), added.clone()], |_| ()),
        Ok(())
    );
    let added = added.asked_by(node(OPERATORS[0]).key, Intent::default());
    for his in [added, open([account("his", "north", "EUR", 0)])] {
        assert_refused(service.judges(&[opening.clone(), his], |_| ()), "must sign");
    }
}

#[test]
fn no_succession_is_recorded_for_a_link_that_the_ledger_lacks() {
    let mut service = Service::signed_by_all();
    let Request::Endorsement(link) = service.leader.recovery(Epoch(1), false) else {
        unreachable!()
    };
    let succession = kedge_trust::Succession {
        parent: identity(),
        roster: Hash::default(),
        mid_change: false,
        ballot: (1, 0),
        certificate: String::new(),
        link,
    };
    let request = change(Change::Succession(signed_by(&REPLICAS, succession).into()));
    assert_refused(refusal(&service.book(&request)), "not of this ledger");
}

#[test]
fn no_leaf_hides_among_those_of_a_signed_change() {
    let service = Service::signed_by_all();
    let request = [service.current(SOUTH, change(stop("south")))];
    let unsigned = looked_up(&service.leader, send(&[named("forged", 1)]));
    let (paid, _) = service.unbound().leader.execute(&[unsigned]);
    let (sound, _) = service.leader.clone().execute(&request);
    let verdict = service.judges(&request, |records| {
        records[2] = paid.records().next().unwrap().into();
        records[3] = [&[0; 8][..], &[Kind::Omitted as u8], &sound.records].concat();
    });
    assert_refused(verdict, "gives other leaves");
}

#[test]
fn a_change_that_no_leaf_has_room_for_is_refused() {
    for length in [60_000, 65_400, 65_489, 65_490, 65_535, 70_000] {
        let name = || "x".repeat(length);
        for removal in [
            Change::RemoveMirror { name: name() },
            Change::RemoveSpare { name: name() },
            Change::RemoveReplica { name: name() },
            Change::RemoveKeeper { name: name() },
        ] {
            let mut service = Service::signed_by_all();
            let reply = service.book(&service.current(OPERATORS[0], change(removal)));
            match length {
                ..65_490 => assert_eq!(refusal(&reply), Ok(())),
                _ => assert_refused(refusal(&reply), "takes at most"),
            }
        }
    }
}

/// Each byte changed, and each taken for a length and given that many bytes or none.
fn mutants(record: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (8..record.len()).flat_map(move |at| {
        let (before, byte) = (&record[..at], record[at]);
        let changed = [0, byte ^ 1, byte.wrapping_add(2), 0x7f, 0xff];
        let changed = changed.map(|it| [before, &[it], &record[at + 1..]].concat());
        let rest = record.get(at + 1 + usize::from(byte)..);
        let resized = rest.into_iter().flat_map(move |rest| {
            [0, 9, 65, 127, 255].map(|it| [before, &[it], &vec![b'E'; it.into()], rest].concat())
        });
        changed.into_iter().chain(resized)
    })
}

/// Nobody need sign here, so that every mutant is read and executed.
#[test]
fn a_false_leaf_is_refused_or_can_be_read_and_sealed() {
    let mut service = Service::signed_by_all().unbound();
    service.judge = service.leader.executor.clone();
    let unsigned = |service: &Service, request| looked_up(&service.leader, request);
    service.commit(&[unsigned(&service, send(&[held("open", 60_000)]))]);
    let returned = Payment {
        returns: Some(Box::new(PaymentName {
            bank: "south".into(),
            id: "original".parse().unwrap(),
        })),
        attachment: Some(Attachment(vec![1; 3])),
        not_after: Some(Time::MAX),
        ..held("all parts", 5)
    };
    let cap = Change::CreditCap {
        bank: Some("north".into()),
        currency: "EUR".into(),
        amount: Some(5),
    };
    let requests = [
        open([account("new", "north", "EUR", 5)]),
        freeze("n1", true),
        pay("north", "c", 1, &[payment("n1", "nobody", 1)]),
        pay("north", "c", 1, &[held("open", 60_000)]),
        send(&[named("a", 1), returned]),
        cancel("b"),
        decide(true, &["open"], false),
        change(Change::SnapshotEvery(500_000)),
        change(Change::AddMirror(node(51))),
        change(cap),
        change(stop("north")),
    ];
    for request in requests.map(|it| [unsigned(&service, it)]) {
        let (sound, _) = service.leader.clone().execute(&request);
        assert!(sound.count > 0, "{request:?}");
        for (place, record) in sound.records().enumerate() {
            for mutant in mutants(record) {
                let block = service.edited(&request, |records| records[place] = mutant);
                let mut judge = service.judge.clone();
                if judge.replay(&block).is_ok() {
                    for leaf in block.leaves() {
                        assert!(Transaction::decode(&leaf).is_ok(), "{leaf:?}");
                    }
                    let mut shadow = Shadow::new(service.judge.state().clone());
                    shadow.apply(&judge.commit());
                    assert_eq!(shadow.cut().1.state, judge.digest());
                }
            }
        }
    }
}

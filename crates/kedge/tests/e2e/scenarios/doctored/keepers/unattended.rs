//! What a replica's key is good for once `recover_after` is set.

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use kedge_protocol::TypedCall;
use kedge_protocol::keeper::{AwaitSilence, Plea, Probe};
use kedge_protocol::steps::{Acceptance, AcceptedRecord, KeeperAccept};
use kedge_trust::Silence;
use rustix::process::Signal;

use super::*;
use crate::harness::{eventually, kedge};

impl Intruder {
    fn as_replica<T: DeserializeOwned>(
        &self,
        keeper: &Node,
        call: &TypedCall<T>,
    ) -> Result<T, Code> {
        ask(&key_of(&self.cluster.replicas()[0]), keeper, call)
    }

    fn fence_by(
        &self,
        keeper: &Node,
        silences: &[Signed<Silence>],
        ends: &[End],
    ) -> Result<KeeperReport, Code> {
        let step = KeeperFence {
            ballot: BALLOT,
            approval: None,
            silences: silences.to_vec(),
            readers: Vec::new(),
            points: ends.iter().map(End::checkpoint).collect(),
        };
        self.as_replica(keeper, &step.under(self.anchor.fingerprint()))
    }

    /// Waits for a report from every keeper, each of which quotes them all.
    fn silences(&self) -> Vec<Signed<Silence>> {
        let mut challenges = Vec::new();
        eventually("every keeper reports silence", || {
            let call = AwaitSilence {
                challenges: challenges.clone(),
                is_led: false,
            }
            .under(self.anchor.fingerprint());
            let keepers = self.cluster.keepers();
            let key = key_of(&self.cluster.replicas()[0]);
            // All at once, since a keeper counts no silence while nobody asks it.
            let heard = std::thread::scope(|scope| {
                let asked = Vec::from_iter(
                    keepers
                        .iter()
                        .map(|one| scope.spawn(|| ask(&key, one, &call))),
                );
                Vec::from_iter(asked.into_iter().flat_map(|it| it.join().unwrap()))
            });
            challenges = heard.iter().map(|it| it.challenge).collect();
            let words = Vec::from_iter(heard.into_iter().filter_map(|it| Some(it.silent?.word)));
            let are_fresh = words.iter().all(|it| it.statement.challenges == challenges);
            (are_fresh && words.len() == keepers.len()).then_some(words)
        })
    }

    /// What the keepers that made `others` would have said of `successor`, had they been asked first.
    fn acceptances_of(
        &self,
        successor: &KeptSuccessor,
        others: &[Signed<Acceptance>],
    ) -> Vec<Signed<Acceptance>> {
        let sign = |(keeper, other): (&Node, &Signed<Acceptance>)| {
            let key = fs::read(keeper.data.with_file_name("node.key")).unwrap();
            let said = Acceptance {
                successor: successor.hash(),
                ..other.statement.clone()
            };
            Signed::by(&OwnKey::from_pem(&key).unwrap(), said)
        };
        self.cluster
            .keepers()
            .iter()
            .zip(others)
            .map(sign)
            .collect()
    }

    /// No true node starts a recovery during `work`.
    fn on_hold<T>(&self, work: impl FnOnce() -> T) -> T {
        let (key, keepers) = (key_of(&self.cluster.replicas()[0]), self.cluster.keepers());
        let plea = Plea::Held.under(self.anchor.fingerprint());
        let plead = || {
            keepers
                .iter()
                .for_each(|one| ask(&key, one, &plea).unwrap())
        };
        plead();
        std::thread::scope(|scope| {
            let (_until_done, done) = channel::<()>();
            scope.spawn(move || {
                while done.recv_timeout(Duration::from_millis(100))
                    == Err(RecvTimeoutError::Timeout)
                {
                    plead();
                }
            });
            work()
        })
    }
}

#[test]
fn by_falling_silent_he_drops_no_payment_lists_no_node_and_gets_no_rival_successor() {
    let (intruder, witness) = Intruder::of("--recover-after 3s");
    let cluster = &intruder.cluster;
    eventually("the ledger is in format 5", || {
        (cluster.change("directory").ok()["storage_format"].as_u64()? >= 5).then_some(())
    });
    cluster.change("policy --require-signatures operators").ok();
    let (keepers, identity) = (intruder.cluster.keepers(), intruder.anchor.fingerprint());
    let probe = Probe.under(identity);
    let furthest = || {
        let end = |one| (one, intruder.as_replica(one, &probe).unwrap().end.unwrap());
        keepers.iter().map(end).max_by_key(|(_, end)| *end).unwrap()
    };
    let behind = furthest();
    witness.pay(1);
    let ahead = furthest();
    let his = Member {
        name: "his".into(),
        url: "https://127.0.0.1:1".into(),
        key: OwnKey::from_seed([7; 32]).fingerprint(),
    };
    let mint = |log, changes: &[Change]| KeptSuccessor {
        is_automatic: true,
        ..intruder.mint(log, FIVE, changes.to_vec())
    };
    let (mut false_ones, [whole, rival]) = intruder.on_hold(|| {
        let name = keepers[0].name.clone();
        let changes = [
            Change::AddSpare(his),
            Change::RemoveKeeper { name },
            Change::RecoverAfter(None),
        ];
        let mut false_ones = Vec::from(changes.map(|change| mint(ahead, &[change])));
        false_ones.push(mint(behind, &[]));
        false_ones.extend(intruder.doctored(&mint(ahead, &[])));
        let sound = [(); 2].map(|()| mint(ahead, &[]));
        intruder.cluster.replicas().iter().for_each(Node::kill);
        (false_ones, sound)
    });
    false_ones.push(KeptSuccessor {
        is_automatic: false,
        ..whole.clone()
    });

    for keeper in &keepers {
        eventually("it counts", || {
            (intruder.as_replica(keeper, &probe).ok()?.counts).then_some(())
        });
    }
    let silences = intruder.silences();
    let by_him = |key| Signed::by(key, silences[0].statement.clone());
    let keys = intruder.own_keys();
    let too_few = Vec::from_iter(keys.iter().map(by_him).chain(silences[..2].to_vec()));
    for keeper in &keepers {
        assert_eq!(
            intruder.fence_by(keeper, &too_few, &[]).err(),
            Some(Code::Interrupted)
        );
    }
    let fence = |keeper, ends: &[End]| {
        eventually("true reports fence it", || {
            intruder.fence_by(keeper, &intruder.silences(), ends).ok()
        })
    };
    let ends = Vec::from_iter(keepers.iter().flat_map(|one| fence(one, &[]).end()));
    let reports = Vec::from_iter(keepers.iter().map(|one| fence(one, &ends)));
    let record = |keeper, successor| {
        let step = intruder.recording(&reports, successor).under(identity);
        intruder.as_replica(keeper, &step).map(drop)
    };
    let verdicts = Vec::from_iter(false_ones.iter().map(|it| record(&keepers[0], it)));
    assert_eq!(verdicts, vec![Err(Code::OpeningInvalid); false_ones.len()]);
    // Nor does a keeper's key pass his run off as the operators', who may seat anyone.
    let step = intruder.forged_record(&reports, false_ones.last().unwrap());
    let forged = intruder.as_replica(&keepers[2], &step.under(identity));
    assert_eq!(forged.err(), Some(Code::OpeningInvalid));

    // He has three keepers accept one sound successor, and wants a rival on the other two.
    let accept = |keeper, successor| {
        let successor = intruder.recording(&reports, successor).successor.hash();
        let step = KeeperAccept {
            ballot: BALLOT,
            successor,
        };
        intruder.as_replica(keeper, &step.under(identity))
    };
    let record_by = |keeper, successor, acceptances: &[_]| {
        let step = AcceptedRecord {
            step: intruder.recording(&reports, successor),
            acceptances: acceptances.to_vec(),
        };
        intruder.as_replica(keeper, &step.under(identity)).map(drop)
    };
    let most = Vec::from_iter(keepers[..3].iter().map(|it| accept(it, &whole).unwrap()));
    let mut few = Vec::from_iter(keepers[3..].iter().map(|it| accept(it, &rival).unwrap()));
    assert_eq!(accept(&keepers[2], &rival).err(), Some(Code::Interrupted));
    let mut said = most[2].statement.clone();
    said.successor = few[0].statement.successor;
    few.extend([most[2].clone(), few[0].clone(), Signed::by(&keys[0], said)]);
    assert_eq!(record(&keepers[4], &rival), Err(Code::Interrupted));
    assert_eq!(record_by(&keepers[4], &rival, &few), Err(Code::Interrupted));
    assert_eq!(record_by(&keepers[0], &whole, &most), Ok(()));

    // Nor does he fill a keeper's note with what nobody reads.
    let mut padded = intruder.recording(&reports, &whole);
    let padding = kedge_trust::Signature {
        key: vec![0; 17 << 20].into(),
        signature: Default::default(),
    };
    padded.successor.installation.signatures.push(padding);
    let step = AcceptedRecord {
        acceptances: intruder.acceptances_of(&padded.successor, &most),
        step: padded,
    };
    let recorded = intruder.as_replica(&keepers[1], &step.under(identity));
    assert_eq!(recorded.err(), Some(Code::BadRequest));

    // Nor does a keeper forget by restarting.
    keepers[2].kill();
    intruder.cluster.start(&keepers[2..3]);
    fence(&keepers[2], &ends);
    assert_eq!(accept(&keepers[2], &rival).err(), Some(Code::Interrupted));

    intruder.fence(&keepers[1], None, &[]).unwrap();
    assert_eq!(record(&keepers[1], &whole), Err(Code::NotApproved));
}

#[test]
fn a_fence_on_one_keeper_raises_an_alarm_and_the_replicas_finish_that_recovery() {
    let (intruder, witness) = Intruder::of("--recover-after 3s");
    let (cluster, keepers) = (&intruder.cluster, intruder.cluster.keepers());
    let signal = |signal| cluster.replicas().iter().for_each(|one| one.signal(signal));
    signal(Signal::STOP);
    eventually("one keeper is fenced", || {
        intruder
            .fence_by(&keepers[0], &intruder.silences(), &[])
            .ok()
    });
    intruder.on_hold(|| {
        signal(Signal::CONT);
        witness.pay(1);
        let status = eventually("it answers", || cluster.status(&keepers[0]));
        assert!(
            status["alarms"]
                .to_string()
                .contains("It started by itself")
        );
    });

    let probe = Probe.under(intruder.anchor.fingerprint());
    for keeper in &keepers {
        eventually("it goes on under a successor", || {
            intruder
                .as_replica(keeper, &probe)
                .err()
                .filter(|why| *why == Code::StaleIdentity)
        });
    }
    kedge("directory").with("--dir", cluster.dir()).ok();
    witness.check();
}

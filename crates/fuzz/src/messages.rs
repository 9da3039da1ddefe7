//! What replicas, mirrors and the recovery command send each other.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use kedge_api::query::{HistoryQuery, Query};
use kedge_books::{
    Attachment, Batch, Change, Decision, Hold, IdRunRoot, Member, NewAccount, Payment, PaymentId,
    PaymentName, Principal, Request, Signer,
};
use kedge_mirror::wire;
use kedge_peer as peer;
use kedge_protocol::{self as protocol, Append, Call, ServiceCall, Submit, Vote, steps};
use kedge_restore::{FirstSegment, Report};
use kedge_rules::clearance::Candidacy;
use kedge_store::{Entry, EntryId, Head, ReplicaId};
use kedge_trust::{Checkpoint, Epoch, Fingerprint, LedgerId, Seqno, ServiceKey, Term};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::pick;
use crate::sample::SAMPLE;
use crate::stamped::STAMPED;

/// The layout of what a run of the mirrors' feed says besides its blocks.
type Preface = (
    Vec<(Option<Head>, Vec<Entry>, EntryId)>,
    (Checkpoint, Bytes),
    Option<RangeInclusive<Seqno>>,
);

const DECODERS: [fn(&[u8]); 32] = [
    call,
    framed::<protocol::Reply>,
    framed::<wire::Call>,
    framed::<wire::Replied>,
    plain::<wire::Give>,
    plain::<wire::Feed>,
    plain::<FirstSegment>,
    plain::<wire::Ask>,
    plain::<(u8, wire::StreamPurpose)>,
    plain::<protocol::Appended>,
    plain::<protocol::VoteGiven>,
    plain::<protocol::Roll>,
    plain::<protocol::DiskReport>,
    plain::<protocol::Minted>,
    plain::<kedge_books::Reply>,
    plain::<Report>,
    plain::<protocol::SourceReport>,
    plain::<steps::Searched>,
    plain::<steps::Settings>,
    plain::<steps::Prepared>,
    plain::<steps::Vitals>,
    plain::<steps::Rehearsed>,
    plain::<(protocol::Appended, protocol::Reading)>,
    plain::<<protocol::Compare as protocol::Request>::Reply>,
    plain::<<protocol::Submit as protocol::Request>::Reply>,
    plain::<<protocol::AskOperators as protocol::Request>::Reply>,
    plain::<<protocol::ReadRelayed as protocol::Request>::Reply>,
    plain::<<steps::FetchFound as protocol::Request>::Reply>,
    plain::<kedge_history::Holdings>,
    plain::<kedge_history::Seqnos>,
    plain::<kedge_restore::ReplayStatus>,
    plain::<Preface>,
];

pub fn run(input: &[u8]) {
    if let Some((decode, bytes)) = pick(&DECODERS, input) {
        decode(bytes);
    }
}

pub fn plain<T: DeserializeOwned>(bytes: &[u8]) {
    let _ = postcard::from_bytes::<T>(bytes);
}

fn framed<T: DeserializeOwned>(frame: &[u8]) {
    let _ = peer::decode::<T>(frame);
}

fn call(frame: &[u8]) {
    if let Ok((_, Call::Service(_, ServiceCall::Submit(Submit(_, requests, ..))))) =
        peer::decode(frame)
    {
        replicas_agree_on(&requests);
    }
}

pub fn signer() -> Signer {
    Signer {
        key: Arc::new(ServiceKey::from_seed([0; 32])),
        ledger: LedgerId([0; 16]),
        epoch: Epoch(0),
    }
}

/// Whatever requests a leader takes, every replica can replay the block that it makes.
pub fn replicas_agree_on(requests: &[Request]) {
    for blocks in [&SAMPLE.blocks, &STAMPED.blocks] {
        let (before, _) = &blocks[blocks.len() - 1];
        let (mut leader, mut follower) = (before.clone(), before.clone());
        let (block, _) = leader.execute(requests, &signer(), Term(1));
        follower.replay(&block).unwrap();
        follower.commit();
        leader.commit();
        assert_eq!(follower.digest(), leader.digest());
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (key, entries) = (
        Fingerprint([1; 32]),
        SAMPLE.tail.entries().cloned().collect::<Vec<_>>(),
    );
    let leader = Vote {
        candidacy: Candidacy {
            term: Term(1),
            replica: ReplicaId(1),
        },
        won: true,
    };
    let packed = entries.iter().map(|it| Some(protocol::pack(it)));
    let packed = protocol::Entries::new(entries.clone(), packed.collect());
    let appends = [entries.clone().into(), packed].map(|entries| Append {
        leader,
        previous: None,
        entries,
        commit: None,
        occasional: Default::default(),
    });
    let service = requests()
        .into_iter()
        .map(|request| Submit(key, vec![request], None, None).into());
    let calls = service
        .chain(appends.map(ServiceCall::Append))
        .map(|call| Call::Service(key, call));
    let look = Call::Recovery(
        key,
        Box::new(
            steps::Look {
                anchor: SAMPLE.anchor.pem().into(),
            }
            .into(),
        ),
    );
    let query = Query::History(HistoryQuery::Receipt(Seqno(5)));
    let receipt = SAMPLE.snapshots[0].0.receipt.to_bytes().into();
    let others = [
        seed(
            2,
            &(1u8, 7u64, wire::Call::Query(Principal::Operator, query)),
        ),
        seed(
            4,
            &wire::Give::Offer(wire::Offer {
                receipt,
                outline: "outline".into(),
            }),
        ),
        seed(5, &wire::Feed::Full(vec![member()])),
        seed(
            6,
            &FirstSegment {
                head: SAMPLE.tail.head().clone(),
                entries,
            },
        ),
    ];
    // Zeros are the first variant of every enum, and empty lists.
    let zeros = (0..DECODERS.len() as u8).map(|decoder| seed(decoder, &(1u8, [[0u8; 32]; 6])));
    // Ones are a list of one item, an option that is set, and a text of one byte.
    let ones = (0..DECODERS.len() as u8).map(|decoder| seed(decoder, &[[1u8; 32]; 16]));
    calls
        .chain([look])
        .map(|call| seed(0, &(1u8, 7u64, call)))
        .chain(others)
        .chain(zeros)
        .chain(ones)
        .collect()
}

fn seed(decoder: u8, message: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(message, vec![decoder]).unwrap()
}

pub fn changes() -> Vec<Change> {
    let of_request = |request| match request {
        Request::Changes(changes) => changes,
        _ => Vec::new(),
    };
    requests().into_iter().flat_map(of_request).collect()
}

pub fn member() -> Member {
    Member {
        name: "mirror1".into(),
        url: "https://localhost:1".into(),
        key: Fingerprint([2; 32]),
    }
}

/// The id of one that the sample has.
pub fn account(number: usize) -> String {
    let state = SAMPLE.blocks[SAMPLE.blocks.len() - 1].0.state();
    state.balances().nth(number).unwrap().0.into()
}

pub fn requests() -> Vec<Request> {
    let payment = |to| Payment {
        from: account(0),
        to: account(to),
        amount: 5,
        currency: "EUR".into(),
        reference: "é".into(),
        ..Default::default()
    };
    let payments: Vec<_> = (0..4).map(payment).collect();
    let with_ids = |turn| {
        let named = payments
            .iter()
            .zip(0..4)
            .map(|(payment, number)| kedge_books::PaymentRef {
                id: Some(PaymentId::v4([number; 16])),
                ..payment.borrowed()
            });
        Request::Payments(Batch::on("bank01", turn, named).unwrap()).with_ids_unchecked()
    };
    let account = NewAccount {
        id: "new".into(),
        bank: "bank01".into(),
        currency: "EUR".into(),
        credit_limit: 9,
    };
    let key = Fingerprint([3; 32]);
    let mut requests = vec![
        Request::Payments(Batch::new("bank01", "fuzz", 1, &payments).unwrap()),
        with_ids(None),
        with_ids(Some(("fuzz", 2))),
        Request::cancel("bank01", PaymentId::v4([9; 16])).with_ids_unchecked(),
        Request::IdRuns(vec![IdRunRoot {
            level: 1,
            last: 8,
            root: kedge_trust::Hash([4; 32]),
        }]),
        Request::accounts(vec![account]).unwrap(),
        Request::Changes(vec![
            Change::AddBank {
                name: "new".into(),
                key,
            },
            Change::RevokeKey { key },
        ]),
        Request::Changes(vec![Change::AddMirror(member()), Change::SnapshotEvery(3)]),
        Request::Endorsement(SAMPLE.chain.links()[0].clone()),
    ];
    requests.extend(holds(&payments[1].to));
    requests
}

/// From the account `new`: a hold that expires, one that is confirmed, and one that stays open.
fn holds(to: &str) -> [Request; 3] {
    let (bank, id) = (
        || String::from("bank01"),
        |number| PaymentId::v4([number; 16]),
    );
    let held = [(21, 1), (22, 9000), (23, 9000)].map(|(number, ms)| Payment {
        id: Some(id(number)),
        from: "new".into(),
        to: to.into(),
        amount: 1,
        currency: "EUR".into(),
        reference: "é".into(),
        hold: Some(Hold {
            ms,
            decider: Some(bank()),
        }),
        not_after: Some(kedge_trust::Time::MAX),
        returns: Some(Box::new(PaymentName {
            bank: bank(),
            id: id(number - 20),
        })),
        attachment: Some(Attachment(vec![0xff])),
    });
    let batch = Batch::atomic("bank01", None, held.iter().map(Payment::borrowed));
    let confirmation = Decision {
        bank: bank(),
        id: id(22),
        confirm: true,
        was_settled: false,
    };
    [
        Request::Payments(batch.unwrap()).with_ids_unchecked(),
        Request::decisions("bank01", vec![confirmation], true).unwrap(),
        Request::Expire,
    ]
}

//! Orders, their proofs, and blocks in which a false leader has changed them.

use std::sync::{Arc, LazyLock};

use kedge_books::{
    Batch, Block, Change, Executor, NewAccount, Payment, Request, Signing, State, item_of,
};
use kedge_trust::{Authorship, BlockHeader, Format, OwnKey, Scope, Seed, SignedOrder, Term, Time};

use crate::messages::signer;

/// A state in which one bank must sign, a sound block after it, and that block's order.
static SIGNED: LazyLock<(Executor, Block, SignedOrder)> = LazyLock::new(|| {
    let (signer, key, seed) = (signer(), OwnKey::from_seed([1; 32]), Seed([2; 32]));
    let mut executor = Executor::new(State::new(Format::V5));
    let account = |id: &str| NewAccount {
        id: id.into(),
        bank: "north".into(),
        currency: "EUR".into(),
        credit_limit: 100,
    };
    let bank = Change::AddBank {
        name: "north".into(),
        key: key.fingerprint(),
    };
    let accounts = Request::accounts(vec![account("a"), account("b")]).unwrap();
    let genesis = Request::Genesis {
        ledger: signer.ledger,
        key: signer.key.public(),
    };
    executor.execute(
        &[genesis, Request::Changes(vec![bank]), accounts],
        &signer,
        Term(0),
    );
    executor.commit();
    executor.demand_signatures(Signing {
        banks: true,
        ..Signing::default()
    });
    let payments = ["x", "x", "x", "y", "x"].map(|id| Payment {
        id: id.parse().ok(),
        from: "a".into(),
        to: "b".into(),
        amount: 1,
        currency: "EUR".into(),
        ..Payment::default()
    });
    let request = Request::Payments(Batch::new("north", "c", 1, &payments).unwrap());
    let order = request.order(
        Scope::of(signer.ledger, &[]),
        (Time::UNSET, Time::UNSET),
        &seed,
    );
    let (order, mut lookup) = (SignedOrder::by(&key, order.unwrap()), request.lookup());
    lookup.through = executor.tip();
    let request = (request.signed(order.clone(), seed).unwrap()).looked_up(Arc::new(lookup));
    let (block, _) = executor.clone().execute(&[request], &signer, Term(1));
    executor.clone().replay(&block).unwrap();
    (executor, block, order)
});

pub fn seeds() -> Vec<Vec<u8>> {
    let (_, block, order) = &*SIGNED;
    let authorship = block.authorship(block.first.next(), |_| Some(Vec::new()));
    vec![
        block.records.to_vec(),
        order.to_bytes(),
        authorship.unwrap().to_bytes(),
    ]
}

/// Each has one encoding. As a block's records under a valid header, they book only what was signed.
pub fn run(input: &[u8]) {
    let (executor, sound, order) = &*SIGNED;
    if let Ok(found) = SignedOrder::from_bytes(input) {
        assert_eq!(found.to_bytes(), input);
        assert!(found.author() != order.author() || found.order == order.order);
    }
    assert!((Authorship::from_bytes(input).iter()).all(|it| it.to_bytes() == input));

    let mut block = Block {
        records: input.to_vec().into(),
        ..sound.clone()
    };
    block.count = block.records().count() as u32;
    let mut tree = executor.state().frontier().clone();
    block.leaf_hashes().into_iter().for_each(|it| tree.push(it));
    let header = BlockHeader {
        size: block.last(),
        root: tree.root(),
        ..BlockHeader::peek(&sound.signature).unwrap()
    };
    block.signature = header.sign(&signer().key);
    let items = |block: &Block| Vec::from_iter(block.leaves().filter_map(|it| item_of(&it)));
    if executor.clone().replay(&block).is_ok() {
        assert!(items(&block).iter().all(|it| items(sound).contains(it)));
    }
    let _ = block.authorship(block.first.next(), |_| Some(Vec::new()));
}

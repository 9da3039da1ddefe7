//! Salts, times, and the step from format 1 to format 2.

use kedge_books::*;
use kedge_trust::merkle::{self, Nodes};
use kedge_trust::{Format, Hash, Seqno, Term, Time, leaf};

use crate::harness::*;

/// What the spy knows of the others' payment: everything but its amount, which is below this.
const AMOUNTS: u64 = 3000;
const AMOUNT: u64 = 1789;

fn between_others(amount: u64) -> Payment {
    payment("n1", "n2", amount)
}

/// North pays between its own accounts, and south's own payment comes right before or after.
fn neighbours(mut leader: Leader, amount: u64, is_spy_first: bool, shares_block: bool) -> Leader {
    let mut requests = [
        pay("north", "gw", 1, &[between_others(amount)]),
        pay("south", "gw", 1, &[payment("s1", "n1", 1)]),
    ];
    requests.rotate_left(is_spy_first.into());
    for block in requests.chunks(1 + usize::from(shares_block)) {
        leader.commit(block);
    }
    leader
}

/// Two banks, in a ledger whose size is even, so that the next two leaves are siblings.
fn banks(format: Format) -> Leader {
    let mut leader = Leader::small_in(format);
    leader.ask(open([account("n3", "north", "EUR", 0)]));
    leader
}

fn leaves(leader: &Leader) -> Vec<bytes::Bytes> {
    leader.blocks.iter().flat_map(Block::leaves).collect()
}

/// The leaf of south's payment, and the path that its receipt would hold.
fn spys_receipt(leader: &Leader) -> (Vec<u8>, Vec<Hash>) {
    let leaves = leaves(leader);
    let is_own = |leaf: &bytes::Bytes| parties(leaf).is_some_and(|to| to.sender == b"south");
    let index = leaves.iter().position(is_own).unwrap();
    let hashes: Vec<_> = leaves.iter().map(|leaf| merkle::leaf_hash(leaf)).collect();
    let mut nodes = Nodes::new();
    nodes.add_leaves(0, &hashes);
    let path = nodes.inclusion_proof(index as u64, hashes.len() as u64);
    (leaves[index].to_vec(), path.unwrap())
}

/// Runs the product's own code on each guess, and tries each resulting record with no trailer, with
/// the spy's own trailer, and with a salt of zeros. The spy's secrets are not the leader's.
fn search(format: Format, is_spy_first: bool, shares_block: bool) -> Option<u64> {
    let start = banks(format);
    let (own, path) = spys_receipt(&neighbours(
        start.clone(),
        AMOUNT,
        is_spy_first,
        shares_block,
    ));
    let trailer = &own[own.len() - leaf::TRAILER_LEN..];
    let zero_salt = [&trailer[..Time::LEN], &[0; leaf::SALT_LEN]].concat();
    (1..AMOUNTS).find(|&amount| {
        let guess = neighbours(
            start.clone().with_other_secrets(),
            amount,
            is_spy_first,
            shares_block,
        );
        let blocks = &guess.blocks[start.blocks.len()..];
        let records = blocks.iter().flat_map(Block::records);
        let mut tried = records
            .flat_map(|record| [&[], trailer, &zero_salt].map(|end| [record, end].concat()))
            .chain(blocks.iter().flat_map(Block::leaves).map(Vec::from))
            .filter(|leaf| parties(leaf).is_some_and(|to| to.sender == b"north"));
        tried.any(|leaf| path.contains(&merkle::leaf_hash(&leaf)))
    })
}

#[test]
fn a_search_over_a_receipts_path_finds_the_neighbours_amount_in_format_1_and_not_in_format_2() {
    for (is_spy_first, shares_block) in [(true, true), (true, false), (false, true), (false, false)]
    {
        assert_eq!(search(Format::V1, is_spy_first, shares_block), Some(AMOUNT));
        assert_eq!(search(Format::V2, is_spy_first, shares_block), None);
    }
}

#[test]
fn a_payee_cannot_guess_the_rest_of_a_request_from_the_digest_in_its_leaf() {
    let search = |format| {
        let last_body = |mut leader: Leader, amount| {
            let payments = [between_others(amount), payment("n1", "s1", 1)];
            let (block, _) = leader.execute(&[pay("north", "gw", 1, &payments)]);
            block.records().last().unwrap().to_vec()
        };
        let start = banks(format);
        let seen = last_body(start.clone(), AMOUNT);
        (1..AMOUNTS).find(|&amount| last_body(start.clone().with_other_secrets(), amount) == seen)
    };
    assert_eq!([Format::V1, Format::V2].map(search), [Some(AMOUNT), None]);
}

#[test]
fn every_leaf_has_a_salt_of_its_own_and_none_holds_its_blocks_secret() {
    let mut leader = banks(Format::V2);
    leader.ask(pay("north", "gw", 1, &vec![between_others(1); 3000]));
    let leaves = leaves(&leader);
    let salts = leaves
        .iter()
        .map(|leaf| leaf.last_chunk::<{ leaf::SALT_LEN }>());
    assert_eq!(
        salts.collect::<std::collections::HashSet<_>>().len(),
        leaves.len()
    );
    for block in &leader.blocks {
        let secret = block.stamp.unwrap().secret;
        let hashes = block.leaf_hashes();
        for (seqno, (leaf, hash)) in (block.first.0..).zip(block.leaves().zip(hashes)) {
            assert!(
                !leaf
                    .windows(8)
                    .any(|part| secret.windows(8).any(|own| own == part))
            );
            assert_eq!(merkle::leaf_hash(&leaf), hash);
            assert_eq!(block.leaf(Seqno(seqno)), Some(leaf));
        }
    }
}

#[test]
fn no_hash_in_a_salted_leafs_path_covers_just_a_few_unsalted_leaves() {
    for unsalted in 1..=130 {
        let mut leader = Leader::small();
        leader.ask(pay("north", "gw", 1, &vec![between_others(1); unsalted]));
        let border = leaves(&leader).len();
        leader.ask(Request::Upgrade(Format::NEWEST, Vec::new()));
        leader.ask(pay("south", "gw", 1, &[payment("s1", "n1", 1)]));
        let (_, path) = spys_receipt(&leader);
        let hashes: Vec<_> = leader.blocks.iter().flat_map(Block::leaf_hashes).collect();
        for width in [1, 2, 4, 8, 16, 32] {
            let mut nodes = hashes[..border].chunks_exact(width).map(merkle::root_of);
            assert!(
                !nodes.any(|node| path.contains(&node)),
                "{unsalted} payments"
            );
        }
    }
}

#[test]
fn an_upgrade_closes_its_segment_happens_once_and_can_be_rolled_back() {
    let mut leader = Leader::small();
    let before = leader.executor.digest();
    let upgrade = Request::Upgrade(Format::NEWEST, Vec::new());
    let (shared, _) = leader.execute(&[upgrade.clone(), open([account("n3", "north", "EUR", 0)])]);
    assert_eq!((shared.count, shared.stamp), (1, None));
    leader.executor.rollback();

    let (block, _) = leader.execute(std::slice::from_ref(&upgrade));
    assert_eq!(
        (block.begins_format(), block.closes.is_some()),
        (Some(Format::NEWEST), true)
    );
    assert_eq!(leader.executor.committed().format(), Format::V1);
    leader.executor.rollback();
    assert_eq!(leader.executor.digest(), before);

    leader.ask(upgrade.clone());
    assert_eq!(leader.follower().digest(), leader.executor.digest());
    assert_eq!(leader.execute(&[upgrade]).0.count, 0);
}

#[test]
fn a_block_in_the_wrong_format_or_with_an_earlier_time_is_refused() {
    let request = [pay("north", "gw", 1, &[between_others(1)])];
    let refuses = |leader: &Leader, block: Block, why: &str| {
        let end = leader.executor.state().frontier();
        let mut end = end.clone();
        block
            .leaf_hashes()
            .into_iter()
            .for_each(|hash| end.push(hash));
        let in_order = leader.follower().replay(&block);
        let in_bulk = leader.follower().replay_hashed(&[block], end);
        for refusal in [in_order, in_bulk].map(Result::unwrap_err) {
            assert!(refusal.detail.contains(why), "{refusal}");
        }
    };
    let [old, new] = [Format::V1, Format::V2].map(banks);
    let [unstamped, stamped] = [&old, &new].map(|leader| leader.clone().execute(&request).0);
    refuses(&old, stamped.clone(), "format");
    refuses(&new, unstamped, "time");
    let stamp = stamped.stamp.map(|stamp| Stamp {
        time: Time::from_millis(new.executor.state().time().millis() - 1),
        ..stamp
    });
    refuses(&new, Block { stamp, ..stamped }, "time");
}

#[test]
fn time_never_decreases_an_opening_repeats_it_and_a_resend_gets_the_first_time() {
    let mut leader = banks(Format::V2);
    let request = pay("north", "gw", 1, &[between_others(1)]);
    let reply = leader.ask(request.clone());
    let Reply::Payments {
        time: Some(time), ..
    } = reply
    else {
        panic!("{reply:?} has no time")
    };
    let time_of = |block: &Block| {
        Transaction::decode(&block.leaf(block.first).unwrap())
            .unwrap()
            .time
    };
    assert_eq!(time_of(leader.blocks.last().unwrap()), Some(time));

    leader.time = Time::from_millis(5);
    leader.ask(open([account("n4", "north", "EUR", 0)]));
    assert_eq!(time_of(leader.blocks.last().unwrap()), Some(time));
    let change = Request::Changes(vec![add_bank("east", 9)]);
    let (opening, _) = leader.follower().execute(&[change], &signer(), Term(0));
    assert_eq!(time_of(&opening), Some(time));

    leader.time = Time::MAX;
    assert_eq!(leader.ask(request), reply);
}

//! The walker, on chains that a thief of every retired key has tampered with.

use std::collections::BTreeMap;

use kedge_trust::{Anchor, Chain, Endorsement, Epoch, Hash, LedgerId, Link, Seqno};
use rand::prelude::*;

use crate::history::{History, badly_signed, key};

type Verdict = Result<Vec<Link>, &'static str>;

fn walk(anchor: &Anchor, links: &[Link], seqno: u64) -> Verdict {
    let chain = Chain::walk_to_seqno(anchor, links, Seqno(seqno));
    chain
        .map(|chain| chain.links().to_vec())
        .map_err(|error| error.code().name())
}

/// The rules of `docs/formats/signed.md` at their plainest: it searches the list for everything,
/// and shares no logic with the walker.
fn naive_walk(anchor: &Anchor, links: &[Link], seqno: u64) -> Verdict {
    let bad = |link: &Link| link.check_signature().is_err();
    let anchors: Vec<usize> = (0..links.len())
        .filter(|at| links[*at].signer() == anchor.key())
        .collect();
    match anchors.last() {
        None if links.iter().any(bad) => Err("chain_forged"),
        None => Err("not_endorsed"),
        Some(_) if anchors.iter().any(|at| bad(&links[*at])) => Err("chain_forged"),
        Some(last)
            if anchors
                .iter()
                .any(|at| links[*at].bytes() != links[*last].bytes()) =>
        {
            Err("chain_ambiguous")
        }
        Some(last) => naive_path(links, *last, seqno),
    }
}

fn naive_path(links: &[Link], at: usize, seqno: u64) -> Verdict {
    let child = links[at].claims();
    let sound = match (child.epoch.0, child.first.0, child.previous_link) {
        (1, 1, None) | (2.., 2.., Some(_)) => child.first <= child.last,
        _ => false,
    };
    if !sound {
        return Err("chain_forged");
    }
    if child.first.0 <= seqno {
        return Ok(vec![links[at].clone()]);
    }
    let is_parent = |link: &Link| Some(Hash::sha256(link.bytes())) == child.previous_link;
    let Some(parent) = links.iter().find(|link| is_parent(link)) else {
        let stand_in = links.iter().any(|link| link.signer() == child.previous);
        return Err(if stand_in {
            "chain_forged"
        } else {
            "chain_gapped"
        });
    };
    let claims = parent.claims();
    if (parent.signer(), claims.ledger, claims.epoch.next())
        != (child.previous, child.ledger, child.epoch)
        || parent.check_signature().is_err()
    {
        return Err("chain_forged");
    }
    if claims.last.next() != child.first {
        return Err("chain_gapped");
    }
    let earlier = links[..at]
        .iter()
        .rposition(is_parent)
        .ok_or("chain_reordered")?;
    Ok([naive_path(links, earlier, seqno)?, vec![links[at].clone()]].concat())
}

fn alter(claims: &mut Endorsement, random: &mut StdRng) {
    match random.random_range(0..8) {
        0 => claims.root = Hash(random.random()),
        1 => claims.last.0 += 1,
        2 => claims.first.0 += 1,
        3 => claims.epoch.0 += 1,
        4 => claims.epoch.0 -= 1,
        5 => claims.ledger = LedgerId(random.random()),
        6 => claims.previous = key(9, 0).public(),
        _ => claims.previous_link = claims.previous_link.xor(Some(Hash(random.random()))),
    }
}

/// Makes one change to `links`. Returns whether that needed the anchor's own key.
fn tamper(history: &History, links: &mut Vec<Link>, random: &mut StdRng) -> bool {
    let epoch = random.random_range(0..history.links.len());
    let (here, there) = (
        random.random_range(0..=links.len()),
        random.random_range(0..=links.len()),
    );
    let by_own_key = history.link_by(&history.keys[epoch + 1], epoch, |claims| {
        alter(claims, random)
    });
    let needs_anchor = epoch + 1 == history.links.len();
    let mut replace = |link: Link| {
        links
            .iter_mut()
            .filter(|old| **old == history.links[epoch])
            .for_each(|old| *old = link.clone())
    };
    match random.random_range(0..9) {
        0 => replace(badly_signed(&history.links[epoch])),
        1 => {
            replace(by_own_key);
            return needs_anchor;
        }
        2 => {
            links.insert(here, by_own_key);
            return needs_anchor;
        }
        3 if here.max(there) < links.len() => links.swap(here, there),
        4 if here < links.len() => drop(links.remove(here)),
        5 => links.insert(here, history.links[epoch].clone()),
        6 => links.insert(
            here,
            history.link_by(&key(8, random.random_range(0..99)), epoch, |_| ()),
        ),
        7 => links.insert(here, History::new(7, &[1, 2, 1]).links[there % 2].clone()),
        _ => links.insert(here, badly_signed(&history.links[epoch])),
    }
    false
}

#[test]
fn the_walker_agrees_with_a_naive_one_and_accepts_only_the_true_chain() {
    let mut verdicts = BTreeMap::<_, u32>::new();
    for seed in 0..4000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let lengths: Vec<u64> = (0..random.random_range(2..9))
            .map(|_| random.random_range(1..4))
            .collect();
        let history = History::new(1, &lengths);
        let seqno = random.random_range(1..=history.ends[lengths.len() - 2]);
        let (mut links, mut anchor_stolen) = (history.links.clone(), false);
        for _ in 0..random.random_range(0..4) {
            anchor_stolen |= tamper(&history, &mut links, random);
        }
        let verdict = walk(&history.anchor(), &links, seqno);
        assert_eq!(
            verdict,
            naive_walk(&history.anchor(), &links, seqno),
            "seed {seed}"
        );
        if let (Ok(path), false) = (&verdict, anchor_stolen) {
            assert_eq!(
                path,
                &history.links[history.epoch_of(seqno)..],
                "seed {seed}"
            );
        }
        *verdicts.entry(verdict.err()).or_default() += 1;
    }
    assert!(
        verdicts.len() == 6 && verdicts.values().all(|count| *count >= 50),
        "{verdicts:?}"
    );
}

#[test]
fn dangling_foreign_and_repeated_links_are_skipped_wherever_they_lie() {
    let (history, foreign) = (History::new(1, &[3; 7]), History::new(2, &[3; 7]));
    for seed in 0..200 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut links = history.links.clone();
        for epoch in 0..6 {
            let dangling = history.link_by(&key(8, epoch), epoch, |claims| claims.last.0 += 1);
            for link in [
                dangling,
                foreign.links[epoch].clone(),
                history.links[epoch].clone(),
            ] {
                links.insert(random.random_range(0..=links.len()), link);
            }
        }
        let chain = Chain::walk(&history.anchor(), &links, Epoch(0)).unwrap();
        assert_eq!(
            (chain.links(), chain.ignored()),
            (&history.links[..], 12),
            "seed {seed}"
        );
    }
}

#[test]
fn a_whole_history_rewritten_with_retired_keys_does_not_reach_the_anchor() {
    let history = History::new(1, &[3; 5]);
    let mut links = history.rewritten(2).links;
    links.pop();
    assert_eq!(walk(&history.anchor(), &links, 2), Err("not_endorsed"));
    links.push(history.links[3].clone());
    assert_eq!(walk(&history.anchor(), &links, 2), Err("chain_forged"));
}

#[test]
fn a_chain_tells_each_epochs_key_range_and_root() {
    let history = History::new(1, &[2, 3, 1, 4]);
    let chain = Chain::walk(&history.anchor(), &history.links, Epoch(1)).unwrap();
    let epochs: Vec<_> = (1..=8)
        .map(|seqno| chain.epoch_of(Seqno(seqno)).map(|epoch| epoch.0))
        .collect();
    assert_eq!(
        epochs,
        [
            None,
            None,
            Some(1),
            Some(1),
            Some(1),
            Some(2),
            Some(3),
            Some(3)
        ]
    );
    let keys: Vec<_> = (0..5).map(|epoch| chain.key_of(Epoch(epoch))).collect();
    let key = |epoch: usize| Some(history.keys[epoch].public());
    assert_eq!(keys, [None, key(1), key(2), key(3), None]);
    assert_eq!(
        chain.end_of(Epoch(1)),
        Some((Seqno(5), history.proof(1, 5).0))
    );
    assert_eq!(chain.end_of(Epoch(3)), None);
}

#[test]
fn extending_a_chain_is_as_strict_as_walking_it() {
    let history = History::new(1, &[2; 5]);
    let mut chain = Chain::genesis(&history.anchor_at(0));
    for (epoch, link) in history.links.iter().enumerate() {
        let (anchor, own_key) = (history.anchor_at(epoch + 1), &history.keys[epoch + 1]);
        let wrong = [
            badly_signed(link),
            history.link_by(&key(8, 0), epoch, |_| ()),
            history.link_by(own_key, epoch, |claims| claims.first.0 += 1),
            history.link_by(own_key, epoch, |claims| claims.epoch.0 += 1),
            history.link_by(own_key, epoch, |claims| claims.previous = own_key.public()),
            history.link_by(own_key, epoch, |claims| {
                claims.previous_link = Some(claims.root)
            }),
        ];
        assert!(
            wrong
                .into_iter()
                .all(|link| chain.extend(&anchor, link).is_err())
        );
        chain = chain.extend(&anchor, link.clone()).unwrap();
    }
    assert_eq!(
        chain,
        Chain::walk(&history.anchor(), &history.links, Epoch(0)).unwrap()
    );
}

#[test]
fn a_receipt_verifies_after_ten_thousand_recoveries() {
    let history = History::new(1, &[1; 10_001]);
    let sidecar = kedge_trust::Sidecar::from_bytes(&history.sidecar(1).to_bytes()).unwrap();
    assert_eq!(sidecar.links.len(), 10_000);
    let proven = history
        .receipt(0, 1)
        .verify(&history.anchor(), Some(&sidecar))
        .unwrap();
    assert_eq!(proven.bytes(), history.leaves[0]);
}

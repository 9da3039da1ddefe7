//! Whom a caller follows. Each case is also a golden file, for other implementations.

use kedge_trust::{
    Anchor, Checkpoint, Completeness, Endorsement, Epoch, Lineage, Link, OwnKey, Roster, Seqno,
    Signed, Statement, Succession, generate_credentials, merkle,
};
use serde::{Deserialize, Serialize};

use crate::story::{FULL, LEDGER, SEVEN, Story, check_golden, roster, signed};

const GOLDEN: &str = "tests/golden/successions.jsonl";

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Case {
    name: String,
    /// `follows`, or the code of the refusal.
    verdict: String,
    held: String,
    pinned: Option<Roster>,
    lineage: Lineage,
}

fn case(name: &str, verdict: &str, story: Story) -> Case {
    Case {
        name: name.into(),
        verdict: verdict.into(),
        held: Story::new().0.certificate,
        pinned: None,
        lineage: story.0,
    }
}

fn cases() -> Vec<Case> {
    let follows = |name, story| case(name, "follows", story);
    let invalid = |name, story| case(name, "succession_invalid", story);
    let (new, five, four) = (Story::new, &SEVEN[..5], &SEVEN[..4]);
    let (disks, of, after) = (4, 7, Seqno(10));
    let running = Completeness::MajorityRunning { disks, of };
    let attested = Completeness::MajorityAttested { disks, of };
    let lossy = Completeness::LossAccepted { disks, of, after };
    let (others, all) = ([11, 12, 13], [1, 2, 3, 4, 5, 11, 12, 13]);
    let moved = || new().change(&others, four);
    let other_ballot = |lineage: &mut Lineage| {
        let first = &mut lineage.successions[0];
        let later = Succession {
            ballot: (2, 0),
            ..first.statement.clone()
        };
        first
            .signatures
            .extend(signed(later, &[4, 5, 6]).signatures);
    };
    let thiefs_roster = |lineage: &mut Lineage| {
        let first = roster(Some(&lineage.rosters[0].statement), &Story::key(1), &others);
        lineage.certificate = Story::key(1)
            .anchor_naming(&first, None, Epoch(1))
            .pem()
            .into();
        lineage.rosters[1] = Signed::new(first);
    };
    let by_service_keys = |lineage: &mut Lineage| {
        let succession = lineage.successions[1].statement.clone();
        lineage.successions[1] = signed(succession, &[1, 2, 3, 100, 101, 102]);
    };
    let by_root = |lineage: &mut Lineage| {
        let claims = Endorsement {
            operators_replaced: true,
            ..*lineage.links[0].claims()
        };
        lineage.links[0] = Link::sign(&claims, &Story::key(1));
        let succession = Succession {
            link: lineage.links[0].clone(),
            ..lineage.successions[0].statement.clone()
        };
        lineage.successions[0] = signed(succession, &SEVEN);
    };
    let pinned = Some(moved().last_roster().clone());
    vec![
        follows("nothing-new", new()),
        follows("one-recovery", new().recover(FULL, five)),
        follows("a-running-majority", new().recover(running, four)),
        follows(
            "all-moved-then-recovered",
            moved().recover(FULL, &others).change(&others, four),
        ),
        follows(
            "onto-others-and-back",
            new()
                .recover_onto(&others, FULL, false, five)
                .recover(FULL, &others),
        ),
        follows(
            "mid-change",
            moved().recover_onto(&others, FULL, true, &all),
        ),
        Case {
            pinned: pinned.clone(),
            ..follows("through-the-pin", moved().recover(FULL, &others))
        },
        case("a-loss", "loss_accepted", new().recover(lossy, &SEVEN)),
        case(
            "a-loss-after-attested-disks",
            "loss_accepted",
            new()
                .recover(attested, four)
                .recover(lossy, &[])
                .recover(FULL, five),
        ),
        case(
            "attested-disks",
            "disks_attested",
            new().recover(attested, &SEVEN),
        ),
        invalid(
            "a-drill",
            new().recover(Completeness::Drill { disks, of, after }, &SEVEN),
        ),
        invalid(
            "dangling",
            new()
                .recover(FULL, five)
                .edit(|all| all.successions.clear()),
        ),
        invalid(
            "operators-replaced",
            new().recover(FULL, five).edit(by_root),
        ),
        invalid("too-few", new().recover(FULL, four)),
        invalid("too-few-running", new().recover(running, &[1, 2, 3])),
        invalid("repeated-signers", new().recover(FULL, &[1, 2, 3, 3, 2, 1])),
        invalid(
            "mixed-ballots",
            new().recover(FULL, &[1, 2, 3]).edit(other_ballot),
        ),
        invalid("strangers", new().recover(FULL, &[1, 2, 3, 11, 12, 13])),
        invalid(
            "every-service-key-and-three-replicas",
            new()
                .recover(FULL, five)
                .recover(running, &[])
                .edit(by_service_keys),
        ),
        invalid(
            "another-roster-in-the-certificate",
            new().recover(FULL, five).edit(thiefs_roster),
        ),
        invalid(
            "a-change-by-a-minority",
            new().change(&others, &[1, 2, 3]).recover(FULL, &others),
        ),
        invalid(
            "mid-change-without-the-old",
            moved().recover_onto(&others, FULL, true, &others),
        ),
        invalid(
            "mid-change-without-a-change",
            new().recover_onto(&SEVEN, FULL, true, &SEVEN),
        ),
        invalid("by-the-replaced", moved().recover(FULL, &SEVEN)),
        invalid(
            "a-skipped-epoch",
            new()
                .recover(FULL, five)
                .recover(FULL, five)
                .edit(|all| drop(all.links.remove(0))),
        ),
        Case {
            pinned,
            ..invalid("around-the-pin", new().recover(FULL, &SEVEN))
        },
        Case {
            held: Story::key(0).certificate(LEDGER, Epoch(0)),
            ..invalid("no-roster-named", new().recover(FULL, five))
        },
    ]
}

fn verdict(case: &Case) -> String {
    let held = Anchor::from_pem(case.held.as_bytes()).unwrap();
    match case.lineage.follow(&held, case.pinned.as_ref()) {
        Ok(followed) => {
            assert_eq!(followed.anchor().pem(), case.lineage.certificate);
            assert_eq!(
                *followed.roster(),
                case.lineage.rosters.last().unwrap().statement
            );
            "follows".into()
        }
        Err(halt) => halt.code().to_string(),
    }
}

#[test]
fn a_caller_follows_only_what_enough_replicas_signed_without_loss() {
    let cases = cases();
    check_golden(GOLDEN, &cases);
    for made in cases {
        assert_eq!(verdict(&made), made.verdict, "{}", made.name);
    }
}

#[test]
fn a_roster_counts_only_under_the_certificates_own_signature() {
    use base64::Engine;
    let (story, key) = (Story::new(), Story::key(0));
    let named = story.last_roster().hash();
    assert_eq!(
        Anchor::from_pem(story.0.certificate.as_bytes())
            .unwrap()
            .roster(),
        Some(named)
    );

    let mut der = kedge_trust::certificate_from_pem(story.0.certificate.as_bytes()).unwrap();
    let at = der
        .windows(64)
        .position(|text| text == named.to_string().as_bytes());
    der[at.unwrap()..][..64].fill(b'0');
    let text = base64::engine::general_purpose::STANDARD.encode(der);
    let pem = format!("-----BEGIN CERTIFICATE-----\n{text}\n-----END CERTIFICATE-----\n");
    let doctored = Anchor::from_pem(pem.as_bytes()).unwrap();
    assert_eq!((doctored.key(), doctored.roster()), (key.public(), None));
}

#[test]
fn a_nodes_usual_key_signs_under_the_name_that_the_ledger_lists() {
    let (credentials, story) = (generate_credentials("replica1"), Story::new());
    let key = OwnKey::from_pem(credentials.key_pem.as_bytes()).unwrap();
    let signature = key.sign(story.last_roster());
    assert_eq!(
        signature.signer(story.last_roster()),
        Some(credentials.fingerprint)
    );
    assert_eq!(
        signature.signer(story.change(&[1], &[]).last_roster()),
        None
    );
}

#[test]
fn a_checkpoint_shows_a_history_that_was_rolled_back() {
    let tree = |leaves: &[u8]| {
        let hashes: Vec<_> = leaves
            .iter()
            .map(|leaf| merkle::leaf_hash(&[*leaf]))
            .collect();
        Checkpoint {
            seqno: Seqno(leaves.len() as u64),
            root: merkle::root_of(&hashes),
        }
    };
    let (key, seen, proof) = (Story::key(0), tree(&[1, 2]), [merkle::leaf_hash(&[3])]);
    let signed = tree(&[1, 2, 3]).sign(&key, LEDGER, Epoch(0));
    let now = Checkpoint::verify(&signed, &key.anchor(LEDGER, Epoch(0))).unwrap();
    assert_eq!(now.holds(&seen, &proof), Ok(()));
    assert!(tree(&[1]).holds(&seen, &[]).is_err());
    assert!(tree(&[1, 9, 3]).holds(&seen, &proof).is_err());
    assert!(Checkpoint::verify(&signed, &Story::key(1).anchor(LEDGER, Epoch(1))).is_err());
}

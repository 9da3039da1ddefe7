//! Replies to `GET /v1/succession`, which any node may send.

use std::sync::LazyLock;

use kedge_trust::{Anchor, Lineage, LineageRecords, Pins, Route};
use serde::Deserialize;

use crate::{pick, picking};

#[derive(Deserialize)]
pub struct Case {
    verdict: String,
    held: String,
    #[serde(default)]
    pub pins: Pins,
    pub lineage: Lineage,
}

/// The golden cases that a caller follows. The last has a policy.
pub static CASES: LazyLock<Vec<Case>> = LazyLock::new(|| {
    let signed = include_str!("../../trust/tests/golden/successions.jsonl").lines();
    let lines = signed.chain(include_str!("../../trust/tests/golden/keepers.jsonl").lines());
    let lines = lines.chain(include_str!("../../trust/tests/golden/approvals.jsonl").lines());
    let cases = lines.map(|line| serde_json::from_str::<Case>(line).unwrap());
    cases
        .filter(|case| matches!(&*case.verdict, "follows" | "approved"))
        .collect()
});

/// In postcard, where a changed byte reaches the verifier more often than in JSON and hex.
pub fn seeds() -> Vec<Vec<u8>> {
    picking((CASES.iter()).map(|case| postcard::to_stdvec(&case.lineage).unwrap()))
}

/// No input leads to a roster, a policy or keepers that the true nodes did not sign for.
pub fn run(input: &[u8]) {
    let Some((case, bytes)) = pick(&CASES, input) else {
        return;
    };
    let parsed = postcard::from_bytes(bytes).ok();
    let Some(lineage): Option<Lineage> = parsed.or_else(|| serde_json::from_slice(bytes).ok())
    else {
        return;
    };
    let packed = postcard::to_stdvec(&lineage).unwrap();
    assert_eq!(postcard::from_bytes(&packed).as_ref(), Ok(&lineage));
    let held = Anchor::from_pem(case.held.as_bytes()).unwrap();
    if let Ok(route) = lineage.verify(&held, &case.pins) {
        let followed = match route {
            Route::Signed(followed) => followed,
            Route::Approved(provisional) => provisional.whatever_it_lost(),
        };
        let mut true_ones = CASES.iter().flat_map(|case| &case.lineage.policies);
        assert!(
            (followed.policy()).is_none_or(|policy| true_ones.any(|one| one.statement == *policy))
        );
        let mut true_ones = CASES.iter().flat_map(|case| &case.lineage.rosters);
        assert!(true_ones.any(|one| one.statement == *followed.roster()));
        let mut true_ones = CASES.iter().flat_map(|case| &case.lineage.keeper_lists);
        match followed.keepers() {
            Some(list) => assert!(true_ones.any(|one| one.statement == *list)),
            None => assert_eq!(followed.anchor().keepers(), None),
        }
        assert_eq!(followed.roster().identity, followed.anchor().fingerprint());
    }
    let _ = (lineage.accept(&held), lineage.since(held.fingerprint()));
    lineage.clone().supplement(&case.lineage);
    LineageRecords::default().complete(&held, &lineage);
}

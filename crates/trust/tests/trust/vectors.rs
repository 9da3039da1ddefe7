//! The Merkle proof vectors of github.com/transparency-dev/merkle, as one JSON case a line, from the
//! folder that `KEDGE_MERKLE_VECTORS` names.
//!
//! To get them, clone that repository. Each file under `testdata/inclusion` is one case: add its path
//! as `"file"`, and write them all to `inclusion.jsonl`. Do the same with `testdata/consistency`.

use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use kedge_trust::Hash;
use kedge_trust::merkle::{verify_consistency, verify_inclusion};
use serde_json::Value;

/// Checks each case. `accepts` gives `None` if a hash has the wrong length, which our types cannot
/// even hold.
fn check(file: &str, accepts: impl Fn(&Value) -> Option<bool>) {
    let folder = std::env::var_os("KEDGE_MERKLE_VECTORS").expect("KEDGE_MERKLE_VECTORS is set");
    let lines = std::fs::read_to_string(Path::new(&folder).join(file)).unwrap();
    let mut accepted = 0;
    for line in lines.lines() {
        let case: Value = serde_json::from_str(line).unwrap();
        let verdict = accepts(&case).unwrap_or(false);
        assert_eq!(verdict, case["wantErr"] == false, "{}", case["file"]);
        accepted += usize::from(verdict);
    }
    assert!(accepted > 0, "{file} has no good case");
}

fn bytes(value: &Value) -> Vec<u8> {
    BASE64_STANDARD
        .decode(value.as_str().unwrap_or_default())
        .unwrap()
}

fn hash(value: &Value) -> Option<Hash> {
    bytes(value).try_into().ok().map(Hash)
}

fn proof(case: &Value) -> Option<Vec<Hash>> {
    case["proof"]
        .as_array()
        .into_iter()
        .flatten()
        .map(hash)
        .collect()
}

#[test]
#[ignore = "needs the vectors in KEDGE_MERKLE_VECTORS"]
fn inclusion_proofs_get_the_published_verdicts() {
    check("inclusion.jsonl", |case| {
        let (index, size) = (
            case["leafIdx"].as_u64().unwrap(),
            case["treeSize"].as_u64().unwrap(),
        );
        Some(verify_inclusion(
            &hash(&case["leafHash"])?,
            index,
            size,
            &proof(case)?,
            &hash(&case["root"])?,
        ))
    });
}

#[test]
#[ignore = "needs the vectors in KEDGE_MERKLE_VECTORS"]
fn consistency_proofs_get_the_published_verdicts() {
    check("consistency.jsonl", |case| {
        let (old, new) = (
            case["size1"].as_u64().unwrap(),
            case["size2"].as_u64().unwrap(),
        );
        // Between equal sizes the roots are only compared, and some cases use words for them.
        let root = |name| {
            if old == new {
                Some(Hash::sha256(&bytes(&case[name])))
            } else {
                hash(&case[name])
            }
        };
        Some(verify_consistency(
            (old, root("root1")?),
            (new, root("root2")?),
            &proof(case)?,
        ))
    });
}

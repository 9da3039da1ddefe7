//! What every command has in common: `--json`, exit statuses and completions.

use crate::harness::kedge;

#[test]
fn wrong_usage_exits_with_2_and_is_json_when_asked() {
    let plain = kedge("completions --no-such-flag").output();
    assert_eq!(plain.status.code(), Some(2));
    assert!(plain.stdout.is_empty());

    let json = kedge("completions --no-such-flag --json").output();
    assert_eq!(json.status.code(), Some(2));
    let body: serde_json::Value = serde_json::from_slice(&json.stdout).unwrap();
    assert_eq!(body["error"]["code"], "usage");
}

#[test]
fn completions_name_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(kedge("completions").arg(shell).text().contains("bench"));
    }
}

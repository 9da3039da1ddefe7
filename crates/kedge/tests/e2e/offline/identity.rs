//! Only the newest certificate opens a ledger, whatever dates it bears.

use std::fs;

use kedge_trust::{Anchor, Epoch};
use rcgen::{CertificateParams, KeyPair, date_time_ymd};

use super::history::{History, assert_used, edit, remove};

#[test]
fn an_epoch_0_snapshot_serves_after_100_recoveries_and_other_certificates_are_refused_by_name() {
    let history = History::synth("--size 2MB --snapshot-every 400 --recoveries 100 --crashed 6");
    let oldest = history.keep_only_snapshot(0);
    history.remove_sidecars();
    let before = history.contents();
    let report = history.rehearse();
    assert_used(&report, &oldest, "ledger");
    assert_eq!(report["snapshot"]["epoch"], 0);

    let stranger = History::synth("--size 100KB");
    let dangling = history
        .files("identities", "pem")
        .into_iter()
        .find(|path| path.to_str().unwrap().contains("dangling"));
    let cases = [
        (history.certificate(0), "stale_identity"),
        (history.certificate(99), "stale_identity"),
        (dangling.unwrap(), "stale_identity"),
        (stranger.path("service.pem"), "unknown_identity"),
    ];
    for (certificate, code) in cases {
        let supplied = Anchor::from_pem(&fs::read(&certificate).unwrap()).unwrap();
        for command in ["rehearse", "sidecars", "audit"] {
            let refusal = history.run_as(command, &certificate).refused();
            assert_eq!(refusal.code, code, "{refusal:?}");
            for named in [supplied.fingerprint(), history.anchor().fingerprint()] {
                assert!(refusal.message.contains(&named.to_string()), "{refusal:?}");
            }
        }
    }
    assert!(history.contents() == before);
}

#[test]
fn a_certificate_that_expired_long_ago_or_is_not_valid_yet_still_anchors() {
    let history = History::small();
    let oldest = history.keep_only_snapshot(0);
    let key = KeyPair::from_pem(&history.signer(Epoch(6)).key.to_pem()).unwrap();
    for year in [1990, 2990] {
        let mut dates = CertificateParams::default();
        (dates.not_before, dates.not_after) =
            (date_time_ymd(year, 1, 1), date_time_ymd(year, 1, 2));
        fs::write(
            history.path("service.pem"),
            dates.self_signed(&key).unwrap().pem(),
        )
        .unwrap();
        assert_used(&history.rehearse(), &oldest, "sidecar");
        history.verify(&oldest).ok();
    }
}

#[test]
fn a_ledger_that_ends_too_soon_is_damaged_and_never_an_earlier_state() {
    let history = History::small();
    let tail = history.tail_file();
    edit(&tail, |bytes| bytes.truncate(bytes.len() / 2));
    assert_eq!(history.run("rehearse").refused().code, "ledger_damaged");
    remove(&tail);
    assert_eq!(history.run("rehearse").refused().code, "ledger_damaged");

    let newest = history
        .segments()
        .into_iter()
        .filter(|segment| segment.head().epoch == Epoch(6));
    newest.for_each(|segment| remove(history.file_of(&segment)));
    assert_eq!(history.run("rehearse").refused().code, "ledger_damaged");
    history
        .run_as("rehearse", &history.certificate(5))
        .refused();
}

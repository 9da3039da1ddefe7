//! The names of refusals.

use kedge_trust::Code;
use strum::VariantArray;

#[test]
fn every_code_has_its_next_step_in_the_docs() {
    let page = std::fs::read_to_string("../../docs/reference/errors.md").unwrap();
    let rows: Vec<_> = page.lines().filter(|line| line.starts_with('|')).collect();
    for code in Code::VARIANTS {
        let name = format!("`{code}`");
        assert!(rows.iter().any(|row| row.contains(&name)), "{name}");
    }
}

#[test]
fn a_code_travels_by_name_and_a_later_releases_still_reads() {
    let sent = serde_json::to_string(&Code::IoError).unwrap();
    assert_eq!(sent, r#""io_error""#);
    let read = |text| serde_json::from_str::<Code>(text).unwrap();
    assert_eq!(read(&sent), Code::IoError);
    assert_eq!(read(r#""not_yet_invented""#), Code::Failed);
}

//! A `watch` guard lives to the end of its statement. If a call later in that statement borrows the
//! same channel while a writer waits, both hang for good. `kedge_tasks::watch` catches that in
//! whatever a test runs. This reads the source, for the other paths and for Raft's own channels.

use std::fs;
use std::path::Path;

/// Whether a call follows, in the same tuple, arguments or fields, the borrow that `rest` comes after.
fn calls_beside(rest: &str) -> bool {
    let statement = rest.split([';', '{', '}']).next().unwrap_or_default();
    let mut depth = 0;
    let beside = statement.find(|c| {
        depth += i32::from(c == '(') - i32::from(c == ')');
        c == ',' && depth <= 0
    });
    beside.is_some_and(|at| statement[at..].contains('(') && !statement[at..].contains("=>"))
}

fn find_in(path: &Path, found: &mut Vec<String>) {
    if path.is_dir() {
        let files = fs::read_dir(path).unwrap();
        return files.for_each(|file| find_in(&file.unwrap().path(), found));
    }
    let source = fs::read_to_string(path).unwrap_or_default();
    for borrow in [".borrow()", ".borrow_and_update()", ".borrow_watched()"] {
        let held = (source.match_indices(borrow))
            .filter(|(at, _)| calls_beside(&source[at + borrow.len()..]));
        found.extend(
            held.map(|(at, _)| format!("{}:{}", path.display(), source[..at].lines().count())),
        );
    }
}

#[test]
fn no_watch_guard_is_held_across_a_call() {
    assert!(calls_beside(", engine.log_summary());") && !calls_beside(".hurry_to(a, b());"));
    let mut found = Vec::new();
    for member in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()).unwrap() {
        find_in(&member.unwrap().path().join("src"), &mut found);
    }
    assert_eq!(found, [""; 0], "read the value in a statement of its own");
}

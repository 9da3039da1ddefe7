//! A test's own folder.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use tempfile::TempDir;

/// Removed with its test, unless that fails.
pub struct Scratch(TempDir);

/// Its name has a space and an accent, as users' do.
pub fn scratch() -> Scratch {
    let_midnight_pass();
    Scratch(TempDir::with_prefix("kedge é ").unwrap())
}

/// A closing at midnight takes seqnos, on a ledger that a test may take to be quiet.
fn let_midnight_pass() {
    const DAY: u64 = 24 * 3600;
    const USUAL_TEST: u64 = 120;
    let left = DAY - UNIX_EPOCH.elapsed().unwrap().as_secs() % DAY;
    if left < USUAL_TEST {
        std::thread::sleep(Duration::from_secs(left));
    }
}

impl Scratch {
    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl AsRef<Path> for Scratch {
    fn as_ref(&self) -> &Path {
        self.path()
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("--- kept {}", self.path().display());
        }
    }
}

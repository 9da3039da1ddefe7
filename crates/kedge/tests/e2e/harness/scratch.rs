//! A test's own folder.

use std::path::Path;

use tempfile::TempDir;

/// Removed with its test, unless that fails.
pub struct Scratch(TempDir);

/// Its name has a space and an accent, as users' do.
pub fn scratch() -> Scratch {
    Scratch(TempDir::with_prefix("kedge é ").unwrap())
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

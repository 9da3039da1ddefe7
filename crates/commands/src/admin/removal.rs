//! The keys of a replica that has been removed.
//!
//! Machines are replaced one by one, and their keys add up to a majority of an old roster, which a
//! bank that has seen no later one would follow. So a replica that has left keeps none.

use std::fs;
use std::path::Path;

use anyhow::{Context, bail};
use kedge_node::host::{KeyFolder, NO_IDENTITY, Vault};
use kedge_trust::Code;

use crate::output::Refusal;

/// What takes the place of the node's own key. It is written by the write that erases the key, or a
/// crash between the two would leave a removed replica that looks like a broken one.
const ERASED: &str = "This replica was removed from the service, and erased its keys.\n";

/// Erases the node's own key at `key`, and the service keys beside it.
pub fn erase_keys(key: &Path) -> anyhow::Result<()> {
    let erase = || {
        let folder = key.parent().context("the key's path has no folder")?;
        KeyFolder(folder.into()).keep_only(&NO_IDENTITY)?;
        anyhow::Ok(kedge_wire::files::overwrite(key, ERASED)?)
    };
    erase().with_context(|| format!("this replica was removed; erase {} by hand", key.display()))
}

pub fn is_erased(key: &Path) -> bool {
    fs::read(key).is_ok_and(|text| text.starts_with(ERASED.as_bytes()))
}

/// Refuses the node `name` if it has erased its key.
pub fn check_not_erased(name: &str, key: &Path) -> anyhow::Result<()> {
    if is_erased(key) {
        let message = format!(
            "{name} was removed from the service, and erased its keys. To use its machine again, \
             prepare it under a new name with `kedge init --add`"
        );
        bail!(Refusal::new(Code::KeyInvalid, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A second link shows what the key's own blocks hold, which is all that a crash may leave.
    #[test]
    fn the_write_that_erases_a_key_also_says_why() {
        let folder = tempfile::tempdir().unwrap();
        let [key, blocks] = ["node.key", "link"].map(|name| folder.path().join(name));
        fs::write(&key, "secret ".repeat(40)).unwrap();
        fs::hard_link(&key, &blocks).unwrap();
        erase_keys(&key).unwrap();
        assert!(is_erased(&key) && is_erased(&blocks));
        assert!(!fs::read_to_string(blocks).unwrap().contains("secret"));
    }
}

//! What `kedge init` checks and says about who runs each new keeper.

use anyhow::bail;
use kedge_books::Member;
use kedge_node::config::{ClusterConfig, Machine};
use kedge_trust::{Code, Fingerprint};

use super::folder;
use crate::output::Refusal;

/// Checks new `keepers` before anything is written. `taken` has the keys in use, and their holders.
pub fn check<'a>(
    cluster: &ClusterConfig,
    keepers: impl IntoIterator<Item = &'a Machine>,
    mut taken: Vec<(Fingerprint, &'a str)>,
) -> anyhow::Result<()> {
    for keeper in keepers {
        (cluster.check_place_of(keeper)).map_err(|why| Refusal::new(Code::BadSettings, why))?;
        let Some(file) = &keeper.certificate else {
            continue;
        };
        let key = folder::usable_key_in(file)?;
        if let Some((_, holder)) = taken.iter().find(|(other, _)| *other == key) {
            let message = format!(
                "the key in {} is that of {holder} too. The host of {} must make one of its own, \
                 with `kedge key new`",
                file.display(),
                keeper.name
            );
            bail!(Refusal::new(Code::KeyInvalid, message));
        }
        taken.push((key, &keeper.name));
    }
    Ok(())
}

/// What to do with the folders of the keepers among the `prepared` nodes.
pub fn advice(cluster: &ClusterConfig, prepared: &[Member]) -> String {
    let is_new = |keeper: &&Machine| prepared.iter().any(|it| it.name == keeper.name);
    let new = || cluster.keepers.iter().filter(is_new);
    let mut text = String::new();
    for keeper in new().filter(|it| it.certificate.is_some()) {
        text += &format!(
            "The folder of {} holds no secret. Its host adds its own key, as {}.\n",
            keeper.name,
            folder::NODE_KEY
        );
    }
    if new().any(|it| it.certificate.is_none()) {
        text += "A keeper with no `certificate` got its key here. Delete its folder once you have \
                 moved it: an intruder who finds those keys can lead every bank away.\n";
    }
    text
}

//! Which programs of an earlier release a replica serves.
//!
//! A node that is not upgraded answers for a time before which payments can still be dated, or
//! leads and checks no removal. Every guard is only as good as the oldest program that serves.
//!
//! Invariants: the ledger's format names the oldest release that may serve: 0.4.0 until format 4
//! begins, and this one from then on. No earlier release's command recovers this replica.

use kedge_api::service::Service;
use kedge_books::Principal;
use kedge_peer::Version;
use kedge_protocol::Refusal;
use kedge_trust::{Code, Fingerprint, Format};

use crate::replica::Replica;

impl Replica {
    /// Refuses the holder of `key`, whose connection speaks `version`, if its program is too old.
    pub(crate) async fn check_release(
        &self,
        key: &Fingerprint,
        version: Version,
    ) -> Result<(), Refusal> {
        let format = self
            .running()
            .map(|it| it.engine.core.applied.borrow().format);
        let problem = if version == Version::NEWEST {
            return Ok(());
        } else if self.may_recover(key) {
            "takes no recovery from an earlier release's command"
        } else if format >= Some(Format::V4) {
            "has a ledger in format 4, which no earlier release may serve"
        } else if !self.speaks_all_of_version_2(key).await {
            "serves beside no release before 0.4.0, and has called back without finding that one"
        } else {
            return Ok(());
        };
        let name = &self.host.setup.name;
        let message = format!("{name} {problem}; upgrade this program (docs/upgrading.md)");
        Err(Refusal::new(Code::BadSettings, message))
    }

    /// Releases 0.2.0 and 0.3.0 offer version 2 as well, and their votes look like those of 0.4.0.
    /// A caller that is no node of the service has no address here, and can at most read files.
    async fn speaks_all_of_version_2(&self, key: &Fingerprint) -> bool {
        let node = match (self.principal(key), self.running()) {
            (Ok(Some(Principal::Mirror(name))), Some(running)) => {
                running.engine.core.directory.load().mirror(&name).cloned()
            }
            _ => self.contacts().into_iter().find(|node| node.key == *key),
        };
        match node {
            Some(node) => {
                kedge_node_follow::knows_version_2(self.host.addresses.clone(), node).await
            }
            None => self.peer(*key).is_none() && !matches!(self.principal(key), Ok(Some(_))),
        }
    }
}

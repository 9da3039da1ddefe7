//! Fetching an identity's private key from the replicas that hold it.

use std::time::Duration;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::{FetchKey, Request};
use kedge_tasks::gather;
use kedge_tasks::offload;
use kedge_trust::{Fingerprint, ServiceKey};

use crate::host::Host;
use crate::replica::job::SupervisorJob;

const KEY_TIMEOUT: Duration = Duration::from_secs(3);

/// The private key of `identity`: from the vault, or else from one of `holders`.
pub async fn fetch(
    host: &Host,
    identity: &Fingerprint,
    holders: &[Member],
    job: &SupervisorJob,
) -> Result<ServiceKey, Refusal> {
    let vault = host.setup.vault.clone();
    if let Some(key) = host.service_key(identity) {
        return Ok(key);
    }
    let ask = async |holder: &Member| {
        let connection = host.connection(holder);
        let pem = connection
            .ask(&FetchKey.under(*identity), KEY_TIMEOUT)
            .await;
        (
            connection.id(),
            pem.and_then(|pem| Ok(ServiceKey::from_pem(pem)?)),
        )
    };
    let asking = gather(
        holders.iter().map(ask),
        |keys| !keys.is_empty(),
        Duration::ZERO,
    );
    let keys = job
        .cancelled
        .run_until_cancelled(asking)
        .await
        .into_iter()
        .flat_map(|got| got.answers);
    let key = keys
        .map(|(_, key)| key)
        .find(|key| key.public().fingerprint() == *identity);
    let key = key.ok_or_else(|| {
        Refusal::catching_up(format!(
            "no replica has handed over the key of identity {identity}; check that this is the \
                 newest certificate, and that the operator has added this node as a replica or a spare"
        ))
    })?;
    offload(move || Ok(vault.put(&key).map(|()| key)?)).await
}

//! Who is calling: from the key that the handshake proved, by the directory as it is now.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use kedge_books::Principal;
use kedge_protocol::Refusal;
use kedge_trust::{Code, Fingerprint};
use tokio_util::sync::CancellationToken;

use super::Api;
use super::error::ApiError;
use super::shares::Portion;

/// The key that the connection's other end holds, if it showed a certificate.
#[derive(Clone, Copy)]
pub(super) struct ProvenKey(pub(super) Option<Fingerprint>);

impl ProvenKey {
    fn of(request: &Parts) -> Result<Fingerprint, ApiError> {
        request
            .extensions
            .get::<Self>()
            .and_then(|key| key.0)
            .ok_or_else(|| {
                let message = "show your client certificate (with curl: --cert FILE --key FILE)";
                ApiError::new(Code::CertificateRequired, message)
            })
    }
}

/// A caller whom the directory lists, with room in its share for a request's working memory.
pub(super) struct Caller {
    pub(super) key: Fingerprint,
    pub(super) principal: Principal,
    room: Portion,
    hung_up: Option<HungUp>,
}

/// Fires when the caller of a read no longer waits for the reply.
#[derive(Clone, Default)]
pub(super) struct HungUp(pub(super) CancellationToken);

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let key = ProvenKey::of(request)?;
        let principal = identify(api, key).await?.ok_or_else(|| unknown(key))?;
        api.service.admit(&key, &principal).await?;
        let room = api.memory.take(Some(principal.clone()), 0);
        Ok(Self {
            key,
            principal,
            room: room.ok_or_else(over_share)?,
            hung_up: request.extensions.remove(),
        })
    }
}

impl Caller {
    /// Waits for something that has begun no work, for as long as the caller does.
    pub(super) async fn unless_gone<T>(
        &self,
        wait: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        match &self.hung_up {
            Some(HungUp(gone)) => gone.run_until_cancelled(wait).await.ok_or_else(over_share),
            None => Ok(wait.await),
        }
    }

    /// Gives back what was reserved.
    pub(super) fn release(&mut self) {
        self.room.empty();
    }

    /// Makes room for a body, or a reply in the making, of this size.
    pub(super) fn reserve(&mut self, bytes: usize) -> Result<(), ApiError> {
        self.room
            .grow_to(bytes)
            .then_some(())
            .ok_or_else(over_share)
    }

    /// Checks the key again. After a linearizable read the node's directory is current, so this
    /// catches a revocation that the node had not heard of when the request arrived.
    pub(super) fn confirm(&self, api: &Api) -> Result<(), ApiError> {
        match api.service.principal(&self.key)? {
            Some(principal) if principal == self.principal => Ok(()),
            _ => Err(unknown(self.key)),
        }
    }
}

/// A caller who may see how the node is, which says nothing about any bank.
///
/// That matters most while the node is not open, so its last directory will do. A key which that
/// lacks may have been added since, and is told to try again. With no directory, any key will do.
pub(super) struct Observer;

impl FromRequestParts<Arc<Api>> for Observer {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let key = ProvenKey::of(request)?;
        if api.service.has_directory() {
            let principal = match api.service.observer(&key)? {
                Some(principal) => principal,
                None => identify(api, key).await?.ok_or_else(|| unknown(key))?,
            };
            api.service.admit(&key, &principal).await?;
        }
        Ok(Self)
    }
}

/// A caller who asks for what is no secret. Only a key that the node knows to be unlisted is refused.
pub(super) struct Inquirer;

impl FromRequestParts<Arc<Api>> for Inquirer {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let Anyone { key, is_unlisted } = Anyone::from_request_parts(request, api).await?;
        (!is_unlisted).then_some(Self).ok_or_else(|| unknown(key))
    }
}

/// Whoever holds a key.
pub(super) struct Anyone {
    pub(super) key: Fingerprint,
    /// Whether the node knows that the service does not list it.
    pub(super) is_unlisted: bool,
}

impl FromRequestParts<Arc<Api>> for Anyone {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let key = ProvenKey::of(request)?;
        let is_unlisted = matches!(api.service.principal(&key), Ok(None))
            && !matches!(identify(api, key).await, Ok(Some(_)));
        Ok(Self { key, is_unlisted })
    }
}

/// A key that is unknown here may have been added a moment ago, so the node catches up before
/// it says no.
async fn identify(api: &Api, key: Fingerprint) -> Result<Option<Principal>, ApiError> {
    if let Some(principal) = api.service.principal(&key)? {
        return Ok(Some(principal));
    }
    api.service.refresh().await?;
    Ok(api.service.principal(&key)?)
}

fn unknown(key: Fingerprint) -> ApiError {
    unknown_key(key).into()
}

pub(super) fn unknown_key(key: Fingerprint) -> Refusal {
    let message = format!("the key {key} is unknown or revoked; the operator can add it");
    Refusal::new(Code::UnknownKey, message)
}

fn over_share() -> ApiError {
    Refusal::overloaded().into()
}

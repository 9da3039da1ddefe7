//! Ties each request to the type of its reply, at both ends of a connection.

use std::marker::PhantomData;

use kedge_trust::Fingerprint;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Call, FileCall, Reply};
use crate::Refusal;

/// One kind of call. [`requests!`] implements it.
pub trait Request: Into<Self::Family> {
    /// The enum that carries it.
    type Family;
    type Reply: Serialize + DeserializeOwned;

    /// The call that asks this about `identity`.
    fn under(self, identity: Fingerprint) -> TypedCall<Self::Reply>
    where
        Call: From<(Fingerprint, Self::Family)>,
    {
        TypedCall(Call::from((identity, self.into())), PhantomData)
    }

    /// Encodes the answer to this request.
    fn reply(answer: Result<Self::Reply, Refusal>) -> Reply {
        let encoded = postcard::to_stdvec(&answer?).expect("replies have a postcard form");
        Ok(encoded.into())
    }
}

/// A call whose reply is an `R`.
pub struct TypedCall<R>(pub(super) Call, PhantomData<fn() -> R>);

impl<R> TypedCall<R> {
    /// Files belong to no one identity.
    pub fn for_files(request: impl Request<Family = FileCall, Reply = R>) -> Self {
        Self(Call::Files(request.into()), PhantomData)
    }
}

/// Declares an enum of requests, as `Variant(Request) -> Reply`. A bare `Variant` is [`crate::Retired`].
macro_rules! requests {
    (@payload) => { $crate::Retired };
    (@payload $request:ty) => { $request };
    ($(#[$meta:meta])* pub enum $family:ident {
        $($variant:ident$(($request:ty) -> $reply:ty)?,)*
    }) => {
        $(#[$meta])*
        #[derive(Debug, serde::Serialize, serde::Deserialize)]
        pub enum $family {
            $($variant($crate::request::requests!(@payload $($request)?)),)*
        }

        $($(impl From<$request> for $family {
            fn from(request: $request) -> Self {
                Self::$variant(request)
            }
        }

        impl $crate::Request for $request {
            type Family = $family;
            type Reply = $reply;
        })?)*
    };
}

pub(super) use requests;

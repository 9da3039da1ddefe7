//! The body of a write, with the precondition that keeps a late attempt from undoing a later change.

use bytes::Bytes;
use hyper::header::HeaderValue;
use kedge_books::Precondition;
use kedge_trust::Hash;

use crate::connection::Failure;
use crate::orders::Sealed;

/// The writes that say what should hold. The others are numbered, or can undo nothing.
const CONDITIONAL: [&str; 2] = ["/v1/account-changes", "/v1/directory"];

pub(crate) const LOOKUP: &str = "/v1/payments/lookup";

/// Whether a request with this body is one that a mirror may never answer.
pub(crate) fn is_write(body: Option<&Write>) -> bool {
    body.is_some_and(|it| !it.is_read)
}

#[derive(Clone)]
pub(crate) struct Write {
    pub(crate) json: Bytes,
    precondition: Option<Precondition>,
    /// What its order must name, as it came with the precondition.
    pub(crate) previous: Option<Hash>,
    pub(crate) order: Option<Sealed>,
    pub(crate) is_forced: bool,
    /// Whether it changes nothing, and so goes by the rules of a read.
    pub(crate) is_read: bool,
}

impl Write {
    pub(crate) fn new(path: &str, json: Bytes, is_forced: bool) -> Self {
        let precondition = CONDITIONAL.contains(&path).then_some(Precondition::NEW);
        Self {
            json,
            precondition,
            previous: None,
            order: None,
            is_forced,
            is_read: path == LOOKUP,
        }
    }

    pub(crate) fn precondition(&self) -> Option<HeaderValue> {
        let text = self.precondition?.to_string();
        Some(text.try_into().expect("it is letters, digits and dots"))
    }

    /// Whether it has yet to be given a precondition, and so cannot have changed anything.
    pub(crate) fn is_asking(&self) -> bool {
        self.precondition == Some(Precondition::NEW)
    }

    /// Takes the precondition that came with `failure`, if that turned this write back.
    pub(crate) fn renew(&mut self, failure: &Failure) -> bool {
        let Failure::Answered { problem, .. } = failure else {
            return false;
        };
        let given = (problem.precondition.as_ref()).and_then(|text| text.parse().ok());
        let given = self.precondition.and(given);
        self.precondition = given.or(self.precondition);
        self.previous = (problem.previous.as_deref().copied()).or(self.previous);
        given.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_writes_with_a_precondition_are_those_that_the_api_describes() {
        let api = kedge_api::openapi();
        for (path, methods) in api["paths"].as_object().unwrap() {
            let parameters = methods["post"]["parameters"].to_string().to_lowercase();
            let takes_one = parameters.contains("kedge-precondition");
            assert_eq!(CONDITIONAL.contains(&&**path), takes_one, "{path}");
        }
    }
}

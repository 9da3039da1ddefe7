//! Refuses a query parameter that the OpenAPI description does not give for its operation, or
//! that is given twice. An ignored one would make a wrong answer look like the right one.

use std::collections::{HashMap, HashSet};

use axum::http::Method;
use percent_encoding::percent_decode_str;
use utoipa::openapi::path::{Operation, Parameter, ParameterIn};
use utoipa::openapi::{OpenApi, RefOr};

use super::error::ApiError;

/// By route: the names for a GET, and for a POST.
pub(super) struct Described(HashMap<String, [Vec<String>; 2]>);

impl Described {
    pub(super) fn of(api: OpenApi) -> Self {
        let routes = api.paths.paths.into_iter();
        Self(
            routes
                .map(|(route, item)| (route, [item.get, item.post].map(names)))
                .collect(),
        )
    }

    pub(super) fn check(&self, method: &Method, route: &str, query: &str) -> Result<(), ApiError> {
        let known = self.0.get(route);
        let known = known.map_or(&[][..], |known| &known[usize::from(method == Method::POST)]);
        // Replaced bytes would find another payment's reference, and miss the one that was meant.
        percent_decode_str(query).decode_utf8().map_err(|_| {
            ApiError::malformed("the query is not UTF-8; encode text as UTF-8 before you escape it")
        })?;
        let mut seen = HashSet::new();
        for (name, _) in form_urlencoded::parse(query.as_bytes()) {
            if !known.iter().any(|known| *known == name) {
                let takes = match known {
                    [] => "none".into(),
                    _ => known.join(", "),
                };
                return Err(ApiError::malformed(format!(
                    "{method} {route} has no query parameter {name:?}; it takes {takes}"
                )));
            }
            if let Some(name) = seen.replace(name) {
                return Err(ApiError::malformed(format!(
                    "the query parameter {name:?} is given twice"
                )));
            }
        }
        Ok(())
    }
}

fn names(operation: Option<Operation>) -> Vec<String> {
    let parameters = operation.and_then(|operation| operation.parameters);
    let in_query = |parameter: RefOr<Parameter>| match parameter {
        RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(parameter.name),
        _ => None,
    };
    parameters
        .into_iter()
        .flatten()
        .filter_map(in_query)
        .collect()
}

//! The ids that every desk derives alike for a row that has none.
//!
//! A release that derived others would pay its predecessor's files again, so these never change.

use std::collections::HashMap;

use anyhow::bail;
use kedge_client::{Payment, PaymentId};
use kedge_trust::Hash;
use serde_json::json;

use super::{IdSource, Row};
use crate::client::rows::{Numbered, Order};

const DERIVED: &str = "row-";
const DERIVED_IN_BATCH: &str = "batch-row-";

/// Equal for payments that differ only in their ids, or in how their files were saved.
pub fn values(it: &Payment) -> Hash {
    let reference = kedge_history::compared(&it.reference);
    let values = json!([it.from, it.to, it.amount, it.currency, reference]);
    Hash::sha256(values.to_string().as_bytes())
}

/// Gives an id to each row that has none.
pub fn name(file: Vec<Numbered<Order>>, batch: &str) -> anyhow::Result<Vec<Row>> {
    let (mut equals, mut lines) = (HashMap::<Hash, u64>::new(), HashMap::new());
    let prefix = match batch {
        "" => DERIVED,
        _ => DERIVED_IN_BATCH,
    };
    let name = |Numbered { line, row }: Numbered<Order>| {
        let source = row.id.map_or(IdSource::Derived, |_| IdSource::Given);
        let id = row.id.unwrap_or_else(|| {
            let values = values(&row.payment);
            let count = equals.entry(values).or_default();
            *count += 1;
            let text = json!([batch, hex::encode(values.0), count]).to_string();
            hashed(prefix, &text).into()
        });
        if let Some(first) = lines.insert(id.first, line) {
            bail!(
                "lines {first} and {line} both have the id {:?}, so nothing was paid",
                id.first
            );
        }
        Ok(Row::new(row.payment, id, source, Some(line)))
    };
    file.into_iter().map(name).collect()
}

pub fn is_of_a_batch(id: PaymentId) -> bool {
    id.as_str().starts_with(DERIVED_IN_BATCH)
}

pub fn hashed(prefix: &str, text: &str) -> PaymentId {
    let hash = hex::encode(&Hash::sha256(text.as_bytes()).0[..16]);
    PaymentId::new(&format!("{prefix}{hash}")).expect("it is short text")
}

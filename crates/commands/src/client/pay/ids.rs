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
use crate::client::table::word;

const DERIVED: &str = "row-";
const DERIVED_IN_BATCH: &str = "batch-row-";

/// Equal for payments that differ only in their ids, or in how their files were saved.
pub fn values(it: &Payment) -> Hash {
    let reference = kedge_history::compared(&it.reference);
    let values = json!([it.from, it.to, it.amount, it.currency, reference]);
    Hash::sha256(values.to_string().as_bytes())
}

/// Gives an id to each of a file's rows that has none. It must be called with them in order.
pub fn namer(batch: &str) -> impl FnMut(Numbered<Order>) -> Row {
    let mut equals = HashMap::<Hash, u32>::new();
    let prefix = match batch {
        "" => DERIVED,
        _ => DERIVED_IN_BATCH,
    };
    move |Numbered { line, row }| {
        let source = row.id.map_or(IdSource::Derived, |_| IdSource::Given);
        let id = row.id.unwrap_or_else(|| {
            let values = values(&row.payment);
            let count = equals.entry(values).or_default();
            *count += 1;
            let text = json!([batch, hex::encode(values.0), count]).to_string();
            hashed(prefix, &text).into()
        });
        Row::new(row.payment, id, source, Some(line))
    }
}

pub fn check_distinct(rows: &[Row]) -> anyhow::Result<()> {
    let mut seen = HashMap::with_capacity(rows.len());
    for row in rows {
        if let Some(first) = seen.insert(&row.asked.first, row) {
            bail!(
                "lines {} and {} both have the id {:?}, so nothing was paid",
                word(first.line),
                word(row.line),
                row.asked.first
            );
        }
    }
    Ok(())
}

pub fn is_of_a_batch(id: PaymentId) -> bool {
    id.as_str().starts_with(DERIVED_IN_BATCH)
}

pub fn hashed(prefix: &str, text: &str) -> PaymentId {
    let hash = hex::encode(&Hash::sha256(text.as_bytes()).0[..16]);
    PaymentId::new(&format!("{prefix}{hash}")).expect("it is short text")
}

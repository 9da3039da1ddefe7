//! The day's opening positions, and what each bank has paid to each other.
//!
//! Every block that is not yet committed keeps the sums from before it, and a start has a whole segment of
//! such blocks. So a block does not copy the table: it lays its own flows on top. They are folded into a
//! new table once they outnumber its rows, which keeps time and memory in step with the payments.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::iter::successors;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::day::Book;

/// By the payer's book and the payee's bank. If that is the payer, it only gives him a position.
pub(super) type Flow = ((Book, u16), u128);

/// The order of its fields is part of the format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Table {
    pub openings: BTreeMap<Book, i128>,
    /// By the payer's book and the payee's bank.
    pub paid: BTreeMap<(Book, u16), u128>,
}

/// Cloning is cheap.
#[derive(Clone, Default)]
pub(super) struct DaySums {
    table: Arc<Table>,
    top: Option<Arc<Layer>>,
    /// How many flows the layers have.
    unfolded: usize,
}

struct Layer {
    flows: Box<[Flow]>,
    below: Option<Arc<Layer>>,
}

impl DaySums {
    pub fn add(&mut self, flows: Box<[Flow]>) {
        self.unfolded += flows.len();
        let below = self.top.take();
        self.top = Some(Arc::new(Layer { flows, below }));
        if self.unfolded > self.table.openings.len() + self.table.paid.len() {
            self.table_mut();
        }
    }

    pub fn table(&self) -> Cow<'_, Table> {
        let mut table = Cow::Borrowed(&*self.table);
        if let Some(top) = &self.top {
            table.to_mut().add(top);
        }
        table
    }

    pub fn table_mut(&mut self) -> &mut Table {
        let table = Arc::make_mut(&mut self.table);
        if let Some(top) = self.top.take() {
            table.add(&top);
        }
        self.unfolded = 0;
        table
    }
}

impl Table {
    /// With all the layers below it.
    fn add(&mut self, top: &Layer) {
        let layers = successors(Some(top), |layer| layer.below.as_deref());
        for &((book, payee), amount) in layers.flat_map(|layer| &layer.flows) {
            if book.0 == payee {
                self.openings.entry(book).or_default();
            } else {
                let sum = self.paid.entry((book, payee)).or_default();
                *sum = sum.wrapping_add(amount);
            }
        }
    }

    /// Adds to each opening position so many times what its bank has gained today.
    pub fn shift_openings(&mut self, times: i128) {
        for (&((payer, currency), payee), paid) in &self.paid {
            let by = paid.cast_signed().wrapping_mul(times);
            for (bank, by) in [(payer, by.wrapping_neg()), (payee, by)] {
                let opening = self.openings.entry((bank, currency)).or_default();
                *opening = opening.wrapping_add(by);
            }
        }
    }
}

/// In a loop, since there may be more layers than a stack has room for.
impl Drop for Layer {
    fn drop(&mut self) {
        let mut below = self.below.take();
        while let Some(mut layer) = below.and_then(Arc::into_inner) {
            below = layer.below.take();
        }
    }
}

impl std::fmt::Debug for DaySums {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.table().fmt(f)
    }
}

impl Serialize for DaySums {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.table().serialize(to)
    }
}

impl<'de> Deserialize<'de> for DaySums {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Self {
            table: Arc::deserialize(from)?,
            ..Self::default()
        })
    }
}

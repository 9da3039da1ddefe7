//! Tests of what may be believed, through the crate's public interface.

mod approved;
mod certificates;
mod codes;
mod golden;
mod history;
mod keepers;
mod merkle;
mod orders;
mod receipts;
mod story;
mod succession;
mod vectors;
mod walker;

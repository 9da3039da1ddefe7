//! Tests of what may be believed, through the crate's public interface.

mod certificates;
mod codes;
mod golden;
mod history;
mod merkle;
mod receipts;
mod vectors;
mod walker;

//! Tests of what may be believed, through the crate's public interface.

mod certificates;
mod codes;
mod golden;
mod history;
mod merkle;
mod receipts;
mod succession;
mod vectors;
mod walker;

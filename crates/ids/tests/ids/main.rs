//! Runs find every id, and never call a used one new.

mod audit;
mod lists;
mod runs;

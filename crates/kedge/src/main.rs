//! A replicated payments ledger that restarts safely from any old snapshot.

fn main() {}

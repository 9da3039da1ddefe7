//! `rehearse`, `sidecars`, `verify` and `audit`.

//! `kedge inspect`.

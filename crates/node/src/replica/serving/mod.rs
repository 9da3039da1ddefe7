//! What a replica answers: to callers, to other nodes and to its mirrors.

pub(super) mod access;
mod announcing;
pub(super) mod calls;
mod dismissal;
pub(super) mod files;
pub(super) mod front;
pub(super) mod keyless;
pub(super) mod lineage;
pub(super) mod maintenance;
pub(super) mod observers;
pub(super) mod seeding;

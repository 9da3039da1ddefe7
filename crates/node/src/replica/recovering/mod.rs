//! A replica's or a spare's part in a disaster recovery, or in a drill of one.

pub(super) mod approvals;
pub(super) mod attempt;
mod bridging;
mod choices;
pub(super) mod disk_report;
pub(super) mod drill;
pub(super) mod minting;
pub(super) mod prefetch;
mod rehearsal;
pub(super) mod relay;
pub(super) mod search;
pub(super) mod sources;
mod staging;
pub(super) mod steps;
pub(super) mod unseated;
pub(super) mod workers;

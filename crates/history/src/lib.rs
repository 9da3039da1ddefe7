//! Reads of old transactions ([`History`]), and the upkeep of their files ([`Maintenance`]).
//!
//! Both read sealed segments through `kedge-ledger`, and so believe only what hashes to the
//! committed root. All calls block.

mod bandwidth;
pub mod budget;
mod index;
mod maintenance;
mod seqnos;
mod view;

pub use bandwidth::Purpose;
pub use index::{AccountIndex, FILE_CHANNELS, Shape, Sought, compared};
pub use kedge_reader::Error;
pub use maintenance::{
    ArchiveTurn, Arrival, ClosedStatus, ClosedUpload, Coverage, FORMER_ARCHIVE, Holdings,
    Maintenance, MaintenanceStatus, PROMISED, Pace, Peer, Settings, Worker, former_archive,
};
pub use seqnos::Seqnos;
pub use view::{Authors, Consistency, History, Impatient, Page, Past, Present, Subject, Vetted};

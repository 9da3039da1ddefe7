//! What the store promises, on real and on failing disks.

mod archive;
mod disks;
mod fixture;
mod golden;
mod log;
mod sealing;
mod slices;
mod snapshots;
mod swollen;

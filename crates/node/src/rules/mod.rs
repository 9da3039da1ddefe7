//! The decisions of the restart and recovery protocols, apart from all I/O.
//!
//! Replicas, the recovery command and the model check call these same functions.

pub mod clearance;
pub mod disks;
pub mod fence;
pub mod quorum;
pub mod roll_call;

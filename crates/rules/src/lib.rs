//! The decisions of the restart and recovery protocols, apart from all I/O.
//!
//! Replicas, the recovery command and the model check call these same functions.

pub mod admission;
pub mod approvals;
pub mod choice;
pub mod clearance;
pub mod clocks;
pub mod consent;
pub mod discard;
pub mod disks;
pub mod ended;
pub mod evidence;
pub mod fence;
pub mod histories;
pub mod history;
pub mod keepers;
pub mod mandate;
pub mod marks;
pub mod notice;
pub mod opening;
pub mod planned_stop;
pub mod quorum;
pub mod release;
pub mod removal;
pub mod rights;
pub mod roll_call;
pub mod rosters;
pub mod safeguards;
pub mod strength;

//! From a start to an open replica under the same identity, or to the discovery that it has ended.

pub(super) mod abstaining;
pub(super) mod campaign;
pub(super) mod clearing;
pub(super) mod follow;
pub(super) mod introduction;
pub(super) mod key;
pub(super) mod load;
pub(super) mod loss;
pub(super) mod lost_operators;
pub(super) mod mend;
pub(super) mod notice;
pub(super) mod planned_stop;
pub(super) mod roll;
mod unkept;
pub(super) mod unseen;
pub(super) mod waking;
pub(super) mod whereabouts;

//! Reading history, and looking after it, when copies are missing, damaged or false.

mod archive;
mod authors;
mod fixture;
mod lost_segments;
mod maintenance;
mod mishaps;
mod moves;
mod past;
mod reads;
mod rig;
mod sharing;
mod slow_archive;
mod statements;
mod times;

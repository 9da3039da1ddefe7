//! Reading history, and looking after it, when copies are missing, damaged or false.

mod fixture;
mod maintenance;
mod reads;

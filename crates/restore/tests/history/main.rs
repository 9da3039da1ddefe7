//! Reading history, and looking after it, when copies are missing, damaged or false.

mod custody;
mod fixture;
mod reads;

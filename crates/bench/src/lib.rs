//! The commands that exercise Kedge: `demo`, `synth` and `bench`. They drive the product's own code.

pub mod bench;
pub mod demo;
mod own_copy;
pub mod synth;

//! `kedge synth`.

//! Mirrors on a real cluster.

//! From files and an anchor to a verified Kedge state.

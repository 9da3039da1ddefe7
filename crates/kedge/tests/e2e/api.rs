//! The HTTPS API, and the commands that call it.

//! Lets a simulation leave a rule out, to show that its story would notice. Without the feature
//! `faults`, which only tests turn on, none can be.

/// Each is named for what holds while it is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A change of operators counts once it is in the log, whether or not it is known to be committed.
    LoggedKeysCount,
    /// A replica that missed a change of operators believes one that is further on.
    PeersVouchForKeys,
    /// The new identity's replicas are the recovered directory's, and not the last voters.
    DirectoryNamesReplicas,
}

#[cfg(feature = "faults")]
thread_local! {
    static LEFT_OUT: std::cell::Cell<Option<Safeguard>> = const { std::cell::Cell::new(None) };
}

impl Safeguard {
    #[cfg(not(feature = "faults"))]
    pub fn is_kept(self) -> bool {
        true
    }

    #[cfg(feature = "faults")]
    pub fn is_kept(self) -> bool {
        LEFT_OUT.get() != Some(self)
    }

    /// From now on, on this thread.
    #[cfg(feature = "faults")]
    pub fn leave_out(self) {
        LEFT_OUT.set(Some(self));
    }
}

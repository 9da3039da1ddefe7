//! Lets a simulation or a model leave a rule out, to show that it would notice. Without the feature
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
    /// A later epoch on a branch that was abandoned makes no certificate stale.
    DeadBranchesArePassedOver,
    /// Any other later epoch does.
    SuccessorsAreHeeded,
    /// A loss is recorded from where another history parts from the one that is kept.
    LossBeginsAtTheParting,
    /// The voters' log is taken before the longer one of a leader that was voted out.
    VotersLogIsPreferred,
    /// A removed replica that turns the operator's key away holds up no recovery.
    RemovedReplicasHaveNoVeto,
    /// A replica helps no roll call whose log lacks a change of the voters that it once took.
    VotersAreMarked,
    /// A replica leaves only once those that stay have its history.
    HistoryIsHandedOver,
    /// A listed node's word of a successor ends an identity, even if that cannot be followed.
    WitnessesAreHeeded,
    /// An operator's notice in the archive ends an identity.
    NoticesAreHeeded,
    /// No roll call goes ahead without what the notes beside the replicas' keys tell of.
    ProgressIsMarked,
    /// A recovery fences the identities that it passes over.
    AbandonedAreFenced,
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

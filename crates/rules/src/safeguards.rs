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
    /// So does an ancestor's, until the archive has shown the identity.
    UnseenIdentitiesHeedAncestors,
    /// No roll call goes ahead without what the notes beside the replicas' keys tell of.
    ProgressIsMarked,
    /// A recovery fences the identities that it passes over.
    AbandonedAreFenced,
    /// A keeper does not count until it has woken.
    RestartedKeepersWait,
    /// An answer from a keeper's superseded start does not count.
    StartsAreNumbered,
    /// A waking keeper is not one of the majority that it must hear.
    WakingHearsAMajorityOfOthers,
    /// Nor is one that knows that it may have held more.
    DamagedKeepersWakeNobody,
    /// Nor is a new one, once the log shows that keepers have released anything.
    NewKeepersVouchOnlyAsFounders,
    /// A disk is not taken for new if another keeper knows of an earlier start.
    NewDisksAskForTheirPast,
    /// A damaged keeper needs a majority that counts, or one more, or else hears all the others.
    DamagedKeepersAllowForARollback,
    /// A waking keeper syncs the ends that the others show.
    WakingCopiesLogs,
    /// It takes their highest fence.
    WakingCopiesFences,
    /// It takes their highest record.
    WakingCopiesRecords,
    /// But only if it holds that successor's log.
    RecordsAreCopiedWithTheirLogs,
    /// It does not wake under an identity that one of them has left.
    WakingFollowsSuccessors,
    /// An attested recovery makes its keepers count.
    AttestedKeepersCount,
    /// No other recovery does.
    OnlyAttestedKeepersSkipWaking,
    /// A fenced keeper counts towards no release and no read.
    FencedKeepersConfirmNothing,
    /// A keeper confirms an entry only if its root is the leader's.
    KeepersEndsAreComparedByRoot,
    /// A read waits until the leader has released the keepers' ends.
    ReadsAwaitKeepersEnds,
    /// A keeper sets its log aside only for one that a majority holds.
    OnlyAMajorityDisplacesABranch,
    /// Restarted keepers settle rival blocks only by what they held while they counted.
    KeepersStandByWhatTheyCounted,
    /// And only if a majority of the others knows of no start that such a keeper has forgotten.
    OthersRememberForgottenStarts,
    /// A keeper on another branch does not vouch for the log that a recovery takes.
    BranchesAreNoWitnesses,
    /// Unless its log parts from one that is released beyond that point.
    DeadBranchesPartFromARelease,
    /// A recovery that takes one of the keepers' rival branches records a loss from where they part.
    LossBeginsWhereBranchesPart,
    /// An end that cannot be compared is passed over only before a point that a keeper has witnessed.
    UnreadEndsLieBeforeAWitnessedPoint,
    /// A bare majority of keepers is enough for a recovery only if it counts, or is attested.
    BareMajoritiesHaveKeptRunning,
    /// A list that release 0.5.0 logged needs the old majority too, until it is released.
    BothKeeperListsAgree,
    /// A keeper that woke beside the record of a successor with other keepers wakes again among those.
    LateWakersWakeAgain,
    /// A start under a successor is above every start under its parent.
    StartsRiseWithTheEpoch,
    /// An automatic fence needs reports of silence from a majority of keepers.
    SilenceNeedsAMajority,
    /// The first one needs them to be recent.
    SilenceIsFresh,
    /// One keeper's fence lets any listed node finish the recovery.
    FencesMakeARecoveryDue,
    /// An operator's fence suspends automatic runs.
    OperatorsOutrankAutomaticRuns,
    /// A waking keeper copies that suspension with the fence.
    WakingCopiesSuspensions,
    /// A withdrawal ends no later suspension.
    WithdrawalsHaveBallots,
    /// A keeper that counts takes a withdrawal from another.
    WithdrawalsSpread,
    /// But only with the operator's signature.
    WithdrawalsAreSigned,
    /// No automatic run goes by an attestation.
    OnlyOperatorsAttest,
    /// Where operators must sign, the service key's word of a release makes no rival branch dead.
    OnlyKeepersProveABranchDead,
    /// A keeper holds a block only once it has executed it.
    KeepersJudgeBeforeTheyAnswer,
    /// And looked its ids up.
    KeepersLookIdsUp,
    /// After a start it takes for judged only what it has pledged.
    KeepersJudgeAgainAfterACrash,
    /// If it cannot, it holds only what another keeper holds.
    FailedLookUpsAreNoPass,
    /// It copies no replica's log.
    KeepersCopyOnlyFromKeepers,
    /// It refuses those of the service's own leaves that could do lasting harm.
    OwnLeavesAreJudged,
    /// It signs no digest of a state, or hash of a run, but one that it has worked out.
    KeepersSignOnlyTheirOwnDigests,
    /// It waits with a block that is dated far ahead of the clocks.
    LeapsWait,
    /// Its own clock is not enough for that.
    LeapsNeedAMajority,
    /// A leader dates no block so.
    LeadersHeedTheKeepersClocks,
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

//! The parts of the protocols that the model can leave out, to show that it would notice.

/// Each is named for what holds while it is on. The product has no such switches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    StartsAreSuspect,
    SuspectsDoNotVote,
    SuspectsDoNotAcknowledge,
    /// A leader's word counts only once the barrier is committed.
    BarrierIsCommitted,
    /// A leader's word clears a replica only once it holds the barrier.
    LogIsHeldBeforeVoting,
    EmptiedDisksDoNotCount,
    RollIsCalled,
    RollCallNeedsMargin,
    /// A promise takes a replica's clearance away, as a restart does.
    PromiseSuspends,
    /// Replicas that do not answer are taken to be at work, so a minority of suspects calls no roll.
    SilenceIsNoRestart,
    /// A roll call heeds the entries that replicas have pledged, beside their keys.
    EntriesArePledged,
    /// It heeds the terms in which they have voted, too.
    VotesArePledged,
    /// The pledge is not rolled back with the disk, as it is by an image of the whole machine.
    PledgeOutlivesTheDisk,
    /// A roll call goes on without what was pledged only if every voter has answered, and restarted.
    PledgesYieldOnlyToAll,
    /// A replica that is not cleared leaves a token only if its leader has vouched for it.
    SuspectsLeaveNoToken,
    /// A planned stop's token serves one start.
    TokenIsGoodOnce,
    /// A leader that vouches in the usual way drops the token.
    VouchingVoidsTheToken,
    /// Cleared replicas confirm that the leader who holds a token still leads.
    TokenNeedsConfirming,
    /// A disk that counts keeps what it knows to be committed.
    CommittedEntriesAreKept,
}

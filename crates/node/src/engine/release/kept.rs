//! The keepers' part in a release. [`kedge_rules::keepers`] decides; this notes what the leader hears.
//!
//! A keeper's log ends with a block that has transactions. Its answer also stands for the entries
//! without any that followed, if they were committed before it was asked. So those too are released
//! only by a majority that is unfenced and holds nothing else: they may carry replies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kedge_books::{Directory, Member};
use kedge_rules::keepers::unattended::REOPENING;
use kedge_rules::keepers::{Answer, End, Kept, Lead, Start, Tally, ids, keepers_in};
use kedge_rules::quorum::Quorum;
use kedge_store::{EntryId, ReplicaId};
use kedge_trust::{Fingerprint, Term};
use kedge_wire::KeepersHeard;
use tokio::time::Instant;

use super::{Led, Release, Turn};
use crate::keeper::LONG_WAIT;

/// A keeper that has not answered for this long is not at work. A leader with too few at work for
/// this long again stops taking payments.
const SILENCE: Duration = Duration::from_secs(1);

/// How a keeper's end lies to this leader's log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lies {
    /// Its answer stands for the log up to this entry.
    Within(EntryId),
    /// Before all that the leader has in memory.
    Earlier,
    /// The keeper holds what this log lacks.
    Outside,
}

impl Lies {
    fn within(self) -> Option<EntryId> {
        match self {
            Self::Within(entry) => Some(entry),
            Self::Earlier | Self::Outside => None,
        }
    }
}

struct Reply {
    /// Of the message that it answers.
    turn: Turn,
    came: Instant,
    lies: Lies,
}

/// What a leader knows of the keepers in one term, beside the rules' [`Kept`].
#[derive(Default)]
pub struct Keepers {
    /// Every keeper that a block of this term has listed or named.
    members: BTreeMap<ReplicaId, Member>,
    replies: BTreeMap<ReplicaId, Reply>,
    /// The last word on its history of each keeper, under one of its starts: since when it has lacked
    /// some, if it does.
    histories: BTreeMap<ReplicaId, (Start, Option<Instant>)>,
    /// Those that wait with their next block, for its time.
    waiting: BTreeSet<ReplicaId>,
    /// No entry goes to any keeper until a majority's ends are seen to lie in this log.
    is_unchecked: bool,
    /// When a majority was last at work, or the leader began to need one.
    last_enough: Option<Instant>,
}

impl Led {
    /// Notes the keepers as `block` leaves them.
    pub(super) fn note_keepers(
        &mut self,
        identity: Fingerprint,
        block: EntryId,
        directory: &Directory,
    ) {
        let members = keepers_in(directory, &identity).into_iter().rev();
        (self.keepers.members).extend(members.map(|it| (ReplicaId::of(&it.key), it)));
        let Some(list) = directory.keeper_list(&identity) else {
            return;
        };
        if self.lists().is_none() {
            self.keepers.last_enough = Some(Instant::now());
        }
        self.copies.kept.note_list(block, &ids(list));
    }

    /// The lists that have a say, if there are any.
    fn lists(&self) -> Option<(Quorum, &Kept)> {
        let kept = &self.copies.kept;
        Some((kept.quorum(), kept)).filter(|(lists, _)| *lists != Quorum::default())
    }

    fn lately(&self, keeper: &ReplicaId) -> Option<(&Answer, Lies)> {
        let reply = (self.keepers.replies.get(keeper)).filter(|it| it.came.elapsed() < SILENCE)?;
        Some((self.copies.kept.tally().last(keeper)?, reply.lies))
    }

    fn is_working(&self, keeper: &ReplicaId) -> bool {
        matches!(self.lately(keeper), Some((_, Lies::Within(_))))
            && !self.keepers.waiting.contains(keeper)
            && self.copies.kept.tally().confirming(keeper).is_some()
    }

    /// The word on its history of a keeper that works, unless that is from before its restart.
    fn history_of(&self, keeper: &ReplicaId) -> Option<Option<Instant>> {
        let (start, lacking_since) = *self.keepers.histories.get(keeper)?;
        (self.is_working(keeper) && self.lately(keeper)?.0.start() == start)
            .then_some(lacking_since)
    }

    /// Whether some keeper has shown `end`, and it lies in this log.
    fn holds(&self, tally: &Tally, end: &End) -> bool {
        let shows = |id| {
            tally
                .last(id)
                .is_some_and(|it: &Answer| it.end == Some(*end))
        };
        (self.keepers.replies.iter()).any(|(id, reply)| reply.lies.within().is_some() && shows(id))
    }

    fn lead(&self) -> Option<Lead> {
        let (lists, kept) = self.lists()?;
        Some(
            kept.tally()
                .lead(&lists, |end| self.holds(kept.tally(), end)),
        )
    }

    fn names(&self, lists: &Quorum, among: impl Fn(&ReplicaId) -> bool) -> Vec<String> {
        let members =
            (self.keepers.members.iter()).filter(|(id, _)| lists.contains(id) && among(id));
        let mut names = Vec::from_iter(members.map(|(_, it)| it.name.clone()));
        names.sort();
        names
    }

    fn lack_of_keepers(&self) -> Option<String> {
        if self.keepers.last_enough?.elapsed() < SILENCE {
            return None;
        }
        let (lists, kept) = self.lists()?;
        let names = |among: &dyn Fn(&ReplicaId) -> bool| self.names(&lists, among).join(", ");
        Some(match self.lead()? {
            Lead::Fenced => format!(
                "a recovery has ended this identity on these keepers: {}. If it was interrupted, \
                 run it again",
                names(&|id| kept
                    .tally()
                    .last(id)
                    .is_some_and(|it| it.is_fenced || it.end.is_none()))
            ),
            Lead::Behind => format!(
                "these keepers hold payments that the replicas' log lacks: {}. The replicas were \
                 rolled back or cloned. Run a recovery, which brings all of them back",
                names(
                    &|id| (self.keepers.replies.get(id)).is_some_and(|it| it.lies == Lies::Outside)
                )
            ),
            Lead::Go | Lead::Wait => format!(
                "a payment needs a majority of the keepers, and these are silent, fenced or do not \
                 count yet: {}. Their status says why",
                names(&|id| !self.is_working(id))
            ),
        })
    }
}

impl Release {
    /// Begins the keepers' part of the term whose log ends at `last`. `directories` are the last that
    /// is known to be released, and each since.
    pub fn inherit_keepers(&self, last: EntryId, directories: &[Directory]) {
        let mut led = self.led.lock();
        if self.enter(&mut led, last.term) && led.keepers.members.is_empty() {
            for directory in directories {
                led.note_keepers(self.identity, last, directory);
            }
            led.keepers.is_unchecked = led.lists().is_some();
        }
    }

    /// The keepers to feed in `term`: those whose list has a say, and those that are named to join.
    pub fn keepers(&self, term: Term) -> Vec<Member> {
        let led = self.led.lock();
        let lists = led.lists().map(|(lists, _)| lists).unwrap_or_default();
        let is_named =
            |it: &Member| (led.directory.iter()).any(|now| now.keeper(&it.name) == Some(it));
        let members = led
            .keepers
            .members
            .iter()
            .filter(|_| led.copies.term() == term);
        let fed = members.filter(|(id, it)| lists.contains(id) || is_named(it));
        fed.map(|(_, it)| it.clone()).collect()
    }

    /// The lists that have a say in the term that this replica last led.
    pub fn keeper_lists(&self) -> Quorum {
        (self.led.lock().lists())
            .map(|(lists, _)| lists)
            .unwrap_or_default()
    }

    /// Whether the leader of `term` may send entries to keepers.
    pub fn may_feed(&self, term: Term) -> bool {
        let led = self.led.lock();
        led.copies.term() == term && !led.keepers.is_unchecked
    }

    /// Waits until it may, or is known to lack keepers.
    pub async fn until_checked(&self, term: Term) {
        let checked = async {
            loop {
                let news = self.answered.notified();
                if self.may_feed(term) || self.lack_of_keepers().is_some() {
                    return;
                }
                news.await;
            }
        };
        let _ = tokio::time::timeout(SILENCE, checked).await;
    }

    /// Notes a keeper's answer to the message of `turn`.
    pub fn note_kept(
        &self,
        term: Term,
        turn: Turn,
        (answer, lies): (Answer, Lies),
        voters: &Quorum,
    ) {
        let mut led = self.led.lock();
        if led.copies.term() != term {
            return;
        }
        let came = Instant::now();
        led.keepers
            .replies
            .insert(answer.keeper, Reply { turn, came, lies });
        let is_news = led.copies.kept.note(answer, |_| lies.within());
        if (led.lists()).is_some_and(|(lists, _)| lists.may_commit(|id| led.is_working(id))) {
            led.keepers.last_enough = Some(came);
        }
        if led.keepers.is_unchecked && led.lead() == Some(Lead::Go) {
            led.keepers.is_unchecked = false;
            self.question.send_modify(|_| ());
        }
        let released = is_news.then(|| led.copies.released(voters));
        drop(led);
        self.note_released(released.flatten());
        self.answered.notify_waiters();
    }

    /// Notes whether `keeper` waits with its next block. It is then not at work.
    ///
    /// Every clock is an hour ahead for one block, and is set right. If this leader went on showing signs
    /// of life, no recovery would drop that block, and payments would wait for the hour.
    pub fn note_waiting(&self, keeper: ReplicaId, waits: bool) {
        let waiting = &mut self.led.lock().keepers.waiting;
        match waits {
            true => waiting.insert(keeper),
            false => waiting.remove(&keeper),
        };
    }

    /// Asks the keepers for their ends, and waits until this leader has released a majority's. Gives
    /// the last of those, or `None` in a drill.
    pub async fn confirm_with_keepers(&self, term: Term) -> Option<EntryId> {
        let turn = self.next_turn();
        self.question
            .send_modify(|latest| *latest = turn.max(*latest));
        let (mut tally, mut released) = (Tally::new(self.identity), self.released.subscribe());
        loop {
            let (news, through) = (self.answered.notified(), *released.borrow_and_update());
            let has_released = |end: &End| Some(end.entry.index) <= through;
            if let Some(led) = Some(self.led.lock()).filter(|led| led.has_signed_in(term)) {
                let (lists, kept) = led.lists()?;
                // The first answer that will do is kept, or a busy log would never be caught.
                for (id, reply) in &led.keepers.replies {
                    if reply.turn > turn
                        && reply.lies.within().is_some()
                        && tally.confirming(id).is_none()
                    {
                        kept.tally()
                            .last(id)
                            .cloned()
                            .into_iter()
                            .for_each(|it| tally.note(it));
                    }
                }
                if tally.confirms_read(&lists, has_released) {
                    let ends = lists
                        .voters()
                        .into_iter()
                        .filter_map(|id| tally.last(&id)?.end);
                    return ends.filter(has_released).map(|end| end.entry).max();
                }
            }
            tokio::select! {
                biased;
                () = news => {}
                _ = released.changed() => {}
            }
        }
    }

    /// Why this leader can release nothing, if keepers have held it up for a while. It only saves
    /// callers a wait: no answer depends on it.
    pub fn lack_of_keepers(&self) -> Option<String> {
        self.led.lock().lack_of_keepers()
    }

    /// Whether the keepers are at work for this leader, or may be only slow, which no recovery mends.
    pub fn may_yet_be_kept(&self) -> bool {
        let led = self.led.lock();
        led.lack_of_keepers().is_none()
            || matches!(led.lead(), Some(Lead::Go | Lead::Wait))
                && (led.keepers.last_enough).is_some_and(|it| it.elapsed() < REOPENING)
    }

    /// The start of `keeper`, if that works.
    pub fn working_start(&self, keeper: &ReplicaId) -> Option<Start> {
        let led = self.led.lock();
        let (answer, _) = led.lately(keeper).filter(|_| led.is_working(keeper))?;
        Some(answer.start())
    }

    /// Notes whether `keeper` has all the history and its ids, as asked after its `start` was heard.
    pub fn note_history(&self, keeper: ReplicaId, start: Start, is_complete: bool) {
        let mut led = self.led.lock();
        let since = (led.history_of(&keeper).flatten()).unwrap_or_else(Instant::now);
        (led.keepers.histories).insert(keeper, (start, (!is_complete).then_some(since)));
    }

    /// Keepers lack only what can be had, so that is judged only if this leader `has_history`.
    pub fn keeper_alarms(&self, has_history: bool) -> Vec<String> {
        let led = self.led.lock();
        let (lists, _) = led.lists().unzip();
        let lacks = |id: &ReplicaId| {
            has_history && (led.history_of(id).flatten()).is_some_and(|it| it.elapsed() > LONG_WAIT)
        };
        let lacking = led.names(&lists.unwrap_or_default(), lacks).join(", ");
        let lacking = (!lacking.is_empty()).then(|| {
            format!(
                "these keepers lack part of the history or its ids, and so do not count towards \
                 surviving a disaster: {lacking}. Empty or remove no other until they have caught up"
            )
        });
        let has_waited = (led.keepers.last_enough).is_some_and(|it| it.elapsed() > LONG_WAIT);
        let too_few = led.lack_of_keepers().filter(|_| has_waited);
        too_few.into_iter().chain(lacking).collect()
    }

    pub fn keepers_heard(&self) -> Option<KeepersHeard> {
        let led = self.led.lock();
        let list = led.lists()?.0.after_change();
        Some(KeepersHeard {
            listed: led.names(&list, |_| true),
            needed: kedge_trust::majority(list.voters().len()) as u32,
            working: led.names(&list, |id| led.is_working(id)),
            incomplete: led.names(&list, |id| {
                led.is_working(id) && led.history_of(id) != Some(None)
            }),
            fenced: led.names(&list, |id| {
                led.lately(id).is_some_and(|(it, _)| it.is_fenced)
            }),
            ahead: led.names(&list, |id| {
                matches!(led.lately(id), Some((_, Lies::Outside)))
            }),
            too_few: led.lack_of_keepers().is_some(),
            changing: (led.directory.iter()).any(|now| now.keepers_are_changing(&self.identity)),
        })
    }
}

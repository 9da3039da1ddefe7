//! How far a keeper has itself seen a majority hold its log. No rival of that was ever released, so a
//! recovery can tell branches apart without the word of the service key, which may be stolen. And an end
//! before that needs no comparing, which a disk budget may have made impossible.
//!
//! Invariant: a keeper drops no segment until its disk shows a witnessed point at or beyond that one's end.

use kedge_rules::keepers::{Answer, End, Past, settled};
use kedge_trust::{Checkpoint, Seqno};

use super::fellows::Round;
use super::{Held, Keeper};

impl Keeper {
    /// Takes in a `round`, which was asked whether it holds `end`. The disk is written in a lull, and
    /// whenever a segment has been sealed beyond what it shows.
    pub(super) async fn witness(&self, held: &Held, end: End, round: &Round) {
        let (ledger, before) = (&held.log.ledger, self.witnessed(held));
        let others = round.values().map(|(_, greeted)| {
            let is_within = |theirs: &End| greeted.holds != Some(true) || theirs.seqno < end.seqno;
            Answer {
                end: (greeted.answer.end).map(|it| if is_within(&it) { it } else { end }),
                ..greeted.answer.clone()
            }
        });
        let answers = others.chain([self.answer(|| Some(end)).0]);
        let replies = Vec::from_iter(answers.map(|it| (it, Past::default())));
        let now = settled(ledger.identity, &held.lists(), &replies, |it| {
            it.seqno <= end.seqno && ledger.checkpoint_at(it.seqno) == Some(*it)
        });
        let furthest = now.max(before).map(|it| (ledger.identity, it));
        self.life.lock().witnessed = furthest;
        let sealed = ledger.window.read().sealed_end();
        let sealed = sealed.map_or(Seqno(0), |(_, seqno)| seqno);
        let stored = || self.stance().proofs.witnessed;
        let covers_sealed =
            || stored().is_some_and(|(of, point)| of == ledger.identity && point.seqno >= sealed);
        if (now <= before || !covers_sealed()) && furthest.is_some() && furthest != stored() {
            let storing = self.change_stance(move |it| it.proofs.witnessed = furthest);
            let _failure_stops_the_node = storing.await;
        }
        if covers_sealed() {
            held.upkeep.maintenance.drop_only_through(sealed);
        }
    }

    pub(super) fn witnessed(&self, held: &Held) -> Option<Checkpoint> {
        let ledger = &held.log.ledger;
        let (identity, point) = (self.life.lock().witnessed).or(self.stance().proofs.witnessed)?;
        let is_own = point.seqno <= held.log.end().seqno
            && (ledger.checkpoint_at(point.seqno)).is_none_or(|own| own == point);
        (identity == ledger.identity && is_own).then_some(point)
    }
}

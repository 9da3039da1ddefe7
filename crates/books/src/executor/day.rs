//! How the business date moves on. The leader and all who replay its blocks call the same two functions.
//!
//! Invariant: the first block that is dated at or after a date's end begins with that date's closing. So a
//! day closes once, with no wait for payments, and nobody takes the leader's word for it.

use std::sync::Arc;

use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Format, Seqno, Time};

use super::divergence::Divergence;
use crate::block::Block;
use crate::calendar::has_come;
use crate::closing::{self, ClosingPlace, DayClosed, Unwritten, is_closing};
use crate::directory::Change;
use crate::effects::Effects;
use crate::state::State;
use crate::state::day::OpenDay;

/// A block takes no further leaf of a closing past this. The rest begin the next blocks, so that no
/// number of banks or currencies makes a block that is too large to send.
const CLOSING_BYTES: usize = 512 << 10;

/// From when a block would begin with leaves of a closing.
pub(super) fn next_closing(state: &State) -> Option<Time> {
    let day = state.days.open.as_ref()?;
    let (_, end) = day.date?;
    match day.unwritten.is_empty() {
        true => has_come(end, Time::MAX).then_some(end),
        false => Some(Time::UNSET),
    }
}

/// Gives the leaves with which a block of that `time` begins, at `first`. It is neither an opening nor an
/// upgrade, whose leaves are fixed.
pub(super) fn begin_block(state: &mut State, first: Seqno, time: Time) -> Vec<Unwritten> {
    let is_due = next_closing(state).is_some_and(|due| due <= time);
    let Some(mut open) = state.days.open.take_if(|_| is_due) else {
        return Vec::new();
    };
    let day = Arc::make_mut(&mut open);
    if let Some((date, _)) = day.date.filter(|(_, end)| has_come(*end, time)) {
        let closed = DayClosed {
            date,
            first: day.first,
            last: Seqno(first.index()),
            next: date.next().max(state.directory.day_rule().date_at(time)),
        };
        let leaves = closing::leaves_of(closed, &state.positions(day)).into_iter();
        (day.unwritten).extend(leaves.map(|(kind, body)| (kind == Kind::DayClosed, body)));
        day.carry_over(first);
        day.date = Some((closed.next, state.directory.end_of(closed.next)));
    }
    let (mut leaves, mut bytes) = (Vec::new(), 0);
    while let Some((is_last, body)) = day.unwritten.pop_front_if(|_| bytes < CLOSING_BYTES) {
        if is_last && let Ok(closed) = DayClosed::read(&body) {
            note_place(state, &closed, Seqno(first.0 + leaves.len() as u64));
        }
        bytes += body.len();
        leaves.push((OpenDay::kind_of(is_last), body));
    }
    state.days.open = Some(open);
    leaves
}

/// [`begin_block`] for another node's `block`, which must begin with just those leaves.
pub(super) fn check_start(state: &mut State, block: &Block) -> Result<(), Divergence> {
    let due = match (block.records().next().and_then(leaf::kind), block.stamp) {
        (Some(Kind::Genesis | Kind::Endorsement | Kind::Upgrade), _) | (_, None) => Vec::new(),
        (_, Some(stamp)) => begin_block(state, block.first, stamp.time),
    };
    let found = block.records().take_while(|record| is_closing(record));
    let found = found.map(|record| (leaf::kind(record), leaf::body(record)));
    let is_right = found.eq(due.iter().map(|(kind, body)| (Some(*kind), &body[..])));
    is_right.then_some(()).ok_or_else(|| {
        let detail = "the block does not begin with the closing of the business day that is due";
        Divergence::at(block.first, detail)
    })
}

/// Takes up a block, once the state has its format, time and changes.
///
/// The first day begins with the first block in format 5. That takes the one scan of the balances.
pub(super) fn end_block(state: &mut State, block: &Block, effects: &mut Effects) {
    let (flows, is_first) = (
        std::mem::take(&mut effects.flows),
        state.days.open.is_none(),
    );
    if state.format < Format::V5 || block.count == 0 {
        return;
    }
    (state.days.open).get_or_insert_with(|| OpenDay::beginning_at(block.first).into());
    state.add_flows(&flows);
    let needs_care = |day: &&mut Arc<OpenDay>| effects.directory.is_some() || day.date.is_none();
    if let Some(day) = state.days.open.as_mut().filter(needs_care) {
        let (day, directory) = (Arc::make_mut(day), &state.directory);
        if is_first {
            day.find_openings(&state.accounts);
        }
        let begun = || Some(directory.day_rule().date_at(state.time.known()?));
        let date = day.date.map(|(date, _)| date).or_else(begun);
        day.date = date.map(|date| (date, directory.end_of(date)));
    }
}

/// Whether `block` does more to the day than add to its totals, or should.
pub(super) fn is_turned_by(state: &State, block: &Block) -> bool {
    let (time, day) = (block.stamp.map(|it| it.time), state.days.open.as_ref());
    let is_undated = day.is_none_or(|day| day.date.is_none());
    block.first == Seqno(1)
        || (state.format >= Format::V5 && is_undated)
        || next_closing(state).is_some_and(|due| Some(due) <= time)
}

/// Takes a closing's last leaf, at `seqno`, on trust. The opening positions are then still to be found.
pub(super) fn take_on_trust(state: &mut State, closed: &DayClosed, seqno: Seqno) {
    let mut day = OpenDay::beginning_at(Seqno(closed.last.0.saturating_add(1)));
    day.date = Some((closed.next, state.directory.end_of(closed.next)));
    state.days.open = Some(day.into());
    note_place(state, closed, seqno);
}

fn note_place(state: &mut State, closed: &DayClosed, seqno: Seqno) {
    Arc::make_mut(&mut state.days.closed).push(ClosingPlace {
        date: closed.date,
        leaves: Seqno(closed.last.0.saturating_add(1))..=seqno,
    });
}

/// Refuses a word on another date than the business date. Closing one that has closed is a repeat.
pub(super) fn check_change(state: &State, change: &Change) -> Result<(), String> {
    let today = state.days.open.as_ref().and_then(|day| day.date);
    match (change, today) {
        (Change::CloseDay { date }, Some((today, _))) if *date <= today => Ok(()),
        (Change::PostponeDay { date, .. }, Some((today, _))) if *date == today => Ok(()),
        (Change::CloseDay { date } | Change::PostponeDay { date, .. }, Some((today, _))) => Err(
            format!("the business date is {today}, not {date}; `kedge day` shows it"),
        ),
        (Change::CloseDay { .. } | Change::PostponeDay { .. }, None) => {
            Err("the ledger has no business date yet; try again".into())
        }
        _ => Ok(()),
    }
}

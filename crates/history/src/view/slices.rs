//! A past account with no index, from the state's own slices.
//!
//! The account at the nearer end of `as_of`'s segment follows from the last slice of its chunk and
//! the deltas since, which are one rotation at most, and all fixed by the ledger's evidence. Then
//! at most half of that segment is read, if its delta has the account. So the cost does not depend on how long ago it was.

use std::ops::RangeInclusive;

use kedge_books::{Limit, Mention, Origin, Trace, mention};
use kedge_reader::{ProvenSegment, Window, prefetch};
use kedge_trust::Seqno;

use super::statement::STRETCH;
use super::{History, Past, Present};
use crate::Error;
use crate::budget::give_way;
use crate::maintenance::{Wanted, with_evidence};

/// Deltas are a megabyte or two each.
const DELTAS: Window = Window::new(16, u64::MAX);

/// What a stretch of the ledger did to one account.
#[derive(Default)]
struct Effect {
    net: i64,
    is_opened: bool,
    /// The limit before its first change, and after its last.
    limits: Option<(Limit, Limit)>,
}

/// What a delta can show that its segment lacks.
#[derive(Clone, Copy)]
pub(super) enum Sign {
    /// Of money, in the account of that number.
    Movement(usize),
    /// To the directory, or to any account's limits.
    Change,
}

impl History {
    /// `segment` holds `as_of`. `None` if the slices cannot say: in format 1, just after the upgrade
    /// from it, or where one is damaged.
    pub(super) fn past_by_slices(
        &self,
        present: &Present,
        segment: &ProvenSegment,
        as_of: Seqno,
    ) -> Result<Option<Past>, Error> {
        let before = segment.start();
        let is_nearer_its_start = as_of.0 - before.seqno().0 < segment.last().0 - as_of.0;
        let (at_cut, between) = match is_nearer_its_start {
            true if before.seqno() == Seqno(0) => (Some(Past::NotYetOpen), segment.first()..=as_of),
            true => {
                let earlier = self.reader().last_segment(before).ok();
                (
                    earlier.and_then(|earlier| self.at_end_of(&earlier, present.origin)),
                    segment.first()..=as_of,
                )
            }
            false => (
                self.at_end_of(segment, present.origin),
                as_of.next()..=segment.last(),
            ),
        };
        let Some(at_cut) = at_cut else {
            return Ok(None);
        };
        // A limit that was changed and changed back is in no delta.
        let is_untouched = !present.origin.may_have_changed
            && (self.trace_in(&self.recorded(segment), present.origin.number))
                .is_some_and(|trace| trace.is_empty());
        if is_untouched {
            return Ok(Some(at_cut));
        }
        let effect = self.effect_on(present.id, between)?;
        let (balance, limit) = match (at_cut, effect.is_opened, is_nearer_its_start) {
            (Past::NotYetOpen, true, true) => (0, present.origin.first_limit),
            (Past::Open { balance, limit }, false, _) => (balance, limit),
            _ => return Ok(Some(Past::NotYetOpen)),
        };
        let (first, last) = effect.limits.unwrap_or((limit, limit));
        let (balance, limit) = match is_nearer_its_start {
            true => (balance.wrapping_add(effect.net), last),
            false => (balance.wrapping_sub(effect.net), first),
        };
        Ok(Some(Past::Open { balance, limit }))
    }

    /// Passes over the first few segments of `seqnos` whose deltas show that nothing `sought` happened
    /// there. Gives how many, and the next one's part of `seqnos`, which is empty if that has
    /// yet to be asked. What cannot be read is never passed over.
    pub(super) fn first_to_move(
        &self,
        sought: Sign,
        seqnos: RangeInclusive<Seqno>,
    ) -> (u64, RangeInclusive<Seqno>) {
        let ((first, last), reader, top) = (seqnos.into_inner(), self.reader(), self.sealed_top());
        let is_still = |wanted: &Wanted| match sought {
            Sign::Movement(number) => {
                (self.trace_in(wanted, number)).is_some_and(|trace| trace.balance.is_none())
            }
            Sign::Change => self
                .delta_of(wanted)
                .is_some_and(|it| !it.may_have_changes()),
        };
        let Ok(nearest) = reader.segment(&top, first) else {
            return (0, first..=last);
        };
        // A busy account moves in the very first.
        let mut segments = vec![self.recorded(&nearest)];
        let mut passed = usize::from(is_still(&segments[0]));
        if passed > 0 && nearest.last() < last {
            let width = nearest.last().0 - nearest.start().seqno().0;
            let near = last.min(Seqno(first.0 + width * DELTAS.readers as u64));
            let walk = reader.walk(&reader.tree_at(&top, near).unwrap_or(top), nearest.last());
            let later = Vec::from_iter(walk.map_while(Result::ok).take(DELTAS.readers - 1));
            segments.extend(with_evidence(self, &reader, later, []));
            let count = |all: &mut dyn Iterator<Item = bool>| all.take_while(|is| *is).count();
            passed += prefetch(&segments[1..], DELTAS, |_| 0, is_still, count);
        }
        let end_of = |place: usize| {
            segments
                .get(place)
                .map(|wanted| last.min(wanted.segment.last()))
        };
        let reached = passed.checked_sub(1).and_then(end_of);
        let end = end_of(passed).or(reached).unwrap_or(last);
        (passed as u64, reached.map_or(first, Seqno::next)..=end)
    }

    fn recorded(&self, segment: &ProvenSegment) -> Wanted {
        with_evidence(self, &self.reader(), vec![segment.clone()], []).remove(0)
    }

    /// What the segment's proved delta says of the account of that number, if it can be read.
    fn trace_in(&self, wanted: &Wanted, number: usize) -> Option<Trace> {
        let key = (wanted.segment.last(), number);
        if let Some(trace) = self.files.traces.lock().get(&key) {
            return Some(*trace);
        }
        let trace = self.delta_of(wanted)?.trace(number).ok()?;
        self.files.traces.lock().put(key, trace);
        Some(trace)
    }

    fn delta_of(&self, wanted: &Wanted) -> Option<kedge_books::Delta> {
        let delta = (self.reader()).delta(&wanted.segment, wanted.evidence.as_ref()?);
        give_way();
        delta.ok()
    }

    fn at_end_of(&self, segment: &ProvenSegment, origin: Origin) -> Option<Past> {
        let (reader, number) = (self.reader(), origin.number);
        let past = |trace: Trace| match trace.is_open(number) {
            true => Past::Open {
                balance: trace.balance.unwrap_or(0),
                limit: trace.limit.unwrap_or(origin.first_limit),
            },
            false => Past::NotYetOpen,
        };
        let is_enough = |trace: &Trace| {
            trace.balance.is_some() && (trace.limit.is_some() || !origin.may_have_changed)
        };
        // A busy account is in the very last delta.
        let last = self.recorded(segment);
        if let Some(trace) = self.trace_in(&last, number).filter(is_enough) {
            return Some(past(trace));
        }
        let manifest = reader.manifest(segment, last.evidence.as_ref()?).ok()?;
        let Some(sliced_at) = manifest.sliced_at(Trace::part(number)) else {
            return Some(Past::NotYetOpen);
        };
        let before = Seqno(sliced_at.0.checked_sub(1)?);
        reader.foresee_rotation(&manifest, before);
        let rotation = reader.walk(segment.end(), before);
        let rotation = rotation.collect::<Result<_, _>>().ok()?;
        let mut rotation = with_evidence(self, &reader, rotation, []);
        rotation.reverse();
        let read = |wanted: &Wanted| match wanted.segment.last() == sliced_at {
            true => reader
                .slice(&wanted.segment, wanted.evidence.as_ref()?)
                .ok()?
                .trace(number),
            false => self.trace_in(wanted, number),
        };
        prefetch(
            &rotation,
            DELTAS,
            |_| 0,
            read,
            |traces| {
                let mut known = Trace::default();
                while !is_enough(&known)
                    && let Some(earlier) = traces.next()
                {
                    known = known.after(earlier?);
                }
                Some(past(known))
            },
        )
    }

    fn effect_on(&self, id: &str, seqnos: RangeInclusive<Seqno>) -> Result<Effect, Error> {
        let (first, last) = seqnos.into_inner();
        let starts = (first.0..=last.0).step_by(STRETCH as usize);
        let stretches =
            Vec::from_iter(starts.map(|start| Seqno(start)..=last.min(Seqno(start + STRETCH - 1))));
        let read = |stretch| {
            let mut effect = Effect::default();
            self.select(stretch, |_, leaf| {
                mention(leaf)
                    .into_iter()
                    .for_each(|mention| effect.add(Effect::of(&mention, id)));
                false
            })?;
            Ok(effect)
        };
        let mut whole = Effect::default();
        self.read_each(&stretches, read, |effect| {
            whole.add(effect);
            true
        })?;
        Ok(whole)
    }
}

impl Effect {
    fn of(mention: &Mention, id: &str) -> Self {
        let mut effect = Self::default();
        match mention {
            Mention::Payment { .. } => effect.net = super::past::net_for(mention, id),
            Mention::Opening(opened) => effect.is_opened = *opened == id.as_bytes(),
            Mention::Change(change) if change.id == id => {
                let (credit_limit, frozen) = (change.credit_limit, change.frozen);
                effect.limits = Some((
                    change.before,
                    Limit {
                        credit_limit,
                        frozen,
                    },
                ));
            }
            Mention::Change(_) => {}
        }
        effect
    }

    fn add(&mut self, later: Self) {
        self.net = self.net.wrapping_add(later.net);
        self.is_opened |= later.is_opened;
        if let Some((before, after)) = later.limits {
            self.limits = Some((self.limits.map_or(before, |(first, _)| first), after));
        }
    }
}

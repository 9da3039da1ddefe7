//! Sets of seqnos, kept as ranges: whole histories take a few words, however long they are.

use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, Range, RangeInclusive, Sub, SubAssign};

use kedge_trust::Seqno;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u64>>", into = "Vec<Range<u64>>")]
pub struct Seqnos(RangeSet<u64>);

impl Seqnos {
    /// The whole history up to `last`.
    pub fn up_to(last: Seqno) -> Self {
        Self::from(Seqno(1)..=last)
    }

    pub fn insert(&mut self, seqnos: RangeInclusive<Seqno>) {
        self.0.extend(half_open(seqnos));
    }

    pub fn remove(&mut self, seqnos: RangeInclusive<Seqno>) {
        if let Some(range) = half_open(seqnos) {
            self.0.remove(range);
        }
    }

    pub fn contains(&self, seqno: Seqno) -> bool {
        self.0.contains(&seqno.0)
    }

    /// Whether it holds any of `seqnos`.
    pub fn meets(&self, seqnos: RangeInclusive<Seqno>) -> bool {
        half_open(seqnos).is_some_and(|range| self.0.overlaps(&range))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    /// The runs of consecutive seqnos, lowest first.
    pub fn runs(&self) -> impl Iterator<Item = RangeInclusive<Seqno>> {
        (self.0.iter()).map(|range| Seqno(range.start)..=Seqno(range.end - 1))
    }

    /// Part number `place` of `parts` equal ones.
    pub fn share(&self, place: usize, parts: usize) -> Self {
        let bound = |place| (u128::from(self.count()) * place as u128 / parts as u128) as u64;
        let (mut skip, end) = (bound(place), bound(place + 1));
        let (mut take, mut share) = (end - skip, Vec::new());
        for range in self.0.iter() {
            let start = range.end.min(range.start.saturating_add(skip));
            let end = range.end.min(start.saturating_add(take));
            (skip, take) = (skip - (start - range.start), take - (end - start));
            share.push(start..end);
        }
        share.into()
    }
}

fn half_open(seqnos: RangeInclusive<Seqno>) -> Option<Range<u64>> {
    Some(seqnos.start().0..seqnos.end().0.saturating_add(1)).filter(|range| !range.is_empty())
}

impl From<RangeInclusive<Seqno>> for Seqnos {
    fn from(seqnos: RangeInclusive<Seqno>) -> Self {
        Self(half_open(seqnos).into_iter().collect())
    }
}

/// The library panics at an empty range, which a damaged note could hold.
impl From<Vec<Range<u64>>> for Seqnos {
    fn from(ranges: Vec<Range<u64>>) -> Self {
        Self(
            ranges
                .into_iter()
                .filter(|range| !range.is_empty())
                .collect(),
        )
    }
}

impl From<Seqnos> for Vec<Range<u64>> {
    fn from(seqnos: Seqnos) -> Self {
        seqnos.0.into_iter().collect()
    }
}

impl BitOrAssign<&Seqnos> for Seqnos {
    fn bitor_assign(&mut self, other: &Self) {
        self.0.extend(other.0.iter().cloned());
    }
}

impl SubAssign<&Seqnos> for Seqnos {
    fn sub_assign(&mut self, other: &Self) {
        other
            .0
            .iter()
            .for_each(|range| self.0.remove(range.clone()));
    }
}

impl BitOr<&Seqnos> for Seqnos {
    type Output = Self;

    fn bitor(mut self, other: &Self) -> Self {
        self |= other;
        self
    }
}

impl BitAnd<&Seqnos> for Seqnos {
    type Output = Self;

    fn bitand(self, other: &Self) -> Self {
        Self(&self.0 & &other.0)
    }
}

impl Sub<&Seqnos> for Seqnos {
    type Output = Self;

    fn sub(mut self, other: &Self) -> Self {
        self -= other;
        self
    }
}

/// The first few runs, for a message.
impl fmt::Display for Seqnos {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (place, run) in self.runs().enumerate() {
            match place {
                0 => {}
                1 | 2 => f.write_str(", ")?,
                _ => return f.write_str(" and more"),
            }
            write!(f, "{} to {}", run.start(), run.end())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_equal_and_add_up_to_the_whole() {
        let whole = Seqnos::from(vec![1..4, 9..9, 10..50, 70..71]);
        for parts in 1..9 {
            let shares: Vec<_> = (0..parts).map(|place| whole.share(place, parts)).collect();
            assert_eq!(shares.iter().map(Seqnos::count).sum::<u64>(), 44);
            assert!(
                shares
                    .iter()
                    .all(|share| share.count().abs_diff(44 / parts as u64) <= 1)
            );
            assert_eq!(shares.iter().fold(Seqnos::default(), BitOr::bitor), whole);
        }
    }
}

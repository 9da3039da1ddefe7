//! Decides which piece to ask of which source. It takes events and the time, and does no I/O.
//!
//! - Mirrors are asked for the rarest piece that they have, so that neighbours come to hold
//!   different pieces and everyone has something to give.
//! - Replicas are asked only for this mirror's share, and only for what no neighbour has. The
//!   share widens while neighbours have little to give, which covers for gateways that are slow or
//!   have died.
//! - A source owes at most its window and one piece. The window grows while it answers promptly, so
//!   that distance does not limit it. What it owes for too long is asked of others too, so a source
//!   that crawls or stalls delays nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

/// A source's first and least window, in plain bytes.
const WINDOW: u64 = 1 << 20;
const WIDEST_WINDOW: u64 = 8 << 20;
/// An answer that takes longer has stood in a queue, which a wider window would only lengthen.
const PROMPT: Duration = Duration::from_millis(60);
/// How many of a source's pieces are compared for rarity, which keeps a choice O(1).
const SAMPLE: usize = 24;
/// A request is overdue after this long, or after several times the usual wait if that is longer.
const LEAST_OVERDUE: Duration = Duration::from_millis(400);
const WIDEN_AFTER: Duration = Duration::from_millis(700);

/// A piece's index in its snapshot's outline.
pub type PieceNumber = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SourceId {
    Mirror(usize),
    Replica(usize),
}

/// The pieces that a mirror may take from replicas: `width` of `of` stripes, from `first` on.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    first: usize,
    width: usize,
    of: usize,
}

impl Share {
    pub fn new(place: usize, of: usize) -> Self {
        Self {
            first: place % of,
            width: 1,
            of,
        }
    }

    fn contains(self, piece: PieceNumber) -> bool {
        (piece + self.of - self.first) % self.of < self.width
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Wanted,
    /// Asked of a source, or being read from the disk.
    Coming,
    Held,
}

struct Piece {
    size: u64,
    progress: Progress,
    /// How many mirrors offer it.
    holders: u32,
}

struct Request {
    piece: PieceNumber,
    at: Instant,
    overdue: bool,
}

struct Source {
    has: Vec<bool>,
    /// Includes every wanted piece that the source has. Others are weeded out when met.
    candidates: Vec<PieceNumber>,
    owed: Vec<Request>,
    window: u64,
}

pub struct Picker {
    pieces: Vec<Piece>,
    missing: usize,
    sources: BTreeMap<SourceId, Source>,
    share: Share,
    /// Includes every wanted piece of the share that no mirror has.
    seedable: Vec<PieceNumber>,
    /// Nothing has arrived although the share is everything, so mirrors' offers count for nothing.
    desperate: bool,
    usual_wait: Duration,
    last_change: Instant,
    random: SmallRng,
}

impl Picker {
    pub fn new(sizes: impl Iterator<Item = u64>, share: Share, seed: u64, now: Instant) -> Self {
        let wanted = |size| Piece {
            size,
            progress: Progress::Wanted,
            holders: 0,
        };
        let pieces: Vec<Piece> = sizes.map(wanted).collect();
        Self {
            missing: pieces.len(),
            seedable: (0..pieces.len()).collect(),
            pieces,
            sources: BTreeMap::new(),
            share,
            desperate: false,
            usual_wait: Duration::ZERO,
            last_change: now,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing == 0
    }

    /// Whether any source has yet to answer a request.
    pub fn is_owed(&self) -> bool {
        self.sources.values().any(|source| !source.owed.is_empty())
    }

    /// How many mirrors offer the piece.
    pub fn holders(&self, piece: PieceNumber) -> usize {
        self.pieces[piece].holders as usize
    }

    /// The piece is on this mirror's disk, so nobody is asked unless it is [released](Self::release).
    pub fn reserve(&mut self, piece: PieceNumber) {
        self.pieces[piece].progress = Progress::Coming;
    }

    /// The piece is not coming after all.
    pub fn release(&mut self, piece: PieceNumber) {
        if self.pieces[piece].progress == Progress::Coming {
            self.pieces[piece].progress = Progress::Wanted;
            self.seedable.push(piece);
            for source in self.sources.values_mut().filter(|source| source.has[piece]) {
                source.candidates.push(piece);
            }
        }
    }

    /// A source says that it has these pieces, which must exist.
    pub fn offered(&mut self, id: SourceId, pieces: &[PieceNumber], now: Instant) {
        let source = self.sources.entry(id).or_insert_with(|| {
            self.last_change = now;
            Source {
                has: vec![false; self.pieces.len()],
                candidates: Vec::new(),
                owed: Vec::new(),
                window: WINDOW,
            }
        });
        if matches!(id, SourceId::Replica(_)) {
            return;
        }
        for &piece in pieces {
            if !std::mem::replace(&mut source.has[piece], true) {
                self.pieces[piece].holders += 1;
                source.candidates.push(piece);
            }
        }
    }

    /// A verified piece has arrived, from the disk if from no source. Returns whether it is new.
    pub fn received(&mut self, from: Option<SourceId>, piece: PieceNumber, now: Instant) -> bool {
        if let Some(source) = from.and_then(|id| self.sources.get_mut(&id))
            && let Some(index) = source
                .owed
                .iter()
                .position(|request| request.piece == piece)
        {
            let request = source.owed.swap_remove(index);
            let size = self.pieces[piece].size;
            source.window = match now - request.at < PROMPT {
                true => WIDEST_WINDOW.min(source.window + size),
                false => WINDOW.max(source.window.saturating_sub(size)),
            };
            self.usual_wait = (self.usual_wait * 7 + (now - request.at)) / 8;
        }
        let new =
            std::mem::replace(&mut self.pieces[piece].progress, Progress::Held) != Progress::Held;
        if new {
            self.missing -= 1;
            // A trickle from one slow gateway must not keep the others from covering for it.
            let trickles = from.is_some() && self.share.width < self.share.of && self.has_room();
            if !trickles {
                self.last_change = now;
            }
        }
        new
    }

    /// A source is gone, with all that it owed.
    pub fn lost(&mut self, id: SourceId) {
        let Some(source) = self.sources.remove(&id) else {
            return;
        };
        for piece in (0..self.pieces.len()).filter(|&piece| source.has[piece]) {
            self.pieces[piece].holders -= 1;
            self.seedable.push(piece);
        }
        for request in source.owed.iter().filter(|request| !request.overdue) {
            self.release(request.piece);
        }
    }

    /// What to ask for now. Call it after every event, and a few times a second without one.
    pub fn requests(&mut self, now: Instant) -> Vec<(SourceId, PieceNumber)> {
        self.release_overdue(now);
        self.widen_if_starved(now);
        let mut open: Vec<SourceId> = self.sources.keys().copied().collect();
        let mut requests = Vec::new();
        // One piece a source in turn, so that the last few are spread over all of them.
        while !open.is_empty() {
            open.retain(|&id| {
                self.ask(id, now)
                    .map(|piece| requests.push((id, piece)))
                    .is_some()
            });
        }
        requests
    }

    /// Whether the sources together owe less than two of them could.
    fn has_room(&self) -> bool {
        let owed = self.sources.values().flat_map(|source| &source.owed);
        let bytes = owed.map(|request| self.pieces[request.piece].size);
        bytes.sum::<u64>() < 2 * WINDOW
    }

    fn ask(&mut self, id: SourceId, now: Instant) -> Option<PieceNumber> {
        let Source { owed, window, .. } = &self.sources[&id];
        let bytes: u64 = owed
            .iter()
            .map(|request| self.pieces[request.piece].size)
            .sum();
        if bytes >= *window || owed.iter().any(|request| request.overdue) {
            return None;
        }
        let piece = match id {
            SourceId::Mirror(_) => self.rarest(id)?,
            SourceId::Replica(_) => self.next_of_share()?,
        };
        self.pieces[piece].progress = Progress::Coming;
        self.sources.get_mut(&id)?.owed.push(Request {
            piece,
            at: now,
            overdue: false,
        });
        Some(piece)
    }

    fn rarest(&mut self, id: SourceId) -> Option<PieceNumber> {
        let candidates = &mut self.sources.get_mut(&id)?.candidates;
        let mut sample = Vec::with_capacity(SAMPLE);
        while sample.len() < SAMPLE && !candidates.is_empty() {
            let piece = candidates.swap_remove(self.random.random_range(0..candidates.len()));
            if self.pieces[piece].progress == Progress::Wanted {
                sample.push(piece);
            }
        }
        candidates.extend(&sample);
        sample
            .into_iter()
            .min_by_key(|&piece| self.pieces[piece].holders)
    }

    fn next_of_share(&mut self) -> Option<PieceNumber> {
        std::iter::from_fn(|| self.seedable.pop()).find(|&number| {
            let piece = &self.pieces[number];
            let unoffered = piece.holders == 0 || self.desperate;
            piece.progress == Progress::Wanted && unoffered && self.share.contains(number)
        })
    }

    fn release_overdue(&mut self, now: Instant) {
        let limit = LEAST_OVERDUE.max(self.usual_wait * 4);
        let mut late = Vec::new();
        for request in self
            .sources
            .values_mut()
            .flat_map(|source| &mut source.owed)
        {
            if !request.overdue && now - request.at > limit {
                request.overdue = true;
                late.push(request.piece);
            }
        }
        late.into_iter().for_each(|piece| self.release(piece));
    }

    fn widen_if_starved(&mut self, now: Instant) {
        let replica_idle = |(id, source): (&SourceId, &Source)| {
            matches!(id, SourceId::Replica(_)) && source.owed.is_empty()
        };
        let longest_wait = WIDEN_AFTER.max(self.usual_wait * 2);
        if now - self.last_change > longest_wait && self.sources.iter().any(replica_idle) {
            self.desperate = self.share.width >= self.share.of;
            self.share.width = self.share.of.min(self.share.width * 2);
            self.seedable = (0..self.pieces.len()).collect();
            self.last_change = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: SourceId = SourceId::Mirror(0);
    const B: SourceId = SourceId::Mirror(1);
    const REPLICA: SourceId = SourceId::Replica(0);

    fn picker(pieces: usize, size: u64, share: Share) -> (Picker, Instant) {
        let now = Instant::now();
        (
            Picker::new(std::iter::repeat_n(size, pieces), share, 1, now),
            now,
        )
    }

    fn sorted(mut requests: Vec<(SourceId, PieceNumber)>) -> Vec<(SourceId, PieceNumber)> {
        requests.sort();
        requests
    }

    #[test]
    fn the_rarest_piece_is_asked_for_first() {
        let (mut picker, now) = picker(4, WINDOW, Share::new(0, 1));
        picker.offered(A, &[0, 1, 2], now);
        picker.offered(B, &[0, 1, 3], now);
        assert_eq!(picker.requests(now), [(A, 2), (B, 3)]);
    }

    #[test]
    fn a_distant_source_is_asked_for_more_at_once_and_a_slow_one_for_less() {
        let (mut picker, mut now) = picker(200, WINDOW, Share::new(0, 1));
        picker.offered(REPLICA, &[], now);
        let asked = [30, 30, 30, 30, 30, 200, 200].map(|round_trip| {
            let requests = picker.requests(now);
            now += Duration::from_millis(round_trip);
            for (source, piece) in &requests {
                picker.received(Some(*source), *piece, now);
            }
            requests.len()
        });
        assert_eq!(asked, [1, 2, 4, 8, 8, 8, 1]);
    }

    #[test]
    fn only_what_a_lost_source_owed_is_fetched_again() {
        let (mut picker, now) = picker(3, 1, Share::new(0, 1));
        picker.offered(A, &[0, 1, 2], now);
        assert_eq!(picker.requests(now).len(), 3);
        picker.offered(B, &[0, 1, 2], now);
        assert!(picker.received(Some(A), 0, now) && picker.received(Some(A), 2, now));
        assert_eq!(picker.requests(now), []);
        picker.lost(A);
        assert_eq!(picker.requests(now), [(B, 1)]);
    }

    #[test]
    fn what_a_stalled_source_owes_is_asked_of_another() {
        let (mut picker, now) = picker(2, 1, Share::new(0, 1));
        picker.offered(A, &[0], now);
        assert_eq!(picker.requests(now), [(A, 0)]);
        picker.offered(A, &[1], now);
        picker.offered(B, &[0, 1], now);
        assert_eq!(
            sorted(picker.requests(now + LEAST_OVERDUE * 2)),
            [(B, 0), (B, 1)]
        );
    }

    #[test]
    fn a_trickle_from_a_neighbour_does_not_keep_a_share_from_widening() {
        let (mut picker, now) = picker(4, 1, Share::new(0, 2));
        picker.offered(REPLICA, &[], now);
        for (source, piece) in picker.requests(now) {
            picker.received(Some(source), piece, now);
        }
        picker.offered(A, &[1], now);
        assert_eq!(picker.requests(now), [(A, 1)]);
        picker.received(Some(A), 1, now + WIDEN_AFTER);
        assert_eq!(picker.requests(now + WIDEN_AFTER * 3 / 2), [(REPLICA, 3)]);
    }

    #[test]
    fn replicas_are_asked_for_a_share_and_for_more_only_in_a_famine() {
        let (mut picker, now) = picker(6, 1, Share::new(1, 2));
        picker.offered(A, &[5], now);
        picker.offered(REPLICA, &[], now);
        let first = sorted(picker.requests(now));
        assert_eq!(first, [(A, 5), (REPLICA, 1), (REPLICA, 3)]);
        for (source, piece) in first {
            picker.received(Some(source), piece, now);
        }
        assert_eq!(picker.requests(now + WIDEN_AFTER / 2), []);
        let later = sorted(picker.requests(now + WIDEN_AFTER * 2));
        assert_eq!(later, [(REPLICA, 0), (REPLICA, 2), (REPLICA, 4)]);
    }
}

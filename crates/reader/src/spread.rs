//! One fetch of many files, from every source at once.
//!
//! What the reader's own disk has is read there. The rest is asked for in short ranges, and is
//! unpacked and handed over on every core as it arrives.
//!
//! Invariant: this changes only how soon bytes come. Nothing here says that a file is missing or
//! damaged: the caller checks what it is given, and otherwise reads its sources in turn.

mod lanes;
mod together;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use bytes::Bytes;
use kedge_store::packed::Sent;
use kedge_store::{Fetch, FilePart, FileSource};
use parking_lot::Mutex;

pub use self::lanes::Patience;
pub use self::together::Together;
use crate::prefetch::is_all_in_memory;
use crate::{Window, prefetch};

/// A longer part is asked for in ranges of this length, which sources and relays can share.
pub const LONGEST_RANGE: u64 = 1 << 20;
/// A shorter read counts as this long, which bounds the number of reads under way.
const LEAST_WEIGHT: u64 = 256 << 10;
/// Fewer bytes than this, in fewer reads, come from the sources in their order.
const WORTH_SPREADING: (u64, usize) = (4 << 20, 128);
/// An eighth of a fetch may be on its way or waiting for a core, within these bounds.
const AHEAD: (u64, u64) = (48 << 20, 256 << 20);

/// Reads at once, where sources are asked in their order. A cold store answers each in tens of
/// milliseconds, on one of many servers.
const FAR_READS: usize = 256;
const NEAR_READS: usize = 12;

/// The sources of one batch of reads.
pub struct Spread {
    sources: Vec<Arc<dyn FileSource>>,
    /// How many of the first sources are this machine's own.
    own: usize,
    /// All the others.
    others: Arc<dyn Fetch>,
    /// Even a few reads are divided, since machines share them and a bucket charges for each.
    is_thrifty: bool,
}

/// A part whose ranges have all been answered, with its place among those asked for.
type Arrival = (usize, Vec<io::Result<Sent>>);

impl Spread {
    /// The first `own` sources are asked first, unless they are buckets. With a `relay`, the others'
    /// files come through that.
    pub fn new(
        sources: Vec<Arc<dyn FileSource>>,
        own: usize,
        relay: Option<Arc<dyn Fetch>>,
    ) -> Self {
        let first = sources.iter().take(own);
        let own = first.take_while(|it| !it.is_object_store()).count();
        Spread {
            is_thrifty: relay.is_some() && sources.iter().any(|it| it.is_object_store()),
            others: relay.unwrap_or_else(|| Together::new(sources[own..].to_vec())),
            sources,
            own,
        }
    }

    /// The sources to ask one after another, with the silent ones last.
    pub fn in_turn(&self) -> Vec<Arc<dyn FileSource>> {
        let mut sources = self.sources.clone();
        sources.sort_by_cached_key(|it| self.others.has_lost_touch_with(&it.label()));
        sources
    }

    /// Runs `read` for each of `parts`, with its place and any bytes that came for it, and gives the
    /// results in order. It stops at an error.
    pub fn read_all<T: Send, E: Send>(
        &self,
        parts: &[FilePart],
        read: impl Fn(usize, Option<Bytes>) -> Result<T, E> + Sync,
    ) -> Result<Vec<T>, E> {
        let far = self.worth_fetching(parts);
        let near = (0..parts.len()).filter(|at| far.binary_search(at).is_err());
        let is_far = far.is_empty() && self.sources.iter().any(|it| it.is_object_store());
        let is_all_own = || parts.first().is_some_and(|it| self.is_own(it));
        let readers = match is_far && !is_all_own() {
            true => FAR_READS,
            false => NEAR_READS,
        };
        let read_near = |at: &usize| Ok((*at, read(*at, None)?));
        let (near, window) = (Vec::from_iter(near), Window::new(readers, u64::MAX));
        let mut all = prefetch(
            &near,
            window,
            |_| 0,
            read_near,
            |it| it.collect::<Result<Vec<_>, E>>(),
        )?;
        all.extend(self.fetch(parts, &far, &read)?);
        all.sort_unstable_by_key(|(at, _)| *at);
        Ok(all.into_iter().map(|(_, value)| value).collect())
    }

    fn is_own(&self, part: &FilePart) -> bool {
        let mut own = self.sources[..self.own].iter();
        own.any(|source| source.read_end(&part.name, 0).is_ok())
    }

    /// The places of the parts that this machine lacks, unless they are too few to matter.
    fn worth_fetching(&self, parts: &[FilePart]) -> Vec<usize> {
        let is_worth_it = |places: &[usize]| {
            let bytes = places.iter().map(|at| parts[*at].length());
            self.is_thrifty
                || bytes.fold(0, u64::saturating_add) >= WORTH_SPREADING.0
                || places.len() >= WORTH_SPREADING.1
        };
        let mut places = Vec::from_iter(0..parts.len());
        if is_all_in_memory() || self.own == self.sources.len() || !is_worth_it(&places) {
            return Vec::new();
        }
        // Nothing may vouch for a length yet, and a false one must not fill the memory with requests.
        places.retain(|at| parts[*at].length() <= AHEAD.1 && !self.is_own(&parts[*at]));
        Some(places)
            .filter(|it| is_worth_it(it))
            .unwrap_or_default()
    }

    fn fetch<T: Send, E: Send>(
        &self,
        parts: &[FilePart],
        places: &[usize],
        read: &(impl Fn(usize, Option<Bytes>) -> Result<T, E> + Sync),
    ) -> Result<Vec<(usize, T)>, E> {
        let total: u64 = places.iter().map(|at| weight(&parts[*at])).sum();
        let most = (total / 8).clamp(AHEAD.0, AHEAD.1);
        let (arrive, arrivals) = mpsc::channel::<Option<Arrival>>();
        let (arrivals, has_failed) = (Mutex::new(arrivals), AtomicBool::new(false));
        let threads = rayon::current_num_threads().min(places.len());
        // How many have been asked for, and the weight of those that are not yet read.
        let progress = Mutex::new((0, 0));
        let go_on = |freed: u64| {
            let (asked, ahead) = &mut *progress.lock();
            *ahead -= freed;
            while *ahead < most && !has_failed.load(Relaxed) && *asked < places.len() {
                let at = places[*asked];
                (*asked, *ahead) = (*asked + 1, *ahead + weight(&parts[at]));
                self.ask(at, &parts[at], arrive.clone());
            }
            *ahead > 0 && !has_failed.load(Relaxed)
        };
        let work = || {
            let (mut results, _ends_the_others) = (Vec::new(), Farewell(&arrive));
            let next = || arrivals.lock().recv().ok().flatten();
            while let Some((at, ranges)) = next() {
                let result = read(at, join(ranges));
                has_failed.fetch_or(result.is_err(), Relaxed);
                results.push(result.map(|value| (at, value)));
                if !go_on(weight(&parts[at])) {
                    break;
                }
            }
            results
        };
        go_on(0);
        thread::scope(|scope| {
            let workers = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
            let results = |it: thread::ScopedJoinHandle<_>| it.join().expect("no reader panics");
            workers.into_iter().flat_map(results).collect()
        })
    }

    fn ask(&self, at: usize, part: &FilePart, arrive: mpsc::Sender<Option<Arrival>>) {
        let count = part.length().div_ceil(LONGEST_RANGE).max(1);
        let answers = Arc::new(Mutex::new(Vec::new()));
        for start in (0..count).map(|it| part.range.start + it * LONGEST_RANGE) {
            let (name, answers, arrive) = (part.name.clone(), answers.clone(), arrive.clone());
            let range = start..part.range.end.min(start.saturating_add(LONGEST_RANGE));
            let done = move |sent| {
                let mut answers = answers.lock();
                answers.push((start, sent));
                if answers.len() as u64 == count {
                    answers.sort_by_key(|(start, _)| *start);
                    let ranges = answers.drain(..).map(|(_, sent)| sent).collect();
                    let _nobody_may_wait = arrive.send(Some((at, ranges)));
                }
            };
            self.others.begin(FilePart { name, range }, Box::new(done));
        }
    }
}

/// A worker that ends, in whatever way, tells the next to.
struct Farewell<'a>(&'a mpsc::Sender<Option<Arrival>>);

impl Drop for Farewell<'_> {
    fn drop(&mut self) {
        let _is_still_received = self.0.send(None);
    }
}

fn join(ranges: Vec<io::Result<Sent>>) -> Option<Bytes> {
    let unpack = |sent: io::Result<Sent>| sent.ok()?.unpack(LONGEST_RANGE).ok();
    let mut ranges: Vec<Bytes> = Option::from_iter(ranges.into_iter().map(unpack))?;
    match ranges.len() {
        1 => ranges.pop(),
        _ => Some(ranges.concat().into()),
    }
}

fn weight(part: &FilePart) -> u64 {
    part.length().max(LEAST_WEIGHT)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    enum Stub {
        Empty,
        /// Each of its files is 3 MiB of [`content`].
        Full,
        /// Until its channel closes.
        Hangs(Mutex<mpsc::Receiver<()>>),
    }

    fn content(name: &str, range: Range<u64>) -> Bytes {
        let byte = |at: u64| (at % 251) as u8 ^ name.as_bytes()[0];
        (range.start..range.end.min(3 << 20)).map(byte).collect()
    }

    impl FileSource for Stub {
        fn label(&self) -> String {
            format!("{:?}", std::mem::discriminant(self))
        }

        fn list(&self, _: &str) -> io::Result<Vec<(String, u64)>> {
            self.read("a", 0..0)?;
            Ok(Vec::from_iter(('a'..='z').map(|it| (it.into(), 3 << 20))))
        }

        fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
            match self {
                Self::Full => return Ok(content(name, range)),
                Self::Hangs(until) => _ = until.lock().recv(),
                Self::Empty => {}
            }
            Err(io::ErrorKind::NotFound.into())
        }
    }

    fn parts() -> Vec<FilePart> {
        let ranges = [0..10, 7..(2 << 20) + 9, 0..4 << 20, 5..5]
            .into_iter()
            .cycle();
        let part = |(name, range): (char, _)| FilePart {
            name: name.into(),
            range,
        };
        ('a'..='z').zip(ranges).map(part).collect()
    }

    #[test]
    fn parts_arrive_whole_and_in_order_although_a_source_hangs() {
        let (_release, hang) = mpsc::channel();
        let stubs = [Stub::Empty, Stub::Hangs(hang.into()), Stub::Full];
        let spread = Spread::new(stubs.map(|it| Arc::new(it) as _).into(), 1, None);
        let read = spread.read_all(&parts(), |at, bytes| bytes.ok_or(at));
        let expected = parts().into_iter().map(|it| content(&it.name, it.range));
        assert!(read.unwrap().into_iter().eq(expected));
        assert_eq!(spread.in_turn()[1].label(), Stub::Full.label());
    }

    #[test]
    fn what_no_source_gives_is_left_to_the_caller_whose_error_ends_the_fetch() {
        let stubs = [Stub::Empty, Stub::Empty, Stub::Empty];
        let spread = Spread::new(stubs.map(|it| Arc::new(it) as _).into(), 1, None);
        let left = spread.read_all(&parts(), |_, bytes| Ok::<_, ()>(bytes.is_none()));
        assert_eq!(left, Ok(vec![true; 26]));
        let failing = |at, _| if at == 9 { Err(at) } else { Ok(()) };
        assert_eq!(spread.read_all(&parts(), failing), Err(9));
    }
}

//! Divides many large reads among the sources that have the files.
//!
//! The first source is the reader's own disk, and is always asked first. Once it has missed, every
//! other source is probed at once, and each read goes to the least busy of those that answered. So
//! one that hangs is never waited for, and no single peer has to serve everybody.

use std::sync::{Arc, Once};
use std::thread;

use kedge_store::FileSource;
use parking_lot::{Condvar, Mutex};

use crate::Window;

/// Less than this is read from the sources in their order.
const WORTH_SPREADING: u64 = 32 << 20;
/// What a request costs besides its bytes, in bytes.
const REQUEST_BYTES: u64 = 256 << 10;
/// An object store has many servers, and is given this many reads for each that a peer gets.
const STORE_SHARE: usize = 8;
/// A source that has failed this many more reads than it has served is asked last.
const MOST_MISSES: i64 = 2;

/// Reads at once. A cold store answers each in tens of milliseconds, on one of many servers, and
/// terms that opened over a long history lie in hundreds of segments.
const FAR_READS: usize = 256;
const NEAR_READS: usize = 12;

/// Chooses sources for one batch of reads.
pub struct Spread {
    sources: Vec<Arc<dyn FileSource>>,
    is_large: bool,
    probe: Once,
    loads: Arc<(Mutex<Vec<Load>>, Condvar)>,
}

#[derive(Clone, Copy, Default)]
struct Load {
    /// What the probe found, once it has returned: whether the source has the file.
    probed: Option<bool>,
    reading: usize,
    /// Failed reads, less those that were served.
    misses: i64,
}

/// The sources to try for one file. Asking for the next one says that the last has failed.
pub struct Turns<'a> {
    spread: &'a Spread,
    name: String,
    tried: Vec<usize>,
    current: Option<usize>,
}

impl Spread {
    /// For reads of these `lengths` from `sources`.
    pub fn new(sources: Vec<Arc<dyn FileSource>>, lengths: impl IntoIterator<Item = u64>) -> Self {
        let bytes: u64 = lengths
            .into_iter()
            .map(|length| length + REQUEST_BYTES)
            .sum();
        let loads = Mutex::new(vec![Load::default(); sources.len()]);
        Spread {
            is_large: bytes >= WORTH_SPREADING && sources.len() > 2,
            probe: Once::new(),
            loads: Arc::new((loads, Condvar::new())),
            sources,
        }
    }

    /// How many reads to make at once from `likely` sources, if all their results are kept.
    pub fn window<'a>(mut likely: impl Iterator<Item = &'a dyn FileSource>) -> Window {
        let is_far = likely.any(FileSource::is_object_store);
        Window::new(if is_far { FAR_READS } else { NEAR_READS }, u64::MAX)
    }

    pub fn sources(&self) -> impl Iterator<Item = &dyn FileSource> {
        self.sources.iter().map(|source| &**source)
    }

    pub fn turns(&self, name: impl ToString) -> Turns<'_> {
        Turns {
            spread: self,
            name: name.to_string(),
            tried: Vec::new(),
            current: None,
        }
    }

    /// Returns once some source has `name`, or all have answered. Those that hang are left behind.
    fn probe(&self, name: &str) {
        for (place, source) in self.sources.iter().enumerate().skip(1) {
            let (source, name, loads) = (source.clone(), name.to_owned(), self.loads.clone());
            thread::spawn(move || {
                let has_it = source.read_end(&name, 0).is_ok();
                loads.0.lock()[place].probed = Some(has_it);
                loads.1.notify_all();
            });
        }
        self.loads.1.wait_while(&mut self.loads.0.lock(), |loads| {
            let probes = || loads[1..].iter().map(|load| load.probed);
            !probes().any(|found| found == Some(true)) && probes().any(|found| found.is_none())
        });
    }

    fn choose(&self, name: &str, tried: &[usize]) -> Option<usize> {
        let spreads = self.is_large && !tried.is_empty();
        if spreads {
            self.probe.call_once(|| self.probe(name));
        }
        let mut loads = self.loads.0.lock();
        let rank = |place: &usize| {
            let load = loads[*place];
            let is_useful =
                load.misses < MOST_MISSES && (load.probed == Some(true) || load.misses < 0);
            let share = if self.sources[*place].is_object_store() {
                1
            } else {
                STORE_SHARE
            };
            spreads.then_some((
                load.probed.is_none(),
                !is_useful,
                (load.reading + 1) * share,
            ))
        };
        let untried = (0..self.sources.len()).filter(|place| !tried.contains(place));
        let place = untried.min_by_key(rank)?;
        loads[place].reading += 1;
        Some(place)
    }
}

impl Turns<'_> {
    fn end_turn(&mut self, misses: i64) {
        if let Some(place) = self.current.take() {
            let load = &mut self.spread.loads.0.lock()[place];
            load.reading -= 1;
            load.misses += misses;
        }
    }
}

impl Iterator for Turns<'_> {
    type Item = Arc<dyn FileSource>;

    fn next(&mut self) -> Option<Self::Item> {
        self.end_turn(1);
        let place = self.spread.choose(&self.name, &self.tried)?;
        self.tried.push(place);
        self.current = Some(place);
        Some(self.spread.sources[place].clone())
    }
}

impl Drop for Turns<'_> {
    fn drop(&mut self) {
        self.end_turn(-1);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::{io, sync::mpsc};

    use bytes::Bytes;

    use super::*;

    /// Has every file or none, or hangs until its channel closes.
    struct Stub(&'static str, bool, Option<Mutex<mpsc::Receiver<()>>>);

    impl FileSource for Stub {
        fn label(&self) -> String {
            self.0.to_owned()
        }

        fn list(&self, _: &str) -> io::Result<Vec<(String, u64)>> {
            self.2.iter().for_each(|hang| _ = hang.lock().recv());
            Ok(self.1.then(|| ("file".to_owned(), 0)).into_iter().collect())
        }

        fn read(&self, _: &str, _: Range<u64>) -> io::Result<Bytes> {
            Ok(Bytes::new())
        }
    }

    #[test]
    fn reads_are_shared_by_those_that_have_the_files_and_one_that_hangs_gets_none() {
        let (_release, hang) = mpsc::channel();
        let sources: Vec<Arc<dyn FileSource>> = vec![
            Arc::new(Stub("own", false, None)),
            Arc::new(Stub("hanging", true, Some(Mutex::new(hang)))),
            Arc::new(Stub("empty", false, None)),
            Arc::new(Stub("a", true, None)),
            Arc::new(Stub("b", true, None)),
        ];
        let spread = Spread::new(sources, [1 << 30]);
        assert!(spread.turns("file").nth(1).is_some());
        let unanswered = |loads: &mut Vec<Load>| loads[2..].iter().any(|it| it.probed.is_none());
        spread
            .loads
            .1
            .wait_while(&mut spread.loads.0.lock(), unanswered);
        let mut reads: Vec<_> = (0..4).map(|_| spread.turns("file")).collect();
        let chosen = reads.iter_mut().map(|turns| turns.nth(1).unwrap().label());
        assert_eq!(chosen.collect::<Vec<_>>(), ["a", "b", "a", "b"]);
    }
}

//! Many sources as one: it makes the reads that [`Lanes`] chooses.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use kedge_store::packed::Sent;
use kedge_store::{Done, Fetch, FilePart, FileSource};
use parking_lot::Mutex;

use super::lanes::{Job, Lanes};
use super::weight;

const TICK: Duration = Duration::from_millis(25);

/// Gives each part from whichever source has room for it. Reads that hang are left behind.
pub struct Together {
    this: Weak<Self>,
    sources: Vec<Arc<dyn FileSource>>,
    state: Mutex<State>,
}

struct State {
    lanes: Lanes,
    jobs: HashMap<Job, (FilePart, Done)>,
    next: Job,
}

impl Together {
    /// No source is called before the first read.
    pub fn new(sources: Vec<Arc<dyn FileSource>>) -> Arc<Self> {
        let state = Mutex::new(State {
            lanes: Lanes::new(sources.len()),
            jobs: HashMap::new(),
            next: 0,
        });
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            sources,
            state,
        })
    }

    /// Asks each source for a sign of life, and begins to keep the time.
    fn start(&self, name: &str) {
        for (lane, source) in self.sources.iter().cloned().enumerate() {
            let (this, name) = (self.this.clone(), name.to_owned());
            thread::spawn(move || {
                let _any_answer_will_do = source.read_end(&name, 0);
                (this.upgrade()).inspect(|it| it.change(|state| state.lanes.hear(lane)));
            });
        }
        let this = self.this.clone();
        let tick = |it: Arc<Self>| it.change(|state| state.lanes.tick(Instant::now()));
        thread::spawn(move || {
            while this.upgrade().map(tick).is_some() {
                thread::sleep(TICK);
            }
        });
    }

    /// Makes a change, and begins the reads that are then due.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        let due = state.lanes.due(Instant::now()).into_iter();
        let due = Vec::from_iter(due.map(|read| (read, state.jobs[&read.0].0.clone())));
        drop(state);
        for (read, part) in due {
            let (this, source) = (self.this.clone(), self.sources[read.1].clone());
            let done: Done = Box::new(move |sent| _ = this.upgrade().map(|it| it.end(read, sent)));
            match source.as_fetch() {
                Some(fetch) => fetch.begin(part, done),
                None => drop(thread::spawn(move || {
                    done(source.read(&part.name, part.range).map(Sent::Plain));
                })),
            }
        }
        result
    }

    fn end(&self, read: (Job, usize), sent: io::Result<Sent>) {
        let ended = self.change(|state| {
            let has_ended = state.lanes.answer(read, sent.is_ok(), Instant::now());
            has_ended.then(|| state.jobs.remove(&read.0))?
        });
        if let Some((_, done)) = ended {
            done(sent);
        }
    }
}

impl Fetch for Together {
    fn begin(&self, part: FilePart, done: Done) {
        if self.sources.is_empty() {
            return done(Err(io::ErrorKind::NotFound.into()));
        }
        let name = part.name.clone();
        let job = self.change(|state| {
            let job = state.next;
            state.next += 1;
            state.lanes.add(job, weight(&part));
            state.jobs.insert(job, (part, done));
            job
        });
        if job == 0 {
            self.start(&name);
        }
    }

    fn warm(&self) {
        let fetches = self.sources.iter().filter_map(|it| it.as_fetch());
        fetches.for_each(|it| it.warm());
    }

    fn has_lost_touch_with(&self, label: &str) -> bool {
        let (state, mut sources) = (self.state.lock(), self.sources.iter().enumerate());
        sources
            .any(|(lane, it)| state.next > 0 && state.lanes.is_silent(lane) && it.label() == label)
    }
}

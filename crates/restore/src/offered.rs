//! The snapshots that a restore tries, in order, found without waiting for sources it can do without.
//!
//! If the first source holds a snapshot and the ledger after it, no other is asked. Otherwise all
//! are asked at once, and their answers are taken in order until they suffice. The clock here
//! decides only which snapshot is tried first.

use std::cmp::Reverse;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use kedge_reader::place;
use kedge_store::{FileSource, SNAPSHOTS};
use kedge_trust::{Code, Format, Seqno};

use crate::anchored::AnchoredLedger;
use crate::candidate::Candidate;
use crate::{Rejected, Sources};

/// How long a silent source is waited for, if there is another way to the state.
const LISTING_TIMEOUT: Duration = Duration::from_secs(1);
/// A ledger this short is replayed in about that time.
pub(crate) const SHORT_LEDGER: Seqno = Seqno(1_000_000);

type Listing = Result<Vec<Candidate>, Rejected>;
type Answer = mpsc::Receiver<Listing>;

/// The snapshots of the sources that have answered, newest first; then those of the others.
pub(crate) struct Offered<'a> {
    ledger: &'a AnchoredLedger,
    /// The sources whose answers have been taken.
    heard: Vec<Arc<dyn FileSource>>,
    /// The others, in order, each with its answer once it has been asked.
    unheard: Vec<(Arc<dyn FileSource>, Option<Answer>)>,
    /// Oldest first.
    ready: Vec<Candidate>,
    /// An archive whose snapshots could not be listed.
    unlisted: Option<Rejected>,
    /// Set when the others are first asked.
    deadline: Option<Instant>,
}

impl<'a> Offered<'a> {
    pub fn new(ledger: &'a AnchoredLedger, sources: &Sources) -> Self {
        let (own, others) = sources.sources.split_at(sources.sources.len().min(1));
        let mut offered = Offered {
            ledger,
            heard: own.to_vec(),
            unheard: others.iter().map(|other| (other.clone(), None)).collect(),
            ready: Vec::new(),
            unlisted: None,
            deadline: None,
        };
        own.iter().for_each(|own| offered.add(list(own)));
        offered.hear_more();
        offered
    }

    /// Among snapshots of one cut, those of the earlier source stay first in line.
    fn add(&mut self, more: Listing) {
        let more = more
            .map_err(|why| self.unlisted = Some(why))
            .unwrap_or_default();
        self.ready.reverse();
        self.ready.extend(more);
        self.ready
            .sort_by_key(|candidate| Reverse(candidate.named_for()));
        self.ready.reverse();
    }

    /// Whether the sources heard so far hold the ledger from their newest snapshot on.
    fn suffices(&self) -> bool {
        let (ledger, top) = (self.ledger, &self.ledger.top);
        let reader = ledger.reader.over(self.heard.clone());
        let leads_to_top = |cut: Seqno| {
            let may_skip = ledger.format > Format::V1;
            cut == top.seqno()
                || (reader.last_segment(top).is_ok()
                    && (may_skip || reader.segment(top, cut.next()).is_ok()))
        };
        let mut cuts = self.ready.iter().rev().filter_map(Candidate::named_for);
        top.seqno() == Seqno(0)
            || cuts
                .find(|cut| *cut <= top.seqno())
                .is_some_and(leads_to_top)
    }

    fn hear_more(&mut self) {
        let mut place = 0;
        while place < self.unheard.len() && !self.suffices() {
            for (source, answer) in &mut self.unheard {
                answer.get_or_insert_with(|| ask(source.clone()));
            }
            let deadline = *self
                .deadline
                .get_or_insert(Instant::now() + LISTING_TIMEOUT);
            let answer = self.unheard[place].1.as_ref().expect("it was just asked");
            match answer.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(found) => {
                    self.heard.push(self.unheard.remove(place).0);
                    self.add(found);
                }
                Err(_) => place += 1,
            }
        }
    }

    /// Waits for the silent sources too, however long they take, and says if they had any snapshot.
    pub fn insist(&mut self) -> bool {
        let before = self.ready.len();
        for (source, answer) in std::mem::take(&mut self.unheard) {
            let found =
                answer.map_or_else(|| list(&source), |it| it.recv().expect("a listing returns"));
            self.add(found);
        }
        self.ready.len() > before
    }
}

impl Iterator for Offered<'_> {
    type Item = Result<Candidate, Rejected>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.ready.is_empty() {
            self.hear_more();
        }
        if self.ready.is_empty() && self.ledger.top.seqno() > SHORT_LEDGER {
            self.insist();
        }
        (self.ready.pop().map(Ok)).or_else(|| self.unlisted.take().map(Err))
    }
}

/// A node that is down offers nothing, and may never return. The archive is meant to.
fn list(source: &Arc<dyn FileSource>) -> Listing {
    match Candidate::on(source) {
        Err(error) if source.is_archive() => Err(Rejected {
            file: place(&**source, SNAPSHOTS),
            code: Code::CopyUnreadable,
            message: error.to_string(),
        }),
        listed => Ok(listed.unwrap_or_default()),
    }
}

/// On a thread that is left behind if the source hangs.
fn ask(source: Arc<dyn FileSource>) -> Answer {
    let (sender, answer) = mpsc::channel();
    let listing = move || _ = sender.send(list(&source));
    #[cfg(feature = "faults")]
    if LISTS_IN_PLACE.get().is_some() {
        listing();
        return answer;
    }
    thread::spawn(listing);
    answer
}

/// Set by a simulation. Its sources never hang, and the real clock must not choose its snapshots.
#[cfg(feature = "faults")]
pub static LISTS_IN_PLACE: std::sync::OnceLock<()> = std::sync::OnceLock::new();

//! What one source holds of the anchor's epoch.

use std::collections::HashMap;

use kedge_reader::{Reader, Tree, place, read_all, segment_names};
use kedge_rules::histories::SignedEnd;
use kedge_store::snapshot::{self, Listed};
use kedge_store::{
    Conflict, FileSource, Head, HighWaterMark, InFile, LEDGER, Sealed, SegmentName, Tail,
    UnsealedName, block_ends,
};
use kedge_trust::{Anchor, BlockHeader, Checkpoint, Code, Seqno};

use super::choose::{headers, signed_end};
use super::known::Known;
use super::runs::{self, Runs};
use super::{Cure, Fault, is_before, joining, leftovers, unconfirmed};
use crate::branches::Trunk;
use crate::history::History;
use crate::identities::{Identity, names_on, open_names};
use crate::own_log::{Others, check_mark, check_not_superseded, check_whole};
use crate::signed::{check_head, signed_header};
use crate::{Error, Warning};

/// Where an archive's newest runs lead nowhere, those of this many segments are tried.
const MOST_SEGMENTS: usize = 8;
/// The most ends of sealed branches that are looked at, and the most steps back from a bad one.
const MOST_TIPS: usize = 256;

/// One way in which the ledger may end.
pub(super) struct Offer {
    pub origin: Origin,
    /// The file in which it ends.
    pub file: String,
}

pub(super) enum Origin {
    /// Open segments, verified.
    Open(Tail),
    /// Runs of unsealed entries, verified.
    Runs(Tail),
    /// The same, and then entries that may never have been committed.
    Unconfirmed(Tail),
    /// Only the header in its summary is verified.
    Sealed(Box<Sealed>, BlockHeader),
}

pub(super) struct Scan<'a> {
    pub source: &'a dyn FileSource,
    pub offers: Vec<Offer>,
    pub faults: Vec<Fault>,
    pub warnings: Vec<Warning>,
    /// The note and the snapshots are read before the log, which a running node only lengthens.
    pub mark: Option<HighWaterMark>,
    pub snapshots: Vec<Listed>,
    /// The ends of an archive's confirmed runs, and of its rival ones.
    pub committed: Vec<Checkpoint>,
    /// How far the open segments go that lie before its log.
    pub leftovers: Vec<SignedEnd>,
    /// Whether an offer failed, and older names that were not listed may give another.
    pub needs_listing: bool,
    /// All of the source's segments, or those from where its log begins.
    names: Vec<SegmentName>,
    has_all_names: bool,
    has_log: bool,
    other_runs: Vec<UnsealedName>,
    /// The signed ends of the runs that could not be joined to their segments.
    pub stranded: Vec<Checkpoint>,
}

impl<'a> Scan<'a> {
    /// Unless it `lists_all`, segments are listed only from the source's log, its newest run or `from`.
    pub fn of(
        source: &'a dyn FileSource,
        (anchor, known): (&Anchor, &Known),
        from: Option<Seqno>,
        (lists_all, gap): (bool, Option<Seqno>),
    ) -> Self {
        let mut scan = Scan::empty(source);
        if let Err(error) = scan.look((anchor, known), from, (lists_all, gap)) {
            scan.fault(error, Cure::Unneeded);
        }
        scan
    }

    fn empty(source: &'a dyn FileSource) -> Self {
        Scan {
            source,
            committed: Vec::new(),
            leftovers: Vec::new(),
            offers: Vec::new(),
            faults: Vec::new(),
            warnings: Vec::new(),
            mark: None,
            snapshots: Vec::new(),
            needs_listing: false,
            names: Vec::new(),
            has_all_names: true,
            has_log: false,
            other_runs: Vec::new(),
            stranded: Vec::new(),
        }
    }

    fn look(
        &mut self,
        (anchor, known): (&Anchor, &Known),
        from: Option<Seqno>,
        (lists_all, gap): (bool, Option<Seqno>),
    ) -> Result<(), Error> {
        let source = self.source;
        match HighWaterMark::read(source).map_err(|error| Error::reading(source, Seqno(0), error)) {
            Ok(mark) => self.mark = mark,
            Err(damage) if damage.code() == Code::LedgerDamaged => {
                self.fault(damage, Cure::Impossible)
            }
            Err(failure) => return Err(failure),
        }
        self.snapshots = snapshot::list(source).unwrap_or_default();
        let runs = Runs::list(source, anchor, if lists_all { MOST_SEGMENTS } else { 1 })?;
        let from = (runs.own.first().map(|names| names[0].first)).or(from);
        let noted = self.start_of_noted_log(anchor)?;
        let from = noted.or(from);
        self.other_runs = runs.others;
        self.names = match from.filter(|_| !lists_all) {
            Some(from) => {
                self.has_all_names = false;
                let names = segment_names(source, from).collect::<Result<_, _>>();
                (names.in_file(LEDGER)).map_err(|error| Error::storage(source, error))?
            }
            None => names_on(source)?,
        };
        for names in runs.own {
            let joined = joining::join(source, (anchor, known), names);
            self.faults.extend(joined.faults);
            self.stranded.extend(joined.stranded);
            match joined.segment {
                Some((segment, last)) => self.offers.push(Offer {
                    origin: Origin::Runs(Tail::new(segment.head, segment.entries)),
                    file: place(source, last),
                }),
                None => self.needs_listing |= !self.has_all_names,
            }
        }
        self.open_segments(anchor, known);
        self.has_log = (self.offers.iter()).any(|it| matches!(it.origin, Origin::Open(_)));
        // The names begin with a log that is of no use, and the sealed segments before it may be sound.
        self.needs_listing |= noted.is_some() && !self.has_log && !self.has_all_names;
        self.sealed_tips(anchor, gap);
        let sealed = self
            .offers
            .iter()
            .filter(|offer| offer.log().is_none())
            .map(|offer| (offer.last(), offer));
        if let Some((last, offer)) = sealed.max_by_key(|(last, _)| *last)
            && let Some(mark) = self.mark.filter(|_| !self.has_log)
            && let Err(error) =
                check_mark(source, offer.head(), offer.file.clone(), last, self.mark)
        {
            self.fault(error, Cure::Reaching(mark.seqno));
        }
        if source.is_archive() || source.is_object_store() {
            self.rival_runs(anchor);
        }
        self.unconfirmed_end((anchor, known))
    }

    /// Offers what closed replicas have added to the newest runs, whose end is then a commit point.
    fn unconfirmed_end(&mut self, trusted: (&Anchor, &Known)) -> Result<(), Error> {
        let newest = (self.offers.iter()).find(|offer| matches!(offer.origin, Origin::Runs(_)));
        if let Some(runs) = newest.and_then(Offer::log)
            && let Some(offer) = unconfirmed::beyond(self.source, trusted, runs, &mut self.faults)?
        {
            let end = block_ends(runs.head(), runs.entries()).pop();
            (self.committed).push(end.unwrap_or_else(|| Checkpoint::of(&runs.head().start)));
            self.offers.push(offer);
        }
        Ok(())
    }

    /// Offers the runs that replicas have noted as another history's.
    ///
    /// Every disk is rolled back, and the service then writes more than it lost. The archive's newest
    /// runs agree with the disks, and a loss is recorded long after the payments that are gone.
    fn rival_runs(&mut self, anchor: &Anchor) {
        let dispute = Conflict::about(self.source, &anchor.fingerprint())
            .ok()
            .flatten();
        let Some(dispute) = dispute.filter(|it| it.is_open) else {
            return;
        };
        let (source, earlier) = (self.source, runs::Overwritten::of(self.source));
        let is_own = |head: &Head| check_head(head, anchor).is_ok();
        let rivals = dispute.runs.iter().flat_map(|last| {
            let name = last.to_string();
            let overwritten = (earlier.as_ref()).and_then(|it| {
                Some((
                    runs::leading_to(it, &is_own, last)?,
                    place(source, it.file(&name)),
                ))
            });
            let standing =
                runs::leading_to(source, &is_own, last).map(|it| (it, place(source, last)));
            standing.into_iter().chain(overwritten)
        });
        for (segment, file) in rivals {
            let is_offered = |end: &Checkpoint| {
                let mut logs = self.offers.iter().filter_map(Offer::log);
                logs.any(|log| block_ends(log.head(), log.entries()).contains(end))
            };
            let end = block_ends(&segment.head, segment.entries.iter()).pop();
            if let Some(end) = end.filter(|end| !is_offered(end)) {
                // Only what is committed is uploaded, so no election explains a conflict with it.
                self.committed.push(end);
                self.offers.push(Offer {
                    origin: Origin::Runs(Tail::new(segment.head, segment.entries)),
                    file,
                });
            }
        }
    }

    /// Where the anchor's log begins, if the source's note says that its node ran that log last.
    fn start_of_noted_log(&self, anchor: &Anchor) -> Result<Option<Seqno>, Error> {
        let identity = anchor.fingerprint();
        if self.mark.is_none_or(|mark| mark.identity != identity) {
            return Ok(None);
        }
        let mut open = open_names(self.source)?.into_iter();
        Ok(open
            .find(|name| name.is_open_under(&identity))
            .map(|name| name.first()))
    }

    /// Offers the anchor's log as far as it is sound.
    fn open_segments(&mut self, anchor: &Anchor, known: &Known) {
        let (source, identity) = (self.source, anchor.fingerprint());
        let own = self
            .names
            .iter()
            .rfind(|name| name.is_open_under(&identity));
        let unreadable = own.map_or(Cure::Impossible, |name| Cure::Sealing(name.first()));
        let is_noted = self.mark.filter(|mark| mark.identity == identity);
        if own.is_none() && is_noted.is_none() {
            return;
        }
        let mut tail = match Tail::read(source, &identity) {
            Ok(Some(tail)) => tail,
            Ok(None) => {
                let last = self
                    .names
                    .iter()
                    .filter_map(last_of)
                    .max()
                    .unwrap_or_default();
                let error = Error::NoLog {
                    identity,
                    place: source.label(),
                    last,
                };
                let known = is_noted.map_or(last, |mark| mark.seqno.max(last));
                self.fault(error, Cure::Reaching(known));
                return;
            }
            Err(error) => {
                self.fault(Error::reading(source, Seqno(0), error), unreadable);
                return;
            }
        };
        match check_whole(source, &tail, self.mark) {
            Ok(()) => {}
            Err(error @ Error::CutShort { known, .. }) => self.fault(error, Cure::Reaching(known)),
            Err(error) => self.fault(error, unreadable),
        }
        tail.damage = None;
        if let Some(torn) = &tail.torn {
            let message = format!(
                "{} ends in the middle of an entry, after seqno {}: a crash or an interrupted copy \
                 has cut it short",
                place(source, &torn.file),
                torn.after
            );
            self.warnings.push(Warning::new(Code::LogTorn, message));
        }
        if let Err(error) = keep_signed(source, (anchor, known), &mut tail) {
            self.fault(error, unreadable);
        }
        if let Some(last) = tail.segments.last() {
            let left = leftovers::before(&tail, (source, &self.names), (anchor, known));
            let ends = left.iter().filter_map(|offer| signed_end(offer.log()?));
            self.leftovers = ends.collect();
            self.offers.push(Offer {
                file: place(source, last.head.open_name()),
                origin: Origin::Open(tail),
            });
            self.offers.extend(left);
        }
    }

    /// Offers the last sealed segment of each branch that leads beyond the source's logs, and does not
    /// begin beyond any `gap`.
    fn sealed_tips(&mut self, anchor: &Anchor, gap: Option<Seqno>) {
        let logs = self.offers.iter().filter_map(Offer::log);
        let reached = (logs.filter(|log| is_before(gap, log.head())))
            .map(Tail::last_seqno)
            .max()
            .filter(|_| self.has_log || !self.has_all_names);
        let is_before_gap = |name: &SegmentName| gap.is_none_or(|gap| name.first() <= gap);
        let names = Vec::from_iter(self.names.iter().copied().filter(is_before_gap));
        self.offer_sealed(anchor, tips_among(&names), reached);
    }

    /// Offers those of `pending` that are the anchor's and end beyond `reached`. In place of one that is
    /// damaged, it tries the one before; and in place of a later identity's, the one in which that
    /// identity's parent ended.
    fn offer_sealed(
        &mut self,
        anchor: &Anchor,
        mut pending: Vec<SegmentName>,
        reached: Option<Seqno>,
    ) {
        let (source, has_log) = (self.source, self.has_log);
        for _ in 0..MOST_TIPS {
            pending.retain(|name| last_of(name) > reached);
            let offers = read_all(&pending, |name| sealed_offer(source, anchor, *name));
            // The seqnos that follow the segments to try next.
            let mut firsts = Vec::new();
            for (name, offer) in pending.iter().zip(offers) {
                match offer {
                    Ok(Tip::Own(offer)) => self.offers.push(offer),
                    Ok(Tip::Later { first }) => firsts.push(first.min(name.first())),
                    Ok(Tip::Other) => {}
                    Err(error) => {
                        // Beside a log of its own, a source's later segments are none of its ledger.
                        let last = last_of(name).filter(|_| !has_log);
                        self.fault(error, last.map_or(Cure::Unneeded, Cure::Reaching));
                        firsts.push(name.first());
                    }
                }
            }
            pending = self.sealed_before(&firsts);
            if pending.is_empty() {
                return;
            }
        }
    }

    fn sealed_before(&self, firsts: &[Seqno]) -> Vec<SegmentName> {
        let precedes =
            |name: &&SegmentName| last_of(name).is_some_and(|last| firsts.contains(&last.next()));
        self.names.iter().filter(precedes).copied().collect()
    }

    /// Notes why an offer did not hold up. In place of a source's own segment, it offers the one before.
    pub fn reject(&mut self, offer: &Offer, anchor: &Anchor, error: Error) {
        self.needs_listing |= !self.has_all_names;
        self.fault(error, Cure::Reaching(offer.last()));
        if matches!(offer.origin, Origin::Sealed(..) | Origin::Open(_)) {
            self.offer_sealed(anchor, self.sealed_before(&[offer.head().first()]), None);
        }
    }

    pub fn fault(&mut self, error: Error, cure: Cure) {
        self.faults.push(Fault { error, cure });
    }

    /// See [`check_not_superseded`]. Only an identity that has opened uploads runs.
    pub fn check_not_superseded(&self, trunk: &Trunk) -> Result<Others, Error> {
        let (head, mut others) = (trunk.tail.head(), Others::default());
        let parent =
            (head.link.as_ref()).map(|link| (&link.claims().previous.fingerprint()).into());
        let may_be_rival = |run: &UnsealedName| {
            !trunk.only_descendants && run.epoch.0 > 0 && Some(run.identity) != parent
        };
        let runs =
            (self.other_runs.iter()).filter(|run| run.epoch > head.epoch || may_be_rival(run));
        let found = runs.filter_map(|run| Identity::of_run(self.source, run));
        for other in found.filter(|other| other.ledger == head.ledger) {
            if other.epoch > head.epoch {
                others.pass_over(self.source, trunk, &other)?;
            } else if let Some(branch) = trunk.outlived_by(self.source, &other) {
                others.note(branch);
            }
        }
        check_not_superseded(self.source, &self.names, trunk, self.mark, others)
    }

    /// The newest identity other than the anchor that has uploaded a run.
    pub fn newest_archived(&self) -> Option<Identity> {
        (self.other_runs.iter()).find_map(|run| Identity::of_run(self.source, run))
    }
}

impl Offer {
    pub fn log(&self) -> Option<&Tail> {
        match &self.origin {
            Origin::Open(log) | Origin::Runs(log) | Origin::Unconfirmed(log) => Some(log),
            Origin::Sealed(..) => None,
        }
    }

    pub fn history<'a>(&'a self, reader: &'a Reader) -> History<'a> {
        match &self.origin {
            Origin::Open(log) | Origin::Runs(log) | Origin::Unconfirmed(log) => {
                History::of_log(reader, log)
            }
            Origin::Sealed(sealed, _) => History::of_sealed(reader, Tree::after(sealed)),
        }
    }

    fn last(&self) -> Seqno {
        match &self.origin {
            Origin::Open(log) | Origin::Runs(log) | Origin::Unconfirmed(log) => log.last_seqno(),
            Origin::Sealed(sealed, _) => sealed.last(),
        }
    }

    pub fn head(&self) -> &Head {
        match &self.origin {
            Origin::Open(log) | Origin::Runs(log) | Origin::Unconfirmed(log) => log.head(),
            Origin::Sealed(sealed, _) => sealed.head(),
        }
    }

    /// The offer as a verified log. A sealed segment from which a known log goes on is not read: that
    /// log's head stands for it, as the archive's next run will, unless it lies beyond the `gap`.
    pub fn read(
        &self,
        source: &dyn FileSource,
        known: &Known,
        gap: Option<Seqno>,
    ) -> Result<Tail, Error> {
        let (sealed, last) = match &self.origin {
            Origin::Open(log) | Origin::Runs(log) | Origin::Unconfirmed(log) => {
                return Ok(log.clone());
            }
            Origin::Sealed(sealed, last) => (sealed, *last),
        };
        if gap.is_none_or(|gap| sealed.last() < gap)
            && let Some(head) = known.head_after(sealed)
        {
            return Ok(Tail::new(head, Vec::new()));
        }
        let failed = |error| Error::reading(source, sealed.first(), error);
        let mut tail = Tail::new(sealed.head().clone(), Vec::new());
        let segment = &mut tail.segments[0];
        (segment.extend(sealed.entries(source).map_err(failed)?))
            .map_err(|error| Error::damaged(&self.file, sealed.first(), error))?;
        (known.check(segment))
            .map_err(|block| Error::damaged(&self.file, block.seqno, block.problem))?;
        if headers(&tail).next_back() != Some(last) {
            let problem = "it does not end where its summary says";
            return Err(Error::damaged(&self.file, sealed.last(), problem));
        }
        Ok(tail)
    }
}

/// Cuts `tail` back to the blocks that the anchor signed, which may leave it no segment.
pub(super) fn keep_signed(
    source: &dyn FileSource,
    (anchor, known): (&Anchor, &Known),
    tail: &mut Tail,
) -> Result<(), Error> {
    for (position, segment) in tail.segments.iter_mut().enumerate() {
        let (file, first) = (
            place(source, segment.head.open_name()),
            segment.head.first(),
        );
        if let Err(problem) = check_head(&segment.head, anchor) {
            tail.segments.truncate(position);
            return Err(Error::damaged(file, first, problem));
        }
        if let Err(block) = known.check(segment) {
            segment.entries.retain(|entry| entry.id.index < block.index);
            tail.segments.truncate(position + 1);
            return Err(Error::damaged(file, block.seqno, block.problem));
        }
    }
    Ok(())
}

/// Whose a sealed segment is.
enum Tip {
    Own(Offer),
    /// That of an identity which may descend from the anchor, and began at `first`.
    Later {
        first: Seqno,
    },
    Other,
}

impl Tip {
    fn of_another(head: &Head, anchor: &Anchor) -> Self {
        let is_later = |(ledger, epoch)| ledger == head.ledger && epoch < head.epoch;
        let link = head
            .link
            .as_ref()
            .filter(|_| anchor.minted_for().is_none_or(is_later));
        link.map_or(Self::Other, |link| Self::Later {
            first: link.claims().last.next(),
        })
    }
}

/// `None` if the segment is another identity's, or if its summary is damaged and its head says so.
fn sealed_offer(source: &dyn FileSource, anchor: &Anchor, name: SegmentName) -> Result<Tip, Error> {
    let (text, file) = (name.to_string(), place(source, name));
    let sealed = match Sealed::open_end(source, &text) {
        Ok(sealed) if sealed.head().key == anchor.key() => sealed,
        Ok(other) => return Ok(Tip::of_another(other.head(), anchor)),
        Err(error) => {
            return match Head::read(source, &text) {
                Ok(head) if head.key != anchor.key() => Ok(Tip::of_another(&head, anchor)),
                _ => Err(Error::reading(source, name.first(), error)),
            };
        }
    };
    check_head(sealed.head(), anchor).map_err(|why| Error::damaged(&file, name.first(), why))?;
    let header = signed_header(sealed.head(), &sealed.summary().signature)
        .map_err(|problem| Error::damaged(&file, sealed.last(), problem))?;
    if (header.size, header.root) != (sealed.last(), sealed.root()) {
        let problem = "it does not end where its summary says";
        return Err(Error::damaged(&file, sealed.last(), problem));
    }
    Ok(Tip::Own(Offer {
        origin: Origin::Sealed(Box::new(sealed), header),
        file,
    }))
}

/// The sealed segments in which a branch may end: those that nothing follows, and those that end
/// at the same seqno as another, since the names do not say which of the two goes on.
fn tips_among(names: &[SegmentName]) -> Vec<SegmentName> {
    let sealed = || {
        names
            .iter()
            .filter_map(|name| Some((*name, last_of(name)?)))
    };
    let mut loose_ends: HashMap<Seqno, (usize, bool)> = HashMap::new();
    for (name, last) in sealed() {
        loose_ends.entry(last.next()).or_default().0 += 1;
        loose_ends.entry(name.first()).or_default().1 = true;
    }
    let is_tip = |(_, last): &(_, Seqno)| loose_ends[&last.next()] != (1, true);
    let tips = sealed().rev().filter(is_tip).take(MOST_TIPS);
    tips.map(|(name, _)| name).collect()
}

/// Where a sealed segment ends, unless its name is nonsense.
fn last_of(name: &SegmentName) -> Option<Seqno> {
    match *name {
        SegmentName::Sealed { first, last, .. } if first <= last && last.0 < u64::MAX => Some(last),
        _ => None,
    }
}

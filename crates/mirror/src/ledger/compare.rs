//! Clears away the logs that earlier rounds, identities and releases have left, and keeps those that
//! the service's history lacks. The replicas say which it holds, by the root at each file's end.
//!
//! `kedge lost` passes a mirror only once this round has had every answer. A question that is left
//! open is asked again for ever, and its file stays meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_local::lost::{self, Answers};
use kedge_node_follow::Search;
use kedge_store::{
    Disk, FileSource, InFile, LostBranch, MovedLog, Result, SET_ASIDE, SegmentName, Tail,
    block_ends, has_forked, if_present, if_sound, move_aside, note_forked, remove_log,
};
use kedge_trust::{Checkpoint, Link, Seqno};
use tokio::time::{Instant, sleep};

use super::begin::words;
use super::trim::remove;
use super::{Job, Keeping};
use crate::books::Applied;

const EVERY: Duration = Duration::from_secs(1);
/// A question may cost a replica a search of the archive, for which banks' proofs wait. So the pause
/// after one that is left open grows, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// An ended log that cannot be compared for this long is listed as far as the links show.
const GUESS_AFTER: Duration = Duration::from_secs(4);

/// An open segment that is not being written.
#[derive(Clone)]
struct Leftover {
    name: SegmentName,
    length: u64,
    /// Where it starts, and where its sound part ends. `None` if its head is damaged.
    span: Option<(Checkpoint, Checkpoint)>,
    is_damaged: bool,
}

/// What one round has found on the disk, by file, and heard of it.
#[derive(Clone, Default)]
struct Findings {
    leftovers: BTreeMap<String, Leftover>,
    answers: Answers,
    /// Whether it is known where each ended identity's log parts from the ledger.
    has_settled_ended: bool,
}

/// When to ask again what the replicas have left open.
struct Patience {
    due: Instant,
    pause: Duration,
}

impl Patience {
    fn new() -> Self {
        let (due, pause) = (Instant::now(), EVERY / 2);
        Self { due, pause }
    }

    fn is_due(&self) -> bool {
        Instant::now() >= self.due
    }

    fn wait_longer(&mut self) {
        self.pause = LONGEST_PAUSE.min(self.pause * 3 / 2);
        self.due = Instant::now() + self.pause;
    }
}

impl Findings {
    /// Whether the service's history holds the file's sound part, if that is known.
    fn verdict(&self, file: &Leftover) -> Option<bool> {
        let (_, end) = file.span?;
        (end.seqno == Seqno(0))
            .then_some(true)
            .or(lost::answer(&self.answers, end))
    }

    /// Newest first, since a file that is held answers for the one before it.
    fn unanswered(&self) -> Vec<(Checkpoint, Checkpoint)> {
        let open = (self.leftovers.values()).filter(|it| self.verdict(it).is_none());
        let mut spans = Vec::from_iter(open.filter_map(|it| it.span));
        spans.sort_by_key(|(_, end)| std::cmp::Reverse(*end));
        spans
    }

    fn is_complete(&self) -> bool {
        self.has_settled_ended && self.unanswered().is_empty()
    }
}

impl Keeping {
    pub(super) async fn keep_tidying(self: &Arc<Self>) {
        let (mirror, mut findings) = (&self.mirror, Findings::default());
        let (network, anchor) = (mirror.home.setup.network.clone(), &mirror.swarm.anchor);
        let (search, mut patience) = (
            Search::new(network, anchor.clone(), &mirror.key),
            Patience::new(),
        );
        while self.ended.run_until_cancelled(sleep(EVERY)).await.is_some() {
            if let Some(own) = mirror.books.applied().filter(Applied::is_own) {
                let tidied = self.tidy(own, &search, &mut findings, &mut patience).await;
                // The ledger may have moved a file meanwhile.
                (self.store()).report(Job::Tidying, if_present(tidied).err().map(words));
            }
        }
    }

    async fn tidy(
        self: &Arc<Self>,
        own: Applied,
        search: &Search,
        findings: &mut Findings,
        patience: &mut Patience,
    ) -> Result<()> {
        let known = std::mem::take(&mut findings.leftovers);
        findings.leftovers = self.blocking(move |this| this.leftovers(&known)).await?;
        let (is_current, mut asked) = (self.mirror.mirror_status.lock().current, Ok(()));
        if is_current && !findings.is_complete() && patience.is_due() {
            asked = self
                .ask(&own, search, findings, patience.pause >= GUESS_AFTER)
                .await;
            match findings.is_complete() {
                true => *patience = Patience::new(),
                false => patience.wait_longer(),
            }
        }
        let (found, directory) = (findings.clone(), own.directory.clone());
        let acting = self.blocking(move |this| {
            let (store, has_keepers) = (this.store(), this.mirror.has_keepers(&directory));
            if store.lost.are_raised() {
                store.lost.review(&*store.disk, &[], Some(&directory));
            }
            let (doubted, is_accounted_for) = this.act_on(&found, has_keepers)?;
            this.trim(doubted, has_keepers)?;
            Ok::<_, kedge_store::Error>(is_accounted_for && !lost::is_compared(&*store.disk)?)
        });
        // Every disk is rolled back, and this mirror restarts. Its parent feeds it the lost history
        // again, so nothing is left over; `kedge lost` lists nothing; and the mirror is wiped.
        let confirming = self.ended.run_until_cancelled(self.mirror.barrier());
        if acting.await? && findings.is_complete() && matches!(confirming.await, Some(Ok(_))) {
            (self.blocking(|this| lost::note_all_compared(&*this.store().disk))).await?;
        }
        asked
    }

    /// Lists the leftovers, and reads those that are not `known`. Blocks.
    fn leftovers(&self, known: &BTreeMap<String, Leftover>) -> Result<BTreeMap<String, Leftover>> {
        let (disk, is_held) = (&self.store().disk, self.held.load().is_some());
        let mut found = BTreeMap::new();
        let mut add = |source: &dyn FileSource, name: SegmentName, file: String| {
            let length = disk.length(&file).in_file(&file)?;
            let leftover = match known.get(&file).filter(|it| it.length == length) {
                Some(same) => same.clone(),
                None => Leftover::read(source, name, length)?,
            };
            found.insert(file, leftover);
            Ok::<_, kedge_store::Error>(())
        };
        for name in SegmentName::list_open(&**disk)? {
            let file = name.to_string();
            if is_held && name.is_open_under(&self.identity()) {
                continue;
            }
            match lacks_its_head(&**disk, &file) {
                true => remove(&**disk, &file)?,
                false => add(&**disk, name, file)?,
            }
        }
        for moved in MovedLog::list(disk)? {
            match lacks_its_head(&moved, &moved.name.to_string()) {
                true => remove(&**disk, &moved.file)?,
                false => add(&moved, moved.name, moved.file.clone())?,
            }
        }
        Ok(found)
    }

    async fn ask(
        self: &Arc<Self>,
        own: &Applied,
        search: &Search,
        findings: &mut Findings,
        may_guess: bool,
    ) -> Result<()> {
        let replicas: Vec<Member> = own.replicas().unwrap_or_default();
        let is_held = async |end| {
            // This spares the replicas a question from each mirror of a fleet that restarts.
            if self.blocking(move |this| this.ledger_shows(end)).await {
                return Some(true);
            }
            let asking = search.is_held_by(&replicas, end);
            self.ended.run_until_cancelled(asking).await.flatten()
        };
        for (start, end) in findings.unanswered() {
            let answer = match lost::answer(&findings.answers, end) {
                None => is_held(end).await,
                known => known,
            };
            findings.answers.extend(answer.map(|answer| (end, answer)));
            (findings.answers).extend((answer == Some(true)).then_some((start, true)));
        }
        let links = Arc::<[Link]>::from(own.links());
        while !findings.has_settled_ended {
            let (known, answers) = (links.clone(), findings.answers.clone());
            let next = self.blocking(move |this| {
                set_aside_before_gaps(&*this.store().disk, &known)?;
                lost::next_to_compare(&*this.store().disk, &known, &answers)
            });
            let next = next.await?;
            if let Some(point) = next {
                match is_held(point).await {
                    Some(answer) => {
                        findings.answers.push((point, answer));
                        continue;
                    }
                    None if !may_guess => break,
                    None => {}
                }
            }
            let (answers, directory) = (findings.answers.clone(), own.directory.clone());
            let noting = self.blocking(move |this| {
                let (store, disk) = (this.store(), &*this.store().disk);
                let news = lost::note_beyond_given(disk, &links, &answers)?;
                news.into_iter().for_each(|alarm| store.alarm(alarm));
                store.lost.review(disk, &links, Some(&directory));
                let copied = LostBranch::list(disk)?.into_iter();
                let mut copied = copied.filter(|it| it.is_exact && it.identity != this.identity());
                copied.try_for_each(|branch| remove_log(disk, &branch.identity, false))
            });
            noting.await?;
            findings.has_settled_ended = next.is_none();
            break;
        }
        Ok(())
    }

    /// Whether the open ledger proves from this disk that it has passed `end`. Blocks.
    fn ledger_shows(&self, end: Checkpoint) -> bool {
        let history = (self.held.load_full()).map(|held| held.upkeep.history().on_own_disk());
        history.is_some_and(|it| matches!(it.has_passed(end), Ok(true)))
    }

    /// Deletes the leftovers that other files have replaced, and notes those that are lost. Gives the
    /// seqno before which sealed files may be of a lost history, and whether `kedge lost` would now
    /// find all that is known to be lost. Blocks.
    fn act_on(&self, findings: &Findings, has_keepers: bool) -> Result<(Seqno, bool)> {
        let (store, disk, held) = (self.store(), &*self.store().disk, self.held.load_full());
        let branches = LostBranch::list(disk)?;
        let mut doubted = (branches.iter().map(|it| it.last.next()).max()).unwrap_or_default();
        let mut is_accounted_for = true;
        let is_replaced = |(start, end): (Checkpoint, Checkpoint)| match &held {
            Some(held) => {
                let (history, seqnos) = (held.upkeep.status(), start.seqno.next()..=end.seqno);
                held.has_state()
                    && held.log.end().seqno >= end.seqno
                    && history.arrival.is_some()
                    && (seqnos.is_empty() || !history.missing.meets(seqnos))
            }
            None => has_keepers,
        };
        for (file, it) in &findings.leftovers {
            let (is_aside, is_todays) = (
                file.starts_with(SET_ASIDE),
                it.name.is_open_under(&self.identity()),
            );
            let verdict = findings.verdict(it);
            if verdict != Some(true) {
                doubted = doubted.max(it.name.first());
            }
            let Some((is_held, span)) = verdict.zip(it.span) else {
                continue;
            };
            let is_listed = |branch: &LostBranch| {
                (branch.is_accepted && it.name.is_open_under(&branch.identity))
                    && (branch.after.next()..=branch.last).contains(&span.1.seqno)
            };
            if is_held {
                if !it.is_damaged && (is_aside || findings.has_settled_ended) && is_replaced(span) {
                    remove(disk, file)?;
                }
            } else if is_aside && !branches.iter().any(is_listed) {
                if is_todays || !has_forked(disk)? {
                    store.alarm(forked());
                }
                note_forked(disk)?;
            } else if is_todays {
                store.alarm(crate::reads::ROLLED_BACK.into());
                is_accounted_for = false;
            }
        }
        Ok((doubted, is_accounted_for))
    }
}

impl Leftover {
    fn read(source: &dyn FileSource, name: SegmentName, length: u64) -> Result<Self> {
        let log = if_sound(Tail::of_file(source, &name.to_string()))?;
        let ends = log.as_ref().map(|it| block_ends(it.head(), it.entries()));
        Ok(Self {
            span: ends.map(|ends| (ends[0], ends[ends.len() - 1])),
            is_damaged: log.is_none_or(|log| log.damage.is_some()),
            name,
            length,
        })
    }
}

fn forked() -> String {
    format!(
        "the service's history has forked from the one that this mirror executed, so its disks were \
         rolled back. What this mirror held is in {SET_ASIDE}/; have every bank reconcile"
    )
}

/// A power cut left such files on mirrors of 0.4.0. They hold no entry, and would fail every comparison.
fn lacks_its_head(source: &dyn FileSource, name: &str) -> bool {
    let cut_short = kedge_store::FrameError::CutShort.to_string();
    let head = kedge_store::Head::read(source, name);
    matches!(head, Err(kedge_store::Error::Damaged { detail, .. }) if detail == cut_short)
}

/// A log that 0.4.0 wrote may have gaps, and only one without can be compared as a whole.
fn set_aside_before_gaps(disk: &dyn Disk, links: &[Link]) -> Result<()> {
    for identity in links.iter().map(|it| it.claims().previous.fingerprint()) {
        while let Some(Some(log)) = if_sound(Tail::read(disk, &identity))?
            && if_sound(log.beyond_damage(disk))?.is_some_and(|rest| rest.is_some())
        {
            let mut names = log.segments.iter().map(|it| it.head.open_name());
            names.try_for_each(|name| move_aside(disk, &name.to_string()))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_question_that_stays_open_is_asked_about_once_a_minute() {
        let (mut patience, mut calls) = (Patience::new(), 0);
        for _ in 0..600 {
            sleep(EVERY).await;
            if patience.is_due() {
                calls += 1;
                patience.wait_longer();
            }
        }
        assert!((10..20).contains(&calls), "{calls} in ten minutes");
    }
}

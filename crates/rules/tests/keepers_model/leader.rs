//! Leaders commit, release and read. None checks the keepers' ends before it begins, since safety
//! must not rest on that.

use kedge_rules::keepers::{Append, Kept, Tally};
use kedge_rules::quorum::Quorum;

use crate::log::{Block, CHANGE, Log};
use crate::scenario::Scenario;
use crate::world::{Leader, Words, World, id};

impl World {
    /// A read changes nothing, so only those are tried that it would be wrong to answer.
    pub fn is_stale(&self, leader: usize) -> bool {
        let own = self.leaders[leader].released;
        own != Log::EMPTY
            && !self
                .released()
                .chain(self.published())
                .all(|it| own.holds(it))
    }
}

impl Scenario {
    pub fn next_block(&self, world: &World, leader: usize) -> Option<Block> {
        let log = world.leaders[leader].log;
        let written = log.prefixes().position(|it| it == log.opening())?;
        self.writes[leader].get(written).copied()
    }

    pub fn commit(&self, world: &mut World, leader: usize) -> Option<()> {
        let block = self.next_block(world, leader)?;
        let leader = &mut world.leaders[leader];
        // Release 0.5.0 logged a list only once the one before was released.
        let lists = self.kept(leader).quorum();
        (block != CHANGE || lists == lists.after_change()).then_some(())?;
        leader.log = leader.log.then(block);
        Some(())
    }

    /// Sends a keeper the next block that it lacks, if there is one, and weighs its answer.
    pub fn send(&self, world: &mut World, at: usize, to: usize) -> Option<()> {
        let leader = world.leaders[at];
        let (identity, held) = (leader.log.identity(), world.keepers[to].log);
        let is_next = |log: &Log| log.before_last().entry() == held.entry();
        if let Some(next) = leader.log.prefixes().find(is_next) {
            let standing = &world.keepers[to].standing;
            let span = (next.before_last().checkpoint(), next.checkpoint());
            let verdict = standing.append(held.checkpoint(), span, |it| held.has_root(it.root));
            if standing.identity == identity && verdict == Append::Take {
                world.keeper(to).log = next;
            }
        }

        // An answer that is worth nothing by itself can only discredit others, so it is taken as lost.
        let (word, alone) = (world.keepers[to].word(), [id(to)].into());
        if leader.is_reading {
            let confirm = |tally: Tally, keepers: &Quorum| {
                tally.confirms_read(keepers, |end| leader.released.has_root(end.root))
            };
            confirm(
                Tally::of(identity, [word.answer.clone()]),
                &Quorum::new([alone]),
            )
            .then_some(())?;
            world.words[at].note(word);
            let tally = Tally::of(identity, world.words[at].answers());
            world.has_read_stale |= confirm(tally, &self.kept(&leader).quorum());
            return Some(());
        }
        let note = |kept: &mut Kept, answer| {
            kept.note(answer, |end| {
                leader.log.has_root(end.root).then_some(end.entry)
            });
            kept.through().filter(|it| *it > leader.released.entry())
        };
        let mut by_itself = Kept::new(identity);
        by_itself.note_list(leader.released.entry(), &alone);
        note(&mut by_itself, word.answer.clone())?;
        world.words[at].note(word);

        let mut kept = self.kept(&leader);
        let through = world.words[at]
            .answers()
            .filter_map(|it| note(&mut kept, it))
            .max();
        if let Some(released) = leader.log.prefixes().find(|it| Some(it.entry()) <= through) {
            world.leaders[at].released = released;
            if released == leader.log {
                world.words[at] = Words::default();
            }
        }
        Some(())
    }

    /// The leader's lists, from the last that it has released.
    fn kept(&self, leader: &Leader) -> Kept {
        let mut kept = Kept::new(leader.log.identity());
        let logs = Vec::from_iter(leader.log.prefixes().filter(|it| it.holds(leader.released)));
        for log in logs.into_iter().rev() {
            let logged = &self.lists[log.changes().count()];
            kept.note_list(log.entry(), self.changed_list(log).unwrap_or(logged));
        }
        kept
    }
}

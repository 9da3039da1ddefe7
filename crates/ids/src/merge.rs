//! Merges eight runs into one, a part at a time, so that no step takes long or needs much memory.

use std::ops::Add;
use std::sync::Arc;

use kedge_store::Result;
use kedge_store::ids::{FAN_IN, IdTotals, TOP_LEVEL, lists_in};

use crate::part::Part;
use crate::run::{Run, Span};
use crate::{Cover, Files};

pub struct Merge {
    pub span: Span,
    inputs: Vec<Arc<Run>>,
    /// Those that are written.
    pub parts: Vec<Part>,
}

impl Merge {
    /// The merges that `cover` allows, smallest first.
    pub fn due(cover: &Cover) -> Vec<Self> {
        let runs = Vec::from_iter(cover.runs().cloned());
        let mut due = Vec::from_iter(runs.windows(FAN_IN).filter_map(Self::of));
        due.sort_by_key(|merge| merge.span.level);
        due
    }

    /// `inputs` are consecutive, newest first.
    fn of(inputs: &[Arc<Run>]) -> Option<Self> {
        let (newest, oldest) = (inputs.first()?.span, inputs.last()?.span);
        let level = Some(newest.level + 1).filter(|level| *level <= TOP_LEVEL)?;
        let are_siblings = newest.last.ordinal.is_multiple_of(lists_in(level))
            && (inputs.iter()).all(|run| run.span.level == newest.level && run.is_ready());
        let totals = inputs.iter().map(|run| run.span.totals);
        are_siblings.then(|| Self {
            span: Span {
                level,
                last: newest.last,
                totals: totals.fold(IdTotals::default(), Add::add),
                ..oldest
            },
            inputs: inputs.to_vec(),
            parts: Vec::new(),
        })
    }

    /// Writes the next part, and says whether that was the last.
    pub fn step(&mut self, files: &Files) -> Result<bool> {
        let (shape, number) = (self.span.shape(), self.parts.len());
        let start = |part: usize| ((part as u128) << 64) / shape.parts() as u128;
        let wanted = start(number) as u64..=(start(number + 1) - 1) as u64;
        let mut prints = Vec::new();
        for input in &self.inputs {
            prints.append(&mut input.prints(files, wanted.clone())?);
        }
        // The stable sort finds the eight sorted stretches, and only merges them.
        prints.sort();
        let part = Part::build(&self.span.stem(), (shape, number), &prints);
        part.store(files)?;
        self.parts.push(part);
        Ok(self.parts.len() == shape.parts())
    }
}

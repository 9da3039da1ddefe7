//! From a seqno to the segments that claim to hold it.

use std::sync::Arc;

use kedge_store::{Head, LEDGER, Prefix, SegmentName};
use kedge_trust::{Hash, Seqno};

use crate::description::Description;
use crate::reader::{Failures, Source};
use crate::{Error, Reader, names};

/// The segments that a search would take, by their names.
#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    seqno: Seqno,
    /// Set if the segment must end at `seqno`, with this root.
    root: Option<Prefix>,
}

impl Wanted {
    pub fn holding(seqno: Seqno) -> Self {
        Wanted { seqno, root: None }
    }

    pub fn ending(seqno: Seqno, root: &Hash) -> Self {
        let root = Some(root.into());
        Wanted { seqno, root }
    }

    pub fn fits(&self, name: &SegmentName) -> bool {
        let SegmentName::Sealed { first, last, root } = *name else {
            return false;
        };
        let ends_right = |wanted| (last, root) == (self.seqno, wanted);
        (first..=last).contains(&self.seqno) && self.root.is_none_or(ends_right)
    }

    fn missing(&self, places: String) -> Error {
        let seqno = self.seqno;
        match self.root {
            None => Error::NotHeld { seqno, places },
            Some(root) => Error::Missing {
                file: format!("{LEDGER}/*-{:020}-{root}.segment", seqno.0),
                last: seqno,
                places,
            },
        }
    }
}

impl Reader {
    /// The head of the segment `name`, by any copy's word. Nothing ties it to a tree.
    pub fn head(&self, name: SegmentName) -> Result<Head, Error> {
        Ok(self.describe_any(name)?.head.clone())
    }

    /// Says that no source has a segment that ends at `last` with `root`.
    pub fn missing(&self, last: Seqno, root: Prefix) -> Error {
        let (seqno, root) = (last, Some(root));
        Failures::default().into_error(self, |places| Wanted { seqno, root }.missing(places))
    }

    /// Tries `prove` on each segment whose name fits, until one passes. The names come from
    /// `pointers`, then from memory, and only then from one source's listing after another's.
    pub(crate) fn find<T>(
        &self,
        pointers: &[SegmentName],
        wanted: Wanted,
        mut prove: impl FnMut(&Arc<Description>) -> Option<T>,
    ) -> Result<T, Error> {
        let (mut tried, mut failures, mut met_others) = (Vec::new(), Failures::default(), false);
        let mut attempt = |names: Result<Vec<SegmentName>, Error>, met_others: &mut bool| {
            for name in names.map_err(|error| failures.add(error)).ok()? {
                if !wanted.fits(&name) || tried.contains(&name) {
                    continue;
                }
                tried.push(name);
                match self.describe_any(name).map(|found| prove(&found)) {
                    Ok(Some(proven)) => return Some(proven),
                    // It is what its name says: a segment of another branch or another ledger.
                    Ok(None) => *met_others = true,
                    Err(error) => failures.add(error),
                }
            }
            None
        };
        let mut found = attempt(Ok(pointers.to_vec()), &mut met_others);
        for source in self.sources.iter() {
            if found.is_none() {
                found = attempt(Ok(self.remembered(wanted)), &mut met_others);
            }
            if found.is_none() {
                // A listing that is under way may bring the very page that is needed here.
                drop(source.listing.lock());
                found = attempt(Ok(self.remembered(wanted)), &mut met_others)
                    .or_else(|| attempt(self.list_around(source, wanted), &mut met_others));
            }
        }
        // An abandoned branch may have filled the pages around the one segment of ours.
        for source in self.sources.iter() {
            if found.is_none() && met_others {
                found = attempt(all_names(source, wanted), &mut met_others);
            }
        }
        found.ok_or_else(|| failures.into_error(self, |places| wanted.missing(places)))
    }

    fn remembered(&self, wanted: Wanted) -> Vec<SegmentName> {
        let near = self.memory.listed.lock().near(wanted.seqno).collect();
        self.likeliest(near, wanted)
    }

    fn list_around(&self, source: &Source, wanted: Wanted) -> Result<Vec<SegmentName>, Error> {
        let _listing = source.listing.lock();
        let width = self.memory.listed.lock().width(wanted.seqno);
        let names = names::around(&*source.files, wanted.seqno, width)
            .map_err(|error| unlisted(source, error))?;
        self.memory.listed.lock().add(&names);
        Ok(self.likeliest(names, wanted))
    }

    /// A planted file can claim a true prefix of the tree as its start, where no segment ends.
    fn likeliest(&self, mut names: Vec<SegmentName>, wanted: Wanted) -> Vec<SegmentName> {
        names.retain(|name| wanted.fits(name));
        let listed = self.memory.listed.lock();
        names.sort_by_key(|name| !listed.follows_another(*name));
        names
    }
}

fn all_names(source: &Source, wanted: Wanted) -> Result<Vec<SegmentName>, Error> {
    names::segment_names(&*source.files, Seqno(0))
        .take_while(|name| !name.as_ref().is_ok_and(|name| name.first() > wanted.seqno))
        .filter(|name| name.as_ref().map_or(true, |name| wanted.fits(name)))
        .map(|name| name.map_err(|error| unlisted(source, error)))
        .collect()
}

fn unlisted(source: &Source, error: std::io::Error) -> Error {
    let cause = kedge_store::Error::Io {
        file: LEDGER.to_owned(),
        source: error,
    };
    Error::storage(&*source.files, cause)
}

//! Copies from the other members the segments that a hole in history keeps anyone from proving.
//!
//! Without this: a recovery starts from a mirror's snapshot; one disk has a backup's segments from
//! before the hole, which count as nobody's copy; the others say `open`; and that disk is replaced.
//! When the hole's segments turn up, there is nothing left for them to join.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kedge_reader::SegmentCopy;
use kedge_store::{FileSource, InFile, LEDGER, SegmentName, write_atomic};

use super::census::sealed_names;
use super::state::seqnos_of;
use super::{Maintenance, Pace};
use crate::seqnos::Seqnos;
use crate::{Error, History};

const RETRY_AFTER: Duration = Duration::from_secs(4);

/// A finished search of the members' disks.
#[derive(Default)]
pub(super) struct Salvaged {
    pub seqnos: Seqnos,
    /// A file that some member has, and none has with its entries whole.
    pub problem: Option<String>,
}

#[derive(Default)]
pub(super) struct Salvage {
    under_way: Option<(Salvaged, Vec<Vec<SegmentCopy>>)>,
    due_at: Duration,
}

impl Salvage {
    /// Copies one file. `None` if there is nothing to do for now.
    pub fn step(
        &mut self,
        maintenance: &Maintenance,
        history: &History,
        now: Duration,
    ) -> Option<Pace> {
        let (missing, members) = {
            let state = maintenance.state.lock();
            let missing = state.missing();
            let is_done = state.has_salvaged(&missing) && state.disk.salvaged.problem.is_none();
            if now < self.due_at || is_done || !state.is_on_no_member(&missing) {
                return None;
            }
            let members = state.members().map(|peer| peer.files.clone());
            (missing, Vec::from_iter(members))
        };
        let mut step = || {
            let (mut done, mut left) = match self.under_way.take() {
                Some(under_way) => under_way,
                None => begin(history, &members, missing.clone())?,
            };
            let Some(copies) = left.pop() else {
                return Ok(Some(done));
            };
            match read_sound(&copies) {
                Ok(bytes) => {
                    let (disk, name) = (&*maintenance.disk, copies[0].name);
                    write_atomic(disk, &name.to_string(), &bytes)
                        .map_err(|error| Error::storage(disk, error))?;
                    history.reader().forget(name);
                }
                Err(error) if error.is_absent() => {}
                Err(error @ Error::Storage { .. }) => return Err(error),
                Err(error) => done.problem = Some(error.to_string()),
            }
            self.under_way = Some((done, left));
            Ok(None)
        };
        match step() {
            Ok(None) => return Some(Pace::Hurry),
            Ok(Some(done)) => maintenance.state.lock().disk.salvaged = done,
            Err(error) => tracing::debug!("the members' unproved segments are put off: {error}"),
        }
        self.due_at = now + RETRY_AFTER;
        None
    }
}

/// Finds the members' copies of each file that claims some of `seqnos`, and that the disk lacks.
fn begin(
    history: &History,
    members: &[Arc<dyn FileSource>],
    seqnos: Seqnos,
) -> Result<(Salvaged, Vec<Vec<SegmentCopy>>), Error> {
    let list = |source: &dyn FileSource| {
        let mut names = (sealed_names(source).in_file(LEDGER))
            .map_err(|error| Error::storage(source, error))?;
        names.retain(|name| seqnos.meets(seqnos_of(*name)));
        Ok::<Vec<SegmentName>, Error>(names)
    };
    let mut copies = BTreeMap::<_, Vec<_>>::new();
    for source in members {
        for name in list(&**source)? {
            let source = source.clone();
            (copies.entry(name.to_string()).or_default()).push(SegmentCopy { source, name });
        }
    }
    for name in list(&**history.disk())? {
        copies.remove(&name.to_string());
    }
    let problem = None;
    Ok((Salvaged { seqnos, problem }, copies.into_values().collect()))
}

/// The first copy whose checksums are right, or else whose entries are whole. Failing that, a failure
/// to read outranks damage.
fn read_sound(copies: &[SegmentCopy]) -> Result<Bytes, Error> {
    let read = |copy: &SegmentCopy| {
        let sealed = copy.open()?;
        let bytes = copy.read(0..sealed.length())?;
        sealed.split(&bytes).map_err(|error| copy.failed(error))?;
        Ok::<_, Error>(bytes)
    };
    let mut errors = Vec::new();
    for copy in copies {
        match read(copy) {
            Ok(bytes) => return Ok(bytes),
            Err(error) => errors.push(error),
        }
    }
    let damaged =
        (copies.iter().zip(&errors)).filter(|(_, it)| matches!(it, Error::Damaged { .. }));
    for copy in Vec::from_iter(damaged.map(|(copy, _)| copy)) {
        match copy.read_remains() {
            Ok(bytes) => return Ok(bytes),
            Err(error) => errors.push(error),
        }
    }
    let rank = |error: &Error| (!error.is_absent(), matches!(error, Error::Storage { .. }));
    Err(errors
        .into_iter()
        .max_by_key(rank)
        .expect("some member listed it"))
}

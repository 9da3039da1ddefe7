//! Where a node keeps its runs, and where else it can read them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kedge_store::{Disk, Error, FileSource, InFile, Result};
use kedge_trust::Hash;

#[derive(Clone)]
pub struct Files {
    pub disk: Arc<dyn Disk>,
    /// The archive and the peers, best first.
    pub others: Vec<Arc<dyn FileSource>>,
}

impl Files {
    /// The same, for a reader that must not wait for another machine.
    #[must_use]
    pub fn near(&self) -> Self {
        Self {
            disk: self.disk.clone(),
            others: Vec::new(),
        }
    }

    /// What `check` makes of the first copy that passes it, and whether that is this disk's own.
    pub(crate) fn first_good<T>(
        &self,
        name: &str,
        range: Range<u64>,
        check: impl Fn(Bytes) -> Result<T>,
    ) -> Result<(T, bool)> {
        let read = |source: &dyn FileSource| check(source.read(name, range.clone()).in_file(name)?);
        let mut worst = match read(&*self.disk) {
            Ok(value) => return Ok((value, true)),
            Err(error) => error,
        };
        for source in &self.others {
            match read(&**source) {
                Ok(value) => return Ok((value, false)),
                Err(error) => worst = std::cmp::max_by_key(error, worst, Error::miss),
            }
        }
        Err(worst)
    }
}

pub(crate) fn hash(bytes: &[u8]) -> Hash {
    Hash(blake3::hash(bytes).into())
}

pub(crate) fn wrong_hash(name: &str) -> Error {
    Error::damaged(name, "it does not have the hash that it must")
}

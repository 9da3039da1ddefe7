//! A list that is printed only once it is whole, and may be too long to keep in memory.

use std::cell::{Cell, RefCell};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};
use tempfile::SpooledTempFile;

/// A short list needs no folder for temporary files.
const IN_MEMORY: usize = 8 << 20;

/// Holds one page at a time. The rest is in a temporary file that has no name.
pub struct Spool<T> {
    file: RefCell<SpooledTempFile>,
    /// Each page's offset and length.
    pages: Vec<(u64, usize)>,
    failure: Cell<Option<io::Error>>,
    items: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned + Clone> Spool<T> {
    pub fn new() -> Self {
        Self {
            file: RefCell::new(SpooledTempFile::new(IN_MEMORY)),
            pages: Vec::new(),
            failure: Cell::new(None),
            items: PhantomData,
        }
    }

    pub fn push(&mut self, page: &[T]) -> io::Result<()> {
        let (bytes, file) = (serde_json::to_vec(page)?, self.file.get_mut());
        self.pages.push((file.seek(SeekFrom::End(0))?, bytes.len()));
        file.write_all(&bytes)
    }

    /// It ends early at a page that cannot be read back, so call [`Self::check`] afterwards.
    pub fn iter(&self) -> impl Iterator<Item = T> + Clone {
        let read = |&(offset, length): &(u64, usize)| {
            let page = self.read(offset, length);
            page.map_err(|error| self.failure.set(Some(error))).ok()
        };
        self.pages.iter().map_while(read).flatten()
    }

    pub fn check(&self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Vec<T>> {
        let (mut file, mut bytes) = (self.file.borrow_mut(), vec![0; length]);
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(&mut bytes)?;
        Ok(serde_json::from_slice(&bytes)?)
    }
}

impl<T: Serialize + DeserializeOwned + Clone> Serialize for Spool<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.iter())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_leaves_memory_and_can_be_read_twice() {
        let pages = Vec::from_iter((0..9).map(|number| [number.to_string().repeat(1 << 20)]));
        let mut spool = Spool::new();
        for page in &pages {
            spool.push(page).unwrap();
            spool.push(&[]).unwrap();
        }
        assert!(spool.file.borrow().is_rolled());
        let items = spool.iter();
        assert!(items.clone().eq(pages.concat()) && items.eq(pages.concat()));
        spool.check().unwrap();
    }

    #[test]
    fn a_list_that_cannot_be_read_back_is_not_taken_for_a_shorter_one() {
        let mut spool = Spool::new();
        spool.push(&[1]).unwrap();
        spool.push(&[2]).unwrap();
        spool.file.get_mut().set_len(4).unwrap();
        assert_eq!(Vec::from_iter(spool.iter()), [1]);
        assert!(spool.check().is_err());
    }
}

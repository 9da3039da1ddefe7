//! The start of a sealed copy, written while the state that its footer needs is still being built.

use std::sync::Arc;

use crate::{
    cut::Cut,
    disk::{self, Disk, DiskFile},
    entry::{Entry, Index},
    error::{InFile, Result},
    segment::Head,
    source::LEDGER,
};

const WRITE_BYTES: usize = 1 << 20;

/// A hidden file that holds a segment's head and first entries, durably. Dropping it removes it.
pub struct Draft {
    disk: Arc<dyn Disk>,
    name: String,
    file: Box<dyn DiskFile>,
    head: Head,
    entries: Vec<Entry>,
}

impl Draft {
    pub fn write(disk: Arc<dyn Disk>, head: Head, entries: Vec<Entry>) -> Result<Self> {
        let name = disk::partial_name(&format!("{LEDGER}/draft"));
        let mut draft = Self {
            file: disk.create(&name).in_file(&name)?,
            disk,
            name,
            head,
            entries,
        };
        let head = draft.head.encode();
        append(&mut *draft.file, head, &draft.entries, &[]).in_file(&draft.name)?;
        Ok(draft)
    }

    /// Whether `cut`'s segment begins with exactly what is written here.
    pub fn begins(&self, cut: &Cut) -> bool {
        let own = cut.segment.entries_from(Index(0)).take(self.entries.len());
        *cut.segment.head() == self.head && own.eq(&self.entries)
    }

    /// Does what [`Cut::write_copy`] does, for a `cut` that this [begins](Self::begins).
    pub fn complete(mut self, cut: &Cut) -> Result<()> {
        let sealed = cut.name().to_string();
        let rest = cut.segment.entries_from(Index(0)).skip(self.entries.len());
        append(&mut *self.file, Vec::new(), rest, &cut.footer).in_file(&sealed)?;
        self.disk.rename(&self.name, &sealed).in_file(&sealed)?;
        self.name.clear();
        disk::sync_folder(&*self.disk, LEDGER)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.name.is_empty() {
            // If this fails, the next start removes it.
            let _ = self.disk.remove(&self.name);
        }
    }
}

/// Durably appends `bytes`, then `entries`, then `footer`.
fn append<'a>(
    file: &mut dyn DiskFile,
    mut bytes: Vec<u8>,
    entries: impl IntoIterator<Item = &'a Entry>,
    footer: &[u8],
) -> std::io::Result<()> {
    for entry in entries {
        entry.encode(&mut bytes);
        if bytes.len() >= WRITE_BYTES {
            file.append(&bytes)?;
            bytes.clear();
        }
    }
    bytes.extend_from_slice(footer);
    file.append(&bytes)?;
    file.sync()
}

//! What a fake disk shows, what it would keep through a power loss, and the difference.

use std::{collections::BTreeMap, io, ops::Range};

use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::source;

const SECTOR: usize = 512;

/// A file, whatever it is called.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Inode(usize);

pub(super) struct Medium {
    pub seed: u64,
    random: StdRng,
    contents: Vec<Content>,
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    /// The changes that lead from `durable_names` to `names`, in order.
    unsynced: Vec<Renaming>,
}

#[derive(Default)]
struct Content {
    bytes: Vec<u8>,
    /// This many of `bytes` are durable.
    synced: usize,
    /// The durable bytes, if an unsynced truncation has cut into them.
    before_truncation: Option<Vec<u8>>,
    /// What failed syncs gave up on. As on Linux it still reads, and no later sync writes it.
    abandoned: Vec<Range<usize>>,
    /// Whether `abandoned` has been written again since.
    is_rewritten: bool,
}

/// A creation has no `from`, and a removal no `to`.
struct Renaming {
    inode: Inode,
    from: Option<String>,
    to: Option<String>,
}

impl Medium {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            random: StdRng::seed_from_u64(seed),
            contents: Vec::new(),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced: Vec::new(),
        }
    }

    pub fn copy(&mut self) -> Self {
        let mut copy = Self::new(self.random.random());
        for (name, inode) in &self.names {
            let new = copy.create(name);
            copy.append(new, &self.contents[inode.0].bytes);
            copy.sync(new);
        }
        copy.durable_names = copy.names.clone();
        copy.unsynced.clear();
        copy
    }

    pub fn find(&self, name: &str) -> io::Result<Inode> {
        let inode = self.names.get(name).copied();
        inode.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    pub fn bytes(&self, name: &str) -> io::Result<&[u8]> {
        Ok(&self.contents[self.find(name)?.0].bytes)
    }

    pub fn list(&self, folder: &str) -> Vec<(String, u64)> {
        (self.names.iter())
            .filter(|(name, _)| source::split(name).0 == folder)
            .map(|(name, inode)| (name.clone(), self.length(*inode)))
            .collect()
    }

    pub fn used(&self) -> u64 {
        self.names.values().map(|inode| self.length(*inode)).sum()
    }

    fn length(&self, inode: Inode) -> u64 {
        self.contents[inode.0].bytes.len() as u64
    }

    pub fn create(&mut self, name: &str) -> Inode {
        let inode = Inode(self.contents.len());
        self.contents.push(Content::default());
        self.change_name(inode, None, Some(name));
        inode
    }

    pub fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.change_name(self.find(from)?, Some(from), Some(to));
        Ok(())
    }

    pub fn remove(&mut self, name: &str) -> io::Result<()> {
        self.change_name(self.find(name)?, Some(name), None);
        Ok(())
    }

    fn change_name(&mut self, inode: Inode, from: Option<&str>, to: Option<&str>) {
        let renaming = Renaming {
            inode,
            from: from.map(str::to_owned),
            to: to.map(str::to_owned),
        };
        renaming.apply(&mut self.names);
        self.unsynced.push(renaming);
    }

    pub fn sync_folder(&mut self, folder: &str) {
        for renaming in self.unsynced.extract_if(.., |each| each.touches(folder)) {
            renaming.apply(&mut self.durable_names);
        }
    }

    pub fn append(&mut self, inode: Inode, bytes: &[u8]) {
        self.contents[inode.0].bytes.extend_from_slice(bytes);
    }

    pub fn truncate(&mut self, inode: Inode, length: usize) {
        let content = &mut self.contents[inode.0];
        if length < content.synced {
            let durable = &content.bytes[..content.synced];
            (content.before_truncation).get_or_insert_with(|| durable.to_vec());
            content.synced = length;
        }
        for range in &mut content.abandoned {
            range.end = range.end.min(length);
        }
        content.bytes.resize(length, 0);
    }

    pub fn rewrite(&mut self, name: &str) -> io::Result<()> {
        let inode = self.find(name)?;
        self.contents[inode.0].is_rewritten = true;
        Ok(())
    }

    pub fn sync(&mut self, inode: Inode) {
        let content = &mut self.contents[inode.0];
        if std::mem::take(&mut content.is_rewritten) {
            content.abandoned.clear();
        }
        content.settle();
    }

    pub fn fail_sync(&mut self, inode: Inode) {
        let content = &mut self.contents[inode.0];
        content.abandoned.push(content.synced..content.bytes.len());
        content.is_rewritten = false;
    }

    pub fn tamper(&mut self, name: &str, change: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let inode = self.find(name)?;
        change(&mut self.contents[inode.0].bytes);
        self.sync(inode);
        Ok(())
    }

    /// Keeps any subset of the unsynced names, and any prefix of each file's unsynced bytes.
    pub fn lose_power(&mut self) {
        for renaming in self.unsynced.drain(..) {
            if self.random.random() {
                renaming.apply(&mut self.durable_names);
            }
        }
        self.names = self.durable_names.clone();
        for content in &mut self.contents {
            content.lose_power(&mut self.random);
        }
    }
}

impl Content {
    fn settle(&mut self) {
        self.synced = self.bytes.len();
        self.before_truncation = None;
    }

    fn lose_power(&mut self, random: &mut StdRng) {
        // What a sync has passed over since is a hole. The rest is an unsynced write like any other.
        for range in self.abandoned.drain(..) {
            if let Some(hole) = self.bytes.get_mut(range.start..range.end.min(self.synced)) {
                hole.fill(0);
            }
        }
        self.is_rewritten = false;
        let written = self.bytes.len();
        if let Some(old) = self.before_truncation.take().filter(|_| random.random()) {
            self.bytes = old;
        } else if self.synced < written {
            let kept = random.random_range(self.synced..=written);
            match random.random_range(0..4) {
                0 => self.bytes.truncate(self.synced),
                1 => self.bytes.truncate(kept),
                // The length reached the disk, but the last sectors did not.
                2 => self.bytes[(kept - kept % SECTOR).max(self.synced)..].fill(0),
                _ => {}
            }
        }
        self.settle();
    }
}

impl Renaming {
    fn apply(&self, names: &mut BTreeMap<String, Inode>) {
        if let Some(from) = &self.from {
            names.remove(from);
        }
        if let Some(to) = &self.to {
            names.insert(to.clone(), self.inode);
        }
    }

    fn touches(&self, folder: &str) -> bool {
        let mut names = self.from.iter().chain(&self.to);
        names.any(|name| source::split(name).0 == folder)
    }
}

//! The lists that grow with every recovery or business day, as format 3 stores them.
//!
//! Each is only ever appended to. So a delta holds just the new items, and the state holds *pages*,
//! of which only a list's last ever changes. Recoveries then cost space in proportion to their number.

use std::ops::Range;
use std::sync::Arc;

use kedge_trust::{Format, Link, Record};
use serde::{Deserialize, Serialize};

use super::State;
use crate::closing::ClosingPlace;
use crate::directory::Directory;
use crate::wire::{self, Malformed, Put, Reader};

/// The items in a page.
const PAGE: usize = 32;
const UNREADABLE: &str = "an item of the lineage is unreadable";

/// The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum List {
    Links,
    Rosters,
    Successions,
    Policies,
    Plans,
    Opened,
    KeeperLists,
    KeeperSuccessions,
    Closings,
}

/// Some consecutive items of one list.
#[derive(Clone, Debug)]
pub(super) struct ListItems {
    list: List,
    first: usize,
    items: Vec<Item>,
}

#[derive(Clone, Debug)]
enum Item {
    Link(Link),
    Record(Box<Record>),
    Closing(ClosingPlace),
}

impl List {
    pub(super) const ALL: [Self; 9] = [
        Self::Links,
        Self::Rosters,
        Self::Successions,
        Self::Policies,
        Self::Plans,
        Self::Opened,
        Self::KeeperLists,
        Self::KeeperSuccessions,
        Self::Closings,
    ];

    pub(super) fn len(self, state: &State) -> usize {
        let records = state.directory.lineage();
        match self {
            Self::Links => state.links.len(),
            Self::Rosters => records.rosters().len(),
            Self::Successions => records.successions().len(),
            Self::Policies => records.policies().len(),
            Self::Plans => records.plans().len(),
            Self::Opened => records.opened().len(),
            Self::KeeperLists => records.keeper_lists().len(),
            Self::KeeperSuccessions => records.keeper_successions().len(),
            Self::Closings => state.days.closed.len(),
        }
    }

    /// Each item as a `long`.
    fn encode(self, state: &State, items: Range<usize>) -> Vec<u8> {
        let (records, mut out) = (state.directory.lineage(), Vec::new());
        for at in items {
            out.put_long(&match self {
                Self::Links => state.links[at].bytes().to_vec(),
                Self::Rosters => wire::pack(&records.rosters()[at]),
                Self::Successions => wire::pack(&records.successions()[at]),
                Self::Policies => wire::pack(&records.policies()[at]),
                Self::Plans => wire::pack(&records.plans()[at]),
                Self::Opened => wire::pack(&records.opened()[at]),
                Self::KeeperLists => wire::pack(&records.keeper_lists()[at]),
                Self::KeeperSuccessions => wire::pack(&records.keeper_successions()[at]),
                Self::Closings => wire::pack(&state.days.closed[at]),
            });
        }
        out
    }

    fn decode(self, item: &[u8]) -> Result<Item, Malformed> {
        Ok(Item::Record(Box::new(match self {
            Self::Links => {
                let link = Link::from_bytes(item).map_err(|_| Malformed(UNREADABLE))?;
                return Ok(Item::Link(link));
            }
            Self::Closings => return wire::unpack(item, UNREADABLE).map(Item::Closing),
            Self::Rosters => Record::Roster(wire::unpack(item, UNREADABLE)?),
            Self::Successions => Record::Succession(wire::unpack(item, UNREADABLE)?),
            Self::Policies => Record::Policy(wire::unpack(item, UNREADABLE)?),
            Self::Plans => Record::Plan(wire::unpack(item, UNREADABLE)?),
            Self::Opened => Record::Opened(wire::unpack(item, UNREADABLE)?),
            Self::KeeperLists => Record::KeeperList(wire::unpack(item, UNREADABLE)?),
            Self::KeeperSuccessions => Record::KeeperSuccession(wire::unpack(item, UNREADABLE)?),
        })))
    }
}

impl State {
    /// Every page, in order. There are none before format 3.
    pub(super) fn pages(&self) -> impl Iterator<Item = (List, u32)> {
        let lists = List::ALL.into_iter().filter(|_| self.format >= Format::V3);
        lists.flat_map(|list| {
            (0..list.len(self).div_ceil(PAGE) as u32).map(move |page| (list, page))
        })
    }

    pub(super) fn page(&self, list: List, page: u32) -> Option<Vec<u8>> {
        let (first, len) = (page as usize * PAGE, list.len(self));
        (self.format >= Format::V3 && first < len)
            .then(|| list.encode(self, first..len.min(first + PAGE)))
    }

    /// The page that holds the link with this place among the links.
    pub fn page_of_link(place: u64) -> u32 {
        (place / PAGE as u64) as u32
    }

    /// What a delta holds of the items that follow the first `known` of each list.
    pub(super) fn lineage_since(&self, known: [usize; List::ALL.len()]) -> Vec<u8> {
        let mut out = Vec::new();
        for (list, known) in List::ALL.into_iter().zip(known) {
            if list.len(self) > known {
                out.push(list as u8);
                out.put_varint(known as u64);
                out.put_long(&list.encode(self, known..list.len(self)));
            }
        }
        out
    }

    /// Takes a stored directory. In format 3 that holds no lineage, and the state keeps its own.
    pub(super) fn take_directory(&mut self, mut stored: Arc<Directory>) {
        if stored.lineage() == &Default::default() {
            Arc::make_mut(&mut stored).lineage = self.directory.lineage.clone();
        }
        self.directory = stored;
    }

    /// Appends what `runs` add to the lists. They may overlap, and come in any order.
    pub(super) fn append(&mut self, mut runs: Vec<ListItems>) -> Result<(), Malformed> {
        runs.sort_by_key(|run| run.first);
        for ListItems { list, first, items } in runs {
            let known = list.len(self).checked_sub(first);
            for item in items
                .into_iter()
                .skip(known.ok_or(Malformed("the lineage has a gap"))?)
            {
                match item {
                    Item::Link(link) => Arc::make_mut(&mut self.links).push(link),
                    Item::Closing(place) => Arc::make_mut(&mut self.days.closed).push(place),
                    Item::Record(record) => {
                        let directory = Arc::make_mut(&mut self.directory);
                        Arc::make_mut(&mut directory.lineage).push_stored(*record);
                    }
                }
            }
        }
        Ok(())
    }
}

impl ListItems {
    pub fn of_page(list: List, page: u32, encoded: &[u8]) -> Result<Self, Malformed> {
        Self::decode(list, page as usize * PAGE, encoded)
    }

    /// Reads what [`State::lineage_since`] gave.
    pub fn all_in(encoded: &[u8]) -> Result<Vec<Self>, Malformed> {
        let (mut reader, mut runs) = (Reader::new(encoded), Vec::new());
        while !reader.is_empty() {
            let list = List::ALL.get(usize::from(reader.u8()?));
            let list = *list.ok_or(Malformed(UNREADABLE))?;
            runs.push(Self::decode(
                list,
                reader.varint()? as usize,
                reader.long()?,
            )?);
        }
        Ok(runs)
    }

    fn decode(list: List, first: usize, encoded: &[u8]) -> Result<Self, Malformed> {
        let (mut reader, mut items) = (Reader::new(encoded), Vec::new());
        while !reader.is_empty() {
            items.push(list.decode(reader.long()?)?);
        }
        Ok(Self { list, first, items })
    }

    pub fn links(&self) -> impl Iterator<Item = &Link> {
        self.items.iter().filter_map(|item| match item {
            Item::Link(link) => Some(link),
            Item::Record(_) | Item::Closing(_) => None,
        })
    }
}

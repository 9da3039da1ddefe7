//! Orders for what has no id: new accounts, changes to accounts, and changes to the directory.
//!
//! ```text
//! an order's leaf | its one item, in the clear | the leaves that executing it gave
//! ```
//!
//! The leaves of a change do not show all that was asked for, and some are derived. So the block has the
//! request itself, and whoever judges the block executes that again. New accounts are items, as payments are.

use kedge_trust::leaf::{self, Kind};
use kedge_trust::merkle::root_of;
use kedge_trust::{Hash, Order, OrderFault, Scope, Seed, SignedOrder, Statement, Time};

use super::Checked;
use super::items::Item;
use crate::directory::Change;
use crate::limits::MAX_ITEMS;
use crate::record::AccountRecord;
use crate::request::Request;
use crate::wire::{self, Malformed, Put, Reader};

const ACCOUNT_CHANGES: u8 = 6;
const CHANGES: u8 = 7;
/// A bank's own two have items that need no serializer.
const STOP: u8 = 8;
const ACKNOWLEDGEMENT: u8 = 9;

/// Begins a leaf of omissions that has part of an item instead. No run begins there.
const IN_THE_CLEAR: [u8; 2] = [0xff; 2];
const PART_BYTES: usize = 32 << 10;
const MOST_ITEM_BYTES: usize = 2 << 20;

/// A request for accounts or changes, with all that its author signs.
#[derive(Clone, Debug)]
pub struct Instruction {
    pub(crate) request: Request,
    pub(crate) is_forced: bool,
}

/// An instruction with an order that is known to sign it.
#[derive(Debug)]
pub struct Instructed {
    pub(crate) what: Instruction,
    pub(crate) order: Checked,
}

impl Instruction {
    /// `None` for any other request. Force counts only for one that removes a node.
    pub fn new(request: Request, is_forced: bool) -> Option<Self> {
        let is_forced = is_forced && request.removes_a_log_holder();
        matches!(
            request,
            Request::Accounts(_) | Request::AccountChanges(_) | Request::Changes(_)
        )
        .then_some(Self { request, is_forced })
    }

    /// What its author must sign for it. `previous` is what the service gave when it turned the last
    /// attempt back. With none, the order can undo nothing.
    pub fn order(
        &self,
        scope: Scope,
        (signed, expires): (Time, Time),
        seed: &Seed,
        previous: Option<Hash>,
    ) -> Order {
        let (hashes, is_atomic) = self.hashes(seed);
        Order {
            scope,
            is_atomic,
            items: hashes.len() as u16,
            root: root_of(&hashes),
            signed,
            expires,
            previous,
        }
    }

    /// This with its order, if that signs just this.
    pub fn signed(self, signed: SignedOrder, seed: Seed) -> Result<Instructed, OrderFault> {
        let order = Checked::new(signed, seed, self.hashes(&seed))?;
        Ok(Instructed { what: self, order })
    }

    /// Those of its items, and whether it is atomic.
    fn hashes(&self, seed: &Seed) -> (Vec<Hash>, bool) {
        let Request::Accounts(accounts) = &self.request else {
            return (vec![seed.hash(0, &self.item())], true);
        };
        let (mut body, mut scratch) = (Vec::new(), Vec::new());
        let hashes = (0..).zip(accounts.as_slice()).map(|(index, account)| {
            body.clear();
            AccountRecord::of(account).put(&mut body);
            Item::Account(&body).hash((seed, index), &mut scratch)
        });
        (hashes.collect(), false)
    }

    /// The one item of a request for changes.
    fn item(&self) -> Vec<u8> {
        let of_bank = |tag, bank: &str| {
            let mut item = vec![tag];
            item.put_short(bank.as_bytes());
            item
        };
        let is_short = |bank: &str| bank.len() <= u8::MAX.into();
        match &self.request {
            Request::AccountChanges(changes) => wire::pack(&(ACCOUNT_CHANGES, changes)),
            Request::Changes(changes) => match &changes[..] {
                [Change::Stop { bank }] if is_short(bank) => of_bank(STOP, bank),
                [Change::AcknowledgeLoss { bank, epoch }] if is_short(bank) => {
                    [of_bank(ACKNOWLEDGEMENT, bank), epoch.0.to_le_bytes().into()].concat()
                }
                _ => wire::pack(&(CHANGES, self.is_forced, changes)),
            },
            _ => unreachable!("accounts are items of their own"),
        }
    }

    fn from_item(item: &[u8]) -> Result<Self, Malformed> {
        const UNREADABLE: &str = "an order's request is unreadable";
        let (tag, rest) = item.split_first().ok_or(Malformed(UNREADABLE))?;
        let mut reader = Reader::new(rest);
        let (is_forced, request) = match *tag {
            ACCOUNT_CHANGES => (
                false,
                Request::AccountChanges(wire::unpack(rest, UNREADABLE)?),
            ),
            CHANGES => wire::unpack(rest, UNREADABLE)
                .map(|(is_forced, changes)| (is_forced, Request::Changes(changes)))?,
            STOP => {
                let bank = wire::text(reader.short()?)?.into();
                (false, Request::Changes(vec![Change::Stop { bank }]))
            }
            ACKNOWLEDGEMENT => {
                let change = Change::AcknowledgeLoss {
                    bank: wire::text(reader.short()?)?.into(),
                    epoch: kedge_trust::Epoch(reader.u64()?),
                };
                (false, Request::Changes(vec![change]))
            }
            _ => return Err(Malformed(UNREADABLE)),
        };
        Self::new(request, is_forced).ok_or(Malformed(UNREADABLE))
    }

    /// From the leaves that follow an order's, which begin with its hash and its item.
    pub(super) fn read(leaves: &[&[u8]]) -> Result<Self, Malformed> {
        let parts = leaves.iter().map_while(|leaf| part_in(leaf));
        let whole = Vec::from_iter(parts.map(|(_, part)| part)).concat();
        Self::from_item(whole.get(size_of::<Hash>()..).unwrap_or_default())
    }
}

impl Instructed {
    pub fn author(&self) -> kedge_trust::Fingerprint {
        self.order.author
    }

    pub(crate) fn hash(&self) -> Hash {
        self.order.signed.order.hash()
    }

    /// The bodies of the leaves with its hash and its item, each after its number (`u16`).
    pub(crate) fn in_the_clear(&self) -> Result<Vec<Vec<u8>>, String> {
        let whole = [&self.hash().0[..], &self.what.item()].concat();
        if whole.len() > MOST_ITEM_BYTES || self.what.request.items() > 2 * MAX_ITEMS {
            return Err(format!(
                "a signed request has at most {} changes, and 2 MiB; send them in parts",
                2 * MAX_ITEMS
            ));
        }
        let body =
            |(number, part): (u16, &[u8])| [&IN_THE_CLEAR, &number.to_le_bytes(), part].concat();
        Ok((0..).zip(whole.chunks(PART_BYTES)).map(body).collect())
    }
}

fn part_in(leaf: &[u8]) -> Option<(u16, &[u8])> {
    let body = (leaf::kind(leaf) == Some(Kind::Omitted)).then(|| leaf::body(leaf))?;
    let (number, part) = body.strip_prefix(&IN_THE_CLEAR)?.split_first_chunk()?;
    Some((u16::from_le_bytes(*number), part))
}

/// The hash of an order of changes, if this is the leaf that comes right after that order's.
pub(crate) fn instructed_by(leaf: &[u8]) -> Option<Hash> {
    let (_, part) = part_in(leaf).filter(|(number, _)| *number == 0)?;
    part.first_chunk().copied().map(Hash)
}

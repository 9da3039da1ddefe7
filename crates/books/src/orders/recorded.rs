//! Orders as a block records them: checking each against its leaves, and showing one item's author.

use kedge_trust::leaf::{self, Kind};
use kedge_trust::merkle::{CompactRange, Frontier, Nodes};
use kedge_trust::{Authorship, Fingerprint, Hash, OrderFault, OrderRecord, Seed, Seqno};
use rayon::prelude::*;

use super::Demands;
use super::instruction::{Instructed, Instruction, instructed_by};
use super::items::Item;
use crate::block::Block;
use crate::directory::Principal;
use crate::executor::Signatures;
use crate::record::ChangeRecord;
use crate::stamp::Stamp;
use crate::wire::{Malformed, Reader};

/// A leaf of omissions takes no further run once it has this many bytes.
const OMITTED_BYTES: usize = 32 << 10;

/// The bodies of the leaves that stand for the items which are left out: for each run of those, its first
/// index and its end (`u16`), a count of hashes (`u8`), and the fewest that cover it.
pub(crate) fn omissions(hashes: &[Hash], is_left_out: impl Fn(usize) -> bool) -> Vec<Vec<u8>> {
    let (mut bodies, left_out) = (
        Vec::<Vec<u8>>::new(),
        (0..hashes.len()).filter(|it| is_left_out(*it)),
    );
    for run in Vec::from_iter(left_out).chunk_by(|a, b| a + 1 == *b) {
        let (start, end) = (run[0], run[0] + run.len());
        let range = CompactRange::of_leaves(start as u64, &hashes[start..end]);
        if bodies.last().is_none_or(|last| last.len() >= OMITTED_BYTES) {
            bodies.push(Vec::new());
        }
        let body = bodies.last_mut().expect("there is one");
        body.extend(
            [start, end]
                .map(|it| (it as u16).to_le_bytes())
                .as_flattened(),
        );
        body.push(range.hashes().len() as u8);
        body.extend(range.hashes().iter().flat_map(|hash| hash.0));
    }
    bodies
}

fn read_omissions(body: &[u8], runs: &mut Vec<CompactRange>) -> Result<(), Malformed> {
    let mut reader = Reader::new(body);
    loop {
        let (start, end) = (reader.u16()?.into(), reader.u16()?.into());
        let hashes = (0..reader.u8()?).map(|_| reader.array().copied().map(Hash));
        let hashes = hashes.collect::<Result<_, _>>()?;
        let run = (start < end).then(|| CompactRange::from_parts(start, end, hashes));
        runs.push((run.flatten()).ok_or(Malformed("a run of omitted items has other hashes"))?);
        if reader.is_empty() {
            return Ok(());
        }
    }
}

/// One order with the leaves that belong to it.
struct Recorded<'a> {
    seqno: Seqno,
    record: OrderRecord,
    seed: Seed,
    /// Those that stand, each with its leaf's seqno.
    items: Vec<(Seqno, Item<'a>)>,
    omitted: Vec<CompactRange>,
    /// If it is one of changes, which has neither of those.
    instruction: Option<Instruction>,
}

impl<'a> Recorded<'a> {
    /// Reads the order with that `body`, and takes what belongs to it from the `later` records.
    fn read(
        (seqno, body): (Seqno, &[u8]),
        later: &mut &[&'a [u8]],
        stamp: Option<Stamp>,
    ) -> Result<Self, Malformed> {
        let stamp = stamp.ok_or(Malformed("an order is in a block with no stamp"))?;
        let record = OrderRecord::read(body).map_err(|_| Malformed("an order is unreadable"))?;
        let own = later
            .split_off(..record.leaves.into())
            .filter(|it| !it.is_empty());
        let own = own.ok_or(Malformed("an order's leaves are not in its block"))?;
        let (mut items, mut omitted) = (Vec::with_capacity(own.len() + 1), Vec::new());
        let instruction = instructed_by(own[0])
            .map(|_| Instruction::read(own))
            .transpose()?;
        let own = own.iter().filter(|_| instruction.is_none());
        for (seqno, leaf) in (seqno.0 + 1..).map(Seqno).zip(own) {
            let found = Item::in_leaf(leaf)?;
            if found.iter().all(Option::is_none) {
                return Err(Malformed("one of an order's leaves stands for no item"));
            }
            items.extend(found.into_iter().flatten().map(|item| match item {
                Item::Turn(origin, digest) => {
                    (seqno, Item::Turn(origin, stamp.mask(seqno, digest)))
                }
                item => (seqno, item),
            }));
        }
        while let Some(leaf) = later
            .first()
            .filter(|it| leaf::kind(it) == Some(Kind::Omitted))
        {
            read_omissions(leaf::body(leaf), &mut omitted)?;
            *later = &later[1..];
        }
        Ok(Self {
            seqno,
            seed: Seed(stamp.mask(seqno, record.masked_seed).0),
            record,
            items,
            omitted,
            instruction,
        })
    }

    fn instructed(&self) -> Option<Result<Instructed, OrderFault>> {
        Some((self.instruction.clone()?).signed(self.record.signed.clone(), self.seed))
    }

    /// The index and the hash of each item that stands, if they and the omitted ones make the signed tree.
    fn place_items(&self) -> Option<Vec<(u16, Hash)>> {
        let (order, mut omitted) = (&self.record.signed.order, self.omitted.iter().peekable());
        let (mut tree, mut placed, mut scratch) = (Frontier::new(), Vec::new(), Vec::new());
        for (_, item) in &self.items {
            if let Some(run) = omitted.next_if(|run| run.start() == tree.size()) {
                tree.append(run).ok()?;
            }
            let index = u16::try_from(tree.size()).ok()?;
            let hash = item.hash((&self.seed, index), &mut scratch);
            tree.push(hash);
            placed.push((index, hash));
        }
        omitted.try_for_each(|run| tree.append(run)).ok()?;
        ((tree.size(), tree.root()) == (order.items.into(), order.root)).then_some(placed)
    }

    /// An intruder books one leg of a swap, and says that the other was a repeat.
    fn check(&self, demands: &Demands, signatures: Signatures) -> Result<(), String> {
        let signed = &self.record.signed;
        if let Some(it) = self.instructed() {
            // What its leaves must be is seen by executing it.
            let admitted = it.and_then(|it| {
                demands
                    .takes(&it)
                    .and(demands.admit(&signed.order, &it.author()))
            });
            return admitted.map(drop).map_err(|fault| fault.to_string());
        }
        let author = match signatures {
            Signatures::Checked => signed.author().map_err(|fault| fault.to_string())?,
            Signatures::Presumed => Fingerprint::of_spki(&signed.signature.key),
        };
        let role = (demands.admit(&signed.order, &author)).map_err(|fault| fault.to_string())?;
        let bank = match &role {
            Principal::Bank(bank) => Some(bank.as_bytes()),
            _ => None,
        };
        let is_only_a_turn = matches!(self.items[..], [(_, Item::Turn(..))]);
        if self.items.iter().any(|(_, it)| it.bank() != bank) {
            Err(OrderFault::OtherAuthor.to_string())
        } else if signed.order.is_atomic && !self.omitted.is_empty() && !is_only_a_turn {
            Err("part of an atomic order is left out".into())
        } else {
            let placed = self.place_items().map(drop);
            placed.ok_or_else(|| OrderFault::OtherItems.to_string())
        }
    }
}

/// The block's orders. It calls `on_other` with each order's leaf and each leaf that belongs to no order,
/// and with the leaf after that.
fn orders_in<'a>(
    block: &'a Block,
    mut on_other: impl FnMut(&'a [u8], Option<&'a [u8]>) -> Result<(), String>,
) -> Result<Vec<Recorded<'a>>, (Seqno, String)> {
    let (records, mut orders) = (Vec::from_iter(block.records()), Vec::new());
    let mut later = &records[..];
    while let Some(&leaf) = later.split_off_first() {
        let seqno = Seqno(block.first.0 + (records.len() - later.len() - 1) as u64);
        on_other(leaf, later.first().copied()).map_err(|why| (seqno, why))?;
        if leaf::kind(leaf) == Some(Kind::Order) {
            let order = Recorded::read((seqno, leaf::body(leaf)), &mut later, block.stamp);
            orders.push(order.map_err(|why| (seqno, why.to_string()))?);
        }
    }
    Ok(orders)
}

/// The order of changes whose leaf is at `seqno`, if its signature verifies.
pub(crate) fn instructed_at(block: &Block, seqno: Seqno) -> Result<Instructed, String> {
    let orders = orders_in(block, |_, _| Ok(())).map_err(|(_, why)| why)?;
    let found = (orders.iter().find(|it| it.seqno == seqno)).and_then(Recorded::instructed);
    (found.ok_or("a request for changes follows no order")?).map_err(|fault| fault.to_string())
}

/// Says where a block has a leaf that its author did not sign and had to, or a false order.
pub(crate) fn check(
    block: &Block,
    demands: &Demands,
    signatures: Signatures,
) -> Result<(), (Seqno, String)> {
    // Keepers take an opening only from a recovery, and judge its changes and its evidence there.
    let first = block.records().next().and_then(leaf::kind);
    let is_opening = matches!(first, Some(Kind::Genesis | Kind::Endorsement));
    let (mut changes, mut last) = (Vec::new(), None);
    let orders = orders_in(block, |leaf, next| {
        let (kind, items) = (leaf::kind(leaf), Item::in_leaf(leaf));
        let [own, turn] = items.map_err(|why| why.to_string())?;
        let (bank, before) = (
            own.or(turn).and_then(|it| it.bank()),
            std::mem::replace(&mut last, kind),
        );
        // The demands are those before the block, and a revoked key must sign nothing after its revocation.
        if !changes.is_empty() && (bank.is_some() || kind == Some(Kind::Order)) {
            return Err("a bank's request follows a change of the directory in its block".into());
        }
        let unsigned = |fault: OrderFault| fault.to_string();
        match (bank, kind) {
            (Some(bank), _) => demands.admit_unsigned(bank).map_err(unsigned),
            (_, Some(Kind::Account | Kind::AccountChange)) => {
                demands.admit_unsigned_operator().map_err(unsigned)
            }
            (_, Some(Kind::Change)) => {
                let read = ChangeRecord::read(leaf::body(leaf));
                read.map(|it| changes.push(it))
                    .map_err(|why| why.to_string())
            }
            (_, Some(kind @ (Kind::Evidence | Kind::IdRuns))) if !is_opening => {
                demands.admit_recorded_finding((kind, leaf::body(leaf)), next)
            }
            (_, Some(Kind::Vouching)) if !matches!(before, Some(Kind::Evidence | Kind::IdRuns)) => {
                Err("the keepers' signatures follow nothing that they sign".into())
            }
            (_, Some(Kind::Omitted)) => Err("items of no order are left out".into()),
            _ => Ok(()),
        }
    })?;
    let asked =
        (changes.iter().filter(|it| !is_opening || it.by.is_some())).map(|it| (&it.change, it.by));
    (demands.admit_unsigned_changes(asked)).map_err(|why| (block.first, why.to_string()))?;
    let fault = |it: &Recorded<'_>| {
        it.check(demands, signatures)
            .err()
            .map(|why| (it.seqno, why))
    };
    let first = match signatures == Signatures::Checked && block.is_laborious() {
        true => orders.par_iter().find_map_first(fault),
        false => orders.iter().find_map(fault),
    };
    first.map_or(Ok(()), Err)
}

impl Block {
    /// Checks its orders' signatures, which needs no state, and gives what is left for a replay to do.
    pub fn check_signatures(&self) -> Signatures {
        let verifies = |leaf: &[u8]| {
            OrderRecord::read(leaf::body(leaf)).is_ok_and(|it| it.signed.author().is_ok())
        };
        let mut orders = (self.records()).filter(|it| leaf::kind(it) == Some(Kind::Order));
        match orders.all(verifies) {
            true => Signatures::Presumed,
            false => Signatures::Checked,
        }
    }

    /// What shows the author of the transaction at `seqno`, if it was signed. `path_of` gives a leaf's
    /// inclusion proof in any tree that has this block.
    pub fn authorship(
        &self,
        seqno: Seqno,
        path_of: impl FnOnce(Seqno) -> Option<Vec<Hash>>,
    ) -> Option<Authorship> {
        let orders = orders_in(self, |_, _| Ok(())).ok()?;
        let order = orders.iter().rfind(|it| it.seqno < seqno)?;
        let is_it =
            |(at, item): &(Seqno, Item<'_>)| *at == seqno && !matches!(item, Item::Turn(..));
        let (place, placed) = (order.items.iter().position(is_it)?, order.place_items()?);
        let (index, mut nodes) = (placed[place].0, Nodes::new());
        (order.omitted.iter()).for_each(|run| nodes.add_range(run));
        (placed.iter()).for_each(|(index, hash)| nodes.insert(0, (*index).into(), *hash));
        let size = order.record.signed.order.items.into();
        let mut order_path = path_of(order.seqno)?;
        order_path.truncate((order.seqno.index() ^ seqno.index()).ilog2() as usize);
        Some(Authorship {
            order_leaf: self.leaf(order.seqno)?.into(),
            order_path,
            index,
            salt: order.seed.salt(index),
            item_path: nodes.inclusion_proof(index.into(), size).ok()?,
        })
    }
}

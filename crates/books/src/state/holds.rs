//! The holds that are open, by seqno. An account that has none takes no room here.
//!
//! Each keeps the body of the leaf that will end it, so that ending one reads no account's terms.
//! They are dealt out among a fixed number of *piles*, each of which is a piece of the state.

use std::collections::BTreeMap;
use std::sync::Arc;

use kedge_trust::leaf::Kind;
use kedge_trust::{Hash, Seqno, Time};
use rayon::prelude::*;

use super::accounts::AccountNumber;
use super::day::Currency;
use super::{PieceEntry, PieceId, State};
use crate::directory::BankNumber;
use crate::id_key::{IdKey, IdRole};
use crate::outcome::Outcome;
use crate::record::PaymentRecord;
use crate::wire::{self, Malformed, Put, Reader};

pub(crate) const PILES: u8 = 64;
/// Holds in a run of this many seqnos share a pile, since they mostly end together too.
const RUN: u64 = 256;

#[derive(Debug)]
pub(crate) struct OpenHold {
    pub seqno: Seqno,
    pub expires: Time,
    pub from: AccountNumber,
    pub to: AccountNumber,
    pub amount: i64,
    pub currency: Currency,
    pub banks: HoldBanks,
    /// That of its id.
    pub key: IdKey,
    /// If it is a return, the key that it takes by settling.
    pub return_key: Option<IdKey>,
    /// The body of its ending if it is confirmed.
    ending: Box<[u8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HoldBanks {
    pub payer: BankNumber,
    pub payee: BankNumber,
    pub decider: BankNumber,
}

impl HoldBanks {
    pub fn all(self) -> [BankNumber; 3] {
        [self.payer, self.payee, self.decider]
    }
}

impl OpenHold {
    /// `ending` is what [`PaymentRecord::ending`] gave.
    pub fn new(
        ending: &[u8],
        expires: Time,
        [from, to]: [AccountNumber; 2],
        banks: HoldBanks,
    ) -> Result<Arc<Self>, Malformed> {
        let record = PaymentRecord::read(Kind::HoldEnding, ending)?;
        let (seqno, name) = (record.held_at.zip(record.name())).expect("an ending has both");
        Ok(Arc::new(Self {
            seqno,
            expires,
            from,
            to,
            amount: record.order.amount,
            currency: Currency::new(record.order.currency),
            banks,
            key: name.key(),
            return_key: (record.order.parts.returns()).map(|it| it.key().to(IdRole::Return)),
            ending: ending.into(),
        }))
    }

    /// What it counts towards its bank's bound in bytes.
    pub fn size(&self) -> usize {
        self.ending.len()
    }

    /// Appends the body of the leaf that ends it so.
    pub fn put_ending(&self, outcome: Outcome, out: &mut Vec<u8>) {
        out.push(outcome.code());
        out.extend_from_slice(&self.ending[1..]);
    }

    /// Whether `body` is that of its ending, whatever the outcome.
    pub fn is_ended_by(&self, body: &[u8]) -> bool {
        body.get(1..) == self.ending.get(1..)
    }

    fn read(reader: &mut Reader<'_>) -> Result<Arc<Self>, Malformed> {
        let (expires, accounts) = (reader.time()?, [reader.u32()?, reader.u32()?]);
        let [payer, payee, decider] = [reader.u16()?, reader.u16()?, reader.u16()?].map(BankNumber);
        let banks = HoldBanks {
            payer,
            payee,
            decider,
        };
        Self::new(
            reader.medium()?,
            expires,
            accounts.map(AccountNumber),
            banks,
        )
    }

    fn put(&self, out: &mut Vec<u8>) {
        out.extend(self.expires.encode());
        out.extend_from_slice(
            [self.from, self.to]
                .map(|it| it.0.to_le_bytes())
                .as_flattened(),
        );
        out.extend_from_slice(self.banks.all().map(|it| it.0.to_le_bytes()).as_flattened());
        out.put_medium(&self.ending);
    }
}

fn pile_of(seqno: Seqno) -> u8 {
    (seqno.0 / RUN % u64::from(PILES)) as u8
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Pile {
    holds: BTreeMap<Seqno, Arc<OpenHold>>,
    /// The size and hash of its piece, until it changes.
    summary: Option<(usize, Hash)>,
}

impl Pile {
    pub fn from_piece(number: u8, bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut reader, mut holds) = (Reader::new(bytes), Vec::new());
        while !reader.is_empty() {
            let hold = OpenHold::read(&mut reader)?;
            holds.push((hold.seqno, hold));
        }
        if number >= PILES || holds.iter().any(|(seqno, _)| pile_of(*seqno) != number) {
            return Err(Malformed("a hold is in the wrong pile"));
        }
        let (holds, summary) = (holds.into_iter().collect(), None);
        Ok(Self { holds, summary })
    }

    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.holds.values().for_each(|hold| hold.put(&mut out));
        out
    }

    fn summary(&mut self) -> (usize, Hash) {
        let summary = self.summary.unwrap_or_else(|| {
            let piece = self.encode();
            (piece.len(), wire::blake3(&piece))
        });
        *self.summary.insert(summary)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Holds(Box<[Pile]>);

impl Default for Holds {
    fn default() -> Self {
        Self(vec![Pile::default(); PILES.into()].into())
    }
}

impl Holds {
    pub fn get(&self, seqno: Seqno) -> Option<&Arc<OpenHold>> {
        self.0[usize::from(pile_of(seqno))].holds.get(&seqno)
    }

    /// In order of pile, and then of seqno.
    pub fn placed_after(&self, seqno: Seqno) -> impl Iterator<Item = &OpenHold> {
        let piles = self.0.iter();
        piles.flat_map(move |pile| pile.holds.range(seqno.next()..).map(|(_, hold)| &**hold))
    }

    pub fn iter(&self) -> impl Iterator<Item = &OpenHold> {
        self.placed_after(Seqno(0))
    }

    pub fn insert(&mut self, hold: Arc<OpenHold>) {
        self.change(hold.seqno).insert(hold.seqno, hold);
    }

    pub fn remove(&mut self, seqno: Seqno) {
        self.change(seqno).remove(&seqno);
    }

    pub fn set_open(&mut self, hold: &Arc<OpenHold>, is_open: bool) {
        match is_open {
            true => self.insert(hold.clone()),
            false => self.remove(hold.seqno),
        }
    }

    fn change(&mut self, seqno: Seqno) -> &mut BTreeMap<Seqno, Arc<OpenHold>> {
        let pile = &mut self.0[usize::from(pile_of(seqno))];
        pile.summary = None;
        &mut pile.holds
    }

    /// The numbers of those that hold anything.
    pub fn piles(&self) -> impl Iterator<Item = u8> {
        (0..PILES).filter(|number| !self.0[usize::from(*number)].holds.is_empty())
    }

    /// Empty if the pile is.
    pub fn piece(&self, number: u8) -> Vec<u8> {
        (self.0.get(usize::from(number)).map(Pile::encode)).unwrap_or_default()
    }

    pub fn set_pile(&mut self, number: u8, pile: Pile) {
        self.0[usize::from(number)] = pile;
    }

    /// What an outline says of them. Those that have changed are hashed in parallel.
    pub fn entries(&mut self) -> Vec<PieceEntry> {
        let used = (0..PILES)
            .zip(&mut self.0)
            .filter(|it| !it.1.holds.is_empty());
        let entry = |(number, pile): (u8, &mut Pile)| {
            let (size, hash) = pile.summary();
            PieceEntry::new(PieceId::Holds(number), size, hash)
        };
        Vec::from_iter(used).into_par_iter().map(entry).collect()
    }

    /// What a delta says: the holds after `cut` that are open, and the earlier ones that have `ended`.
    pub fn changes(&self, cut: Seqno, ended: &[Seqno]) -> [Vec<u8>; 2] {
        let (mut placed, mut gaps, mut ended) = (Vec::new(), Vec::new(), ended.to_vec());
        self.placed_after(cut).for_each(|it| it.put(&mut placed));
        ended.sort_unstable();
        let mut last = 0;
        for Seqno(seqno) in ended {
            gaps.put_varint(seqno - std::mem::replace(&mut last, seqno));
        }
        [placed, gaps]
    }

    /// Takes what [`Self::changes`] gave. A pile may be newer than that: the last change to each hold
    /// is the right one.
    pub fn apply(&mut self, changes: [&[u8]; 2]) -> Result<(), Malformed> {
        let ([mut placed, mut gaps], mut ended) = (changes.map(Reader::new), 0u64);
        while !placed.is_empty() {
            self.insert(OpenHold::read(&mut placed)?);
        }
        while !gaps.is_empty() {
            ended = ended.wrapping_add(gaps.varint()?);
            self.remove(Seqno(ended));
        }
        Ok(())
    }
}

impl State {
    /// Checks that the holds name only accounts and banks that exist, after loading outside bytes.
    pub(super) fn check_holds(&self) -> Result<(), Malformed> {
        let (accounts, banks) = (self.account_count(), self.directory.banks().len());
        let fits = |hold: &OpenHold| {
            hold.from.max(hold.to).get() < accounts
                && (hold.banks.all().iter()).all(|bank| usize::from(bank.0) < banks)
        };
        (self.holds.iter().all(fits).then_some(()))
            .ok_or(Malformed("a hold names an unknown account or bank"))
    }
}

//! The files that lie outside a data directory, and so survive whatever happens to it.

use std::collections::BTreeMap;
use std::io;

use kedge_books::Member;
use kedge_node::host::{ChosenNote, MarksNote, OperatorsNote, PledgeNote, Vault};
use kedge_protocol::AnchorFile;
use kedge_protocol::Refusal;
use kedge_trust::{Anchor, Code, Fingerprint, ServiceKey};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub struct MemoryVault {
    random: Mutex<StdRng>,
    keys: Mutex<BTreeMap<Fingerprint, String>>,
    operators: Mutex<Option<OperatorsNote>>,
    chosen: Mutex<ChosenNote>,
    marks: Mutex<MarksNote>,
    pledge: Mutex<Option<PledgeNote>>,
    /// What an image from early in its life holds. A keeper with none knows that it was put back.
    first_pledge: Mutex<Option<PledgeNote>>,
    planned_stop: Mutex<Option<u64>>,
    contacts: Mutex<Vec<Member>>,
}

impl MemoryVault {
    pub fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed).into(),
            keys: Mutex::default(),
            operators: Mutex::default(),
            chosen: Mutex::default(),
            marks: Mutex::default(),
            pledge: Mutex::default(),
            first_pledge: Mutex::default(),
            planned_stop: Mutex::default(),
            contacts: Mutex::default(),
        }
    }

    /// What an image of the machine holds.
    pub fn image(&self) -> Self {
        Self {
            keys: self.keys.lock().clone().into(),
            operators: self.operators.lock().clone().into(),
            planned_stop: (*self.planned_stop.lock()).into(),
            marks: self.marks.lock().clone().into(),
            pledge: (*self.pledge.lock()).into(),
            ..Self::new(self.random.lock().random())
        }
    }

    pub fn forget_marks(&self) {
        *self.marks.lock() = Default::default();
        *self.pledge.lock() = *self.first_pledge.lock();
    }

    /// How many service keys it holds.
    pub fn keys(&self) -> usize {
        self.keys.lock().len()
    }
}

impl Vault for MemoryVault {
    fn generate(&self) -> ServiceKey {
        ServiceKey::from_seed(self.random.lock().random())
    }

    fn get(&self, identity: &Fingerprint) -> io::Result<Option<ServiceKey>> {
        let keys = self.keys.lock();
        Ok((keys.get(identity)).and_then(|pem| ServiceKey::from_pem(pem).ok()))
    }

    fn put(&self, key: &ServiceKey) -> io::Result<()> {
        let identity = key.public().fingerprint();
        self.keys.lock().insert(identity, key.to_pem());
        Ok(())
    }

    fn keep_only(&self, identity: &Fingerprint) -> io::Result<()> {
        self.keys.lock().retain(|other, _| other == identity);
        Ok(())
    }

    fn operators(&self) -> Result<Option<OperatorsNote>, Refusal> {
        Ok(self.operators.lock().clone())
    }

    fn chosen(&self) -> Result<ChosenNote, Refusal> {
        Ok(self.chosen.lock().clone())
    }

    fn put_chosen(&self, note: &ChosenNote) -> Result<(), Refusal> {
        self.chosen.lock().clone_from(note);
        Ok(())
    }

    fn marks(&self) -> Result<MarksNote, Refusal> {
        Ok(self.marks.lock().clone())
    }

    fn put_marks(&self, note: &MarksNote) -> Result<(), Refusal> {
        self.marks.lock().clone_from(note);
        Ok(())
    }

    fn pledge(&self) -> Result<Option<PledgeNote>, Refusal> {
        Ok(*self.pledge.lock())
    }

    fn put_pledge(&self, note: &PledgeNote) -> Result<(), Refusal> {
        *self.pledge.lock() = Some(*note);
        self.first_pledge.lock().get_or_insert(*note);
        Ok(())
    }

    fn contacts(&self) -> Vec<Member> {
        self.contacts.lock().clone()
    }

    fn put_contacts(&self, members: &[Member]) -> Result<(), Refusal> {
        *self.contacts.lock() = members.to_vec();
        Ok(())
    }

    fn planned_stop(&self) -> Option<u64> {
        *self.planned_stop.lock()
    }

    fn put_planned_stop(&self, run: Option<u64>) -> Result<(), Refusal> {
        *self.planned_stop.lock() = run;
        Ok(())
    }

    fn put_operators(&self, note: &OperatorsNote) -> Result<(), Refusal> {
        *self.operators.lock() = Some(note.clone());
        Ok(())
    }
}

pub struct Certificate(Mutex<Anchor>);

impl Certificate {
    pub fn new(anchor: Anchor) -> Self {
        Self(anchor.into())
    }

    pub fn get(&self) -> Anchor {
        self.0.lock().clone()
    }

    pub fn set(&self, anchor: Anchor) {
        *self.0.lock() = anchor;
    }
}

impl AnchorFile for Certificate {
    fn read(&self) -> Result<Anchor, Refusal> {
        Ok(self.get())
    }

    fn check_replaceable(&self) -> Result<(), Refusal> {
        Ok(())
    }

    fn replace(&self, parents: &[Fingerprint], successor: &Anchor) -> Result<(), Refusal> {
        let mut held = self.0.lock();
        if *held != *successor && !parents.contains(&held.fingerprint()) {
            return Err(Refusal::new(
                Code::RecoverySuperseded,
                "the file has moved on",
            ));
        }
        *held = successor.clone();
        Ok(())
    }
}

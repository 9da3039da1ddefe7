//! Made-up pasts of a service, with keys from fixed seeds.

use std::fmt::Debug;

use kedge_trust::{
    Completeness, Endorsement, Epoch, Hash, LedgerId, Lineage, Link, OwnKey, Roster, RosterEntry,
    Seqno, ServiceKey, Signed, Statement, Succession,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const LEDGER: LedgerId = LedgerId([7; 16]);
pub const FULL: Completeness = Completeness::Quorum { disks: 5, of: 7 };
pub const SEVEN: [u8; 7] = [1, 2, 3, 4, 5, 6, 7];

pub fn machine(number: u8) -> OwnKey {
    OwnKey::from_seed([number; 32])
}

pub fn signed<T: Statement>(statement: T, by: &[u8]) -> Signed<T> {
    let signatures = by.iter().map(|by| machine(*by).sign(&statement)).collect();
    Signed {
        statement,
        signatures,
    }
}

pub fn entry(number: &u8) -> RosterEntry {
    RosterEntry {
        name: format!("réplica{number}"),
        url: format!("https://r{number}.example:7400"),
        key: machine(*number).fingerprint(),
    }
}

pub fn roster(previous: Option<&Roster>, key: &ServiceKey, machines: &[u8]) -> Roster {
    Roster::after(
        previous,
        LEDGER,
        key.public().fingerprint(),
        machines.iter().map(entry).collect(),
    )
}

/// A service's past, as one of its nodes would tell it.
#[derive(Clone)]
pub struct Story(pub Lineage);

impl Story {
    pub fn key(epoch: usize) -> ServiceKey {
        ServiceKey::from_seed([100 + epoch as u8; 32])
    }

    pub fn new() -> Self {
        let first = roster(None, &Self::key(0), &SEVEN);
        Self(Lineage {
            certificate: Self::key(0)
                .anchor_naming(&first, None, Epoch(0))
                .pem()
                .into(),
            rosters: vec![Signed::new(first)],
            ..Lineage::default()
        })
    }

    pub fn last_roster(&self) -> &Roster {
        &self.0.rosters.last().unwrap().statement
    }

    pub fn change(mut self, to: &[u8], by: &[u8]) -> Self {
        let next = roster(Some(self.last_roster()), &Self::key(self.0.links.len()), to);
        self.0.rosters.push(signed(next, by));
        self
    }

    pub fn recover(self, completeness: Completeness, by: &[u8]) -> Self {
        self.recover_onto(&SEVEN, completeness, false, by)
    }

    pub fn recover_onto(
        self,
        onto: &[u8],
        completeness: Completeness,
        mid_change: bool,
        by: &[u8],
    ) -> Self {
        let key = Self::key(self.0.links.len() + 1);
        self.recover_as(&key, onto, completeness, mid_change, by)
    }

    pub fn recover_as(
        mut self,
        key: &ServiceKey,
        onto: &[u8],
        completeness: Completeness,
        mid_change: bool,
        by: &[u8],
    ) -> Self {
        let parent = self.0.links.len();
        let epoch = Epoch(parent as u64 + 1);
        let claims = Endorsement {
            ledger: LEDGER,
            epoch,
            previous: Self::key(parent).public(),
            first: Seqno(parent as u64 * 10 + 1),
            last: Seqno(epoch.0 * 10),
            root: Hash([parent as u8; 32]),
            previous_link: self.0.links.last().map(Link::hash),
            completeness,
            operators_replaced: false,
        };
        let (link, next) = (
            Link::sign(&claims, key),
            roster(Some(self.last_roster()), key, onto),
        );
        self.0.certificate = key.anchor_naming(&next, None, epoch).pem().into();
        let succession = Succession {
            parent: claims.previous.fingerprint(),
            roster: self.last_roster().hash(),
            mid_change,
            ballot: (1, u64::MAX),
            certificate: self.0.certificate.clone(),
            link: link.clone(),
        };
        self.0.links.push(link);
        self.0.rosters.push(Signed::new(next));
        self.0.successions.push(signed(succession, by));
        self
    }

    pub fn edit(mut self, edit: impl FnOnce(&mut Lineage)) -> Self {
        edit(&mut self.0);
        self
    }
}

/// Checks that the file at `path` holds `cases`, one a line. `KEDGE_WRITE_GOLDEN=1` writes it again.
pub fn check_golden<T: Debug + PartialEq + Serialize + DeserializeOwned>(path: &str, cases: &[T]) {
    if std::env::var_os("KEDGE_WRITE_GOLDEN").is_some() {
        let line = |case| serde_json::to_string(case).unwrap() + "\n";
        std::fs::write(path, cases.iter().map(line).collect::<String>()).unwrap();
    }
    let golden = std::fs::read_to_string(path).unwrap();
    let read = |line| serde_json::from_str::<T>(line).unwrap();
    assert_eq!(Vec::from_iter(golden.lines().map(read)), cases);
}

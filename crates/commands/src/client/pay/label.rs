//! The rejected payment that says whose the next request on the shared channel is.
//!
//! The ledger knows a request by its rows alone. Monday's file is cut short after its standing
//! orders; Tuesday's begins with the same, takes them for its own, and calls them settled. Or two
//! desks each pay the rent once more, under one number, and the service takes the two for one.
//!
//! So such a request follows a *label*, which names its rows, its file, its place there and its
//! run. Whoever else would send those rows next finds the label, and takes that number for a label
//! of its own. Every release must write and read labels alike.

use kedge_books::RecordedPayment;
use kedge_client::Payment;
use kedge_trust::Hash;

use super::search::compared;

/// A run's number has 16 digits, and is below 2^53, which every JSON parser reads exactly.
const FIRST_RUN: u64 = 1_000_000_000_000_000;
const LAST_RUN: u64 = 9_000_000_000_000_000;
/// A prime. With `--again`, a number that is mistyped, or another file's, would begin a new run.
const CHECK: u64 = 1_000_003;

/// The labels of one file, however it was saved.
pub struct Labels {
    file: String,
    check: u64,
    /// For each request. Equal requests have one, whatever their files.
    pub references: Vec<String>,
}

/// A label of rows that this file has.
#[derive(Clone, Copy)]
pub struct Label {
    /// One of the file's requests that has those rows.
    pub rows: usize,
    /// Which of its requests follows, unless the label is another file's.
    pub part: Option<usize>,
    pub run: u64,
}

impl Labels {
    pub fn new(requests: &[&[Payment]]) -> Self {
        let hash = |rows: &&[Payment]| hash_of(rows.iter().cloned().map(compared));
        let hashes = Vec::from_iter(requests.iter().map(hash));
        let file = Hash::sha256(hashes.concat().as_bytes()).0;
        Self {
            file: hex::encode(&file[..16]),
            check: u64::from(u32::from_le_bytes([file[0], file[1], file[2], file[3]])) % CHECK,
            references: hashes.iter().map(|hash| reference(hash)).collect(),
        }
    }

    pub fn new_run(&self) -> u64 {
        rand::random_range(FIRST_RUN / CHECK + 1..LAST_RUN / CHECK) * CHECK + self.check
    }

    pub fn is_run(&self, number: u64) -> bool {
        (FIRST_RUN..LAST_RUN).contains(&number) && number % CHECK == self.check
    }

    /// It pays an account from itself, so it is always rejected.
    pub fn write(&self, run: u64, part: usize) -> Payment {
        let account = format!("{}{part}", self.prefix());
        Payment {
            from: account.clone(),
            to: account,
            amount: run,
            currency: "XXX".into(),
            reference: self.references[part].clone(),
        }
    }

    pub fn read(&self, sent: &RecordedPayment) -> Option<Label> {
        (sent.from == sent.to).then_some(())?;
        let rows = (self.references.iter()).position(|it| *it == sent.reference)?;
        let part = sent.from.strip_prefix(&self.prefix());
        Some(Label {
            rows,
            part: part.and_then(|part| part.parse().ok()),
            run: sent.amount,
        })
    }

    fn prefix(&self) -> String {
        format!("kedge pay {} ", self.file)
    }
}

/// The run of any file, if `label` is that of a request with just these rows.
pub fn run_of(label: &Payment, rows: Vec<Payment>) -> Option<u64> {
    let own = reference(&hash_of(rows.into_iter().map(compared)));
    (label.from == label.to && label.reference == own).then_some(label.amount)
}

fn reference(hash: &str) -> String {
    format!("not a payment: labels the next request ({hash})")
}

/// In hex.
pub fn hash_of(payments: impl Iterator<Item = Payment>) -> String {
    let fields = payments.map(|it| (it.from, it.to, it.amount, it.currency, it.reference));
    let text = serde_json::to_vec(&Vec::from_iter(fields)).expect("payments are plain data");
    hex::encode(&Hash::sha256(&text).0[..16])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A release that wrote another would not know the files of the one before.
    #[test]
    fn a_label_never_changes() {
        let row = Payment {
            from: "A".into(),
            to: "B".into(),
            amount: 1,
            currency: "EUR".into(),
            reference: " rent ".into(),
        };
        let labels = Labels::new(&[&[row]]);
        let label = labels.write(7, 0);
        assert_eq!(label.from, "kedge pay 83def757e7cee4a8148c9a76895b975a 0");
        assert_eq!(
            label.reference,
            "not a payment: labels the next request (4ed4befa74f7c0077c42c423f88a8c0d)"
        );
        assert!(labels.is_run(2_000_006_000_857_722));
        assert!(labels.is_run(labels.new_run()) && !labels.is_run(labels.new_run() + 1));
    }
}

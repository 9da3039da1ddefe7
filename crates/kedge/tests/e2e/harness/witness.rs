//! A bank that remembers every acknowledgement, and later holds the ledger to them.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::{Value, json};

use super::{Caller, Cluster, Reply, eventually};

const ACCOUNTS: u64 = 8;
const LOAD_CHANNELS: u64 = 3;
/// After this long a request goes to another replica, since this one may be paused.
const ATTEMPT: Duration = Duration::from_secs(3);

pub struct Witness {
    folder: PathBuf,
    urls: Mutex<Vec<String>>,
    serial: AtomicU64,
    /// Set when a test fails under load, whose service may then never answer again.
    has_failed: AtomicBool,
    /// Each payment as it was sent, with its result, by seqno.
    acknowledged: Mutex<BTreeMap<u64, Value>>,
}

/// Calls the service until it gives a definite answer, moving on from a replica that does not.
struct Line<'a> {
    witness: &'a Witness,
    credentials: &'a str,
    caller: Caller,
    turn: usize,
}

impl Witness {
    /// Opens a few accounts of `bank01` on the cluster.
    pub fn of(cluster: &Cluster) -> Self {
        let urls = cluster.replicas().into_iter().map(|node| node.url);
        Self::at(cluster.dir(), urls.collect())
    }

    /// The same for any service, given the folder that `kedge init` made.
    pub fn at(folder: &Path, urls: Vec<String>) -> Self {
        let witness = Self {
            folder: folder.into(),
            urls: urls.into(),
            serial: AtomicU64::new(0),
            has_failed: AtomicBool::new(false),
            acknowledged: Mutex::default(),
        };
        let account = |n| json!({"id": account(n), "bank": "bank01", "currency": "EUR", "credit_limit": 5000});
        let accounts: Vec<_> = (0..ACCOUNTS).map(account).collect();
        witness.operate("/v1/accounts", &json!({ "accounts": accounts }));
        witness
    }

    pub fn move_to(&self, urls: Vec<String>) {
        *self.urls.lock() = urls;
    }

    /// Makes one of the operator's writes.
    pub fn operate(&self, path: &str, body: &Value) -> Value {
        self.line("operator").call(path, Some(body)).json()
    }

    /// Waits until the ledger has `count` changes of that `kind`. The service records its own late.
    pub fn until_recorded(&self, kind: &str, count: usize) {
        eventually(&format!("the ledger records {kind}"), || {
            let page = self.read("/v1/transactions?limit=1000").json();
            let listed = page["transactions"].as_array()?.iter();
            (listed.filter(|it| it["change"][kind].is_object()).count() >= count).then_some(())
        });
    }

    /// Reads as the operator.
    pub fn read(&self, path: &str) -> Reply {
        self.line("operator").call(path, None)
    }

    /// A first request on a new channel. Its payments are unlike any others; some will be rejected.
    pub fn request(&self, payments: u64) -> Value {
        self.request_on(
            &format!("channel-{}", self.serial.fetch_add(1, Relaxed)),
            1,
            payments,
        )
    }

    /// Has `payments` acknowledged, and gives the last seqno.
    pub fn pay(&self, payments: u64) -> u64 {
        let results = self.send(&self.request(payments));
        results.last().unwrap()["seqno"].as_u64().unwrap()
    }

    /// Has the request acknowledged, and gives its results.
    pub fn send(&self, request: &Value) -> Vec<Value> {
        self.note(
            request,
            &self
                .line("banks/bank01")
                .call("/v1/payments", Some(request)),
        )
    }

    /// Runs `trouble` while payments flow. The service must be able to open when it ends.
    pub fn under_load<T>(&self, trouble: impl FnOnce() -> T) -> T {
        struct End<'a>(&'a AtomicBool, &'a Witness);
        impl Drop for End<'_> {
            fn drop(&mut self) {
                self.0.store(true, Relaxed);
                self.1.has_failed.store(std::thread::panicking(), Relaxed);
            }
        }
        let over = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let _end = End(&over, self);
            for _ in 0..LOAD_CHANNELS {
                scope.spawn(|| self.keep_paying(&over));
            }
            self.wait_for_more();
            trouble()
        })
    }

    /// Under load: waits until one more payment has been acknowledged.
    pub fn wait_for_more(&self) {
        let before = self.count();
        eventually("payments flow", || (self.count() > before).then_some(()));
    }

    pub fn count(&self) -> usize {
        self.acknowledged.lock().len()
    }

    /// Forgets what the operator has accepted to lose.
    pub fn forget_after(&self, seqno: u64) {
        self.acknowledged.lock().split_off(&(seqno + 1));
    }

    /// Checks the quiet ledger: it has no gap, every acknowledged payment is in its place, none
    /// is there twice, and the balances are what its payments leave. Gives the transactions.
    pub fn check(&self) -> Vec<Value> {
        let ledger = self.ledger();
        for (seqno, transaction) in (1..).zip(&ledger) {
            assert_eq!(transaction["seqno"], seqno);
        }
        assert!(self.count() > 0, "there is nothing to check");
        for (&seqno, sent) in self.acknowledged.lock().iter() {
            let found = ledger.get(seqno as usize - 1);
            let found = found.unwrap_or_else(|| panic!("the ledger ends before {sent}"));
            for (field, value) in sent.as_object().unwrap() {
                assert_eq!(&found[field], value, "{found} should be {sent}");
            }
        }
        let payments = || ledger.iter().filter(|found| found["kind"] == "payment");
        let references: HashSet<_> = payments().map(|paid| &paid["reference"]).collect();
        assert_eq!(
            references.len(),
            payments().count(),
            "a payment was made twice"
        );
        for id in (0..ACCOUNTS).map(account) {
            let total = |side: &str| -> i64 {
                let moved =
                    payments().filter(|paid| paid["status"] == "settled" && paid[side] == *id);
                moved.map(|paid| paid["amount"].as_i64().unwrap()).sum()
            };
            let held = self.read(&format!("/v1/accounts/{id}")).json();
            assert_eq!(held["balance"], total("to") - total("from"), "{held}");
        }
        ledger
    }

    fn ledger(&self) -> Vec<Value> {
        let (mut line, mut ledger, mut from) = (self.line("operator"), Vec::new(), Some(1));
        while let Some(seqno) = from {
            let mut page = line
                .call(&format!("/v1/transactions?from={seqno}&limit=10000"), None)
                .json();
            ledger.append(page["transactions"].as_array_mut().unwrap());
            from = page["next"].as_u64();
        }
        ledger
    }

    fn keep_paying(&self, over: &AtomicBool) {
        let channel = format!("load-{}", self.serial.fetch_add(1, Relaxed));
        let mut line = self.line("banks/bank01");
        for sequence in (1..).take_while(|_| !over.load(Relaxed)) {
            let request = self.request_on(&channel, sequence, 1 + sequence % 5);
            self.note(&request, &line.call("/v1/payments", Some(&request)));
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn request_on(&self, channel: &str, sequence: u64, payments: u64) -> Value {
        let first = self.serial.fetch_add(payments, Relaxed);
        let payment = |n: u64| {
            json!({"from": account(n), "to": account(n / 3 + 1), "amount": 1 + n * 37 % 2000,
                   "currency": "EUR", "reference": format!("invoice {n}")})
        };
        let payments: Vec<_> = (first..first + payments).map(payment).collect();
        json!({"channel": channel, "sequence": sequence, "payments": payments})
    }

    fn note(&self, request: &Value, reply: &Reply) -> Vec<Value> {
        let results = reply.json()["results"].as_array().unwrap().clone();
        let payments = request["payments"].as_array().unwrap();
        assert_eq!(results.len(), payments.len());
        for (mut sent, result) in payments.iter().cloned().zip(&results) {
            sent["status"] = result["status"].clone();
            let seqno = result["seqno"].as_u64().unwrap();
            let earlier = self.acknowledged.lock().insert(seqno, sent.clone());
            assert!(
                earlier.is_none_or(|earlier| earlier == sent),
                "seqno {seqno} was given twice"
            );
        }
        results
    }

    fn line<'a>(&'a self, credentials: &'a str) -> Line<'a> {
        let turn = self.serial.fetch_add(1, Relaxed) as usize;
        Line {
            witness: self,
            credentials,
            caller: self.caller(credentials),
            turn,
        }
    }

    fn caller(&self, credentials: &str) -> Caller {
        Caller::new(
            &self.folder.join("service.pem"),
            &self.folder.join(credentials),
        )
    }
}

impl Line<'_> {
    fn call(&mut self, path: &str, body: Option<&Value>) -> Reply {
        eventually(path, || {
            if self.witness.has_failed.load(Relaxed) {
                std::panic::resume_unwind(Box::new("the test has failed"));
            }
            let urls = self.witness.urls.lock().clone();
            let url = &urls[self.turn % urls.len()];
            let reply = match body {
                Some(body) => self.caller.post_within(ATTEMPT, url, path, body),
                None => self.caller.get(url, path),
            };
            match reply {
                Ok(reply) if reply.status == 200 => return Some(reply),
                Ok(reply) => assert!(matches!(reply.status, 503 | 504), "{url}{path}: {reply:?}"),
                // The certificate may have changed.
                Err(_) => self.caller = self.witness.caller(self.credentials),
            }
            self.turn += 1;
            None
        })
    }
}

fn account(number: u64) -> String {
    format!("account-{}", number % ACCOUNTS)
}

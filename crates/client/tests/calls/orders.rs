//! What the client signs, and when.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::ThreadId;

use futures::future::try_join_all;
use kedge_client::{Client, Error, Settings};
use kedge_protocol::Refusal;
use kedge_trust::{Anchor, Code, Epoch, Hash, LedgerId, Order, Scope, ServiceKey};
use parking_lot::{Condvar, Mutex};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::sign::{Signer, SigningKey};
use rustls::{SignatureAlgorithm, SignatureScheme};

use crate::stage::{Stage, payments, until};

const TOLD: Scope = Scope {
    ledger: LedgerId([2; 16]),
    import: Some(Hash([3; 32])),
    is_drill: false,
};

async fn stage() -> Stage {
    let stage = Stage::new(1).await;
    stage.nodes[0].script.lock().scope = Some(TOLD);
    stage
}

fn orders(stage: &Stage) -> Vec<Option<Order>> {
    stage.nodes[0].script.lock().orders.clone()
}

fn scopes(stage: &Stage) -> Vec<Scope> {
    Vec::from_iter(orders(stage).iter().map(|it| it.unwrap().scope))
}

/// A key that blocks while it is held, as hardware does while it works.
#[derive(Debug)]
struct Hardware {
    key: Arc<dyn SigningKey>,
    /// The one thread of the test's runtime.
    runtime: ThreadId,
    is_held: Mutex<bool>,
    released: Condvar,
    is_at_work: AtomicBool,
    is_broken: AtomicBool,
}

#[derive(Debug)]
struct InHardware(Arc<Hardware>);

impl Hardware {
    fn of(stage: &Stage, bank: &str) -> (Arc<Self>, Client) {
        let settings = stage.settings(bank);
        let der = PrivateKeyDer::from_pem_file(&settings.key).unwrap();
        std::fs::remove_file(&settings.key).unwrap();
        let hardware = Arc::new(Self {
            key: rustls::crypto::aws_lc_rs::sign::any_supported_type(&der).unwrap(),
            runtime: std::thread::current().id(),
            is_held: false.into(),
            released: Condvar::new(),
            is_at_work: false.into(),
            is_broken: false.into(),
        });
        let settings = Settings {
            hardware_key: Some(Arc::new(InHardware(hardware.clone()))),
            ..settings
        };
        (hardware, Client::new(settings).unwrap())
    }

    fn hold(&self, is_held: bool) {
        self.is_at_work.store(false, Relaxed);
        *self.is_held.lock() = is_held;
        self.released.notify_all();
    }

    async fn until_at_work(&self) {
        until(|| self.is_at_work.load(Relaxed)).await;
    }
}

impl SigningKey for InHardware {
    fn choose_scheme(&self, _: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        Some(Box::new(Self(self.0.clone())))
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ECDSA
    }
}

impl Signer for InHardware {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        let Self(hardware) = self;
        assert_ne!(std::thread::current().id(), hardware.runtime);
        hardware.is_at_work.store(true, Relaxed);
        (hardware.released).wait_while(&mut hardware.is_held.lock(), |is_held| *is_held);
        if hardware.is_broken.load(Relaxed) {
            return Err(rustls::Error::General("it is unplugged".into()));
        }
        (hardware.key.choose_scheme(&[self.scheme()]).unwrap()).sign(message)
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ECDSA_NISTP256_SHA256
    }
}

#[tokio::test]
async fn one_order_serves_every_attempt_at_a_request() {
    let stage = stage().await;
    let bank = stage.connected(stage.bank("a")).await;
    stage.nodes[0].script.lock().refusals =
        [Refusal::no_leader(), Refusal::outcome_unknown()].into();
    bank.pay("gw", 1, &payments(2, 0)).await.unwrap();
    let sent = orders(&stage);
    assert_eq!((sent[0].unwrap().items, &sent[..]), (3, &[sent[0]; 3][..]));
}

#[tokio::test]
async fn a_client_that_has_not_been_told_its_bank_learns_it_from_a_refusal() {
    let stage = stage().await;
    let required = Refusal::new(Code::SignatureRequired, "sign it");
    stage.nodes[0].script.lock().refusals = [required].into();
    let paid = stage.bank("a").pay("gw", 1, &payments(1, 0)).await;
    paid.unwrap();
    assert!(matches!(orders(&stage)[..], [None, Some(_)]));
}

#[tokio::test]
async fn no_refusal_of_an_order_ends_the_doubt_about_an_earlier_attempt() {
    let stage = stage().await;
    let bank = stage.connected(stage.bank("a")).await;
    let codes = [
        Code::SignatureRequired,
        Code::OrderInvalid,
        Code::OrderElsewhere,
        Code::OrderUntimely,
    ];
    for code in codes {
        let refusal = || Refusal::new(code, "no");
        stage.nodes[0].script.lock().refusals =
            [refusal(), Refusal::outcome_unknown(), refusal()].into();
        for expected in [code, Code::OutcomeUnknown] {
            let error = bank.pay_new("gw", 1, &payments(1, 0)).await.unwrap_err();
            assert_eq!(error.code(), expected);
        }
    }
}

#[tokio::test]
async fn a_replica_cannot_have_an_order_signed_for_another_copy_of_the_ledger() {
    let stage = stage().await;
    let anchor = Anchor::from_pem(&std::fs::read(stage.file("service.pem")).unwrap()).unwrap();
    let bank = stage.connected(stage.bank("a")).await;
    bank.pay("gw", 1, &payments(1, 0)).await.unwrap();
    assert_eq!(scopes(&stage), [anchor.scope().unwrap()]);
}

#[tokio::test]
async fn under_a_certificate_from_before_orders_the_first_word_on_the_scope_is_kept() {
    let (stage, identity) = (stage().await, ServiceKey::generate());
    stage.issue(&identity);
    stage.hand_out(&identity.certificate(TOLD.ledger, Epoch(4)));
    let bank = stage.connected(stage.bank("a")).await;
    bank.pay("gw", 1, &payments(1, 0)).await.unwrap();
    let import = None;
    stage.nodes[0].script.lock().scope = Some(Scope { import, ..TOLD });
    stage.nodes[0].script.lock().refusals = [Refusal::new(Code::OrderElsewhere, "no")].into();
    bank.pay("gw", 2, &payments(1, 0)).await.unwrap();
    assert_eq!(scopes(&stage), [TOLD; 3]);
}

#[tokio::test]
async fn all_that_falls_due_while_hardware_signs_goes_into_one_order() {
    let stage = stage().await;
    let (hardware, bank) = Hardware::of(&stage, "a");
    stage.nodes[0].script.lock().is_plain = true;
    let batcher = bank.batcher("b").await.unwrap();
    let pay = || {
        let batcher = batcher.clone();
        tokio::spawn(async move { batcher.pay(payments(1, 0).remove(0)).await.unwrap() })
    };
    hardware.hold(true);
    let mut paid = vec![pay()];
    hardware.until_at_work().await;
    for _ in 0..10 {
        paid.push(pay());
        tokio::time::sleep(std::time::Duration::from_millis(3)).await;
    }
    hardware.hold(false);
    try_join_all(paid).await.unwrap();
    let mut items = Vec::from_iter(orders(&stage).iter().map(|it| it.unwrap().items));
    items.sort_unstable();
    // Each has its turn on the channel too.
    assert_eq!(items, [2, 11]);
}

#[tokio::test]
async fn a_key_that_fails_sends_nothing_unsigned() {
    let stage = stage().await;
    let (hardware, bank) = Hardware::of(&stage, "a");
    let bank = stage.connected(bank).await;
    hardware.is_broken.store(true, Relaxed);
    let error = bank.pay_new("gw", 1, &payments(1, 0)).await.unwrap_err();
    assert!(matches!(&error, Error::Unavailable { last } if last.contains("unplugged")));
    assert_eq!(orders(&stage), []);
}

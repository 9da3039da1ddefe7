//! A caller whose batcher has gone does what the error says, and pays once.

use std::task::{Context, Poll, Waker};

use kedge_client::wire::{MAX_PAGE, SearchRequest};
use kedge_client::{Client, Error, Payment, Settings, new_id};
use kedge_trust::Code;
use tokio::runtime::{Builder, Runtime};

use super::{Service, account};

const CHANNELS: usize = 16;

fn client(service: &Service) -> Client {
    let files = ["service.pem", "banks/bank01.pem", "banks/bank01.key"];
    let [identity, certificate, key] = files.map(|name| service.cluster.dir().join(name));
    Client::new(Settings::new([&service.url], identity, certificate, key)).unwrap()
}

/// Ends the batcher's runtime before it has sent the payment, or once that `is_made`. Says whether
/// that came before the answer.
fn is_abandoned(service: &Service, payment: &Payment, is_made: bool) -> bool {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let batcher = runtime.block_on(async { client(service).batcher("gw").await.unwrap() });
    let (before, mut paying) = (service.balance("b"), Box::pin(batcher.pay(payment.clone())));
    let mut poll = || (paying.as_mut()).poll(&mut Context::from_waker(Waker::noop()));
    assert!(poll().is_pending());
    while is_made && service.balance("b") == before {
        runtime.block_on(tokio::task::yield_now());
    }
    drop(runtime);
    match poll() {
        Poll::Ready(Ok(_)) => false,
        Poll::Ready(Err(error)) if matches!(*error, Error::Abandoned) => true,
        other => panic!("{other:?}"),
    }
}

async fn do_as_advised(bank: Client, payment: Payment) {
    if payment.id.is_none() {
        let rejected = [Payment {
            to: "nobody".into(),
            ..payment.clone()
        }];
        for lane in 0..CHANNELS {
            let mut channel = bank.channel(&format!("gw-{lane}")).await.unwrap();
            if let Err(error) = channel.pay(&rejected).await {
                assert_eq!(error.code(), Code::SequenceConflict);
            }
        }
        let mut which = SearchRequest {
            payments: vec![payment.clone()],
            limit: Some(MAX_PAGE),
            ..SearchRequest::default()
        };
        loop {
            let found = bank.search(&which).await.unwrap();
            match found.transactions.is_empty() {
                false => return,
                true if found.is_last => break,
                true => which.cursor = Some(found.cursor),
            }
        }
    }
    let batcher = bank.batcher("gw").await.unwrap();
    batcher.pay(payment).await.unwrap();
}

#[test]
fn an_abandoned_payment_is_made_once() {
    let service = Service::up("");
    service.open(&[account("rich", "bank01", "EUR", 1_000_000)]);
    let mut due = 0;
    for (has_id, is_made) in [(true, false), (true, true), (false, false), (false, true)] {
        let payment = loop {
            due += 1;
            let payment = Payment {
                id: has_id.then(new_id),
                from: "rich".into(),
                to: "b".into(),
                amount: 1,
                currency: "EUR".into(),
                reference: format!("invoice {due}"),
                ..Payment::default()
            };
            if is_abandoned(&service, &payment, is_made) {
                break payment;
            }
        };
        let advised = async { do_as_advised(client(&service), payment).await };
        Runtime::new().unwrap().block_on(advised);
        assert_eq!(service.balance("b"), due, "{has_id} {is_made}");
    }
}

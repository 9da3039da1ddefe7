//! Holds and groups through the Rust client.

use kedge_books::Reason;
use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_client::{Attachment, Client, Decision, Hold, Payment, Settings, new_id};

use super::{Service, account};

/// With their attachments, more than one reply to a look-up holds.
const HOLDS: usize = 1100;

#[test]
fn a_group_of_holds_is_confirmed_whole_or_not_at_all() {
    let service = Service::up("");
    service.open(&[account("rich", "bank01", "EUR", HOLDS as i64)]);
    let file = |name: &str| service.cluster.dir().join(name);
    let client = |bank| {
        let [pem, key] = ["pem", "key"].map(|ending| file(&format!("banks/{bank}.{ending}")));
        Client::new(Settings::new([&service.url], file("service.pem"), pem, key)).unwrap()
    };
    let hold = Payment {
        from: "rich".into(),
        to: "b".into(),
        amount: 1,
        currency: "EUR".into(),
        hold: Some(Hold {
            ms: 3_600_000,
            decider: None,
        }),
        attachment: Some(Attachment(vec![7; 8192])),
        ..Payment::default()
    };
    let are = |results: Vec<PaymentResult>, status| results.iter().all(|it| it.status == status);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (payer, payee) = (client("bank01"), client("bank02"));
        let too_many = payer
            .pay_atomically(&mut vec![hold.clone(); HOLDS + 1])
            .await;
        assert!(are(too_many.unwrap(), PaymentStatus::Rejected));
        let mut holds = vec![hold; HOLDS];
        assert!(are(
            payer.pay_atomically(&mut holds).await.unwrap(),
            PaymentStatus::Held
        ));

        let ids = Vec::from_iter(holds.iter().filter_map(|it| it.id).chain([new_id()]));
        let decisions = Vec::from_iter(ids.iter().map(|&id| Decision {
            bank: "bank01".into(),
            id,
            confirm: true,
            was_settled: false,
        }));
        let with_a_stranger = payee.decide_atomically(&decisions).await.unwrap();
        assert_eq!(with_a_stranger[0].reason, Some(Reason::GroupFailed));
        assert_eq!(
            payer.account("rich").await.unwrap().held,
            Some(HOLDS as u64)
        );
        let confirmed = payee.decide_atomically(&decisions[..HOLDS]).await;
        assert!(are(confirmed.unwrap(), PaymentStatus::Settled));

        let found = payer.payments(&ids).await.unwrap();
        let found = found
            .iter()
            .map(|it| Some(it.as_ref()?.payment()?.payment()));
        assert!(found.eq(holds.into_iter().map(Some).chain([None])));
    });
}

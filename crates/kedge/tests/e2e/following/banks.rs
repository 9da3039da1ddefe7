//! The Rust client, the everyday commands and `kedge follow`.

use std::fs;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kedge_client::{Client, Payment, Settings};

use super::{Bank, Own, identity_in, move_every_replica, paid, recover, up, urls};
use crate::harness::{Backup, Node, eventually, kedge};

#[test]
fn payments_in_flight_across_recoveries_and_a_move_are_each_made_once() {
    let (cluster, witness) = up("--replicas 3");
    let (bank, dark) = (
        Bank::of(&cluster, "bank"),
        TcpListener::bind("127.0.0.1:0").unwrap(),
    );
    let given = [
        format!("https://{}", dark.local_addr().unwrap()),
        cluster.replicas()[0].url.clone(),
    ];
    let [certificate, key] = ["pem", "key"].map(|end| bank.keys.with_extension(end));
    let client = Client::new(Settings::new(given, &bank.identity, certificate, key)).unwrap();
    let (runtime, stop) = (
        tokio::runtime::Runtime::new().unwrap(),
        Arc::new(AtomicBool::new(false)),
    );
    let payer = |number| {
        let (mut channel, stop) = (
            client.channel_after(&format!("gw{number}"), 0),
            stop.clone(),
        );
        let [from, to, currency, reference] = ["payer", "payee", "EUR", ""].map(String::from);
        let payment = [Payment {
            from,
            to,
            amount: 1,
            currency,
            reference,
            ..Default::default()
        }];
        runtime.spawn(async move {
            while !stop.load(Relaxed) {
                channel.pay(&payment).await.unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            }
            channel.sequence()
        })
    };
    let payers = Vec::from_iter((0..8).map(payer));
    let pays_again = || {
        let before = paid(&witness);
        eventually("the bank pays again", || {
            (paid(&witness) > before + 20).then_some(())
        });
        assert_eq!(bank.holds(), identity_in(&cluster.identity()));
    };
    pays_again();
    cluster.crash();
    cluster.command("recover").ok();
    pays_again();
    move_every_replica(&cluster, &witness)
        .iter()
        .for_each(Node::kill);
    pays_again();
    stop.store(true, Relaxed);
    let sent = payers
        .into_iter()
        .map(|payer| runtime.block_on(payer).unwrap());
    assert_eq!(sent.sum::<u64>(), paid(&witness));
}

#[test]
fn the_follow_command_keeps_both_files_current_and_a_stranger_stops_nobody() {
    let (cluster, witness) = up("--replicas 3");
    let (bank, unwritable) = (Bank::of(&cluster, "bank"), Bank::of(&cluster, "unwritable"));
    fs::create_dir(unwritable.identity.with_extension("pem.state")).unwrap();
    let first = bank.holds();
    let stranger = cluster.dir().join("stranger");
    let other = |words: &str| kedge("cluster").words(words).with("--dir", &stranger);
    other("up --replicas 1 --banks 0").ok();
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        let listing: serde_json::Value =
            serde_json::from_slice(&fs::read(stranger.join("cluster.json")).unwrap()).unwrap();
        let foreign = listing["nodes"][0]["url"].as_str().unwrap();
        kedge("bank add bank01")
            .with("--dir", &stranger)
            .arg(bank.keys.with_extension("pem"))
            .ok();
        let refusal = cluster.while_keepers_are_paused(|| bank.follow("--once", foreign).refused());
        assert_eq!(refusal.code, "succession_invalid");

        let given = format!("{foreign},{}", cluster.replicas()[0].url);
        let mut following = Own(bank.follow("", &given).spawn());
        let is_current = |replicas: &[Node]| {
            eventually("both files are current", || {
                let listed = fs::read_to_string(bank.urls_file()).ok()?;
                (listed == urls(replicas).replace(',', "\n") + "\n"
                    && bank.holds() == identity_in(&cluster.identity()))
                .then_some(())
            })
        };
        is_current(&cluster.replicas());
        recover(&cluster, "");
        is_current(&cluster.replicas());
        unwritable.pay(&given).ok();
        assert_eq!(unwritable.holds(), first);
        move_every_replica(&cluster, &witness);
        is_current(&cluster.replicas()[3..]);
        assert!(following.0.try_wait().unwrap().is_none());
    }));
    other("down").ok();
    outcome.unwrap();
}

#[test]
fn a_possible_loss_waits_for_a_person_however_many_sound_recoveries_come_after_it() {
    let (cluster, witness) = up("--replicas 3");
    let (bank, by_hand, all) = (
        Bank::of(&cluster, "bank"),
        Bank::of(&cluster, "by hand"),
        urls(&cluster.replicas()),
    );
    bank.follow("--once", &all).ok();
    by_hand.pay(&all).ok();
    let files = || [bank.identity.clone(), bank.urls_file()].map(|path| fs::read(path).unwrap());
    let (before, first) = (files(), bank.holds());
    let stops = |code: &str| {
        let newest = identity_in(&cluster.identity()).to_string();
        for command in [
            bank.follow("--once", &all),
            bank.follow("", &all),
            bank.pay(&all),
        ] {
            let refusal = command.refused();
            assert!(
                refusal.code == code && refusal.message.contains(&newest),
                "{refusal:?}"
            );
        }
        assert_eq!((files(), paid(&witness)), (before.clone(), 1));
    };
    cluster.leave_a_bare_majority_of_keepers();
    recover(&cluster, "--disks-intact");
    stops("disks_attested");
    cluster.command(&cluster.lose_all_but_one()).ok();
    stops("loss_accepted");
    recover(&cluster, "");
    stops("loss_accepted");

    let wrong = bank
        .follow(&format!("--once --accept {first}"), &all)
        .refused();
    assert_eq!((wrong.code.as_str(), files()), ("loss_accepted", before));
    bank.follow(
        &format!("--once --accept {}", identity_in(&cluster.identity())),
        &all,
    )
    .ok();
    fs::copy(cluster.identity(), &by_hand.identity).unwrap();
    recover(&cluster, "");
    bank.pay(&all).ok();
    assert_eq!(by_hand.pay(&all).refused().code, "loss_accepted");
    assert_eq!(paid(&witness), 2);
}

#[test]
fn with_every_disk_and_keeper_rolled_back_a_bank_that_saw_a_later_payment_sends_no_other() {
    let (cluster, witness) = up("--replicas 7");
    let (bank, earlier, all) = (
        Bank::of(&cluster, "bank"),
        Bank::of(&cluster, "earlier"),
        urls(&cluster.replicas()),
    );
    earlier.pay(&all).ok();
    cluster.settle();
    cluster.crash();
    let images = Vec::from_iter(cluster.replicas().iter().map(|node| Backup::of(&node.data)));
    let put_keepers_back = cluster.image_keepers();
    cluster.command("up").ok();
    bank.pay(&all).ok();
    cluster.crash();
    (images.iter().zip(cluster.replicas())).for_each(|(image, node)| image.restore(&node.data));
    put_keepers_back();
    cluster.command("up").ok();

    let held = bank.holds();
    let stops = || {
        let before = paid(&witness);
        assert_eq!(bank.pay(&all).refused().code, "history_diverged");
        assert_eq!(
            bank.follow("--once", &all).refused().code,
            "history_diverged"
        );
        assert_eq!((paid(&witness), bank.holds()), (before, held));
    };
    stops();
    // The ledger grows past the lost seqno, and then a recovery says that it lost nothing.
    witness.pay(120);
    earlier.pay(&all).ok();
    stops();
    let report = recover(&cluster, "");
    assert_eq!(report["followed"], true, "{report}");
    earlier.pay(&all).ok();
    stops();
    bank.follow(&format!("--once --accept {}", earlier.holds()), &all)
        .ok();
    bank.pay(&all).ok();
}

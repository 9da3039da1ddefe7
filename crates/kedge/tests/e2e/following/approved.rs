//! After an approved loss, exactly the clients that were told of something lost stop, and those
//! that cannot tell.

use std::fs;

use kedge_client::wire::PageParameters;
use kedge_client::{BanksFollow, Client, Error, Payment, Settings};
use kedge_trust::{Code, Fingerprint, Seqno};
use rustix::process::Signal;
use serde_json::Value;

use super::{Bank, Own, identity_in, paid, up, urls};
use crate::harness::{Backup, Cluster, Node, Witness, eventually};

fn approving() -> (Cluster, Witness, String) {
    let flags = "--replicas 3 --operators 3 --operators-needed 2 --banks-follow approved";
    let (cluster, witness) = up(flags);
    let all = urls(&cluster.replicas());
    (cluster, witness, all)
}

/// Loses every disk but a backup from before `pay`, and recovers with two approvals.
fn lose(cluster: &Cluster, pay: impl FnOnce()) {
    let replicas = cluster.replicas();
    cluster.settle_signed();
    replicas[0].kill();
    let backup = Backup::of(&replicas[0].data);
    cluster.start(&replicas[..1]);
    pay();
    cluster.crash();
    replicas.iter().for_each(Node::empty_disk);
    cluster.lose_keepers();
    backup.restore(&replicas[0].data);
    let last = replicas[0].offline("rehearse", &cluster.identity()).ok()["seqno"].take();
    cluster.carry_out(|| {
        cluster.command(&format!(
            "recover --without-keepers --accept-loss-after {last}"
        ))
    });
}

impl Bank {
    fn client(&self, urls: &str, sync_checkpoints: bool) -> Client {
        let settings = self.settings(urls);
        Client::new(Settings {
            sync_checkpoints,
            ..settings
        })
        .unwrap()
    }

    /// Pays as a process that is killed at once, and so stores nothing more.
    fn pay_and_crash(&self, urls: &str, sync_checkpoints: bool) -> Seqno {
        let (client, runtime) = (self.client(urls, sync_checkpoints), runtime());
        let pay = async { client.channel("gw").await?.pay(&one()).await };
        let paid = runtime.block_on(pay).unwrap();
        drop(runtime);
        std::mem::forget(client);
        paid[0].seqno
    }
}

fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Runtime::new().unwrap()
}

fn one() -> [Payment; 1] {
    let [from, to, currency, reference] = ["payer", "payee", "EUR", ""].map(String::from);
    [Payment {
        from,
        to,
        amount: 1,
        currency,
        reference,
        ..Default::default()
    }]
}

#[test]
fn exactly_the_clients_that_were_told_of_a_lost_payment_or_cannot_tell_stop() {
    let (cluster, witness, all) = approving();
    let (bank, runtime) = (|name| Bank::of(&cluster, name), runtime());
    let pay = |client: &Client| runtime.block_on(client.pay_by_id(&mut one()));
    let banks = [
        "idle", "told", "beside", "strict", "closed", "synced", "new",
    ]
    .map(bank);
    let [idle, told, beside, strict, closed, synced, _] = &banks;
    let running = [idle, told, beside, strict].map(|bank| bank.client(&all, false));
    running.iter().for_each(|client| _ = pay(client).unwrap());
    let [following, stopping @ ..] = &running;
    closed.pay(&all).ok();
    strict.pay(&all).words("--follow lossless").ok();
    synced.pay_and_crash(&all, true);
    let kept = paid(&witness);
    let mut lost = Seqno(0);
    lose(&cluster, || {
        lost = pay(&stopping[0]).unwrap()[0].seqno;
        beside.pay_and_crash(&all, false);
    });

    let newest = identity_in(&cluster.identity());
    for client in stopping {
        assert_eq!(pay(client).unwrap_err().code(), Code::LossAccepted);
    }
    let commands_stop = || {
        for bank in &banks {
            let refusal = bank.pay(&all).refused();
            assert_eq!(refusal.code, "loss_accepted", "{:?}", bank.identity);
            assert!(bank.holds() != newest && refusal.message.contains(&newest.to_string()));
        }
    };
    commands_stop();
    pay(following).unwrap();
    commands_stop();
    assert_eq!((paid(&witness), following.identity()), (kept + 1, newest));
    told.follow(&format!("--once --accept {newest}"), &all).ok();
    let gone = told
        .command(&format!("receipt --chain {}", lost.0 + 100), &all)
        .refused();
    assert!(
        gone.code == "not_found" && gone.message.contains("is gone"),
        "{gone:?}"
    );
    told.pay(&all).ok();
    pay(&stopping[0]).unwrap();
    lose(&cluster, || _ = pay(following).unwrap());
    pay(&stopping[0]).unwrap();
    assert_eq!(pay(following).unwrap_err().code(), Code::LossAccepted);
}

#[test]
fn the_follow_command_passes_a_loss_only_with_a_checkpoint_that_was_kept() {
    let (cluster, witness, all) = approving();
    let checkpoint = || {
        let now = witness.read("/v1/checkpoint").json();
        format!("{}:{}", now["seqno"], now["root"].as_str().unwrap())
    };
    let [once, running] = ["once", "running"].map(|name| Bank::of(&cluster, name));
    let (kept, file) = (checkpoint(), cluster.dir().join("checkpoint"));
    fs::write(&file, format!("{kept}\r\n")).unwrap();
    once.pay(&all).ok();
    let mut daemon = Own(running
        .follow("", &all)
        .with("--checkpoint-file", &file)
        .spawn());
    eventually("it has begun", || {
        running.urls_file().exists().then_some(())
    });
    let mut lost = String::new();
    lose(&cluster, || {
        witness.pay(3);
        lost = checkpoint();
        once.follow("--once", &all).ok();
    });

    for flags in [
        "".into(),
        format!("--checkpoint {lost}"),
        "--checkpoint-file missing".into(),
    ] {
        let refusal = once.follow("--once", &all).words(&flags).refused();
        assert_eq!(refusal.code, "loss_accepted", "{flags}");
    }
    let newest = identity_in(&cluster.identity());
    let report = once
        .follow(&format!("--once --checkpoint {kept}"), &all)
        .ok();
    assert_eq!((&report["changed"], once.holds()), (&true.into(), newest));
    eventually("it follows", || (running.holds() == newest).then_some(()));
    assert!(daemon.0.try_wait().unwrap().is_none());
}

#[test]
fn a_reader_goes_on_past_a_loss_only_from_a_place_that_its_client_gave() {
    let (cluster, witness, all) = approving();
    let (client, runtime) = (Bank::of(&cluster, "reader").client(&all, false), runtime());
    let read = |from| runtime.block_on(client.transactions(from, 1));
    let mut channel = client.channel_after("gw", 0);
    let mut from = runtime.block_on(channel.pay(&one())).unwrap()[0]
        .seqno
        .next();
    lose(&cluster, || _ = witness.pay(3));

    let made = [(); 3].map(|()| runtime.block_on(channel.pay(&one())).unwrap()[0].seqno);
    let elsewhere = read(Seqno(made[2].0)).unwrap_err();
    assert_eq!(elsewhere.code(), Code::HistoryLost);
    for seqno in made {
        let page = read(from).unwrap();
        assert_eq!(page.transactions[0].seqno, seqno);
        from = page.next.unwrap_or(seqno.next());
    }
    assert!(read(from).unwrap().transactions.is_empty());

    // A feed's later pages go by cursor, and lead to places too.
    let made = [(); 3].map(|()| runtime.block_on(channel.pay(&one())).unwrap()[0].seqno);
    let mut feed = client.feed(PageParameters {
        from: Some(from),
        limit: Some(1),
        ..PageParameters::default()
    });
    for seqno in made {
        assert_eq!(runtime.block_on(feed.next()).unwrap()[0].seqno, seqno);
    }
    assert!(read(made[2].next()).unwrap().transactions.is_empty());
}

#[test]
fn an_auditors_feed_is_told_of_each_loss_that_it_has_not_reconciled() {
    let (cluster, witness, all) = approving();
    lose(&cluster, || _ = witness.pay(3));
    let mut auditor = Bank::of(&cluster, "auditor");
    let (payer, runtime) = (auditor.client(&all, false), runtime());
    let mut channel = payer.channel_after("gw", 0);
    let [_, from] = [(); 2].map(|()| runtime.block_on(channel.pay(&one())).unwrap()[0].seqno);
    auditor.keys = cluster.dir().join("operator");
    let feed = || {
        auditor.client(&all, false).feed(PageParameters {
            from: Some(from),
            ..PageParameters::default()
        })
    };
    let abandoned = Fingerprint([7; 32]);
    for mut feed in [feed(), feed().reconciled(abandoned)] {
        let lost = runtime.block_on(feed.next()).unwrap_err();
        assert!(lost.lost_after().is_some_and(|it| it < from), "{lost}");
    }
    let page = runtime.block_on(feed().reconciled(auditor.holds()).next());
    assert_eq!(page.unwrap()[0].seqno, from);
}

#[test]
fn an_auditors_feed_goes_on_from_where_its_last_page_ended() {
    let (cluster, witness, all) = approving();
    let (mut auditor, runtime) = (Bank::of(&cluster, "auditor"), runtime());
    auditor.keys = cluster.dir().join("operator");
    let client = auditor.client(&all, false);
    let read = |from| {
        let mut feed = client.feed(PageParameters {
            from: Some(from),
            wait: Some(0.0),
            ..PageParameters::default()
        });
        runtime.block_on(feed.next()).unwrap()
    };
    read(Seqno(1));
    lose(&cluster, || _ = witness.pay(3));
    Bank::of(&cluster, "payer").pay(&all).ok();
    let last = read(Seqno(1)).pop().unwrap();
    assert!(
        read(last.seqno.next())
            .iter()
            .all(|it| it.seqno > last.seqno)
    );
}

#[test]
fn a_new_clients_choice_of_lossless_outlasts_the_old_ones_closing() {
    let (cluster, witness, all) = approving();
    let (bank, runtime) = (Bank::of(&cluster, "gateway"), runtime());
    let client = |follow| {
        let settings = bank.settings(&all);
        Client::new(Settings { follow, ..settings }).unwrap()
    };
    let old = client(Some(BanksFollow::Approved));
    runtime.block_on(old.pay("gw", 1, &one())).unwrap();
    let new = client(Some(BanksFollow::Lossless));
    drop(old);
    runtime.block_on(new.sequence("gw")).unwrap();
    lose(&cluster, || _ = witness.pay(3));

    // An earlier run may have sent the first of these, and none the second.
    let repeat = runtime.block_on(new.channel_after("gw", 1).pay(&one()));
    let fresh = runtime.block_on(new.pay_new("gw", 2, &one()));
    for (answer, in_doubt) in [(repeat, true), (fresh, false)] {
        let Err(Error::Halted(halted)) = answer else {
            panic!("no halt: {answer:?}");
        };
        assert!(halted.to_string().contains("only lossless"), "{halted}");
        assert_eq!(halted.in_doubt, in_doubt);
    }
}

#[test]
fn no_bank_leaves_an_identity_that_still_commits() {
    let (cluster, witness, all) = approving();
    let (bank, old) = (Bank::of(&cluster, "bank"), cluster.replicas());
    let (first, kept) = (bank.holds(), witness.read("/v1/checkpoint").json());
    let kept = format!("{}:{}", kept["seqno"], kept["root"].as_str().unwrap());
    bank.follow("--once", &all).ok();
    cluster.settle_signed();
    (0..3).for_each(|_| _ = cluster.command("add").ok());
    let new = cluster.replicas().split_off(3);
    cluster.wait_open(&old[0]);
    let old = [old, cluster.keepers()].concat();
    old.iter().for_each(|node| node.signal(Signal::STOP));
    (0..3).for_each(|_| _ = cluster.command("add --keeper").ok());
    new[0].kill();
    Backup::of(&old[0].data).restore(&new[0].data);
    let last = new[0].offline("rehearse", &cluster.identity()).ok()["seqno"].take();
    cluster.start(&new[..1]);
    let onto = Vec::from_iter(new.iter().map(|node| node.name.as_str())).join(",");
    cluster.carry_out(|| {
        cluster
            .last_resort()
            .words(&format!("--accept-loss-after {last} --onto {onto}"))
            .arg("--without-archive")
    });
    old.iter().for_each(|node| node.signal(Signal::CONT));

    // The old replicas and keepers know of none of the new ones, and go on.
    let to_parent = Bank::of(&cluster, "to parent");
    fs::copy(&bank.identity, &to_parent.identity).unwrap();
    to_parent.pay(&all).ok();
    let follow = || {
        bank.follow(&format!("--once --checkpoint {kept}"), &urls(&new))
            .ok()
    };
    follow();
    assert_eq!(bank.holds(), first);
    old.iter().for_each(Node::kill);
    follow();
    assert_eq!(bank.holds(), identity_in(&cluster.identity()));
}

#[test]
fn a_connection_that_stays_open_pins_each_new_policy() {
    let (cluster, ..) = approving();
    let (bank, runtime) = (Bank::of(&cluster, "bank"), runtime());
    let client = bank.client(&cluster.replicas()[0].url, false);
    // A follower has applied the change before it answers a read, though not a write that it passes on.
    let pinned = || {
        runtime.block_on(client.sequence("gw")).unwrap();
        let state = fs::read(bank.identity.with_extension("pem.state")).unwrap();
        serde_json::from_slice::<Value>(&state).unwrap()["policy"]["version"]
            .as_u64()
            .unwrap()
    };
    let (before, key) = (pinned(), "ab".repeat(32));
    cluster.carry_out(|| cluster.change(&format!("key add --bank bank01 {key}")));
    assert_eq!(pinned(), before + 1);
}

use kedge_books::Member;
use kedge_client::Error;
use kedge_peer::Network;
use kedge_peer::tls::TlsNetwork;
use tokio::io::AsyncReadExt;

use crate::stage::{Stage, impatient, new_key, payments, until};

#[tokio::test]
async fn a_new_identity_is_trusted_only_once_the_anchor_file_holds_it() {
    let stage = Stage::new(1).await;
    let (node, bank) = (&stage.nodes[0], stage.bank("a"));
    node.stalled.send_replace(Some("a"));
    let caller = bank.clone();
    let paying = tokio::spawn(async move { caller.pay("gw", 1, &payments(1, 0)).await });
    until(|| !node.script.lock().seen.is_empty()).await;

    let certificate = stage.recover();
    // The open connection is closed, and a new one does not verify.
    while !bank
        .status(&node.url)
        .await
        .is_err_and(|error| error.to_string().contains("service.pem"))
    {}
    node.stalled.send_replace(None);
    assert!(
        impatient(&bank)
            .pay("gw", 1, &payments(1, 0))
            .await
            .is_err()
    );
    assert_eq!(node.script.lock().seen, [1]);

    stage.hand_out(&format!(
        "\u{feff}From the operator:\r\n{}",
        certificate.replace('\n', "\r\n")
    ));
    paying.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_read_is_withheld_if_its_key_turns_out_to_be_revoked() {
    let stage = Stage::new(1).await;
    let result = stage.bank("a").sequence("gw").await;
    assert!(
        matches!(result, Err(Error::Refused { status: 403, .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn peers_prove_their_keys_to_each_other() {
    let stage = Stage::new(1).await;
    let (node, caller) = (&stage.nodes[0], new_key());
    let network = TlsNetwork::new(&caller);
    let member = |key| Member {
        name: "node".into(),
        url: node.url.clone(),
        key,
    };

    let mut proven = [0; 32];
    let mut stream = network
        .connect(&member(node.key.fingerprint()))
        .await
        .unwrap();
    stream.read_exact(&mut proven).await.unwrap();
    assert_eq!(proven, caller.fingerprint().0);

    let impostor = network.connect(&member(new_key().fingerprint())).await;
    assert_eq!(
        impostor.err().unwrap().kind(),
        std::io::ErrorKind::PermissionDenied
    );
}

//! Certificates and keys, as people really save them.

use kedge_trust::{
    Anchor, Epoch, LedgerId, ServiceKey, certificate_fingerprint, certificate_from_pem,
    generate_credentials,
};

#[test]
fn a_certificate_anchors_however_it_was_saved() {
    let key = ServiceKey::generate();
    let pem = key.certificate(LedgerId::generate(), Epoch(4));
    let saved = [
        pem.replace('\n', "\r\n"),
        format!("\u{feff}{pem}"),
        format!("Certificat de Société Générale\n\n{pem}\nSent from my phone"),
        pem.trim_end().to_owned(),
        format!("{}{pem}", key.to_pem()),
    ];
    for text in saved {
        assert_eq!(
            Anchor::from_pem(text.as_bytes()).unwrap().key(),
            key.public()
        );
    }
    let der = certificate_from_pem(pem.as_bytes()).unwrap();
    assert_eq!(
        certificate_fingerprint(&der).unwrap(),
        key.public().fingerprint()
    );
}

#[test]
fn of_several_certificates_in_one_file_only_one_ledgers_newest_is_taken() {
    let (ledger, new) = (LedgerId::generate(), ServiceKey::generate());
    let other = |ledger, epoch| ServiceKey::generate().certificate(ledger, Epoch(epoch));
    let (old, newest) = (other(ledger, 9), new.certificate(ledger, Epoch(10)));
    let authority = generate_credentials("authority").certificate_pem;
    for other in [&old, &newest, &authority] {
        for text in [format!("{other}{newest}"), format!("{newest}{other}")] {
            let anchor = Anchor::from_pem(text.as_bytes()).unwrap();
            assert_eq!((anchor.key(), anchor.pem()), (new.public(), &*newest));
        }
    }
    for rival in [other(ledger, 10), other(LedgerId::generate(), 2)] {
        let refusal = Anchor::from_pem(format!("{newest}{rival}").as_bytes()).unwrap_err();
        assert!(refusal.to_string().contains("more than one certificate"));
    }
    let cut = Anchor::from_pem(format!("{old}{}", &newest[..200]).as_bytes());
    assert!(cut.unwrap_err().to_string().contains("cut short"));
}

#[test]
fn what_is_not_a_services_certificate_is_refused_with_its_cause() {
    let (key, bank) = (ServiceKey::generate(), generate_credentials("bank01"));
    let pem = key.certificate(LedgerId::generate(), Epoch(0));
    let utf16: Vec<u8> = pem.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let cases: [(&[u8], &str); 6] = [
        (
            bank.certificate_pem.as_bytes(),
            &bank.fingerprint.to_string(),
        ),
        (bank.key_pem.as_bytes(), "private key"),
        (&utf16, "UTF-16"),
        (&pem.as_bytes()[..200], "cut short"),
        (&pem.replace('\n', " ").into_bytes(), "line breaks"),
        (&vec![b'x'; 2 << 20], "larger"),
    ];
    for (bytes, cause) in cases {
        let message = Anchor::from_pem(bytes).unwrap_err().to_string();
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn a_service_key_survives_its_file_and_never_prints_its_secret() {
    let key = ServiceKey::generate();
    assert_eq!(
        ServiceKey::from_pem(key.to_pem()).unwrap().public(),
        key.public()
    );
    assert_eq!(
        format!("{key:?}"),
        format!("ServiceKey({})", key.public().fingerprint())
    );
    assert_eq!(
        ServiceKey::from_pem(generate_credentials("node").key_pem)
            .unwrap_err()
            .code()
            .name(),
        "key_invalid"
    );
}

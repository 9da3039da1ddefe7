//! A certificate is let in exactly if its holder can connect with it. `openssl` makes them.

use std::fs;
use std::process::Command;

use super::Service;
use crate::harness::kedge;

const P256: &str = "-newkey ec -pkeyopt ec_paramgen_curve:P-256";

/// Makes `NAME.pem` and `NAME.key` in the service's folder.
fn make(service: &Service, name: &str, options: &str) {
    let script = match options {
        "version 1" => format!(
            "openssl req -new {P256} -nodes -subj /CN=x -keyout {name}.key | \
             openssl x509 -req -key {name}.key -out {name}.pem"
        ),
        _ => format!(
            "openssl req -x509 {options} -nodes -subj /CN=x -keyout {name}.key -out {name}.pem"
        ),
    };
    let mut shell = Command::new("sh");
    let made = shell
        .args(["-c", &script])
        .current_dir(service.cluster.dir());
    let made = made.output().unwrap();
    assert!(made.status.success(), "{script}: {made:?}");
}

#[test]
fn a_certificate_that_cannot_connect_is_refused_wherever_a_key_is_let_in() {
    let service = Service::up("");
    let file = |name: &str| service.cluster.dir().join(name);
    let before = service.command("directory").ok();
    for options in [
        &format!("{P256} -addext 1.2.3.4=critical,DER:0500"),
        &format!("{P256} -pkeyopt ec_param_enc:explicit"),
        &format!("{P256} -addext nsComment={}", "x".repeat(40_000)),
        "-newkey ec -pkeyopt ec_paramgen_curve:brainpoolP256r1",
        "-newkey ec -pkeyopt ec_paramgen_curve:secp256k1",
        "-newkey ed448",
        "-newkey rsa:1024",
        "-newkey rsa-pss",
    ] {
        make(&service, "odd", options);
        let rotate = service.command("key rotate").arg(file("operator.pem"));
        for command in [
            service.command("bank add new"),
            service.command("key add --bank bank01"),
            service.command("key add --operator"),
            rotate,
        ] {
            let refusal = command.arg(file("odd.pem")).refused();
            assert_eq!(refusal.code, "certificate_invalid", "{options:.80}");
            assert!(refusal.message.contains("odd.pem"), "{refusal:?}");
        }
    }

    service.cluster.command("add").ok();
    fs::copy(file("odd.pem"), file("nodes/replica4/node.pem")).unwrap();
    let refusal = service.command("replica add replica4").refused();
    assert_eq!(refusal.code, "certificate_invalid");
    assert_eq!(service.command("directory").ok(), before);

    let spare = "[[replicas]]\nname = 'spare'\nurl = 'https://127.0.0.1:1'";
    fs::write(file("more.toml"), spare).unwrap();
    fs::copy(file("odd.pem"), file("operator.pem")).unwrap();
    let init = kedge("init --add").with("--config", file("more.toml"));
    assert_eq!(
        init.with("--dir", file(".")).refused().code,
        "certificate_invalid"
    );
}

#[test]
fn a_certificate_that_is_let_in_connects() {
    let service = Service::up("");
    let file = |name: &str| service.cluster.dir().join(name);
    for options in [
        P256,
        &format!("{P256} -addext 1.2.3.4=DER:0500"),
        "-newkey ec -pkeyopt ec_paramgen_curve:P-384",
        "-newkey ec -pkeyopt ec_paramgen_curve:P-521",
        "-newkey ed25519",
        "-newkey rsa:2048",
        // Older releases of openssl make version 1 this way, and newer ones version 3.
        "version 1",
    ] {
        make(&service, "new", options);
        let add = service
            .command("key add --bank bank01")
            .arg(file("new.pem"));
        let is_added = add.result().is_ok();
        assert!(is_added || options == "version 1", "{options}");
        if is_added {
            let read = service
                .command("balance a1")
                .with("--cert", file("new.pem"));
            read.with("--key", file("new.key")).ok();
        }
    }
}

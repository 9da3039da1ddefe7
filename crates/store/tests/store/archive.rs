//! The archive keeps a source's promises in a directory and on S3, and fails clearly when S3 does.

mod seaweed;
mod unruly;

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use kedge_store::{Archive, Credentials, FileSource, MemoryDisk, S3Settings};
use rand::{RngCore, SeedableRng, rngs::StdRng};

use unruly::{Mood, Unruly};

const FILE: &str = "ledger/one.segment";

fn random_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes.into()
}

fn settings(endpoints: &[&str]) -> S3Settings {
    S3Settings::from_variables(|name| match name {
        "AWS_ENDPOINT" => Some(endpoints.join(", ")),
        "AWS_ACCESS_KEY_ID" => Some(seaweed::ACCESS_KEY.into()),
        "AWS_SECRET_ACCESS_KEY" => Some(seaweed::SECRET_KEY.into()),
        _ => None,
    })
    .unwrap()
}

fn archive_on(servers: &[&Unruly], stall: Duration) -> Archive {
    let endpoints: Vec<_> = servers.iter().map(|server| server.url()).collect();
    Archive::on_s3(
        "s3://bucket",
        &S3Settings {
            stall,
            ..settings(&endpoints)
        },
    )
    .unwrap()
}

fn keeps_a_sources_promises(archive: &Archive) {
    let (large, end) = (random_bytes(20 << 20), 20 << 20);
    archive.put(FILE, random_bytes(10)).unwrap();
    archive.put(FILE, large.clone()).unwrap();
    archive.put("ledger/empty", Bytes::new()).unwrap();
    archive.put("ledger/deeper/file", random_bytes(3)).unwrap();
    assert_eq!(
        archive.list("ledger").unwrap(),
        [("ledger/empty".into(), 0), (FILE.into(), end)]
    );
    assert_eq!(archive.list("snapshots").unwrap(), []);
    let page = |after, limit| archive.list_after("ledger", after, limit).unwrap();
    assert_eq!(page("", 1), ["ledger/empty"]);
    assert_eq!(page("ledger/e", 5), ["ledger/empty", FILE]);
    assert_eq!(page("ledger/empty", 1), [FILE]);
    assert!(page(FILE, 5).is_empty());
    let ending = |name, count| archive.read_end(name, count);
    assert_eq!(
        ending(FILE, 7).unwrap(),
        (large.slice(large.len() - 7..), end)
    );
    assert_eq!(ending("ledger/deeper/file", 9).unwrap().0.len(), 3);
    assert_eq!(ending("ledger/empty", 9).unwrap(), (Bytes::new(), 0));
    assert_eq!(
        ending("ledger/absent", 9).unwrap_err().kind(),
        ErrorKind::NotFound
    );
    for range in [
        0..u64::MAX,
        5..9,
        7..7,
        1..(16 << 20) + 2,
        end - 3..end + 3,
        end..end + 3,
        end + 9..u64::MAX,
    ] {
        let due = &large[range.start.min(end) as usize..range.end.min(end) as usize];
        assert!(
            archive.read(FILE, range.clone()).unwrap() == due,
            "{range:?}"
        );
    }
    assert_eq!(
        archive.read("ledger/empty", 0..u64::MAX).unwrap(),
        Bytes::new()
    );
    assert_eq!(
        archive.read("ledger/absent", 0..1).unwrap_err().kind(),
        ErrorKind::NotFound
    );
}

#[test]
fn a_directory_is_an_archive() {
    let folder = tempfile::tempdir().unwrap();
    keeps_a_sources_promises(
        &Archive::open(folder.path().join("the archivé").to_str().unwrap()).unwrap(),
    );
}

#[test]
fn a_node_makes_no_folder_where_its_archive_was() {
    let folder = tempfile::tempdir().unwrap();
    let (place, away) = (folder.path().join("archive"), folder.path().join("away"));
    let archive = Archive::open_marked(place.to_str().unwrap()).unwrap();
    archive
        .put(kedge_store::Marker::FILE, random_bytes(9))
        .unwrap();
    archive.put(FILE, random_bytes(9)).unwrap();

    std::fs::rename(&place, &away).unwrap();
    for name in [FILE, kedge_store::Conflict::FILE] {
        assert!(archive.put(name, random_bytes(9)).is_err() && !place.exists());
    }
    std::fs::create_dir(&place).unwrap();
    assert!(archive.put(FILE, random_bytes(9)).is_err());

    std::fs::rename(&away, &place).unwrap();
    archive.put(FILE, random_bytes(9)).unwrap();
}

#[test]
fn what_was_put_in_a_directory_survives_power_loss() {
    for seed in 0..20 {
        let disk = std::sync::Arc::new(MemoryDisk::new(seed));
        Archive::on_disk(disk.clone())
            .put(FILE, random_bytes(9000))
            .unwrap();
        assert_eq!(
            disk.power_loss().read(FILE, 0..9000).unwrap(),
            random_bytes(9000)
        );
    }
}

#[test]
#[ignore = "needs SeaweedFS (weed) on the path"]
fn a_real_s3_server_is_an_archive() {
    let server = seaweed::Server::start();
    let settings = settings(&[server.url()]);
    let archive = Archive::on_s3("s3://kedge/a prefix/", &settings).unwrap();
    server.wait_until(|| archive.put("ready", random_bytes(1)).is_ok());
    keeps_a_sources_promises(&archive);

    // More names than S3 gives in one reply.
    std::thread::scope(|scope| {
        for thread in 0..8 {
            let put = |number| {
                archive
                    .put(&format!("many/{number:04}"), random_bytes(1))
                    .unwrap()
            };
            scope.spawn(move || (thread..1050).step_by(8).for_each(put));
        }
    });
    assert_eq!(archive.list("many").unwrap().len(), 1050);

    let wrong = S3Settings {
        credentials: Credentials::Fixed {
            access_key: seaweed::ACCESS_KEY.into(),
            secret_key: "not the secret".into(),
            session_token: None,
        },
        ..settings
    };
    let refusal = Archive::on_s3("s3://kedge/a prefix", &wrong)
        .unwrap()
        .read(FILE, 0..1)
        .unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::PermissionDenied);
    assert!(!refusal.to_string().contains("not the secret"));
}

#[test]
fn a_slow_or_flaky_server_costs_only_time() {
    let file = random_bytes(50_000);
    for moods in [
        &[Mood::Slow][..],
        &[Mood::Busy, Mood::Busy, Mood::Busy, Mood::Honest],
        &[Mood::HangsUp, Mood::Honest],
    ] {
        let server = Unruly::start(file.clone(), moods);
        assert_eq!(
            archive_on(&[&server], Duration::from_secs(60))
                .read(FILE, 10..u64::MAX)
                .unwrap(),
            file[10..]
        );
    }
}

#[test]
fn a_server_that_never_answers_properly_gives_an_error_that_names_the_archive() {
    for mood in [
        Mood::Busy,
        Mood::Silent,
        Mood::Stalls,
        Mood::HangsUp,
        Mood::SendsTooMuch,
        Mood::WrongRange,
    ] {
        let server = Unruly::start(random_bytes(50_000), &[mood]);
        let error = archive_on(&[&server], Duration::from_millis(100))
            .read(FILE, 10..20_000)
            .unwrap_err();
        assert!(
            error.to_string().contains("the archive s3://bucket failed"),
            "{mood:?}: {error}"
        );
    }
}

#[test]
fn a_silent_server_holds_up_a_restore_for_one_listing_only() {
    let server = Unruly::start(random_bytes(1), &[Mood::Silent]);
    let archive = archive_on(&[&server], Duration::from_millis(100));
    let refusal = |folder| archive.list(folder).unwrap_err().to_string();
    assert!(refusal("ledger").contains("failed 2 times"));
    assert!(refusal("snapshots").contains("a moment ago"));
}

#[test]
fn a_read_that_meets_only_silence_ends_with_the_listing_that_gave_up() {
    let server = Unruly::start(random_bytes(9), &[Mood::Silent]);
    let archive = archive_on(&[&server], Duration::from_secs(3));
    let error = std::thread::scope(|scope| {
        let read = scope.spawn(|| archive.read(FILE, 0..9).unwrap_err());
        archive.list("ledger").unwrap_err();
        read.join().unwrap()
    });
    assert_eq!(error.kind(), ErrorKind::TimedOut);
    assert!(!error.to_string().contains("5 times"), "{error}");
}

#[test]
fn a_gateway_that_is_down_is_passed_over() {
    let file = random_bytes(100);
    let (down, up) = (
        Unruly::start(file.clone(), &[Mood::Busy]),
        Unruly::start(file.clone(), &[Mood::Honest]),
    );
    let archive = archive_on(&[&down, &up], Duration::from_secs(60));
    for number in 0..20 {
        assert_eq!(
            archive.read(&format!("ledger/{number}"), 0..100).unwrap(),
            file
        );
    }
}

#[test]
fn an_error_gives_the_servers_code_and_nothing_else_of_its_reply() {
    for (status, code, kind) in [
        (400, "ExpiredToken", ErrorKind::PermissionDenied),
        (403, "SignatureDoesNotMatch", ErrorKind::PermissionDenied),
        (403, "InvalidObjectState", ErrorKind::Unsupported),
        (404, "NoSuchKey", ErrorKind::NotFound),
        (404, "NoSuchBucket", ErrorKind::InvalidInput),
        (503, "SlowDown", ErrorKind::ResourceBusy),
        (400, "RequestTimeout", ErrorKind::ResourceBusy),
        (400, "KMS.ThrottlingException", ErrorKind::ResourceBusy),
        (409, "OperationAborted", ErrorKind::ResourceBusy),
        (400, "KMS.NotFoundException", ErrorKind::PermissionDenied),
        (403, "RequestTimeTooSkewed", ErrorKind::PermissionDenied),
        (400, "AuthorizationHeaderMalformed", ErrorKind::InvalidInput),
        (404, "NoSuchAccessPoint", ErrorKind::Other),
    ] {
        let server = Unruly::start(random_bytes(9), &[Mood::Refuses(status, code)]);
        let archive = archive_on(&[&server], Duration::from_millis(500));
        let error = archive.read(FILE, 0..9).unwrap_err();
        assert_eq!(error.kind(), kind, "{error}");
        for error in [error, archive.list("ledger").unwrap_err()] {
            let text = format!("{error} {error:?}");
            assert!(text.contains(code) && !text.contains("SECRET"), "{text}");
        }
    }
}

#[test]
fn a_server_that_asks_for_patience_gets_more_than_five_tries() {
    let (file, mut moods) = (random_bytes(9), vec![Mood::Refuses(503, "SlowDown"); 10]);
    moods.push(Mood::Honest);
    let server = Unruly::start(file.clone(), &moods);
    let archive = archive_on(&[&server], Duration::from_secs(60));
    assert_eq!(archive.read(FILE, 0..9).unwrap(), file);
}

#[test]
fn a_file_is_absent_only_if_no_gateway_has_it() {
    let file = random_bytes(100);
    let lacking = Unruly::start(file.clone(), &[Mood::Refuses(404, "NoSuchKey")]);
    let honest = Unruly::start(file.clone(), &[Mood::Honest]);
    let archive = archive_on(&[&lacking, &honest], Duration::from_secs(60));
    for number in 0..20 {
        let read = archive.read(&format!("ledger/{number}"), 0..100);
        assert_eq!(read.unwrap(), file);
    }
    let archive = archive_on(&[&lacking, &lacking], Duration::from_secs(60));
    let error = archive.read(FILE, 0..100).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::NotFound);
}

#[test]
fn bad_settings_are_refused_by_name_before_any_request() {
    let refusal = |variables: &[(&str, &str)]| {
        let lookup = |name: &str| {
            variables
                .iter()
                .find(|pair| pair.0 == name)
                .map(|pair| pair.1.to_owned())
        };
        S3Settings::from_variables(lookup)
            .err()
            .unwrap()
            .to_string()
    };
    assert!(refusal(&[]).contains("AWS_ACCESS_KEY_ID is not set"));
    assert!(
        refusal(&[("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", " ")])
            .contains("AWS_SECRET_ACCESS_KEY is not set")
    );
    assert!(refusal(&[("AWS_ENDPOINT", "localhost:8333")]).contains("\"localhost:8333\""));
    let server = Unruly::start(Bytes::new(), &[Mood::Honest]);
    for location in ["s3://", "s3://a bucket", "s3://bucket/../up"] {
        assert!(
            Archive::on_s3(location, &settings(&[server.url()])).is_err(),
            "{location}"
        );
    }
    assert!(Archive::open("").is_err() && Archive::open("gs://bucket").is_err());
}

//! What a recovery's search costs, in requests and bytes.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use kedge_reader::Meter;
use kedge_restore::{Expected, ReadAhead, Search, Sources, furthest_with};
use kedge_store::{Archive, Entry, FileSource, LocalDisk, S3Settings, Tail};

use super::branch::Branch;
use super::history::History;
use crate::harness::{Bucket, eventually, files_under};

fn put_all(folder: &Path, bucket: &Bucket) {
    for file in files_under(folder) {
        let name = file.strip_prefix(folder).unwrap().to_str().unwrap();
        (bucket.state().objects).insert(name.into(), fs::read(&file).unwrap());
    }
}

#[test]
fn a_search_asks_a_bucket_all_at_once_what_the_last_one_asked_and_believes_only_new_answers() {
    let history = History::synth("--size 400KB --accounts 50 --snapshot-every 200");
    let (folder, bucket) = (history.path("archive"), Bucket::start("key"));
    let settings = S3Settings::from_variables(|name| match name {
        "AWS_ENDPOINT" => Some(bucket.url.clone()),
        "AWS_ACCESS_KEY_ID" | "AWS_SECRET_ACCESS_KEY" => Some("key".into()),
        _ => None,
    });
    let archive = Archive::on_s3("s3://bucket", &settings.unwrap()).unwrap();
    let archive: Arc<dyn FileSource> = Arc::new(archive);
    let mut service = Branch::of(&history);
    service.open(50, "first", 10, 1).upload(&folder);
    put_all(&folder, &bucket);

    let (anchor, known) = (service.anchor.clone(), vec![service.tail.clone()]);
    let mut expected = Expected::default();
    // Gives the end, and how many requests had to wait for another's answer.
    let mut search = || {
        let meter = Meter::default();
        let ahead = ReadAhead::begin(meter.on(&archive), &expected);
        let at_once = expected.count() as u64;
        eventually("all are answered", || {
            (meter.reads() == at_once).then_some(())
        });
        let search = Search {
            known: known.clone(),
            ..Search::default()
        };
        let found = furthest_with(&Sources::one(ahead.clone()), &anchor, &search).unwrap();
        assert_eq!(found.unread, []);
        expected = ahead.expected();
        (found.signed.end, meter.reads() - at_once)
    };
    let (end, later) = search();
    assert!(end == service.end() && later <= 3, "{later}");
    assert_eq!(search(), (service.end(), 0));

    service.open(50, "second", 10, 1).upload(&folder);
    put_all(&folder, &bucket);
    assert_eq!(search().0, service.end());
}

#[test]
fn a_run_or_a_sealed_segment_that_lands_in_mid_recovery_is_read_only_where_it_is_new() {
    let history = History::synth("--size 200KB --accounts 50 --snapshot-every 25000");
    let (archive, mut service) = (history.path("archive"), Branch::of(&history));
    let search = |known: &Tail, anchor| {
        let meter = Meter::default();
        let source = meter.on(&(Arc::new(LocalDisk::new(&archive)) as Arc<dyn FileSource>));
        let search = Search {
            known: vec![known.clone()],
            ..Search::default()
        };
        let found = furthest_with(&Sources::one(source), anchor, &search).unwrap();
        (found.signed.end, meter.bytes())
    };
    (0..40).for_each(|_| _ = service.open(50, "a-rather-long-name-for-an-account", 500, 1));
    let (anchor, known) = (service.anchor.clone(), service.tail.clone());
    let whole = known.entries().map(Entry::encoded_len).sum::<usize>() as u64;
    service.open(50, "later", 10, 1).upload(&archive);
    let (end, bytes) = search(&known, &anchor);
    assert!(
        end == service.end() && bytes < whole / 10,
        "{bytes} of {whole}"
    );

    while service.tail.segments.len() == 1 {
        service.open(50, "filler", 500, 1);
    }
    service.upload(&archive);
    fs::remove_dir_all(archive.join("unsealed")).unwrap();
    let (end, bytes) = search(&service.tail, &anchor);
    let open = service.tail.segments.last().unwrap();
    assert_eq!(end.seqno, open.head.start.seqno());
    assert!(bytes < whole / 4, "{bytes} of {whole}");
}

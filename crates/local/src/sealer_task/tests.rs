use kedge_books::{Change, Directory, Executor, Request, Signer, State};
use kedge_store::{EntryId, Head, Log, MemoryDisk, Payload};
use kedge_trust::{Chain, Epoch, Format, LedgerId, ServiceKey, Term};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::*;

struct Node;

impl Owner for Node {
    fn alarm(&self, what: String) {
        panic!("{what}");
    }

    fn fail(&self, cause: Refusal) {
        panic!("{cause}");
    }

    fn note_directory(&self, _: Fingerprint, _: Seqno, _: &Directory) -> Result<(), Refusal> {
        Ok(())
    }

    fn note_synced(&self, _: Fingerprint, _: EntryId) -> Result<(), Refusal> {
        Ok(())
    }

    fn check_descent(&self, _: &Chain) -> Result<(), Refusal> {
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_do_not_wait_for_an_epochs_first_snapshot() {
    let signer = Signer {
        key: Arc::new(ServiceKey::from_seed([1; 32])),
        ledger: LedgerId([7; 16]),
        epoch: Epoch(0),
    };
    let (ledger, key) = (signer.ledger, signer.key.public());
    let (mut executor, mut last) = (Executor::new(State::empty()), None);
    let mut commit = |request: Request| {
        let (block, _) = executor.execute(&[request], &signer, Term(1));
        let (term, index) = (Term(1), Index::after(last));
        let (id, payload) = (
            *last.insert(EntryId { term, index }),
            Payload::Block(block.into()),
        );
        (Entry { id, payload }, executor.commit())
    };
    let head = Head::genesis(Format::NEWEST, ledger, key);
    let mut sealer = Sealer::new(State::empty(), head.clone(), None, None);
    let mut feed_with = |request| {
        let (entry, committed) = commit(request);
        sealer.feed(&entry, Some(&committed))
    };
    feed_with(Request::Genesis { ledger, key });
    let cut = feed_with(Request::Changes(vec![Change::SnapshotEvery(2)])).unwrap();
    let (disk, identity) = (Arc::new(MemoryDisk::new(0)), head.key.fingerprint());
    let log = Log::create(disk.clone(), head).unwrap();
    let resting = CancellationToken::new();
    let around = Surroundings {
        writer: Writer::spawn(disk.clone(), Arc::new(Node), identity, log),
        window: Arc::new(Window::new(sealer.open_part().head()).into()),
        owner: Arc::new(Node),
        resting: resting.clone(),
        divergence: watch::Sender::new(None),
        disk,
        identity,
    };
    let (task, feed, mut progress) = SealerTask::new(around, sealer, None);

    // While every thread that could write it is held, the snapshot is not staged.
    let (release, held) = std::sync::mpsc::channel::<()>();
    for held in std::iter::repeat_n(Arc::new(Mutex::new(held)), 16) {
        let holding = Pool::Snapshots.run(move || held.lock().recv());
        assert!(timeout(Duration::ZERO, holding).await.is_err());
    }
    let running = tokio::spawn(task.run(Some(cut)));
    let (entry, committed) = commit(Request::Changes(vec![Change::SnapshotEvery(100)]));
    let (end, room) = (entry.block().unwrap().last(), feed.reserve(&entry).await);
    feed.send(entry, Some(committed), room.unwrap());
    let shown = progress.wait_for(|progress| progress.open.seqno() == end);
    let is_shown = timeout(Duration::from_secs(60), shown).await.is_ok();
    let (open_end, mut end) = (end, end);
    for every in [1, 100] {
        let (entry, committed) = commit(Request::Changes(vec![Change::SnapshotEvery(every)]));
        assert_eq!(entry.closes(), every == 1);
        let room = feed.reserve(&entry).await.unwrap();
        end = entry.block().unwrap().last();
        feed.send(entry, Some(committed), room);
    }
    let fed = progress.wait_for(|it| (it.open.seqno(), it.ahead.seqno()) == (open_end, end));
    let is_fed = timeout(Duration::from_secs(60), fed).await.is_ok();
    resting.cancel();
    drop(release);
    assert!(is_shown, "readers waited for the snapshot");
    assert!(is_fed, "feeds waited at a cut");

    drop(feed);
    let (sealer, backlog) = running.await.unwrap().unwrap().into_backlog();
    assert_eq!((sealer.state().seqno(), backlog.len()), (Seqno(2), 3));
}

use kedge_books::{Change, Directory, Executor, Request, Signer, State};
use kedge_store::{EntryId, Head, Log, MemoryDisk, PIECES, Payload};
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

struct Writes {
    signer: Signer,
    executor: Executor,
    last: Option<EntryId>,
}

impl Writes {
    fn commit(&mut self, request: Request) -> (Entry, Committed) {
        let (block, _) = self.executor.execute(&[request], &self.signer, Term(1));
        let (term, index) = (Term(1), Index::after(self.last));
        let id = *self.last.insert(EntryId { term, index });
        let payload = Payload::Block(block.into());
        (Entry { id, payload }, self.executor.commit())
    }

    /// Gives the last seqno, and whether a segment closes there.
    async fn feed(&mut self, feed: &Feed, request: Request) -> (Seqno, bool) {
        let (entry, committed) = self.commit(request);
        let fed = (entry.block().unwrap().last(), entry.closes());
        let room = feed.reserve(&entry).await.unwrap();
        feed.send(entry, Some(committed), room);
        fed
    }
}

fn snapshot_every(count: u64) -> Request {
    Request::Changes(vec![Change::SnapshotEvery(count)])
}

/// A new ledger that has just made its first cut, at seqno 2.
fn at_first_cut() -> (Writes, Surroundings, Sealer, Cut) {
    let signer = Signer {
        key: Arc::new(ServiceKey::from_seed([1; 32])),
        ledger: LedgerId([7; 16]),
        epoch: Epoch(0),
    };
    let (ledger, key) = (signer.ledger, signer.key.public());
    let mut writes = Writes {
        signer,
        executor: Executor::new(State::empty()),
        last: None,
    };
    let head = Head::genesis(Format::NEWEST, ledger, key);
    let mut sealer = Sealer::new(State::empty(), head.clone(), None, None);
    let (disk, identity) = (Arc::new(MemoryDisk::new(0)), head.key.fingerprint());
    let mut log = Log::create(disk.clone(), head).unwrap();
    let mut feed_with = |request| {
        let (entry, committed) = writes.commit(request);
        log.append(std::slice::from_ref(&entry)).unwrap();
        sealer.feed(&entry, Some(&committed))
    };
    feed_with(Request::Genesis { ledger, key });
    let cut = feed_with(snapshot_every(2)).unwrap();
    let around = Surroundings {
        writer: Writer::spawn(disk.clone(), Arc::new(Node), identity, log),
        window: Arc::new(Window::new(sealer.open_part().head()).into()),
        owner: Arc::new(Node),
        resting: CancellationToken::new(),
        divergence: watch::Sender::new(None),
        disk,
        identity,
    };
    (writes, around, sealer, cut)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_is_published_late_hides_no_newer_one() {
    let (mut writes, around, sealer, first) = at_first_cut();
    let (mut task, _feed, progress) = SealerTask::new(around, sealer, None);
    task.stage(&first);
    let (entry, committed) = writes.commit(snapshot_every(1));
    let second = task.sealer.feed(&entry, Some(&committed)).unwrap();
    task.stage(&second);

    for cut in [&second, &first] {
        let (_, committed) = writes.commit(Request::Evidence(cut.evidence));
        let leaf = committed.evidence().next().unwrap();
        let (Signer { key, ledger, epoch }, path) = (&writes.signer, Vec::new());
        let tree = Checkpoint::of(&cut.segment().frontier());
        let receipt = Receipt::sign(key, *ledger, *epoch, tree.seqno, tree.root, &leaf, vec![]);
        task.compare(Inclusion { tree, leaf, path }).unwrap();
        task.publish(&receipt);
        assert_eq!(progress.borrow().snapshot.unwrap().0, second.evidence);
    }
    assert!(task.waiting.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_do_not_wait_for_an_epochs_first_snapshot() {
    let (mut writes, around, sealer, cut) = at_first_cut();
    let resting = around.resting.clone();
    let (task, feed, mut progress) = SealerTask::new(around, sealer, None);

    // While every thread that could write it is held, the snapshot is not staged.
    let (release, held) = std::sync::mpsc::channel::<()>();
    for held in std::iter::repeat_n(Arc::new(Mutex::new(held)), 16) {
        let holding = Pool::Snapshots.run(move || held.lock().recv());
        assert!(timeout(Duration::ZERO, holding).await.is_err());
    }
    let running = tokio::spawn(task.run(Some(cut)));
    let (end, _) = writes.feed(&feed, snapshot_every(100)).await;
    let shown = progress.wait_for(|progress| progress.open.seqno() == end);
    let is_shown = timeout(Duration::from_secs(60), shown).await.is_ok();
    let (open_end, mut end) = (end, end);
    for every in [1, 100] {
        let closes;
        (end, closes) = writes.feed(&feed, snapshot_every(every)).await;
        assert_eq!(closes, every == 1);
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

#[tokio::test(flavor = "multi_thread")]
async fn segments_are_sealed_while_an_epochs_first_snapshot_is_written() {
    let (mut writes, around, sealer, first) = at_first_cut();
    let (disk, resting) = (around.disk.clone(), around.resting.clone());
    let (release, held) = std::sync::mpsc::channel::<()>();
    for held in std::iter::repeat_n(Arc::new(Mutex::new(held)), 16) {
        let holding = Pool::FirstSnapshot.run(move || held.lock().recv());
        assert!(timeout(Duration::ZERO, holding).await.is_err());
    }
    let (task, feed, mut progress) = SealerTask::new(around.clone(), sealer, None);
    let running = tokio::spawn(task.run(Some(first.clone())));
    let mut until = async |is_reached: &dyn Fn(&SealProgress) -> bool| {
        let reached = timeout(Duration::from_secs(60), progress.wait_for(is_reached)).await;
        reached.expect("the task got no further").unwrap().clone()
    };
    let mut commit = async |request| {
        let (entry, committed) = writes.commit(request);
        around.window.write().push(entry.clone());
        around
            .writer
            .write(Write::Append(vec![entry.clone()]))
            .await
            .unwrap();
        let room = feed.reserve(&entry).await.unwrap();
        feed.send(entry, Some(committed), room);
    };

    commit(snapshot_every(1)).await;
    let cuts = until(&|it| it.unattested.len() == 2).await.unattested;
    commit(snapshot_every(100)).await;
    for cut in &cuts {
        commit(Request::Evidence(*cut)).await;
    }
    let sealed = until(&|it| it.unattested.is_empty()).await;
    assert_eq!(sealed.open.head().start.seqno(), cuts[1].seqno);
    assert!(sealed.unpublished.is_none() && disk.list(PIECES).unwrap_or_default().is_empty());

    drop(release);
    let Signer { key, ledger, epoch } = writes.signer;
    for cut in cuts {
        let Inclusion { tree, leaf, path } = until(&|it| it.unpublished.is_some())
            .await
            .unpublished
            .unwrap();
        let receipt = Receipt::sign(&key, ledger, epoch, tree.seqno, tree.root, &leaf, path);
        feed.ask(move |task| task.publish(&receipt)).await.unwrap();
        assert_eq!(until(&|_| true).await.snapshot.unwrap().0, cut);
    }
    resting.cancel();
    running.await.unwrap().unwrap();
}

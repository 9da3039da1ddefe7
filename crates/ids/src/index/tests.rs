use std::io;
use std::ops::Range;

use kedge_books::{IdKey, State};
use kedge_history::{History, Vetted};
use kedge_store::ids::SealedIds;
use kedge_store::{FileSource, Head, MemoryDisk, Sealer};
use kedge_trust::{Chain, Epoch, Format, LedgerId, ServiceKey};

use super::*;
use crate::Upkeep;

#[path = "../../tests/ids/lists.rs"]
mod lists;

/// A keeper that would never answer. It notes what it is asked for.
#[derive(Default)]
struct Dark(Mutex<Vec<String>>);

impl FileSource for Dark {
    fn label(&self) -> String {
        "dark".into()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.read(folder, 0..0).map(|_| Vec::new())
    }

    fn read(&self, name: &str, _: Range<u64>) -> io::Result<Bytes> {
        self.0.lock().push(name.into());
        Err(io::ErrorKind::TimedOut.into())
    }
}

fn empty_history() -> History {
    let (key, ledger) = (ServiceKey::from_seed([1; 32]), LedgerId([1; 16]));
    let head = Head::genesis(Format::NEWEST, ledger, key.public());
    let sealer = Sealer::new(State::empty(), head, None, None);
    let chain = Chain::genesis(&key.anchor(ledger, Epoch(0)));
    let (disk, open) = (Arc::new(MemoryDisk::new(0)), sealer.open_part().clone());
    History::new(disk, None, chain, open, Vetted::default())
}

#[tokio::test(start_paused = true)]
async fn a_look_up_that_a_merge_overtakes_asks_nobody_for_the_deleted_run() {
    let (shelf, dark) = (Arc::<Shelf>::default(), Arc::<Dark>::default());
    let (ids, empty) = (
        Ids::new(shelf.clone()),
        View::of(empty_history(), None, &shelf),
    );
    empty.history.set_peers(vec![dark.clone()]);
    let (mut upkeep, mut sealed) = (Upkeep::new(shelf.clone(), &[1; 32]), SealedIds::default());
    let mut seal = |lists| {
        for _ in 0..lists {
            lists::seal(&**empty.history.disk(), &mut sealed, 10, None);
        }
        while upkeep.step(&empty.files().near(), &sealed, Duration::ZERO) {}
        let view = Arc::new(View {
            cover: shelf.cover(&sealed).into(),
            sealed: sealed.clone().into(),
            ..empty.clone()
        });
        ids.0.view.send_replace(Some(view.clone()));
        view
    };
    let before = seal(7);
    // A filter passes one new id in 500.
    let (key, run) = (
        IdKey(Default::default()),
        before.cover.runs().next().unwrap(),
    );
    let leads = vec![(0, key, Lead::In(run.clone(), 0))];
    assert_eq!(seal(1).cover.runs().count(), 1);

    let sought = Arc::from([(key, None)]);
    let searched = ids.search_alone(before, leads, &sought, Seqno(0)).await;
    assert!(searched.unwrap().found.is_empty());
    assert_eq!(*dark.0.lock(), [""; 0]);
}

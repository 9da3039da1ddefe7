//! One client's use of the files of rejections, which other processes write too.
//!
//! Invariant: a call whose ids are not noted, and that notes nothing, waits for no sync.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kedge_books::PaymentId;
use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::file::{self, Line, Noted};
use super::index::{self, Files, Index};
use crate::Error;

/// The least time that the disk is given, however impatient the client.
const SHORTEST_WAIT: Duration = Duration::from_secs(5);
/// Another process's note matters only once a recovery has lost what it stands for.
const LOOK_EVERY: Duration = Duration::from_millis(10);

type Batch = (Vec<Line>, oneshot::Sender<Result<(), Arc<io::Error>>>);

#[derive(Default)]
pub(crate) struct Notebook {
    index: RwLock<Index>,
    /// When the index was last known to be whole.
    looked: Mutex<Option<Instant>>,
    /// Held while the index's places are renewed or used.
    reading: Mutex<()>,
    /// Calls wait here, so that they take up no threads.
    turn: tokio::sync::Mutex<()>,
    /// What is to share the next sync, while a writer is at work.
    queue: Mutex<Option<Vec<Batch>>>,
}

impl Notebook {
    /// Takes in what others have noted.
    pub(super) async fn catch_up(
        self: &Arc<Self>,
        path: impl FnOnce() -> PathBuf,
        patience: Duration,
    ) -> Result<(), Error> {
        let now = Instant::now();
        let is_current = || (self.looked.lock()).is_some_and(|it| now < it + LOOK_EVERY);
        if is_current() {
            return Ok(());
        }
        let path = path();
        if index::stamp_of(&path).is_ok_and(|it| it == self.index.read().stamp) {
            *self.looked.lock() = Some(now);
            return Ok(());
        }
        let read = async {
            let _turn = self.turn.lock().await;
            match is_current() {
                true => Ok(()),
                false => {
                    self.blocking(&path, |it, path| it.read(path, &[]).map(drop))
                        .await
                }
            }
        };
        within(patience, read).await.map_err(cannot("read", &path))
    }

    pub(super) fn among(&self, ids: impl Iterator<Item = PaymentId>) -> Vec<PaymentId> {
        let index = self.index.read();
        match index.is_empty() {
            true => Vec::new(),
            false => Vec::from_iter(ids.filter(|id| index.places(*id).next().is_some())),
        }
    }

    /// The notes of these ids, and of the others in their groups.
    pub(super) async fn about(
        self: &Arc<Self>,
        path: PathBuf,
        mut ids: Vec<PaymentId>,
        patience: Duration,
    ) -> Result<Noted, Error> {
        let with_groups = move |it: &Self, path: &Path| {
            let ((_, noted), asked) = (it.read(path, &ids)?, ids.len());
            ids.extend(noted.members());
            match ids.len() > asked {
                true => Ok(it.read(path, &ids)?.1),
                false => Ok(noted),
            }
        };
        let read = async {
            let _turn = self.turn.lock().await;
            self.blocking(&path, with_groups).await
        };
        within(patience, read).await.map_err(cannot("read", &path))
    }

    pub(super) async fn all(self: &Arc<Self>, path: PathBuf) -> Result<Noted, Error> {
        let read = self.blocking(&path, |_, path| Files::open(path)?.all());
        read.await.map_err(cannot("read", &path))
    }

    /// Returns once the files say all that these lines do, and are synced.
    pub(super) async fn append(
        self: &Arc<Self>,
        path: PathBuf,
        lines: Vec<Line>,
        patience: Duration,
    ) -> Result<(), Error> {
        let (reply, written) = oneshot::channel();
        let is_idle = {
            let mut queue = self.queue.lock();
            let is_idle = queue.is_none();
            queue.get_or_insert_default().push((lines, reply));
            is_idle
        };
        if is_idle {
            let (writer, path) = (Writer(Some(self.clone())), path.clone());
            spawn_blocking(move || writer.run(&path));
        }
        let written =
            async { (written.await.map_err(io::Error::other)?).map_err(io::Error::other) };
        (within(patience, written).await).map_err(cannot("write", &path))
    }

    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        path: &Path,
        work: impl FnOnce(&Self, &Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (notebook, path) = (self.clone(), path.to_owned());
        spawn_blocking(move || work(&notebook, &path)).await?
    }

    fn read(&self, path: &Path, ids: &[PaymentId]) -> io::Result<(Files, Noted)> {
        let _reading = self.reading.lock();
        let (now, files) = (Instant::now(), Files::open(path)?);
        let reach = self.index.read().reach();
        let growth = files.since(reach)?;
        self.index.write().add(growth);
        *self.looked.lock() = Some(now);
        let index = self.index.read();
        let places = BTreeSet::from_iter(ids.iter().flat_map(|id| index.places(*id)));
        let noted = files.read(&places)?;
        Ok((files, noted))
    }

    fn write(&self, path: &Path, mut lines: Vec<Line>) -> io::Result<()> {
        let ids = Vec::from_iter(lines.iter().flat_map(Line::ids));
        let (files, mut noted) = self.read(path, &ids)?;
        let count = lines.len();
        lines.retain(|line| noted.add_if_news(line));
        if lines.len() < count {
            files.sync()?;
        }
        if !lines.is_empty() {
            file::append(path, &lines)?;
            self.read(path, &[])?;
        }
        Ok(())
    }
}

/// If its runtime ends before it has run, those who wait are told, and the next call starts another.
struct Writer(Option<Arc<Notebook>>);

impl Writer {
    fn run(mut self, path: &Path) {
        while let Some(notebook) = &self.0 {
            let mut queue = notebook.queue.lock();
            let batches = queue.take().unwrap_or_default();
            *queue = (!batches.is_empty()).then(Vec::new);
            drop(queue);
            if batches.is_empty() {
                self.0 = None;
                continue;
            }
            let (lines, replies): (Vec<_>, Vec<_>) = batches.into_iter().unzip();
            let written = notebook.write(path, lines.into_iter().flatten().collect());
            let written = written.map_err(Arc::new);
            for reply in replies {
                let _caller_may_have_left = reply.send(written.clone());
            }
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some(notebook) = &self.0 {
            *notebook.queue.lock() = None;
        }
    }
}

async fn within<T>(patience: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(patience.max(SHORTEST_WAIT), work).await?
}

fn cannot(verb: &str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |error| Error::Unavailable {
        last: format!("cannot {verb} {}: {error}", path.display()),
    }
}

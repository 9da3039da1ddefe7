//! Looks names up, apart from the time limits on connecting.
//!
//! The first of two name servers is lost with its site. The system waits five seconds for it, and
//! then asks the second. Every attempt to connect has given up by then, and so has the next.
//!
//! Invariants: a look-up outlives those who wait for it, and one at most is under way for a name.
//! Every use of a name asks anew, and takes the last answer only if the new one is slow or fails.
//! An old address does no harm, since each connection proves its key.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, join_all};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

/// How long a look-up is waited for, if there is an earlier answer.
const PROMPT: Duration = Duration::from_millis(100);
/// Time for the system to pass over two silent name servers, of the three that it can have.
const LONGEST_LOOK_UP: Duration = Duration::from_secs(11);
/// Past this many, all are forgotten.
const MOST_NAMES: usize = 16_384;

type Answer = Result<Vec<IpAddr>, Arc<io::Error>>;

#[derive(Default)]
struct Name {
    known: Option<Vec<IpAddr>>,
    asking: Option<(Instant, Shared<oneshot::Receiver<Answer>>)>,
}

fn names() -> MutexGuard<'static, BTreeMap<String, Name>> {
    static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());
    NAMES.lock().expect("nothing panics under this lock")
}

/// Waits until each of `hosts` has been looked up once. It is for a caller that takes a node for
/// lost if one attempt to connect fails.
pub async fn look_up(hosts: impl IntoIterator<Item = impl AsRef<str>>) {
    let first = |host: String| async move {
        if names().get(&host).is_none_or(|name| name.known.is_none()) {
            let _connecting_says_why = addresses(&host).await;
        }
    };
    let all = join_all(hosts.into_iter().map(|host| first(host.as_ref().into())));
    let _ = timeout(LONGEST_LOOK_UP, all).await;
}

pub(super) async fn addresses(host: &str) -> io::Result<Vec<IpAddr>> {
    if let Ok(address) = host.parse() {
        return Ok(vec![address]);
    }
    let (known, (began, answer)) = {
        let mut names = names();
        if names.len() > MOST_NAMES {
            names.clear();
        }
        let name = names.entry(host.into()).or_default();
        let asking = match name.asking.clone() {
            Some(asking) => asking,
            None => (Instant::now(), ask(host.into())?.shared()),
        };
        (name.known.clone(), name.asking.insert(asking).clone())
    };
    match known {
        Some(known) => match timeout_at(began + PROMPT, answer).await {
            Ok(Ok(Ok(fresh))) => Ok(fresh),
            _ => Ok(known),
        },
        None => (answer.await.map_err(io::Error::other)?)
            .map_err(|error| io::Error::new(error.kind(), error)),
    }
}

/// On a thread of its own, since a runtime waits for its blocking tasks before a program can exit.
fn ask(host: String) -> io::Result<oneshot::Receiver<Answer>> {
    let (give, answer) = oneshot::channel();
    std::thread::Builder::new()
        .name("look-up".into())
        .spawn(move || {
            let found = (&*host, 0).to_socket_addrs();
            let found = found.map(|found| Vec::from_iter(found.map(|address| address.ip())));
            if let Some(name) = names().get_mut(&host) {
                name.known = found.as_ref().ok().cloned().or(name.known.take());
                name.asking = None;
            }
            let _ = give.send(found.map_err(Arc::new));
        })?;
    Ok(answer)
}

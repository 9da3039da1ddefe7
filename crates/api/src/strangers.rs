//! Bounds the sockets of callers who have not shown a listed key.
//!
//! At the bound one of them gives way. Turning the newest away would let idle sockets shut out the
//! replicas and the operator, whose handshakes take milliseconds. It is the oldest of the largest
//! group, by address and by how far the handshake has come, so a flood displaces only its own kind.
//!
//! Invariant: a newcomer gets its place only once the socket that it displaced has closed.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::{CancellationToken, DropGuard};

/// How long a socket is safe after it arrives: time for its task to read what it has sent.
const ARRIVAL_GRACE: Duration = Duration::from_millis(5);
/// And after it has said hello: time for the rest of a handshake.
const HELLO_GRACE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Strangers {
    line: Mutex<Line>,
    left: Notify,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Group {
    address: IpAddr,
    said_hello: bool,
}

#[derive(Default)]
struct Line {
    arrivals: u64,
    /// Places that exist, and how many of them have been told to leave.
    places: usize,
    leaving: usize,
    /// Each in order of arrival, and never empty.
    groups: HashMap<Group, BTreeMap<u64, Waiting>>,
}

struct Waiting {
    safe_until: Instant,
    _displace_on_drop: DropGuard,
}

/// Leave to hold one socket. Drop it after the socket.
pub(super) struct Place {
    strangers: Arc<Strangers>,
    group: Group,
    arrival: u64,
    displaced: CancellationToken,
}

impl Strangers {
    /// Waits until fewer than `most` places are held, displacing a holder if need be.
    pub(super) async fn join(self: &Arc<Self>, most: usize, address: IpAddr) -> Place {
        loop {
            let left = self.left.notified();
            let safe_until = {
                let mut line = self.line.lock();
                if line.places < most {
                    return self.enter(&mut line, address);
                }
                line.make_room(most)
            };
            match safe_until {
                Some(time) => drop(timeout_at(time, left).await),
                None => left.await,
            }
        }
    }

    fn enter(self: &Arc<Self>, line: &mut Line, address: IpAddr) -> Place {
        let (displaced, said_hello) = (CancellationToken::new(), false);
        let group = Group {
            address,
            said_hello,
        };
        let waiting = Waiting {
            safe_until: Instant::now() + ARRIVAL_GRACE,
            _displace_on_drop: displaced.clone().drop_guard(),
        };
        line.places += 1;
        line.arrivals += 1;
        let arrival = line.arrivals;
        line.groups
            .entry(group)
            .or_default()
            .insert(arrival, waiting);
        Place {
            strangers: self.clone(),
            group,
            arrival,
            displaced,
        }
    }
}

impl Line {
    /// Tells one holder to leave, unless enough are leaving. If that holder is still safe, gives
    /// the time until which it is.
    fn make_room(&mut self, most: usize) -> Option<Instant> {
        if self.places - self.leaving < most {
            return None;
        }
        let (&group, largest) = self.groups.iter().max_by_key(|(_, group)| group.len())?;
        let (&arrival, oldest) = largest.first_key_value()?;
        if oldest.safe_until > Instant::now() {
            return Some(oldest.safe_until);
        }
        self.remove(group, arrival);
        self.leaving += 1;
        None
    }

    fn remove(&mut self, group: Group, arrival: u64) -> Option<Waiting> {
        let members = self.groups.get_mut(&group)?;
        let removed = members.remove(&arrival);
        if members.is_empty() {
            self.groups.remove(&group);
        }
        removed
    }
}

impl Place {
    /// Runs `work`, unless this place is displaced first.
    pub(super) async fn hold<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.displaced.run_until_cancelled(work).await
    }

    /// Notes that the caller has sent a whole TLS hello.
    pub(super) fn said_hello(&mut self) {
        let mut line = self.strangers.line.lock();
        if let Some(mut waiting) = line.remove(self.group, self.arrival) {
            self.group.said_hello = true;
            waiting.safe_until = Instant::now() + HELLO_GRACE;
            let group = line.groups.entry(self.group).or_default();
            group.insert(self.arrival, waiting);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut line = self.strangers.line.lock();
        line.places -= 1;
        if line.remove(self.group, self.arrival).is_none() {
            line.leaving -= 1;
        }
        self.strangers.left.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::net::Ipv4Addr;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_bounded_and_displaces_only_its_own_kind() {
        const MOST: usize = 6;
        let strangers = Arc::new(Strangers::default());
        let [flooder, other] = [1, 2].map(|host| IpAddr::from(Ipv4Addr::new(127, 0, 0, host)));
        let elsewhere = strangers.join(MOST, other).await;
        let mut beside = strangers.join(MOST, flooder).await;
        beside.said_hello();
        for _ in 0..100 {
            let place = strangers.join(MOST, flooder).await;
            assert!(strangers.line.lock().places <= MOST);
            tokio::spawn(async move { place.hold(pending::<()>()).await });
        }
        assert!(!elsewhere.displaced.is_cancelled() && !beside.displaced.is_cancelled());
    }

    #[tokio::test(start_paused = true)]
    async fn silent_callers_are_bounded_shut_nobody_out_and_leave_nothing_behind() {
        let (strangers, address) = (Arc::new(Strangers::default()), Ipv4Addr::LOCALHOST.into());
        let mut silent = Vec::new();
        for _ in 0..5 {
            let place = strangers.join(3, address).await;
            silent.push(tokio::spawn(
                async move { place.hold(pending::<()>()).await },
            ));
        }
        // Only the first of these needs room made, since each leaves as it finishes.
        for _ in 0..5 {
            strangers.join(3, address).await.said_hello();
        }
        let ended = silent.iter().map(|silent| silent.is_finished());
        assert_eq!(Vec::from_iter(ended), [true, true, true, false, false]);
        for caller in silent {
            caller.abort();
            let _ = caller.await;
        }
        let line = strangers.line.lock();
        assert_eq!((line.places, line.leaving, line.groups.len()), (0, 0, 0));
    }
}

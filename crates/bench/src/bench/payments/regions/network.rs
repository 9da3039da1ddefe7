//! Places on one machine, with a distance between them.
//!
//! Each place is a network namespace whose only link is a TUN device. This process carries every packet
//! from one device to another, late or not at all. So a handshake takes its round trips, and a place that
//! is cut off is silent: nothing refuses a connection, or closes one. No packet leaves the machine.
//!
//! A capped link has a queue in each direction, and drops what would wait there too long.

use std::fs::File;
use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tun_tap::{Iface, Mode};

/// The packets that a place may have on their way.
const IN_FLIGHT: usize = 1 << 14;
const LONGEST_QUEUE: Duration = Duration::from_millis(50);
/// Where an IPv4 header has the destination.
const DESTINATION: std::ops::Range<usize> = 16..20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(pub u8);

impl Place {
    pub fn address(self) -> Ipv4Addr {
        Ipv4Addr::new(10, 77, self.0, 1)
    }
}

pub struct Network(Arc<[Link]>);

/// A packet, and when it is to be handed over.
type Due = (Instant, Vec<u8>);

struct Link {
    namespace: Arc<File>,
    device: Iface,
    /// For what the place sends.
    delay_micros: AtomicU64,
    is_cut_off: AtomicBool,
    /// Each way, or 0 for no cap.
    bytes_a_second: AtomicU64,
    sent: Counter,
    received: Counter,
    /// When its queue towards the place will be empty, and the way into that.
    incoming: Mutex<(Instant, Option<mpsc::Sender<Due>>)>,
}

/// The bytes that a link has carried one way.
#[derive(Clone, Default)]
pub struct Counter(Arc<AtomicU64>);

impl Counter {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Network {
    pub fn new(places: u8, mtu: u16) -> anyhow::Result<Self> {
        let link = |place| {
            let made = std::thread::spawn(move || Link::new(Place(place), mtu)).join();
            made.expect("it does not panic")
        };
        let links = (0..places).map(link).collect::<anyhow::Result<Arc<[_]>>>();
        let links = links.context("regions need root, /dev/net/tun, `unshare` and `ip`")?;
        for from in 0..links.len() {
            let links = links.clone();
            std::thread::spawn(move || carry(&links, &links[from]));
        }
        Ok(Self(links))
    }

    /// The function that moves its thread to `place`, with all that the thread starts from then on.
    pub fn door(&self, place: Place) -> impl Fn() + Send + Sync + use<> {
        let namespace = self.link(place).namespace.clone();
        move || enter(&namespace).expect("this process has entered it before")
    }

    pub fn delay(&self, place: Place, by: Duration) {
        (self.link(place).delay_micros).store(by.as_micros() as u64, Relaxed);
    }

    pub fn set_round_trip(&self, round_trip: Duration) {
        (0..self.0.len()).for_each(|place| self.delay(Place(place as u8), round_trip / 2));
    }

    pub fn cap(&self, bytes_a_second: Option<f64>) {
        let rate = bytes_a_second.unwrap_or_default() as u64;
        (self.0.iter()).for_each(|link| link.bytes_a_second.store(rate, Relaxed));
    }

    pub fn sent(&self, place: Place) -> Counter {
        self.link(place).sent.clone()
    }

    pub fn received(&self, place: Place) -> Counter {
        self.link(place).received.clone()
    }

    /// From now on these places reach only each other. With none, the network is whole again.
    pub fn cut_off(&self, places: &[Place]) {
        for (place, link) in (0..).zip(&*self.0) {
            (link.is_cut_off).store(places.contains(&Place(place)), Relaxed);
        }
    }

    fn link(&self, place: Place) -> &Link {
        &self.0[usize::from(place.0)]
    }
}

impl Drop for Network {
    /// A device's threads end when it is deleted.
    fn drop(&mut self) {
        let delete = |link: &Link| enter(&link.namespace).and_then(|()| ip("link delete wan"));
        std::thread::scope(|scope| {
            for link in &*self.0 {
                scope.spawn(move || delete(link));
            }
        });
    }
}

impl Link {
    /// Leaves its thread in the new namespace.
    fn new(place: Place, mtu: u16) -> anyhow::Result<Self> {
        let namespace = new_namespace()?;
        enter(&namespace)?;
        let device = Iface::without_packet_info("wan", Mode::Tun)?;
        ip("link set lo up")?;
        ip(&format!("link set wan mtu {mtu} txqueuelen {IN_FLIGHT} up"))?;
        ip(&format!("address add {}/16 dev wan", place.address()))?;
        Ok(Self {
            namespace: namespace.into(),
            device,
            delay_micros: 0.into(),
            is_cut_off: false.into(),
            bytes_a_second: 0.into(),
            sent: Counter::default(),
            received: Counter::default(),
            incoming: Mutex::new((Instant::now(), None)),
        })
    }

    /// When a packet that joins a queue at `time` has left it, unless it is dropped. The queue is
    /// empty at `free`.
    fn pass(&self, free: &mut Instant, time: Instant, packet: &[u8]) -> Option<Instant> {
        let nanos =
            (packet.len() as u64 * 1_000_000_000).checked_div(self.bytes_a_second.load(Relaxed));
        let Some(nanos) = nanos else {
            return Some(time);
        };
        (*free <= time + LONGEST_QUEUE).then(|| {
            *free = time.max(*free) + Duration::from_nanos(nanos);
            *free
        })
    }

    fn take(&self, time: Instant, packet: Vec<u8>) {
        if self.bytes_a_second.load(Relaxed) == 0 {
            return self.hand_over(&packet);
        }
        if let (free, Some(queue)) = &mut *self.incoming.lock()
            && let Some(due) = self.pass(free, time, &packet)
        {
            let _is_a_lost_packet = queue.send((due, packet));
        }
    }

    fn hand_over(&self, packet: &[u8]) {
        self.received.0.fetch_add(packet.len() as u64, Relaxed);
        let _is_a_lost_packet = self.device.send(packet);
    }

    fn reaches(&self, other: &Self) -> bool {
        self.is_cut_off.load(Relaxed) == other.is_cut_off.load(Relaxed)
    }
}

/// Carries what one place sends, and empties its incoming queue, until its device is gone.
fn carry(links: &[Link], from: &Link) {
    let (sent, on_the_way) = mpsc::sync_channel::<(Instant, &Link, Vec<u8>)>(IN_FLIGHT);
    let (queue, incoming) = mpsc::channel::<Due>();
    from.incoming.lock().1 = Some(queue);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for (due, packet) in incoming {
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                from.hand_over(&packet);
            }
        });
        scope.spawn(move || {
            for (due, to, packet) in on_the_way {
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                if from.reaches(to) {
                    to.take(due, packet);
                }
            }
        });
        let (mut buffer, mut free) = (vec![0; u16::MAX.into()], Instant::now());
        while let Ok(length) = from.device.recv(&mut buffer) {
            let packet = &buffer[..length];
            if let Some(&[10, 77, place, _]) = packet.get(DESTINATION)
                && let Some(to) = links.get(usize::from(place)).filter(|to| from.reaches(to))
                && let Some(left) = from.pass(&mut free, Instant::now(), packet)
            {
                from.sent.0.fetch_add(length as u64, Relaxed);
                let delay = Duration::from_micros(from.delay_micros.load(Relaxed));
                let _never_fails = sent.send((left + delay, to, packet.into()));
            }
        }
        drop((sent, from.incoming.lock().1.take()));
    });
}

/// It lasts for as long as the file is open, or something is in it.
fn new_namespace() -> anyhow::Result<File> {
    let mut command = Command::new("unshare");
    command.args(["--net", "cat"]).stdin(Stdio::piped());
    let mut maker = command.stdout(Stdio::piped()).spawn()?;
    let pipes = maker.stdin.as_mut().zip(maker.stdout.as_mut());
    let (input, output) = pipes.expect("they are piped");
    // The echo shows that it has left this process's namespace.
    let echo = (input.write_all(b"\n")).and_then(|()| output.read_exact(&mut [0]));
    let namespace = echo.and_then(|()| File::open(format!("/proc/{}/ns/net", maker.id())));
    maker.wait()?;
    Ok(namespace?)
}

fn enter(namespace: &File) -> anyhow::Result<()> {
    let kind = Some(LinkNameSpaceType::Network);
    Ok(move_into_link_name_space(namespace.as_fd(), kind)?)
}

fn ip(words: &str) -> anyhow::Result<()> {
    let status = Command::new("ip").args(words.split(' ')).status()?;
    ensure!(status.success(), "`ip {words}` ended with {status}");
    Ok(())
}

//! Places on one machine, with a distance between them.
//!
//! Each place is a network namespace whose only link is a TUN device. This process carries every packet
//! from one device to another, late or not at all. So a handshake takes its round trips, and a place that
//! is cut off is silent: nothing refuses a connection, or closes one. No packet leaves the machine.

use std::fs::File;
use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tun_tap::{Iface, Mode};

/// The packets that a place may have on their way.
const IN_FLIGHT: usize = 1 << 14;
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

struct Link {
    namespace: Arc<File>,
    device: Iface,
    /// For what the place sends.
    delay_micros: AtomicU64,
    is_cut_off: AtomicBool,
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
        })
    }

    fn reaches(&self, other: &Self) -> bool {
        self.is_cut_off.load(Relaxed) == other.is_cut_off.load(Relaxed)
    }
}

/// Carries what one place sends, until its device is gone.
fn carry(links: &[Link], from: &Link) {
    let (sent, on_the_way) = mpsc::sync_channel::<(Instant, &Link, Vec<u8>)>(IN_FLIGHT);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for (due, to, packet) in on_the_way {
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                if from.reaches(to) {
                    let _is_a_lost_packet = to.device.send(&packet);
                }
            }
        });
        let mut buffer = vec![0; u16::MAX.into()];
        while let Ok(length) = from.device.recv(&mut buffer) {
            let packet = &buffer[..length];
            if let Some(&[10, 77, place, _]) = packet.get(DESTINATION)
                && let Some(to) = links.get(usize::from(place)).filter(|to| from.reaches(to))
            {
                let delay = Duration::from_micros(from.delay_micros.load(Relaxed));
                let _never_fails = sent.send((Instant::now() + delay, to, packet.into()));
            }
        }
        drop(sent);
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

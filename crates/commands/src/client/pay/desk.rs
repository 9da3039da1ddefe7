//! Which numbers are this command's alone.
//!
//! The service takes two equal requests with one channel and number for one. Two clerks each pay 100
//! to one account, and both read 7 for the last number. Both hear "settled", and 100 moves.
//!
//! So a single payment takes a number that no other command can hold. It is the first of a *lane*, a
//! channel that this command named at random; or it follows a request that nobody else could send;
//! or the command that had the answer to the one before left it. A killed command leaves nothing.

use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use kedge_books::limits::MAX_CHANNELS;
use kedge_client::wire::files;
use kedge_client::{Client, Error, Payment, Settings};
use kedge_trust::{Code, Completeness, Hash};
use rand::seq::IndexedRandom;
use serde_json::json;

use super::ticket::{LANE_PREFIX, LANES, Ticket};
use crate::output::Refusal;

/// A channel is taken for good, so a bank with this many lanes uses them again.
const MOST_LANES: usize = 256;
/// So does one with this many channels, since its gateways may need the rest.
const MOST_CHANNELS: usize = MAX_CHANNELS * 3 / 4;
/// Lanes are divided among so many epochs in turn.
const GENERATIONS: u64 = 16;
/// Even then each of those has this many, so that commands which run at once seldom meet.
const LEAST_LANES: usize = 16;

/// What the commands of one machine leave for each other.
pub struct Desk {
    /// Beside the client's state if that can be written. Losing it costs only a lane.
    folder: Option<PathBuf>,
    /// Begins the name of each free number's file. No copy of the folder or the machine has the same.
    mark: Option<String>,
    pub patience: Duration,
}

impl Desk {
    pub fn new(settings: &Settings) -> Self {
        let beside = settings.state.as_ref().unwrap_or(&settings.anchor);
        let mut beside = beside.clone().into_os_string();
        beside.push(".pay");
        let user = rustix::process::geteuid().as_raw();
        let places = [
            beside.into(),
            std::env::temp_dir().join(format!("kedge-pay-{user}")),
        ];
        let folder = places.into_iter().find(|folder: &PathBuf| {
            let _ = DirBuilder::new().mode(0o700).create(folder);
            fs::symlink_metadata(folder).is_ok_and(|it| it.is_dir() && it.uid() == user)
                && files::check_writable(&folder.join("lane")).is_ok()
        });
        let mark = folder.as_ref().and_then(|folder| {
            let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
            let (place, caller) = (
                folder.metadata().ok()?,
                fs::read(&settings.certificate).ok()?,
            );
            Some(short_hash(json!([boot, place.dev(), place.ino(), caller])))
        });
        Self {
            folder,
            mark,
            patience: settings.patience,
        }
    }

    /// A number that no other command has, or will have.
    pub async fn ticket(&self, client: &Client) -> anyhow::Result<Ticket> {
        while let Some(free) = self.take().and_then(Ticket::parse) {
            if client.sequence(&free.channel()).await? + 1 == free.sequence
                && free.lane % GENERATIONS == generation(client)
            {
                return Ok(free);
            }
        }
        loop {
            let channels = client.channels().await?;
            let lanes = channels.iter().filter_map(|it| {
                Ticket::of(&it.channel, it.sequence + 2).map(|next| (&it.channel, next))
            });
            let lanes = Vec::from_iter(lanes);
            let is_full = lanes.len() >= MOST_LANES || channels.len() >= MOST_CHANNELS;
            let (now, has_room) = (generation(client), channels.len() < MAX_CHANNELS);
            let may_borrow = !has_room && has_lost_nothing(client).await?;
            let used = lanes
                .iter()
                .filter(|it| it.1.lane % GENERATIONS == now || may_borrow);
            let used = Vec::from_iter(used);
            if used.is_empty() && !has_room {
                let message = "the bank has all its channels, and none that `pay` can number safely, so \
                    nothing was paid. Give one as --channel, with its next number as --sequence";
                bail!(Refusal::new(Code::TooManyChannels, message));
            }
            let is_full = is_full && (used.len() >= LEAST_LANES || !has_room);
            let Some((channel, next)) = used.choose(&mut rand::rng()).filter(|_| is_full) else {
                let lane = rand::random_range(LANES) / GENERATIONS * GENERATIONS + now;
                let new = Ticket::new(lane, 1).expect("the lanes are whole generations");
                match lanes.iter().any(|(channel, _)| **channel == new.channel()) {
                    true => continue,
                    false => return Ok(new),
                }
            };
            if void(client, channel, next.sequence - 1).await? {
                return Ok(*next);
            }
        }
    }

    /// Leaves the lane to the next command, once the ticket's request is answered.
    pub fn leave(&self, used: Ticket) {
        if let Some(next) = Ticket::new(used.lane, used.sequence + 1) {
            self.put(next.number);
        }
    }

    /// Only one command can remove a file.
    fn take(&self) -> Option<u64> {
        let (folder, mark) = self.folder.as_ref().zip(self.mark.as_ref())?;
        fs::read_dir(folder).ok()?.flatten().find_map(|file| {
            let name = file.file_name();
            let number = name
                .to_str()?
                .strip_prefix(&format!("{mark}-{LANE_PREFIX}"))?;
            fs::remove_file(file.path()).ok()?;
            number.parse().ok()
        })
    }

    fn put(&self, number: u64) {
        if let Some((folder, mark)) = self.folder.as_ref().zip(self.mark.as_ref()) {
            let _ = File::create(folder.join(format!("{mark}-{LANE_PREFIX}{number}")));
        }
    }

    /// Waits until no other command on this machine, of any user or key, has the turn for `name`.
    /// It lasts until the result is dropped, or the process ends.
    pub async fn turn(&self, client: &Client, name: &str) -> anyhow::Result<UnixDatagram> {
        // After a call, every command has the same identity for the service.
        client.sequence(name).await?;
        let key = short_hash(json!([client.anchor().fingerprint(), name]));
        let address = SocketAddr::from_abstract_name(format!("kedge-pay-{key}"))?;
        let started = Instant::now();
        loop {
            match UnixDatagram::bind_addr(&address) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {}
                bound => return bound.context("cannot take turns with other `kedge pay` commands"),
            }
            if started.elapsed() > self.patience {
                let last = "another `kedge pay` on this machine has not finished".into();
                bail!(Error::Unavailable { last });
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

/// That of the lanes on which the service's present identity gives out numbers.
///
/// A recovery loses a lane's last payments, and its numbers go to new ones. A lost payment is run
/// again with its ticket, and hears "settled" of a new one that is equal.
fn generation(client: &Client) -> u64 {
    (client.anchor().minted_for()).map_or(0, |(_, epoch)| epoch.0 % GENERATIONS)
}

/// If so, no earlier identity has given out a number that is free again.
async fn has_lost_nothing(client: &Client) -> Result<bool, Error> {
    Ok(client.recoveries().await?.iter().all(|it| {
        matches!(
            it.completeness,
            Completeness::Quorum { .. } | Completeness::MajorityRunning { .. }
        )
    }))
}

/// Uses up a number with a request that equals no other and is always rejected, so that none which
/// is still on its way can be applied. False if another request had the number first.
pub async fn void(client: &Client, channel: &str, sequence: u64) -> Result<bool, Error> {
    let account = format!("kedge pay {:x}", rand::random::<u128>());
    let payment = Payment {
        from: account.clone(),
        to: account,
        amount: 1,
        currency: "XXX".into(),
        reference: format!("not a payment: uses up a number on {channel}"),
    };
    match client.pay(channel, sequence, &[payment]).await {
        Err(error) if error.code() == Code::SequenceConflict => Ok(false),
        answer => answer.map(|_| true),
    }
}

fn short_hash(fields: serde_json::Value) -> String {
    hex::encode(&Hash::sha256(fields.to_string().as_bytes()).0[..16])
}

//! Looks at the service, and remembers what an outage would hide: its nodes, their sites and the positions.
//!
//! Each look reads the caller's files anew, as a command would. So the console finds machines that were
//! prepared since it started, and goes on after a halt once a person has decided.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use kedge_client::Settings;
use kedge_client::wire::{DaySoFar, Nodes, Status};
use kedge_trust::Time;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::client::connection::Connection;
use crate::client::survey::{Members, Node, Survey};

const PAUSE: Duration = Duration::from_secs(1);
const RATES_KEPT: usize = 60;

pub struct Seen {
    /// Or why the last look could not be made.
    pub survey: Result<Survey, String>,
    /// When the survey ended.
    pub at: Time,
    /// By each node's name.
    pub sites: BTreeMap<String, String>,
    /// The last that could be read, and when.
    pub day: Option<(DaySoFar, Time)>,
    /// Why the last read failed.
    pub day_unread: Option<String>,
    pub rate: Rate,
    listed: Option<Nodes>,
}

impl Default for Seen {
    fn default() -> Self {
        Self {
            survey: Err("it has not looked yet".into()),
            at: Time::UNSET,
            sites: BTreeMap::new(),
            day: None,
            day_unread: None,
            rate: Rate::default(),
            listed: None,
        }
    }
}

/// The reads wait for the service to open, so the surveys go on beside them.
pub async fn keep_looking(connection: &Connection, seen: &Mutex<Seen>) -> Infallible {
    let surveying = async {
        loop {
            sleep(PAUSE).await;
            if let Err(error) = survey(connection, seen).await {
                seen.lock().survey = Err(format!("{error:#}"));
            }
        }
    };
    let reading = async {
        loop {
            let unread = read(connection, seen).await.err();
            seen.lock().day_unread = unread.map(|error| format!("{error:#}"));
            sleep(PAUSE).await;
        }
    };
    tokio::select! {
        never = surveying => never,
        never = reading => never,
    }
}

pub async fn survey(connection: &Connection, seen: &Mutex<Seen>) -> anyhow::Result<()> {
    let mut prepared = connection.prepared().ok();
    let filed_sites = prepared.as_mut().map(|it| std::mem::take(&mut it.sites));
    let members = seen.lock().members(prepared.map(Members::from));
    // It is not repeated for a slow node, since the next one follows at once.
    let mut settings = Settings {
        patience: Duration::ZERO,
        ..connection.settings()?
    };
    if !members.replicas.is_empty() {
        settings.urls = members.replicas.iter().map(|it| it.url.clone()).collect();
    }
    let survey = Survey::take(&settings, members).await?;
    seen.lock().note(survey, filed_sites.unwrap_or_default());
    Ok(())
}

async fn read(connection: &Connection, seen: &Mutex<Seen>) -> anyhow::Result<()> {
    let client = connection.client()?;
    let listed = client.nodes().await?;
    seen.lock().listed = Some(listed);
    let day = client.positions().await?;
    seen.lock().day = Some((day, SystemTime::now().into()));
    Ok(())
}

impl Seen {
    /// Those that the service last listed. While it is stopped, the operator's folder may have others,
    /// onto which it is being recovered.
    fn members(&self, prepared: Option<Members>) -> Members {
        let Some(listed) = self.listed.clone() else {
            return prepared.unwrap_or_default();
        };
        let mut members = Members {
            replicas: listed.replicas,
            spares: listed.spares,
            keepers: listed.keepers,
            mirrors: listed.mirrors,
        };
        let is_open = self.survey.as_ref().is_ok_and(|it| it.verdict.can_commit);
        if let Some(prepared) = prepared.filter(|_| !is_open) {
            members.add_unknown(prepared);
        }
        members
    }

    fn note(&mut self, survey: Survey, filed_sites: BTreeMap<String, String>) {
        for (name, site) in filed_sites {
            self.sites.entry(name).or_insert(site);
        }
        if let Some(directory) = &survey.directory {
            self.sites.clone_from(&directory.sites);
        }
        let named = |node: &Node| Some((node.witness().name.into(), node.site()?.into()));
        self.sites.extend(survey.nodes.iter().filter_map(named));
        let statuses = survey.nodes.iter().filter_map(Node::status);
        self.rate.note(statuses, Instant::now());
        (self.survey, self.at) = (Ok(survey), SystemTime::now().into());
    }
}

/// Payments a second, from the count that each node keeps of those that it has answered.
#[derive(Default)]
pub struct Rate {
    /// Oldest first.
    pub samples: VecDeque<f64>,
    last: Option<(Instant, BTreeMap<String, u64>)>,
}

impl Rate {
    /// A node counts only between two looks that it both answered, and starts at 0 after a restart.
    fn note<'a>(&mut self, statuses: impl Iterator<Item = &'a Status>, now: Instant) {
        let counts = BTreeMap::from_iter(statuses.map(|it| (it.name.clone(), it.payments)));
        if let Some((then, before)) = &self.last {
            let growth = |(name, count): (_, &u64)| count.checked_sub(*before.get(name)?);
            let paid: f64 = counts.iter().filter_map(growth).map(|it| it as f64).sum();
            if self.samples.len() == RATES_KEPT {
                self.samples.pop_front();
            }
            self.samples.push_back(paid / (now - *then).as_secs_f64());
        }
        self.last = Some((now, counts));
    }
}

#[cfg(test)]
mod tests {
    use kedge_client::wire::Role;
    use kedge_trust::Fingerprint;

    use super::*;

    #[test]
    fn a_node_that_restarts_or_returns_does_not_bend_the_rate() {
        let (mut rate, began) = (Rate::default(), Instant::now());
        let looks: [&[_]; 4] = [
            &[("a", 1000), ("b", 5000)],
            &[("a", 1200), ("b", 5100)],
            &[("a", 0)],
            &[("a", 40), ("b", 9000)],
        ];
        for (step, counts) in (0..).zip(looks) {
            let statuses = Vec::from_iter(counts.iter().map(|&(name, payments)| Status {
                payments,
                ..Status::starting(name, Role::Follower, Fingerprint([0; 32]))
            }));
            rate.note(statuses.iter(), began + Duration::from_secs(2 * step));
        }
        assert_eq!(rate.samples, [150.0, 0.0, 20.0]);
    }
}

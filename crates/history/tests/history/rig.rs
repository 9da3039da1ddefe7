//! A replica's maintenance, stepped by hand under a clock of its own.

use std::sync::Arc;
use std::time::Duration;

use kedge_history::{
    Coverage, History, Maintenance, MaintenanceStatus, Pace, Peer, Settings, Worker,
};
use kedge_store::{LocalDisk, ReplicaId, snapshot, write_atomic};

use crate::fixture::{LEDGER, Probe};

const TICK: Duration = Duration::from_millis(250);

pub struct Rig {
    pub history: History,
    pub maintenance: Maintenance,
    /// Former members, who serve files and say nothing.
    pub donors: Vec<Arc<Probe>>,
    pub disk: Arc<Probe>,
    pub now: Duration,
    id: ReplicaId,
    workers: Vec<Box<dyn Worker>>,
}

impl Rig {
    pub fn new(disk: &Arc<Probe>, archive: Option<&Arc<Probe>>, budget: Option<u64>) -> Self {
        Self::of(0, disk, LEDGER.history(disk, archive), budget)
    }

    pub fn of(id: u64, disk: &Arc<Probe>, history: History, disk_budget: Option<u64>) -> Self {
        let settings = Settings {
            id: ReplicaId(id),
            disk_budget,
            counts: true,
            is_intact: true,
            is_first_epoch: true,
            only_reads_archive: false,
        };
        Self::with(settings, disk, history)
    }

    /// A node with no room, which only reads the archive.
    pub fn keeper(disk: &Arc<Probe>, archive: &Arc<Probe>) -> Self {
        let settings = Settings {
            id: ReplicaId(7),
            disk_budget: Some(0),
            counts: true,
            is_intact: true,
            is_first_epoch: true,
            only_reads_archive: true,
        };
        Self::with(settings, disk, LEDGER.history(disk, Some(archive)))
    }

    /// A replica whose disk was replaced.
    pub fn emptied(id: u64, disk: &Arc<Probe>, archive: &Arc<Probe>) -> Self {
        Self::emptied_of(id, disk, LEDGER.history(disk, Some(archive)))
    }

    pub fn emptied_of(id: u64, disk: &Arc<Probe>, history: History) -> Self {
        let settings = Settings {
            id: ReplicaId(id),
            disk_budget: None,
            counts: false,
            is_intact: false,
            is_first_epoch: true,
            only_reads_archive: false,
        };
        Self::with(settings, disk, history)
    }

    fn with(settings: Settings, disk: &Arc<Probe>, history: History) -> Self {
        let maintenance = Maintenance::new(&history, settings);
        Self {
            workers: maintenance.workers(&history),
            history,
            maintenance,
            donors: Vec::new(),
            disk: disk.clone(),
            now: Duration::ZERO,
            id: settings.id,
        }
    }

    /// Gives each worker one step. The clock moves on once none of them has work.
    pub fn step(&mut self, members: Vec<Peer>) {
        let donor = |files: &Arc<Probe>| Peer {
            id: ReplicaId(99),
            files: files.clone(),
            is_member: false,
            votes: false,
            holdings: None,
            checked: None,
        };
        let peers = members.into_iter().chain(self.donors.iter().map(donor));
        self.maintenance
            .hear(&self.history, peers.collect(), None, self.now);
        self.maintenance.confirm(self.now, self.history.seqno());
        let paces = self
            .workers
            .iter_mut()
            .map(|worker| worker.step(&self.history, self.now));
        if paces.filter(|pace| *pace != Pace::Idle).count() == 0 {
            self.now += TICK;
        }
    }

    /// A step while the archive's workers are still waiting for their first answer.
    pub fn step_the_disks_worker(&mut self) {
        self.maintenance
            .hear(&self.history, Vec::new(), None, self.now);
        self.workers[0].step(&self.history, self.now);
        self.now += TICK;
    }

    /// A step of the uploader alone, which leaves the clock as it is.
    pub fn step_the_uploader(&mut self) -> Pace {
        self.workers[2].step(&self.history, self.now)
    }

    pub fn run_for(&mut self, span: Duration) -> MaintenanceStatus {
        run_together(std::slice::from_mut(self), span);
        self.status()
    }

    /// Runs until maintenance has long had nothing to do but retry.
    pub fn settle(&mut self) -> MaintenanceStatus {
        self.run_for(Duration::from_secs(30))
    }

    pub fn status(&self) -> MaintenanceStatus {
        self.maintenance.status(self.history.seqno(), self.now)
    }

    pub fn is_complete(&self) -> bool {
        self.status().coverage == Coverage::Complete
    }

    pub fn as_peer(&self) -> Peer {
        Peer {
            id: self.id,
            files: self.disk.clone(),
            is_member: true,
            votes: true,
            holdings: self.maintenance.holdings(),
            checked: Some(self.maintenance.checked()),
        }
    }
}

/// Runs replicas that hear of each other, under one clock.
pub fn run_together(rigs: &mut [Rig], span: Duration) {
    let end = rigs[0].now + span;
    for _ in 0..20_000 {
        let Some(now) = rigs
            .iter()
            .map(|rig| rig.now)
            .min()
            .filter(|now| *now < end)
        else {
            return;
        };
        for place in 0..rigs.len() {
            let others = rigs.iter().filter(|rig| rig.id != rigs[place].id);
            let members = others.map(Rig::as_peer).collect();
            rigs[place].now = now;
            rigs[place].step(members);
        }
    }
    panic!("a worker never comes to rest");
}

/// Maintenance restores nothing, so any whole snapshot will do.
pub fn has_snapshot_at(disk: &Probe, segment: usize) {
    let sample = LocalDisk::new(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../node/tests/released/r1"
    ));
    let file =
        snapshot::SnapshotFile::read(&sample, &snapshot::list(&sample).unwrap()[0].name).unwrap();
    for piece in file
        .packing
        .files(&file.packing.read_outline(&[&sample]).unwrap())
    {
        write_atomic(disk, &piece.name(), &piece.read(&sample).unwrap()).unwrap();
    }
    write_atomic(
        disk,
        &snapshot::name(LEDGER.sealed(segment).last()),
        &file.encode(),
    )
    .unwrap();
}

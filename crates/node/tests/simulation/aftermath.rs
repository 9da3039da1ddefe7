//! What follows every story: the operator does what the runbook says, and all is checked.

use std::collections::BTreeMap;
use std::sync::Arc;

use kedge_api::query::{HistoryQuery, Query, StateQuery};
use kedge_api::service::Service;
use kedge_books::{Principal, Transaction};
use kedge_protocol::Refusal;
use kedge_recovery::{Plan, Preview, Refused, dry_run};
use kedge_restore::{Options, Progress, Report, Sources, own_log, restore, write_sidecars};
use kedge_store::snapshot::{self, SnapshotFile};
use kedge_store::{Disk, FileSource, MemoryDisk};
use kedge_trust::{Completeness, Link, Receipt, Seqno, Sidecar};
use kedge_wire::{Listing, Page};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::dealers::LONGEST_HOLD;
use crate::tampering;
use crate::world::{Outcome, Process, SECOND, TICK, WAIT_TIMEOUT, World};

impl World {
    /// Ends every fault, and starts every machine. Unless the service recovers by itself, each is
    /// handed the newest certificate.
    pub fn mend(&mut self) {
        self.net.heal();
        let anchor = self.anchor();
        for machine in &mut self.machines {
            machine.disk.set_capacity(u64::MAX);
            machine.disk.fail_after(u64::MAX / 2);
            if self.lookout.is_none() {
                machine.certificate.set(anchor.clone());
            }
            machine.start();
        }
        // Nobody hands a keeper a certificate.
        for keeper in &mut self.keepers {
            keeper.disk.set_capacity(u64::MAX);
            keeper.disk.fail_after(u64::MAX / 2);
            keeper.start();
        }
    }

    /// Runs the recover command to its end.
    pub fn recover(&mut self, adjust: impl FnOnce(&mut Plan)) -> Result<Report, Refusal> {
        let mut plan = self.operator.plan();
        adjust(&mut plan);
        self.have_approved(&mut plan)?;
        let run = self.operator.begin(plan, None);
        let has_ended = self.run_until(4 * WAIT_TIMEOUT, |world| {
            world.operator.result(run).is_some()
        });
        assert!(has_ended, "the recover command hangs\n{}", self.describe());
        let result = self.operator.result(run).expect("it has ended");
        result.cloned().map_err(Refusal::clone)
    }

    pub fn dry_run(&mut self, plan: &Plan) -> Result<Preview, Refused> {
        let (plan, network) = (plan.clone(), self.net.port(self.operator.key));
        self.command(async move {
            let (mut preview, staging) = dry_run(plan, network).await?;
            preview.staged = staging.await;
            Ok(preview)
        })
    }

    /// Runs `work` to its end, in a process of its own.
    pub fn command<T: Send + 'static>(
        &mut self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let process = Process::new(self.random.random());
        let mut task = process.spawn(work);
        loop {
            process.run_for(TICK);
            self.step();
            if let Outcome::Done(answer) = task.outcome() {
                return answer;
            }
        }
    }

    /// Mends everything, runs an interrupted recovery again, and checks the outcome.
    #[track_caller]
    pub fn finish(&mut self) {
        self.reopen();
        self.audit();
    }

    #[track_caller]
    pub fn reopen(&mut self) {
        self.mend();
        self.expect("the recover commands end", |world| {
            !world.operator.is_busy()
        });
        if self.operator.is_unfinished() {
            self.mend();
            self.run_for(5 * SECOND);
            let recovered = self.recover(|_| {});
            assert!(recovered.is_ok(), "{recovered:?}\n{}", self.describe());
        }
    }

    /// Checks that the service is back, whole, and has kept every promise.
    #[track_caller]
    pub fn audit(&mut self) {
        self.mend();
        self.banks.targets.clear();
        self.banks.resume();
        self.until_acknowledged(5);
        self.banks.wind_down();
        self.expect("no request is in doubt", |world| world.banks.is_idle());
        let replicas = self.until_whole();
        if let Some(dealt) = self.banks.dealers.last_dealt() {
            // A ledger that is ahead of the clocks goes at half speed.
            let slowness = if dealt > self.true_time() { 2 } else { 1 };
            self.run_for(slowness * LONGEST_HOLD + SECOND);
        }
        let mut balances = BTreeMap::new();
        for place in replicas.iter().copied() {
            // A cut's evidence can be committed, and seen by a bank, after the last page was made.
            let mut earlier = Vec::new();
            let ledger = loop {
                let known = self.banks.record.known_committed();
                let ledger = self.read_ledger(place);
                assert!(ledger.len() as u64 >= known.0, "P1: it ends before {known}");
                assert!(ledger.starts_with(&earlier), "P1: two reads differ");
                if known == self.banks.record.known_committed() {
                    break ledger;
                }
                tracing::info!("the ledger grew past {known} while r{place} was read");
                earlier = ledger;
            };
            balances = self.banks.record.check(&ledger);
            self.banks.dealers.check(&ledger);
            self.banks.pen.check(&ledger);
            self.check_closings(place, &ledger);
        }
        self.check_receipts(&replicas);
        // A replica applies what others have committed, and may not have written it yet.
        self.run_for(3 * SECOND);
        self.check_lineage(&replicas);
        self.check_keepers(&replicas);
        let place = *replicas.choose(&mut self.random).unwrap();
        self.check_restores(place, &balances);
        replicas
            .iter()
            .for_each(|place| self.check_snapshots(*place));
    }

    /// Waits until the replicas in the directory all vote, are open and hold all history.
    fn until_whole(&mut self) -> Vec<usize> {
        let everyone = Vec::from_iter(0..self.machines.len());
        let Listing {
            replicas, as_of, ..
        } = self.directory(&everyone);
        let is_listed = |place: &usize| replicas.contains(&self.machines[*place].member);
        let places: Vec<_> = everyone.into_iter().filter(is_listed).collect();
        self.until_open(places.clone());
        self.expect(
            "every replica is current, votes and holds all history",
            |world| {
                places.iter().all(|place| {
                    world.machines[*place].status().is_some_and(|status| {
                        let is_current = status.history_complete && status.commit >= as_of;
                        is_current
                            && status
                                .voters
                                .iter()
                                .eq(replicas.iter().map(|one| &one.name))
                    })
                })
            },
        );
        places
    }

    pub fn directory(&mut self, places: &[usize]) -> Listing {
        serde_json::from_slice(&self.ask(places, Query::State(StateQuery::Directory))).unwrap()
    }

    pub fn ask(&mut self, places: &[usize], query: Query) -> bytes::Bytes {
        let answer = self.insist(places.iter().copied(), |replica| {
            let query = query.clone();
            async move { replica.query(Principal::Operator, query).await }
        });
        answer.into_body().expect("the operator reads by seqno")
    }

    pub fn read_ledger(&mut self, place: usize) -> Vec<Transaction> {
        let (mut ledger, mut next) = (Vec::new(), Some(Seqno(1)));
        while let Some(from) = next {
            let query = Query::page(from, 10_000);
            let page: Page = serde_json::from_slice(&self.ask(&[place], query)).unwrap();
            ledger.extend(page.transactions);
            next = page.next;
        }
        ledger
    }

    /// Receipts that were saved under any identity verify against today's.
    fn check_receipts(&mut self, replicas: &[usize]) {
        let saved = self
            .banks
            .record
            .receipts
            .choose_multiple(&mut self.random, 4);
        let saved: Vec<_> = saved
            .map(|bytes| Receipt::from_bytes(bytes).unwrap())
            .collect();
        for receipt in saved {
            let chain = self.ask(
                replicas,
                Query::History(HistoryQuery::Sidecar(receipt.seqno())),
            );
            let chain = Sidecar::from_bytes(&chain).unwrap();
            receipt
                .verify(&self.anchor(), Some(&chain))
                .expect("P1: a receipt verifies");
        }
    }

    /// A bank that holds only the first certificate follows every recovery that lost nothing, from
    /// any replica, and no other.
    fn check_lineage(&mut self, replicas: &[usize]) {
        let held = self.first_anchor.clone();
        for place in replicas.iter().filter(|_| held.roster().is_some()) {
            let from = Some(held.fingerprint());
            let lineage = self.insist([*place], |replica| async move { replica.lineage(from) });
            let is_signed = |link: &&Link| {
                (lineage.keeper_successions.iter()).any(|one| one.statement.link == **link)
            };
            let (signed, unsigned): (Vec<_>, Vec<_>) = lineage.links.iter().partition(is_signed);
            let is_lossless = |link: &&&Link| link.claims().may_be_followed();
            // Keepers sign an attested succession too, or a choice among their branches, for each other.
            let is_for_keepers = |link: &Link| {
                matches!(
                    link.claims().completeness,
                    Completeness::MajorityAttested { .. } | Completeness::LossAccepted { .. }
                ) && (lineage.keeper_successions.iter()).any(|one| one.statement.link == *link)
            };
            assert!(
                signed
                    .iter()
                    .all(|link| is_lossless(&link) || is_for_keepers(link)),
                "r{place}"
            );
            let missing =
                Vec::from_iter(unsigned.iter().filter(is_lossless).map(|one| one.claims()));
            assert!(missing.is_empty(), "r{place}: nobody signed {missing:?}");
            match lineage.follow(&held, None) {
                Ok(followed) => {
                    assert!(!lineage.links.iter().any(is_for_keepers), "r{place}");
                    assert_eq!(*followed.anchor(), self.anchor());
                }
                Err(halt) => assert!(
                    !unsigned.is_empty() || lineage.links.iter().any(is_for_keepers),
                    "r{place}: {halt}"
                ),
            }
        }
    }

    fn sources(&self, disk: &MemoryDisk) -> Sources {
        let file_sources = [disk].into_iter().chain(&self.archive);
        let file_sources = file_sources.map(|disk| Arc::new(disk.clone()) as Arc<dyn FileSource>);
        Sources {
            sources: file_sources.collect(),
        }
    }

    /// A copy of a machine's disk, with a fresh sidecar for every snapshot.
    fn copy_with_sidecars(&self, place: usize) -> MemoryDisk {
        let (disk, anchor) = (self.machines[place].disk.backup(), self.anchor());
        let (tail, sources) = (own_log(&disk, &anchor).unwrap(), self.sources(&disk));
        write_sidecars(
            Arc::new(disk.clone()),
            &sources,
            &anchor,
            &tail,
            &Progress::default(),
        )
        .unwrap();
        disk
    }

    /// P2 and P3: whatever is done to snapshots and sidecars, the state is that of a full replay.
    fn check_restores(&mut self, place: usize, balances: &BTreeMap<String, i64>) {
        let (disk, anchor) = (self.copy_with_sidecars(place), self.anchor());
        let (tail, sources) = (own_log(&disk, &anchor).unwrap(), self.sources(&disk));
        let digest = |full_replay| {
            let options = Options {
                full_replay,
                ..Options::default()
            };
            let restored = restore(&sources, &anchor, &tail, &options).unwrap();
            let finished = restored.finish(&tail).unwrap();
            let found = finished.executor.state().balances();
            let found: BTreeMap<_, _> = found.map(|(id, sum)| (id.into_owned(), sum)).collect();
            assert_eq!(found, *balances, "P2: {:?}", finished.report);
            finished.report.state_digest
        };
        // A damaged sealed segment may still be waiting for the scrub.
        let replayed = digest(!self.machines[place].is_tampered);
        assert_eq!(digest(false), replayed, "P2: as it is");
        if !self.machines[place].is_tampered {
            for _ in 0..self.random.random_range(1..12) {
                tampering::spoil_snapshots(&disk, &mut self.random);
            }
            assert_eq!(digest(false), replayed, "P2 or P3: after tampering");
            let later = snapshot::list(&disk).unwrap().into_iter().skip(1);
            later.for_each(|snapshot| disk.remove(&snapshot.name).unwrap());
            for _ in 0..3 {
                tampering::spoil_slices(&disk, &mut self.random);
                assert_eq!(digest(false), replayed, "P2: with slices spoilt");
            }
        }
    }

    /// Every snapshot that a replica published verifies, whatever crashed around it.
    fn check_snapshots(&self, place: usize) {
        if self.machines[place].is_tampered {
            return;
        }
        let disk = self.copy_with_sidecars(place);
        for listed in snapshot::list(&disk).unwrap() {
            let SnapshotFile { receipt, packing } =
                SnapshotFile::read(&disk, &listed.name).unwrap();
            let sidecar = disk.read(&snapshot::sidecar_name(&listed.name), 0..u64::MAX);
            let sidecar = sidecar
                .ok()
                .map(|bytes| Sidecar::from_bytes(&bytes).unwrap());
            let proven = receipt.verify(&self.anchor(), sidecar.as_ref()).unwrap();
            let loaded = snapshot::load(&[&disk], &packing, &proven.evidence().unwrap());
            loaded.unwrap_or_else(|error| panic!("r{place}: {error}"));
        }
    }
}

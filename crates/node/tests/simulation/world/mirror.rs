//! One machine with the real mirror on it.

use std::sync::Arc;

use kedge_api::service::{Service, Status};
use kedge_books::Member;
use kedge_mirror::{MirrorNode, Setup};
use kedge_store::MemoryDisk;
use kedge_trust::{OwnKey, ServiceKey};
use rand::Rng;
use tokio::sync::mpsc;

use super::keys::Certificate;
use super::network::{Listener, Net};
use super::process::Process;
use super::{TICK, World};

pub struct Mirror {
    pub member: Member,
    pub certificate: Arc<Certificate>,
    own_seed: [u8; 32],
    /// Its data directory, and the folder of its key.
    disks: [MemoryDisk; 2],
    net: Net,
    running: Option<(Arc<MirrorNode>, Process)>,
}

impl World {
    /// Prepares the world's one mirror, which is not running yet.
    pub fn prepare_mirror(&mut self) -> Member {
        kedge_mirror::seed_thread(self.random.random());
        let own_seed = self.random.random();
        let member = Member {
            name: "mirror".into(),
            url: "https://mirror".into(),
            key: OwnKey::from_seed(own_seed).fingerprint(),
        };
        self.mirror = Some(Mirror {
            member: member.clone(),
            certificate: Arc::new(Certificate::new(self.anchor())),
            own_seed,
            disks: [(); 2].map(|()| MemoryDisk::new(self.random.random())),
            net: self.net.clone(),
            running: None,
        });
        member
    }
}

impl Mirror {
    pub fn start(&mut self, peers: Vec<Member>, seed: u64) {
        if self.running.is_some() {
            return;
        }
        let [disk, key_folder] = self.disks.clone().map(|disk| Arc::new(disk) as _);
        let setup = Setup {
            name: self.member.name.clone(),
            spki: ServiceKey::from_seed(self.own_seed)
                .public()
                .spki()
                .to_vec(),
            network: self.net.port(self.member.key),
            disk,
            key_folder,
            named_by_root: None,
            peers,
        };
        let (process, file) = (Process::new(seed), self.certificate.clone());
        let node = process.call(|| MirrorNode::start(setup, file)).unwrap();
        let (accept, mut callers) = mpsc::unbounded_channel();
        let serving = node.clone();
        let listener = Listener {
            accept,
            files: None,
        };
        self.net.listen(self.member.key, Some(listener));
        process.spawn(async move {
            while let Some((key, stream)) = callers.recv().await {
                let node = serving.clone();
                tokio::spawn(async move { node.serve_peer(key, stream).await });
            }
        });
        self.running = Some((node, process));
    }

    pub fn kill(&mut self) {
        self.net.listen(self.member.key, None);
        self.running = None;
        self.disks = self.disks.each_ref().map(MemoryDisk::restart);
    }

    pub fn status(&self) -> Option<Status> {
        let (node, process) = self.running.as_ref()?;
        Some(process.call(|| node.status()))
    }

    pub fn step(&self) {
        let _span = tracing::info_span!("", "mirror").entered();
        (self.running.iter()).for_each(|(_, process)| process.run_for(TICK));
    }
}

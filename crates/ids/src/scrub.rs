//! Notices files of runs that have gone or changed, before a look-up needs them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kedge_store::ids::IDS;
use kedge_store::{InFile, Result};

use crate::run::Run;
use crate::{Cover, Files};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A look reads on until it has read this many bytes.
const BYTES_A_LOOK: u64 = 4 << 20;
/// Rot changes no file's version, so all are read again this often.
const PASS_EVERY: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub struct Scrub {
    next_look: Duration,
    next_pass: Duration,
    /// The version that each file had when it was last read.
    checked: BTreeMap<String, u64>,
}

impl Scrub {
    /// Checks what has changed, if a look is due. Gives the names of the files that it saw.
    pub fn look(
        &mut self,
        files: &Files,
        cover: &Cover,
        secret: &[u8; 32],
        now: Duration,
    ) -> Result<BTreeSet<String>> {
        if now < self.next_look {
            return Ok(BTreeSet::new());
        }
        self.next_look = now + LOOK_EVERY;
        if now >= self.next_pass {
            self.next_pass = now + PASS_EVERY;
            self.checked.clear();
        }
        let listed = BTreeMap::from_iter(files.disk.list_versions(IDS).in_file(IDS)?);
        self.checked
            .retain(|name, version| listed.get(name) == Some(version));
        let (near, mut read) = (files.near(), 0);
        let mut is_due = |name: &String, length| match listed.get(name) {
            Some(version) if read < BYTES_A_LOOK && !self.checked.contains_key(name) => {
                self.checked.insert(name.clone(), *version);
                read += length;
                true
            }
            version => version.is_none(),
        };
        for run in cover.runs() {
            let name = run.header_name();
            if run.has_header.load(Relaxed) && is_due(&name, 0) {
                let found = Run::read(&near, &name, secret, None);
                run.has_header
                    .store(found.is_ok_and(|it| it.root == run.root), Relaxed);
            }
            for part in &run.parts {
                if is_due(&part.name, part.length()) {
                    // A read that fails marks the part for repair.
                    drop(part.file(&near));
                }
            }
        }
        Ok(listed.into_keys().collect())
    }
}

//! New machines that lean on an archive.

use std::path::PathBuf;

use super::Site;
use crate::harness::{Caller, Witness, alter, eventually, files_under, scratch};

impl Site {
    fn until_all_say(
        &self,
        numbers: std::ops::Range<usize>,
        field: &str,
        value: serde_json::Value,
    ) {
        for url in &self.urls[numbers] {
            eventually(field, || {
                let operator = Caller::new(
                    &self.office().join("service.pem"),
                    &self.office().join("operator"),
                );
                let reply = operator
                    .get(url, "/v1/status")
                    .ok()
                    .filter(|reply| reply.status == 200)?;
                (reply.json()[field] == value).then_some(())
            });
        }
    }
}

#[test]
fn old_machines_retired_once_history_is_complete_leave_no_damaged_copy_as_the_only_one() {
    let (mut site, archive) = (Site::new(6), scratch());
    site.settings = format!(
        "archive = '{}'\ndisk_budget = '1GB'\n",
        archive.path().display()
    );
    site.prepare("", 0..3);
    let witness = Witness::at(&site.office(), site.urls[..3].to_vec());
    (0..30).for_each(|_| _ = witness.pay(40));
    let is_segment = |path: &PathBuf| path.extension().unwrap() == "segment";
    let old = eventually("the old segments are archived", || {
        let files = files_under(&archive.path().join("ledger")).into_iter();
        Some(Vec::from_iter(files.filter(is_segment).take(20))).filter(|old| old.len() == 20)
    });
    for path in &old {
        alter(path, |bytes| bytes[2000] ^= 1);
    }

    site.prepare("--add", 3..6);
    site.recover("--onto r3,r4,r5").ok();
    witness.move_to(site.urls[3..].to_vec());
    site.until_all_say(3..6, "history_complete", true.into());
    (0..3).for_each(|number| site.destroy(number));
    site.recover("--full-replay").ok();
    witness.check();
}

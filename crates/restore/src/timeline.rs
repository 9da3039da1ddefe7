//! When each step of a restore ended, for one line in the log. Steps may overlap.

use std::fmt;
use std::time::Instant;

use bytesize::ByteSize;
use kedge_reader::Meter;
use parking_lot::Mutex;

/// A restore that rejects thousands of snapshots logs only its first steps.
const MOST_MARKS: usize = 16;

pub(crate) struct Timeline {
    started: Instant,
    meter: Meter,
    marks: Mutex<Vec<String>>,
}

impl Timeline {
    pub fn new(meter: Meter) -> Self {
        Timeline {
            started: Instant::now(),
            meter,
            marks: Mutex::default(),
        }
    }

    /// Notes that `step` has ended, with all that has been read by now.
    pub fn mark(&self, step: &str) {
        let (seconds, reads) = (self.started.elapsed().as_secs_f64(), self.meter.reads());
        let (bytes, mut marks) = (ByteSize(self.meter.bytes()), self.marks.lock());
        if marks.len() < MOST_MARKS {
            let bytes = bytes.display().si();
            marks.push(format!("{step} at {seconds:.2} s ({reads} reads, {bytes})"));
        }
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.marks.lock().join(", "))
    }
}

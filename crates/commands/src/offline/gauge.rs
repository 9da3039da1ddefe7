//! Shows a restore's progress and the time left on standard error.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use indicatif::{HumanDuration, ProgressBar, ProgressStyle};
use kedge_restore::{Progress, Reading};

const REDRAW: Duration = Duration::from_millis(100);
/// How often a line is written where there is no terminal to draw on, as in a log file.
const REPORT: Duration = Duration::from_secs(10);

/// Runs `work`, showing `progress` until it returns.
pub fn showing<T>(progress: &Arc<Progress>, work: impl FnOnce() -> T) -> T {
    let (_running, ended) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        let _running = _running;
        scope.spawn(move || {
            let style =
                ProgressStyle::with_template("{bar:30} {msg}").expect("the template is valid");
            let bar = ProgressBar::no_length().with_style(style);
            let mut reported = Instant::now();
            while ended.recv_timeout(REDRAW) == Err(RecvTimeoutError::Timeout) {
                let reading = progress.reading();
                bar.set_length(reading.total.max(1));
                bar.set_position(reading.done);
                bar.set_message(describe(&reading));
                if bar.is_hidden() && reported.elapsed() >= REPORT {
                    crate::output::Output::new(false).say(describe(&reading));
                    reported = Instant::now();
                }
            }
            bar.finish_and_clear();
        });
        work()
    })
}

fn describe(reading: &Reading) -> String {
    let Some(seconds) = reading.seconds_left else {
        return reading.phase.to_string();
    };
    let percent = reading.done as f64 * 100.0 / reading.total as f64;
    let left = HumanDuration(Duration::try_from_secs_f64(seconds).unwrap_or_default());
    format!("{}: {percent:.0}%, about {left} left", reading.phase)
}

#[cfg(test)]
mod tests {
    use kedge_restore::Phase;

    use super::*;

    #[test]
    fn a_reading_says_the_phase_the_share_done_and_the_time_left() {
        let reading = Reading {
            phase: Phase::FullReplay,
            done: 1,
            total: 4,
            seconds_left: Some(180.0),
        };
        assert_eq!(
            describe(&reading),
            "replaying in full: 25%, about 3 minutes left"
        );
    }
}

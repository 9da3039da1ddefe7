//! How long each step of a recovery took.

use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;

#[derive(Debug, Clone, Serialize)]
pub struct StepTime {
    pub name: &'static str,
    pub seconds: f64,
}

pub(super) struct Stopwatch {
    began: Instant,
    lap_began: Instant,
    pub steps: Vec<StepTime>,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self {
            began: Instant::now(),
            lap_began: Instant::now(),
            steps: Vec::new(),
        }
    }

    pub fn lap(&mut self, name: &'static str) {
        let began = std::mem::replace(&mut self.lap_began, Instant::now());
        let seconds = (self.lap_began - began).as_secs_f64();
        self.steps.push(StepTime { name, seconds });
    }

    pub fn total(&self) -> Duration {
        self.began.elapsed()
    }
}

//! How long replicas wait for a leader, and the other waits that follow from it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// For this long after hearing from a leader, a replica votes for no other. A leader needs an answer
/// from a majority within it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct LeaderTimeout(Duration);

const SHORTEST: Duration = Duration::from_millis(350);
/// Many calls between nodes wait no longer than this.
const LONGEST: Duration = Duration::from_secs(1);

impl LeaderTimeout {
    pub fn get(self) -> Duration {
        self.0
    }

    /// The wait for an answer that needs no sync, from any replica that is near enough to be led.
    pub(crate) fn for_a_call(self) -> Duration {
        self.0 * 10 / 7
    }
}

impl Default for LeaderTimeout {
    fn default() -> Self {
        Self(SHORTEST)
    }
}

impl TryFrom<String> for LeaderTimeout {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        (humantime::parse_duration(&text).ok())
            .filter(|time| (SHORTEST..=LONGEST).contains(time))
            .map(Self)
            .ok_or("leader_timeout is a time from 350ms to 1s")
    }
}

impl From<LeaderTimeout> for String {
    fn from(timeout: LeaderTimeout) -> Self {
        humantime::format_duration(timeout.0).to_string()
    }
}

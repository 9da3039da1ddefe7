//! The ids that made-up payments carry.

use kedge_books::PaymentId;
use kedge_trust::Time;
use rand::Rng;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Ids {
    /// UUIDv4s, such as UETRs, and no channel
    Random,
    /// UUIDv7s, as the clients make, and no channel
    V7,
    /// Numbered requests on channels
    None,
}

impl Ids {
    pub fn draw(self, rng: &mut impl Rng, now: Time) -> Option<PaymentId> {
        match self {
            Self::Random => Some(PaymentId::v4(rng.random())),
            Self::V7 => Some(PaymentId::v7(now, rng.random())),
            Self::None => None,
        }
    }

    /// One that no earlier run has used, whatever its seed.
    pub fn fresh(self) -> Option<PaymentId> {
        self.draw(&mut rand::rng(), std::time::SystemTime::now().into())
    }
}

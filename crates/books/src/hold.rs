//! Holds as banks ask for them, and the decisions that end them.

use std::collections::HashSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::id_check::IdCheck;
use crate::id_key::IdKey;
use crate::limits::{self, Invalid, MAX_HOLD_MILLIS};
use crate::orders::Checked;
use crate::payment_id::PaymentId;
use crate::record::BankId;

/// Reserves a payment's amount until it is confirmed or refused, or its time is up.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    /// How many milliseconds it lasts, from the time at which it is recorded.
    #[schema(minimum = 1, maximum = 86_400_000)]
    pub ms: u32,
    /// The bank that confirms or refuses it. The default is the payee's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decider: Option<String>,
}

impl Hold {
    pub(crate) fn check(&self) -> Result<(), Invalid> {
        if !(1..=MAX_HOLD_MILLIS).contains(&self.ms) {
            let problem = format!("must be from 1 to {MAX_HOLD_MILLIS}, and is {}", self.ms);
            return Err(Invalid::field("hold.ms", problem));
        }
        (self.decider.iter()).try_for_each(|bank| limits::check_name("hold.decider", bank))
    }
}

/// A decider's word on one hold.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Decision {
    /// The bank that sent the payment.
    pub bank: String,
    #[schema(value_type = String, min_length = 1, max_length = 64)]
    pub id: PaymentId,
    /// True settles the payment, and false releases its amount.
    pub confirm: bool,
    /// The decider's word that this confirmation was answered `settled` before an accepted loss. Until
    /// it acknowledges that loss, the hold then settles even if it is overdue.
    #[serde(default)]
    pub was_settled: bool,
}

/// One bank's valid request of decisions. Cloning is cheap.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Fields", into = "Fields")]
pub struct Decisions {
    pub(crate) decider: String,
    items: Arc<[Decision]>,
    pub(crate) is_atomic: bool,
    /// That of each hold's id. They are hashed here, so that the thread that executes need not.
    pub(crate) keys: Arc<[IdKey]>,
    pub(crate) check: IdCheck,
    pub(crate) order: Option<Arc<Checked>>,
}

/// The decider, its decisions, and whether they are atomic.
type Fields = (String, Arc<[Decision]>, bool);

impl Decisions {
    pub fn as_slice(&self) -> &[Decision] {
        &self.items
    }
}

impl From<Decisions> for Fields {
    fn from(decisions: Decisions) -> Self {
        (decisions.decider, decisions.items, decisions.is_atomic)
    }
}

impl TryFrom<Fields> for Decisions {
    type Error = Invalid;

    fn try_from((decider, items, is_atomic): Fields) -> Result<Self, Invalid> {
        limits::check_items(items.len())?;
        limits::check_name("bank", &decider)?;
        let (mut scratch, mut seen) = (Vec::new(), HashSet::new());
        let mut key_of = |decision: &Decision| {
            limits::check_name("bank", &decision.bank)?;
            if decision.was_settled && !decision.confirm {
                let problem = "goes only with a confirmation".into();
                return Err(Invalid::field("was_settled", problem));
            }
            let key = BankId::of(&decision.bank, &decision.id).key_in(&mut scratch);
            match is_atomic && !seen.insert(key) {
                true => Err(Invalid::twice_in_group()),
                false => Ok(key),
            }
        };
        let keys = (items.iter().enumerate())
            .map(|(index, item)| key_of(item).map_err(|it| it.within("decisions", index)));
        Ok(Self {
            keys: keys.collect::<Result<_, _>>()?,
            decider,
            items,
            is_atomic,
            check: IdCheck::Due,
            order: None,
        })
    }
}

//! The flags that make a payment a hold or a return, or give it a deadline or an attachment.

use std::path::PathBuf;

use anyhow::ensure;
use kedge_books::PaymentRef;
use kedge_books::limits::{MAX_ATTACHMENT_BYTES, MAX_HOLD_MILLIS};
use kedge_client::wire::parse_time;
use kedge_client::{Attachment, Hold, PaymentName};
use kedge_trust::{Code, Time};

use super::packed::Packed;
use super::{IdSource, Row};
use crate::admin::folder;
use crate::client::table::word;
use crate::output::Refusal;

#[derive(clap::Args)]
pub struct Terms {
    /// Set the amount aside for this long, such as 7s, and settle only if `kedge decide` confirms it
    #[arg(long, value_name = "TIME", value_parser = hold_millis)]
    hold: Option<u32>,
    /// The bank that confirms or refuses the hold [default: the payee's]
    #[arg(long, value_name = "BANK", requires = "hold")]
    decider: Option<String>,
    /// Have it rejected if it reaches the ledger after this time, such as 2027-01-31T16:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    not_after: Option<Time>,
    /// Pay back, wholly or in part, the payment that this bank sent with this id
    #[arg(long, num_args = 2, value_names = ["BANK", "ID"], action = clap::ArgAction::Set)]
    #[arg(conflicts_with = "file")]
    returns: Vec<String>,
    /// A file of up to 8 KiB that both banks can read with the payment
    #[arg(long, value_name = "FILE", conflicts_with = "file")]
    attachment: Option<PathBuf>,
}

pub fn hold_millis(text: &str) -> Result<u32, &'static str> {
    let time = humantime::parse_duration(text).ok();
    time.and_then(|time| time.as_millis().try_into().ok())
        .filter(|millis| (1..=MAX_HOLD_MILLIS).contains(millis))
        .ok_or("a hold lasts from 1ms to 24h, such as 7s")
}

impl Terms {
    /// Gives them to each row in place of its own, and checks the rows.
    pub(super) fn add_to(&self, rows: &mut [Row], is_message: bool) -> anyhow::Result<()> {
        let refusal = |why: kedge_books::Invalid| Refusal::new(Code::BadRequest, why.to_string());
        let mut returns = None;
        if let [bank, id] = &self.returns[..] {
            let (bank, id) = (bank.clone(), id.parse().map_err(refusal)?);
            returns = Some(Box::new(PaymentName { bank, id }));
        }
        let mut attachment = None;
        if let Some(path) = &self.attachment {
            let bytes = folder::read_at_most(path, MAX_ATTACHMENT_BYTES)?;
            ensure!(
                bytes.len() <= MAX_ATTACHMENT_BYTES,
                "{} is larger than the {MAX_ATTACHMENT_BYTES} bytes that an attachment may be",
                path.display()
            );
            attachment = Some(Attachment(bytes));
        }
        for row in rows {
            let mut it = row.payment.unpack();
            let sets_times = self.hold.is_some() || self.not_after.is_some();
            ensure!(
                !(is_message && sets_times && it.not_after.is_some()),
                "transaction {} has its own deadline, which --hold or --not-after could outlast; \
                 leave those out, and give any hold in the file of agents",
                word(row.line)
            );
            it.returns = returns.clone().or(it.returns);
            it.attachment = attachment.clone().or(it.attachment);
            if let Some(ms) = self.hold {
                let decider = self.decider.clone().or_else(|| it.hold.take()?.decider);
                it.hold = Some(Hold { ms, decider });
            }
            it.not_after = self.not_after.or(it.not_after);
            // No search by values finds an open hold, so a batch that lost its name would pay again.
            let is_plain = matches!((&it.hold, &it.returns, &it.attachment), (None, None, None));
            ensure!(
                is_plain || row.source != IdSource::Derived,
                "line {} needs an id, since it is a hold or a return, or has an attachment",
                word(row.line)
            );
            let id = Some(row.asked.first);
            (PaymentRef {
                id,
                ..it.borrowed()
            }
            .check())
            .map_err(refusal)?;
            row.payment = Packed::new(it);
        }
        Ok(())
    }
}

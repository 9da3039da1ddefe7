//! `kedge policy`: the directory's settings.

use std::convert::Infallible;

use anyhow::ensure;
use kedge_books::Signers;
use kedge_client::Change;
use kedge_client::wire::Listing;
use kedge_node::config::{RecoverAfter, TimeOfDay, TimeZone, Unsigned, day_rule};
use kedge_trust::{BanksFollow, Epoch};
use serde_json::json;

use super::changes::Changer;
use super::rows::minor_units;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Policy {
    /// Which recoveries banks follow by themselves: lossless or approved
    #[arg(long, value_name = "WORD")]
    banks_follow: Option<BanksFollow>,
    /// The site in which a node stands; repeat the flag, or separate several with commas
    #[arg(long, value_name = "NODE=SITE", value_delimiter = ',', value_parser = site)]
    site: Vec<Change>,
    /// Forget payment ids after this many days, to bound their memory; or off
    #[arg(long, value_name = "DAYS", value_parser = days)]
    forget_ids_after: Option<Change>,
    /// Recover with nobody acting, once the keepers have missed a leader this long, as in 1s; or off
    #[arg(long, value_name = "TIME")]
    recover_after: Option<RecoverAfter>,
    /// The time of day at which each business date ends. If today's has passed, today closes at once
    #[arg(long, value_name = "HH:MM")]
    day_ends: Option<TimeOfDay>,
    /// The zone of that time: a name such as Europe/Berlin, or a POSIX rule
    #[arg(long, value_name = "ZONE")]
    time_zone: Option<TimeZone>,
    /// The most credit that one bank, or each, may have in a currency, in minor units; or off
    #[arg(long, value_name = "[BANK:]CURRENCY=AMOUNT", value_parser = credit_cap)]
    credit_cap: Vec<Change>,
    /// Refuse the unsigned writes of a bank, of the operators, or of all and of every new bank
    #[arg(long, value_name = "BANK|operators|all", value_parser = signers)]
    require_signatures: Vec<Change>,
    /// Take a bank's unsigned writes again, which an intruder could then forge
    #[arg(long, value_name = "BANK")]
    allow_unsigned: Vec<String>,
    /// Let holds from before the loss that began this epoch expire, without their deciders' word
    #[arg(long, value_name = "EPOCH")]
    release_holds: Option<u64>,
    #[command(flatten)]
    changer: Changer,
}

fn days(text: &str) -> Result<Change, &'static str> {
    let days = (text != "off").then(|| text.parse()).transpose();
    days.map(Change::ForgetIdsAfter)
        .map_err(|_| "give a number of days, from 1, or off")
}

fn signers(text: &str) -> Result<Change, Infallible> {
    Ok(Change::RequireSignatures(match text {
        "all" => Signers::All,
        "operators" => Signers::Operators,
        bank => Signers::Bank(bank.into()),
    }))
}

fn site(text: &str) -> Result<Change, &'static str> {
    let (name, site) = text.split_once('=').ok_or("write it as NODE=SITE")?;
    let (name, site) = (name.into(), site.into());
    Ok(Change::Site { name, site })
}

pub fn credit_cap(text: &str) -> Result<Change, String> {
    let (whose, amount) = (text.rsplit_once('=')).ok_or("write it as EUR=1000 or BANK:EUR=1000")?;
    let (bank, currency) = match whose.rsplit_once(':') {
        Some((bank, currency)) => (Some(bank.into()), currency),
        None => (None, whose),
    };
    Ok(Change::CreditCap {
        bank,
        currency: currency.into(),
        amount: (amount != "off").then(|| minor_units(amount)).transpose()?,
    })
}

impl Policy {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let (mut changes, changer) = (self.site, self.changer);
        changes.extend(self.banks_follow.map(Change::BanksFollow));
        changes.extend(self.forget_ids_after);
        changes.extend(self.recover_after.map(RecoverAfter::change));
        changes.extend(self.credit_cap);
        if self.day_ends.is_some() || self.time_zone.is_some() {
            let now = changer.connection.client()?.directory().await?.day_rule;
            let rule = day_rule(
                now.unwrap_or_default(),
                self.day_ends,
                self.time_zone.as_ref(),
            );
            changes.extend(rule.map(Change::DayEnds));
        }
        changes.extend(self.require_signatures);
        changes
            .extend((self.allow_unsigned.into_iter()).map(|bank| Change::AllowUnsigned { bank }));
        let released = self.release_holds.map(Epoch);
        changes.extend(released.map(|epoch| Change::ReleaseHolds { epoch }));
        if !changes.is_empty() {
            return changer.set(&changes, "The policy is changed.", out).await;
        }
        ensure!(
            !(changer.only_plans() || changer.is_approved()),
            "give a setting to change; `kedge policy --help` lists them"
        );
        show(&changer.connection.client()?.directory().await?, out)
    }
}

fn show(now: &Listing, out: Output) -> anyhow::Result<()> {
    let recover_after = RecoverAfter(now.recover_after_ms);
    let mut text = format!(
        "banks_follow = \"{}\"\noperators_needed = {}\nrecover_after = \"{recover_after}\"",
        now.banks_follow, now.operators_needed
    );
    let day = now.day_rule.clone().unwrap_or_default();
    let day_ends = TimeOfDay(day.minute);
    text += &format!("\nday_ends = \"{day_ends}\"\ntime_zone = {:?}", day.zone);
    for (node, site) in &now.sites {
        text += &format!("\n{node:?} stands in {site:?}");
    }
    for cap in &now.credit_caps {
        let whose = (cap.bank.as_ref()).map_or("each bank".into(), |bank| format!("{bank:?}"));
        text += &format!(
            "\nthe credit of {whose} in {} is capped at {}",
            cap.currency, cap.amount
        );
    }
    let mut policy = json!({
        "banks_follow": now.banks_follow,
        "operators_needed": now.operators_needed,
        "recover_after": recover_after,
        "day_ends": day_ends,
        "time_zone": day.zone,
        "credit_caps": now.credit_caps,
        "sites": now.sites,
        "version": now.version,
    });
    if let Some(unsigned) = now.signatures.as_ref().map(Unsigned::of) {
        text += &format!("\nunsigned = {:?}", unsigned.0);
        policy["unsigned"] = json!(unsigned);
    }
    if let Some(days) = now.forget_ids_after {
        text += &format!("\nids are forgotten after {days} days");
        policy["forget_ids_after"] = days.into();
    }
    out.print(&policy, text)
}

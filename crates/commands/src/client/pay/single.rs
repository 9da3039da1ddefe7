//! One payment, typed on the command line. An equal one is another payment, unless `--sequence`
//! says that it is the same.

use std::slice;

use anyhow::bail;
use kedge_books::RecordedPayment;
use kedge_client::wire::{PaymentResult, SearchRequest};
use kedge_client::{Client, Error, Payment};
use kedge_trust::{Code, Time};

use super::desk::{self, Desk};
use super::results::Results;
use super::search::{self, Span};
use super::ticket::Ticket;
use crate::client::table::word;
use crate::output::{Output, Refusal};

/// The channel of a number that is no ticket, such as those that 0.3.0 printed.
const DEFAULT_CHANNEL: &str = "command-line";
/// No channel is this long, so a number from here on is a ticket, or a mistake.
const LEAST_PRINTED: u64 = 10_000_000_000_000;

pub struct Single<'a> {
    pub client: &'a Client,
    pub desk: &'a Desk,
    pub payment: &'a Payment,
    pub out: Output,
}

/// A request's place in the ledger, and the number by which `--sequence` knows it.
struct Place {
    channel: String,
    sequence: u64,
    number: u64,
}

impl Place {
    fn is_ticket(&self) -> bool {
        self.number != self.sequence
    }
}

impl From<Ticket> for Place {
    fn from(ticket: Ticket) -> Self {
        Self {
            channel: ticket.channel(),
            sequence: ticket.sequence,
            number: ticket.number,
        }
    }
}

impl Single<'_> {
    /// Pays on a lane, whatever `--channel` says, so that the number alone says where.
    ///
    /// No number has room for any channel's name. A clerk repeats a payment with another desk's
    /// `--channel`, where that number is the next, and the payment is made again.
    pub async fn pay(&self, results: &mut Results<'_>) -> anyhow::Result<()> {
        loop {
            let ticket = self.desk.ticket(self.client).await?;
            if self.send(&ticket.into(), true, results).await? {
                self.desk.leave(ticket);
                return Ok(());
            }
        }
    }

    /// Learns what became of an earlier run's request, and sends it if its number is still free.
    pub async fn repeat(
        &self,
        named: Option<&str>,
        number: u64,
        results: &mut Results<'_>,
    ) -> anyhow::Result<()> {
        let place = match Ticket::parse(number) {
            Some(ticket) => ticket.into(),
            None if number >= LEAST_PRINTED => {
                let message = format!(
                    "{number} is not a number that was printed for this command, so nothing was sent. \
                     Check its digits. Do not leave the number out"
                );
                bail!(Refusal::new(Code::BadRequest, message));
            }
            None => Place {
                channel: named.unwrap_or(DEFAULT_CHANNEL).into(),
                sequence: number,
                number,
            },
        };
        results.request = Some((place.channel.clone(), number));
        if !place.is_ticket() {
            let last = self.client.sequence(&place.channel).await?;
            if last < number
                && let Some(refusal) = self.refuse_a_lanes(number).await?
                && (last + 1 < number || self.close(&place).await?)
            {
                bail!(refusal);
            }
        }
        if !self.send(&place, false, results).await? {
            if !place.is_ticket()
                && let Some(refusal) = self.refuse_a_lanes(number).await?
            {
                bail!(refusal);
            }
            let message = format!(
                "the ledger has no such payment as request {number} on the channel {}, and that \
                 number cannot be taken now. If they are the last that were printed for this \
                 payment, nothing was paid: run the same command without --sequence",
                place.channel
            );
            bail!(Refusal::new(Code::SequenceConflict, message));
        }
        Ok(())
    }

    /// Keeps out an earlier run's request that may still be on its way. False if the place is taken.
    async fn close(&self, place: &Place) -> Result<bool, Error> {
        match desk::void(self.client, &place.channel, place.sequence).await {
            Err(error) if error.code() == Code::TooManyChannels => Ok(true),
            closed => closed,
        }
    }

    /// `kedge transactions` lists a payment under its number on its lane, which is not its ticket.
    /// Whoever repeats it with that number would pay again, on another channel.
    async fn refuse_a_lanes(&self, sequence: u64) -> anyhow::Result<Option<Refusal>> {
        let channels = self.client.channels().await?;
        let mut reached = channels.iter().filter(|it| it.sequence >= sequence);
        if reached.all(|it| Ticket::of(&it.channel, sequence).is_none()) {
            return Ok(None);
        }
        let ticket = |sent: &RecordedPayment| Ticket::of(&sent.channel, sent.sequence);
        let is_it = |sent: &RecordedPayment| sent.sequence == sequence && ticket(sent).is_some();
        let lately = search::end(self.client).await?.lately;
        let Some((sent, result)) = self.find(lately, is_it).await? else {
            return Ok(None);
        };
        let message = format!(
            "an equal payment is request {sequence} on the channel {}, {} as seqno {}, so nothing was \
             paid now. If you mean that one, give --sequence {}. Only if this is another payment, \
             leave out --sequence, or give the next number of your channel",
            sent.channel,
            word(result.status),
            result.seqno,
            ticket(&sent).map_or(0, |ticket| ticket.number),
        );
        Ok(Some(Refusal::new(Code::AlreadySent, message)))
    }

    /// False if the payment is not at that place, and cannot come to be.
    async fn send(
        &self,
        place: &Place,
        is_new: bool,
        results: &mut Results<'_>,
    ) -> anyhow::Result<bool> {
        let Place {
            channel, number, ..
        } = place;
        self.out.say(format_args!(
            "Sending request {number} on the channel {channel}. If this is cut short, run the same \
             command with --sequence {number}."
        ));
        (results.request, results.in_doubt) = (Some((channel.clone(), *number)), true);
        let payments = slice::from_ref(self.payment);
        let answer = match is_new {
            true => self.client.pay_new(channel, place.sequence, payments).await,
            false => self.send_again(place).await,
        };
        results.answers = match answer {
            Err(Error::Refused { problem, .. })
                if problem.code == Code::SequenceConflict.name() =>
            {
                // Only a channel's last request can be repeated. The ledger has the others.
                match problem
                    .expected
                    .is_none_or(|next| next > place.sequence + 1)
                {
                    true => Vec::from_iter(self.look_up(place, is_new).await?),
                    false => Vec::new(),
                }
            }
            Err(error) => {
                results.in_doubt = !is_new || may_be_applied(&error);
                return Err(error.into());
            }
            Ok(answers) => answers,
        };
        results.in_doubt = false;
        Ok(!results.answers.is_empty())
    }

    /// First uses up the numbers before a ticket that a loss has freed, so that a refusal is final.
    ///
    /// A loss takes requests 2 and 3. Number 3 is refused, and its payment is made anew. Number 2 is
    /// sent again. Now 3 is the next, and whoever asks what became of it pays a second time.
    async fn send_again(&self, place: &Place) -> Result<Vec<PaymentResult>, Error> {
        let (channel, payments) = (&place.channel, slice::from_ref(self.payment));
        loop {
            let answer = self.client.pay(channel, place.sequence, payments).await;
            let next = match &answer {
                Err(Error::Refused { problem, .. }) if place.is_ticket() => problem.expected,
                _ => None,
            };
            let Some(next) = next.filter(|next| *next < place.sequence) else {
                return answer;
            };
            self.out.say(format_args!(
                "Using up {} earlier numbers on that channel, which were lost too. Their payments \
                 must be made anew.",
                place.sequence - next
            ));
            for sequence in next..place.sequence {
                desk::void(self.client, channel, sequence).await?;
            }
        }
    }

    async fn look_up(&self, place: &Place, is_new: bool) -> anyhow::Result<Option<PaymentResult>> {
        let is_it = |sent: &RecordedPayment| {
            sent.channel == place.channel && sent.sequence == place.sequence
        };
        let lately = search::end(self.client).await?.lately;
        let mut found = self.find(lately, is_it).await?;
        if found.is_none() && !is_new {
            found = self.find(Time::UNSET, is_it).await?;
        }
        Ok(found.map(|(_, result)| result))
    }

    /// An equal payment since then that `is_it`.
    async fn find(
        &self,
        since: Time,
        is_it: impl Fn(&RecordedPayment) -> bool + Sync,
    ) -> Result<Option<(RecordedPayment, PaymentResult)>, Error> {
        let mut found = None;
        let mut note = |sent: &RecordedPayment, result| {
            if is_it(sent) && sent.payment() == *self.payment {
                found = Some((sent.clone(), result));
            }
        };
        let which = SearchRequest {
            payments: vec![self.payment.clone()],
            ..SearchRequest::default()
        };
        let unread = search::find(self.client, [which], &Span::Since(since), &mut note).await?;
        match unread.first() {
            Some(hole) if found.is_none() => Err(search::unknown(hole)),
            _ => Ok(found),
        }
    }
}

fn may_be_applied(error: &Error) -> bool {
    match error {
        Error::Refused { .. } | Error::Unavailable { .. } => false,
        Error::Halted(halted) => halted.in_doubt,
        _ => true,
    }
}

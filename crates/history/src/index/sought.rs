//! What a bank looks for among the payments that it has sent, and the bytes that stand for each.

use std::borrow::Cow;
use std::collections::HashSet;

use icu_normalizer::ComposingNormalizer;
use kedge_books::{Mention, Payment, mention, parties};

/// Only requests on the channels of files are indexed, since a gateway's may be one for each payment.
pub const FILE_CHANNELS: &str = "file-";

/// Any of some payments, references and requests of one bank.
#[derive(Debug)]
pub struct Sought {
    pub(super) bank: String,
    pub(super) names: HashSet<Vec<u8>>,
    /// Whether no reference among the payments can be composed in another way.
    pub(super) is_plain: bool,
}

/// A way in which one bank knows a payment.
pub(super) enum Name<'a> {
    /// Its payer, payee and currency; its amount; and its reference.
    Values([&'a [u8]; 3], u64, &'a [u8]),
    Reference(&'a [u8]),
    Request(&'a [u8], u64),
}

impl Sought {
    pub fn new(
        bank: &str,
        payments: &[Payment],
        references: &[String],
        request: Option<(&str, u64)>,
    ) -> Self {
        let is_plain = payments.iter().all(|it| has_one_form(&it.reference));
        let payments = payments.iter().map(|it| {
            let texts = [&it.from, &it.to, &it.currency].map(|text| text.as_bytes());
            Name::Values(texts, it.amount, it.reference.as_bytes())
        });
        let references = references.iter().map(|it| Name::Reference(it.as_bytes()));
        let request = request.map(|(channel, number)| Name::Request(channel.as_bytes(), number));
        let names = payments.chain(references).chain(request);
        Self {
            bank: bank.into(),
            names: Name::all_bytes(bank, names),
            is_plain,
        }
    }

    pub(crate) fn is_in(&self, leaf: &[u8]) -> bool {
        let (bank, mut bytes) = (self.bank.as_bytes(), Vec::new());
        parties(leaf).and(mention(leaf)).is_some_and(|mention| {
            matches!(mention, Mention::Payment { sender, .. } if sender == bank)
                && Name::senders(&mention).any(|it| self.names.contains(it.bytes(bank, &mut bytes)))
        })
    }
}

impl<'a> Name<'a> {
    /// Those by which its sender finds a payment.
    pub(super) fn senders(mention: &Mention<'a>) -> impl Iterator<Item = Self> {
        let names = match *mention {
            Mention::Payment {
                from,
                to,
                currency,
                amount,
                reference,
                channel,
                sequence,
                ..
            } => [
                Some(Self::Values([from, to, currency], amount, reference)),
                (!reference.is_empty()).then_some(Self::Reference(reference)),
                (channel.starts_with(FILE_CHANNELS.as_bytes()))
                    .then_some(Self::Request(channel, sequence)),
            ],
            _ => [None, None, None],
        };
        names.into_iter().flatten()
    }

    fn all_bytes(bank: &str, names: impl Iterator<Item = Self>) -> HashSet<Vec<u8>> {
        let bytes = |name: Self| name.bytes(bank.as_bytes(), &mut Vec::new()).to_vec();
        names.map(bytes).collect()
    }

    /// They begin with the bank, so no search is slowed by what other banks have paid. Otherwise a
    /// bank times its search for a guessed reference, and learns that another has used it.
    pub(super) fn bytes<'b>(&self, bank: &[u8], out: &'b mut Vec<u8>) -> &'b [u8] {
        // No text in UTF-8 holds this byte.
        const END: u8 = 0xFF;
        out.clear();
        out.extend_from_slice(bank);
        match *self {
            Self::Values(texts, amount, reference) => {
                out.extend([END, 0]);
                out.extend(amount.to_le_bytes());
                for text in texts {
                    out.extend_from_slice(text);
                    out.push(END);
                }
                let reference = String::from_utf8_lossy(reference);
                out.extend_from_slice(compared(&reference).as_bytes());
            }
            Self::Reference(text) => {
                out.extend([END, 1]);
                out.extend_from_slice(text);
            }
            Self::Request(channel, sequence) => {
                out.extend([END, 2]);
                out.extend(sequence.to_le_bytes());
                out.extend_from_slice(channel);
            }
        }
        out
    }
}

/// A reference as it counts when payments are compared. Saving a file may change the line ends in
/// one, the spaces around it, and whether an `ü` is one character or a `u` and its dots.
pub fn compared(reference: &str) -> Cow<'_, str> {
    let text = match reference.trim() {
        text if text.is_ascii() => text.into(),
        text => ComposingNormalizer::new_nfc().normalize(text),
    };
    match text.contains('\r') {
        true => text.replace("\r\n", "\n").replace('\r', "\n").into(),
        false => text,
    }
}

/// The Kelvin sign and two Greek marks are composed into ASCII.
fn has_one_form(reference: &str) -> bool {
    reference.is_ascii() && !reference.contains(['K', ';', '`'])
}

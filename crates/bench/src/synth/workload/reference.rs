//! The free text of made-up payments.

use rand::Rng;

use super::push_digits;

#[rustfmt::skip]
const WORDS: [&str; 64] = [
    "invoice", "order", "contract", "customer", "mandate", "policy", "claim", "lease",
    "rent", "salary", "pension", "dividend", "interest", "refund", "deposit", "instalment",
    "freight", "customs", "harbour dues", "pilotage", "demurrage", "bunkers", "charter", "cargo",
    "January", "March", "June", "September", "December", "Q1", "Q3", "week",
    "less discount", "incl. VAT", "net", "final", "partial", "advance", "balance of", "as agreed",
    "Rechnung", "Gebühr", "Überweisung", "Miete", "facture", "règlement", "échéance", "société",
    "factura", "nómina", "pagamento", "opłata", "τιμολόγιο", "рахунок", "請求書", "فاتورة",
    "/ROC/", "/RFB/", "/INV/", "\"urgent\"", "c/o", "no.", "ref:", "a,b;c",
];

/// Appends a payment's own number, such as `E2E-40712093`.
pub(super) fn push_short(out: &mut String, rng: &mut impl Rng) {
    out.push_str("E2E-");
    push_digits(out, rng.random(), 8);
}

/// Appends remittance advice of 200 bytes on average, no two alike.
pub(super) fn push_long(out: &mut String, rng: &mut impl Rng) {
    let end = out.len() + rng.random_range(20..360);
    push_short(out, rng);
    while out.len() < end {
        let bits: u64 = rng.random();
        out.push(' ');
        out.push_str(WORDS[bits as usize % WORDS.len()]);
        out.push(' ');
        push_digits(out, bits >> 9, 5 + (bits >> 6) as usize % 8);
    }
}

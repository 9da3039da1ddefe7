//! Decimal amounts and minor units. Nothing is ever rounded.

use iso_currency::Currency;

use crate::Fault;
use crate::element::Element;

/// ISO's amounts and sums have at most so many digits.
const DIGITS: u32 = 18;

/// Minor units of a currency of ISO 4217.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Amount {
    minor_units: u64,
    currency: &'static str,
    decimals: u32,
}

impl Amount {
    pub fn new(minor_units: u64, currency: &str) -> Result<Self, Fault> {
        let known = Currency::from_code(currency).and_then(|it| Some((it.code(), it.exponent()?)));
        let Some((currency, decimals)) = known else {
            let text = format!("\"{currency:.8}\" is no ISO 4217 currency with a minor unit");
            return Err(Fault::new("AM03", text));
        };
        if minor_units >= 10u64.pow(DIGITS) {
            let text = format!("the amount has more than {DIGITS} digits in minor units");
            return Err(Fault::new("AM02", text));
        }
        Ok(Self {
            minor_units,
            currency,
            decimals: decimals.into(),
        })
    }

    pub(crate) fn read(element: Element) -> Result<Self, Fault> {
        let named = |it: Fault| element.fault(it.code, format_args!("is refused: {}", it.text));
        let currency = (element.attribute("Ccy")).ok_or_else(|| element.malformed("has no Ccy"))?;
        let decimals = Self::new(0, currency).map_err(named)?.decimals;
        let (value, unit) = (decimal(element)?, 10u128.pow(DIGITS - decimals));
        if value == 0 {
            return Err(element.fault("AM01", "is zero"));
        }
        if value % unit != 0 {
            let problem = format_args!("has more than the {decimals} decimals of {currency}");
            return Err(element.fault("CH20", problem));
        }
        Self::new((value / unit).try_into().unwrap_or(u64::MAX), currency).map_err(named)
    }

    pub fn minor_units(self) -> u64 {
        self.minor_units
    }

    pub fn currency(self) -> &'static str {
        self.currency
    }

    /// Such as `12.50`.
    pub fn decimal(self) -> String {
        let unit = 10u64.pow(self.decimals);
        let (whole, part) = (self.minor_units / unit, self.minor_units % unit);
        match self.decimals as usize {
            0 => whole.to_string(),
            width => format!("{whole}.{part:0width$}"),
        }
    }
}

/// The digits before and after the point, without the zeros that say nothing.
fn digits(text: &str) -> Option<(&str, &str)> {
    let text = text.strip_prefix('+').unwrap_or(text);
    let (whole, part) = text.split_once('.').unwrap_or((text, ""));
    let mut all = whole.bytes().chain(part.bytes()).peekable();
    (all.peek().is_some() && all.all(|it| it.is_ascii_digit()))
        .then(|| (whole.trim_start_matches('0'), part.trim_end_matches('0')))
}

/// One spelling for each number.
pub(crate) fn number(text: &str) -> Option<String> {
    digits(text).map(|(whole, part)| format!("{whole}.{part}"))
}

/// The element's number, times ten to the power of [`DIGITS`].
pub(crate) fn decimal(element: Element) -> Result<u128, Fault> {
    let text = element.token()?;
    let Some((whole, part)) = digits(&text) else {
        return Err(element.fault("AM12", "is not a number such as 1234.56"));
    };
    let width = DIGITS as usize;
    if whole.len() + part.len() > width {
        return Err(element.fault("AM12", format_args!("has more than {DIGITS} digits")));
    }
    Ok((format!("{whole}{part:0<width$}").parse()).expect("36 digits fit"))
}

//! A payee's reason for refusing a transfer.

use crate::Writer;
use crate::element::Element;
use crate::writer::first;

/// Characters of the payee's own words that are passed on: four lines of `AddtlInf`.
const MAX_TEXT: usize = 4 * 105;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Objection {
    /// Where its code stands.
    path: &'static str,
    code: String,
    text: String,
}

impl Objection {
    /// From the first `StsRsnInf` in `parent`. One that cannot be read stops no refusal.
    pub(crate) fn read(parent: Element) -> Option<Self> {
        let given = parent.all("StsRsnInf").next()?.ok()?;
        let lines = given.all("AddtlInf").filter_map(|it| it.ok()?.token().ok());
        let text = Vec::from_iter(lines).join(" ");
        let coded = |path| Self::new(path, &given.find(path).ok()??.token().ok()?, &text);
        let narrated = || Self::new("Rsn/Cd", "NARR", &text).filter(|_| !text.is_empty());
        (coded("Rsn/Cd").or_else(|| coded("Rsn/Prtry"))).or_else(narrated)
    }

    fn new(path: &str, code: &str, text: &str) -> Option<Self> {
        let paths = [("Rsn/Cd", 4), ("Rsn/Prtry", 35)];
        let (path, longest) = paths.into_iter().find(|it| it.0 == path)?;
        let is_sound = (1..=longest).contains(&code.chars().count()) && !code.contains('\n');
        is_sound.then(|| Self {
            path,
            code: code.into(),
            text: first(text, MAX_TEXT).into(),
        })
    }

    /// As it travels through the ledger.
    pub fn to_bytes(&self) -> Vec<u8> {
        [self.path, &self.code, &self.text].join("\n").into()
    }

    /// Another bank wrote these bytes.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let mut parts = str::from_utf8(bytes).ok()?.splitn(3, '\n');
        Self::new(parts.next()?, parts.next()?, parts.next()?)
    }

    /// The payee's words come after the gateway's, so that they cannot pass for those.
    pub(crate) fn write(&self, out: &mut Writer, gateways: &str) {
        out.within("StsRsnInf", |out| {
            out.text(self.path, &self.code);
            out.lines("AddtlInf", gateways, 105);
            out.lines("AddtlInf", &self.text, 105);
        });
    }
}

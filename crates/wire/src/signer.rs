//! The headers of orders, and what a replica tells a caller so that it can sign one.

use kedge_trust::{Hash, LedgerId, Scope};
use serde::{Deserialize, Serialize};

/// A write's signed order, in base64url without padding. See [`kedge_trust::SignedOrder`].
pub const ORDER_HEADER: &str = "kedge-order";
/// The seed of that order's salts, written alike.
pub const SEED_HEADER: &str = "kedge-seed";
/// With `true`, a receipt shows who signed its transaction. Verifiers before 0.6 refuse such a receipt.
pub const AUTHORSHIP_HEADER: &str = "kedge-authorship";
/// A request that has this header, with any value, gets it back with a [`Signer`]. So does every 403.
pub const SIGNER_HEADER: &str = "kedge-signer";

/// For which copy of the ledger a key signs, and as whom.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signer {
    /// A certificate that gives a scope outranks this word.
    pub scope: Scope,
    /// `None` unless the key is a bank's.
    pub bank: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Form {
    ledger: LedgerId,
    import: Option<Hash>,
    drill: bool,
    bank: Option<String>,
}

impl Signer {
    /// As a URL's query: `ledger=HEX&import=HEX&drill=false&bank=NAME`, less what it lacks.
    pub fn to_header(&self) -> String {
        let form = Form {
            ledger: self.scope.ledger,
            import: self.scope.import,
            drill: self.scope.is_drill,
            bank: self.bank.clone(),
        };
        serde_urlencoded::to_string(form).expect("it is plain data")
    }

    pub fn from_header(value: &[u8]) -> Option<Self> {
        let form: Form = serde_urlencoded::from_bytes(value).ok()?;
        let scope = Scope {
            ledger: form.ledger,
            import: form.import,
            is_drill: form.drill,
        };
        let bank = form.bank;
        Some(Self { scope, bank })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_banks_name_crosses_in_a_header() {
        for (import, bank) in [(None, None), (Some(Hash([3; 32])), Some("Crédit & Co=+ 1"))] {
            let (ledger, is_drill) = (LedgerId([2; 16]), import.is_some());
            let signer = Signer {
                scope: Scope {
                    ledger,
                    import,
                    is_drill,
                },
                bank: bank.map(Into::into),
            };
            let header = signer.to_header();
            assert!(header.bytes().all(|it| it.is_ascii_graphic()), "{header}");
            assert_eq!(Signer::from_header(header.as_bytes()), Some(signer));
        }
    }
}

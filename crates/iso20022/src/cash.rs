//! Writes an account's movements: a statement as camt.053, or a single one as camt.054.

use crate::status::Header;
use crate::writer::first;
use crate::{Amount, Fault, Key, Writer};

/// Characters in an account's `Othr/Id`.
const ACCOUNT_ID: usize = 34;
/// `PgNb` has five digits.
const MAX_PAGES: usize = 99_999;

#[derive(Clone, Copy)]
pub struct Account<'a> {
    pub id: &'a str,
    pub currency: &'a str,
}

#[derive(Clone, Copy)]
pub struct Balance<'a> {
    pub minor_units: i64,
    pub time: &'a str,
}

/// One document of a business date's statement.
pub struct Page<'a> {
    /// The same on all of its pages.
    pub statement: &'a str,
    pub date: &'a str,
    /// From 1.
    pub number: usize,
    pub is_last: bool,
    /// In minor units, before its first entry and after its last.
    pub balances: [i64; 2],
}

pub struct Entry<'a> {
    pub seqno: u64,
    pub time: Option<String>,
    /// The business date, if it is known.
    pub date: Option<&'a str>,
    /// Negative if the account pays.
    pub minor_units: i64,
    pub is_pending: bool,
    /// If so, and unless it is pending, the key is that of the payment which is returned.
    pub is_return: bool,
    pub key: Option<Key>,
    pub counterparty: &'a str,
    pub reference: &'a str,
}

impl Account<'_> {
    /// Entries follow, and then [`Self::end_statement`].
    pub fn begin_statement(
        self,
        out: &mut Writer,
        header: &Header,
        opening: Balance,
        closing: Balance,
    ) -> Result<(), Fault> {
        open_statement(out, header, &header.id);
        out.text("CreDtTm", &header.time);
        out.within("FrToDt", |out| {
            out.text("FrDtTm", opening.time);
            out.text("ToDtTm", closing.time);
        });
        self.write(out, "Acct");
        for (code, balance) in [("OPBD", opening), ("CLBD", closing)] {
            out.open("Bal", []);
            out.text("Tp/CdOrPrtry/Cd", code);
            self.signed(out, balance.minor_units)?;
            out.text("Dt/DtTm", balance.time);
            out.close("Bal");
        }
        out.new_line();
        Ok(())
    }

    /// The same for one page. The balances between two pages are marked as intermediate.
    pub fn begin_page(self, out: &mut Writer, header: &Header, page: &Page) -> Result<(), Fault> {
        if page.number > MAX_PAGES {
            let text = format!("a statement has at most {MAX_PAGES} pages, so make them longer");
            return Err(Fault::malformed(text));
        }
        open_statement(out, header, page.statement);
        out.within("StmtPgntn", |out| {
            out.text("PgNb", &page.number.to_string());
            out.text("LastPgInd", &page.is_last.to_string());
        });
        out.text("CreDtTm", &header.time);
        self.write(out, "Acct");
        let ends = [("OPBD", page.number == 1), ("CLBD", page.is_last)];
        for ((code, is_the_days), minor_units) in ends.into_iter().zip(page.balances) {
            out.open("Bal", []);
            out.within("Tp", |out| {
                out.text("CdOrPrtry/Cd", code);
                if !is_the_days {
                    out.text("SubTp/Cd", "INTM");
                }
            });
            self.signed(out, minor_units)?;
            out.text("Dt/Dt", page.date);
            out.close("Bal");
        }
        out.new_line();
        Ok(())
    }

    pub fn end_statement(self, out: &mut Writer) {
        out.close("Document/BkToCstmrStmt/Stmt");
        out.new_line();
    }

    pub fn notification(
        self,
        out: &mut Writer,
        header: &Header,
        entry: &Entry,
    ) -> Result<(), Fault> {
        // Apart, so that a fault leaves nothing half written.
        let mut written = Writer::default();
        self.entry(&mut written, entry)?;
        out.open_document("camt.054.001.08");
        out.within("BkToCstmrDbtCdtNtfctn", |out| {
            header.write(out);
            out.within("Ntfctn", |out| {
                out.text("Id", &header.id);
                self.write(out, "Acct");
                out.append(written.as_str());
            });
        });
        out.close("Document");
        Ok(())
    }

    pub fn entry(self, out: &mut Writer, entry: &Entry) -> Result<(), Fault> {
        let (seqno, pays) = (entry.seqno.to_string(), entry.minor_units < 0);
        out.open("Ntry", []);
        out.text("NtryRef", &seqno);
        self.signed(out, entry.minor_units)?;
        out.text("Sts/Cd", if entry.is_pending { "PDNG" } else { "BOOK" });
        if let Some(time) = entry.time.as_ref().filter(|_| !entry.is_pending) {
            out.text("BookgDt/DtTm", time);
            match entry.date {
                Some(date) => out.text("ValDt/Dt", date),
                None => out.text("ValDt/DtTm", time),
            }
        }
        out.text("AcctSvcrRef", &seqno);
        // ISO files a return under the family of the transfer that it undoes.
        let was_issued = pays != entry.is_return;
        out.within("BkTxCd/Domn", |out| {
            out.text("Cd", "PMNT");
            out.within("Fmly", |out| {
                out.text("Cd", if was_issued { "ICDT" } else { "RCDT" });
                out.text("SubFmlyCd", if entry.is_return { "RRTN" } else { "OTHR" });
            });
        });
        out.within("NtryDtls/TxDtls", |out| {
            if let Some(key) = &entry.key {
                out.within("Refs", |out| {
                    out.id("EndToEndId", Some(entry.reference));
                    out.text("UETR", key.uetr().unwrap_or_default());
                    out.id("TxId", key.transaction());
                });
            }
            let other = Account {
                id: entry.counterparty,
                ..self
            };
            other.write(
                out,
                if pays {
                    "RltdPties/CdtrAcct"
                } else {
                    "RltdPties/DbtrAcct"
                },
            );
            if !entry.reference.is_empty() {
                out.within("RmtInf", |out| out.lines("Ustrd", entry.reference, 140));
            }
        });
        out.close("Ntry");
        out.new_line();
        Ok(())
    }

    fn write(self, out: &mut Writer, path: &str) {
        out.within(path, |out| {
            let short = first(self.id, ACCOUNT_ID);
            out.text("Id/Othr/Id", short);
            out.text("Ccy", self.currency);
            if short != self.id {
                out.text("Nm", self.id);
            }
        });
    }

    fn signed(self, out: &mut Writer, minor_units: i64) -> Result<(), Fault> {
        out.amount(
            "Amt",
            Amount::new(minor_units.unsigned_abs(), self.currency)?,
        );
        out.text("CdtDbtInd", if minor_units < 0 { "DBIT" } else { "CRDT" });
        Ok(())
    }
}

fn open_statement(out: &mut Writer, header: &Header, id: &str) {
    out.open_document("camt.053.001.08");
    out.open("BkToCstmrStmt", []);
    header.write(out);
    out.open("Stmt", []);
    out.text("Id", id);
}

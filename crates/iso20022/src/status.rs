//! Writes pacs.002, which says how payments stand.

use crate::{Fault, Key, Names, Objection, Writer};

/// ISO's word for an id that must be given, but is not known.
pub(crate) const UNKNOWN: &str = "NOTPROVIDED";
/// ISO has this code for recalls, but no status reason like it. So it is given as proprietary.
pub const ALREADY_RETURNED: &str = "ARDT";

/// What every message that is written begins with.
pub struct Header {
    /// 1 to 35 characters.
    pub id: String,
    /// In RFC 3339, as are all times here.
    pub time: String,
}

impl Header {
    pub(crate) fn write(&self, out: &mut Writer) {
        out.within("GrpHdr", |out| {
            out.text("MsgId", &self.id);
            out.text("CreDtTm", &self.time);
        });
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    Settled {
        time: Option<String>,
    },
    Pending,
    Rejected(Fault),
    /// Rejected by its payee, whose code takes the place of the fault's.
    Refused(Fault, Objection),
    /// Nothing is said of the payment, which may have settled or may yet.
    Untold(Fault),
}

#[derive(Clone, Debug)]
pub struct Told {
    pub names: Names,
    pub status: Status,
    /// The place in the ledger of what is told.
    pub seqno: Option<u64>,
}

pub fn write(out: &mut Writer, header: &Header, payments: &[Told]) {
    report(out, header, |out| {
        for told in payments {
            out.within("TxInfAndSts", |out| transaction(out, told));
        }
    });
}

/// Says that nothing of a message was carried out.
pub fn write_refusal(out: &mut Writer, header: &Header, message: &Names, fault: &Fault) {
    report(out, header, |out| {
        out.within("OrgnlGrpInfAndSts", |out| {
            original(out, message);
            out.text("GrpSts", "RJCT");
            reason(out, fault);
        });
    });
}

/// Says that a recall or its answer is with the other bank. It names no transfer, so that nobody takes
/// it for that transfer's status.
pub fn write_delivery(out: &mut Writer, header: &Header, message: &Names, seqno: u64) {
    report(out, header, |out| {
        out.within("OrgnlGrpInfAndSts", |out| {
            original(out, message);
            out.text("GrpSts", "RCVD");
            out.text("StsRsnInf/AddtlInf", &format!("delivered at seqno {seqno}"));
        });
    });
}

fn report(out: &mut Writer, header: &Header, content: impl FnOnce(&mut Writer)) {
    out.open_document("pacs.002.001.10");
    out.within("FIToFIPmtStsRpt", |out| {
        header.write(out);
        content(out);
    });
    out.close("Document");
}

fn transaction(
    out: &mut Writer,
    Told {
        names,
        status,
        seqno,
    }: &Told,
) {
    if names.message.is_some() {
        out.within("OrgnlGrpInf", |out| original(out, names));
    }
    out.id("OrgnlInstrId", names.instruction.as_deref());
    out.id("OrgnlEndToEndId", names.end_to_end.as_deref());
    out.id("OrgnlTxId", names.transaction.as_deref());
    if let Some(uetr) = names.key.as_ref().and_then(Key::uetr) {
        out.text("OrgnlUETR", uetr);
    }
    match status {
        Status::Settled { time } => {
            out.text("TxSts", "ACSC");
            out.text(
                "FctvIntrBkSttlmDt/DtTm",
                time.as_deref().unwrap_or_default(),
            );
        }
        Status::Pending => out.text("TxSts", "PDNG"),
        Status::Rejected(fault) => {
            out.text("TxSts", "RJCT");
            reason(out, fault);
        }
        Status::Refused(fault, objection) => {
            out.text("TxSts", "RJCT");
            objection.write(out, &fault.text);
        }
        Status::Untold(fault) => reason(out, fault),
    }
    if let Some(seqno) = seqno {
        out.text("ClrSysRef", &seqno.to_string());
    }
}

fn original(out: &mut Writer, names: &Names) {
    out.text("OrgnlMsgId", names.message.as_deref().unwrap_or(UNKNOWN));
    out.text("OrgnlMsgNmId", names.kind.as_deref().unwrap_or(UNKNOWN));
}

fn reason(out: &mut Writer, fault: &Fault) {
    out.within("StsRsnInf", |out| {
        match fault.code {
            ALREADY_RETURNED => out.text("Rsn/Prtry", fault.code),
            _ => out.text("Rsn/Cd", fault.code),
        }
        out.lines("AddtlInf", &fault.text, 105);
    });
}

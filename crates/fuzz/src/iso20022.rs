//! A bank's ISO 20022 message.

use kedge_iso20022::{Body, read};

const TRANSFER: &str = include_str!("../../../examples/pacs.008.xml");

/// What a payee is given reads as the very transfer that was paid.
pub fn run(input: &[u8]) {
    let all = match read(input).body {
        Ok(Body::Transfers(all)) => all,
        Ok(Body::Recall(recall)) => return drop(recall.attachment()),
        _ => return,
    };
    for item in all {
        if let Ok(transfer) = &item.content {
            let again = read(&transfer.single.to_bytes());
            assert_eq!(again.body, Ok(Body::Transfers(vec![item])));
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let about_it = |kind, root, item| {
        let changes = [
            ("pacs.008", kind),
            ("FIToFICstmrCdtTrf", root),
            ("CdtTrfTxInf", item),
            ("<PmtId>", "<TxSts><![CDATA[ACCP]]></TxSts>"),
            ("</PmtId>", "<x:y xmlns:x='z' x:a='&#9;'/>"),
            ("UETR", "OrgnlUETR"),
            ("IntrBk", "RtrdIntrBk"),
            ("DbtrAgt", "InstgAgt"),
            ("CdtrAgt", "InstdAgt"),
        ];
        let change = |text: String, (old, new)| text.replace(old, new);
        changes
            .into_iter()
            .fold(TRANSFER.into(), change)
            .into_bytes()
    };
    vec![
        TRANSFER.into(),
        about_it("pacs.004", "PmtRtr", "TxInf"),
        about_it("pacs.028", "FIToFIPmtStsReq", "TxInf"),
        about_it("pacs.002", "FIToFIPmtStsRpt", "TxInfAndSts"),
    ]
}

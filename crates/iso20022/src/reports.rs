//! What a pacs.002 says of each transaction, by itself and through its group.

use crate::element::Element;
use crate::{Fault, Names, Objection};

/// ACTC is how a payee accepts in FedNow and RTP. ACWC is not among them, since it changes something.
const ACCEPTANCES: [&str; 6] = ["ACTC", "ACCP", "ACSP", "ACSC", "ACCC", "ACWP"];

/// A report's `OrgnlGrpInfAndSts`.
pub(crate) struct Groups(Vec<Group>);

struct Group {
    message: Option<String>,
    accepts: Result<Option<bool>, Fault>,
    /// Even if its status is otherwise faulty.
    rejects: bool,
    objection: Option<Objection>,
}

impl Groups {
    pub fn read(root: Element) -> Self {
        let is_rejection =
            |it: Element| it.name() == "GrpSts" && it.token().is_ok_and(|it| it == "RJCT");
        let read = |it: Element| Group {
            message: it.id_at("OrgnlMsgId").unwrap_or_default(),
            accepts: (it.find("GrpSts")).and_then(|it| it.map(accepts).transpose()),
            rejects: it.children().any(is_rejection),
            objection: Objection::read(it),
        };
        let all = (root.children()).filter(|it| it.name() == "OrgnlGrpInfAndSts");
        Self(all.map(read).collect())
    }

    /// Whether `item`, which speaks of the message `original`, accepts, and why not. If its group is
    /// unclear, it is decided only as every group would have it.
    pub fn verdict(
        &self,
        item: Element,
        original: &Names,
    ) -> Result<(bool, Option<Objection>), Fault> {
        let may_be_own = |it: &&Group| {
            (it.message.as_ref().zip(original.message.as_ref())).is_none_or(|(it, own)| it == own)
        };
        let own = Vec::from_iter(self.0.iter().filter(may_be_own));
        let is_rejected = match own.is_empty() {
            true => self.0.iter().any(|it| it.rejects),
            false => own.iter().any(|it| it.rejects),
        };
        let accepts = match (item.find("TxSts")?, own.first()) {
            (Some(status), _) if accepts(status)? && is_rejected => {
                return Err(status.fault("NARR", "accepts what GrpSts rejects"));
            }
            (Some(status), _) => accepts(status)?,
            (None, Some(first)) if own.iter().all(|it| it.accepts == first.accepts) => {
                first.accepts.clone()?.ok_or_else(|| item.lacks("TxSts"))?
            }
            (None, _) => return Err(item.lacks("TxSts")),
        };
        let of_group = || {
            let first = own.first()?.objection.clone();
            first.filter(|first| own.iter().all(|it| it.objection.as_ref() == Some(first)))
        };
        let objection = Objection::read(item).or_else(of_group);
        Ok((accepts, objection.filter(|_| !accepts)))
    }
}

fn accepts(status: Element) -> Result<bool, Fault> {
    let code = status.token()?;
    let accepts = ACCEPTANCES.contains(&&*code);
    if !accepts && code != "RJCT" {
        let known = ACCEPTANCES.join(", ");
        let problem = format_args!("decides nothing; it must be {known} or RJCT");
        return Err(status.fault("NARR", problem));
    }
    Ok(accepts)
}

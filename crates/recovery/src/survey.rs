//! Whether the sources of a recovery through keepers still have all of the sealed history.
//!
//! The keepers prove where the ledger ends. Under a disk budget they have all dropped its beginning,
//! and the archive is gone too. An operator who is told that nothing is lost saves no copy of it.
//!
//! History is whole only as far as it was read: by a keeper's upkeep, or now. No decision rests on this, and
//! a run asks once the service is open.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use kedge_books::Member;
use kedge_history::Seqnos;
use kedge_peer::Version;
use kedge_protocol::files::PAGE;
use kedge_protocol::steps::{CheckSealed, SealedHistory};
use kedge_protocol::{Connection, Connections, ListPage, Refusal, Request, TypedCall};
use kedge_restore::{Warning, in_words};
use kedge_store::{LEDGER, SegmentName};
use kedge_trust::{Code, Fingerprint};

use crate::grounds::History;
use crate::{Ids, id_of};

/// A source that takes longer has not been read.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Whom to ask.
#[derive(Debug, Clone)]
pub struct Survey {
    /// The identity that ends, and its successor if it has one.
    pub(crate) identities: Vec<Fingerprint>,
    /// Those that have reported, the furthest first.
    pub(crate) keepers: Vec<Member>,
    /// Those of them whose logs are on the chosen branch.
    pub(crate) on_the_branch: Ids,
    /// The replicas and spares that have, each with the archive that it is set to use.
    pub(crate) machines: Vec<(Member, Option<String>)>,
    /// The sources that are known to be out of reach.
    pub(crate) unread: Vec<String>,
}

impl Survey {
    /// Asks no further source once those so far have everything, as the first keeper nearly always does.
    pub(crate) async fn run(self, connections: &Connections) -> (History, Option<Warning>) {
        let mut places = BTreeSet::new();
        let readers = (self.machines.iter()).filter_map(|(it, place)| Some((it, place.as_ref()?)));
        let archives = readers.filter(|(_, place)| places.insert(*place));
        let archives = archives.map(|(reader, place)| (reader, Some(place)));
        let keepers = self.keepers.iter().map(|it| (it, None));
        let machines = self.machines.iter().map(|(it, _)| (it, None));
        let turns = [
            Vec::from_iter(keepers.clone().take(1)),
            Vec::from_iter(keepers.skip(1)),
            Vec::from_iter(machines.chain(archives)),
        ];
        let (mut all, mut unread) = (SealedHistory::default(), self.unread.clone());
        for (turn, sources) in turns.into_iter().enumerate() {
            // The keepers may be reading their disks again after a restart. No machine could do better.
            let enough = match turn {
                0 | 1 => all.sound.clone(),
                _ => all.sound.clone() | &all.unread,
            };
            if (all.end).is_some_and(|end| (Seqnos::up_to(end) - &enough).is_empty()) {
                break;
            }
            let ask = async |(node, archive): &(&Member, Option<&String>)| {
                let step = CheckSealed {
                    identities: self.identities.clone(),
                    sound: all.sound.clone(),
                    cuts: all.cuts.clone(),
                    is_on_the_branch: self.on_the_branch.contains(&id_of(node)),
                    is_in_archive: archive.is_some(),
                };
                let name = archive.map_or(node.name.clone(), |it| format!("the archive {it}"));
                (check(&connections.to(node), step).await).map_err(|why| format!("{name} ({why})"))
            };
            for found in join_all(sources.iter().map(ask)).await {
                match found {
                    Ok(found) => all.add(found),
                    Err(why) => unread.push(why),
                }
            }
        }
        verdict(all, &unread)
    }
}

async fn check(node: &Connection, step: CheckSealed) -> Result<SealedHistory, Refusal> {
    if node.version().await? >= Version::V4 {
        let identity = step.identities[0];
        return node.ask(&step.under(identity), TIMEOUT).await;
    }
    if step.is_in_archive {
        return Err(Refusal::new(Code::BadRequest, "its reader runs 0.5.0"));
    }
    let (mut names, mut after) = (Vec::new(), String::new());
    loop {
        let call = TypedCall::for_files(ListPage {
            folder: LEDGER.into(),
            after: after.clone(),
            limit: PAGE,
        });
        let page = node.ask(&call, TIMEOUT).await?;
        names.extend(page.iter().filter_map(|name| SegmentName::parse(name)));
        match page.get(PAGE - 1).filter(|last| **last > after) {
            Some(last) => after.clone_from(last),
            None => return Ok(SealedHistory::named(&names, &step.identities, step.cuts)),
        }
    }
}

fn verdict(all: SealedHistory, unread: &[String]) -> (History, Option<Warning>) {
    const COST: &str = "Until they are back, that history cannot be read, and payments whose ids \
                        are no UUIDv7 may be refused";
    let unverified = all.end.map(|end| Seqnos::up_to(end) - &all.sound);
    let missing = unverified.clone().map(|it| it - &all.listed());
    let gaps = (missing.as_ref()).map(|it| Vec::from_iter(it.runs().map(|run| run.into_inner())));
    let (history, code, mut message) = match (gaps.as_deref(), unread.join("; ")) {
        _ if unverified.is_some_and(|it| it.is_empty()) => return (History::Whole, None),
        (Some([]), _) => return (History::Listed, None),
        (Some(gaps), unread) if unread.is_empty() => (
            History::Incomplete,
            Code::HistoryIncomplete,
            format!(
                "seqnos {} are in no sound segment on a keeper, on a machine that answers, or in an archive. {COST}. \
                 Put their segments back from a backup, a mirror or a copy of the archive",
                in_words(gaps)
            ),
        ),
        (Some(gaps), unread) => (
            History::Unchecked,
            Code::SourceUnread,
            format!(
                "seqnos {} are on no source that could be read. {COST}. These may have them, and \
                 could not be read: {unread}",
                in_words(gaps)
            ),
        ),
        (None, unread) => (
            History::Unchecked,
            Code::SourceUnread,
            format!("the sealed history could not be listed: {unread}"),
        ),
    };
    if missing.is_some_and(|it| !(it & &all.strays).is_empty()) {
        message += ". Segments of another history lie in their place. Earlier ones may be of that \
                    history too, so run `kedge audit` before you discard any copy";
    }
    (history, Some(Warning::new(code, message)))
}

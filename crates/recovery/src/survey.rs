//! Whether the sources of a recovery through keepers still have all of the sealed history.
//!
//! The keepers prove where the ledger ends. Under a disk budget they have all dropped its beginning,
//! and the archive is gone too. An operator who is told that nothing is lost saves no copy of it.
//!
//! It goes by the segments' names, and no decision rests on it. A run asks once the service is open.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use kedge_books::Member;
use kedge_protocol::files::PAGE;
use kedge_protocol::steps::ListArchive;
use kedge_protocol::{Connections, ListPage, Refusal, Request, TypedCall};
use kedge_restore::{Warning, gaps_among, in_words};
use kedge_store::{LEDGER, SegmentName};
use kedge_trust::{Code, Fingerprint, Seqno};

use crate::grounds::History;

/// For one page of names. A source that takes longer has not been read.
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Whom to ask.
#[derive(Debug, Clone)]
pub struct Survey {
    /// The identity that ends, and its successor if it has one.
    pub(crate) identities: Vec<Fingerprint>,
    /// Those that have reported, the furthest first.
    pub(crate) keepers: Vec<Member>,
    /// The replicas and spares that have, each with the archive that it is set to use.
    pub(crate) machines: Vec<(Member, Option<String>)>,
    /// The sources that are known to be out of reach.
    pub(crate) unread: Vec<String>,
}

type Listing = Result<Vec<SegmentName>, Refusal>;

impl Survey {
    /// Asks no further source once those so far have everything, as the first keeper nearly always does.
    pub(crate) async fn run(self, connections: &Connections) -> (History, Option<Warning>) {
        let (mut names, mut unread, mut end) = (Vec::new(), self.unread.clone(), None);
        let mut gaps_with = |listings: Vec<(String, Listing)>| {
            for (source, listing) in listings {
                match listing {
                    Ok(listed) => {
                        end = end.or_else(|| self.sealed_end(&listed));
                        names.extend(listed);
                    }
                    Err(why) => unread.push(format!("{source} ({why})")),
                }
            }
            end.map(|end| gaps_among(&names, end))
        };
        let on_disk = async |node: &Member| (node.name.clone(), disk_of(node, connections).await);
        let (first, others) = self.keepers.split_at(self.keepers.len().min(1));
        let others = others.iter().chain(self.machines.iter().map(|(it, _)| it));
        let is_whole = |gaps: &Option<Vec<_>>| gaps.as_ref().is_some_and(Vec::is_empty);

        let mut gaps = gaps_with(join_all(first.iter().map(on_disk)).await);
        if !is_whole(&gaps) {
            gaps = gaps_with(join_all(others.map(on_disk)).await);
        }
        if !is_whole(&gaps) {
            gaps = gaps_with(self.archives(connections).await);
        }
        verdict(gaps, &unread)
    }

    /// The last seqno before the open log, on a disk with these `names`.
    fn sealed_end(&self, names: &[SegmentName]) -> Option<Seqno> {
        let is_open = |name: &&SegmentName| self.identities.iter().any(|it| name.is_open_under(it));
        let first = names.iter().filter(is_open).map(SegmentName::first).min()?;
        Some(Seqno(first.0.saturating_sub(1)))
    }

    /// Each archive, through one machine that is set to use it.
    async fn archives(&self, connections: &Connections) -> Vec<(String, Listing)> {
        let mut places = BTreeSet::new();
        let readers = (self.machines.iter()).filter_map(|(it, place)| Some((it, place.as_ref()?)));
        let list = async |(machine, place): (&Member, &String)| {
            let connection = connections.to(machine);
            let page = async |after| {
                let call = ListArchive { after }.under(self.identities[0]);
                connection.ask(&call, PAGE_TIMEOUT).await
            };
            let listing = in_pages(ListArchive::PAGE, page).await;
            (format!("the archive {place}"), listing)
        };
        join_all(readers.filter(|(_, place)| places.insert(*place)).map(list)).await
    }
}

async fn disk_of(node: &Member, connections: &Connections) -> Listing {
    let connection = connections.to(node);
    let page = async |after| {
        let (folder, limit) = (LEDGER.into(), PAGE);
        let call = TypedCall::for_files(ListPage {
            folder,
            after,
            limit,
        });
        connection.ask(&call, PAGE_TIMEOUT).await
    };
    in_pages(PAGE, page).await
}

async fn in_pages<F>(length: usize, page_after: impl Fn(String) -> F) -> Listing
where
    F: Future<Output = Result<Vec<String>, Refusal>>,
{
    let (mut names, mut after) = (Vec::new(), String::new());
    loop {
        let page = page_after(after.clone()).await?;
        names.extend(page.iter().filter_map(|name| SegmentName::parse(name)));
        match page.get(length - 1).filter(|last| **last > after) {
            Some(last) => after.clone_from(last),
            None => return Ok(names),
        }
    }
}

/// `gaps` is `None` if no source has shown where the sealed history ends.
fn verdict(gaps: Option<Vec<(Seqno, Seqno)>>, unread: &[String]) -> (History, Option<Warning>) {
    const COST: &str = "Until they are back, that history cannot be read, and payments whose ids \
                        are no UUIDv7 may be refused";
    let (history, code, message) = match (gaps.as_deref(), unread.join("; ")) {
        (Some([]), _) => return (History::Whole, None),
        (Some(gaps), unread) if unread.is_empty() => (
            History::Incomplete,
            Code::HistoryIncomplete,
            format!(
                "seqnos {} are on no keeper, on no machine that answers, and in no archive. {COST}. \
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
    (history, Some(Warning::new(code, message)))
}

//! Restoring a log from wherever its files are: the disk, other replicas and the archive.

use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_restore::{Error, Finished, Options, Restored, Sources, restore};
use kedge_rules::discard;
use kedge_store::{Disk, EntryId, FileSource, Tail};
use kedge_trust::{Anchor, Chain, Code, Epoch, Fingerprint};

use crate::host::Host;
use crate::host::durable_state::stale;

/// Where a restore may read.
pub struct Supply {
    /// The replica's own files and the archive.
    pub near: Vec<Arc<dyn FileSource>>,
    /// The way to read that archive while restoring.
    pub archive: Option<Arc<dyn FileSource>>,
    /// Other replicas, the most useful first.
    pub peers: Vec<Arc<dyn FileSource>>,
    /// Whether the first peer is asked before the archive.
    pub needs_peer: bool,
    /// Where what was read from them is kept.
    pub keep_on: Arc<dyn Disk>,
}

/// The log that a recovery restores.
pub struct Chosen {
    pub tail: Tail,
    pub holder: Member,
    /// The best log among the other fenced disks, if there are any.
    pub shared: Option<EntryId>,
}

impl Supply {
    /// Restores the state at the start of `tail`, and leaves on the disk what it takes to do so
    /// again. Blocks.
    pub fn restore(
        &self,
        host: &Host,
        anchor: &Anchor,
        tail: &Tail,
        options: &Options,
    ) -> Result<Restored, Refusal> {
        // A source is asked only when those before it fail, so those known to answer come first.
        let archive = host.archive_source();
        let is_archive = |source: &&Arc<dyn FileSource>| {
            (archive.as_ref()).is_some_and(|archive| Arc::ptr_eq(archive, source))
        };
        let own = self.near.iter().filter(|source| !is_archive(source));
        let (needed, others) =
            (self.peers).split_at(usize::from(self.needs_peer).min(self.peers.len()));
        let sources = own
            .chain(needed)
            .chain(&self.archive)
            .chain(others)
            .cloned()
            .collect();
        let restored = restore(&Sources { sources }, anchor, tail, options)?;
        check_descent(&restored.chain, host.durable_state.get().opened)?;
        restored.keep_segments(&*self.keep_on, archive.as_slice())?;
        // An imported folder stays where it is, and the opening's snapshot is written within seconds.
        // Until then the archive alone would do, by a full replay, so payments need not wait for a copy.
        let ends_in_a_cut = tail.last_seqno() > tail.head().start.seqno();
        let lasting = match archive.is_some() && ends_in_a_cut {
            true => &self.near[..],
            false => archive.as_slice(),
        };
        restored.keep_snapshot(&*self.keep_on, lasting)?;
        Ok(restored)
    }

    /// Restores the state at the end of the chosen log, for a recovery. Blocks.
    ///
    /// The replica with the best log may be the only one to have sealed a segment. If that copy is
    /// bad, the others still hold its entries in their open segments.
    pub fn finish(
        &self,
        host: &Host,
        anchor: &Anchor,
        chosen: Chosen,
        options: &Options,
    ) -> Result<Finished, Refusal> {
        let Chosen {
            mut tail,
            holder,
            shared,
        } = chosen;
        let restored = match self.restore(host, anchor, &tail, options) {
            Err(error) if error.is(Code::LedgerDamaged) && self.extend_back(&mut tail, anchor) => {
                self.restore(host, anchor, &tail, options)?
            }
            restored => restored?,
        };
        match restored.finish(&tail) {
            Err(error @ Error::Diverged { seqno, .. }) => {
                let Some(last) = shared.and_then(|shared| {
                    discard::before_false_block(tail.head().previous, tail.entries(), seqno, shared)
                }) else {
                    let message = format!(
                        "{error}. If several replicas log this, {} made a false block that nobody \
                         acknowledged: move its data directory aside, start it, and recover again",
                        holder.name
                    );
                    return Err(Refusal::new(error.code(), message));
                };
                host.alarm(format!(
                    "{} made a false block, which nobody acknowledged; it is dropped: {error}",
                    holder.name
                ));
                tail.truncate_after(last);
                self.finish(
                    host,
                    anchor,
                    Chosen {
                        tail,
                        holder,
                        shared: None,
                    },
                    options,
                )
            }
            finished => Ok(finished?),
        }
    }

    fn extend_back(&self, tail: &mut Tail, anchor: &Anchor) -> bool {
        let read =
            |source: &Arc<dyn FileSource>| Tail::read(&**source, &anchor.fingerprint()).ok()?;
        // Never the archive: no signature covers a log's membership entries.
        let others = self.near.iter().take(1).chain(&self.peers).filter_map(read);
        others.filter(|other| tail.extend_back(other)).count() > 0
    }
}

/// Refuses a chain that omits the newest identity that this replica saw open.
fn check_descent(chain: &Chain, opened: Option<Fingerprint>) -> Result<(), Refusal> {
    let ancestors = chain.links().iter().map(|link| link.claims().previous);
    let mut identities = ancestors
        .chain([chain.anchor()])
        .map(|key| key.fingerprint());
    let Some(opened) = opened.filter(|opened| identities.all(|key| key != *opened)) else {
        return Ok(());
    };
    let anchor = chain.anchor().fingerprint();
    if chain.key_of(Epoch(0)).is_some() {
        return Err(stale(&anchor, &opened));
    }
    let message = format!(
        "the segments that would show whether identity {anchor} descends from identity {opened} \
         are missing; start the replicas that hold them"
    );
    Err(Refusal::new(Code::LedgerDamaged, message))
}

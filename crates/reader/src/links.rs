//! Collects the chain of endorsements, and makes sidecars.
//!
//! From format 2 on, a manifest names the slices that hold the links. Besides, every segment's head carries its epoch's
//! endorsement, and each endorsement says where its parent epoch ends. A link is taken only if it has
//! the hash that its child fixed, so the place that it came from needs no proof.

use std::collections::HashMap;

use kedge_store::{Head, SegmentName};
use kedge_trust::merkle;
use kedge_trust::{Anchor, Chain, Endorsement, Epoch, Format, Link, Seqno, Sidecar};

use crate::description::Derived;
use crate::search::Wanted;
use crate::{Error, Reader, Tree};

/// How many of an epoch's segments are asked for its link, if its last ones are lost.
const SEGMENTS_ASKED: usize = 64;

impl Reader {
    /// The anchor's chain, from `head`, one of its own segments' heads, as far back as `known` links
    /// and then the sources lead. It fails only if the anchor's own link does.
    pub fn chain(
        &self,
        anchor: &Anchor,
        head: &Head,
        known: &[Link],
    ) -> kedge_trust::Result<Chain> {
        let Some(own) = &head.link else {
            return Ok(Chain::genesis(anchor));
        };
        // Checked first, so that only hashes that the anchor fixed steer the search.
        Chain::walk(anchor, std::slice::from_ref(own), parent_epoch(own))?;
        let by_hash = |links: Vec<Link>| links.into_iter().map(|link| (link.hash(), link));
        let mut known: HashMap<_, _> = by_hash(known.to_vec()).collect();
        let (tree, mut links) = (Tree::committed(head), vec![own.clone()]);
        let mut pointers = tree.pointers().to_vec();
        let mut unasked = Some(&tree).filter(|_| head.format > Format::V1);
        while let Some(child) = links.last().map(Link::claims)
            && let Some(wanted) = child.previous_link
        {
            if let Some(tree) = unasked.take_if(|_| !known.contains_key(&wanted)) {
                known.extend(by_hash(self.stored_links(tree).unwrap_or_default()));
            }
            match known
                .remove(&wanted)
                .map_or_else(|| self.parent_link(child, &mut pointers), Ok)
            {
                Ok(parent) => links.push(parent),
                Err(_) => break,
            }
        }
        links.reverse();
        Chain::walk(anchor, &links, parent_epoch(&links[0]))
    }

    /// The links that join `seqno`'s epoch to the anchor, oldest first. `chain` ends early if old
    /// segments were out of reach when it was collected.
    pub fn links_since(&self, chain: &Chain, seqno: Seqno) -> Result<Vec<Link>, Error> {
        let mut links: Vec<Link> = chain.links_since(seqno).iter().rev().cloned().collect();
        while let Some(child) = links.last().map(Link::claims)
            && child.first > seqno
        {
            links.push(self.parent_link(child, &mut Vec::new())?);
        }
        links.reverse();
        Ok(links)
    }

    /// What a receipt for the transaction of `tree` at `seqno` needs, if an earlier identity signed
    /// it, to verify under the anchor of `chain`.
    pub fn sidecar(&self, tree: &Tree, chain: &Chain, seqno: Seqno) -> Result<Sidecar, Error> {
        let links = self.links_since(chain, seqno)?;
        let (leaf, path) = match links.first().map(Link::claims) {
            None => (self.leaf(tree, seqno)?.0, Vec::new()),
            Some(epoch) => {
                let end = self.tree_at(tree, epoch.last)?;
                if (end.seqno(), end.frontier().root()) != (epoch.last, epoch.root) {
                    let problem = "its epoch does not end at the root that was endorsed";
                    return Err(Error::damaged("ledger/", epoch.last, problem));
                }
                let (leaf, mut nodes) = self.leaf(&end, seqno)?;
                let path = nodes.inclusion_proof(seqno.index(), epoch.last.0);
                (leaf, path.expect("the nodes cover the tree"))
            }
        };
        Ok(Sidecar {
            seqno,
            leaf_hash: merkle::leaf_hash(&leaf),
            links,
            path,
        })
    }

    /// The link that `child` names by its hash. Any segment of the parent's epoch holds it, so one
    /// damaged or forged segment does not hide it.
    fn parent_link(
        &self,
        child: &Endorsement,
        pointers: &mut Vec<SegmentName>,
    ) -> Result<Link, Error> {
        let is_wanted = |link: &Link| Some(link.hash()) == child.previous_link;
        let mut in_segment = |wanted| {
            let mut names = Vec::new();
            let found = self.find(pointers, wanted, |description| {
                names.push(description.copy.name);
                let link = description.head.link.clone().filter(is_wanted)?;
                Some((link, Tree::committed(&description.head)))
            });
            if let Ok((_, start)) = &found {
                *pointers = start.pointers().to_vec();
            }
            // A false summary hides neither its own copy's head nor another copy's.
            let in_any_copy = |name| {
                self.first_good_or_rebuilt(name, |copy, derived| {
                    let head = match derived {
                        Derived::Stored => self.describe(copy, derived)?.head.clone(),
                        Derived::Rebuilt => Head::read(&*copy.source, &copy.name.to_string())
                            .map_err(|error| copy.failed(error))?,
                    };
                    let problem = "it lacks its epoch's endorsement";
                    (head.link.filter(is_wanted)).ok_or_else(|| copy.damaged(child.last, problem))
                })
            };
            (found.map(|(link, _)| link)).or_else(|error| {
                names
                    .into_iter()
                    .find_map(|name| in_any_copy(name).ok())
                    .ok_or(error)
            })
        };
        in_segment(Wanted::ending(child.last, &child.root))
            .or_else(|error| self.in_any_head(child, is_wanted).ok_or(error))
    }

    fn in_any_head(&self, child: &Endorsement, is_wanted: impl Fn(&Link) -> bool) -> Option<Link> {
        self.sources.iter().find_map(|source| {
            let names = crate::segment_names(&*source.files, child.first).map_while(Result::ok);
            let names = names.take_while(|name| name.first() <= child.last);
            names.take(SEGMENTS_ASKED).find_map(|name| {
                let head = Head::read(&*source.files, &name.to_string()).ok()?;
                head.link.filter(&is_wanted)
            })
        })
    }
}

fn parent_epoch(link: &Link) -> Epoch {
    Epoch(link.claims().epoch.0.saturating_sub(1))
}

//! The two ways of spreading pieces, for comparison. `KEDGE_SPREAD=tree` chooses the second.

use kedge_books::Member;

use crate::mirror::position::{ACTIVE_NEIGHBOURS, GATEWAYS, Position, ROOTS};

pub struct Spread {
    pub sources: Vec<Member>,
    /// How many of them are fetched from at once.
    pub active: usize,
    pub gateways: usize,
    /// Bytes that one source may owe.
    pub window: u64,
}

impl Spread {
    pub fn of(position: &Position) -> Self {
        if std::env::var("KEDGE_SPREAD").as_deref() != Ok("tree") {
            let sources = position.neighbours.clone();
            return Self {
                sources,
                active: ACTIVE_NEIGHBOURS,
                gateways: GATEWAYS,
                window: 1 << 20,
            };
        }
        // A pipelined tree: each piece flows from parent to child as soon as it has arrived. The
        // roots take a share each from the replicas, and swap them.
        let (sources, active) = match position.parents.is_empty() {
            true => (position.fellow_roots.clone(), ROOTS),
            false => (position.parents.clone(), 1),
        };
        Self {
            sources,
            active,
            gateways: ROOTS,
            window: 4 << 20,
        }
    }
}

//! A page's JSON, written one transaction at a time, so that a page is never held decoded as well.

use bytes::Bytes;
use kedge_history::Authors;
use kedge_protocol::Refusal;
use kedge_reader::FREED;
use kedge_trust::Seqno;
use kedge_wire::{Page, PassedLoss};

use super::history::listed;
use super::json;

/// A page takes no further transaction past this. Only text that JSON escapes gets it so far.
const PAGE_BYTES: usize = 4 << 20;
/// About what JSON adds to a transaction.
const NAMES_BYTES: usize = 320;
/// How a [`Page`] begins.
const START: &[u8] = br#"{"transactions":["#;

pub struct PageBody(Vec<u8>);

impl PageBody {
    /// Also gives the first of `leaves` for which there was no room.
    pub fn of(leaves: Vec<Bytes>, authors: &Authors) -> Result<(Self, Option<Seqno>), Refusal> {
        let expected: usize = leaves.iter().map(|leaf| leaf.len() + NAMES_BYTES).sum();
        let mut body = Vec::with_capacity(expected.min(PAGE_BYTES) + NAMES_BYTES);
        body.extend(START);
        for leaf in leaves {
            let transaction = listed(&leaf, authors)?;
            if body.len() >= PAGE_BYTES {
                return Ok((Self(body), Some(transaction.seqno)));
            }
            if body.len() > START.len() {
                body.push(b',');
            }
            serde_json::to_writer(&mut body, &transaction).expect("it is plain data");
        }
        Ok((Self(body), None))
    }

    pub fn finish(mut self, next: Option<Seqno>, cursor: String, losses: Vec<PassedLoss>) -> Bytes {
        let empty = json(&Page {
            transactions: Vec::new(),
            next,
            cursor,
            losses,
        });
        (self.0).extend(empty.strip_prefix(START).expect("that field comes first"));
        // The leaves took about as much again.
        FREED.add(2 * self.0.len() as u64);
        self.0.into()
    }
}

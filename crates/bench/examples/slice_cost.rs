//! Measures what the slices of the state add to sealed segments, and what reading them back takes.
//!
//! `cargo run --release -p kedge-bench --example slice_cost -- ACCOUNTS zipf|uniform EVERY SEGMENTS`
//!
//! It opens the accounts, seals that many segments of `EVERY` payments in memory, and reports on
//! the last third of them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Parser;
use kedge_bench::synth::workload::{self, BANKS, References, Skew, Traffic, bank_name};
use kedge_books::{Change, Executor, Request, Signer, State};
use kedge_store::{Cut, Entry, EntryId, Head, Image, Index, Payload, Sealed, Sealer, SegmentName};
use kedge_trust::{Epoch, Fingerprint, Format, LedgerId, ProvenEvidence, ServiceKey, Term};
use rand::prelude::*;
use rayon::prelude::*;

#[derive(Parser)]
struct Settings {
    accounts: u64,
    skew: Skew,
    every: u64,
    segments: usize,
}

/// One leader, with no log and no followers.
struct Ledger {
    signer: Signer,
    executor: Executor,
    sealer: Sealer,
    /// What follows each segment's entries, and where that begins.
    footers: HashMap<SegmentName, (u64, Bytes)>,
    /// For each segment, the bytes of its entries, slice, delta and manifest, and the microseconds
    /// that its cut took.
    costs: Vec<[u64; 5]>,
}

impl Ledger {
    fn new() -> Self {
        let (key, ledger) = (Arc::new(ServiceKey::generate()), LedgerId::generate());
        let head = Head::genesis(Format::NEWEST, ledger, key.public());
        let epoch = Epoch(0);
        Self {
            signer: Signer { key, ledger, epoch },
            executor: Executor::new(State::new(Format::NEWEST)),
            sealer: Sealer::new(State::empty(), head, None, None),
            footers: HashMap::new(),
            costs: Vec::new(),
        }
    }

    fn commit(&mut self, request: Request) -> Result<Option<Cut>> {
        let (block, _) = self.executor.execute(&[request], &self.signer, Term(1));
        let entry = Entry {
            id: EntryId {
                term: Term(1),
                index: Index::after(self.sealer.open_part().last_id()),
            },
            payload: Payload::Block(block.into()),
        };
        let (committed, start) = (self.executor.commit(), Instant::now());
        let Some(cut) = self.sealer.feed(&entry, Some(&committed)) else {
            return Ok(None);
        };
        let (micros, file) = (start.elapsed().as_micros() as u64, cut.bytes());
        let sealed = Sealed::parse(&cut.name().to_string(), &file)?;
        let at = sealed.summary().offsets;
        let footer = Bytes::copy_from_slice(&file[at.terms as usize..]);
        self.footers.insert(cut.name(), (at.terms, footer));
        let (slice, manifest) = (at.delta - at.slice, at.summary - at.manifest);
        let (entries, delta) = (at.index - at.entries, at.manifest - at.delta);
        self.costs.push([entries, slice, delta, manifest, micros]);
        Ok(Some(cut))
    }

    fn prove(&mut self, cut: &Cut) -> Result<ProvenEvidence> {
        self.commit(Request::Evidence(cut.evidence))?;
        let (open, Signer { key, ledger, epoch }) = (self.sealer.open_part(), &self.signer);
        let (size, root) = (open.seqno(), open.frontier().root());
        let path = open.nodes_for(size).inclusion_proof(size.index(), size.0)?;
        let leaf = open.blocks_from(size).find_map(|block| block.leaf(size));
        let receipt = (self.signer).receipt(size, root, &leaf.context("no leaf")?, path);
        let proven = receipt.verify(&key.anchor(*ledger, *epoch), None)?;
        proven.evidence().context("no evidence")
    }

    /// Builds the state at `cut` from nothing but slices, and says what that took.
    fn rebuild(&self, cut: &Cut, evidence: &ProvenEvidence) -> Result<String> {
        let manifest = cut.manifest().context("no manifest")?;
        let mut image = Image::new(manifest, Default::default(), 0).context("no whole rotation")?;
        let (start, mut rounds, mut reads, mut bytes) = (Instant::now(), 0, 0, 0);
        while let wanted = image.wanted()
            && !wanted.is_empty()
        {
            let fetched = wanted.par_iter().map(|extent| {
                let ((base, footer), range) = (&self.footers[&extent.name], &extent.bytes);
                extent.decode(
                    footer.slice((range.start - base) as usize..(range.end - base) as usize),
                )
            });
            for fetched in fetched.collect::<Vec<_>>() {
                image.add(fetched?);
            }
            (rounds, reads) = (rounds + 1, reads + wanted.len());
            bytes += (wanted.iter().map(|it| it.bytes.end - it.bytes.start)).sum::<u64>();
        }
        let rotation = image.deltas();
        image.finish((None, None), cut.segment().frontier(), evidence)?;
        Ok(format!(
            "rotation {rotation} segments; {reads} reads of {:.1} MB in {rounds} rounds; {} ms",
            bytes as f64 / 1e6,
            start.elapsed().as_millis()
        ))
    }
}

fn main() -> Result<()> {
    let (settings, mut ledger) = (Settings::parse(), Ledger::new());
    let banks = (0..BANKS).map(|bank| Change::AddBank {
        name: bank_name(bank),
        key: Fingerprint([bank as u8; 32]),
    });
    let every = Change::SnapshotEvery(settings.every);
    ledger.commit(Request::Changes(banks.chain([every]).collect()))?;
    let batch = (settings.every / 4).clamp(1, 1000);
    for first in (0..settings.accounts).step_by(batch as usize) {
        let numbers = first..settings.accounts.min(first + batch);
        ledger.commit(Request::accounts(numbers.map(workload::account).collect())?)?;
    }

    let traffic = Traffic::new(settings.accounts, settings.skew, References::Long);
    let (mut random, mut last) = (SmallRng::seed_from_u64(1), None);
    let segments = ledger.costs.len() + settings.segments;
    for turn in 0.. {
        let payments = traffic.draw(&mut random, turn % BANKS, batch as usize);
        let batch = payments.batch("main", (turn / BANKS) as u64 + 1)?;
        last = ledger.commit(Request::Payments(batch))?;
        if ledger.costs.len() == segments {
            break;
        }
    }
    let measured = &ledger.costs[segments - settings.segments.div_ceil(3)..];
    let mean = |n| measured.iter().map(|it: &[u64; 5]| it[n]).sum::<u64>() / measured.len() as u64;
    let [entries, slice, delta, manifest, micros] = [0, 1, 2, 3, 4].map(mean);
    println!(
        "bytes a segment: entries {entries}, delta {delta}, slice {slice}, manifest {manifest}; \
         the last two add {:.1}%; a cut takes {:.1} ms",
        (slice + manifest) as f64 * 100.0 / entries as f64,
        micros as f64 / 1e3
    );
    let cut = last.context("no segment was sealed")?;
    let evidence = ledger.prove(&cut)?;
    println!("{}", ledger.rebuild(&cut, &evidence)?);
    Ok(())
}

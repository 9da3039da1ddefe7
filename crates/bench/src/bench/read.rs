//! `kedge bench read`: reads one machine's part of an archive as a replay would, and checks nothing.

use std::time::Instant;

use anyhow::ensure;
use kedge_commands::output::Output;
use kedge_reader::{Windows, prefetch};
use kedge_store::{Archive, FileSource, LEDGER};
use serde_json::json;

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory, or s3://bucket/prefix
    #[arg(long)]
    archive: String,
    /// How many machines share the reading. Start them together
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    parts: u32,
    /// Which of them this is, counting from 0
    #[arg(long, default_value_t = 0)]
    part: u32,
}

impl Arguments {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        ensure!(self.part < self.parts, "--part must be less than --parts");
        let (archive, began) = (Archive::open(&self.archive)?, Instant::now());
        let files = archive.list(LEDGER)?;
        let start_of = |part: u32| files.len() * part as usize / self.parts as usize;
        let bytes = prefetch(
            &files[start_of(self.part)..start_of(self.part + 1)],
            Windows::of([&archive as &dyn FileSource].into_iter()).bodies,
            |(_, length)| *length,
            |(name, length)| archive.read(name, 0..*length).map(|bytes| bytes.len()),
            |lengths| lengths.sum::<std::io::Result<usize>>(),
        )?;
        let seconds = began.elapsed().as_secs_f64();
        out.print(
            &json!({ "bytes": bytes, "seconds": seconds }),
            format!("Read {bytes} bytes in {seconds:.1} s."),
        )
    }
}

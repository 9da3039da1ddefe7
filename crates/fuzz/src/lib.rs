//! Fuzz targets for everything that Kedge reads from disks, peers, callers and people.
//!
//! A target takes any bytes and must not panic. Most repair checksums first, so that the input
//! reaches the parser behind them, and then assert that nothing false was accepted.

mod client;
mod directory;
mod files;
mod https;
mod ids;
mod iso20022;
mod keepers;
mod lineage;
mod messages;
mod notes;
mod orders;
mod sample;
mod search;
mod signed;
mod slices;
mod stamped;
mod state;
mod tallies;

/// One family of parsers.
pub struct Target {
    pub name: &'static str,
    /// Well-formed inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    pub run: fn(&[u8]),
}

pub const TARGETS: [Target; 25] = [
    Target {
        name: "receipt",
        seeds: signed::receipts,
        run: signed::receipt,
    },
    Target {
        name: "sidecar",
        seeds: signed::sidecars,
        run: signed::sidecar,
    },
    Target {
        name: "lineage",
        seeds: lineage::seeds,
        run: lineage::run,
    },
    Target {
        name: "leaf",
        seeds: stamped::leaves,
        run: stamped::leaf,
    },
    Target {
        name: "block",
        seeds: state::blocks,
        run: state::block,
    },
    Target {
        name: "order",
        seeds: orders::seeds,
        run: orders::run,
    },
    Target {
        name: "delta",
        seeds: state::deltas,
        run: state::delta,
    },
    Target {
        name: "piece",
        seeds: state::pieces,
        run: state::piece,
    },
    Target {
        name: "slice",
        seeds: slices::slices,
        run: slices::slice,
    },
    Target {
        name: "terms",
        seeds: slices::packed_terms,
        run: slices::terms,
    },
    Target {
        name: "tally",
        seeds: tallies::seeds,
        run: tallies::run,
    },
    Target {
        name: "manifest",
        seeds: slices::manifests,
        run: slices::manifest,
    },
    Target {
        name: "ranges",
        seeds: slices::range_files,
        run: slices::range_file,
    },
    Target {
        name: "ids",
        seeds: ids::seeds,
        run: ids::run,
    },
    Target {
        name: "message",
        seeds: messages::seeds,
        run: messages::run,
    },
    Target {
        name: "directory-2",
        seeds: directory::seeds::<0>,
        run: directory::run::<0>,
    },
    Target {
        name: "directory-3",
        seeds: directory::seeds::<1>,
        run: directory::run::<1>,
    },
    Target {
        name: "directory-4",
        seeds: directory::seeds::<2>,
        run: directory::run::<2>,
    },
    Target {
        name: "keeper",
        seeds: keepers::seeds,
        run: keepers::run,
    },
    Target {
        name: "search",
        seeds: search::seeds,
        run: search::run,
    },
    Target {
        name: "note",
        seeds: notes::seeds,
        run: notes::run,
    },
    Target {
        name: "https",
        seeds: https::seeds,
        run: https::run,
    },
    Target {
        name: "file",
        seeds: files::seeds,
        run: files::run,
    },
    Target {
        name: "client",
        seeds: client::seeds,
        run: client::run,
    },
    Target {
        name: "iso20022",
        seeds: iso20022::seeds,
        run: iso20022::run,
    },
];

/// A new folder with these files, for the readers that take only a path.
fn in_folder<'a>(files: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for (name, bytes) in files {
        std::fs::write(folder.path().join(name), bytes).unwrap();
    }
    folder
}

/// An input whose first byte picks one of `choices`, with the rest of it.
fn pick<'a, T>(choices: &'a [T], input: &'a [u8]) -> Option<(&'a T, &'a [u8])> {
    let (choice, rest) = input.split_first()?;
    Some((&choices[usize::from(*choice) % choices.len()], rest))
}

/// For each of `bodies`, the input that picks its own place.
fn picking<T: AsRef<[u8]>>(bodies: impl IntoIterator<Item = T>) -> Vec<Vec<u8>> {
    (0..=u8::MAX)
        .zip(bodies)
        .map(|(choice, body)| [&[choice], body.as_ref()].concat())
        .collect()
}

//! The checkpoint of a bank that makes its calls by other means.

use std::path::PathBuf;

use kedge_trust::Checkpoint;
use kedge_wire::{checkpoint_from_header, files, without_byte_order_mark};

const LONGEST_FILE: usize = 1024;

/// Says that this client only keeps the certificate current for another program.
#[derive(Clone, Debug)]
pub struct OwnStack {
    /// The newest checkpoint that the program was given. Without it no approved recovery is followed.
    pub newest: Option<Supplied>,
}

#[derive(Clone, Debug)]
pub enum Supplied {
    /// A person's word. It serves only for the identity under which it was given.
    Checkpoint(Checkpoint),
    /// A file that holds `SEQNO:ROOT`. It is read again under the folder's lock, and serves only
    /// a client that a replica answered before the recovery.
    File(PathBuf),
}

impl OwnStack {
    /// The checkpoint, or why there is none. Blocks.
    pub(crate) fn checkpoint(&self) -> Result<Checkpoint, String> {
        match &self.newest {
            None => {
                Err("it was given no --checkpoint, so it cannot tell what the bank was told".into())
            }
            Some(Supplied::Checkpoint(checkpoint)) => Ok(*checkpoint),
            Some(Supplied::File(path)) => {
                let text = files::read_at_most(path, LONGEST_FILE);
                let text = text.map_err(|why| format!("cannot read {}: {why}", path.display()))?;
                checkpoint_from_header(without_byte_order_mark(&text).trim_ascii())
                    .ok_or_else(|| format!("{} does not hold SEQNO:ROOT", path.display()))
            }
        }
    }

    pub(crate) fn is_fixed(&self) -> bool {
        matches!(self.newest, Some(Supplied::Checkpoint(_)))
    }
}

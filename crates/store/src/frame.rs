//! The checksummed, versioned frame that segments, snapshots and notes are made of.
//!
//! A frame's header has a checksum of its own, so that a damaged length is never believed and a
//! reader can find the frames that follow damage. Checksums catch accidents; only signatures and
//! hashes under them catch tampering.

use bytes::{Buf, Bytes};
use kedge_trust::Format;
use serde::{Serialize, de::DeserializeOwned};

use crate::error::{Error, InFile, Result};

/// The length of a frame's header.
pub(crate) const HEADER: usize = 16;
/// No UTF-8 text holds the byte `0xFF`, so a payment's reference cannot imitate a frame.
const MARKER: [u8; 2] = [0xFF, b'K'];

/// What a frame holds, in which layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Head,
    Head2,
    Head3,
    Head4,
    Head5,
    Entry,
    Index,
    Terms,
    Terms3,
    Ids,
    Slice,
    Delta,
    Manifest,
    Summary,
    Summary2,
    Summary3,
    Summary4,
    Summary5,
    Trailer,
    Trailer2,
    Snapshot,
    Snapshot2,
    Note,
}

impl Kind {
    /// Its letter, and the format version that brought its layout.
    fn tag(self) -> [u8; 2] {
        match self {
            Self::Head => [b'H', 1],
            Self::Head2 => [b'H', 2],
            Self::Head3 => [b'H', 3],
            Self::Head4 => [b'H', 4],
            Self::Head5 => [b'H', 5],
            Self::Entry => [b'E', 1],
            Self::Index => [b'I', 1],
            Self::Terms => [b'A', 2],
            Self::Terms3 => [b'A', 3],
            Self::Ids => [b'F', 4],
            Self::Slice => [b'C', 2],
            Self::Delta => [b'D', 1],
            Self::Manifest => [b'M', 2],
            Self::Summary => [b'S', 1],
            Self::Summary2 => [b'S', 2],
            Self::Summary3 => [b'S', 3],
            Self::Summary4 => [b'S', 4],
            Self::Summary5 => [b'S', 5],
            Self::Trailer => [b'T', 1],
            Self::Trailer2 => [b'T', 2],
            Self::Snapshot => [b'P', 1],
            Self::Snapshot2 => [b'P', 2],
            Self::Note => [b'N', 1],
        }
    }
}

/// Why some bytes are not the frame that was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a frame is cut short")]
    CutShort,
    #[error("no frame begins where one should")]
    BadHeader,
    #[error("a frame of {length} bytes fails its checksum")]
    BadBody { length: usize },
    #[error("a frame has the unknown format version {0}")]
    Version(u8),
    #[error("a frame is malformed: {0}")]
    Malformed(String),
}

impl FrameError {
    pub(crate) fn malformed(cause: impl ToString) -> Self {
        Self::Malformed(cause.to_string())
    }
}

impl<T> InFile<T> for Result<T, FrameError> {
    fn in_file(self, file: &str) -> Result<T> {
        self.map_err(|error| match error {
            FrameError::Version(version) => Error::NewerFormat {
                file: file.to_owned(),
                version,
            },
            other => Error::damaged(file, other),
        })
    }
}

/// Appends a frame whose body is whatever `body` appends.
pub(crate) fn put(out: &mut Vec<u8>, kind: Kind, body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER]);
    body(out);
    let (header, body) = out[start..].split_at_mut(HEADER);
    let length = u32::try_from(body.len()).expect("blocks and deltas are far below 4 GiB");
    header[..2].copy_from_slice(&MARKER);
    header[2..4].copy_from_slice(&kind.tag());
    header[4..8].copy_from_slice(&length.to_be_bytes());
    header[8..12].copy_from_slice(&crc32fast::hash(body).to_be_bytes());
    let check = crc32fast::hash(&header[..12]);
    header[12..].copy_from_slice(&check.to_be_bytes());
}

/// Appends a frame that holds `value`.
pub(crate) fn put_value(out: &mut Vec<u8>, kind: Kind, value: &impl Serialize) {
    put(out, kind, |out| serialize(out, value));
}

/// A frame that holds `value`.
pub(crate) fn of_value(kind: Kind, value: &impl Serialize) -> Vec<u8> {
    let mut out = Vec::new();
    put_value(&mut out, kind, value);
    out
}

pub(crate) fn serialize(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("stored types serialize, and memory does not fail");
}

/// Decodes a value that fills `bytes` exactly.
pub(crate) fn deserialize<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FrameError> {
    match postcard::take_from_bytes(bytes).map_err(FrameError::malformed)? {
        (value, []) => Ok(value),
        _ => Err(FrameError::malformed("bytes follow its value")),
    }
}

/// The length, header included, that the frame at the start of `bytes` declares.
pub(crate) fn declared_length(bytes: &[u8]) -> Result<usize, FrameError> {
    let header = bytes.get(..HEADER).ok_or(FrameError::CutShort)?;
    if header[..2] != MARKER || crc32fast::hash(&header[..12]) != word(header, 12) {
        return Err(FrameError::BadHeader);
    }
    match Format::try_from(header[3]) {
        Ok(_) => Ok(HEADER + word(header, 4) as usize),
        Err(_) => Err(FrameError::Version(header[3])),
    }
}

/// How many frames follow each other from the start of `bytes`, by their headers alone.
pub(crate) fn count(mut bytes: &[u8]) -> usize {
    std::iter::from_fn(|| bytes.split_off(..declared_length(bytes).ok()?)).count()
}

fn word(header: &[u8], at: usize) -> u32 {
    u32::from_be_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]])
}

/// Takes the first frame off `bytes` and returns its body, without copying.
/// On an error `bytes` is unchanged.
pub(crate) fn take(bytes: &mut Bytes, kind: Kind) -> Result<Bytes, FrameError> {
    let length = declared_length(bytes)?;
    let body = bytes.get(HEADER..length).ok_or(FrameError::CutShort)?;
    if crc32fast::hash(body) != word(bytes, 8) {
        return Err(FrameError::BadBody { length });
    }
    if claims_kind(bytes, kind) && bytes[3] > kind.tag()[1] {
        return Err(FrameError::Version(bytes[3]));
    }
    if !claims_layout(bytes, kind) {
        return Err(FrameError::malformed(format!("it is no {kind:?} frame")));
    }
    Ok(bytes.split_to(length).slice(HEADER..))
}

/// Drops the start of `bytes`, which is no sound frame, up to where the next may begin.
pub(crate) fn skip(bytes: &mut Bytes) {
    let is_header = |at: &usize| declared_length(&bytes[*at..]).is_ok();
    let declared = declared_length(bytes).ok().filter(|it| *it <= bytes.len());
    let length = declared.or_else(|| (1..bytes.len()).find(is_header));
    bytes.advance(length.unwrap_or(bytes.len()));
}

/// The body of the one frame that fills `bytes`.
pub(crate) fn body(mut bytes: Bytes, kind: Kind) -> Result<Bytes, FrameError> {
    let body = take(&mut bytes, kind)?;
    if bytes.is_empty() {
        Ok(body)
    } else {
        Err(FrameError::malformed("bytes follow it"))
    }
}

/// The value in the one frame that fills `bytes`.
pub(crate) fn value<T: DeserializeOwned>(bytes: Bytes, kind: Kind) -> Result<T, FrameError> {
    deserialize(&body(bytes, kind)?)
}

/// Whether a frame begins anywhere in `bytes`.
pub(crate) fn any_in(bytes: &[u8]) -> bool {
    bytes
        .windows(HEADER)
        .any(|header| declared_length(header) != Err(FrameError::BadHeader))
}

/// Whether `bytes` are one frame that was written in full, although its header fails its check:
/// the header's length or its body checksum still describes exactly the rest.
pub(crate) fn has_lost_its_header(bytes: &[u8]) -> bool {
    let Some((header, body)) = bytes.split_at_checked(HEADER) else {
        return false;
    };
    body.iter().any(|byte| *byte != 0)
        && (word(header, 4) as usize == body.len() || word(header, 8) == crc32fast::hash(body))
}

/// Whether `bytes` begin like a frame of this kind, in any version, intact or not.
pub(crate) fn claims_kind(bytes: &[u8], kind: Kind) -> bool {
    bytes.starts_with(&[MARKER[0], MARKER[1], kind.tag()[0]])
}

/// Whether `bytes` begin like a frame of this kind in this very layout, intact or not.
pub(crate) fn claims_layout(bytes: &[u8], kind: Kind) -> bool {
    bytes.starts_with(&MARKER) && bytes[2..].starts_with(&kind.tag())
}

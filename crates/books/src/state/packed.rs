//! A full chunk's terms as format 3 stores them in a segment: by columns, in the bits that they need.
//!
//! Ids tend to share a shape, as IBANs do. So the bytes at one position of every id make a column
//! with a small alphabet. Every replica must seal the same bytes in every release, which no general
//! compressor promises. The state's digest is still that of the plain piece.

use std::collections::HashMap;

use foldhash::fast::RandomState;

use super::CHUNK;
use super::terms::{Rows, TermsColumn, put_first, summarize, take_product};
use crate::wire::{Malformed, Put, Reader};

const UNREADABLE: Malformed = Malformed("packed terms are unreadable");

pub(super) fn pack(column: &TermsColumn) -> Vec<u8> {
    let piece = column.since(0);
    let mut reader = Reader::new(&piece);
    let row = || Some((reader.short().ok()?, take_product(&mut reader).ok()?));
    let rows = Vec::from_iter(std::iter::from_fn(row));
    let (mut products, mut known) = (Vec::new(), HashMap::with_hasher(RandomState::default()));
    let mut number_of = |product| {
        let next = known.len() as u16;
        *known.entry(product).or_insert_with(|| {
            products.extend_from_slice(product);
            next
        })
    };
    let numbers = Vec::from_iter(rows.iter().map(|row| number_of(row.1).to_le_bytes()));
    let mut out = Vec::new();
    out.put_long(&products);
    put_column(&mut out, numbers.iter().map(|number| number[0]));
    put_column(&mut out, numbers.iter().map(|number| number[1]));
    put_column(&mut out, rows.iter().map(|(id, _)| id.len() as u8));
    let longest = rows.iter().map(|(id, _)| id.len()).max();
    for position in 0..longest.unwrap_or(0) {
        let bytes = rows.iter().filter_map(|(id, _)| id.get(position));
        put_column(&mut out, bytes.copied());
    }
    out
}

pub(super) fn unpack(packed: &[u8]) -> Result<TermsColumn, Malformed> {
    let (mut reader, mut rows) = (Reader::new(packed), Rows::with_room(24 * CHUNK));
    let (mut products, mut places) = (Reader::new(reader.long()?), Vec::new());
    while !products.is_empty() && places.len() < CHUNK {
        places.push(rows.add_product(take_product(&mut products)?));
    }
    products.finish()?;
    let mut column = |count| take_column(&mut reader, count);
    let (low, high, lengths) = (column(CHUNK)?, column(CHUNK)?, column(CHUNK)?);

    let mut end = 0;
    let starts = Vec::from_iter(lengths.iter().map(|length| {
        let start = end;
        end += u32::from(*length);
        start
    }));
    // Ids differ, so a chunk of them takes a byte or more for each. A few bytes cannot ask for megabytes.
    if packed.len() < CHUNK {
        return Err(UNREADABLE);
    }
    let (shortest, longest) = (lengths.iter().min(), lengths.iter().max());
    let (shortest, longest) = (*shortest.ok_or(UNREADABLE)?, *longest.ok_or(UNREADABLE)?);
    let common: Result<_, _> = (0..shortest).map(|_| column(CHUNK)).collect();
    let mut ids = lay_out(common?, &starts, end as usize);
    let mut is_length = [false; 256];
    (lengths.iter()).for_each(|length| is_length[usize::from(*length)] = true);
    // The rows whose ids reach the position.
    let mut reaching = Vec::from_iter(starts.iter().copied().zip(lengths.iter().copied()));
    for position in shortest..longest {
        if is_length[usize::from(position)] {
            keep_longer(&mut reaching, position);
        }
        let (bytes, at) = (column(reaching.len())?, &mut ids[position.into()..]);
        (reaching.iter().zip(bytes)).for_each(|(row, byte)| at[row.0 as usize] = byte);
    }
    reader.finish()?;
    let number = |slot: usize| usize::from(u16::from_le_bytes([low[slot], high[slot]]));
    if (0..CHUNK).map(number).max() >= Some(places.len()) {
        return Err(UNREADABLE);
    }
    let summary = summarize(CHUNK, |slots, out| {
        for slot in slots {
            let (text, length) = (&ids[starts[slot] as usize..], lengths[slot]);
            let place = places[number(slot)];
            rows.push(&text[..length.into()], place);
            out.push(length);
            put_first(out, text, length.into());
            rows.put_product(place, out);
        }
    });
    Ok(TermsColumn::from_rows(rows.tightened(), summary))
}

/// Does what `retain` would, without a branch that cannot be predicted.
fn keep_longer(rows: &mut Vec<(u32, u8)>, than: u8) {
    let mut kept = 0;
    for at in 0..rows.len() {
        let row = rows[at];
        rows[kept] = row;
        kept += usize::from(row.1 > than);
    }
    rows.truncate(kept);
}

/// Rows at these `starts`, each of which begins with its byte of every column. What follows that in
/// a row is left to the caller. It moves whole words, and the last may spill into later rows.
fn lay_out(mut columns: Vec<Vec<u8>>, starts: &[u32], end: usize) -> Vec<u8> {
    columns.resize(columns.len().next_multiple_of(8), vec![0; CHUNK]);
    let columns = Vec::from_iter(columns.iter().map(|column| column.as_chunks().0));
    let mut bytes = vec![0; end + 8];
    let mut squares = vec![[0; 8]; columns.len() / 8];
    for (group, starts) in starts.as_chunks::<8>().0.iter().enumerate() {
        for (square, eight) in squares.iter_mut().zip(columns.as_chunks::<8>().0) {
            for (word, column) in square.iter_mut().zip(eight) {
                *word = u64::from_le_bytes(column[group]);
            }
            transpose(square);
        }
        for (row, start) in starts.iter().enumerate() {
            let words = bytes[*start as usize..].as_chunks_mut().0.iter_mut();
            (words.zip(&squares)).for_each(|(word, square)| *word = square[row].to_le_bytes());
        }
    }
    bytes.truncate(end);
    bytes
}

/// Mirrors a square of eight by eight bytes in its diagonal: by ones, by twos, and by fours.
#[inline(always)]
fn transpose(words: &mut [u64; 8]) {
    let mut swap = |uppers: [usize; 4], apart: usize, mask: u64| {
        for upper in uppers {
            let differing = (words[upper] >> (8 * apart) ^ words[upper + apart]) & mask;
            words[upper] ^= differing << (8 * apart);
            words[upper + apart] ^= differing;
        }
    };
    swap([0, 2, 4, 6], 1, 0x00ff_00ff_00ff_00ff);
    swap([0, 1, 4, 5], 2, 0x0000_ffff_0000_ffff);
    swap([0, 1, 2, 3], 4, 0xffff_ffff);
}

fn bits_for(letters: usize) -> usize {
    letters.next_power_of_two().ilog2() as usize
}

/// Appends the alphabet of `bytes`, and then each one's place in it, eight to a group.
fn put_column(out: &mut Vec<u8>, bytes: impl Iterator<Item = u8>) {
    let (bytes, mut is_used) = (Vec::from_iter(bytes), [false; 256]);
    (bytes.iter()).for_each(|byte| is_used[usize::from(*byte)] = true);
    let alphabet = Vec::from_iter((0..=u8::MAX).filter(|byte| is_used[usize::from(*byte)]));
    let (mut places, bits) = ([0; 256], bits_for(alphabet.len()));
    (0..)
        .zip(&alphabet)
        .for_each(|(place, byte)| places[usize::from(*byte)] = place);
    out.put_medium(&alphabet);
    for group in bytes.chunks(8) {
        let letters = group.iter().rev().map(|byte| places[usize::from(*byte)]);
        let word = letters.fold(0u64, |word, letter| word << bits | letter);
        out.extend_from_slice(&word.to_le_bytes()[..bits]);
    }
}

fn take_column(reader: &mut Reader<'_>, count: usize) -> Result<Vec<u8>, Malformed> {
    let (letters, mut alphabet) = (reader.medium()?, [0; 256]);
    (alphabet.get_mut(..letters.len()).ok_or(UNREADABLE)?).copy_from_slice(letters);
    let (bits, groups) = (bits_for(letters.len()), count.div_ceil(8));
    // With room after the last group, each is read as one whole word.
    let words = [reader.take(groups * bits)?, &[0; 8]].concat();
    let mut bytes = vec![alphabet[0]; groups * 8];
    match bits {
        0 => {}
        // Digits. With the width known, it takes half the time.
        4 => spell(&words, 4, &alphabet, &mut bytes),
        _ => spell(&words, bits, &alphabet, &mut bytes),
    }
    bytes.truncate(count);
    Ok(bytes)
}

/// Fills `bytes` with the letters whose places `words` holds, in so many `bits` each.
#[inline(always)]
fn spell(words: &[u8], bits: usize, alphabet: &[u8; 256], bytes: &mut [u8]) {
    let (words, mask) = (words.array_windows().step_by(bits), (1u64 << bits) - 1);
    for (group, word) in bytes.as_chunks_mut::<8>().0.iter_mut().zip(words) {
        let word = u64::from_le_bytes(*word);
        *group =
            std::array::from_fn(|at| alphabet[usize::from((word >> (at * bits) & mask) as u8)]);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::directory::BankNumber;
    use crate::state::terms::Terms;

    /// A chunk whose ids have these lengths and letters, with so many credit limits.
    fn chunk(rng: &mut StdRng, lengths: &[usize], letters: u8, limits: u64) -> TermsColumn {
        let mut piece = Vec::new();
        for _ in 0..CHUNK {
            let length = *lengths.choose(rng).unwrap();
            let id = Vec::from_iter(
                (0..length).map(|_| rng.random_range(0..=letters).wrapping_add(b'0')),
            );
            let terms = Terms {
                currency: b"EUR",
                bank: BankNumber(rng.random_range(0..14)),
                credit_limit: rng.random_range(0..limits),
            };
            terms.put(&id, &mut piece);
        }
        let column = TermsColumn::from_piece(&piece, crate::wire::blake3(&piece)).unwrap();
        assert_eq!(column.since(0), piece);
        column
    }

    #[test]
    fn terms_of_any_shape_come_back_as_they_were() {
        let rng = &mut StdRng::seed_from_u64(1);
        for lengths in [&[22][..], &[8], &[3], &[17, 18], &[1, 2, 9, 64], &[0, 255]] {
            for (letters, limits) in [(0, 99), (1, 9), (9, 30), (35, 1 << 40), (255, 1)] {
                let column = chunk(rng, lengths, letters, limits);
                let back = unpack(&pack(&column)).unwrap();
                assert!(
                    back.since(0) == column.since(0),
                    "{lengths:?}, {letters}, {limits}"
                );
            }
        }
    }

    #[test]
    fn numeric_ids_take_half_a_byte_a_digit_and_damage_never_panics() {
        let rng = &mut StdRng::seed_from_u64(2);
        let packed = pack(&chunk(rng, &[20], 9, 2));
        assert!(packed.len() < 11 * CHUNK, "{}", packed.len());
        for _ in 0..300 {
            let mut damaged = packed.clone();
            damaged[rng.random_range(0..12_000)] = rng.random();
            damaged.truncate(rng.random_range(0..2 * packed.len()));
            _ = unpack(&damaged).map(|mut column| column.summary());
        }
    }
}

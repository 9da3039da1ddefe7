//! Lists that people keep in files: CSV as back offices save it, or a JSON array.
//!
//! Every row is checked before any is used, and a cell that could mean two things is refused.

use std::borrow::Cow;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use csv::StringRecord;
use kedge_client::{AccountChange, Member, NewAccount, Payment};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::{Map, Value};

use super::pay::tries::Try;
use crate::admin::folder;

/// Room for a few million rows.
const LARGEST_FILE: usize = 256 << 20;
const SEPARATORS: &[u8] = b",;\t|";
/// How many rows may stand above the header.
const TITLE_ROWS: usize = 20;
/// How much of a cell a message quotes.
const QUOTED_CHARS: usize = 80;

/// What a file can list.
pub trait Row: DeserializeOwned {
    /// The API's field names. A file has them in any order, and may leave out those with defaults.
    const COLUMNS: &[(&str, Cell)];
    /// Those in which the beginning of a cell, taken for all of it, is valid and means something else.
    const NEVER_CUT: &[&str] = &[];
    /// The fewest cells that a row fills. A line above the header that fills fewer is a title.
    const FEWEST_CELLS: usize = 3;

    fn check(&self) -> anyhow::Result<()> {
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub enum Cell {
    Text,
    Amount,
    YesOrNo,
}

/// A payment as a file has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub id: Option<Try>,
    #[serde(flatten)]
    pub payment: Payment,
}

impl Row for Order {
    const COLUMNS: &[(&str, Cell)] = &[
        ("id", Cell::Text),
        ("from", Cell::Text),
        ("to", Cell::Text),
        ("amount", Cell::Amount),
        ("currency", Cell::Text),
        ("reference", Cell::Text),
    ];
    const NEVER_CUT: &[&str] = &["id", "from", "to", "amount", "reference"];
    const FEWEST_CELLS: usize = 4;

    fn check(&self) -> anyhow::Result<()> {
        let mut payment = self.payment.borrowed();
        payment.id = self.id.map(|it| it.first);
        Ok(payment.check()?)
    }
}

impl Row for NewAccount {
    const COLUMNS: &[(&str, Cell)] = &[
        ("id", Cell::Text),
        ("bank", Cell::Text),
        ("currency", Cell::Text),
        ("credit_limit", Cell::Amount),
    ];
    const NEVER_CUT: &[&str] = &["id", "bank", "currency", "credit_limit"];

    /// An account is never closed, so an id that nobody could type again is refused.
    fn check(&self) -> anyhow::Result<()> {
        let id = &self.id;
        let is_hidden = |c: char| {
            c.is_control() || "\u{ad}\u{200b}\u{200e}\u{200f}\u{2060}\u{feff}".contains(c)
        };
        ensure!(
            id.trim() == id && !id.contains(is_hidden),
            "the id {} has a space at one end, or a character that cannot be seen; remove it",
            quoted(id)
        );
        Ok(NewAccount::check(self)?)
    }
}

impl Row for AccountChange {
    const COLUMNS: &[(&str, Cell)] = &[
        ("id", Cell::Text),
        ("credit_limit", Cell::Amount),
        ("frozen", Cell::YesOrNo),
    ];
    const NEVER_CUT: &[&str] = &["id", "credit_limit", "frozen"];
    const FEWEST_CELLS: usize = 2;

    fn check(&self) -> anyhow::Result<()> {
        Ok(AccountChange::check(self)?)
    }
}

impl Row for Member {
    const COLUMNS: &[(&str, Cell)] = &[
        ("name", Cell::Text),
        ("url", Cell::Text),
        ("key", Cell::Text),
    ];
}

/// A row, and where a person finds it: its first line in CSV, or its place in a JSON array.
pub struct Numbered<T> {
    pub line: usize,
    pub row: T,
}

/// Reads a JSON array if the file's name ends in `.json` or its text begins with `[`, and otherwise
/// CSV with a header.
pub fn read<T: Row>(path: &Path) -> anyhow::Result<Vec<T>> {
    read_into(path, |each| each.row)
}

pub fn read_numbered<T: Row>(path: &Path) -> anyhow::Result<Vec<Numbered<T>>> {
    read_into(path, |each| each)
}

/// Keeps of each row, in order, only what `keep` makes of it.
pub fn read_into<T: Row, U>(
    path: &Path,
    keep: impl FnMut(Numbered<T>) -> U,
) -> anyhow::Result<Vec<U>> {
    let file = path.display();
    let bytes = folder::read_at_most(path, LARGEST_FILE)?;
    ensure!(
        bytes.len() <= LARGEST_FILE,
        "{file} is larger than {} MiB; split it into smaller files",
        LARGEST_FILE >> 20
    );
    let rows = parse(path, &bytes, keep).with_context(|| format!("cannot use {file}"))?;
    ensure!(!rows.is_empty(), "{file} has no rows");
    Ok(rows)
}

fn parse<T: Row, U>(
    path: &Path,
    bytes: &[u8],
    keep: impl FnMut(Numbered<T>) -> U,
) -> anyhow::Result<Vec<U>> {
    let text = decode(bytes)?;
    ensure!(
        !(text.trim_start().starts_with('<') && text.trim_end().ends_with('>')),
        "it is XML; `kedge pay` takes an ISO 20022 message with --agents FILE"
    );
    match is_json(path) || text.starts_with('[') {
        true => json_rows(&text, keep),
        false => csv_rows(&text, keep),
    }
}

/// A file from which [`read`] gives exactly these payments. CSV cannot always be that, since it
/// drops the spaces around a cell and refuses one that looks like rows.
pub fn payments_file(
    path: &Path,
    payments: &(impl Iterator<Item = Order> + Clone),
) -> anyhow::Result<Vec<u8>> {
    let mut file = csv_writer(Vec::new())?;
    file.write_record(Order::COLUMNS.iter().map(|(name, _)| name))?;
    for Order { id, payment: each } in payments.clone() {
        let amount = each.amount.to_string();
        file.write_record([
            &id.map(|it| it.to_string()).unwrap_or_default(),
            &each.from,
            &each.to,
            &amount,
            &each.currency,
            &each.reference,
        ])?;
    }
    let bytes = file.into_inner()?;
    let mut due = payments.clone();
    let read_back = parse(path, &bytes, |each| due.next() == Some(each.row));
    if read_back.is_ok_and(|are_equal| !are_equal.contains(&false)) && due.next().is_none() {
        return Ok(bytes);
    }
    let mut json = serde_json::Serializer::pretty(Vec::new());
    json.collect_seq(payments.clone())?;
    Ok(json.into_inner())
}

fn is_json(path: &Path) -> bool {
    let ending = path.extension().unwrap_or_default();
    ending.eq_ignore_ascii_case("json")
}

/// A writer of CSV that Excel reads as UTF-8, which it does only after a byte-order mark.
pub fn csv_writer<W: Write>(mut to: W) -> io::Result<csv::Writer<W>> {
    to.write_all("\u{feff}".as_bytes())?;
    Ok(csv::Writer::from_writer(to))
}

/// Another bank writes the reference, and a spreadsheet would run one that looks like a formula.
///
/// One that expects semicolons or tabs heeds no quote in the middle of a line, so a cell may also
/// begin after either, or after a line end. Dropping one `'` at each of those places undoes it.
pub fn make_inert(text: &mut String) {
    let is_live = |cell: &str| {
        let bare = cell.trim_start_matches(|c: char| c.is_whitespace() || c == '"');
        cell.starts_with('\'') || bare.starts_with(['=', '+', '-', '@'])
    };
    let later = text
        .match_indices([';', '\t', '\r', '\n'])
        .map(|(at, _)| at + 1);
    let mut places = Vec::from_iter(later.filter(|&at| is_live(&text[at..])));
    if is_live(text) || text.starts_with(['\t', '\r']) {
        places.insert(0, 0);
    }
    for at in places.into_iter().rev() {
        text.insert(at, '\'');
    }
}

/// An amount as a person typed it: decimal digits, and nothing that a locale reads another way.
pub fn minor_units(text: &str) -> Result<u64, String> {
    text.parse().map_err(|_| {
        format!(
            "{} is not an amount in minor units. Write digits only, with no decimal mark or \
             thousands separator: EUR 12.50 is 1250",
            quoted(text)
        )
    })
}

/// UTF-8, or UTF-16 with a byte-order mark, which is Excel's "Unicode Text".
fn decode(bytes: &[u8]) -> anyhow::Result<Cow<'_, str>> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    match text.find(char::REPLACEMENT_CHARACTER) {
        Some(at) if is_malformed => bail!(
            "line {} is not UTF-8; save the file as CSV UTF-8, or as Unicode Text",
            1 + line_ends(&text[..at])
        ),
        _ => Ok(text),
    }
}

fn line_ends(text: &str) -> usize {
    text.matches(['\r', '\n']).count() - text.matches("\r\n").count()
}

fn json_rows<T: Row, U>(
    text: &str,
    mut keep: impl FnMut(Numbered<T>) -> U,
) -> anyhow::Result<Vec<U>> {
    let rows: Vec<T> = serde_json::from_str(text)
        .context("it must be a JSON array of objects, with amounts as integers in minor units")?;
    let check = |(line, row): (usize, T)| {
        row.check().with_context(|| format!("item {line}"))?;
        Ok(keep(Numbered { line, row }))
    };
    (1..).zip(rows).map(check).collect()
}

fn csv_reader(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    csv::ReaderBuilder::new()
        .delimiter(separator)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes())
}

/// How many bytes precede the header, if with this separator there is one below nothing but titles.
///
/// A file is sorted with its header, which lands in the middle. The rows above it are no title.
fn title_bytes<T: Row>(text: &str, separator: u8) -> Option<usize> {
    let records = csv_reader(text, separator).into_records();
    for record in records.take(TITLE_ROWS + 1).map_while(Result::ok) {
        let named = header::<T>(&record).map_or(0, |it| it.iter().flatten().count());
        if named >= 2 {
            return Some(record.position()?.byte() as usize);
        }
        if record.iter().filter(|it| !it.trim().is_empty()).count() >= T::FEWEST_CELLS {
            break;
        }
    }
    None
}

fn csv_rows<T: Row, U>(
    text: &str,
    mut keep: impl FnMut(Numbered<T>) -> U,
) -> anyhow::Result<Vec<U>> {
    let found = (SEPARATORS.iter()).filter_map(|&it| Some((title_bytes::<T>(text, it)?, it)));
    // With no header anywhere, the first row is taken for one, so that the refusal says what is wrong.
    let first = || text.bytes().find(|byte| SEPARATORS.contains(byte));
    let (title_bytes, separator) = found.min().unwrap_or_else(|| (0, first().unwrap_or(b',')));
    let mut reader = csv_reader(text, separator);
    let (mut columns, mut rows) = (None, Vec::new());
    // A list that grows by doubling needs up to three times the memory.
    let _ = rows.try_reserve_exact(text.lines().filter(|line| !line.is_empty()).count());
    let (mut record, mut line, mut start, mut end) = (StringRecord::new(), 1, 0, 0);
    while reader.read_record(&mut record)? {
        // The reader's own line numbers count neither empty lines nor the second half of a CRLF.
        let next = text.len() - text[end..].trim_start_matches(['\r', '\n']).len();
        line += line_ends(&text[start..next]);
        (start, end) = (next, reader.position().byte() as usize);
        let raw = &text[start..end];
        let is_hint = columns.is_none() && raw.trim_start_matches('"').starts_with("sep=");
        if is_hint || end <= title_bytes {
            continue;
        }
        check_quotes(&record, raw, separator.into()).with_context(|| format!("line {line}"))?;
        if record.iter().all(|cell| cell.trim().is_empty()) {
            continue;
        }
        let read = match &columns {
            None => header::<T>(&record).map(|found| columns = Some(found)),
            Some(columns) => check_holds_no_rows(&record, separator.into(), columns.len())
                .and_then(|()| check_is_ended::<T>(columns, &record, raw))
                .and_then(|()| row(columns, &record))
                .map(|row| rows.push(keep(Numbered { line, row }))),
        };
        read.with_context(|| format!("line {line}"))?;
    }
    Ok(rows)
}

/// The reader never fails on a quote. A file that was cut off inside `"1250"` would pay 12, and
/// `"1"0` would pay 10. So a quoted cell must stand in the text just as it would be written.
fn check_quotes(record: &StringRecord, raw: &str, separator: char) -> anyhow::Result<()> {
    let mut rest = raw;
    for cell in record {
        let Some(inside) = rest.strip_prefix('"') else {
            rest = rest.split_once(separator).map_or("", |(_, next)| next);
            continue;
        };
        // The reader adds what follows the closing quote to the cell, and spaces are harmless.
        let unquoted = cell.replace('"', "\"\"");
        let same = inside.bytes().zip(unquoted.bytes());
        let length = same.take_while(|(written, read)| written == read).count();
        let (padding, after) = (unquoted.get(length..), inside.get(length..));
        ensure!(
            after != Some(""),
            "a quote is never closed, so the file may have been cut short: {}",
            quoted(cell)
        );
        let padding = padding.filter(|padding| padding.trim().is_empty());
        let after = after.and_then(|after| after.strip_prefix('"')?.strip_prefix(padding?));
        let after = after.with_context(|| {
            format!(
                "text follows a closing quote in {}. Remove the stray quotes, or quote the whole \
                 cell and double those inside it",
                quoted(cell)
            )
        })?;
        rest = after.strip_prefix(separator).unwrap_or(after);
    }
    Ok(())
}

/// A file is cut off inside its last cell, `1250`. It now has the bytes of one that was saved with no
/// last line end, and pays 12.
fn check_is_ended<T: Row>(
    columns: &[Column],
    record: &StringRecord,
    raw: &str,
) -> anyhow::Result<()> {
    if let (Some(Some((name, kind))), Some(cell)) = (columns.last(), record.get(columns.len() - 1))
    {
        // In text, that quote may be an inch mark, or the first of the two in `"27"" wide"`.
        let is_closed =
            !matches!(kind, Cell::Text) && !cell.trim().is_empty() && raw.trim_end().ends_with('"');
        let is_filled = |name| {
            let mut cells = columns.iter().zip(record);
            cells.any(|(it, cell)| it.is_some_and(|it| it.0 == name) && !cell.trim().is_empty())
        };
        let is_harmless = match *name {
            // Otherwise the id comes from the reference, and the whole file would pay the row again.
            "reference" => is_filled("id"),
            // No word for yes or no begins another.
            "frozen" => is_filled("frozen"),
            _ => !T::NEVER_CUT.contains(name),
        };
        ensure!(
            is_harmless || raw.ends_with(['\r', '\n']) || is_closed,
            "the file stops in the column {name}, at {}, so it may have been cut short. If it is \
             whole, end its last line, as by pressing Enter there",
            quoted(cell)
        );
    }
    Ok(())
}

/// Two rows have a ditto mark for their reference. The first opens a cell and the second closes it,
/// so the file is well formed. The second row is never paid, and nothing says so.
fn check_holds_no_rows(
    record: &StringRecord,
    separator: char,
    columns: usize,
) -> anyhow::Result<()> {
    for cell in record.iter().filter(|cell| cell.contains(['\n', '\r'])) {
        ensure!(
            cell.matches(separator).count() + 2 < columns,
            "a quote opens a cell that runs on for {} more lines, and seems to hold other rows: {}. \
             Remove the stray quotes, or use JSON for such text",
            line_ends(cell),
            quoted(cell)
        );
    }
    Ok(())
}

/// `None` for a column with no name, which a spreadsheet leaves beside a table.
type Column = Option<(&'static str, Cell)>;

fn header<T: Row>(record: &StringRecord) -> anyhow::Result<Vec<Column>> {
    let mut columns: Vec<Column> = Vec::new();
    for written in record {
        let name = written.trim().to_lowercase().replace([' ', '-'], "_");
        let column = T::COLUMNS.iter().find(|(known, _)| *known == name);
        if column.is_none() && !name.is_empty() {
            let known = Vec::from_iter(T::COLUMNS.iter().map(|(name, _)| *name));
            bail!(
                "{} is not a column. The first row must be a header, of {}",
                quoted(written),
                known.join(",")
            );
        }
        let is_repeated = columns.iter().flatten().any(|(known, _)| *known == name);
        ensure!(!is_repeated, "two columns are called {name}");
        columns.push(column.copied());
    }
    Ok(columns)
}

fn row<T: Row>(columns: &[Column], record: &StringRecord) -> anyhow::Result<T> {
    // `1,000` without quotes is two cells, and would otherwise pay 1.
    ensure!(
        record.len() == columns.len(),
        "it has {} cells and the header has {}. Amounts are in minor units, with no separator, and \
         text that holds one needs quotes",
        record.len(),
        columns.len()
    );
    let mut fields = Map::new();
    for (column, written) in columns.iter().zip(record) {
        let text = written.trim();
        ensure!(
            written.starts_with('"') || !text.starts_with('"'),
            "{} has a space before its opening quote; remove the space",
            quoted(written)
        );
        match column {
            _ if text.is_empty() => {}
            None => bail!("{} is in a column that has no name", quoted(text)),
            Some((name, cell)) => {
                let value = cell.value(text).map_err(|why| anyhow!("{name}: {why}"))?;
                fields.insert((*name).into(), value);
            }
        }
    }
    let row: T = serde_json::from_value(fields.into())?;
    row.check()?;
    Ok(row)
}

impl Cell {
    fn value(self, text: &str) -> Result<Value, String> {
        match self {
            Self::Text => Ok(text.into()),
            Self::Amount => minor_units(text).map(Value::from),
            Self::YesOrNo => match &*text.to_lowercase() {
                "true" | "yes" | "1" => Ok(true.into()),
                "false" | "no" | "0" => Ok(false.into()),
                _ => Err(format!("{} is neither true nor false", quoted(text))),
            },
        }
    }
}

fn quoted(text: &str) -> String {
    format!("{:?}", String::from_iter(text.chars().take(QUOTED_CHARS)))
}

#[cfg(test)]
mod tests;

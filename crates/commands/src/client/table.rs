//! Lists printed for people.

use std::fmt::{self, Display, Write};

/// Lines up rows under a header. Control characters are escaped, because cells hold callers' text.
pub fn layout<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows = Vec::from_iter(rows);
    streamed(header, rows.iter().cloned()).to_string()
}

/// The same for more rows than should be kept. It goes through them twice, as it is printed.
pub fn streamed<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]> + Clone,
) -> impl Display {
    let shown = |cell: String| match cell.contains(char::is_control) {
        true => printable(&cell),
        false => cell,
    };
    let rows = rows.map(move |row| row.map(shown));
    let rows = std::iter::once(header.map(String::from)).chain(rows);
    fmt::from_fn(move |out| {
        let widths = rows.clone().fold([0; N], |widths, row| {
            std::array::from_fn(|at| widths[at].max(row[at].chars().count()))
        });
        let mut line = String::new();
        for (number, row) in rows.clone().enumerate() {
            line.clear();
            for (cell, width) in row.iter().zip(widths) {
                write!(line, "{cell:width$}  ")?;
            }
            let before = if number > 0 { "\n" } else { "" };
            write!(out, "{before}{}", line.trim_end())?;
        }
        Ok(())
    })
}

/// Lines up those fields of some objects' JSON.
pub fn fields<const N: usize>(
    names: [&str; N],
    objects: impl IntoIterator<Item = impl serde::Serialize>,
) -> String {
    let objects = objects.into_iter().map(|it| serde_json::json!(it));
    layout(names, objects.map(|it| names.map(|name| word(&it[name]))))
}

/// The name that a value has in the API's JSON, or nothing for `None`.
pub fn word(value: impl serde::Serialize) -> String {
    match serde_json::to_value(value) {
        Ok(serde_json::Value::String(word)) => word,
        Ok(serde_json::Value::Null) | Err(_) => String::new(),
        Ok(other) => other.to_string(),
    }
}

pub fn printable(text: &str) -> String {
    let escape = |c: char| {
        if c.is_control() {
            c.escape_default().to_string()
        } else {
            c.to_string()
        }
    };
    text.chars().map(escape).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_callers_text_cannot_drive_the_terminal() {
        let text = layout(["a", "b"], [["x\x1b[2J\n".into(), "é".into()]]);
        assert_eq!(text, "a             b\nx\\u{1b}[2J\\n  é");
    }
}

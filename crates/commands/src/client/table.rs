//! Lists printed for people.

/// Lines up rows under a header. Control characters are escaped, because cells hold callers' text.
pub fn layout<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows = rows.into_iter().map(|row| row.map(|cell| printable(&cell)));
    let rows: Vec<_> = std::iter::once(header.map(String::from))
        .chain(rows)
        .collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter()
            .map(|row| row[column].chars().count())
            .max()
            .unwrap_or(0)
    });
    let line = |row: &[String; N]| {
        let cells = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}"));
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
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

//! Writes XML in which any text stays text.

use quick_xml::escape::escape;

use crate::{Amount, NAMESPACE};

/// A name may be a path, such as `Rsn/Cd`, for elements within each other.
#[derive(Default)]
pub struct Writer(String);

impl Writer {
    /// One that has begun a file.
    pub fn file() -> Self {
        Self("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n".into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// What has been written since the last call.
    pub fn take(&mut self) -> String {
        std::mem::take(&mut self.0)
    }

    /// The attributes are the innermost element's.
    pub fn open<'a>(
        &mut self,
        path: &str,
        attributes: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) {
        for name in path.split('/') {
            self.0.extend(["<", name, ">"]);
        }
        self.0.pop();
        for (name, value) in attributes {
            self.0.extend([" ", name, "=\""]);
            self.characters(value);
            self.0.push('"');
        }
        self.0.push('>');
    }

    pub fn close(&mut self, path: &str) {
        for name in path.rsplit('/') {
            self.0.extend(["</", name, ">"]);
        }
    }

    pub fn new_line(&mut self) {
        self.0.push('\n');
    }

    /// What another writer wrote.
    pub(crate) fn append(&mut self, xml: &str) {
        self.0.push_str(xml);
    }

    pub(crate) fn open_document(&mut self, kind: &str) {
        self.open("Document", [("xmlns", &*format!("{NAMESPACE}{kind}"))]);
    }

    pub(crate) fn within(&mut self, path: &str, content: impl FnOnce(&mut Self)) {
        self.open(path, []);
        content(self);
        self.close(path);
    }

    /// Nothing if `text` is empty, which ISO never allows.
    pub(crate) fn text(&mut self, path: &str, text: &str) {
        if !text.is_empty() {
            self.within(path, |out| out.characters(text));
        }
    }

    /// Nothing unless it is a Max35Text, since part of an id could be another's.
    pub(crate) fn id(&mut self, path: &str, id: Option<&str>) {
        let id = id.filter(|it| it.chars().count() <= 35);
        self.text(path, id.unwrap_or_default());
    }

    /// As many elements of up to `length` characters as `text` needs.
    pub(crate) fn lines(&mut self, name: &str, mut text: &str, length: usize) {
        while !text.is_empty() {
            let line = first(text, length);
            self.text(name, line);
            text = &text[line.len()..];
        }
    }

    pub(crate) fn amount(&mut self, name: &str, amount: Amount) {
        self.open(name, [("Ccy", amount.currency())]);
        self.characters(&amount.decimal());
        self.close(name);
    }

    pub(crate) fn characters(&mut self, text: &str) {
        for character in escape(text).chars() {
            match character {
                // A reader would turn these into each other, or into spaces.
                '\t' => self.0.push_str("&#9;"),
                '\n' => self.0.push_str("&#10;"),
                '\r' => self.0.push_str("&#13;"),
                // XML has no way to write these.
                '\0'..' ' | '\u{fffe}' | '\u{ffff}' => self.0.push(char::REPLACEMENT_CHARACTER),
                other => self.0.push(other),
            }
        }
    }
}

pub(crate) fn first(text: &str, characters: usize) -> &str {
    let end = text.char_indices().nth(characters);
    end.map_or(text, |(at, _)| &text[..at])
}

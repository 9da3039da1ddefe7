//! Finds a message's elements, and names them in faults.
//!
//! An element that is read must occur once. Otherwise the ledger could move the first of two
//! amounts, and the payee's bank credit the second.

use std::fmt::Display;

use roxmltree::{NS_XML_URI, Node};

use crate::{Fault, MAX_SINGLE_BYTES, Writer};

const SCHEMA_HINTS: &str = "http://www.w3.org/2001/XMLSchema-instance";

#[derive(Clone, Copy)]
pub(crate) struct Element<'a>(pub Node<'a, 'a>);

impl<'a> Element<'a> {
    pub fn name(self) -> &'a str {
        self.0.tag_name().name()
    }

    fn namespace(self) -> &'a str {
        self.0.tag_name().namespace().unwrap_or_default()
    }

    pub fn attribute(self, name: &str) -> Option<&'a str> {
        let mut plain = self.0.attributes().filter(|it| it.namespace().is_none());
        Some(plain.find(|it| it.name() == name)?.value())
    }

    /// Without the hints at where its schema is.
    pub fn attributes(self) -> impl Iterator<Item = (&'a str, &'a str)> {
        let own = (self.0.attributes()).filter(|it| it.namespace() != Some(SCHEMA_HINTS));
        own.map(|it| (it.name(), it.value()))
    }

    pub fn children(self) -> impl Iterator<Item = Self> {
        self.0.children().filter(Node::is_element).map(Self)
    }

    /// Another reader may pass over what is in a foreign namespace, or may not. So that is refused.
    pub fn all(self, name: &str) -> impl Iterator<Item = Result<Self, Fault>> {
        let named = self.children().filter(move |it| it.name() == name);
        named.map(move |it| match it.namespace() == self.namespace() {
            true => Ok(it),
            false => Err(it.malformed("is not in its Document's namespace")),
        })
    }

    /// The element at a path such as `PmtId/UETR`.
    pub fn find(self, path: &str) -> Result<Option<Self>, Fault> {
        let mut at = self;
        for name in path.split('/') {
            let mut all = at.all(name);
            let Some(first) = all.next() else {
                return Ok(None);
            };
            at = first?;
            if all.next().is_some() {
                return Err(at.malformed("occurs twice"));
            }
        }
        Ok(Some(at))
    }

    pub fn need(self, path: &str) -> Result<Self, Fault> {
        self.find(path)?.ok_or_else(|| self.lacks(path))
    }

    pub fn lacks(self, path: &str) -> Fault {
        Fault::new("CH21", format!("{}/{path} is missing", self.name()))
    }

    fn text(self) -> Result<String, Fault> {
        if self.children().next().is_some() {
            return Err(self.malformed("must hold only text"));
        }
        Ok(self.texts().collect())
    }

    pub fn texts(self) -> impl Iterator<Item = &'a str> {
        let texts = self.0.children().filter(Node::is_text);
        texts.filter_map(|it| it.text())
    }

    /// A code or a number, without the spaces around it.
    pub fn token(self) -> Result<String, Fault> {
        Ok(self.text()?.trim_ascii().to_owned())
    }

    /// ISO's Max35Text.
    pub fn id(self) -> Result<String, Fault> {
        let text = Some(self.text()?).filter(|it| (1..=35).contains(&it.chars().count()));
        text.ok_or_else(|| self.malformed("must have 1 to 35 characters"))
    }

    pub fn id_at(self, path: &str) -> Result<Option<String>, Fault> {
        self.find(path)?.map(Self::id).transpose()
    }

    /// Its parent's name and its own.
    pub fn path(self) -> String {
        match self.0.parent_element() {
            Some(parent) => format!("{:.35}/{:.35}", Self(parent).name(), self.name()),
            None => self.name().into(),
        }
    }

    pub fn fault(self, code: &'static str, problem: impl Display) -> Fault {
        Fault::new(code, format!("{} {problem}", self.path()))
    }

    pub fn malformed(self, problem: impl Display) -> Fault {
        Fault::malformed(format!("{} {problem}", self.path()))
    }

    /// Writes it with no prefixes, comments, CDATA or indentation, so that all its spellings give
    /// the same bytes. These are among a payment's values, so they must never change. It gives up
    /// once `out` is longer than a single may be.
    pub fn copy(self, out: &mut Writer) {
        if out.as_str().len() > MAX_SINGLE_BYTES {
            return;
        }
        let mut attributes = Vec::new();
        if self.0.parent_element().map(|it| Self(it).namespace()) != Some(self.namespace()) {
            attributes.push(("xmlns".to_owned(), self.namespace()));
        }
        let mut given = Vec::from_iter(self.0.attributes());
        given.retain(|it| it.namespace() != Some(SCHEMA_HINTS));
        given.sort_by_key(|it| (it.namespace(), it.name()));
        for (number, it) in given.iter().enumerate() {
            let prefix = match it.namespace() {
                None => String::new(),
                Some(NS_XML_URI) => "xml:".into(),
                Some(namespace) => {
                    attributes.push((format!("xmlns:n{number}"), namespace));
                    format!("n{number}:")
                }
            };
            attributes.push((prefix + it.name(), it.value()));
        }
        let attributes = attributes.iter().map(|(name, value)| (&**name, *value));
        out.open(self.name(), attributes);
        let is_indented =
            self.children().next().is_some() && self.texts().all(|it| it.trim_ascii().is_empty());
        for child in self.0.children() {
            if child.is_element() {
                Self(child).copy(out);
            } else if child.is_text() && !is_indented {
                out.characters(child.text().unwrap_or_default());
            }
        }
        out.close(self.name());
    }
}

//! From bytes to the one `Document` in them, within the limits.

use std::borrow::Cow;

use encoding_rs::UTF_8;
use quick_xml::events::Event;
use roxmltree::{Document, NS_XML_URI, Node};

use crate::{Fault, MAX_DEPTH, MAX_MESSAGE_BYTES, MAX_PACKED_BYTES, MAX_TRANSACTIONS, NAMESPACE};

/// Tags, texts and comments. Each takes memory in the tree, however short it is.
const MAX_PARTS: usize = 500_000;
/// Of one element. Each of a message's transactions looks through its header's.
const MAX_CHILDREN: usize = 2 * MAX_TRANSACTIONS;
/// What SWIFT's older interfaces put in place of [`NAMESPACE`].
const SWIFT_NAMESPACE: &str = "urn:swift:xsd:";

#[derive(Clone, Copy)]
pub(crate) struct TagLimits {
    /// Of an element and those around it. The tree's builder takes their square in time.
    attributes: usize,
    /// A namespace is declared once, but copied for each element that is in it.
    bytes: usize,
}

impl TagLimits {
    pub const OF_MESSAGE: Self = Self {
        attributes: 64,
        bytes: 4 << 10,
    };
    /// Copying adds declarations and escapes to a tag. These allow all that fits uncompressed.
    pub const OF_SINGLE: Self = Self {
        attributes: MAX_PACKED_BYTES / 4,
        bytes: MAX_PACKED_BYTES,
    };
}

pub(crate) fn decode(bytes: &[u8]) -> Result<Cow<'_, str>, Fault> {
    if bytes.len() > MAX_MESSAGE_BYTES {
        return Err(Fault::too_large());
    }
    // This follows a byte-order mark, and drops it.
    match UTF_8.decode(bytes) {
        (text, _, false) => Ok(text),
        (_, encoding, true) => Err(ill_formed(format_args!("it is not {}", encoding.name()))),
    }
}

pub(crate) fn tree(text: &str, limits: TagLimits) -> Result<Document<'_>, Fault> {
    check_shape(text, limits)?;
    Document::parse(text).map_err(ill_formed)
}

/// The tree's builder recurses, so a reader that does not goes first.
fn check_shape(text: &str, TagLimits { attributes, bytes }: TagLimits) -> Result<(), Fault> {
    let refuse = |what: &str| Err(Fault::malformed(format!("the message has {what}")));
    let mut reader = quick_xml::Reader::from_str(text);
    reader.config_mut().expand_empty_elements = true;
    // For each open element, the attributes on and around it, and its children so far.
    let (mut open, mut has_root) = (Vec::new(), false);
    for _ in 0..=MAX_PARTS {
        match reader.read_event().map_err(ill_formed)? {
            Event::DocType(_) => return refuse("a DOCTYPE, and no DTD is allowed"),
            Event::Start(_) if open.len() == MAX_DEPTH => {
                return refuse(&format!("elements more than {MAX_DEPTH} deep"));
            }
            Event::Start(tag) if tag.len() > bytes => {
                return refuse(&format!("a tag of over {bytes} bytes"));
            }
            Event::Start(_) if open.is_empty() && has_root => {
                return refuse("two elements at its top; put AppHdr and Document in one envelope");
            }
            Event::Start(tag) => {
                has_root = true;
                let mut outside = (0, 0);
                let (around, siblings) = open.last_mut().unwrap_or(&mut outside);
                *siblings += 1;
                if *siblings > MAX_CHILDREN {
                    return refuse(&format!("an element with over {MAX_CHILDREN} children"));
                }
                let own = tag.attributes().take(attributes + 1).count();
                let all = *around + own;
                if all > attributes {
                    return refuse(&format!(
                        "over {attributes} attributes on and around an element"
                    ));
                }
                open.push((all, 0));
            }
            Event::End(_) => drop(open.pop()),
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
    refuse(&format!("over {MAX_PARTS} tags and texts"))
}

fn ill_formed(why: impl ToString) -> Fault {
    let why = why.to_string();
    Fault::malformed(format!("the message is not well-formed XML: {why:.160}"))
}

/// The `Document` in any envelope, and its kind, such as `pacs.008.001.08`.
pub(crate) fn document<'a>(tree: &'a Document<'a>) -> Result<(Node<'a, 'a>, &'a str), Fault> {
    let (mut found, mut unseen) = (None, vec![tree.root_element()]);
    while let Some(node) = unseen.pop() {
        match kind_of(node) {
            None => unseen.extend(node.children().filter(Node::is_element)),
            Some(_) if found.is_some() => {
                return Err(Fault::malformed(
                    "Document occurs twice; send each by itself",
                ));
            }
            Some(kind) => found = Some((node, kind)),
        }
    }
    found.ok_or_else(|| Fault::malformed("Document is missing, or is in no namespace of ISO 20022"))
}

/// Refuses a name that not every reader of XML takes, once it is copied.
///
/// One cent comes with such a name in its message. The payee could parse neither that page of its
/// inbox nor the cursor that leads past it.
pub(crate) fn check_names(document: Node) -> Result<(), Fault> {
    for element in document.descendants().filter(Node::is_element) {
        let tag = element.tag_name();
        let is_sound = is_plain(tag.namespace().filter(|it| !it.is_empty()), tag.name())
            && element
                .attributes()
                .all(|it| match (it.namespace(), it.name()) {
                    (Some(NS_XML_URI), "lang" | "space") => true,
                    (namespace, name) => is_plain(namespace, name),
                });
        if !is_sound {
            return Err(Fault::malformed(format!(
                "{:.35} or an attribute of it has a name that is reserved or not ASCII, or a \
                 namespace that is no URI",
                tag.name()
            )));
        }
    }
    Ok(())
}

fn is_plain(namespace: Option<&str>, name: &str) -> bool {
    name.starts_with(|it: char| it.is_ascii_alphabetic() || it == '_')
        && has_only(name, "-._")
        && namespace.is_none_or(|it| it != NS_XML_URI && is_uri(it))
}

/// By RFC 3986, less `&` and IP literals, which some readers stumble over.
fn is_uri(text: &str) -> bool {
    let (text, fragment) = text.split_once('#').unwrap_or((text, ""));
    let is_escape = |it: &str| {
        it.get(..2)
            .is_some_and(|it| it.bytes().all(|it| it.is_ascii_hexdigit()))
    };
    let is_text =
        |it: &str| has_only(it, "-._~:/?@!$'()*+,;=%") && it.split('%').skip(1).all(is_escape);
    let (is_scheme, rest) = match text.split_once(':') {
        Some((scheme, rest)) if !scheme.contains(['/', '?']) => {
            let begins_well = scheme.starts_with(|it: char| it.is_ascii_alphabetic());
            (begins_well && has_only(scheme, "+-."), rest)
        }
        _ => (true, text),
    };
    let authority = rest
        .strip_prefix("//")
        .and_then(|it| it.split(['/', '?']).next());
    let is_authority = |it: &str| {
        let address = it.split_once('@').map_or(it, |(_, address)| address);
        let (host, port) = address.split_once(':').unwrap_or((address, "0"));
        !host.contains('@') && !port.starts_with('+') && port.parse::<u16>().is_ok()
    };
    !text.is_empty()
        && is_text(text)
        && is_text(fragment)
        && is_scheme
        && authority.is_none_or(is_authority)
}

fn has_only(text: &str, marks: &str) -> bool {
    (text.chars()).all(|it| it.is_ascii_alphanumeric() || marks.contains(it))
}

fn kind_of<'a>(node: Node<'a, 'a>) -> Option<&'a str> {
    let name = node.tag_name();
    let namespace = name.namespace().filter(|_| name.name() == "Document")?;
    (namespace.strip_prefix(NAMESPACE)).or_else(|| namespace.strip_prefix(SWIFT_NAMESPACE))
}

//! The inspection as one web page, which loads nothing and runs nothing.
//! Every value is escaped, since file names and messages come from the directory inspected.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::wording::{self, Table};
use super::{Record, timeline};

pub fn render(record: &Record) -> String {
    let found = &record.found;
    let (tone, headline) = wording::headline(found);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                title { "Kedge inspection, " (record.inspected_at) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                h1 { "Kedge inspection" }
                dl { @for (name, value) in wording::facts(record) { dt { (name) } dd { (value) } } }
                section.outcome.(tone.class()) {
                    h2 { (headline) }
                    @for line in wording::recovery(found) { p { (line) } }
                }
                section { h2 { "Timeline" } (timeline::draw(found)) }
                (section(wording::gaps(found)))
                (section(wording::identities(found)))
                (section(wording::snapshots(found)))
            }
        }
    };
    page.into_string()
}

fn section<const N: usize>(table: Table<N>) -> Markup {
    html! {
        section {
            h2 { (table.title) }
            p.summary { (table.summary) }
            @if !table.rows.is_empty() {
                .wide { table {
                    thead { tr { @for name in table.header { th { (name) } } } }
                    tbody { @for (tone, cells) in table.rows { tr.(tone.class()) { @for cell in cells { td { (cell) } } } } }
                } }
            }
        }
    }
}

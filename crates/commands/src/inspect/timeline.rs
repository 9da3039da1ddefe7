//! The ledger from genesis to its end as a drawing, with seqnos running left to right.

use kedge_restore::{Inspection, Kinship, Reign};
use kedge_trust::Seqno;
use maud::{Markup, html};

use super::wording::{Tone, span, tone_of_reign, verdict_of};

const LEFT: f64 = 90.0;
const WIDTH: f64 = 880.0;
const LANE: f64 = 34.0;
const BAR: f64 = 22.0;
/// Nothing is drawn thinner, so that the shortest epoch or gap can be seen.
const THINNEST: f64 = 2.0;
const DIGIT_WIDTH: f64 = 8.0;
const LANES: [&str; 5] = ["Identities", "Dangling", "Ledger", "Snapshots", "Recovery"];

pub fn draw(found: &Inspection) -> Markup {
    let ends = found.gaps.iter().map(|gap| gap.last.unwrap_or(gap.first));
    let scale = Scale(ends.fold(found.seqno, Seqno::max).0.max(1));
    let (dangling, reigns): (Vec<_>, Vec<_>) = found
        .identities
        .iter()
        .partition(|reign| reign.standing == Kinship::Dangling);
    let lanes = [
        html! { @for reign in reigns { (scale.reign(reign)) } },
        html! { @for reign in dangling { (scale.branch(reign)) } },
        scale.ledger(found),
        scale.snapshots(found),
        scale.recovery(found),
    ];
    html! {
        .wide { svg viewBox="0 0 1000 200" role="img" aria-label="The tables below, drawn along the ledger" {
            (scale.axis())
            @for (row, (name, lane)) in LANES.iter().zip(lanes).enumerate() {
                g transform={ "translate(0 " (row as f64 * LANE) ")" } { text y="16" { (name) } (lane) }
            }
        } }
        p.legend {
            @for (tone, meaning) in [
                (Tone::Chosen, "what a recovery would use"),
                (Tone::Plain, "sound"),
                (Tone::Harmless, "ignored"),
                (Tone::Warning, "needs a look"),
                (Tone::Bad, "missing, rejected or not endorsed"),
            ] { span.(tone.class()) { (meaning) } }
        }
    }
}

/// The seqno at the right edge.
struct Scale(u64);

impl Scale {
    /// Where the transaction at `seqno` ends.
    fn x(&self, seqno: Seqno) -> f64 {
        (10.0 * (LEFT + WIDTH * seqno.0.min(self.0) as f64 / self.0 as f64)).round() / 10.0
    }

    fn extent(&self, first: Seqno, last: Option<Seqno>) -> (f64, f64) {
        let left = self.x(Seqno(first.0.saturating_sub(1)));
        (left, (self.x(last.unwrap_or(first)) - left).max(THINNEST))
    }

    fn bar(&self, first: Seqno, last: Option<Seqno>, tone: Tone, title: &str) -> Markup {
        let (x, width) = self.extent(first, last);
        html! { rect.(tone.class()) x=(x) width=(format!("{width:.1}")) height=(BAR) { title { (title) } } }
    }

    fn reign(&self, reign: &Reign) -> Markup {
        let ((x, width), label) = (
            self.extent(reign.first, reign.last),
            reign.epoch.to_string(),
        );
        let title = format!(
            "Epoch {label}: {:.16}, seqnos {}",
            reign.fingerprint,
            span(reign.first, reign.last)
        );
        html! {
            g.odd[reign.epoch.0 % 2 == 1] { (self.bar(reign.first, reign.last, tone_of_reign(reign), &title)) }
            @if width >= DIGIT_WIDTH * label.len() as f64 + 2.0 {
                text.inside x=(format!("{:.1}", x + width / 2.0)) y="16" { (label) }
            }
        }
    }

    fn branch(&self, reign: &Reign) -> Markup {
        html! {
            g transform={ "translate(" (self.extent(reign.first, None).0) " 0)" } {
                title { (format!("{:.16} never opened epoch {}", reign.fingerprint, reign.epoch)) }
                path.twig d="M0 -12v14l7 9" {}
                circle.harmless cx="8" cy="12" r="4" {}
            }
        }
    }

    fn ledger(&self, found: &Inspection) -> Markup {
        html! {
            @if found.seqno.0 > 0 {
                (self.bar(Seqno(1), Some(found.seqno), Tone::Plain, &format!("{} sealed segments", found.segments)))
            }
            @for gap in &found.gaps {
                (self.bar(gap.first, gap.last, Tone::Bad, &format!("Gap at seqnos {}", span(gap.first, gap.last))))
            }
        }
    }

    /// Those that matter most are drawn last, and so on top.
    fn snapshots(&self, found: &Inspection) -> Markup {
        let mut marks: Vec<_> = found
            .snapshots
            .iter()
            .map(|one| (verdict_of(found, one), one.seqno))
            .collect();
        marks.sort_by_key(|((tone, ..), _)| (*tone == Tone::Chosen, *tone == Tone::Bad));
        html! {
            @for ((tone, verdict, _), seqno) in marks {
                g.mark { (self.bar(seqno, None, tone, &format!("Snapshot at seqno {seqno}: {verdict}"))) }
            }
        }
    }

    fn recovery(&self, found: &Inspection) -> Markup {
        let Some(report) = &found.recovery else {
            return html! { text.refused x=(LEFT) y="16" { "would refuse" } };
        };
        let first = report
            .snapshot
            .as_ref()
            .map_or(Seqno(1), |used| used.seqno.next());
        let title = format!(
            "It would go through seqnos {}",
            span(first, Some(report.seqno))
        );
        self.bar(first, Some(report.seqno), Tone::Chosen, &title)
    }

    /// Grid lines at round seqnos: 1, 2 or 5 times a power of ten apart.
    fn axis(&self) -> Markup {
        let power = 10u64.pow((self.0 / 8).max(1).ilog10());
        let step = [1, 2, 5]
            .map(|times| times * power)
            .into_iter()
            .find(|step| self.0 / step <= 8)
            .unwrap_or(power * 10);
        let bottom = LANES.len() as f64 * LANE;
        html! {
            text y=(bottom + 16.0) { "Seqno" }
            @for seqno in (0..=self.0 / step).map(|count| Seqno(count * step)) {
                line x1=(self.x(seqno)) x2=(self.x(seqno)) y2=(bottom) {}
                text.tick x=(self.x(seqno)) y=(bottom + 16.0) { (seqno) }
            }
        }
    }
}

//! The console's page. Every value is escaped, since names and alarms hold other people's text.

use std::collections::BTreeMap;

use kedge_client::wire::{Progress, Readiness, Recovery, Role, Status};
use kedge_trust::Time;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::concerns::{self, Concern};
use super::watch::{Rate, Seen};
use crate::client::recoveries;
use crate::client::site_losses::{self, Outcome};
use crate::client::survey::{Node, Survey};
use crate::client::table::word;
use crate::client::verdict::names;

const RECOVERIES_SHOWN: usize = 3;

/// A live page loads itself again, so the browser shows an error once the console has ended.
pub fn render(seen: &Seen, is_live: bool) -> String {
    let concerns = (seen.survey.as_ref()).map_or(Vec::new(), concerns::of);
    let (tone, title, details) = match &seen.survey {
        Ok(survey) => {
            let (tone, title) = headline(survey, !concerns.is_empty());
            (tone, title, &survey.verdict.sentences[0])
        }
        Err(why) => ("bad", "The console cannot look", why),
    };
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if is_live { meta http-equiv="refresh" content="2"; }
                title { (title) " · Kedge" }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                header {
                    b { "Kedge" }
                    span { "Seen at " (clock(seen.at)) " · "
                        @if is_live { a href="/paused" { "Pause" } } @else { a href="/" { "Paused: resume" } }
                    }
                }
                section #verdict .(tone) { h1 { (title) } p { (prose(details)) } }
                @if let Ok(survey) = &seen.survey {
                    (figures(survey, seen))
                    (alarms(&concerns))
                    (sites(&survey.nodes, &seen.sites))
                    .columns {
                        (outlook(survey))
                        (positions(seen, !survey.verdict.can_commit))
                    }
                }
            }
        }
    };
    page.into_string()
}

fn headline(
    Survey { verdict, nodes, .. }: &Survey,
    has_concerns: bool,
) -> (&'static str, &'static str) {
    match (verdict.can_commit, verdict.failures_survived) {
        // The fault may be this machine's, or its key's.
        _ if nodes.iter().all(|it| it.status().is_none()) => ("bad", "No node gives its status"),
        (false, _) => ("bad", "No payment can commit"),
        (true, Some(0)) => ("warning", "Payments flow, with nothing to spare"),
        (true, _) if has_concerns => ("warning", "Payments flow, with alarms"),
        (true, _) => ("good", "Payments flow"),
    }
}

fn figures(survey: &Survey, seen: &Seen) -> Markup {
    let or_unknown = |figure: Option<String>| figure.unwrap_or_else(|| "–".into());
    let survived = survey.verdict.failures_survived;
    let machines = if survived == Some(1) {
        "machine"
    } else {
        "machines"
    };
    let rate = seen
        .rate
        .samples
        .back()
        .map(|it| grouped(it.round() as u64));
    let statuses = survey.nodes.iter().filter_map(Node::status);
    let newest = statuses.filter_map(|it| Some((it.epoch?, it.commit))).max();
    let day = seen.day.as_ref().map(|(it, _)| it.day);
    html! {
        .figures {
            section #margin { b { (or_unknown(survived.map(grouped))) } "more " (machines) " can fail" }
            section #rate { b { (or_unknown(rate)) } "payments a second" (chart(&seen.rate)) }
            section {
                b { (or_unknown(day.map(|it| it.date.to_string()))) }
                @if let Some(day) = day { "open until " (minute(day.ends)) } @else { "business date" }
            }
            section {
                b { (or_unknown(newest.map(|(_, commit)| grouped(commit.0)))) }
                "last seqno" @if let Some((epoch, _)) = newest { ", in epoch " (epoch.0) }
            }
        }
    }
}

/// From none at the bottom to the highest at the top.
fn chart(Rate { samples, .. }: &Rate) -> Markup {
    let highest = samples.iter().copied().fold(1.0, f64::max);
    let placed = samples.iter().enumerate();
    let point = |(x, rate): (_, &f64)| format!("{x},{:.1} ", 31.0 - 30.0 * rate / highest);
    html! {
        svg viewBox={ "0 0 " (samples.len().max(2) - 1) " 32" } preserveAspectRatio="none" aria-hidden="true" {
            polyline points=(String::from_iter(placed.map(point))) {}
        }
    }
}

fn alarms(concerns: &[Concern]) -> Markup {
    html! {
        @if !concerns.is_empty() {
            section #alarms {
                h2 { "Alarms" }
                ul { @for it in concerns {
                    li {
                        b { (names(it.nodes.iter().copied())) ": " } (prose(it.what))
                        small { "Next: " (prose(it.next)) }
                    }
                } }
            }
        }
    }
}

fn sites(nodes: &[Node], sites: &BTreeMap<String, String>) -> Markup {
    let mut by_site = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        let site = sites.get(node.witness().name);
        by_site
            .entry((site.is_none(), site))
            .or_default()
            .push(node);
    }
    html! {
        #sites { @for ((_, site), nodes) in by_site {
            section .unplaced[site.is_none()] {
                h2 { (site.map_or(if sites.is_empty() { "Nodes" } else { "Other nodes" }, |it| it)) }
                ul { @for it in nodes { (node(it)) } }
            }
        } }
    }
}

fn node(node: &Node) -> Markup {
    let (tone, state) = match node.status() {
        None => ("bad", "silent".into()),
        Some(it) if it.keeper.is_some_and(|it| it.fenced) => ("warning", "fenced".into()),
        Some(it) if it.state != Readiness::Open => ("warning", word(it.state).replace('_', " ")),
        Some(it) if it.is_stuck() => ("warning", "stalled".into()),
        Some(it) if !it.alarms.is_empty() => ("warning", "alarm".into()),
        Some(_) => ("good", "open".into()),
    };
    let role = match node.role {
        Role::Follower => "replica".into(),
        role => word(role),
    };
    let details = |it: &Status| format!(", release {}, seqno {}", it.version, it.commit);
    let hint = node.url.clone() + &node.status().map(details).unwrap_or_default();
    let job = node.status().and_then(|it| it.progress.as_ref());
    html! {
        li.(tone) title=(hint) {
            b { (node.witness().name) } " " span.role { (role) } " " span.state { (state) }
            @if let Some(job) = job { (progress(job)) }
        }
    }
}

fn progress(job: &Progress) -> Markup {
    html! {
        label {
            progress value=[(job.total > 0).then_some(job.done)] max=(job.total.max(1)) {}
            small { (job.to_string().replace('_', " ")) }
        }
    }
}

fn outlook(
    Survey {
        verdict,
        recoveries,
        ..
    }: &Survey,
) -> Markup {
    let outcomes = [
        (Outcome::RiddenOut, "good", "Payments go on without"),
        (
            Outcome::Recovered,
            "warning",
            "They stop, and none is lost, without",
        ),
        (Outcome::MayLose, "bad", "Some may be lost without"),
    ];
    let of_sites = site_losses::in_words(&verdict.site_losses);
    let others = verdict.sentences[1..]
        .iter()
        .filter(|it| Some(*it) != of_sites.as_ref());
    let newest = recoveries.iter().flatten().rev().take(RECOVERIES_SHOWN);
    html! {
        section #outlook {
            h2 { "What can still fail" }
            @for (outcome, tone, words) in outcomes {
                @let alike = Vec::from_iter(verdict.site_losses.iter().filter(|it| it.outcome == outcome));
                @if !alike.is_empty() {
                    p.(tone) { (words) @for loss in alike { " " mark { (loss.lost.join(" + ")) } } }
                }
            }
            ul { @for sentence in others { li { (prose(sentence)) } } }
            @if recoveries.as_ref().is_some_and(|all| !all.is_empty()) {
                h2 { "Latest recoveries" }
                ul { @for it in newest { li { (recovery(it)) } } }
            }
        }
    }
}

fn recovery(it: &Recovery) -> Markup {
    html! {
        b { "Epoch " (it.epoch.0) } @if let Some(time) = it.time { ", " (minute(time)) } ": "
        (recoveries::in_words(it)) (recoveries::who(it))
    }
}

fn positions(
    Seen {
        day, day_unread, ..
    }: &Seen,
    is_stopped: bool,
) -> Markup {
    html! {
        section #positions {
            h2 { "The day's positions" small {
                "in minor units" @if let Some((_, at)) = day { ", as of " (minute(*at)) }
            } }
            @if is_stopped || day_unread.is_some() {
                p.warning { mark { "They cannot be read now" } small { (day_unread.as_deref().unwrap_or("")) } }
            }
            @if let Some((day, _)) = day {
                table {
                    thead { tr { @for name in ["bank", "currency", "opening", "paid", "received", "now"] { th { (name) } } } }
                    tbody { @for it in &day.positions { tr {
                        td { (it.bank) } td { (it.currency) } td { (grouped(it.opening)) }
                        td { (grouped(it.paid)) } td { (grouped(it.received)) } td { (grouped(it.now)) }
                    } } }
                }
            }
        }
    }
}

/// Messages put commands between backticks.
fn prose(text: &str) -> Markup {
    html! {
        @for (place, part) in text.split('`').enumerate() {
            @if place % 2 == 1 { code { (part) } } @else { (part) }
        }
    }
}

/// Such as `-1,234,567`.
fn grouped(number: impl ToString) -> String {
    let mut text = number.to_string();
    let sign = usize::from(text.starts_with('-'));
    for place in (sign + 1..text.len().saturating_sub(2)).rev().step_by(3) {
        text.insert(place, ',');
    }
    text
}

fn clock(time: Time) -> String {
    in_utc(time, "%T UTC")
}

fn minute(time: Time) -> String {
    in_utc(time, "%-d %b %R UTC")
}

fn in_utc(time: Time, format: &str) -> String {
    let known = chrono::DateTime::from_timestamp_millis(time.millis() as i64);
    known.map_or_else(|| time.to_string(), |it| it.format(format).to_string())
}

#[cfg(test)]
mod tests {
    use kedge_trust::Fingerprint;

    use super::*;
    use crate::client::survey::Answer;
    use crate::client::verdict::StatusSummary;

    #[test]
    fn a_recovery_shows_its_progress_and_a_nodes_words_stay_text() {
        let status = Status {
            state: Readiness::Recovering,
            progress: Some(Progress {
                phase: "loading_snapshot".into(),
                done: 3,
                total: 8,
                seconds_left: Some(12.0),
            }),
            alarms: vec!["<i>alarm".into()],
            message: Some("<i>message".into()),
            recovery_due: Some("<i>alarm".into()),
            version: "\"><i>".into(),
            ..Status::starting("<i>name", Role::Follower, Fingerprint([0; 32]))
        };
        let node = Node {
            url: "https://localhost:1".into(),
            role: status.role,
            answer: Answer::Status(status.into()),
        };
        let mut seen = Seen::default();
        seen.sites.insert("<i>name".into(), "<i>site".into());
        seen.survey = Ok(Survey {
            verdict: StatusSummary::of(&[node.witness()], None, None),
            nodes: vec![node],
            recoveries: None,
            directory: None,
        });
        let page = render(&seen, true);
        assert!(!page.contains("<i>"), "{page}");
        assert_eq!(page.matches("Next: ").count(), 2, "{page}");
        for shown in [
            "<h1>No payment can commit</h1>",
            r#"<progress value="3" max="8">"#,
            "loading snapshot: 3 of 8, about 12 s left",
            "&lt;i&gt;site",
            "&lt;i&gt;name: </b>&lt;i&gt;alarm<small>Next: ",
            "&lt;i&gt;name: </b>&lt;i&gt;message<small>Next: ",
        ] {
            assert!(page.contains(shown), "{shown} is not in {page}");
        }
    }

    #[test]
    fn digits_are_grouped_in_threes() {
        let all = [0, -999, 1000, -123_456, 1_234_567].map(grouped);
        assert_eq!(all, ["0", "-999", "1,000", "-123,456", "1,234,567"]);
    }
}

//! The three TOML files: the service as the operator describes it ([`ClusterConfig`]), and what
//! `kedge init` makes of it for each node ([`NodeConfig`]) and for the operator
//! ([`OperatorConfig`]).
//!
//! A setting that is not known is an error, and a relative path starts at the file that holds it.

mod cluster;
mod day;
mod leader_timeout;
mod node;
mod operator;
mod policy;
mod unsigned;

use std::io;
use std::path::{Path, PathBuf};

pub use cluster::{ClusterConfig, Machine};
pub use day::{TimeOfDay, TimeZone, day_rule};
pub use leader_timeout::LeaderTimeout;
pub use node::{NodeConfig, NodeRole};
pub use operator::OperatorConfig;
pub use policy::{CapSetting, RecoverAfter};
use serde::de::DeserializeOwned;
pub use unsigned::Unsigned;

/// A file that lists a thousand mirrors takes about 200 kB.
const MAX_FILE_BYTES: usize = 2 << 20;

/// Why a configuration file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct ConfigError {
    path: PathBuf,
    problem: Problem,
}

#[derive(Debug, thiserror::Error)]
enum Problem {
    #[error("{0}")]
    Unreadable(#[from] io::Error),
    #[error("it is larger than {MAX_FILE_BYTES} bytes, so it is no configuration file")]
    TooLarge,
    #[error("it is not UTF-8 text ({0}); save it as UTF-8")]
    NotUtf8(#[from] std::str::Utf8Error),
    #[error("line {line}: {message}")]
    Toml { line: usize, message: String },
    #[error("{0}")]
    Setting(String),
}

/// What must happen to a file's settings between parsing and use.
trait Settings: DeserializeOwned {
    /// Checks the settings against each other, and starts relative paths at `folder`.
    fn settle(&mut self, folder: &Path) -> Result<(), String>;
}

fn load<T: Settings>(path: &Path) -> Result<T, ConfigError> {
    let parse = || {
        let bytes = kedge_wire::files::read_at_most(path, MAX_FILE_BYTES)?;
        if bytes.len() > MAX_FILE_BYTES {
            return Err(Problem::TooLarge);
        }
        let mut settings: T = parse_toml(str::from_utf8(&bytes)?)?;
        let mut folder = std::path::absolute(path)?;
        folder.pop();
        settings.settle(&folder).map_err(Problem::Setting)?;
        Ok(settings)
    };
    parse().map_err(|problem| ConfigError {
        path: path.into(),
        problem,
    })
}

/// The parser's own report quotes the whole line, which may be huge, or a key.
fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, Problem> {
    toml::from_str(text).map_err(|error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        let above = before.filter(|&byte| byte == b'\n').count();
        // Pasted from a document or a web page, they look like plain ones.
        let is_lookalike =
            |c: &char| !c.is_ascii() && c.is_whitespace() || "“”‘’\u{200b}".contains(*c);
        let line = text.lines().nth(above).unwrap_or_default();
        let hint = line.chars().find(is_lookalike).map(|found| {
            format!(
                "; the line has U+{:04X}, which is no plain space or quote",
                u32::from(found)
            )
        });
        Problem::Toml {
            line: above + 1,
            message: format!("{:.400}{}", error.message(), hint.unwrap_or_default()),
        }
    })
}

/// An archive is a URL or a path. Only one that a budget may rely on lets segments be dropped.
fn settle_archive(
    archive: &mut Option<String>,
    budgeted: bool,
    folder: &Path,
) -> Result<(), String> {
    match archive {
        None if budgeted => {
            Err("disk_budget needs an archive to hold the segments that it drops".into())
        }
        Some(place) if place.is_empty() => {
            Err("archive is empty; give a folder or an s3:// URL".into())
        }
        Some(place) if !place.contains("://") => {
            let path = folder.join(&*place).into_os_string().into_string();
            *place = path.map_err(|path| format!("the archive's path {path:?} is not UTF-8"))?;
            Ok(())
        }
        _ => Ok(()),
    }
}

fn check_node(name: &str, url: &str) -> Result<(), String> {
    match name.is_empty() {
        true => Err(format!("the node at {url} has an empty name")),
        false => check_url(url),
    }
}

fn check_url(url: &str) -> Result<(), String> {
    kedge_peer::tls::host_and_port(url)
        .map(drop)
        .map_err(|error| error.to_string())
}

fn check_aliases(aliases: &[String]) -> Result<(), String> {
    match aliases
        .iter()
        .find(|alias| !kedge_peer::tls::is_host(alias))
    {
        Some(alias) => Err(format!(
            "the alias {alias:?} is neither a host name nor an address"
        )),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests;

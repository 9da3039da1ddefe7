//! How every command reports: one result on standard output, everything else on standard error.
//!
//! A command calls [`Output::print`] once, or returns an error; never both. An error that is or
//! wraps a [`Refusal`] keeps its code under `--json`; any other has the code `failed`.

use std::fmt::Display;
use std::io::{self, BufWriter, IsTerminal, Write};

use kedge_node::config::ConfigError;
use kedge_peer::tls::KeyError;
pub use kedge_protocol::Refusal;
use kedge_recovery::Refused;
use kedge_trust::Code;
use serde::Serialize;
use serde_json::json;
use tracing_subscriber::EnvFilter;

/// A command's exit status.
pub enum Exit {
    Done = 0,
    Refused = 1,
    WrongUsage = 2,
}

/// Where a command's result goes, and in which form.
#[derive(Clone, Copy)]
pub struct Output {
    json: bool,
}

impl Output {
    pub fn new(json: bool) -> Self {
        Self { json }
    }

    /// Prints the result: `value`, which must be an object, under `--json`, and otherwise `text`.
    pub fn print(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        let mut out = BufWriter::new(io::stdout().lock());
        let written = match self.json {
            true => serde_json::to_writer(&mut out, value).map_err(io::Error::from),
            false => write!(EndTrimmed(&mut out, Vec::new()), "{text}"),
        };
        let ended = written.and_then(|()| writeln!(out));
        Ok(unless_left(ended.and_then(|()| out.flush()))?)
    }

    /// Prints findings that amount to a refusal, with `error` beside them under `--json`.
    pub fn print_failing(
        self,
        value: &impl Serialize,
        text: impl Display,
        error: impl Serialize,
    ) -> anyhow::Result<()> {
        #[derive(Serialize)]
        struct Failing<T, E> {
            #[serde(flatten)]
            value: T,
            error: E,
        }
        self.print(&Failing { value, error }, text)?;
        Err(anyhow::Error::msg(Printed))
    }

    pub fn is_json(self) -> bool {
        self.json
    }

    /// Tells the user what is happening, on standard error.
    pub fn say(self, progress: impl Display) {
        // Losing a progress line must not stop the work that it describes.
        let _ = write_line(io::stderr(), progress);
    }

    /// Prints a line of a story that is itself the result, and under `--json` is only progress.
    pub fn narrate(self, line: impl Display) {
        if self.json {
            self.say(line)
        } else {
            drop(write_line(io::stdout(), line))
        }
    }

    /// Reports a command's error, if it had one, and gives the exit status.
    pub fn finish(self, result: anyhow::Result<()>) -> Exit {
        let Err(error) = result else {
            return Exit::Done;
        };
        let refusal = refusal_of(&error);
        match error.downcast_ref() {
            _ if error.is::<Printed>() => {}
            _ if self.json && error.is::<Refused>() => {
                let refused = error.downcast_ref::<Refused>();
                let _ = write_line(io::stdout(), json!({ "error": refused }));
            }
            // The service's own error may have further fields.
            Some(kedge_client::Error::Refused { problem, .. }) if self.json => {
                let mut problem = problem.clone();
                problem.message = refusal.message;
                let _ = write_line(io::stdout(), json!({ "error": problem }));
            }
            Some(kedge_client::Error::Halted(halted)) if self.json => {
                let mut error = json!(refusal);
                error["in_doubt"] = halted.in_doubt.into();
                let _ = write_line(io::stdout(), json!({ "error": error }));
            }
            _ => self.refuse(&refusal),
        }
        Exit::Refused
    }

    fn refuse(self, refusal: &Refusal) {
        if self.json {
            let _ = write_line(io::stdout(), json!({ "error": refusal }));
        } else {
            self.say(format_args!("error ({}): {refusal}", refusal.code));
        }
    }
}

/// A failure that [`Output::print_failing`] has reported.
#[derive(Debug)]
struct Printed;

impl Display for Printed {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("see the findings above")
    }
}

/// The whole story of an error, under the code of its outermost cause that has one.
fn refusal_of(error: &anyhow::Error) -> Refusal {
    let code = error.chain().find_map(code_of).unwrap_or(Code::Failed);
    Refusal::new(code, format!("{error:#}"))
}

/// The error types that carry a code, so that commands can pass them up with `?`.
fn code_of(cause: &(dyn std::error::Error + 'static)) -> Option<Code> {
    let own = || Some(cause.downcast_ref::<Refusal>()?.code);
    own()
        .or_else(|| Some(cause.downcast_ref::<Refused>()?.refusal.code))
        .or_else(|| Some(cause.downcast_ref::<kedge_client::Error>()?.code()))
        .or_else(|| Some(cause.downcast_ref::<kedge_restore::Error>()?.code()))
        .or_else(|| Some(cause.downcast_ref::<kedge_trust::Error>()?.code()))
        .or_else(|| cause.is::<ConfigError>().then_some(Code::BadSettings))
        .or_else(|| cause.is::<KeyError>().then_some(Code::BadSettings))
        .or_else(|| cause.is::<io::Error>().then_some(Code::IoError))
}

/// Reports arguments that did not parse, or the help that they asked for.
pub fn usage(error: &clap::Error) -> Exit {
    let json = std::env::args_os()
        .take_while(|argument| argument != "--")
        .any(|argument| argument == "--json");
    let text = error.render().to_string();
    match (json, error.use_stderr()) {
        (true, true) => Output::new(true).refuse(&Refusal::new(Code::Usage, text.trim_end())),
        (true, false) => drop(write_line(io::stdout(), json!({ "text": text }))),
        (false, _) => drop(error.print()),
    }
    if error.use_stderr() {
        Exit::WrongUsage
    } else {
        Exit::Done
    }
}

/// Standard error, but for the lines that nobody reads in time. A node that waited for a stalled
/// log collector would hold up payments and recoveries.
#[derive(Default)]
struct Log(kedge_store::Watchdog);

impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (length, line) = (line.len(), line.to_vec());
        let write = move || io::stderr().write_all(&line);
        let written = self.0.run(std::time::Duration::from_millis(500), write);
        written.map(|()| length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends logs to standard error, as `KEDGE_LOG` says or else by the filter `default`.
pub fn log_to_stderr(default: &str) {
    let filter = EnvFilter::try_from_env("KEDGE_LOG").unwrap_or_else(|_| EnvFilter::new(default));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(io::stderr().is_terminal())
        // A full disk under the log file must not take the node down.
        .log_internal_errors(false)
        .with_writer(std::sync::Arc::new(Log::default()))
        .init();
}

/// Holds back white space until something else follows it.
struct EndTrimmed<W>(W, Vec<u8>);

impl<W: Write> Write for EndTrimmed<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (text, spaces) = bytes.split_at(bytes.trim_ascii_end().len());
        if !text.is_empty() {
            self.0.write_all(&std::mem::take(&mut self.1))?;
            self.0.write_all(text)?;
        }
        self.1.extend(spaces);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

fn write_line(mut stream: impl Write, line: impl Display) -> io::Result<()> {
    unless_left(writeln!(stream, "{line}"))
}

/// A reader that has left, as `head` does, is no failure.
fn unless_left(written: io::Result<()>) -> io::Result<()> {
    match written {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}

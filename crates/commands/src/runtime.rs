//! Running a command's asynchronous part, and interrupting it.

use kedge_trust::Code;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::output::Refusal;

/// Runs the asynchronous part of a command to its end.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    run_on(Runtime::new()?, work)
}

pub fn run_on<T>(runtime: Runtime, work: impl Future<Output = T>) -> T {
    let result = runtime.block_on(work);
    kedge_api::end_in_background(runtime);
    result
}

/// Ends at the first SIGINT or SIGTERM from now on, which then no longer ends the process.
pub fn interruption() -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Turns an interruption of `work` into an error, so that the caller can clean up.
pub async fn unless_interrupted<T>(
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    tokio::select! {
        () = interruption()? => Err(Refusal::new(Code::Interrupted, "interrupted").into()),
        result = work => result,
    }
}

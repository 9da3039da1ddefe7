//! Gives a bank a copy of the certificate, as a real one has, which no operator will replace.

use std::path::Path;

use anyhow::Context;
use kedge_client::{Client, Settings};

/// A client whose certificate is `NAME/service.pem` in `folder`, copied from the one in `settings`.
pub fn client(settings: Settings, folder: &Path, name: &str) -> anyhow::Result<Client> {
    Ok(Client::new(self::settings(settings, folder, name)?)?)
}

/// The settings of such a client.
pub fn settings(mut settings: Settings, folder: &Path, name: &str) -> anyhow::Result<Settings> {
    let copy = folder.join(name).join("service.pem");
    std::fs::create_dir_all(folder.join(name))?;
    std::fs::copy(&settings.anchor, &copy)
        .with_context(|| format!("cannot copy {}", settings.anchor.display()))?;
    settings.anchor = copy;
    Ok(settings)
}

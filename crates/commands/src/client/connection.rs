//! The flags that say which service to call, and as whom.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use kedge_client::wire::Recovery;
use kedge_client::{BanksFollow, Client, Member, Settings};
use kedge_node::config::OperatorConfig;
use kedge_protocol::{AnchorFile, AnchorPath};
use kedge_trust::Anchor;
use rustls::sign::SigningKey;

use super::nodes::find;
use crate::admin::certificate::opening_beside;
use crate::admin::folder::{Folder, keys_in_certificates, shut_others_out, take_turn};
use crate::admin::followed;
use crate::admin::node_lists::{self, List};
use crate::output::Output;
use crate::token::{Presence, TokenFlags};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
#[command(group = clap::ArgGroup::new("own_key").args(["key", "pkcs11"]))]
pub struct Connection {
    /// The folder that `kedge init` or `kedge cluster up` made; it supplies the flags below
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Call as this bank, with its key in DIR, rather than as the operator
    #[arg(
        long = "as",
        value_name = "BANK",
        requires = "dir",
        conflicts_with = "cert"
    )]
    caller: Option<String>,
    /// A node to call; repeat the flag, or separate several with commas
    #[arg(long, value_delimiter = ',', required_unless_present = "dir")]
    url: Vec<String>,
    /// The service's current certificate
    #[arg(long, value_name = "PEM", required_unless_present = "dir")]
    identity: Option<PathBuf>,
    /// Keep what is learnt of the service here, and only read the certificate [default: PEM.state]
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// With `lossless`, stop at every recovery that may have lost something; `approved` undoes that.
    /// The state keeps the choice
    #[arg(long, value_name = "WORD")]
    follow: Option<BanksFollow>,
    /// Let a mirror answer reads. Nothing proves what it says, so act on none of it
    #[arg(long)]
    trust_mirrors: bool,
    /// Your certificate
    #[arg(
        long,
        value_name = "PEM",
        required_unless_present = "dir",
        requires = "own_key"
    )]
    cert: Option<PathBuf>,
    /// Your private key
    #[arg(long, value_name = "PEM", requires = "cert")]
    key: Option<PathBuf>,
    #[command(flatten)]
    token: Box<TokenFlags>,
    /// A token is opened once, however many clients a command makes.
    #[arg(skip)]
    hardware_key: OnceLock<Option<Arc<dyn SigningKey>>>,
    /// Date your signature up to this far ahead, if the operators say that the ledger's time has leapt
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = 0,
        allow_negative_numbers = true
    )]
    sign_ahead: i64,
    /// Give up after this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
}

impl Connection {
    pub fn client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.settings()?)?)
    }

    pub fn settings(&self) -> anyhow::Result<Settings> {
        let mut settings = match &self.dir {
            Some(dir) => from_folder(&Folder::new(dir)?, self.caller.as_deref())?,
            None => Settings::new(&self.url, "", "", ""),
        };
        if !self.url.is_empty() {
            settings.urls.clone_from(&self.url);
        }
        let overrides = [
            (&mut settings.anchor, &self.identity),
            (&mut settings.certificate, &self.cert),
            (&mut settings.key, &self.key),
        ];
        for (setting, flag) in overrides {
            if let Some(path) = flag {
                setting.clone_from(path);
            }
        }
        if let (Some(dir), Some(cert)) = (&self.dir, &self.cert) {
            let (operators, own) = (
                Folder::new(dir)?.operator_keys(),
                keys_in_certificates(cert),
            );
            settings.is_operator = own.is_ok_and(|own| own.iter().all(|it| operators.contains(it)));
        }
        (settings.state, settings.follow) = (self.state.clone(), self.follow);
        if self.hardware_key.get().is_none() {
            let opened = self.token.open(&settings.certificate, &Presence)?;
            (self.hardware_key).get_or_init(|| opened.map(|(key, _)| Arc::new(key) as _));
        }
        settings.hardware_key = self.hardware_key.get().cloned().flatten();
        settings.sign_ahead = self.sign_ahead;
        settings.trusts_mirrors = self.trust_mirrors;
        settings.patience = Duration::from_secs(self.timeout.into());
        Ok(settings)
    }

    pub fn folder(&self) -> anyhow::Result<Folder> {
        let dir = self.dir.as_ref();
        Ok(Folder::new(dir.context(
            "give --dir, the folder in which the nodes were prepared",
        )?)?)
    }

    /// Does `work`. If the operator's folder follows the service meanwhile, it then keeps the opening.
    pub async fn keeping_opening<T>(&self, work: impl Future<Output = T>) -> T {
        let config = self.folder().ok().map(|it| it.config());
        let certificate = || followed::certificate_of(config.as_ref()?);
        let (before, done) = (certificate(), work.await);
        if let Some((config, now)) = config.as_ref().zip(certificate())
            && before.is_some_and(|before| before != now)
        {
            let kept = async { followed::keep_opening(config, now, &self.client()?).await };
            if let Err(error) = kept.await {
                tracing::warn!("{error:#}");
            }
        }
        done
    }

    /// The nodes that have been prepared in the operator's folder.
    pub fn prepared(&self) -> anyhow::Result<OperatorConfig> {
        Ok(OperatorConfig::load(&self.folder()?.config())?)
    }

    /// A node of that name that may become a replica or a spare, even if it was removed before.
    pub fn prepared_node(&self, name: &str) -> anyhow::Result<Member> {
        let prepared = self.prepared()?;
        Ok(find(prepared.may_vote().chain(&prepared.removed), name)?)
    }

    /// Moves those nodes to `list` in the operator's files.
    pub async fn refile(&self, names: &[String], list: List, out: Output) {
        let moves = names.iter().map(|name| (name.as_str(), list));
        self.update_files(|config| node_lists::refile(config, moves), out)
            .await;
    }

    /// Gives `update` the path of `operator.toml`, if that describes the service that was called. The
    /// service has changed already, so a file that cannot be written fails nothing.
    pub async fn update_files(
        &self,
        update: impl FnOnce(&Path) -> anyhow::Result<()>,
        out: Output,
    ) {
        let Some(dir) = &self.dir else { return };
        let updated = async {
            let folder = Folder::new(dir)?;
            let config = folder.config();
            let is_own = self.calls_service_of(&folder).await;
            if is_own.with_context(|| format!("{} was not updated", config.display()))? {
                let _turn = take_turn(&config, Duration::from_secs(self.timeout.into()))?;
                return update(&config);
            }
            out.say(format_args!(
                "{} is left as it is, since this was a drill or another service.",
                config.display()
            ));
            Ok(())
        };
        if let Err(error) = updated.await {
            out.say(format_args!(
                "Warning: {error:#}. The change is made, so put it in that file by hand."
            ));
        }
    }

    /// A spare's removal is practised on a drill. Filed as real, it would keep the next real recovery
    /// from calling a machine that holds the last payments.
    async fn calls_service_of(&self, folder: &Folder) -> anyhow::Result<bool> {
        if self.identity.is_none() {
            return Ok(true);
        }
        let own = AnchorPath(OperatorConfig::load(&folder.config())?.identity).read()?;
        let client = self.client()?;
        if client.identity() == own.fingerprint() {
            return Ok(true);
        }
        let ledger = |anchor: &Anchor| anchor.minted_for().map(|(ledger, _)| ledger);
        let is_drill = |recovery: &Recovery| recovery.completeness.is_drill();
        Ok(ledger(&client.anchor()) == ledger(&own)
            && !client.recoveries().await?.iter().any(is_drill))
    }

    /// Checks that a node could connect with its certificate, if its folder is still here.
    pub fn check_prepared(&self, node: &Member) -> anyhow::Result<()> {
        let folder = self.dir.as_deref().map(Folder::new).transpose()?;
        let files = folder.map(|folder| folder.node(&node.name).keys());
        if let Some(files) = files.filter(|files| files.certificate.exists()) {
            crate::admin::removal::check_not_erased(&node.name, &files.key)?;
            let found = files.fingerprint()?;
            anyhow::ensure!(
                found == node.key,
                "{} has the key {found}, but operator.toml gives {} the key {}; correct one of them",
                files.certificate.display(),
                node.name,
                node.key
            );
        }
        Ok(())
    }
}

/// Settings for the replicas of an operator's folder, as one of its banks or as the operator.
pub fn from_folder(folder: &Folder, bank: Option<&str>) -> anyhow::Result<Settings> {
    let config = OperatorConfig::load(&folder.config())?;
    // It holds payments, and may have been made open to all. There may be none, or no way to change it.
    _ = shut_others_out(&opening_beside(&config.identity));
    let (certificate, key) = match bank.map(|name| folder.bank(name)) {
        Some(files) => (files.certificate, files.key),
        None => (config.certificate, config.key),
    };
    let urls = config.replicas.into_iter().map(|replica| replica.url);
    Ok(Settings {
        is_operator: bank.is_none(),
        ..Settings::new(urls, config.identity, certificate, key)
    })
}

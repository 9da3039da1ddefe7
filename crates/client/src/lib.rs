//! A bank's or operator's client for the Kedge ledger, with the retry rules.
//!
//! A [`Client`] repeats each call until a node gives a definite answer or its patience runs
//! out. That is safe because every write can be repeated: payments carry an id, or a channel
//! and a number, and changes a precondition, so that no late attempt undoes a later change.
//!
//! Every write is signed with the caller's key, as an order. Every node checks that, so a busy
//! client puts payments by id that are made together into one order, and decisions likewise.
//!
//! The client starts from the certificate in its anchor file. After a disaster recovery it follows
//! the service to the next one, and replaces the file. If the recovery may have lost anything that
//! this client was told, calls fail with [`Error::Halted`] until a person has decided. A client that
//! no replica answered before such a recovery cannot tell, and halts too.
//!
//! Every failure of a payment with an id is noted beside that file before a call returns it, so that
//! the payment stays unpaid after such a loss.
//!
//! ```no_run
//! # async fn example(payments: &mut [kedge_client::Payment]) -> Result<(), kedge_client::Error> {
//! use kedge_client::{Client, Settings};
//!
//! let urls = ["https://kedge1.example:7000", "https://kedge2.example:7000"];
//! let client = Client::new(Settings::new(urls, "service.pem", "bank.pem", "bank.key"))?;
//! for result in client.pay_by_id(payments).await? {
//!     println!("{} {:?}", result.seqno, result.status);
//! }
//! # Ok(()) }
//! ```

mod batcher;
mod by_id;
mod calls;
mod catch_up;
mod channel;
mod coalesce;
mod connection;
mod departures;
mod error;
mod feed;
mod flight;
mod follow;
mod key;
mod liveness;
mod numbered;
mod orders;
mod own_stack;
mod pace;
mod places;
mod pulse;
mod rejections;
mod retry;
mod route;
mod sharing;
mod statement;
mod tls;
mod transport;
mod trust;
mod uplink;
mod write;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustls::sign::SigningKey;

pub use batcher::{Batcher, Paid, Pending};
pub use by_id::new_id;
pub use catch_up::Current;
pub use channel::Channel;
pub use error::{Error, Halted};
pub use feed::Feed;
pub use kedge_books::{
    AccountChange, Attachment, Change, ClosedDay, Date, Decision, Hold, Member, NewAccount,
    Payment, PaymentId, PaymentName, Position, Totals, Transaction,
};
pub use kedge_trust::{BanksFollow, Halt};
pub use kedge_wire as wire;
pub use key::scheme_of;
pub use own_stack::{OwnStack, Supplied};
pub use rejections::StandIn;
pub use statement::{Movement, Statement};
pub use trust::{before_beside, note_beside, publish, published_beside, replaced_beside};

use crate::places::Places;
use crate::rejections::Notebook;
use crate::route::Route;
use crate::sharing::Sharing;
use crate::transport::Transport;
use crate::trust::Trust;

/// Where the service is, whom to trust, and who is calling.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Nodes to call. One is enough; with all the replicas, calls go straight to the leader.
    pub urls: Vec<String>,
    /// The service's certificate. The client keeps it current, and writes `NAME.state` beside it.
    pub anchor: PathBuf,
    /// Another path for the state, which then holds the newest certificate. `anchor` is only read.
    pub state: Option<PathBuf>,
    /// With `Lossless`, every recovery that may have lost something waits for a person. The state
    /// keeps the choice for all clients that share it. Unless one was made, the service's policy holds.
    pub follow: Option<BanksFollow>,
    /// Sync each reply's checkpoint before it is delivered.
    ///
    /// The client then notices a rollback of its last replies even if its own machine crashed in the
    /// same disaster. It is off because it adds a sync to every payment. Turn it on if the bank's
    /// machines share a site or power with replicas (journal/bugs/newest-checkpoint.md).
    pub sync_checkpoints: bool,
    /// For [`Client::catch_up`] on behalf of a program that makes its calls by other means.
    pub own_stack: Option<OwnStack>,
    /// Whether the caller is an operator. His decisions hold for operators in any copy of his folder,
    /// and for a bank in none.
    pub is_operator: bool,
    /// The caller's PEM certificate.
    pub certificate: PathBuf,
    /// The caller's PEM private key.
    pub key: PathBuf,
    /// The certificate's key, if it is in a token or other hardware. `key` is then not read.
    ///
    /// It signs each handshake and each write, and may block. The payments by id that fall due
    /// meanwhile share the next order. Send those without ids through a [`Batcher`].
    pub hardware_key: Option<Arc<dyn SigningKey>>,
    /// Date orders up to this many seconds ahead of this machine's clock, or behind it if negative.
    ///
    /// A client follows a ledger whose time is wrong by itself, if most keepers confirm that time. This is for
    /// what they cannot confirm, such as an id that may be forgotten. It is 0, because such an id can then pay
    /// twice after a break-in. Set it only on the operators' word (journal/decisions/signing-by-the-ledgers-time.md).
    pub sign_ahead: i64,
    /// How long a call goes on trying. With zero, it makes one attempt.
    pub patience: Duration,
    /// Call a follower rather than the leader: the one of this number among those that work,
    /// counting round. Give each busy caller another number.
    ///
    /// At 30,000 single payments a second this more than halves the leader's work. It is off because
    /// it adds a hop, of 2 ms or more, to every payment. Turn it on when the leader's machine is
    /// short of cores, and a [`Batcher`] is not enough (journal/measurements/single-payments.md).
    pub follower: Option<usize>,
    /// Let a mirror among `urls` answer reads.
    ///
    /// That takes reads of balances off the replicas. It is off because nothing proves what a mirror
    /// says, so one that has been taken over can give any balance or payment. Turn it on for a reader
    /// that acts on nothing, or whose mirror is as well guarded as itself
    /// (journal/bugs/balances-from-a-lying-mirror.md).
    pub trusts_mirrors: bool,
}

impl Settings {
    /// Settings with a minute's patience.
    pub fn new(
        urls: impl IntoIterator<Item = impl Into<String>>,
        anchor: impl Into<PathBuf>,
        certificate: impl Into<PathBuf>,
        key: impl Into<PathBuf>,
    ) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            anchor: anchor.into(),
            state: None,
            follow: None,
            sync_checkpoints: false,
            own_stack: None,
            is_operator: false,
            certificate: certificate.into(),
            key: key.into(),
            hardware_key: None,
            sign_ahead: 0,
            patience: Duration::from_secs(60),
            follower: None,
            trusts_mirrors: false,
        }
    }
}

/// One caller's connections to the service. Clones share them.
#[derive(Clone)]
pub struct Client {
    route: Arc<Route>,
    places: Arc<Mutex<Places>>,
    payments: Arc<Sharing<Payment>>,
    decisions: Arc<Sharing<Decision>>,
    lookups: Arc<Sharing<PaymentId>>,
    notebook: Arc<Notebook>,
    /// The name of the caller's bank, or that it is none, once the service has said.
    bank: Arc<OnceLock<Option<String>>>,
    _last_save: Option<Arc<LastSave>>,
    patience: Duration,
    sign_ahead: Arc<orders::Ahead>,
    is_forced: bool,
    /// Whether its writes take no precondition, and so can alter nothing.
    only_restates: bool,
    trusts_mirrors: bool,
}

impl Client {
    /// Reads the three files. Connections are made when the first call needs them.
    pub fn new(settings: Settings) -> Result<Self, Error> {
        let route = Route::new(&settings, Transport::new(&settings)?)?;
        Ok(Self {
            _last_save: Some(Arc::new(LastSave(route.transport.trust.clone()))),
            route: Arc::new(route),
            places: Arc::default(),
            payments: Arc::default(),
            decisions: Arc::default(),
            lookups: Arc::default(),
            notebook: Arc::default(),
            bank: Arc::default(),
            patience: settings.patience,
            sign_ahead: orders::Ahead::by_at_most(settings.sign_ahead).into(),
            is_forced: false,
            only_restates: false,
            trusts_mirrors: settings.trusts_mirrors,
        })
    }

    /// If `is_forced`, this client's changes remove a replica even if too few would be at work to
    /// reopen after a restart.
    #[must_use]
    pub fn forcing(self, is_forced: bool) -> Self {
        Self { is_forced, ..self }
    }

    /// For a program that pays by what it finds: only replicas answer it, whatever its settings say. A
    /// mirror that has been taken over could say that a settled payment was rejected.
    #[must_use]
    pub fn trusting_no_mirror(self) -> Self {
        Self {
            trusts_mirrors: false,
            ..self
        }
    }

    /// The service's certificate as this client has it now.
    pub fn anchor(&self) -> kedge_trust::Anchor {
        self.route.transport.trust.anchor()
    }

    /// A client on the same connections whose calls give up after `patience`.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self {
            patience,
            ..self.clone()
        }
    }
}

/// Syncs the newest checkpoint when the last clone of a client is dropped.
struct LastSave(Arc<Trust>);

impl Drop for LastSave {
    fn drop(&mut self) {
        self.0.close();
    }
}

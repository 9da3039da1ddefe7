//! What a machine needs of the program that runs on it.

use std::sync::Arc;

use kedge_api::service::Service;
use kedge_node::host::Setup;
use kedge_node::keeper::Keeper;
use kedge_node::replica::Replica;
use kedge_protocol::{FileCall, Refusal, Reply};
use kedge_trust::Fingerprint;

pub trait Node: Service + 'static {
    fn start(setup: Setup) -> Result<Arc<Self>, Refusal>;

    fn answer_in_place(&self, caller: Fingerprint, call: FileCall) -> Reply;

    fn failed(&self) -> impl Future<Output = Refusal> + Send;

    fn stop(&self) -> impl Future<Output = ()> + Send;
}

impl Node for Replica {
    fn start(setup: Setup) -> Result<Arc<Self>, Refusal> {
        Self::start(setup)
    }

    fn answer_in_place(&self, caller: Fingerprint, call: FileCall) -> Reply {
        self.answer_in_place(caller, call)
    }

    async fn failed(&self) -> Refusal {
        self.failed().await
    }

    async fn stop(&self) {
        self.hand_over().await;
        self.shutdown().await;
    }
}

impl Node for Keeper {
    fn start(setup: Setup) -> Result<Arc<Self>, Refusal> {
        Self::start(setup)
    }

    fn answer_in_place(&self, caller: Fingerprint, call: FileCall) -> Reply {
        self.answer_in_place(caller, call)
    }

    async fn failed(&self) -> Refusal {
        self.failed().await
    }

    async fn stop(&self) {
        self.shutdown().await;
    }
}

//! A plain HTTPS client with no retries, so that tests see every answer as it was sent.

use std::path::Path;
use std::time::Duration;

use kedge_trust::Checkpoint;
use reqwest::blocking::{Client, RequestBuilder};
use reqwest::{Certificate, Identity};
use serde_json::Value;

#[derive(Clone)]
pub struct Caller(pub Client);

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub checkpoint: Option<Checkpoint>,
    pub body: bytes::Bytes,
}

impl Caller {
    /// Trusts `identity` alone, and presents `credentials` with the endings `.pem` and `.key`.
    pub fn new(identity: &Path, credentials: &Path) -> Self {
        let own = ["pem", "key"].map(|end| std::fs::read(credentials.with_extension(end)).unwrap());
        let anchor = Certificate::from_pem(&std::fs::read(identity).unwrap()).unwrap();
        let client = Client::builder()
            .no_proxy()
            .tls_certs_only([anchor])
            .identity(Identity::from_pem(&own.concat()).unwrap())
            .timeout(Duration::from_secs(20));
        Self(client.build().unwrap())
    }

    pub fn get(&self, url: &str, path: &str) -> reqwest::Result<Reply> {
        send(self.0.get(format!("{url}{path}")))
    }

    pub fn post(&self, url: &str, path: &str, body: &Value) -> reqwest::Result<Reply> {
        send(self.0.post(format!("{url}{path}")).json(body))
    }

    pub fn post_within(
        &self,
        time: Duration,
        url: &str,
        path: &str,
        body: &Value,
    ) -> reqwest::Result<Reply> {
        send(self.0.post(format!("{url}{path}")).json(body).timeout(time))
    }
}

fn send(request: RequestBuilder) -> reqwest::Result<Reply> {
    let response = request.send()?;
    Ok(Reply {
        status: response.status().as_u16(),
        checkpoint: (response.headers().get("Kedge-Checkpoint"))
            .and_then(|value| kedge_wire::checkpoint_from_header(value.as_bytes())),
        body: response.bytes()?,
    })
}

impl Reply {
    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap_or_else(|_| panic!("not JSON: {self:?}"))
    }
}

//! One address of an S3 bucket, and single attempts at requests to it.
//!
//! Every attempt ends: a read fails when no byte has come for the settings' `stall`, so a slow
//! server costs time while a silent one costs an error.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::StreamExt;
use object_store::{
    Certificate, ClientOptions, GetOptions, GetRange, GetResult, ObjectStore, ObjectStoreExt,
    RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, Checksum},
    client::{HttpConnector, ReqwestConnector},
    path::Path,
};
use parking_lot::Mutex;

use super::{S3Settings, credentials::Provider, failure, listing::Lister};

/// How long a gateway that failed is tried only after the others.
pub(super) const SHUNNED_FOR: Duration = Duration::from_secs(30);
/// An upload shows no progress until it ends, so it gets this many stalls.
const STALLS_UNSEEN: u32 = 6;
/// And an upload gets the time that its bytes take at this rate.
const SLOWEST_UPLOAD_BYTES_A_SECOND: u64 = 1 << 20;

/// A file's path, and its version unless the current one is meant.
pub(super) type File = (Path, Option<String>);

pub(super) struct Gateway {
    store: AmazonS3,
    lister: Lister,
    stall: Duration,
    failed_at: Mutex<Option<Instant>>,
}

impl Gateway {
    /// With no endpoint, the gateway is Amazon's for the region.
    pub(super) fn new(
        bucket: &str,
        endpoint: Option<&str>,
        settings: &S3Settings,
    ) -> io::Result<Self> {
        let plain = endpoint.is_some_and(|url| url.starts_with("http://"));
        let mut options = ClientOptions::new()
            .with_allow_http(plain)
            .with_no_system_certificates(plain)
            .with_timeout_disabled();
        if let Some(path) = &settings.ca_bundle {
            for authority in authorities(path)? {
                options = options.with_root_certificate(authority);
            }
        }
        let amazon = format!("https://s3.{}.amazonaws.com", settings.region);
        let endpoint = endpoint.unwrap_or(&amazon).trim_end_matches('/');
        let lister = Lister {
            client: (ReqwestConnector::default().connect(&options)).map_err(io::Error::other)?,
            url: format!("{endpoint}/{bucket}"),
            region: settings.region.clone(),
            keys: Arc::new(Provider::new(settings.credentials.clone())),
            stall: settings.stall,
        };
        let no_retries = RetryConfig {
            max_retries: 0,
            ..RetryConfig::default()
        };
        // The keys are always given. Without them the library would ask a cloud's metadata address.
        let mut builder = AmazonS3Builder::new()
            .with_credentials(lister.keys.clone())
            .with_endpoint(endpoint)
            // A bucket with Object Lock refuses an upload that has no checksum.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_region(&settings.region)
            .with_bucket_name(bucket)
            .with_client_options(options)
            .with_retry(no_retries)
            .with_unsigned_payload(true);
        for (key, value) in [
            ("aws_server_side_encryption", &settings.encryption),
            ("aws_sse_kms_key_id", &settings.kms_key),
        ] {
            if let Some(value) = value {
                builder = builder.with_config(key.parse().map_err(io::Error::other)?, value);
            }
        }
        Ok(Self {
            store: builder.build().map_err(io::Error::other)?,
            lister,
            stall: settings.stall,
            failed_at: Mutex::new(None),
        })
    }

    pub(super) fn lister(&self) -> &Lister {
        &self.lister
    }

    pub(super) fn note_failure(&self) {
        *self.failed_at.lock() = Some(Instant::now());
    }

    pub(super) fn is_shunned(&self) -> bool {
        let failed_at = *self.failed_at.lock();
        failed_at.is_some_and(|at| at.elapsed() < SHUNNED_FOR)
    }

    pub(super) async fn put(&self, path: &Path, bytes: Bytes) -> io::Result<()> {
        let sending = Duration::from_secs(bytes.len() as u64 / SLOWEST_UPLOAD_BYTES_A_SECOND);
        let upload = self.store.put(path, bytes.into());
        within(self.stall * STALLS_UNSEEN + sending, upload)
            .await
            .map(drop)
    }

    /// The bytes of `range`, cut short where the file ends, and the file's length.
    pub(super) async fn read(
        &self,
        (path, version): &File,
        range: GetRange,
    ) -> io::Result<(Vec<u8>, u64)> {
        let began = Instant::now();
        let read = self.read_untimed(path, version, range.clone()).await;
        let bytes = read.as_ref().ok().map(|(bytes, _)| bytes.len());
        tracing::debug!(%path, %range, bytes, took = ?began.elapsed(), "read");
        read
    }

    async fn read_untimed(
        &self,
        path: &Path,
        version: &Option<String>,
        range: GetRange,
    ) -> io::Result<(Vec<u8>, u64)> {
        let get = |options: GetOptions| {
            within(
                self.stall,
                self.store
                    .get_opts(path, options.with_version(version.clone())),
            )
        };
        let count = |length| {
            range
                .as_range(length)
                .map_or(0, |part| part.end - part.start)
        };
        let reply = match get(GetOptions::new().with_range(Some(range.clone()))).await {
            Err(error) if error.kind() == ErrorKind::Other => {
                match get(GetOptions::new().with_head(true))
                    .await
                    .map(|it| it.meta.size)
                {
                    // S3 refuses a range that starts at or past the end, which a source reads as empty.
                    Ok(length) if count(length) == 0 => return Ok((Vec::new(), length)),
                    // A server may answer a range that covers the file as it would a plain read.
                    Ok(length) if count(length) == length => get(GetOptions::new()).await?,
                    _ => return Err(error),
                }
            }
            reply => reply?,
        };
        let length = reply.meta.size;
        Ok((self.receive(reply, count(length)).await?, length))
    }

    /// Copies each chunk as it comes, so that the connection's buffer is used again.
    async fn receive(&self, reply: GetResult, expected: u64) -> io::Result<Vec<u8>> {
        let mut body = reply.into_stream();
        let (mut bytes, mut received) = (Vec::new(), 0);
        bytes.try_reserve_exact(usize::try_from(expected).map_err(io::Error::other)?)?;
        while received <= expected
            && let Some(chunk) = within(self.stall, async { body.next().await.transpose() }).await?
        {
            received += chunk.len() as u64;
            bytes.extend_from_slice(&chunk);
        }
        if received != expected {
            return Err(io::Error::other(format!(
                "it sent {received} bytes instead of {expected}"
            )));
        }
        Ok(bytes)
    }
}

fn authorities(path: &std::path::Path) -> io::Result<Vec<Certificate>> {
    let unusable = |why: &dyn std::fmt::Display| {
        let message = format!("AWS_CA_BUNDLE names {}: {why}", path.display());
        io::Error::new(ErrorKind::InvalidInput, message)
    };
    let pem = std::fs::read(path).map_err(|error| unusable(&error))?;
    match Certificate::from_pem_bundle(&pem) {
        Ok(all) if !all.is_empty() => Ok(all),
        _ => Err(unusable(&"it is no file of certificates in PEM")),
    }
}

async fn within<T>(
    limit: Duration,
    request: impl Future<Output = object_store::Result<T>>,
) -> io::Result<T> {
    (failure::within(limit, request).await?).map_err(failure::to_io)
}

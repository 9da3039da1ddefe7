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
    ClientOptions, GetOptions, GetRange, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt,
    RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, Checksum},
    list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore},
    path::Path,
};
use parking_lot::Mutex;

use super::{S3Settings, credentials::Provider, failure::to_io};

/// How long a gateway that failed is tried only after the others.
pub(super) const SHUNNED_FOR: Duration = Duration::from_secs(30);
/// The most names that S3 gives in one page of a listing.
const PAGE: usize = 1000;
/// Enough names to show a store that lists out of order, which is then listed whole.
const SHORTEST_PAGE: usize = 8;
/// This is room for 300 TB of usual segments.
const MOST_PAGES: usize = 5000;
/// An upload shows no progress until it ends, so it gets this many stalls.
const STALLS_UNSEEN: u32 = 6;
/// And an upload gets the time that its bytes take at this rate.
const SLOWEST_UPLOAD_BYTES_A_SECOND: u64 = 1 << 20;

pub(super) struct Gateway {
    store: AmazonS3,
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
        let options = ClientOptions::new()
            .with_allow_http(plain)
            .with_no_system_certificates(plain)
            .with_timeout_disabled();
        let no_retries = RetryConfig {
            max_retries: 0,
            ..RetryConfig::default()
        };
        // The keys are always given. Without them the library would ask a cloud's metadata address.
        let mut builder = AmazonS3Builder::new()
            .with_credentials(Arc::new(Provider::new(settings.credentials.clone())))
            // A bucket with Object Lock refuses an upload that has no checksum.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_region(&settings.region)
            .with_bucket_name(bucket)
            .with_client_options(options)
            .with_retry(no_retries)
            .with_unsigned_payload(true);
        if let Some(endpoint) = endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        Ok(Self {
            store: builder.build().map_err(io::Error::other)?,
            stall: settings.stall,
            failed_at: Mutex::new(None),
        })
    }

    pub(super) fn note_failure(&self) {
        *self.failed_at.lock() = Some(Instant::now());
    }

    pub(super) fn is_shunned(&self) -> bool {
        let failed_at = *self.failed_at.lock();
        failed_at.is_some_and(|at| at.elapsed() < SHUNNED_FOR)
    }

    /// At least the first `limit` files in `folder` whose keys follow `after`, if there are as many.
    ///
    /// Callers page by the last name, and take a short page for the end. So one key too many or too
    /// few can hide every older run from a recovery.
    pub(super) async fn list(
        &self,
        folder: &Path,
        after: Option<&str>,
        limit: usize,
    ) -> io::Result<Vec<ObjectMeta>> {
        let prefix = (!folder.is_root()).then(|| format!("{folder}/"));
        // No name of ours sorts before this. A console's folder object does, as does a key with `//`,
        // at which the library would give up.
        let floor = format!("{}0", prefix.as_deref().unwrap_or_default());
        let after = after.unwrap_or_default().max(&floor);
        let is_wanted = |file: &ObjectMeta| {
            let name = (file.location.as_ref()).strip_prefix(prefix.as_deref().unwrap_or_default());
            file.location.as_ref() > after && name.is_some_and(|name| !name.contains('/'))
        };
        let (mut files, mut page_token, began) = (Vec::new(), None, Instant::now());
        let mut is_in_order = true;
        for _ in 0..MOST_PAGES {
            let wanted = limit.saturating_sub(files.len());
            let options = PaginatedListOptions {
                delimiter: Some("/".into()),
                offset: Some(after.to_owned()),
                max_keys: Some(if is_in_order {
                    wanted.clamp(SHORTEST_PAGE, PAGE)
                } else {
                    PAGE
                }),
                page_token,
                ..Default::default()
            };
            let page = self.page(prefix.as_deref(), options).await?;
            let known = files.len().saturating_sub(1);
            is_in_order &= page
                .result
                .objects
                .iter()
                .all(|file| file.location.as_ref() > after);
            files.extend(page.result.objects.into_iter().filter(is_wanted));
            is_in_order &= files[known..].is_sorted_by_key(|file| file.location.as_ref());
            page_token = page.page_token;
            if page_token.is_none() || (is_in_order && files.len() >= limit) {
                tracing::debug!(%folder, after, names = files.len(), took = ?began.elapsed(), "listed");
                return Ok(files);
            }
        }
        Err(io::Error::other(format!(
            "its listing goes on past {MOST_PAGES} pages"
        )))
    }

    /// Fails if `file` is there and a listing lacks it. The library reads any web page as an empty
    /// listing, so a proxy's front page would pass for an archive with nothing in it.
    pub(super) async fn check_lists(&self, file: &Path) -> io::Result<()> {
        let is_listed = async || {
            let page = self.page(Some(file.as_ref()), PaginatedListOptions::default());
            Ok::<_, io::Error>(!page.await?.result.objects.is_empty())
        };
        if is_listed().await? {
            return Ok(());
        }
        match within(self.stall, self.store.head(file)).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error),
            // It may have been written just now.
            Ok(_) if is_listed().await? => Ok(()),
            Ok(_) => Err(no_listing("it lists nothing, though it has files")),
        }
    }

    async fn page(
        &self,
        prefix: Option<&str>,
        options: PaginatedListOptions,
    ) -> io::Result<PaginatedListResult> {
        match within(self.stall, self.store.list_paginated(prefix, options)).await {
            // S3 lists a folder that does not exist as empty.
            Err(error) if error.kind() == ErrorKind::NotFound => Err(no_listing(error)),
            page => page,
        }
    }

    pub(super) async fn put(&self, path: &Path, bytes: Bytes) -> io::Result<()> {
        let sending = Duration::from_secs(bytes.len() as u64 / SLOWEST_UPLOAD_BYTES_A_SECOND);
        let upload = self.store.put(path, bytes.into());
        within(self.stall * STALLS_UNSEEN + sending, upload)
            .await
            .map(drop)
    }

    /// The bytes of `range`, cut short where the file ends, and the file's length.
    pub(super) async fn read(&self, path: &Path, range: GetRange) -> io::Result<(Vec<u8>, u64)> {
        let began = Instant::now();
        let read = self.read_untimed(path, range.clone()).await;
        let bytes = read.as_ref().ok().map(|(bytes, _)| bytes.len());
        tracing::debug!(%path, %range, bytes, took = ?began.elapsed(), "read");
        read
    }

    async fn read_untimed(&self, path: &Path, range: GetRange) -> io::Result<(Vec<u8>, u64)> {
        let options = GetOptions::new().with_range(Some(range.clone()));
        match within(self.stall, self.store.get_opts(path, options)).await {
            Ok(reply) => {
                let length = reply.meta.size;
                let expected = range
                    .as_range(length)
                    .map_or(0, |part| part.end - part.start);
                Ok((self.receive(reply, expected).await?, length))
            }
            // S3 refuses a range that starts at or past the end, which a source reads as empty.
            Err(error) if error.kind() == ErrorKind::Other => {
                match within(self.stall, self.store.head(path)).await {
                    Ok(meta) if !range.as_range(meta.size).is_ok_and(|part| !part.is_empty()) => {
                        Ok((Vec::new(), meta.size))
                    }
                    _ => Err(error),
                }
            }
            Err(error) => Err(error),
        }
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

fn no_listing(why: impl std::fmt::Display) -> io::Error {
    let message = format!("{why}: check that the endpoint passes listings on to the bucket");
    io::Error::new(ErrorKind::InvalidInput, message)
}

async fn within<T>(
    limit: Duration,
    request: impl Future<Output = object_store::Result<T>>,
) -> io::Result<T> {
    match tokio::time::timeout(limit, request).await {
        Ok(reply) => reply.map_err(to_io),
        Err(_) => Err(io::Error::new(
            ErrorKind::TimedOut,
            format!("it was silent for {limit:?}"),
        )),
    }
}

//! Listings of a bucket's files and of their versions, by S3's rules for paging.
//!
//! A listing is whole or it is an error. Only the server's word ends one: a page may be short, or
//! empty, with more to come. The S3 library lists no versions, takes any web page for an empty
//! listing and ignores `IsTruncated`, so here it only signs and sends the requests.

use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::CredentialProvider;
use object_store::aws::AwsAuthorizer;
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use serde::Deserialize;

use super::credentials::Provider;
use super::failure::{broken, refusal, to_io, within};

/// The most names that S3 gives in one page.
const PAGE: usize = 1000;
/// Enough names to show a store that lists out of order, which is then listed whole.
const SHORTEST_PAGE: usize = 8;
/// This is room for 300 TB of usual segments.
const MOST_PAGES: usize = 5000;
/// Several times a full page of the longest keys.
const LONGEST_REPLY: usize = 16 << 20;

type Query = Vec<(&'static str, String)>;

pub(super) struct Lister {
    pub client: HttpClient,
    /// The bucket's.
    pub url: String,
    pub region: String,
    pub keys: Arc<Provider>,
    pub stall: Duration,
}

/// A file, or one version of it.
#[derive(Clone, Debug, Default, Hash, Deserialize)]
#[serde(rename_all = "PascalCase", default)]
pub(super) struct Object {
    pub key: String,
    pub size: u64,
    pub e_tag: Option<String>,
    pub last_modified: String,
    pub version_id: String,
    pub is_latest: bool,
}

#[derive(Deserialize)]
enum Reply {
    ListBucketResult(Page),
    ListVersionsResult(Page),
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase", default)]
struct Page {
    contents: Vec<Object>,
    version: Vec<Object>,
    is_truncated: Option<bool>,
    next_continuation_token: String,
    next_marker: String,
    next_key_marker: String,
    next_version_id_marker: String,
}

impl Page {
    /// What asks for the next page, unless this is the last.
    fn next(&self) -> Option<Query> {
        let token = &self.next_continuation_token;
        if !self.is_truncated.unwrap_or(!token.is_empty()) {
            return None;
        }
        let mut next = vec![
            ("continuation-token", token.clone()),
            ("key-marker", self.next_key_marker.clone()),
            ("version-id-marker", self.next_version_id_marker.clone()),
        ];
        if token.is_empty() {
            // The first version of the call has no token, and goes on from a name.
            let names = self.contents.iter().map(|file| &file.key);
            let last = names.fold(&self.next_marker, Ord::max);
            next.extend([("marker", last.clone()), ("start-after", last.clone())]);
        }
        next.retain(|(_, value)| !value.is_empty());
        Some(next)
    }
}

/// The pages that a listing has asked for.
#[derive(Default)]
struct Asked(HashSet<Query>);

impl Asked {
    fn add(&mut self, next: Query) -> io::Result<Query> {
        if next.is_empty() || !self.0.insert(next.clone()) {
            return Err(no_listing("its listing is cut short, and leads no further"));
        }
        if self.0.len() >= MOST_PAGES {
            return Err(no_listing(format!(
                "its listing goes on past {MOST_PAGES} pages"
            )));
        }
        Ok(next)
    }
}

impl Lister {
    /// At least the first `limit` files directly under `prefix` whose keys follow `after`, if there
    /// are as many.
    ///
    /// Callers page by the last name, and take a short page for the end. So one key too many or too
    /// few can hide every older run from a recovery.
    pub async fn files(&self, prefix: &str, after: &str, limit: usize) -> io::Result<Vec<Object>> {
        // No name of ours sorts before this. A console's folder object does.
        let floor = format!("{prefix}0");
        let after = after.max(&floor);
        let (mut files, mut asked, mut is_in_order) = (Vec::new(), Asked::default(), true);
        let mut query = vec![("start-after", after.to_owned())];
        loop {
            let wanted = match is_in_order {
                true => limit.saturating_sub(files.len()).clamp(SHORTEST_PAGE, PAGE),
                false => PAGE,
            };
            query.extend([("list-type", "2".into()), ("max-keys", wanted.to_string())]);
            let Reply::ListBucketResult(page) = self.page(prefix, query).await? else {
                return Err(no_listing("it lists versions in place of files"));
            };
            let (next, known) = (page.next(), files.len().saturating_sub(1));
            is_in_order &= page.contents.iter().all(|file| *file.key > *after);
            let is_wanted = |file: &Object| *file.key > *after && file.is_in(prefix);
            files.extend(page.contents.into_iter().filter(is_wanted));
            is_in_order &= files[known..].is_sorted_by(|one, next| one.key < next.key);
            match next {
                Some(next) if !is_in_order || files.len() < limit => query = asked.add(next)?,
                _ => return Ok(files),
            }
        }
    }

    /// At least the first `limit` versions directly under `prefix`, each file's newest first. Delete
    /// markers are left out. A server that keeps no versions has none.
    pub async fn versions(&self, prefix: &str, limit: usize) -> io::Result<Vec<Object>> {
        let (mut versions, mut asked, mut query) = (Vec::new(), Asked::default(), Query::new());
        loop {
            query.push(("versions", String::new()));
            let page = match self.page(prefix, query).await {
                Ok(Reply::ListVersionsResult(page)) => page,
                Err(error) if error.kind() != super::failure::NOT_OFFERED => return Err(error),
                _ if asked.0.is_empty() => return Ok(Vec::new()),
                _ => return Err(no_listing("its listing of versions is cut short")),
            };
            let next = page.next();
            versions.extend(page.version.into_iter().filter(|it| it.is_in(prefix)));
            // The last file's versions may go on in the next page.
            let is_whole = |it: &&Object| Some(&it.key) != versions.last().map(|last| &last.key);
            let has_enough = versions.get(limit).filter(is_whole).is_some();
            match next {
                Some(next) if !has_enough => query = asked.add(next)?,
                _ => return Ok(versions),
            }
        }
    }

    async fn page(&self, prefix: &str, mut query: Query) -> io::Result<Reply> {
        query.push(("delimiter", "/".into()));
        query.extend((!prefix.is_empty()).then(|| ("prefix", prefix.into())));
        let query = (form_urlencoded::Serializer::new(String::new()).extend_pairs(query)).finish();
        let url = format!("{}?{}", self.url, query.replace('+', "%20"));
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() = url.parse().map_err(io::Error::other)?;
        let keys = self.keys.get_credential().await.map_err(to_io)?;
        let signer = AwsAuthorizer::new(&keys, "s3", &self.region);
        signer.try_authorize(&mut request, None).map_err(to_io)?;
        let exchange = async {
            let reply = self
                .client
                .execute(request)
                .await
                .map_err(|it| broken(&it))?;
            let (status, mut body) = (reply.status(), Vec::new());
            let mut chunks = reply.into_body().bytes_stream();
            while let Some(chunk) = chunks.try_next().await.map_err(|it| broken(&it))? {
                body.extend_from_slice(&chunk);
                if body.len() > LONGEST_REPLY {
                    return Err(no_listing("its reply is longer than any listing"));
                }
            }
            Ok((status, body))
        };
        let (status, body) = within(self.stall, exchange).await??;
        let body = String::from_utf8_lossy(&body);
        tracing::debug!(prefix, %status, bytes = body.len(), "listed");
        if status.is_success()
            && let Ok(reply) = quick_xml::de::from_str(&body)
        {
            return Ok(reply);
        }
        match refusal(status.as_u16(), &body) {
            // S3 lists a folder that does not exist as empty.
            error if error.kind() == ErrorKind::NotFound => Err(no_listing(error)),
            error if error.kind() == ErrorKind::Other && status.is_success() => Err(
                io::Error::other(no_listing("its reply is no whole listing")),
            ),
            error => Err(error),
        }
    }
}

impl Object {
    fn is_in(&self, prefix: &str) -> bool {
        let name = self.key.strip_prefix(prefix).unwrap_or_default();
        !name.is_empty() && object_store::path::PathPart::parse(name).is_ok()
    }
}

fn no_listing(why: impl std::fmt::Display) -> io::Error {
    let message = format!("{why}: check that the endpoint passes listings on to the bucket");
    io::Error::new(ErrorKind::InvalidInput, message)
}

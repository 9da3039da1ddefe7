//! The keys that sign requests to S3.

use std::{fmt, io, path::PathBuf, sync::Arc};

use async_trait::async_trait;
use ini::Ini;
use object_store::{CredentialProvider, aws::AwsCredential};
use parking_lot::Mutex;

/// Where the keys come from. It is never a cloud's metadata address.
#[derive(Clone)]
pub enum Credentials {
    /// The same for as long as the process runs.
    Fixed {
        access_key: String,
        secret_key: String,
        /// The token of temporary credentials.
        session_token: Option<String>,
    },
    /// A profile in a file of Amazon's format. Each request reads it again, so whatever renews the
    /// file renews a running node's keys.
    File { path: PathBuf, profile: String },
}

impl Credentials {
    fn read(&self) -> io::Result<AwsCredential> {
        let (path, profile) = match self.clone() {
            Self::File { path, profile } => (path, profile),
            Self::Fixed {
                access_key,
                secret_key,
                session_token,
            } => {
                return Ok(AwsCredential {
                    key_id: access_key,
                    secret_key,
                    token: session_token,
                });
            }
        };
        let unusable = |why: &dyn fmt::Display| {
            let message = format!("the credentials file {} {why}", path.display());
            io::Error::new(io::ErrorKind::PermissionDenied, message)
        };
        let file = Ini::load_from_file_noescape(&path).map_err(|error| match error {
            ini::Error::Io(error) => unusable(&format_args!("cannot be read: {error}")),
            // The parser's own message may quote a secret.
            ini::Error::Parse(error) => {
                unusable(&format_args!("is malformed at line {}", error.line))
            }
        })?;
        let optional = |key| {
            let value = file.get_from(Some(&profile), key);
            value.filter(|value| !value.is_empty()).map(str::to_owned)
        };
        let required = |key| {
            optional(key).ok_or_else(|| unusable(&format_args!("has no {key} under [{profile}]")))
        };
        Ok(AwsCredential {
            key_id: required("aws_access_key_id")?,
            secret_key: required("aws_secret_access_key")?,
            token: optional("aws_session_token"),
        })
    }
}

/// Gives the library the current keys.
pub(super) struct Provider {
    credentials: Credentials,
    /// Stands in while the file is being rewritten.
    last_good: Mutex<Option<Arc<AwsCredential>>>,
}

impl Provider {
    pub(super) fn new(credentials: Credentials) -> Self {
        Self {
            credentials,
            last_good: Mutex::default(),
        }
    }
}

impl fmt::Debug for Provider {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Provider").finish_non_exhaustive()
    }
}

#[async_trait]
impl CredentialProvider for Provider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let read = self.credentials.read();
        let mut last_good = self.last_good.lock();
        match (read, &*last_good) {
            (Ok(keys), _) => Ok(last_good.insert(Arc::new(keys)).clone()),
            (Err(_), Some(keys)) => Ok(keys.clone()),
            (Err(error), None) => Err(object_store::Error::Unauthenticated {
                path: String::new(),
                source: error.into(),
            }),
        }
    }
}

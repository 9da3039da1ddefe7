//! Where an S3 archive is and how to sign in to it.

use std::{io, path::PathBuf, time::Duration};

use super::Credentials;

/// How to reach an S3 bucket. It has no `Debug`, since it holds a secret.
#[derive(Clone)]
pub struct S3Settings {
    /// URLs that all serve the bucket. With none, it is at Amazon.
    pub endpoints: Vec<String>,
    /// The bucket's region.
    pub region: String,
    pub credentials: Credentials,
    /// A file of authorities to trust beside the system's.
    pub ca_bundle: Option<PathBuf>,
    /// How the server is asked to encrypt uploads.
    pub encryption: Option<String>,
    /// The key for that, in place of the bucket's default.
    pub kms_key: Option<String>,
    /// How long a read may go without a byte before it is tried again.
    pub stall: Duration,
}

impl S3Settings {
    /// Reads the `AWS_*` variables of this process.
    pub fn from_environment() -> io::Result<Self> {
        Self::from_variables(|name| std::env::var(name).ok())
    }

    /// Reads the `AWS_*` variables that `lookup` gives. The keys, or a file that holds them, are
    /// required: Kedge never asks a cloud's metadata address for any.
    pub fn from_variables(lookup: impl Fn(&str) -> Option<String>) -> io::Result<Self> {
        let optional = |name: &str| {
            let value = lookup(name)?.trim().to_owned();
            (!value.is_empty()).then_some(value)
        };
        let required = |name: &str| {
            optional(name).ok_or_else(|| {
                invalid(format!(
                    "an S3 archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the \
                     environment, or else AWS_SHARED_CREDENTIALS_FILE, and {name} is not set"
                ))
            })
        };
        let endpoints = optional("AWS_ENDPOINT").or_else(|| optional("AWS_ENDPOINT_URL"));
        let endpoints = endpoints.iter().flat_map(|list| list.split(','));
        let endpoints = endpoints.map(endpoint).collect::<io::Result<_>>()?;
        let region = optional("AWS_REGION").or_else(|| optional("AWS_DEFAULT_REGION"));
        let credentials = match optional("AWS_SHARED_CREDENTIALS_FILE") {
            Some(path) if optional("AWS_ACCESS_KEY_ID").is_none() => Credentials::File {
                path: path.into(),
                profile: optional("AWS_PROFILE").unwrap_or_else(|| "default".to_owned()),
            },
            _ => Credentials::Fixed {
                access_key: required("AWS_ACCESS_KEY_ID")?,
                secret_key: required("AWS_SECRET_ACCESS_KEY")?,
                session_token: optional("AWS_SESSION_TOKEN"),
            },
        };
        let (encryption, kms_key) = (
            optional("AWS_SERVER_SIDE_ENCRYPTION"),
            optional("AWS_SSE_KMS_KEY_ID"),
        );
        if !matches!(
            (encryption.as_deref(), &kms_key),
            (None | Some("AES256"), None) | (Some("aws:kms" | "aws:kms:dsse"), _)
        ) {
            return Err(invalid(
                "AWS_SERVER_SIDE_ENCRYPTION must be AES256, aws:kms or aws:kms:dsse, and \
                 AWS_SSE_KMS_KEY_ID needs one of the last two"
                    .into(),
            ));
        }
        Ok(Self {
            ca_bundle: optional("AWS_CA_BUNDLE").map(PathBuf::from),
            encryption,
            kms_key,
            endpoints,
            region: region.unwrap_or_else(|| "us-east-1".to_owned()),
            credentials,
            stall: Duration::from_secs(10),
        })
    }
}

fn endpoint(text: &str) -> io::Result<String> {
    let url = text.trim();
    match url.split_once("://") {
        Some(("http" | "https", host))
            if !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_graphic()) =>
        {
            Ok(url.to_owned())
        }
        _ => Err(invalid(format!(
            "AWS_ENDPOINT must be URLs such as https://s3.example:9000, with commas between them, \
             but has {url:?}"
        ))),
    }
}

fn invalid(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message)
}

//! An S3 bucket, as a file describes it:
//!
//! ```toml
//! endpoint = "https://s3.eu-north-1.amazonaws.com"
//! region = "eu-north-1"    # us-east-1 unless given
//! bucket = "archive"
//! access_key_id = "…"
//! secret_access_key = "…"
//! ```
//!
//! The endpoint and the keys come from that file alone. The environment isn't read for them, and no metadata service is ever asked.
//! The file is read again for each request, so it can be added, and its keys changed, while a node runs.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential};
use object_store::{
    BackoffConfig, ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig, StaticCredentialProvider,
};
use parking_lot::Mutex;
use serde::Deserialize;
use shoal_env::Bucket;
use tokio::runtime::{Builder, Runtime};

/// For so long a request that fails for a passing reason is made again.
const PATIENCE: Duration = Duration::from_secs(60);
/// For one try. Several objects share the link, which may be slow.
const REQUEST_TIME: Duration = Duration::from_secs(50);
/// An empty object that lasts for a moment.
const PROBE: &str = "shoal-versioning-probe";

/// Apart from a node's own threads, whose lease must not wait for TLS. A node that never uses a bucket starts none.
/// They belong to one node, since the child of a fork may start another.
struct Threads(Option<Runtime>);

impl Threads {
    fn start() -> std::io::Result<Self> {
        Builder::new_multi_thread()
            .worker_threads(4)
            .thread_name("s3")
            .enable_all()
            .build()
            .map(Some)
            .map(Self)
    }

    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.0.as_ref().expect("it is taken only when dropped").spawn(work);
    }
}

impl Drop for Threads {
    /// A plain drop would block, which a task must not.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[derive(Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct Description {
    endpoint: String,
    region: Option<String>,
    bucket: String,
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

impl Description {
    fn connect(self) -> Result<AmazonS3, String> {
        let Self { endpoint, region, bucket, access_key_id, secret_access_key, session_token } = self;
        let region = region.unwrap_or("us-east-1".into());
        // The library panics at what it can't put in a request.
        let is_name = |text: &str| {
            !text.is_empty() && text.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-".contains(&it))
        };
        let is_key = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_graphic());
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-:/[]".contains(&byte);
        let is_web = |url: url::Url| {
            matches!(url.scheme(), "http" | "https") && endpoint.starts_with(&url[..url::Position::AfterHost])
        };
        if !is_name(&bucket) || !is_name(&region) {
            return Err("`bucket` and `region` take letters, digits, dots, dashes and underscores".into());
        } else if !is_key(&access_key_id)
            || secret_access_key.is_empty()
            || !session_token.as_deref().is_none_or(is_key)
        {
            return Err("it needs an `access_key_id` and a `secret_access_key`, without spaces".into());
        } else if !endpoint.bytes().all(is_plain) || !endpoint.parse().is_ok_and(is_web) {
            return Err("`endpoint` must be like https://host:port, in lower case".into());
        }
        let keys =
            AwsCredential { key_id: access_key_id, secret_key: secret_access_key, token: session_token };
        let backoff = BackoffConfig { max_backoff: Duration::from_secs(2), ..BackoffConfig::default() };
        AmazonS3Builder::new()
            .with_credentials(Arc::new(StaticCredentialProvider::new(keys)))
            .with_client_options(ClientOptions::new().with_timeout(REQUEST_TIME))
            .with_allow_http(endpoint.starts_with("http:"))
            .with_retry(RetryConfig { backoff, max_retries: 1000, retry_timeout: PATIENCE })
            .with_endpoint(endpoint)
            .with_region(region)
            .with_bucket_name(bucket)
            .build()
            .map_err(|error| error.to_string())
    }
}

#[derive(Clone)]
pub struct S3 {
    file: PathBuf,
    connected: Arc<Mutex<Option<(Description, AmazonS3)>>>,
    threads: Arc<LazyLock<std::io::Result<Threads>>>,
}

impl S3 {
    /// The file need not exist yet.
    pub fn described_in(file: PathBuf) -> Self {
        Self { file, connected: Arc::default(), threads: Arc::new(LazyLock::new(Threads::start)) }
    }

    fn client(&self) -> Result<AmazonS3, String> {
        let text = std::fs::read_to_string(&self.file).map_err(|error| error.to_string())?;
        // Only the message: the whole error would quote the line, which may hold the secret.
        let described: Description = toml::from_str(&text).map_err(|error| error.message().to_owned())?;
        match &mut *self.connected.lock() {
            Some((known, client)) if *known == described => Ok(client.clone()),
            connected => Ok(connected.insert((described.clone(), described.connect()?)).1.clone()),
        }
    }

    async fn request<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send>(
        &self,
        request: impl FnOnce(AmazonS3) -> F + Send + 'static,
    ) -> Result<T, String> {
        let own = self.clone();
        let requesting = async move {
            let unusable =
                |why| format!("can't get the S3 bucket and its keys from {}: {why}", own.file.display());
            request(own.client().map_err(unusable)?).await.map_err(|error| own.explain(error))
        };
        let (work, outcome) = requesting.remote_handle();
        LazyLock::force(&self.threads)
            .as_ref()
            .map_err(|error| format!("can't start threads for S3: {error}"))?
            .spawn(work);
        outcome.await
    }

    fn explain(&self, error: object_store::Error) -> String {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let (file, text) = (self.file.display(), error.to_string());
        match error {
            _ if text.contains("NoSuchBucket") => format!("the bucket that {file} names doesn't exist"),
            NotFound { path, .. } => format!("the object {path} is missing from the bucket"),
            PermissionDenied { .. } | Unauthenticated { .. } => format!("S3 refuses the keys in {file}"),
            _ => format!("S3 fails: {}", Vec::from_iter(text.split_whitespace()).join(" ")),
        }
    }
}

#[async_trait]
impl Bucket for S3 {
    async fn put(&self, name: String, contents: Bytes) -> Result<(), String> {
        self.request(|s3| async move { s3.put(&name.into(), contents.into()).await.map(drop) }).await
    }

    async fn get(&self, name: String, bytes: Range<u64>) -> Result<Bytes, String> {
        self.request(|s3| async move { s3.get_range(&name.into(), bytes).await }).await
    }

    fn list(&self, directory: String) -> BoxStream<'_, Result<(String, u64), String>> {
        let listing = self.request(|s3| async move { Ok(s3.list(Some(&directory.into())).try_chunks(1000)) });
        let pages = listing.map_ok(move |pages| {
            stream::try_unfold(pages, move |mut pages| {
                self.request(|_| async move {
                    Ok(pages.try_next().await.map_err(|it| it.1)?.map(|page| (page, pages)))
                })
            })
        });
        let objects = pages.try_flatten_stream().map_ok(|page| stream::iter(page).map(Ok)).try_flatten();
        objects.map_ok(|object| (object.location.into(), object.size)).boxed()
    }

    async fn keeps_versions(&self) -> Result<bool, String> {
        // No call of the library asks that, but the answer to a write tells.
        self.request(|s3| async move {
            let probe = PROBE.into();
            let version = s3.put(&probe, Bytes::new().into()).await?.version;
            s3.delete(&probe).await.map(|()| version.is_some_and(|version| version != "null"))
        })
        .await
    }

    async fn delete(&self, name: String) -> Result<(), String> {
        self.request(|s3| async move { s3.delete(&name.into()).await }).await
    }
}

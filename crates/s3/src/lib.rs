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

mod versions;

use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::select;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential, Checksum};
use object_store::client::{HttpClient, HttpConnector, ReqwestConnector};
use object_store::{
    BackoffConfig, ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig,
    StaticCredentialProvider,
};
use parking_lot::Mutex;
use serde::Deserialize;
use shoal_env::{Bucket, Unread};
use tokio::runtime::{Builder, Runtime};

/// For so long a request that fails for a passing reason is made again.
const PATIENCE: Duration = Duration::from_secs(60);
/// A try ends when nothing has come for so long. One that makes progress goes on, since the link may be slow.
const SILENCE: Duration = Duration::from_secs(50);
/// Nothing comes during an upload. So it has this long, while another request at each [`PULSE`] shows that S3 is there.
const UPLOAD_TIME: Duration = Duration::from_secs(30 * 60);
const PULSE: Duration = Duration::from_secs(10);
/// What S3 calls a refusal of the keys themselves.
const BAD_KEYS: [&str; 4] = ["InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken", "InvalidToken"];
/// An object that lasts for a moment, and holds its own name.
const PROBE: &str = "shoal-versioning-probe";

/// Apart from a node's own threads, whose lease must not wait for TLS. They start with it, since later it may be at its limit on processes.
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

#[derive(Clone)]
struct Clients {
    s3: AmazonS3,
    for_uploads: AmazonS3,
    http: HttpClient,
}

impl Description {
    fn connect(self) -> Result<Clients, String> {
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
        let options = ClientOptions::new().with_allow_http(endpoint.starts_with("http:"));
        let (prompt, patient) = (
            options.clone().with_timeout_disabled().with_read_timeout(SILENCE),
            options.with_timeout(UPLOAD_TIME),
        );
        let builder = AmazonS3Builder::new()
            .with_credentials(Arc::new(StaticCredentialProvider::new(keys)))
            .with_retry(RetryConfig { backoff, max_retries: 1000, retry_timeout: PATIENCE })
            // A bucket with Object Lock takes no object without one.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_endpoint(endpoint)
            .with_region(region)
            .with_bucket_name(bucket);
        let build = || {
            let http = ReqwestConnector::default().connect(&prompt)?;
            let s3 = builder.clone().with_client_options(prompt).build()?;
            let for_uploads = builder.with_client_options(patient).build()?;
            Ok(Clients { s3, for_uploads, http })
        };
        build().map_err(|error: object_store::Error| error.to_string())
    }
}

#[derive(Clone)]
pub struct S3 {
    file: PathBuf,
    connected: Arc<Mutex<Option<(Description, Clients)>>>,
    threads: Arc<std::io::Result<Threads>>,
}

impl S3 {
    /// The file need not exist yet.
    pub fn described_in(file: PathBuf) -> Self {
        Self { file, connected: Arc::default(), threads: Arc::new(Threads::start()) }
    }

    fn unusable(&self, why: String) -> String {
        format!("can't get the S3 bucket and its keys from {}: {why}", self.file.display())
    }

    fn description(&self) -> Result<Description, String> {
        let text = std::fs::read_to_string(&self.file).map_err(|error| error.to_string())?;
        // Only the message: the whole error would quote the line, which may hold the secret.
        toml::from_str(&text).map_err(|error| error.message().to_owned())
    }

    fn client(&self) -> Result<Clients, String> {
        let described = self.description()?;
        match &mut *self.connected.lock() {
            Some((known, client)) if *known == described => Ok(client.clone()),
            connected => Ok(connected.insert((described.clone(), described.connect()?)).1.clone()),
        }
    }

    async fn request<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send>(
        &self,
        request: impl FnOnce(Clients) -> F + Send + 'static,
    ) -> Result<T, Unread> {
        let own = self.clone();
        let requesting = async move {
            request(own.client().map_err(|why| Unread::NoBucket(own.unusable(why)))?)
                .await
                .map_err(|error| own.explain(error))
        };
        let (work, outcome) = requesting.remote_handle();
        (*self.threads)
            .as_ref()
            .map_err(|error| Unread::NoBucket(format!("can't start threads for S3: {error}")))?
            .spawn(work);
        outcome.await
    }

    fn explain(&self, error: object_store::Error) -> Unread {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let (file, text) =
            (self.file.display(), Vec::from_iter(error.to_string().split_whitespace()).join(" "));
        // The library gives S3's answer only within its own message.
        let field = |name| Some(text.split_once(&format!("<{name}>"))?.1.split_once('<')?.0);
        let (code, message) = (field("Code").unwrap_or("AccessDenied"), field("Message").unwrap_or_default());
        match error {
            _ if code == "NoSuchBucket" => {
                Unread::NoBucket(format!("the bucket that {file} names doesn't exist"))
            }
            NotFound { path, .. } => Unread::Missing(missing(&path)),
            _ if BAD_KEYS.contains(&code) || matches!(error, Unauthenticated { .. }) => {
                Unread::NoBucket(format!("S3 refuses the keys in {file} ({code})"))
            }
            PermissionDenied { path, .. } => {
                Unread::Denied(format!("S3 refuses a request for {path}: {code} {message}").trim_end().into())
            }
            _ if code == "InvalidRange" => Unread::Refused(format!("an object has been cut short: {text}")),
            _ => Unread::NoBucket(format!("S3 fails: {text}")),
        }
    }

    async fn versions(&self, name: &str) -> Result<Result<Vec<String>, String>, Unread> {
        let name = name.to_owned();
        self.request(async move |it| Ok(versions::of(&it.s3, &it.http, &name).await)).await
    }

    async fn get_version(
        &self,
        name: String,
        version: Option<String>,
        bytes: Range<u64>,
    ) -> Result<Bytes, Unread> {
        let options = GetOptions { range: Some(bytes.into()), version, ..GetOptions::default() };
        self.request(async move |it| it.s3.get_opts(&name.into(), options).await?.bytes().await).await
    }

    /// Returns once S3 no longer answers.
    async fn outage(&self) -> Result<(), Unread> {
        loop {
            let asking = self.request(async |it| {
                tokio::time::sleep(PULSE).await;
                it.s3.get(&PROBE.into()).await.map(drop)
            });
            if let failure @ Err(Unread::NoBucket(_)) = asking.await {
                return failure;
            }
        }
    }
}

fn missing(name: &str) -> String {
    format!("the object {name} is missing from the bucket")
}

#[async_trait]
impl Bucket for S3 {
    fn name(&self) -> Result<String, String> {
        let described = self.client().and_then(|_| self.description()).map_err(|why| self.unusable(why))?;
        Ok(format!("{}/{}", described.endpoint.trim_end_matches('/'), described.bucket))
    }

    async fn put(&self, name: String, contents: Bytes) -> Result<(), String> {
        let putting =
            self.request(async move |it| it.for_uploads.put(&name.into(), contents.into()).await.map(drop));
        Ok(select(pin!(putting), pin!(self.outage())).await.factor_first().0?)
    }

    async fn get(&self, name: String, bytes: Range<u64>) -> Result<Bytes, Unread> {
        self.get_version(name, None, bytes).await
    }

    async fn get_deleted(&self, name: String, bytes: Range<u64>) -> Result<Bytes, Unread> {
        match self.versions(&name).await?.map(|all| all.into_iter().next()) {
            Ok(None) => Err(Unread::Missing(missing(&name))),
            Ok(last) => self.get_version(name, last, bytes).await,
            Err(why) => {
                Err(Unread::Missing(format!("{}, and its versions can't be listed: {why}", missing(&name))))
            }
        }
    }

    fn list(&self, directory: String) -> BoxStream<'_, Result<(String, u64), String>> {
        let listing =
            self.request(|it| async move { Ok(it.s3.list(Some(&directory.into())).try_chunks(1000)) });
        let pages = listing.map_ok(move |pages| {
            stream::try_unfold(pages, move |mut pages| {
                self.request(|_| async move {
                    Ok(pages.try_next().await.map_err(|it| it.1)?.map(|page| (page, pages)))
                })
            })
        });
        let objects =
            pages.try_flatten_stream().map_ok(|page| stream::iter(page).map(Ok::<_, Unread>)).try_flatten();
        objects.map_ok(|object| (object.location.into(), object.size)).map_err(String::from).boxed()
    }

    /// Some buckets give each write a version's id, and yet keep no versions.
    async fn keeps_versions(&self) -> Result<bool, String> {
        let probing = self.request(async |it| {
            let probe = PROBE.into();
            let version = it.s3.put(&probe, PROBE.into()).await?.version;
            it.s3.delete(&probe).await.map(|()| version.filter(|version| version != "null"))
        });
        let Some(version) = probing.await? else { return Ok(false) };
        let unlisted =
            |why| format!("the bucket's versions can't be listed, so nothing deleted could be read: {why}");
        if !self.versions(PROBE).await?.map_err(unlisted)?.contains(&version) {
            return Ok(false);
        }
        Ok(self.get_version(PROBE.into(), Some(version), 0..PROBE.len() as u64).await? == PROBE)
    }

    async fn delete(&self, name: String) -> Result<(), String> {
        Ok(self.request(async move |it| it.s3.delete(&name.into()).await).await?)
    }
}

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

mod answers;
mod versions;

use std::error::Error;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::select;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential, Checksum};
use object_store::client::{HttpClient, HttpConnector};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig, StaticCredentialProvider,
};
use parking_lot::Mutex;
use serde::Deserialize;
use shoal_env::{Bucket, Unread};
use tokio::runtime::{Builder, Runtime};

use self::answers::{Connector, Failure, Kind};

/// For so long a request that fails for a passing reason is made again.
const PATIENCE: Duration = Duration::from_secs(60);
/// Between tries. It doubles, and a random part of it is left out so that nodes don't all come back at once.
const PAUSES: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(2);
/// A try ends when nothing has come for so long. One that makes progress goes on, since the link may be slow.
const SILENCE: Duration = Duration::from_secs(50);
/// Nothing comes during an upload. So it has this long, while another request at each [`PULSE`] shows that S3 is there.
const UPLOAD_TIME: Duration = Duration::from_secs(30 * 60);
const PULSE: Duration = Duration::from_secs(10);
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
        // Plain HTTP needs no certificates, and a machine may have none.
        let is_http = endpoint.starts_with("http:");
        let options = ClientOptions::new().with_allow_http(is_http).with_no_system_certificates(is_http);
        let (prompt, patient) = (
            options.clone().with_timeout_disabled().with_read_timeout(SILENCE),
            options.with_timeout(UPLOAD_TIME),
        );
        let builder = AmazonS3Builder::new()
            .with_credentials(Arc::new(StaticCredentialProvider::new(keys)))
            // The library would decide by the status alone. See `S3::request`.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_http_connector(Connector)
            // Its answer has the errors within a success.
            .with_disable_bulk_delete(true)
            // A bucket with Object Lock takes no object without one.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_endpoint(endpoint)
            .with_region(region)
            .with_bucket_name(bucket);
        let build = || {
            let http = Connector.connect(&prompt)?;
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

    /// Makes a request until it succeeds, or fails for good. All of ours can be repeated. Each gets a second try, however
    /// long the first took. The outer error is for one that couldn't be made at all.
    async fn try_request<
        T: Send + 'static,
        E: Error + Send + 'static,
        F: Future<Output = Result<T, E>> + Send,
    >(
        &self,
        request: impl Fn(Clients) -> F + Send + Sync + 'static,
    ) -> Result<Result<T, Failure>, Unread> {
        let own = self.clone();
        let requesting = async move {
            let (start, mut pause) = (Instant::now(), PAUSES.start);
            loop {
                let clients = own.client().map_err(|why| Unread::NoBucket(own.unusable(why)))?;
                let may_wait = || pause == PAUSES.start || start.elapsed() < PATIENCE;
                match request(clients).await.map_err(Failure::of) {
                    Err(failure) if failure.kind == Kind::Passing && may_wait() => {}
                    outcome => return Ok(outcome),
                }
                let percent = 50 + RandomState::new().hash_one(()) as u32 % 50;
                tokio::time::sleep(pause * percent / 100).await;
                pause = PAUSES.end.min(2 * pause);
            }
        };
        let (work, outcome) = requesting.remote_handle();
        (*self.threads)
            .as_ref()
            .map_err(|error| Unread::NoBucket(format!("can't start threads for S3: {error}")))?
            .spawn(work);
        outcome.await
    }

    /// For the object or directory `name`.
    async fn request<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send>(
        &self,
        name: &str,
        request: impl Fn(Clients, Path) -> F + Send + Sync + 'static,
    ) -> Result<T, Unread> {
        let path = Path::from(name);
        self.try_request(move |it| request(it, path.clone()))
            .await?
            .map_err(|failure| self.explain(name, failure))
    }

    fn explain(&self, name: &str, Failure { kind, text }: Failure) -> Unread {
        let file = self.file.display();
        match kind {
            Kind::NoObject => Unread::Missing(missing(name)),
            Kind::CutShort => Unread::Refused(format!("the object {name} has been cut short")),
            Kind::NoBucket => Unread::NoBucket(format!("the bucket that {file} names doesn't exist")),
            Kind::BadKeys => {
                let code = text.split(' ').next().filter(|it| it.starts_with(char::is_uppercase));
                Unread::NoBucket(format!("S3 refuses the keys in {file} ({})", code.unwrap_or(&text)))
            }
            Kind::Denied => Unread::Denied(format!("S3 refuses a request for {name}: {text}")),
            Kind::Passing | Kind::Refused => Unread::NoBucket(format!("S3 fails: {text}")),
        }
    }

    /// The id of its newest version that `is_sought`. The inner error is for a bucket that won't list them.
    async fn find_version(
        &self,
        name: &str,
        is_sought: impl Fn(&str) -> bool,
    ) -> Result<Result<Option<String>, String>, Unread> {
        let mut next = Some(versions::Place::start_of(name));
        while let Some(place) = next {
            let page = match self.try_request(move |it| versions::page(it.s3, it.http, place.clone())).await?
            {
                Ok(page) => page,
                Err(Failure { kind: Kind::Denied | Kind::Refused | Kind::NoObject, text }) => {
                    return Ok(Err(text));
                }
                Err(failure) => return Err(self.explain(name, failure)),
            };
            if let Some(id) = page.ids.into_iter().find(|id| is_sought(id)) {
                return Ok(Ok(Some(id)));
            }
            next = page.next;
        }
        Ok(Ok(None))
    }

    async fn get_version(
        &self,
        name: &str,
        version: Option<String>,
        bytes: Range<u64>,
    ) -> Result<Bytes, Unread> {
        let options = GetOptions { range: Some(bytes.into()), version, ..GetOptions::default() };
        let getting = move |it: Clients, path| {
            let options = options.clone();
            async move { it.s3.get_opts(&path, options).await?.bytes().await }
        };
        self.request(name, getting).await
    }

    /// Gives the new version's id, if it has one.
    async fn put_version(&self, name: &str, contents: Bytes) -> Result<Option<String>, Unread> {
        let putting = move |it: Clients, path| {
            let contents = contents.clone();
            async move { Ok(it.for_uploads.put(&path, contents.into()).await?.version) }
        };
        select(pin!(self.request(name, putting)), pin!(self.outage().map(Err))).await.factor_first().0
    }

    /// Returns once S3 no longer answers.
    async fn outage(&self) -> Unread {
        loop {
            // The timer is that of our own threads.
            let _ = self.request(PROBE, |_, _| tokio::time::sleep(PULSE).map(Ok)).await;
            let asking = self.request(PROBE, |it, path| async move { it.s3.get(&path).await.map(drop) });
            if let Err(failure @ Unread::NoBucket(_)) = asking.await {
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
        Ok(self.put_version(&name, contents).await.map(drop)?)
    }

    async fn get(&self, name: String, bytes: Range<u64>) -> Result<Bytes, Unread> {
        self.get_version(&name, None, bytes).await
    }

    async fn get_deleted(&self, name: String, bytes: Range<u64>) -> Result<Bytes, Unread> {
        match self.find_version(&name, |_| true).await? {
            Ok(None) => Err(Unread::Missing(missing(&name))),
            Ok(last) => self.get_version(&name, last, bytes).await,
            Err(why) => {
                Err(Unread::Missing(format!("{}, and its versions can't be listed: {why}", missing(&name))))
            }
        }
    }

    fn list(&self, directory: String) -> BoxStream<'_, Result<(String, u64), String>> {
        let pages = stream::try_unfold(Some(None), move |next: Option<Option<String>>| {
            let directory = directory.clone();
            async move {
                let Some(page_token) = next else { return Ok::<_, Unread>(None) };
                let listing = move |it: Clients, path| {
                    let options =
                        PaginatedListOptions { page_token: page_token.clone(), ..Default::default() };
                    async move { it.s3.list_paginated(Some(&format!("{path}/")), options).await }
                };
                let page = self.request(&directory, listing).await?;
                Ok(Some((page.result.objects, page.page_token.filter(|it| !it.is_empty()).map(Some))))
            }
        });
        let objects = pages.map_ok(|page| stream::iter(page).map(Ok::<_, Unread>)).try_flatten();
        objects.map_ok(|object| (object.location.into(), object.size)).map_err(String::from).boxed()
    }

    /// Some buckets give each write a version's id, and yet keep no versions.
    async fn keeps_versions(&self) -> Result<bool, String> {
        let version = self.put_version(PROBE, PROBE.into()).await?;
        self.delete(PROBE.into()).await?;
        let Some(version) = version.filter(|version| version != "null") else { return Ok(false) };
        let unlisted =
            |why| format!("the bucket's versions can't be listed, so nothing deleted could be read: {why}");
        if self.find_version(PROBE, |id| id == version).await?.map_err(unlisted)?.is_none() {
            return Ok(false);
        }
        Ok(self.get_version(PROBE, Some(version), 0..PROBE.len() as u64).await? == PROBE)
    }

    async fn delete(&self, name: String) -> Result<(), String> {
        match self.request(&name, |it, path| async move { it.s3.delete(&path).await }).await {
            // An earlier try may have deleted it.
            Ok(()) | Err(Unread::Missing(_)) => Ok(()),
            Err(why) => Err(why.into()),
        }
    }
}

//! Sorts S3's answers, by the error codes of its API reference. Every request goes through here.
//!
//! A status alone proves nothing, since a proxy or a load balancer may have sent it. So an object is missing only if S3's own
//! code says so, a listing counts only if it is one, and an upload or a deletion only if its answer has no page.

use std::error::Error;
use std::fmt;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use quick_xml::events::Event;
use serde::Deserialize;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// The same request may well succeed later.
    Passing,
    NoObject,
    /// The object ends before the bytes that were asked for.
    CutShort,
    NoBucket,
    BadKeys,
    /// Other requests may be allowed.
    Denied,
    /// S3 won't do it, for any other reason.
    Refused,
}

/// Why a request failed. It never quotes the request, whose address may be signed.
#[derive(Debug, Clone)]
pub struct Failure {
    pub kind: Kind,
    pub text: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl Error for Failure {}

impl Failure {
    pub fn passing(text: impl ToString) -> Self {
        Self { kind: Kind::Passing, text: Vec::from_iter(text.to_string().split_whitespace()).join(" ") }
    }

    /// Whatever wasn't sorted here is a broken connection, or an answer that made no sense to the library.
    pub fn of(error: impl Error + 'static) -> Self {
        let mut causes = std::iter::successors(Some(&error as &dyn Error), |it| (*it).source());
        causes.find_map(|it| it.downcast_ref().cloned()).unwrap_or_else(|| Self::passing(&error))
    }

    fn of_answer(status: u16, body: &[u8]) -> Self {
        let Document { code, message, .. } = Document::named("Error", body).unwrap_or_default();
        let kind = match (&code[..], status) {
            ("NoSuchKey" | "NoSuchVersion", _) => Kind::NoObject,
            ("InvalidRange", _) => Kind::CutShort,
            ("NoSuchBucket", _) => Kind::NoBucket,
            ("InvalidAccessKeyId" | "SignatureDoesNotMatch" | "ExpiredToken" | "InvalidToken", _)
            | (_, 401) => Kind::BadKeys,
            (
                "SlowDown"
                | "InternalError"
                | "ServiceUnavailable"
                | "OperationAborted"
                | "ConditionalRequestConflict",
                _,
            ) => Kind::Passing,
            // An upload stalled, broke off or was altered on its way.
            ("RequestTimeout" | "IncompleteBody" | "BadDigest" | "XAmzContentSHA256Mismatch", _) => {
                Kind::Passing
            }
            (_, 403) => Kind::Denied,
            (_, 501) => Kind::Refused,
            (_, 408 | 429 | 500..) | ("", 200 | 400 | 404) => Kind::Passing,
            _ => Kind::Refused,
        };
        let text = if code.is_empty() {
            format!("something answers {status}, and not as S3 would")
        } else {
            format!("{code} {message}")
        };
        Self { kind, ..Self::passing(text) }
    }
}

/// What matters here of an error or a listing.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Document {
    code: String,
    message: String,
    is_truncated: bool,
    next_continuation_token: String,
    next_key_marker: String,
}

impl Document {
    fn named(root: &str, body: &[u8]) -> Option<Self> {
        let mut reader = quick_xml::Reader::from_reader(body);
        let is_named = loop {
            match reader.read_event().ok()? {
                Event::Start(first) | Event::Empty(first) => break first.local_name().as_ref() == root,
                Event::Eof => return None,
                _ => {}
            }
        };
        is_named.then(|| quick_xml::de::from_reader(body).ok())?
    }
}

/// The library would take any page for an empty listing, and one that doesn't say where to go on for the last.
fn check_listing(body: &[u8]) -> Result<(), Failure> {
    let page =
        ["ListBucketResult", "ListVersionsResult"].into_iter().find_map(|root| Document::named(root, body));
    match page.ok_or_else(|| Failure::of_answer(200, body))? {
        page if page.is_truncated
            && page.next_continuation_token.is_empty()
            && page.next_key_marker.is_empty() =>
        {
            Err(Failure::passing("a listing is cut short, and doesn't say where it goes on"))
        }
        _ => Ok(()),
    }
}

/// Makes clients that give every bad answer as an error, in which [`Failure::of`] finds its kind.
#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        ReqwestConnector::default().connect(options).map(Sorting).map(HttpClient::new)
    }
}

#[derive(Debug)]
struct Sorting(HttpClient);

#[async_trait]
impl HttpService for Sorting {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut query = url::form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes());
        let is_listing = query.any(|(name, _)| name == "list-type" || name == "versions");
        let is_change = matches!(request.method().as_str(), "PUT" | "DELETE");
        let answer = self.0.execute(request).await?;
        if answer.status().is_success() && !is_listing && !is_change {
            return Ok(answer);
        }
        let (head, body) = answer.into_parts();
        let body = body.bytes().await?;
        let verdict = match head.status.is_success() {
            true if is_listing => check_listing(&body),
            true if body.trim_ascii().is_empty() => Ok(()),
            _ => Err(Failure::of_answer(head.status.as_u16(), &body)),
        };
        verdict.map_err(|failure| HttpError::new(HttpErrorKind::Unknown, failure))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

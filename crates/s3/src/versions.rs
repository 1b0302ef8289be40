//! The versions that a bucket keeps of an object. The library reads one by its id, but can't list them.

use std::time::Duration;

use object_store::aws::AmazonS3;
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use object_store::path::Path;
use object_store::signer::{Method, SignedUrlOptions, Signer};
use serde::Deserialize;

use crate::answers::{Failure, Kind};

/// It allows for clocks that differ as much as S3 lets them.
const SIGNED_FOR: Duration = Duration::from_secs(20 * 60);

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Listing {
    #[serde(rename = "Version")]
    versions: Vec<Version>,
    is_truncated: bool,
    next_key_marker: String,
    next_version_id_marker: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    version_id: String,
}

/// Where a listing of one object's versions goes on.
#[derive(Clone)]
pub struct Place {
    name: String,
    after: Option<String>,
}

impl Place {
    pub fn start_of(name: &str) -> Self {
        Self { name: name.into(), after: None }
    }
}

pub struct Page {
    /// Newest first, without delete markers. There may be none, though more pages follow.
    pub ids: Vec<String>,
    pub next: Option<Place>,
}

pub async fn page(s3: AmazonS3, http: HttpClient, Place { name, after }: Place) -> Result<Page, Failure> {
    let unsent = || Failure { kind: Kind::Refused, text: "the request can't be made".into() };
    let markers = after.iter().flat_map(|id| [("key-marker", &name[..]), ("version-id-marker", &id[..])]);
    let query = SignedUrlOptions::new()
        .with_query(Vec::from_iter([("versions", ""), ("prefix", &name[..])].into_iter().chain(markers)));
    let url =
        s3.signed_url_opts(Method::GET, &Path::default(), SIGNED_FOR, &query).await.map_err(|_| unsent())?;
    let mut request = HttpRequest::new(HttpRequestBody::empty());
    *request.uri_mut() = url.as_str().parse().map_err(|_| unsent())?;
    let body =
        http.execute(request).await.map_err(Failure::of)?.into_body().bytes().await.map_err(Failure::of)?;
    let listing: Listing = quick_xml::de::from_reader(&body[..]).map_err(Failure::passing)?;
    // The name itself sorts before all others that begin with it.
    let next = Some(listing.next_version_id_marker)
        .filter(|_| listing.is_truncated && listing.next_key_marker == name);
    if next.as_ref().is_some_and(|id| id.is_empty() || next == after) {
        return Err(Failure::passing("a listing of versions doesn't get any further"));
    }
    let ids = listing.versions.into_iter().filter(|it| it.key == name).map(|it| it.version_id).collect();
    Ok(Page { ids, next: next.map(|id| Place { name, after: Some(id) }) })
}

//! The versions that a bucket keeps of an object. The library reads one by its id, but can't list them.

use std::time::Duration;

use object_store::aws::AmazonS3;
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use object_store::path::Path;
use object_store::signer::{Method, SignedUrlOptions, Signer};
use serde::Deserialize;

/// It allows for clocks that differ as much as S3 lets them.
const SIGNED_FOR: Duration = Duration::from_secs(20 * 60);

#[derive(Deserialize)]
struct Listing {
    #[serde(default, rename = "Version")]
    versions: Vec<Version>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    version_id: String,
}

/// Their ids, newest first, without delete markers. No error quotes the request, whose address is signed.
pub async fn of(s3: &AmazonS3, http: &HttpClient, name: &str) -> Result<Vec<String>, String> {
    const UNSENT: &str = "the request can't be made";
    let query = SignedUrlOptions::new().with_query([("versions", ""), ("prefix", name)]);
    let url = s3.signed_url_opts(Method::GET, &Path::default(), SIGNED_FOR, &query).await.or(Err(UNSENT))?;
    let mut request = HttpRequest::new(HttpRequestBody::empty());
    *request.uri_mut() = url.as_str().parse().or(Err(UNSENT))?;
    let answer = http.execute(request).await.or(Err("S3 doesn't answer"))?;
    if !answer.status().is_success() {
        return Err(format!("S3 answers {}", answer.status()));
    }
    let body = answer.into_body().bytes().await.or(Err("S3's answer breaks off"))?;
    let listing: Listing = quick_xml::de::from_reader(&body[..]).map_err(|error| error.to_string())?;
    // The name itself sorts before all others that begin with it, so the first page is enough.
    Ok(listing.versions.into_iter().filter(|it| it.key == name).map(|it| it.version_id).collect())
}

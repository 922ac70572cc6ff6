//! Connecting to S3.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use bytes::Bytes;
use http::{
    HeaderValue, Method,
    header::{AUTHORIZATION, CONTENT_LENGTH},
};
use object_store::{
    ClientOptions, RetryConfig,
    aws::{AmazonS3Builder, AwsCredentialProvider, Checksum},
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
    multipart::PartId,
    path::Path,
};
use reqwest::Url;

use super::{
    ChecksumMatched, Credentials, Endpoint, Store, StoreError, absence::Subject, ranged, redaction::redact,
    retry::Backoff, signed::Signed, versions::note_marker,
};

/// A store that has compared a body with this header repeats it in its reply.
const CHECKSUM: &str = "x-amz-checksum-crc64nvme";

/// The domain of each of Amazon's partitions, after how its regions' names begin.
pub(super) const PARTITIONS: [(&str, &str); 3] =
    [("cn-", ".amazonaws.com.cn"), ("eusc-", ".amazonaws.eu"), ("", ".amazonaws.com")];

/// The name of one of Amazon's hosts, without its domain.
pub(super) fn within_amazon(host: &str) -> Option<&str> {
    PARTITIONS.iter().find_map(|(_, domain)| host.strip_suffix(domain))
}

/// Whether two URLs lead to one service, which knows the same keys and the same buckets. A partition of Amazon S3 is one.
pub(super) fn is_one_service(first: &str, second: &str) -> bool {
    let service = |url| {
        let url = Url::parse(url).ok()?;
        // Amazon's customers choose other names in these domains, such as those of their load balancers.
        let partition = url.host_str().filter(|_| url.port().is_none()).and_then(|host| {
            let name = within_amazon(host)?;
            let is_s3 = matches!(Vec::from_iter(name.split('.'))[..], ["s3"] | ["s3", _] | ["s3", "dualstack", _]);
            is_s3.then(|| format!("{}://{}", url.scheme(), &host[name.len()..]))
        });
        partition.or_else(|| url.origin().is_tuple().then(|| url.origin().ascii_serialization()))
    };
    service(first).is_some_and(|first| Some(first) == service(second))
}

/// Where the store is, and the keys to it.
#[derive(Clone, PartialEq, Eq)]
pub struct StoreConfig {
    /// Each is `http(s)://host[:port]/bucket[/prefix]`. Objects are spread over them by id, so the list can never
    /// change. Named objects are on the first.
    pub urls: Vec<String>,
    /// Where the keys come from. They are never looked for anywhere else.
    pub credentials: Credentials,
    /// The region that requests are signed for, unless a URL names its own.
    pub region: String,
}

/// An Amazon endpoint's name has its region after `s3.` or `s3-`, and it refuses requests signed for another.
fn region_of(url: &str, otherwise: &str) -> String {
    let named = || {
        let url = Url::parse(url).ok()?;
        let labels = within_amazon(url.host_str()?)?.split('.');
        let mut labels = labels.skip_while(|label| *label != "s3" && !label.starts_with("s3-"));
        let dashed = labels.next()?.trim_start_matches("s3-").trim_start_matches("fips-");
        let region = std::iter::once(dashed).chain(labels).find(|label| label.matches('-').count() >= 2);
        Some(region.unwrap_or("us-east-1").to_owned())
    };
    named().unwrap_or_else(|| otherwise.to_owned())
}

impl std::fmt::Debug for StoreConfig {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("StoreConfig")
            .field("urls", &self.urls)
            .field("region", &self.region)
            .finish_non_exhaustive()
    }
}

/// Talks to the endpoint itself, whatever proxy the environment names, and leaves timeouts to the caller.
#[derive(Debug, Clone, Default)]
pub(super) struct Direct {
    pub tls: bool,
    pub backoff: Arc<Backoff>,
    pub is_versioned: Arc<AtomicBool>,
    /// Replaces that header in every request. An empty one removes it.
    pub authorization: Option<HeaderValue>,
}

impl HttpConnector for Direct {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        let mut builder =
            reqwest::Client::builder().no_proxy().http1_only().redirect(reqwest::redirect::Policy::none());
        if !self.tls {
            // Loading the system's certificates takes time, and fails on a machine without any.
            builder = builder.tls_certs_only([]);
        }
        let client = builder.pool_idle_timeout(Duration::from_secs(15)).build();
        let client = client.map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Observed { client, by: self.clone() }))
    }
}

/// Takes from each reply what the general client does not pass on, and adds the length that it insists on.
#[derive(Debug)]
struct Observed {
    client: reqwest::Client,
    by: Direct,
}

#[async_trait::async_trait]
impl HttpService for Observed {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        match &self.by.authorization {
            Some(token) if token.is_empty() => _ = request.headers_mut().remove(AUTHORIZATION),
            Some(token) => _ = request.headers_mut().insert(AUTHORIZATION, token.clone()),
            None => {}
        }
        let (sent, method) = (request.headers().get(CHECKSUM).cloned(), request.method().clone());
        let subject = Subject::of(&request);
        let reply = self.client.call(request).await?;
        self.by.backoff.observe(reply.status().as_u16());
        let reply = subject.vet(redact(&method, reply).await?).await?;
        let mut reply = note_marker((&method, subject), reply, &self.by.is_versioned).await?;
        if sent.is_some() && reply.headers().get(CHECKSUM) == sent.as_ref() {
            reply.extensions_mut().insert(ChecksumMatched);
        } else {
            // The store's own sum of what it got proves nothing, and must not reach `part_was_checked`.
            reply.headers_mut().remove(CHECKSUM);
        }
        if method == Method::GET && reply.status().is_success() && !reply.headers().contains_key(CONTENT_LENGTH) {
            // It is a named object or a page of a listing, which would be read whole anyway.
            let body = std::mem::replace(reply.body_mut(), Bytes::new().into()).bytes().await?;
            reply.headers_mut().insert(CONTENT_LENGTH, body.len().into());
            *reply.body_mut() = body.into();
        }
        Ok(reply)
    }
}

/// A part's result has no extensions, but its id is XML that has the reply's checksum if there was one.
pub(super) fn part_was_checked(part: &PartId) -> bool {
    part.content_id.contains("<checksum_crc64nvme>")
}

impl Store {
    /// A store on S3 or anything that speaks it. Nothing is sent until it is used.
    pub fn s3(config: &StoreConfig) -> Result<Store, StoreError> {
        if config.urls.is_empty() || !config.region.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(StoreError::Unavailable(
                "the object store needs a URL, and a region in ASCII without spaces".into(),
            ));
        }
        let keys = config.credentials.provider(&region_of(&config.urls[0], &config.region))?;
        make_room_for_sockets();
        Store::with_keys(&config.urls, &config.region, &keys)
    }

    /// Another store that is reached with this one's keys. A signed request shows their id and their session token, so each URL
    /// must lead to this store's own service, or to that of one of the `trusted` URLs.
    pub fn beside(&self, urls: &[String], trusted: &[String]) -> Result<Store, StoreError> {
        let own = Vec::from_iter(self.endpoints.iter().filter_map(|endpoint| endpoint.signed.as_ref()));
        let known = || own.iter().map(|s3| &s3.bucket_url).chain(trusted);
        let is_trusted = !urls.is_empty() && urls.iter().all(|url| known().any(|known| is_one_service(url, known)));
        let s3 = own.first().filter(|_| is_trusted);
        let s3 = s3.ok_or_else(|| StoreError::Unsuitable("the keys to the bucket are not for that host".into()))?;
        Store::with_keys(urls, &s3.region, &s3.keys)
    }

    fn with_keys(urls: &[String], region: &str, keys: &AwsCredentialProvider) -> Result<Store, StoreError> {
        let places = BTreeSet::from_iter(urls.iter().map(|url| url.trim_end_matches('/')));
        if places.len() < urls.len() {
            return Err(StoreError::Unavailable("a store URL is listed twice".into()));
        }
        let endpoint = |url: &String| {
            endpoint(url, region, keys.clone())
                .map_err(|cause| StoreError::Unavailable(format!("store URL {url:?}: {cause}")))
        };
        Ok(Store::on(urls.iter().map(endpoint).collect::<Result<_, _>>()?))
    }
}

/// Linux doubles a process's table of open files as it fills, and each time stalls everyone who opens one for some
/// 20 ms. Using one high number now keeps those stalls out of the first burst.
fn make_room_for_sockets() {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), limit.min(16_384) as i32 - 1);
}

/// The same place in path style, if the URL is in AWS's virtual-hosted style. Taken as it is, its prefix would pass for
/// a bucket: puts and gets would work, so the cluster would start, but it could never list or delete.
fn path_style(url: &Url) -> Option<String> {
    let host = url.host_str().filter(|host| within_amazon(host).is_some())?;
    let (bucket, service) = host.split_at(host.rfind(".s3.").or_else(|| host.rfind(".s3-"))?);
    // A VPC endpoint's own name has `s3` in the middle.
    let is_regional = !service.contains(".vpce.");
    is_regional.then(|| format!("{}://{}/{bucket}{}", url.scheme(), &service[1..], url.path().trim_end_matches('/')))
}

fn endpoint(url: &str, region: &str, keys: AwsCredentialProvider) -> Result<Endpoint, Box<dyn std::error::Error>> {
    let (region, url) = (region_of(url, region), Url::parse(url)?);
    if url.query().is_some() || url.fragment().is_some() {
        let before = url.as_str().split(['?', '#']).next().unwrap_or_default();
        let advice = "write them as %3F and %23 in a new prefix. What an earlier release stored there is at";
        return Err(format!("`?` and `#` would end the path; {advice} {before}").into());
    }
    if let Some(instead) = path_style(&url) {
        return Err(format!("the bucket goes in the path, not in the host: {instead}").into());
    }
    let path = url.path().trim_matches('/');
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    if !matches!(url.scheme(), "http" | "https") || bucket.is_empty() {
        return Err("expected http(s)://host[:port]/bucket[/prefix]".into());
    }
    let backoff = Arc::new(Backoff::seeded(RandomState::new().hash_one(())));
    let direct = Direct { tls: url.scheme() == "https", backoff: backoff.clone(), ..Direct::default() };
    let (client, is_versioned) = (direct.connect(&ClientOptions::default())?, direct.is_versioned.clone());
    let builder = AmazonS3Builder::new()
        .with_endpoint(url.origin().ascii_serialization())
        .with_allow_http(true)
        .with_bucket_name(bucket)
        .with_region(&region)
        .with_credentials(keys)
        // SHA-256 of a large body would hold up a thread that also carries Raft. The signature covers the CRC.
        .with_checksum_algorithm(Checksum::CRC64NVME)
        .with_unsigned_payload(true)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_http_connector(direct);
    let s3 = Arc::new(builder.build()?);
    let prefix = Path::from_url_path(prefix)?;
    let ranged =
        Some(Arc::new(ranged::Client::new(s3.credentials().clone(), &region, &url, bucket, &prefix, backoff.clone())?));
    let bucket_url = format!("{}/{bucket}", url.origin().ascii_serialization());
    let signed = Some(Arc::new(Signed { client, keys: s3.credentials().clone(), region, bucket_url }));
    Ok(Endpoint { ranged, signed, is_versioned, prefix, backoff, ..Endpoint::new(s3.clone(), Some(s3)) })
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn open(urls: Vec<String>) -> Result<Store, StoreError> {
        Store::s3(&StoreConfig { urls, credentials: Credentials::keys("a", "s"), region: "eu-west-1".into() })
    }

    #[tokio::test]
    async fn a_failure_to_connect_says_why() {
        let unused = tokio::net::TcpSocket::new_v4().unwrap();
        unused.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let urls = vec![format!("http://{}/bucket", unused.local_addr().unwrap())];
        let store = open(urls).unwrap();
        let error = StoreError::failed(store.endpoints[0].objects.list_with_delimiter(None).await.unwrap_err());
        assert!(error.to_string().contains("Connection refused"), "{error}");
    }

    /// The server answers one request on each connection, and hangs up at the next.
    #[tokio::test]
    async fn a_refused_create_survives_the_loss_of_its_connection() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = vec![format!("http://{}/bucket", listener.local_addr().unwrap())];
        let answer = async |mut stream: tokio::net::TcpStream| {
            let stored = Bytes::from(super::super::named::with_checksum("name", "ours".into()));
            let (mut request, mut answered) = (Vec::new(), false);
            while stream.read_buf(&mut request).await? > 0 && !answered {
                if request.ends_with(&stored) || request.starts_with(b"PUT /bucket/probes/") {
                    stream.write_all(b"HTTP/1.1 412 No\r\ncontent-length: 0\r\n\r\n").await?;
                } else if !request.starts_with(b"PUT") && request.ends_with(b"\r\n\r\n") {
                    stream.write_all(&[&b"HTTP/1.1 200 OK\r\ncontent-length: 8\r\n\r\n"[..], &stored].concat()).await?;
                } else {
                    continue;
                }
                answered = true;
            }
            std::io::Result::Ok(())
        };
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(answer(stream));
            }
        });
        let store = open(urls).unwrap();
        assert_eq!(store.create_named("name", "ours".into()).await, Ok(true));
    }

    /// Making a store sends nothing, and nor does signing a URL.
    #[tokio::test]
    async fn each_url_is_signed_for_its_own_region() {
        let regions = [
            ("s3.eu-north-1.amazonaws.com", "eu-north-1"),
            ("s3.dualstack.us-west-2.amazonaws.com", "us-west-2"),
            ("bucket.vpce-1a2b.s3.ap-south-1.vpce.amazonaws.com", "ap-south-1"),
            ("s3.cn-north-1.amazonaws.com.cn", "cn-north-1"),
            ("s3.eusc-de-east-1.amazonaws.eu", "eusc-de-east-1"),
            ("s3.amazonaws.com", "us-east-1"),
            ("s3-eu-central-1.amazonaws.com", "eu-central-1"),
            ("s3-fips-us-gov-west-1.amazonaws.com", "us-gov-west-1"),
            ("s3-fips.us-east-2.amazonaws.com", "us-east-2"),
            ("s3-external-1.amazonaws.com", "us-east-1"),
            ("s3.example.com", "eu-west-1"),
        ];
        let store = open(regions.map(|(host, _)| format!("http://{host}/bucket")).into()).unwrap();
        for (endpoint, (_, region)) in store.endpoints.iter().zip(regions) {
            assert!(endpoint.ranged.as_ref().unwrap().scope().await.contains(&format!("/{region}/s3/")));
        }
    }

    /// Making a store sends nothing.
    #[test]
    fn keys_go_only_to_their_own_service_and_to_trusted_ones() {
        let own =
            open(vec!["http://s3.eu-west-1.amazonaws.com/live".into(), "http://127.0.0.1:1/live".into()]).unwrap();
        let opens = |url: &str| own.beside(&[format!("{url}/backup")], &["http://127.0.0.1:2".into()]).is_ok();
        for url in ["http://s3.eu-north-1.amazonaws.com", "http://127.0.0.1:1", "http://127.0.0.1:2"] {
            assert!(opens(url), "{url}");
        }
        let others = ["s3.x.eu-west-1.elb.amazonaws.com", "s3.cn-north-1.amazonaws.com.cn", "s3.amazonaws.com.example"];
        for host in others.into_iter().chain(["127.0.0.1:3", "127.0.0.1:1@127.0.0.1:3"]) {
            assert!(!opens(&format!("http://{host}")), "{host}");
        }
        assert!(own.beside(&[], &[]).is_err());
    }

    /// Making a store sends nothing.
    #[test]
    fn a_url_that_would_be_cut_short_is_refused_with_the_place_that_it_led_to() {
        let open = |rest: &str| open(vec![format!("http://127.0.0.1:1/bucket/gen{rest}")]);
        for rest in ["#1", "?1", "#", "?", "?a=b#c/d"] {
            let refusal = open(rest).err().expect(rest).to_string();
            assert!(refusal.ends_with(" http://127.0.0.1:1/bucket/gen"), "{refusal}");
        }
        let prefixes = ["", "%231", "%232", "%3F1"].map(|rest| open(rest).unwrap().endpoints[0].prefix.to_string());
        assert_eq!(prefixes, ["gen", "gen#1", "gen#2", "gen?1"]);
    }

    /// Making a store sends nothing.
    #[test]
    fn a_bucket_in_the_host_is_refused_with_the_url_to_use() {
        let refusal = |url: &str| open(vec![url.into()]).err().map(|error| error.to_string());
        let hosted = refusal("http://my.bucket.s3.eu-west-1.amazonaws.com/traces").unwrap();
        assert!(hosted.ends_with(" http://s3.eu-west-1.amazonaws.com/my.bucket/traces"), "{hosted}");
        assert!(refusal("http://bucket.s3.eusc-de-east-1.amazonaws.eu/traces").is_some());
        assert_eq!(refusal("http://s3.eu-west-1.amazonaws.com/my.bucket/traces"), None);
        assert_eq!(refusal("http://bucket.vpce-1a2b.s3.eu-west-1.vpce.amazonaws.com/my.bucket"), None);
    }
}

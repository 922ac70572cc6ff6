//! Where the keys to the store come from. There is no chain of fallbacks: only the source that is named is asked.

use std::{
    net::IpAddr,
    sync::{Arc, OnceLock},
    time::Duration,
};

use http::HeaderValue;
use object_store::{
    CredentialProvider, RetryConfig, StaticCredentialProvider,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential, AwsCredentialProvider},
};
use reqwest::Url;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{
    StoreError,
    s3::{Direct, PARTITIONS},
};

/// The providers answer from memory until their keys have five minutes left, so asking this often costs nothing.
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// They work that time out once, by a clock that may be wrong, and count it by one that stops while the machine is suspended. So each
/// is replaced after this long, and the next asks the source anew.
const PROVIDER_LIFE: Duration = Duration::from_secs(60);
const PATIENCE: Duration = Duration::from_secs(10);
/// Requests wait for so many tries at getting the first keys, and from then on fail until one succeeds.
const FIRST_TRIES: u32 = 3;
/// Beside loopback addresses, the hosts that AWS's SDKs ask for a container's keys without TLS: ECS's agent, and EKS's.
const AGENTS: [&str; 4] = ["localhost", "169.254.170.2", "169.254.170.23", "[fd00:ec2::23]"];

/// A source of keys. All but the first give a role's temporary keys, which are renewed before they expire.
#[derive(Clone, PartialEq, Eq)]
pub enum Credentials {
    /// Keys that never change.
    Keys {
        /// The access key's id.
        access_key: String,
        /// Its secret.
        secret_key: String,
        /// The token that goes with temporary keys.
        session_token: Option<String>,
    },
    /// An EC2 instance's role, by IMDSv2.
    Instance {
        /// The metadata service, if it is not at its usual address.
        endpoint: Option<String>,
    },
    /// An ECS task's role.
    Task {
        /// The path at the agent's fixed address.
        relative_uri: String,
    },
    /// A pod's role, by EKS Pod Identity.
    Pod {
        /// Where the agent serves the keys.
        url: String,
        /// Holds the token that the agent wants, and is read at each renewal.
        token_file: String,
    },
    /// A container's role, from an agent whose token, if it has one, never changes.
    Agent {
        /// Where it serves the keys.
        url: String,
        /// What it wants as `Authorization`. It is empty if it wants none.
        token: String,
    },
    /// A role that STS grants for an OpenID Connect token, as with EKS's roles for service accounts.
    WebIdentity {
        /// The role.
        role_arn: String,
        /// Holds the token, and is read at each renewal.
        token_file: String,
        /// Names the session in AWS's records.
        session_name: String,
        /// STS, if it is not the region's own.
        endpoint: Option<String>,
    },
}

impl Credentials {
    /// Keys that never change, and have no session token.
    pub fn keys(access_key: &str, secret_key: &str) -> Self {
        Self::Keys { access_key: access_key.into(), secret_key: secret_key.into(), session_token: None }
    }

    /// Nothing is sent until keys are first wanted.
    pub(super) fn provider(&self, region: &str) -> Result<AwsCredentialProvider, StoreError> {
        let mut authorization = None;
        let (settings, tls) = match self.clone() {
            Self::Keys { access_key: key_id, secret_key, session_token: token } => {
                let keys = AwsCredential { key_id, secret_key, token };
                check(&keys)?;
                return Ok(Arc::new(StaticCredentialProvider::new(keys)));
            }
            Self::Instance { endpoint } => {
                let endpoint = endpoint.map(|url| url.trim_end_matches('/').to_owned());
                let tls = endpoint.as_deref().is_some_and(is_https);
                (vec![(Key::MetadataEndpoint, endpoint)], tls)
            }
            Self::Task { relative_uri } if relative_uri.starts_with('/') => {
                (vec![(Key::ContainerCredentialsRelativeUri, Some(relative_uri))], false)
            }
            Self::Task { .. } => {
                return Err(StoreError::Unavailable("the task's relative URI must start with /".into()));
            }
            Self::Pod { url, token_file } => {
                let (url, tls) = for_token("the container's agent", &url, &AGENTS)?;
                let url = (Key::ContainerCredentialsFullUri, Some(url));
                (vec![url, (Key::ContainerAuthorizationTokenFile, Some(token_file))], tls)
            }
            Self::Agent { url, token } => {
                let refusal = |_| StoreError::Unavailable("the container's token must be printable ASCII".into());
                authorization.insert(HeaderValue::try_from(token).map_err(refusal)?).set_sensitive(true);
                // The provider takes a token only from a file, so its header is replaced on the way.
                let empty = (Key::ContainerAuthorizationTokenFile, Some("/dev/null".into()));
                let (url, tls) = for_token("the container's agent", &url, &AGENTS)?;
                (vec![(Key::ContainerCredentialsFullUri, Some(url)), empty], tls)
            }
            Self::WebIdentity { role_arn, token_file, session_name, endpoint } => {
                let (endpoint, tls) = for_token("STS", &endpoint.unwrap_or_else(|| sts_of(region)), &[])?;
                let settings = vec![
                    (Key::RoleArn, Some(role_arn)),
                    (Key::WebIdentityTokenFile, Some(token_file)),
                    (Key::RoleSessionName, Some(session_name)),
                    (Key::StsEndpoint, Some(endpoint)),
                ];
                (settings, tls)
            }
        };
        // `new` reads no variables.
        let mut builder = AmazonS3Builder::new()
            .with_bucket_name("unused")
            .with_region(region)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_http_connector(Direct { tls, authorization, ..Direct::default() });
        for (key, value) in settings.into_iter().filter_map(|(key, value)| Some((key, value?))) {
            builder = builder.with_config(key, value);
        }
        let source = provider_of(&builder)?;
        Ok(Arc::new(Renewed { source, builder, latest: OnceLock::new() }))
    }
}

/// The providers are private to the builder, so it makes a client that is never used.
fn provider_of(builder: &AmazonS3Builder) -> Result<AwsCredentialProvider, StoreError> {
    Ok(builder.clone().build().map_err(StoreError::failed)?.credentials().clone())
}

fn sts_of(region: &str) -> String {
    let domain = PARTITIONS.iter().find_map(|(start, domain)| region.starts_with(start).then_some(*domain));
    format!("https://sts.{region}{}", domain.unwrap_or_default())
}

fn is_https(url: &str) -> bool {
    Url::parse(url).is_ok_and(|url| url.scheme() == "https")
}

/// Refuses a URL at which others could read a token, or the keys that come back. Without TLS that is any but one on
/// loopback or on these `hosts`. Returns it as it was understood, so that no other parser finds another host in it, and
/// whether it has TLS.
fn for_token(service: &str, url: &str, hosts: &[&str]) -> Result<(String, bool), StoreError> {
    let is_loopback = |host: &str| host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    let is_local = |url: &Url| url.host_str().is_some_and(|host| is_loopback(host) || hosts.contains(&host));
    match Url::parse(url) {
        Ok(url) if url.scheme() == "https" => Ok((url.into(), true)),
        Ok(url) if url.scheme() == "http" && is_local(&url) => Ok((url.into(), false)),
        _ => {
            let places = [&["loopback"], hosts].concat().join(", ");
            Err(StoreError::Unavailable(format!("the URL of {service} must be https, or on {places}")))
        }
    }
}

/// The id and the token go into headers as they are.
fn check(keys: &AwsCredential) -> Result<(), StoreError> {
    let printable =
        [&keys.key_id].into_iter().chain(&keys.token).flat_map(|text| text.bytes()).all(|byte| byte.is_ascii_graphic());
    let cause = match (keys.key_id.is_empty() || keys.secret_key.is_empty(), printable) {
        (true, _) => "the object store needs an access key and a secret key",
        (_, false) => "the store's access key and session token must be ASCII without spaces",
        _ => return Ok(()),
    };
    Err(StoreError::Unavailable(cause.into()))
}

/// The newest keys, or why there have never been any. `None` during the first tries.
type Latest = Option<Result<Arc<AwsCredential>, StoreError>>;

/// Renews keys in the background. Left to itself a provider makes every request wait for a renewal, and fail with it,
/// though the old keys are good for minutes yet.
#[derive(Debug)]
struct Renewed {
    source: AwsCredentialProvider,
    builder: AmazonS3Builder,
    latest: OnceLock<watch::Receiver<Latest>>,
}

#[async_trait::async_trait]
impl CredentialProvider for Renewed {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let start = || {
            let (sender, receiver) = watch::channel(None);
            let builder = self.builder.clone();
            tokio::spawn(renew(self.source.clone(), move || provider_of(&builder).ok(), sender));
            receiver
        };
        let mut latest = self.latest.get_or_init(start).clone();
        let keys = latest.wait_for(Option::is_some).await.ok().and_then(|latest| latest.clone());
        let keys = keys.unwrap_or_else(|| Err(StoreError::stopping()));
        keys.map_err(|error| object_store::Error::Unauthenticated { path: "the bucket".into(), source: error.into() })
    }
}

async fn renew(
    mut source: AwsCredentialProvider,
    next: impl Fn() -> Option<AwsCredentialProvider>,
    latest: watch::Sender<Latest>,
) {
    let (mut failures, mut made) = (0_u32, Instant::now());
    while !latest.is_closed() {
        if made.elapsed() >= PROVIDER_LIFE {
            (source, made) = (next().unwrap_or(source), Instant::now());
        }
        let keys = match timeout(PATIENCE, source.get_credential()).await {
            Ok(Ok(keys)) => check(&keys).map(|()| keys).map_err(|error| error.to_string()),
            Ok(Err(error)) => Err(super::with_root_cause(error)),
            Err(_) => Err("their source does not answer".into()),
        };
        let keys = keys.map_err(|cause| StoreError::Unavailable(format!("can't get the role's keys: {cause}")));
        match (&keys, failures) {
            (Err(error), 0) => tracing::warn!(%error, "keys to the object store will be asked for again"),
            (Ok(_), 1..) => tracing::info!("got the role's keys"),
            _ => {}
        }
        failures = if keys.is_ok() { 0 } else { failures.saturating_add(1) };
        if keys.is_ok() || (failures >= FIRST_TRIES && !matches!(*latest.borrow(), Some(Ok(_)))) {
            latest.send_replace(Some(keys));
        }
        sleep(RENEW_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn new_keys_are_asked_for_though_their_provider_thinks_that_the_old_ones_last() {
        let lasting = |key| Credentials::keys(key, "secret").provider("us-east-1").ok();
        let (sender, latest) = watch::channel(None);
        tokio::spawn(renew(lasting("first").unwrap(), move || lasting("second"), sender));
        for (seconds, key) in [(5, "first"), (120, "second")] {
            sleep(Duration::from_secs(seconds)).await;
            assert_eq!(latest.borrow().clone().unwrap().unwrap().key_id, key);
        }
    }

    /// Making a provider sends nothing.
    #[test]
    fn a_containers_token_goes_in_clear_only_to_its_own_machine() {
        let allowed = |url: &str| {
            let pod = Credentials::Pod { url: url.into(), token_file: "token".into() };
            let agent = Credentials::Agent { url: url.into(), token: "token".into() };
            [pod, agent].map(|source| source.provider("us-east-1").is_ok())
        };
        for host in ["127.0.0.2:9", "[::1]", "localhost:9", "169.254.170.2", "169.254.170.23", "[fd00:ec2:0::23]"] {
            assert_eq!(allowed(&format!("http://{host}/keys")), [true; 2], "{host}");
        }
        for host in ["example.com", "192.0.2.1", "169.254.170.3", "localhost.example.com", "127.0.0.1@example.com", ""]
        {
            assert_eq!(allowed(&format!("http://{host}/keys")), [false; 2], "{host}");
        }
        assert_eq!(for_token("it", "https://example.com/keys", &[]), Ok(("https://example.com/keys".into(), true)));
    }

    /// Making a provider sends nothing.
    #[test]
    fn a_web_identity_is_taken_to_the_sts_of_its_regions_partition() {
        let (role_arn, token_file, session_name) = Default::default();
        let source = Credentials::WebIdentity { role_arn, token_file, session_name, endpoint: None };
        for (region, host) in [
            ("cn-north-1", "sts.cn-north-1.amazonaws.com.cn/\""),
            ("eusc-de-east-1", "sts.eusc-de-east-1.amazonaws.eu/\""),
            ("eu-west-1", "sts.eu-west-1.amazonaws.com/\""),
        ] {
            assert!(format!("{:?}", source.provider(region).unwrap()).contains(host));
        }
    }
}

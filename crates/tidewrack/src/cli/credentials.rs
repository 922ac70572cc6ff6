//! Opening a bucket with the keys that `--store-credentials` names.

use anyhow::Result;
use tidewrack_engine::{Credentials, Store, StoreConfig};

use super::settings::{STORE_VARIABLES, required, variable};

/// Where the keys come from. Each reads only its own variables, which are those of the AWS SDKs.
#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Source {
    /// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN
    Keys,
    /// The EC2 instance's role, from its metadata service
    Instance,
    /// The role of the ECS task, or of the pod under EKS Pod Identity
    Container,
    /// AWS_ROLE_ARN, for the token in AWS_WEB_IDENTITY_TOKEN_FILE, as with EKS's roles for service accounts
    WebIdentity,
}

impl Source {
    /// A client for the bucket at these URLs.
    pub fn open(self, urls: &[String]) -> Result<Store> {
        let [.., region, default_region] = STORE_VARIABLES;
        let in_url = urls.first().and_then(|url| region_in(url));
        let region = in_url.or(variable(region)?).or(variable(default_region)?).unwrap_or_else(|| "us-east-1".into());
        Ok(Store::s3(&StoreConfig { urls: urls.to_vec(), credentials: self.credentials()?, region })?)
    }

    fn credentials(self) -> Result<Credentials> {
        let [access_key, secret_key, session_token, ..] = STORE_VARIABLES;
        Ok(match self {
            Self::Keys => Credentials::Keys {
                access_key: required(access_key)?,
                secret_key: required(secret_key)?,
                session_token: variable(session_token)?,
            },
            Self::Instance => Credentials::Instance { endpoint: variable("AWS_EC2_METADATA_SERVICE_ENDPOINT")? },
            Self::Container => match variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")? {
                Some(relative_uri) => Credentials::Task { relative_uri },
                None => Credentials::Pod {
                    url: required("AWS_CONTAINER_CREDENTIALS_FULL_URI")?,
                    token_file: required("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")?,
                },
            },
            Self::WebIdentity => Credentials::WebIdentity {
                role_arn: required("AWS_ROLE_ARN")?,
                token_file: required("AWS_WEB_IDENTITY_TOKEN_FILE")?,
                session_name: variable("AWS_ROLE_SESSION_NAME")?.unwrap_or_else(|| "tidewrack".into()),
                endpoint: variable("AWS_ENDPOINT_URL_STS")?,
            },
        })
    }
}

/// The region that an Amazon endpoint's name has after `s3`. Requests that are signed for another are refused.
fn region_in(url: &str) -> Option<String> {
    let url = reqwest::Url::parse(url).ok()?;
    let host = url.host_str()?;
    let labels = host.strip_suffix(".cn").unwrap_or(host).strip_suffix(".amazonaws.com")?.split('.');
    let mut after = labels.skip_while(|label| !["s3", "s3-fips"].contains(label)).skip(1);
    after.find(|label| *label != "dualstack").map(String::from)
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_amazon_endpoint_gives_its_region() {
        let region = |host: &str| super::region_in(&format!("https://{host}/bucket"));
        for host in ["s3.eu-west-1", "s3.dualstack.eu-west-1", "bucket.vpce-1a2b.s3.eu-west-1.vpce"] {
            assert_eq!(region(&format!("{host}.amazonaws.com")).as_deref(), Some("eu-west-1"));
        }
        assert_eq!(["s3.amazonaws.com", "s3.example.com"].map(region), [None, None]);
    }
}

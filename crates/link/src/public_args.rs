//! The options that open a gateway to end users and to browsers. `up` passes them on.

use std::num::NonZeroU32;

use anyhow::ensure;
use ipnet::IpNet;
use url::{Host, Url};

#[derive(Clone, Debug, clap::Args)]
pub struct PublicArgs {
    /// Take the JWTs of this OpenID Connect issuer as end users' tokens. A request without a token is then anonymous
    #[arg(long, value_name = "URL", requires = "oidc_audience", value_parser = parse_issuer)]
    pub oidc_issuer: Option<String>,
    /// The `aud` that those tokens must have
    #[arg(long, value_name = "TEXT", requires = "oidc_issuer")]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub oidc_audience: Option<String>,
    /// The claim that lists a user's roles, such as realm_access.roles [default: roles]
    #[arg(long, value_name = "CLAIM", requires = "oidc_issuer")]
    pub oidc_roles_claim: Option<String>,
    /// The calls and reads a second that each user may send to a gateway. An address without a token may send 20 times as many
    #[arg(long, value_name = "N", default_value = "200")]
    pub user_rate: NonZeroU32,
    /// The watches that each user may have at a gateway. An address without a token may have 20 times as many
    #[arg(long, value_name = "N", default_value_t = 500)]
    pub user_watches: u32,
    /// The networks of the proxies and CDNs whose X-Forwarded-For names the client, such as 10.0.0.0/8
    #[arg(long, value_name = "CIDR,...", value_delimiter = ',', requires = "oidc_issuer")]
    pub trusted_proxies: Vec<IpNet>,
    /// The sites whose pages may call a gateway from a browser, such as https://tickets.example.com
    #[arg(long, env = "EPOCHWRIGHT_ALLOW_ORIGINS", value_name = "ORIGIN,...")]
    #[arg(value_delimiter = ',', value_parser = parse_origin)]
    pub allow_origins: Vec<String>,
}

impl PublicArgs {
    /// The same options, for a gateway's command line.
    pub fn words(&self) -> Vec<String> {
        let mut options =
            Vec::from_iter(self.allow_origins.iter().map(|it| ("allow-origins", it.clone())));
        if let Some((issuer, audience)) = self.oidc_issuer.clone().zip(self.oidc_audience.clone()) {
            options.extend([("oidc-issuer", issuer), ("oidc-audience", audience)]);
            options.extend(self.oidc_roles_claim.clone().map(|it| ("oidc-roles-claim", it)));
            options.push(("user-rate", self.user_rate.to_string()));
            options.push(("user-watches", self.user_watches.to_string()));
            options
                .extend(self.trusted_proxies.iter().map(|it| ("trusted-proxies", it.to_string())));
        }
        options.into_iter().map(|(name, value)| format!("--{name}={value}")).collect()
    }
}

pub fn is_on_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    }
}

/// The text is kept as it is, since tokens must name exactly that.
fn parse_issuer(text: &str) -> anyhow::Result<String> {
    let url = Url::parse(text)?;
    ensure!(
        url.scheme() == "https" || url.scheme() == "http" && is_on_loopback(&url),
        "an issuer needs https://, unless it is on loopback"
    );
    ensure!(
        url.query().or(url.fragment()).or(url.password()).is_none() && url.username().is_empty(),
        "write the issuer as its tokens' `iss` does, without a query, a fragment or a password"
    );
    Ok(text.into())
}

/// Parses an origin as browsers write it, which is the only form that would ever match.
fn parse_origin(text: &str) -> anyhow::Result<String> {
    let host = text.strip_prefix("https://").or(text.strip_prefix("http://"));
    let is_plain = |byte: u8| byte.is_ascii_graphic() && !b"/*".contains(&byte);
    ensure!(
        host.is_some_and(|host| !host.is_empty() && host.bytes().all(is_plain)),
        "write one origin without a path, such as https://staff.example.com"
    );
    Ok(text.to_ascii_lowercase())
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        public: PublicArgs,
    }

    fn parse(words: &str) -> Option<PublicArgs> {
        Command::try_parse_from(format!("up {words}").split(' ')).ok().map(|it| it.public)
    }

    #[test]
    fn an_issuer_needs_an_audience_and_a_protected_way_to_its_keys() {
        let with_audience = |url| parse(&format!("--oidc-audience=a --oidc-issuer={url}"));
        for url in
            ["https://a.example/x/", "http://127.0.0.1:9", "http://localhost", "http://[::1]"]
        {
            assert_eq!(with_audience(url).unwrap().oidc_issuer.unwrap(), url);
        }
        for url in
            ["http://a.example", "http://localhost.a.example", "http://localhost@a.example", "a"]
        {
            assert!(with_audience(url).is_none(), "{url}");
        }
        let issuer = "--oidc-issuer=https://a.example";
        for words in [issuer, "--oidc-audience=a", &format!("{issuer} --oidc-audience=")] {
            assert!(parse(words).is_none(), "{words}");
        }
    }

    #[test]
    fn a_gateway_gets_every_option_of_up() {
        let given = parse(
            "--oidc-issuer=https://a.example --oidc-audience=-a --oidc-roles-claim=groups --user-rate=3 \
             --user-watches=4 --trusted-proxies=10.0.0.0/8,fd00::/8 --allow-origins=https://b,https://c",
        );
        let passed = parse(&given.as_ref().unwrap().words().join(" "));
        assert_eq!(format!("{passed:?}"), format!("{given:?}"));
    }
}

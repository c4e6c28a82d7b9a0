//! Applies librdkafka's `ssl.*` settings to a connection of our own.

use std::fs;
use std::net::TcpStream;
use std::path::Path;

use anyhow::{Context, bail};
use openssl::pkcs12::Pkcs12;
use openssl::pkey::PKey;
use openssl::ssl::{SslConnector, SslConnectorBuilder, SslFiletype, SslMethod, SslStream};
use openssl::x509::X509;
use openssl::x509::store::{X509Lookup, X509StoreBuilder};
use openssl::x509::verify::X509VerifyFlags;
use rdkafka::ClientConfig;

const CHECK_NAME: &str = "ssl.endpoint.identification.algorithm";

pub(super) fn connector(config: &ClientConfig) -> anyhow::Result<SslConnector> {
    let mut tls = SslConnector::builder(SslMethod::tls_client())?;
    trust(&mut tls, config)?;
    identify(&mut tls, config)?;
    let is_applied = |name: &str| {
        let kinds = ["ssl.ca.", "ssl.crl.", "ssl.certificate.", "ssl.key.", "ssl.keystore."];
        !name.starts_with("ssl.")
            || name == CHECK_NAME
            || kinds.iter().any(|it| name.starts_with(it))
    };
    for (name, value) in config.config_map() {
        match name {
            "ssl.cipher.suites" => tls.set_cipher_list(value)?,
            "ssl.curves.list" => tls.set_groups_list(value)?,
            "ssl.sigalgs.list" => tls.set_sigalgs_list(value)?,
            _ if is_applied(name) => {}
            _ => bail!("the setting {name} is not supported for this"),
        }
    }
    Ok(tls.build())
}

pub(super) fn connect(
    tls: &SslConnector,
    config: &ClientConfig,
    host: &str,
    socket: TcpStream,
) -> anyhow::Result<SslStream<TcpStream>> {
    let checks_name = !config.get(CHECK_NAME).is_some_and(|it| it.eq_ignore_ascii_case("none"));
    Ok(tls.configure()?.verify_hostname(checks_name).connect(host, socket)?)
}

/// Sets the authorities: those that are named, or else the system's.
fn trust(tls: &mut SslConnectorBuilder, config: &ClientConfig) -> anyhow::Result<()> {
    let mut store = X509StoreBuilder::new()?;
    if let Some(file) = config.get("ssl.crl.location") {
        store.add_lookup(X509Lookup::file())?.load_crl_file(file, SslFiletype::PEM)?;
        store.set_flags(X509VerifyFlags::CRL_CHECK)?;
    }
    let inline = config.get("ssl.ca.pem");
    for authority in
        inline.map(|it| X509::stack_from_pem(it.as_bytes())).transpose()?.unwrap_or_default()
    {
        store.add_cert(authority)?;
    }
    tls.set_cert_store(store.build());
    let places = match config.get("ssl.ca.location") {
        None if inline.is_some() => Vec::new(),
        None | Some("probe") => {
            let system = openssl_probe::probe();
            system.cert_file.into_iter().chain(system.cert_dir).collect()
        }
        Some(place) => vec![Path::new(place).to_owned()],
    };
    for place in places {
        let (file, folder) =
            if place.is_dir() { (None, Some(&*place)) } else { (Some(&*place), None) };
        tls.load_verify_locations(file, folder)?;
    }
    Ok(())
}

/// Sets the client's certificate and key, if it has them.
fn identify(tls: &mut SslConnectorBuilder, config: &ClientConfig) -> anyhow::Result<()> {
    let read = |kind: &str| match config.get(&format!("ssl.{kind}.location")) {
        Some(file) => fs::read(file).map(Some).with_context(|| format!("cannot read {file}")),
        None => Ok(config.get(&format!("ssl.{kind}.pem")).map(Vec::from)),
    };
    let password = |kind: &str| config.get(&format!("ssl.{kind}.password")).unwrap_or_default();
    let (key, chain) = match (read("keystore")?, read("key")?, read("certificate")?) {
        (Some(keystore), ..) => {
            let keystore = Pkcs12::from_der(&keystore)?.parse2(password("keystore"))?;
            let chain = keystore.cert.into_iter().chain(keystore.ca.into_iter().flatten());
            (keystore.pkey.context("the keystore has no key")?, chain.collect())
        }
        (None, Some(key), Some(chain)) => (
            PKey::private_key_from_pem_passphrase(&key, password("key").as_bytes())?,
            X509::stack_from_pem(&chain)?,
        ),
        _ => return Ok(()),
    };
    let mut chain = chain.into_iter();
    tls.set_certificate(&*chain.next().context("the key has no certificate")?)?;
    chain.try_for_each(|issuer| tls.add_extra_chain_cert(issuer))?;
    Ok(tls.set_private_key(&key)?)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use epochwright_link::IssueArgs;
    use openssl::ssl::{SslAcceptor, SslVerifyMode};
    use openssl::symm::Cipher;

    use super::*;

    #[test]
    fn both_sides_are_checked_as_the_settings_say() -> anyhow::Result<()> {
        let dir = tempfile::tempdir()?;
        let [ours, theirs] = ["ours", "theirs"].map(|name| {
            let (dir, hosts) = (dir.path().join(name), vec!["broker".into()]);
            IssueArgs { dir, hosts, days: 2, renew: false }.issue().unwrap().authority()
        });
        let pem = fs::read_to_string(ours.with_file_name("gateway.pem"))?;
        let certificate = X509::from_pem(pem.as_bytes())?;
        let key = PKey::private_key_from_pem(&fs::read(ours.with_file_name("gateway.key"))?)?;
        let mut server = SslAcceptor::mozilla_intermediate_v5(SslMethod::tls_server())?;
        server.set_certificate(&certificate).and_then(|()| server.set_private_key(&key))?;
        let needs_certificate = SslVerifyMode::PEER | SslVerifyMode::FAIL_IF_NO_PEER_CERT;
        server.set_verify_callback(needs_certificate, |_, _| true);
        let (server, listener) = (server.build(), TcpListener::bind("127.0.0.1:0")?);
        let address = listener.local_addr()?;
        std::thread::spawn(move || {
            for mut client in listener.incoming().flatten().flat_map(|it| server.accept(it)) {
                let _ = client.write_all(b"!");
            }
        });
        let greet = |host, settings: &[(&str, &str)]| -> anyhow::Result<()> {
            let mut config = ClientConfig::new();
            settings.iter().for_each(|&(name, value)| _ = config.set(name, value));
            let (tls, socket) = (connector(&config)?, TcpStream::connect(address)?);
            Ok(connect(&tls, &config, host, socket)?.read_exact(&mut [0])?)
        };

        let locked = key.private_key_to_pem_pkcs8_passphrase(Cipher::aes_256_cbc(), b"hush")?;
        let (locked, keystore) = (String::from_utf8(locked)?, dir.path().join("keystore"));
        fs::write(
            &keystore,
            Pkcs12::builder().pkey(&key).cert(&certificate).build2("hush")?.to_der()?,
        )?;
        let [ours, theirs] = [&ours, &theirs].map(|it| ("ssl.ca.location", it.to_str().unwrap()));
        let (store, word) = (
            ("ssl.keystore.location", keystore.to_str().unwrap()),
            ("ssl.keystore.password", "hush"),
        );
        greet("broker", &[ours, store, word])?;
        let (pem, locked) = (("ssl.certificate.pem", &*pem), ("ssl.key.pem", &*locked));
        greet("broker", &[ours, pem, locked, ("ssl.key.password", "hush")])?;
        greet("another", &[ours, store, word, (CHECK_NAME, "none")])?;
        greet("another", &[ours, store, word]).unwrap_err();
        greet("broker", &[theirs, store, word]).unwrap_err();
        greet("broker", &[store, word]).unwrap_err();
        greet("broker", &[ours]).unwrap_err();
        Ok(())
    }
}

//! A cluster's keys, and the TLS by which its parts know one another.
//!
//! Whoever holds the keys is trusted with everything, and nobody else with anything. Each cluster
//! has an authority of its own, whose private key signs two certificates and is then forgotten.
//! The files have the names that qemu's `tls-creds-x509` expects, with `tls-hostname=shoal`.

use std::error::Error;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer};
use rcgen::{KeyPair, KeyUsagePurpose};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Side, Stream};

/// The name in every certificate. Addresses change; it is the authority that says who belongs.
const NAME: &str = "shoal";
const AUTHORITY: &str = "ca-cert.pem";

/// Cheap to clone.
#[derive(Clone)]
pub struct Keys {
    client: TlsConnector,
    server: TlsAcceptor,
}

impl Keys {
    /// Makes new keys in `dir`, durably and readable by their owner alone. Never replaces any.
    pub fn generate(dir: &Path) -> io::Result<Self> {
        let write_all = || {
            if dir.join(AUTHORITY).exists() {
                return Err(io::Error::new(io::ErrorKind::AlreadyExists, "it has keys already"));
            }
            DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
            for (name, pem) in issue().map_err(io::Error::other)? {
                // Left by an attempt that was cut short, or else absent.
                let _ = fs::remove_file(dir.join(&name));
                let mut file =
                    OpenOptions::new().write(true).create_new(true).mode(0o600).open(dir.join(name))?;
                file.write_all(pem.as_bytes())?;
                file.sync_all()?;
            }
            fs::File::open(dir)?.sync_all()
        };
        write_all()
            .map_err(|e| io::Error::new(e.kind(), format!("can't make keys in {}: {e}", dir.display())))?;
        Self::load(dir)
    }

    pub fn load(dir: &Path) -> io::Result<Self> {
        Self::read(dir).map_err(|error| {
            let kind = error.downcast_ref().map_or(io::ErrorKind::InvalidData, io::Error::kind);
            io::Error::new(kind, format!("can't load the cluster's keys from {}: {error}", dir.display()))
        })
    }

    fn read(dir: &Path) -> Result<Self, Box<dyn Error>> {
        let certificate = |name: &str| -> Result<_, Box<dyn Error>> {
            Ok(CertificateDer::from_pem_slice(&fs::read(dir.join(name))?)?)
        };
        let key = |name: &str| -> Result<_, Box<dyn Error>> {
            if fs::metadata(dir.join(name))?.mode() & 0o077 != 0 {
                return Err(format!("others have access to {name}; `chmod 600` it").into());
            }
            Ok(PrivateKeyDer::from_pem_slice(&fs::read(dir.join(name))?)?)
        };
        let mut roots = RootCertStore::empty();
        roots.add(certificate(AUTHORITY)?)?;
        let roots = Arc::new(roots);
        // Every byte of the disk passes through the cipher, and this one is the cheapest.
        let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(PlausibleTime))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate("client-cert.pem")?], key("client-key.pem")?)?;
        client.resumption = Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(PlausibleTime))
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate("server-cert.pem")?], key("server-key.pem")?)?;
        server.send_tls13_tickets = 0;
        Ok(Self { client: Arc::new(client).into(), server: Arc::new(server).into() })
    }

    pub(crate) async fn secure(&self, stream: Stream, side: Side) -> io::Result<Stream> {
        let name = ServerName::try_from(NAME).expect("it is a valid host name");
        let secured = match side {
            Side::Client => self.client.connect(name, stream).await.map(|tls| Box::new(tls) as Stream),
            Side::Server => self.server.accept(stream).await.map(|tls| Box::new(tls) as Stream),
        };
        secured.map_err(|error| {
            match error.get_ref().and_then(|inner| inner.downcast_ref::<rustls::Error>()) {
                Some(why) => io::Error::new(
                    io::ErrorKind::PermissionDenied,
                    format!("the other end doesn't have this cluster's keys ({why})"),
                ),
                None => error,
            }
        })
    }
}

/// Keeps a wrong clock from locking anybody out. Our certificates are good from 1975 to 4096, and a machine with a
/// flat battery starts in 1970.
#[derive(Debug)]
struct PlausibleTime;

impl TimeProvider for PlausibleTime {
    /// The machine's own time, if that is plausible, for the sake of certificates that somebody else has made.
    fn current_time(&self) -> Option<UnixTime> {
        const YEAR_2026: Duration = Duration::from_secs(1_767_225_600);
        const YEAR_4000: Duration = Duration::from_secs(64_060_588_800);
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        Some(UnixTime::since_unix_epoch(now.clamp(YEAR_2026, YEAR_4000)))
    }
}

/// The files' names and contents. The authority's comes last: it marks the set as whole.
fn issue() -> Result<Vec<(String, String)>, rcgen::Error> {
    // As strong as the cipher. The library's default curve takes several times as long at each handshake.
    let new_key = || KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256);
    let named = |common_name: &str| {
        let mut params = CertificateParams::new([NAME.to_owned()])?;
        params.distinguished_name.push(DnType::CommonName, common_name);
        Ok::<_, rcgen::Error>(params)
    };
    let (mut authority, authority_key) = (named("Shoal cluster")?, new_key()?);
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let root = authority.self_signed(&authority_key)?;
    let issuer = Issuer::new(authority, authority_key);

    let mut files = Vec::new();
    let sides =
        [("server", ExtendedKeyUsagePurpose::ServerAuth), ("client", ExtendedKeyUsagePurpose::ClientAuth)];
    for (side, purpose) in sides {
        let (mut params, key) = (named(side)?, new_key()?);
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature, KeyUsagePurpose::KeyEncipherment];
        params.extended_key_usages = vec![purpose];
        files.push((format!("{side}-cert.pem"), params.signed_by(&key, &issuer)?.pem()));
        files.push((format!("{side}-key.pem"), key.serialize_pem()));
    }
    files.push((AUTHORITY.to_owned(), root.pem()));
    Ok(files)
}

//! A cluster's keys, and the TLS by which its parts know one another.
//!
//! Whoever holds the keys is trusted with everything, and nobody else with anything. Each cluster
//! has an authority of its own, whose private key signs two certificates and is then forgotten.
//! Those two are the *cluster's key*. Its client half is a second authority, which signs a *machine's key*. So every
//! copy of the cluster's key trusts all machines' with no change to its files, and a machine's can sign nothing.
//! The files have the names that qemu's `tls-creds-x509` expects, with `tls-hostname=shoal`.

use std::error::Error;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
};
use rcgen::{KeyPair, KeyUsagePurpose, PublicKeyData};
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig};
use shoal_format::machine_keys::KeyId;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Side, Stream};

/// The name in every certificate. Addresses change; it is the authority that says who belongs.
const NAME: &str = "shoal";
/// A further one, in those of a machine's key.
const MACHINE: &str = "machine.shoal";
const AUTHORITY: &str = "ca-cert.pem";

/// Cheap to clone.
#[derive(Clone)]
pub struct Keys {
    client: TlsConnector,
    server: TlsAcceptor,
    /// `None` for the cluster's.
    pub(crate) id: Option<KeyId>,
}

impl Keys {
    /// Makes new keys in `dir`, durably and readable by their owner alone. Never replaces any.
    pub fn generate(dir: &Path) -> io::Result<Self> {
        prepare(dir)?;
        save(dir, &cluster_files().map_err(io::Error::other)?)?;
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
        for root in CertificateDer::pem_slice_iter(&fs::read(dir.join(AUTHORITY))?) {
            roots.add(root?)?;
        }
        if roots.is_empty() {
            return Err(format!("{AUTHORITY} has no certificate").into());
        }
        let id = machine_key(&certificate("client-cert.pem")?);
        // A key that somebody else has made may be of a kind that we can't sign with.
        if id.is_none()
            && let Ok((root, _)) = issuer_of_machines(dir)
        {
            roots.add(root.into())?;
        }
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
        Ok(Self { client: Arc::new(client).into(), server: Arc::new(server).into(), id })
    }

    pub(crate) async fn secure(&self, stream: Stream, side: Side) -> io::Result<(Stream, Option<KeyId>)> {
        let name = ServerName::try_from(NAME).expect("it is a valid host name");
        let key = |tls: &CommonState| machine_key(tls.peer_certificates()?.first()?);
        let secured = match side {
            Side::Client => self
                .client
                .connect(name, stream)
                .await
                .map(|tls| (key(tls.get_ref().1), Box::new(tls) as Stream)),
            Side::Server => {
                self.server.accept(stream).await.map(|tls| (key(tls.get_ref().1), Box::new(tls) as Stream))
            }
        };
        secured.map(|(key, stream)| (stream, key)).map_err(|error| {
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

/// `None` for the cluster's.
fn machine_key(certificate: &CertificateDer) -> Option<KeyId> {
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    verify_server_name(&parsed, &ServerName::try_from(MACHINE).ok()?).ok()?;
    Some(KeyId::of(&parsed.subject_public_key_info()))
}

/// A machine's key that has no files yet.
pub struct NewKey {
    pub id: KeyId,
    dir: PathBuf,
    is_dir_new: bool,
    files: Files,
}

impl NewKey {
    /// Signs one with the cluster's key, which is in `cluster`, and makes the directory `dir` for it.
    pub fn issue(cluster: &Path, name: &str, dir: &Path) -> io::Result<Self> {
        if Keys::load(cluster)?.id.is_some() {
            let why = format!("{} has a machine's key; only the cluster's can issue keys", cluster.display());
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
        let sign = || -> Result<_, Box<dyn Error>> {
            let (root, issuer) = issuer_of_machines(cluster)?;
            // One pair for both sides, so that the machine has one id.
            let (key, mut files) = (new_pair()?, Files::new());
            for side in [Side::Server, Side::Client] {
                files.extend(side_files(side, named(&[NAME, MACHINE], name)?, &key, &issuer)?);
            }
            files.push((AUTHORITY.into(), fs::read_to_string(cluster.join(AUTHORITY))? + "\n" + &root.pem()));
            Ok((KeyId::of(&key.subject_public_key_info()), files))
        };
        let (id, files) = sign().map_err(|why| io::Error::other(format!("can't sign a key: {why}")))?;
        let is_dir_new = !dir.exists();
        prepare(dir).map(|()| Self { id, dir: dir.into(), is_dir_new, files })
    }

    pub fn save(self) -> io::Result<()> {
        save(&self.dir, &self.files)
    }
}

impl Drop for NewKey {
    /// It removes the directory only if nothing was saved there.
    fn drop(&mut self) {
        if self.is_dir_new {
            let _ = fs::remove_dir(&self.dir);
        }
    }
}

/// Names and contents. The authority's comes last: it marks the set as whole.
type Files = Vec<(String, String)>;

fn prepare(dir: &Path) -> io::Result<()> {
    if dir.join(AUTHORITY).exists() {
        return Err(cant_make(dir, &io::Error::new(io::ErrorKind::AlreadyExists, "it has keys already")));
    }
    DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(|error| cant_make(dir, &error))
}

fn save(dir: &Path, files: &Files) -> io::Result<()> {
    let write_all = || {
        for (name, pem) in files {
            // Left by an attempt that was cut short, or else absent.
            let _ = fs::remove_file(dir.join(name));
            let mut file =
                OpenOptions::new().write(true).create_new(true).mode(0o600).open(dir.join(name))?;
            file.write_all(pem.as_bytes())?;
            file.sync_all()?;
        }
        fs::File::open(dir)?.sync_all()
    };
    write_all().map_err(|error| cant_make(dir, &error))
}

fn cant_make(dir: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("can't make keys in {}: {error}", dir.display()))
}

fn cluster_files() -> Result<Files, rcgen::Error> {
    let (root, issuer) = authority("Shoal cluster", new_pair()?)?;
    let mut files = Files::new();
    for (side, name) in [(Side::Server, "server"), (Side::Client, "client")] {
        files.extend(side_files(side, named(&[NAME], name)?, &new_pair()?, &issuer)?);
    }
    files.push((AUTHORITY.to_owned(), root.pem()));
    Ok(files)
}

/// As strong as the cipher. The library's default curve takes several times as long at each handshake.
fn new_pair() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn named(hosts: &[&str], common_name: &str) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(Vec::from_iter(hosts.iter().map(ToString::to_string)))?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    Ok(params)
}

type Authority = (Certificate, Issuer<'static, KeyPair>);

fn authority(name: &str, key: KeyPair) -> Result<Authority, rcgen::Error> {
    let mut params = named(&[NAME], name)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok((params.self_signed(&key)?, Issuer::new(params, key)))
}

/// `dir` has the cluster's key.
fn issuer_of_machines(dir: &Path) -> Result<Authority, Box<dyn Error>> {
    let key = KeyPair::from_pem(&fs::read_to_string(dir.join("client-key.pem"))?)?;
    Ok(authority("Shoal machines", key)?)
}

fn side_files(
    side: Side,
    mut params: CertificateParams,
    key: &KeyPair,
    issuer: &Issuer<KeyPair>,
) -> Result<Files, rcgen::Error> {
    let (side, purpose) = match side {
        Side::Server => ("server", ExtendedKeyUsagePurpose::ServerAuth),
        Side::Client => ("client", ExtendedKeyUsagePurpose::ClientAuth),
    };
    params.is_ca = IsCa::ExplicitNoCa;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature, KeyUsagePurpose::KeyEncipherment];
    params.extended_key_usages = vec![purpose];
    let certificate = params.signed_by(key, issuer)?.pem();
    Ok(vec![(format!("{side}-cert.pem"), certificate), (format!("{side}-key.pem"), key.serialize_pem())])
}

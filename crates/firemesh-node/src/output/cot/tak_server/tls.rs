//! The TLS settings for a TAK Server, and its failures in an administrator's terms.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use firemesh_interop::time::format_time;
use firemesh_types::UnixMs;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_cert_signed_by_trust_anchor};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, ClientConnection, DigitallySignedStruct,
    Error, RootCertStore, SignatureScheme,
};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;

use super::TakServerConfig;
use super::certificates::CertificateFile;

/// Reads the files anew, so that a renewed certificate needs no restart.
pub(super) fn create_connection(
    config: &TakServerConfig,
    now_ms: UnixMs,
) -> anyhow::Result<ClientConnection> {
    #[allow(deprecated, reason = "TAK servers offer no post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut client = CertificateFile::read(&config.certificate_file, &config.password)?;
    if let Some(path) = &config.key_file {
        client.keys = CertificateFile::read(path, &config.password)?.keys;
    }
    let identity = build_identity(client, &provider, now_ms)
        .with_context(|| config.certificate_file.display().to_string())?;
    let authorities = match &config.trust_file {
        Some(path) => {
            let password = config.trust_password.as_ref().unwrap_or(&config.password);
            CertificateFile::read(path, password)?.certificates
        }
        None => identity.cert[1..].to_vec(),
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    ensure!(
        !roots.is_empty(),
        "found no certificate authority; set trust_file to the server's trust store"
    );
    let roots = Arc::new(roots);
    let verifier = ServerVerifier {
        standard: WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()?,
        provider: Arc::clone(&provider),
        roots,
        now_ms,
    };
    let mut tls = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(identity)));
    tls.resumption = rustls::client::Resumption::disabled();
    let mut connection = ClientConnection::new(Arc::new(tls), config.parse_server_name()?)?;
    // The writer empties the buffer after each batch.
    connection.set_buffer_limit(None);
    Ok(connection)
}

/// Puts the key's certificate first, because a file may list its authorities before it.
fn build_identity(
    mut file: CertificateFile,
    provider: &CryptoProvider,
    now_ms: UnixMs,
) -> anyhow::Result<CertifiedKey> {
    let key = file.keys.pop().context(
        "found no private key; expected the client's .p12 file and not the trust store, or key_file",
    )?;
    let key = (provider.key_provider.load_private_key(key))
        .context("expected an RSA key of 2048 to 4096 bits, or a P-256, P-384 or Ed25519 key")?;
    let public_key = key.public_key().context("the key has no public part")?;
    let (index, certificate) = (file.certificates.iter().enumerate())
        .filter_map(|(index, der)| Some((index, parse_x509_certificate(der).ok()?.1)))
        .find(|(_, certificate)| certificate.public_key().raw == public_key.as_ref())
        .context("no certificate matches the private key")?;
    check_validity(&certificate, "client", now_ms).map_err(anyhow::Error::msg)?;
    file.certificates[..=index].rotate_right(1);
    Ok(CertifiedKey::new(file.certificates, key))
}

fn check_validity(
    certificate: &X509Certificate,
    owner: &str,
    now_ms: UnixMs,
) -> Result<(), String> {
    let validity = certificate.validity();
    let [start_ms, end_ms] =
        [validity.not_before, validity.not_after].map(|time| time.timestamp() * 1000);
    let problem = if now_ms > end_ms {
        format!("expired at {}", format_time(end_ms))
    } else if now_ms < start_ms {
        format!("is not valid before {}", format_time(start_ms))
    } else {
        return Ok(());
    };
    Err(format!("the {owner} certificate {problem}"))
}

/// Differs from the standard verifier in two ways. It judges by the node's time, since a device
/// without a clock battery may know only GNSS time. And it takes the common name of a certificate
/// without alternative names (RFC 2818), as older TAK servers have.
#[derive(Debug)]
struct ServerVerifier {
    standard: Arc<WebPkiServerVerifier>,
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    now_ms: UnixMs,
}

impl ServerCertVerifier for ServerVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (_, certificate) =
            parse_x509_certificate(end_entity).map_err(|_| CertificateError::BadEncoding)?;
        check_validity(&certificate, "server", self.now_ms).map_err(Error::General)?;
        let parsed = end_entity.try_into()?;
        verify_server_cert_signed_by_trust_anchor(
            &parsed,
            &self.roots,
            intermediates,
            UnixTime::since_unix_epoch(Duration::from_millis(self.now_ms.max(0) as u64)),
            self.provider.signature_verification_algorithms.all,
        )?;
        let expected_name = server_name.to_str();
        let (is_match, names) = match certificate.subject_alternative_name() {
            Ok(None) => {
                let names = certificate.subject().iter_common_name();
                let names = Vec::from_iter(names.filter_map(|name| name.as_str().ok()));
                let is_match = (names.iter()).any(|name| name.eq_ignore_ascii_case(&expected_name));
                (is_match, Vec::from_iter(names.into_iter().map(Into::into)))
            }
            extension => {
                let names = (extension.into_iter().flatten())
                    .flat_map(|extension| &extension.value.general_names);
                let is_match = rustls::client::verify_server_name(&parsed, server_name).is_ok();
                (is_match, Vec::from_iter(names.filter_map(format_name)))
            }
        };
        if !is_match {
            return Err(Error::General(format!(
                "the server certificate is for {names:?} and not for {expected_name:?}; \
                 if this is the right server, set server_name to one of those"
            )));
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.standard).verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.standard).verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.standard.supported_verify_schemes()
    }
}

fn format_name(name: &GeneralName) -> Option<String> {
    match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => (<[u8; 4]>::try_from(bytes).map(std::net::IpAddr::from))
            .or(<[u8; 16]>::try_from(bytes).map(Into::into))
            .map(|address| address.to_string())
            .ok(),
        _ => None,
    }
}

pub(super) fn describe_error(error: &Error) -> String {
    use AlertDescription::{
        AccessDenied, BadCertificate, CertificateExpired, CertificateRequired, CertificateRevoked,
        CertificateUnknown, DecryptError, UnknownCA, UnsupportedCertificate,
    };
    match error {
        Error::General(text) => text.clone(),
        Error::InvalidCertificate(
            CertificateError::UnknownIssuer | CertificateError::BadSignature,
        ) => "no authority in the trust store has issued the server certificate".into(),
        Error::AlertReceived(
            alert @ (AccessDenied
            | BadCertificate
            | CertificateExpired
            | CertificateRequired
            | CertificateRevoked
            | CertificateUnknown
            | DecryptError
            | UnknownCA
            | UnsupportedCertificate),
        ) => format!("the server refused the client certificate ({alert:?})"),
        Error::InvalidMessage(_) => {
            format!("{error}; expected the server's TLS streaming port, usually 8089")
        }
        _ => format!("TLS failed: {error}"),
    }
}

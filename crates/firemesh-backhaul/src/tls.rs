//! The settings of QUIC and its TLS.
//!
//! TLS only encrypts here: a hub's key is random, and a client accepts any. The protocol then
//! authenticates both ends with signatures over keying material that TLS exports (RFC 9266).

use std::sync::Arc;
use std::time::Duration;

use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{ClientConfig, ServerConfig, TransportConfig};
use ring::rand::SystemRandom;
use ring::signature::Ed25519KeyPair;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::ring::sign::any_eddsa_type;
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::{DigitallySignedStruct, SignatureScheme};

use crate::fixed_window::FixedWindow;

/// It changes with the format of the protocol's messages.
const APPLICATION_PROTOCOL: &[u8] = b"firemesh/3";
/// The protocol sends several messages a second. After a longer outage a new connection is faster
/// than the backoff of the old one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// One for each bundle that is on its way.
pub const MAX_STREAM_COUNT: u32 = 1024;
const RECEIVE_WINDOW_BYTES: u32 = 1 << 20;

pub fn create_server_config() -> anyhow::Result<ServerConfig> {
    let document = Ed25519KeyPair::generate_pkcs8(&SystemRandom::new())
        .map_err(|_| anyhow::anyhow!("cannot read the system's random number generator"))?;
    let key = any_eddsa_type(&document.as_ref().into())?;
    let public_key = key.public_key().expect("an Ed25519 key has a public key");
    let certified = CertifiedKey::new(vec![public_key.to_vec().into()], key);
    let resolver = AlwaysResolvesServerRawPublicKeys::new(Arc::new(certified));
    let mut tls = rustls::ServerConfig::builder_with_provider(create_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(resolver));
    tls.alpn_protocols = vec![APPLICATION_PROTOCOL.to_vec()];
    tls.send_tls13_tickets = 0;
    let mut config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
    config.transport_config(create_transport_config()?);
    config
        .max_incoming(1024)
        .incoming_buffer_size_total(4 << 20);
    Ok(config)
}

pub fn create_client_config() -> anyhow::Result<ClientConfig> {
    let mut tls = rustls::ClientConfig::builder_with_provider(create_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyRawKey))
        .with_no_client_auth();
    tls.alpn_protocols = vec![APPLICATION_PROTOCOL.to_vec()];
    tls.enable_sni = false;
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
    config.transport_config(create_transport_config()?);
    Ok(config)
}

#[expect(
    deprecated,
    reason = "it has no post-quantum key exchange, and neither have the hop keys"
)]
fn create_provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

fn create_transport_config() -> anyhow::Result<Arc<TransportConfig>> {
    let mut config = TransportConfig::default();
    config
        .max_idle_timeout(Some(IDLE_TIMEOUT.try_into()?))
        .max_concurrent_bidi_streams(0_u32.into())
        .max_concurrent_uni_streams(MAX_STREAM_COUNT.into())
        .receive_window(RECEIVE_WINDOW_BYTES.into())
        .datagram_receive_buffer_size(None)
        // Streams of one priority then leave whole and in order.
        .send_fairness(false)
        .congestion_controller_factory(Arc::new(FixedWindow));
    Ok(Arc::new(config))
}

/// Accepts any Ed25519 key that signs the handshake.
#[derive(Debug)]
struct AnyRawKey;

impl ServerCertVerifier for AnyRawKey {
    fn verify_server_cert(
        &self,
        _key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _key: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = create_provider().signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

//! Certificates and keys in the files that TAK administrators hand out.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use p12_keystore::Pkcs12Archive;
use p12_keystore::error::Error as Pkcs12Error;
use pkcs8::EncryptedPrivateKeyInfoRef;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_parser::parse_x509_certificate;
use x509_parser::pem::Pem;

/// A trust store with every public authority has 250 KiB.
const MAX_FILE_BYTES: usize = 1 << 20;
const PEM_START: &str = "-----BEGIN ";
const JAVA_KEYSTORE_MAGIC: &[u8] = b"\xfe\xed\xfe\xed";
const ZIP_MAGIC: &[u8] = b"PK\x03\x04";
const WRONG_PASSWORD: &str = "the password is wrong, or the file is damaged";

#[derive(Debug, Default)]
pub struct CertificateFile {
    pub certificates: Vec<CertificateDer<'static>>,
    pub keys: Vec<PrivateKeyDer<'static>>,
}

impl CertificateFile {
    pub(super) fn read(path: &Path, password: &str) -> anyhow::Result<Self> {
        let read_file = || {
            let mut bytes = Vec::new();
            (File::open(path)?.take(MAX_FILE_BYTES as u64 + 1)).read_to_end(&mut bytes)?;
            Self::decode(&bytes, password)
        };
        read_file().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Takes PKCS#12, PEM or one DER certificate, whatever the file's name says.
    pub fn decode(bytes: &[u8], password: &str) -> anyhow::Result<Self> {
        ensure!(
            bytes.len() <= MAX_FILE_BYTES,
            "the file exceeds {MAX_FILE_BYTES} bytes"
        );
        ensure!(
            !bytes.starts_with(ZIP_MAGIC),
            "it is a data package; unzip it, and name the .p12 files in it"
        );
        ensure!(
            !bytes.starts_with(JAVA_KEYSTORE_MAGIC),
            "it is a Java keystore; expected the .p12 file of the same name"
        );
        let mut file = Self::default();
        let text = String::from_utf8_lossy(bytes);
        if let Some(offset) = text.find(PEM_START) {
            file.add_pem(&text[offset..], password)?;
        } else if file.add_certificate(bytes).is_err() {
            file.add_pkcs12(bytes, password)?;
        }
        Ok(file)
    }

    /// Drops what follows the certificate, as the purposes do in a `TRUSTED CERTIFICATE`.
    fn add_certificate(&mut self, der: &[u8]) -> anyhow::Result<()> {
        let (rest, _) = parse_x509_certificate(der).context("a certificate is malformed")?;
        (self.certificates).push(der[..der.len() - rest.len()].to_vec().into());
        Ok(())
    }

    fn add_key(&mut self, der: &[u8]) -> anyhow::Result<()> {
        (self.keys).push(PrivateKeyDer::try_from(der.to_vec()).map_err(|error| anyhow!(error))?);
        Ok(())
    }

    fn add_pkcs12(&mut self, bytes: &[u8], password: &str) -> anyhow::Result<()> {
        let archive = match Pkcs12Archive::from_pkcs12(bytes, password) {
            Err(Pkcs12Error::MacError(_) | Pkcs12Error::UnpadError) => bail!(WRONG_PASSWORD),
            result => result.context("expected PKCS#12 or PEM")?,
        };
        for bag in &archive.certs {
            self.add_certificate(bag.cert.as_der())?;
        }
        (archive.keys.iter()).try_for_each(|bag| self.add_key(bag.key.as_der()))
    }

    fn add_pem(&mut self, text: &str, password: &str) -> anyhow::Result<()> {
        ensure!(
            !text.contains("Proc-Type: 4,ENCRYPTED"),
            "the key has OpenSSL's traditional encryption; convert it with `openssl pkcs8 -topk8`"
        );
        let lines = Vec::from_iter(text.lines().map(str::trim)).join("\n");
        for section in Pem::iter_from_buffer(lines.as_bytes()) {
            let Pem { label, contents } = section.context("the PEM text is malformed")?;
            // The parser keeps only the first word of a label.
            match label.split(' ').next().unwrap_or_default() {
                "CERTIFICATE" | "TRUSTED" => self.add_certificate(&contents)?,
                "ENCRYPTED" => {
                    let key = EncryptedPrivateKeyInfoRef::try_from(contents.as_slice())
                        .map_err(|error| anyhow!("cannot read the encrypted key: {error}"))?;
                    check_derivation_cost(&key)?;
                    let key = key.decrypt(password).map_err(|_| anyhow!(WRONG_PASSWORD))?;
                    self.add_key(key.as_bytes())?;
                }
                "PRIVATE" | "RSA" => self.add_key(&contents)?,
                // `EC PARAMETERS` may precede the key.
                "EC" => drop(self.add_key(&contents)),
                _ => {}
            }
        }
        Ok(())
    }
}

/// The file chooses the cost, and scrypt's memory could stop the node.
fn check_derivation_cost(key: &EncryptedPrivateKeyInfoRef) -> anyhow::Result<()> {
    const MAX_ITERATION_COUNT: u32 = 1_000_000;
    let parameters = (key.encryption_algorithm.pbes2()).and_then(|scheme| scheme.kdf.pbkdf2());
    ensure!(
        parameters.is_some_and(|parameters| parameters.iteration_count <= MAX_ITERATION_COUNT),
        "expected a key that is encrypted with PBKDF2 and up to {MAX_ITERATION_COUNT} iterations; \
         convert it with `openssl pkcs8 -topk8`"
    );
    Ok(())
}

//! A TAK administrator's certificate, key or trust store.
#![no_main]

use firemesh_node::output::CertificateFile;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // Each certificate that is returned is a certificate file by itself.
    for certificate in
        (CertificateFile::decode(bytes, "atakatak").iter()).flat_map(|file| &file.certificates)
    {
        if !String::from_utf8_lossy(certificate).contains("-----BEGIN ") {
            let file = CertificateFile::decode(certificate, "").unwrap();
            assert_eq!(file.certificates, std::slice::from_ref(certificate));
        }
    }
});

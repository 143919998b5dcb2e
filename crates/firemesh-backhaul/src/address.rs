//! A hub's address in the configuration.

use std::fmt;
use std::net::{Ipv6Addr, SocketAddr};

use serde::Deserialize;

pub const DEFAULT_PORT: u16 = 7602;

/// A host name or IP address, with an optional port.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct HubAddress {
    pub(crate) host: String,
    pub(crate) port: u16,
}

impl TryFrom<String> for HubAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let is_name_character =
            |character: char| character.is_ascii_alphanumeric() || "-._".contains(character);
        let unbracketed = text.trim_start_matches('[').trim_end_matches(']');
        let (host, port) = if let Ok(address) = text.parse::<SocketAddr>() {
            (Some(address.ip().to_string()), Some(address.port()))
        } else if unbracketed.parse::<Ipv6Addr>().is_ok() {
            (Some(unbracketed.to_owned()), Some(DEFAULT_PORT))
        } else {
            let (host, port) = (text.split_once(':'))
                .map_or((&*text, Some(DEFAULT_PORT)), |(host, port)| {
                    (host, port.parse().ok())
                });
            let is_name = !host.is_empty() && host.chars().all(is_name_character);
            (is_name.then(|| host.to_owned()), port)
        };
        match (host, port) {
            (Some(host), Some(port @ 1..)) => Ok(Self { host, port }),
            _ => Err(format!(
                "hub {text:?} must be HOST or HOST:PORT, such as \"hub.example.org:{DEFAULT_PORT}\""
            )),
        }
    }
}

impl fmt::Display for HubAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(formatter, "[{}]:{}", self.host, self.port),
            false => write!(formatter, "{}:{}", self.host, self.port),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_has_a_host_and_an_optional_port() {
        for (text, expected) in [
            ("hub.example.org", Some("hub.example.org:7602")),
            ("hub-1:443", Some("hub-1:443")),
            ("192.0.2.1", Some("192.0.2.1:7602")),
            ("2001:db8::1", Some("[2001:db8::1]:7602")),
            ("[2001:db8::1]", Some("[2001:db8::1]:7602")),
            ("[2001:db8::1]:9", Some("[2001:db8::1]:9")),
            ("", None),
            ("hub:0", None),
            ("hub:70000", None),
            ("https://hub.example.org", None),
            ("hub one", None),
        ] {
            let address = HubAddress::try_from(text.to_owned()).ok();
            assert_eq!(
                address.map(|address| address.to_string()).as_deref(),
                expected,
                "{text}"
            );
        }
    }
}

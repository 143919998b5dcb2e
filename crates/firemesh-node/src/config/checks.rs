//! Mistakes in a configuration that must not keep a unit off the air, so that the node only reports them.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use firemesh_log::Roster;

use crate::config::NodeConfig;

pub fn check_password_mode(path: &Path) -> Option<String> {
    let config: toml::Table = fs::read_to_string(path).ok()?.parse().ok()?;
    let server = config.get("output")?.get("cot")?.get("tak_server")?;
    let has_password = server
        .get("password")
        .or(server.get("trust_password"))
        .is_some();
    let mode = fs::metadata(path).ok()?.permissions().mode() & 0o777;
    (has_password && mode & 0o004 != 0).then(|| {
        let path = path.display();
        format!("{path} has a password and mode {mode:o}, so every local user can read it; run `chmod o-r {path}`")
    })
}

/// The net's units may also be enrolled later.
pub(crate) fn check_second_net(config: &NodeConfig, roster: &Roster) -> Option<String> {
    let net = config.second_radio.as_ref()?.get_net()?;
    let nets = (roster.certificates.iter()).filter_map(|certificate| certificate.net.as_ref());
    let nets = BTreeSet::from_iter(nets);
    (!nets.contains(&net)).then(|| {
        format!("second_radio.net is {net:?}, and no unit of the roster is enrolled in it; its nets are {:?}", Vec::from_iter(nets))
    })
}

#[cfg(test)]
mod tests {
    use firemesh_log::{Authority, UnitDescription};
    use firemesh_types::UnitKind;

    use super::*;

    #[test]
    fn password_that_others_can_read_is_reported() {
        for (key, mode, expected) in [
            ("password", 0o644, true),
            ("password", 0o640, false),
            ("server_name", 0o644, false),
        ] {
            let text = format!(
                "[radio.udp]\n[output.cot.tak_server]\naddress = 'tak'\ncertificate_file = 'a.p12'\n{key} = 'a'"
            );
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::set_permissions(&file, fs::Permissions::from_mode(mode)).unwrap();
            fs::write(&file, text).unwrap();
            let problem = check_password_mode(file.path());
            assert_eq!(problem.is_some(), expected, "{key} {mode:o}");
        }
    }

    #[test]
    fn second_net_that_no_unit_has_is_reported() {
        let mut authority = Authority::new(&[1; 32], 500);
        let unit = UnitDescription {
            net: Some("east".into()),
            ..UnitDescription::new("Engine 7", UnitKind::Crew)
        };
        authority.enroll_units(vec![(unit, [2; 32])]).unwrap();
        for (net, expected) in [("eest", true), ("East", false), ("", false)] {
            let config = toml::from_str(&format!("[second_radio]\nnet = '{net}'")).unwrap();
            let problem = check_second_net(&config, &authority.build_roster());
            assert_eq!(problem.is_some(), expected, "{net}");
        }
    }
}

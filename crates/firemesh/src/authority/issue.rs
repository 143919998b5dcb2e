//! The files that one authority command issues.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, ensure};
use firemesh_log::{Certificate, Identity, Record, encode_record_file};

use super::directory::{AuthorityDirectory, SECRET_MODE, create_private_directory, write_file};
use super::node_configs::NodeConfigs;
use super::pending_output::PendingOutput;

pub struct Issue {
    pub(super) identities: Vec<Identity>,
    records: Vec<Record>,
    configs: NodeConfigs,
}

pub(super) const RECORD_FILE_NAME: &str = "records.bin";
const ROSTER_FILE_NAME: &str = "roster.bin";
const PUBLIC_MODE: u32 = 0o644;

impl Issue {
    pub fn from_records(records: Vec<Record>) -> Self {
        Self {
            identities: Vec::new(),
            records,
            configs: NodeConfigs::default(),
        }
    }

    pub fn from_identities(
        identities: Vec<Identity>,
        configs: NodeConfigs,
    ) -> anyhow::Result<Self> {
        configs.check_kinds(&identities)?;
        Ok(Self {
            records: identities
                .iter()
                .map(|identity| Record::Certificate(identity.certificate.clone()))
                .collect(),
            identities,
            configs,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn with_records(mut self, records: Vec<Record>) -> Self {
        self.records.extend(records);
        self
    }

    /// Stages the files, saves the authority, and only then gives the files their final name.
    pub(super) fn publish(
        &self,
        directory: &AuthorityDirectory,
        output_directory: &Path,
    ) -> anyhow::Result<()> {
        let output_name = output_directory.display();
        ensure!(
            fs::symlink_metadata(output_directory).is_err(),
            "{output_name} already exists; --output must name a new directory"
        );
        let describe_error = || format!("cannot write {output_name}");
        let absolute_path = std::path::absolute(output_directory)?;
        let parent = absolute_path.parent().with_context(describe_error)?;
        let authority_bytes = directory.authority.encode();
        // Collecting the components drops a trailing slash.
        let final_path = absolute_path.components().collect();
        let pending = PendingOutput::new(&directory.key_file, &authority_bytes, final_path);
        let staging_directory = pending.get_staging_directory();
        ensure!(
            fs::symlink_metadata(&staging_directory).is_err(),
            "{} already exists; delete it or choose another --output",
            staging_directory.display()
        );
        create_private_directory(parent).with_context(describe_error)?;

        let records = (directory.authority).complete_record_file(self.records.clone());
        let roster = directory.authority.build_roster().encode();
        let result = (pending.write_intent())
            .and_then(|()| DirBuilder::new().mode(0o700).create(&staging_directory))
            .and_then(|()| self.write_files(&staging_directory, &roster, &records))
            .and_then(|()| sync_directory(parent))
            .with_context(describe_error)
            .and_then(|()| directory.replace_file(&authority_bytes));
        if result.is_err() {
            // The first error is the one to report, and the next command repeats a failed abort.
            let _ = pending.abort();
            return result;
        }
        pending.commit().with_context(|| {
            format!("the authority has changed; `firemesh authority list` completes {output_name}")
        })
    }

    fn write_files(&self, directory: &Path, roster: &[u8], records: &[Record]) -> io::Result<()> {
        let roster_file = directory.join(ROSTER_FILE_NAME);
        let record_file = directory.join(RECORD_FILE_NAME);
        write_file(&roster_file, roster, PUBLIC_MODE)?;
        write_file(&record_file, &encode_record_file(records), PUBLIC_MODE)?;
        for identity in &self.identities {
            let unit_directory = directory.join(format_directory_name(&identity.certificate));
            let identity_file = unit_directory.join("identity.key");
            let config_file = unit_directory.join("node.toml");
            create_private_directory(&unit_directory)?;
            // A copy for each unit would grow with the square of the fleet.
            fs::hard_link(&roster_file, unit_directory.join(ROSTER_FILE_NAME))?;
            write_file(&identity_file, &identity.encode(), SECRET_MODE)?;
            if let Some(node_config) = self.configs.get_text(identity.certificate.kind) {
                // It may hold a TAK Server's password.
                write_file(&config_file, node_config.as_bytes(), SECRET_MODE)?;
            }
            sync_directory(&unit_directory)?;
        }
        sync_directory(directory)
    }
}

/// The unit id makes the name unique, so the callsign can be reduced to safe characters.
fn format_directory_name(certificate: &Certificate) -> String {
    let is_separator = |character: char| !character.is_ascii_alphanumeric();
    let unit = format!("{:04}", certificate.key.unit);
    let words = certificate.callsign.split(is_separator);
    let mut parts = vec![unit.as_str()];
    parts.extend(words.filter(|word| !word.is_empty()));
    parts.join("-").to_ascii_lowercase()
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

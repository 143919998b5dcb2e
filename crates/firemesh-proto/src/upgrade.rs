//! Lets `rotating` boot from the `heads` and history files that `aggregate` wrote.
//!
//! A file of version 1 is converted to version 2 when it is read. The disk is not rewritten, so the
//! upgrade needs no free space, cannot be torn and does not delay the boot.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use firemesh_log::archive::version_1::{FILE_VERSION, decode_segment};
use firemesh_log::{LinkReport, RecordSnapshot, Roster, archive, encode_bundle};
use firemesh_replica::directory::Directory;
use firemesh_replica::record_file::load_directory;
use firemesh_types::{KeyId, LinkModel, Monotonic, ProtocolStatus};

use crate::{Boot, Input, Output, Protocol, RotatingNode, StateFile, WireFormat};

pub struct UpgradingNode {
    node: RotatingNode,
    converter: FileConverter,
}

impl UpgradingNode {
    pub fn new(mut boot: Boot) -> Self {
        let converter = FileConverter {
            roster: boot.roster.clone(),
            record_file: boot.stored.records.clone(),
            weight_seed: blake3::derive_key("firemesh v1 file upgrade weights", &boot.seed),
            directory: OnceCell::new(),
        };
        boot.stored.heads = converter.convert_file(&boot.stored.heads).into_owned();
        Self {
            node: RotatingNode::new(&boot),
            converter,
        }
    }
}

#[deny(clippy::missing_trait_methods)]
impl Protocol for UpgradingNode {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        match input {
            Input::Loaded {
                file: file @ StateFile::History(_),
                bytes,
            } => {
                let bytes = &self.converter.convert_file(bytes);
                (self.node).handle_input(now, Input::Loaded { file, bytes }, outputs);
            }
            input => self.node.handle_input(now, input, outputs),
        }
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        self.node.poll(now, outputs)
    }

    fn get_receive_delay(&self) -> Duration {
        self.node.get_receive_delay()
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        self.node.get_status(now)
    }

    fn export_link_model(&self) -> Option<LinkModel> {
        self.node.export_link_model()
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.node.export_proof(key)
    }

    fn export_records(&self) -> RecordSnapshot {
        self.node.export_records()
    }

    fn hold_relay_role(&mut self) {
        self.node.hold_relay_role();
    }

    fn override_link_report(&mut self, link_report: Option<LinkReport>) {
        self.node.override_link_report(link_report);
    }

    fn get_wire_format(&self) -> WireFormat {
        self.node.get_wire_format()
    }
}

struct FileConverter {
    roster: Arc<Roster>,
    record_file: Vec<u8>,
    weight_seed: [u8; 32],
    /// The keys known at boot. Only a file of version 1 needs them.
    directory: OnceCell<Directory>,
}

impl FileConverter {
    fn convert_file<'a>(&self, file: &'a [u8]) -> Cow<'a, [u8]> {
        if file.first() != Some(&FILE_VERSION) {
            return Cow::Borrowed(file);
        }
        let directory = (self.directory)
            .get_or_init(|| load_directory(&self.roster, &self.record_file, &self.weight_seed));
        let mut converted = archive::FILE_HEADER.to_vec();
        let resolve = |key| directory.get_certificate(key).cloned();
        for bundle in decode_segment(file, resolve).iter().flatten() {
            archive::append_entry(&mut converted, &encode_bundle(bundle));
        }
        Cow::Owned(converted)
    }
}

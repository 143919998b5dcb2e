//! A node with two radios, which joins their nets.
//!
//! The second radio has a whole node of its own, with its own peers, forwarder set and budgets. That node has the
//! unit's keys, and signs neither positions nor messages. It shows and stores nothing. The two are gateways
//! to each other, over a connection in memory. journal/second-radio.md has the alternatives.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_log::{LinkReport, RecordSnapshot};
use firemesh_types::{
    BackhaulEvent, BackhaulRequest, ConnectionId, KeyId, LinkId, LinkModel, Monotonic,
    ProtocolStatus, SecondRadioStatus,
};

use crate::{Boot, Input, Output, Protocol, RotatingNode, StoredState, WireFormat};

const LINKS: [LinkId; 2] = [LinkId::PRIMARY, LinkId::SECONDARY];
/// Marks the verification jobs of the second radio's node.
const SECOND_JOB_FLAG: u64 = 1 << 63;
/// After a node has closed the connection, as when the unit's key is replaced.
const RECONNECT_DELAY: Duration = Duration::from_millis(200);

pub struct DualRadioNode {
    first: Box<dyn Protocol>,
    second: RotatingNode,
    net: Option<String>,
    has_backhaul: bool,
    connection: ConnectionId,
    /// `Some` while the connection is closed.
    reconnect_time: Option<Monotonic>,
    /// For the node of each link.
    events: VecDeque<(LinkId, BackhaulEvent)>,
    /// They precede the first call's.
    boot_outputs: Vec<Output>,
}

impl DualRadioNode {
    /// `boot` is that of `first`, with the second radio's profile, and `net` is that radio's.
    pub fn new(first: Box<dyn Protocol>, mut boot: Boot, net: Option<String>) -> Self {
        boot.seed = blake3::derive_key("firemesh second radio seed", &boot.seed);
        boot.stored = StoredState {
            records: boot.stored.records,
            ..StoredState::default()
        };
        let mut second = RotatingNode::new(&boot);
        second.assign_to_second_radio(net.clone());
        let mut node = Self {
            first,
            second,
            net,
            has_backhaul: false,
            connection: ConnectionId::FIRST_INTERNAL,
            reconnect_time: Some(boot.now),
            events: VecDeque::new(),
            boot_outputs: Vec::new(),
        };
        let mut outputs = Vec::new();
        for link in LINKS {
            node.pass_input(
                boot.now,
                link,
                Input::BackhaulStarted { has_radio: true },
                &mut outputs,
            );
        }
        Self {
            boot_outputs: outputs,
            ..node
        }
    }

    /// Calls the node of `link`, and passes on those of its outputs that are for the driver.
    fn call_node<T>(
        &mut self,
        now: Monotonic,
        link: LinkId,
        outputs: &mut Vec<Output>,
        call: impl FnOnce(&mut dyn Protocol, &mut Vec<Output>) -> T,
    ) -> T {
        outputs.append(&mut self.boot_outputs);
        let mut own_outputs = Vec::new();
        let (node, peer_link) = match link {
            LinkId::PRIMARY => (&mut *self.first, LinkId::SECONDARY),
            _ => (&mut self.second as &mut dyn Protocol, LinkId::PRIMARY),
        };
        let result = call(node, &mut own_outputs);
        for output in own_outputs {
            match output {
                Output::Backhaul(id, request) if id.is_internal() => match request {
                    _ if id != self.connection || self.reconnect_time.is_some() => {}
                    BackhaulRequest::Admit => {}
                    BackhaulRequest::Send(_, message) => {
                        (self.events).push_back((peer_link, BackhaulEvent::Received(message)))
                    }
                    BackhaulRequest::Close(_) => {
                        self.reconnect_time = Some(now + RECONNECT_DELAY);
                        self.events.push_back((peer_link, BackhaulEvent::Closed));
                    }
                },
                // The second node stores no history to exchange.
                Output::BackhaulPeer(id, _) if id.is_internal() => {}
                output if link == LinkId::PRIMARY => outputs.push(output),
                Output::Load(file) => {
                    self.pass_input(now, link, Input::Loaded { file, bytes: &[] }, outputs)
                }
                output => outputs.extend(convert_second_output(output)),
            }
        }
        result
    }

    fn pass_input(
        &mut self,
        now: Monotonic,
        link: LinkId,
        input: Input<'_>,
        outputs: &mut Vec<Output>,
    ) {
        self.call_node(now, link, outputs, |node, outputs| {
            node.handle_input(now, input, outputs)
        });
    }
}

/// No store is answered, so the second node can reserve no slot to sign.
fn convert_second_output(output: Output) -> Option<Output> {
    let link = LinkId::SECONDARY;
    Some(match output {
        Output::Transmit {
            frame, frame_type, ..
        } => Output::Transmit {
            link,
            frame,
            frame_type,
        },
        Output::LoadHopKey(_, key) => Output::LoadHopKey(link, key),
        Output::LoadFallbackHopKey(_, key) => Output::LoadFallbackHopKey(link, key),
        Output::ScheduleHopKeys(_, loads) => Output::ScheduleHopKeys(link, loads),
        Output::Verify {
            job_id,
            job,
            is_urgent,
        } => Output::Verify {
            job_id: job_id | SECOND_JOB_FLAG,
            job,
            is_urgent,
        },
        _ => return None,
    })
}

#[deny(clippy::missing_trait_methods)]
impl Protocol for DualRadioNode {
    fn handle_input(&mut self, now: Monotonic, mut input: Input<'_>, outputs: &mut Vec<Output>) {
        let link = match &mut input {
            Input::Frame(link, _)
            | Input::UndecryptableFrames(link)
            | Input::FramesSent(link, _)
            | Input::ReceiveLag(link, _)
            | Input::Dwell(link, _) => *link,
            Input::Verified { job_id, .. } if *job_id & SECOND_JOB_FLAG != 0 => {
                *job_id ^= SECOND_JOB_FLAG;
                LinkId::SECONDARY
            }
            Input::Identity(identity) => {
                let input = Input::Identity(identity.clone());
                self.pass_input(now, LinkId::SECONDARY, input, outputs);
                LinkId::PRIMARY
            }
            Input::BackhaulStarted { .. } => return self.has_backhaul = true,
            _ => LinkId::PRIMARY,
        };
        self.pass_input(now, link, input, outputs);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        if self.reconnect_time.take_if(|time| *time <= now).is_some() {
            self.connection.0 += 1;
            self.events.extend(LINKS.map(|link| {
                let (binding, is_dialer) = ([0; 32], link == LinkId::SECONDARY);
                (link, BackhaulEvent::Opened { binding, is_dialer })
            }));
        }
        loop {
            while let Some((link, event)) = self.events.pop_front() {
                self.pass_input(now, link, Input::Backhaul(self.connection, event), outputs);
            }
            let deadlines = LINKS.map(|link| {
                self.call_node(now, link, outputs, |node, outputs| node.poll(now, outputs))
            });
            if self.events.is_empty() {
                return (self.reconnect_time.into_iter())
                    .fold(deadlines[0].min(deadlines[1]), Monotonic::min);
            }
        }
    }

    fn get_receive_delay(&self) -> Duration {
        (self.first.get_receive_delay()).min(self.second.get_receive_delay())
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        let (first, second) = (self.first.get_status(now), self.second.get_status(now));
        let imports = second.backhaul.unwrap_or_default();
        ProtocolStatus {
            is_unheard: first.is_unheard
                && (first.heard_relay_count > 0 || !self.second.is_radio_heard()),
            undelivering_units: &first.undelivering_units | &second.undelivering_units,
            announced_perimeter_version: (first.announced_perimeter_version)
                .max(second.announced_perimeter_version),
            has_missing_messages: first.has_missing_messages || second.has_missing_messages,
            backhaul: first.backhaul.filter(|_| self.has_backhaul),
            second_radio: Some(SecondRadioStatus {
                net: self.net.clone(),
                heard_relay_count: second.heard_relay_count,
                frame_loss: second.frame_loss,
                is_congested: second.is_congested,
                sent_import_count: imports.sent_import_count,
                skipped_import_count: imports.skipped_import_count,
                dropped_frames: second.dropped_frames,
                ..SecondRadioStatus::default()
            }),
            ..first
        }
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.first.export_proof(key)
    }

    fn export_records(&self) -> RecordSnapshot {
        self.first.export_records()
    }

    fn export_link_model(&self) -> Option<LinkModel> {
        self.first.export_link_model()
    }

    fn hold_relay_role(&mut self) {
        self.first.hold_relay_role();
    }

    fn override_link_report(&mut self, link_report: Option<LinkReport>) {
        self.first.override_link_report(link_report);
    }

    fn get_wire_format(&self) -> WireFormat {
        self.first.get_wire_format()
    }
}

//! What the nodes' users do: raise emergencies, send orders and acknowledge them.

use std::time::Duration;

use firemesh_check::record::TruthEvent;
use firemesh_types::{MAX_TEXT_BYTES, MessageBody, MessageId, ReceiptState, UnitId};

use super::NodeCommand;
use super::state::{Director, ProcessState, Step, to_unit};

const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(2);
const ORDER_SENTENCE: &str = "Withdraw to the safety zone and report. ";

impl Director {
    pub(super) fn record_roles(&mut self) {
        for node in 0..self.get_node_count() {
            if let Some(role) = self.scenario.groups[self.radios[node].group_index].role {
                let unit = to_unit(node);
                self.record_truth(TruthEvent::RoleCertified { unit, role });
            }
        }
    }

    pub(super) fn raise_emergency(&mut self, node: usize) {
        let text = "Cut off by the fire".to_owned();
        self.request_message(node, MessageBody::Emergency { text });
    }

    pub(super) fn send_order(&mut self, node: usize, group_names: &[String]) {
        let is_addressee = |other: &usize| {
            *other != node
                && group_names.contains(&self.scenario.groups[self.radios[*other].group_index].name)
        };
        let addressees = (0..self.get_node_count()).filter(is_addressee).map(to_unit);
        // The API trims white space.
        let text = ORDER_SENTENCE.chars().cycle().take(MAX_TEXT_BYTES - 1);
        let body = MessageBody::Order {
            text: text.chain(['!']).collect(),
            addressees: addressees.collect(),
            supersedes: None,
        };
        self.request_message(node, body);
    }

    /// Takes the news that the node shows an order which is addressed to it.
    pub(super) fn observe_order(&mut self, radio: usize, order: MessageId, issuer: UnitId) {
        if self.is_honest(radio) && self.is_honest(issuer.to_index()) {
            let step = Step::AcknowledgeOrder {
                node: radio,
                boot_count: self.radios[radio].boot_count,
                order,
            };
            self.schedule_step(self.now + ACKNOWLEDGEMENT_DELAY, step);
        }
    }

    /// The user of a paused node tries again. A later process shows the order anew.
    pub(super) fn acknowledge_order(&mut self, node: usize, boot_count: u32, order: MessageId) {
        let (message, state) = (order, ReceiptState::Acknowledged);
        match self.radios[node].process {
            _ if self.radios[node].boot_count != boot_count => {}
            ProcessState::Running => {
                self.request_message(node, MessageBody::Receipt { message, state })
            }
            ProcessState::Paused => {
                let step = Step::AcknowledgeOrder {
                    node,
                    boot_count,
                    order,
                };
                self.schedule_step(self.now + ACKNOWLEDGEMENT_DELAY, step);
            }
            ProcessState::NotStarted | ProcessState::Killed => {}
        }
    }

    fn request_message(&mut self, node: usize, body: MessageBody) {
        self.send_command(node, NodeCommand::SendMessage(body.clone()));
        let unit = to_unit(node);
        self.record_truth(TruthEvent::MessageRequested { unit, body });
    }
}

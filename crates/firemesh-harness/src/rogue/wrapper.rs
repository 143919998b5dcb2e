//! The protocol that every node runs under the stand-in. It is transparent until told otherwise.

use std::time::Duration;

use firemesh_log::RecordSnapshot;
use firemesh_proto::{Boot, Input, Output, Protocol, StoredState};
use firemesh_types::{FeedEvent, KeyId, LinkId, LinkModel, MessageBody, Monotonic, ProtocolStatus};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::behavior::{Behavior, Context, FrameOwner};
use super::thief::Thief;
use super::{FromRogue, ProtocolFactory, ToRogue, rotating};

/// Starts the honest protocol inside a wrapper that obeys the director's messages.
pub fn wrap(factory: ProtocolFactory, mut boot: Boot) -> Box<dyn Protocol> {
    let inner = factory(boot.clone());
    boot.stored = StoredState::default();
    let context = Context::new(boot);
    Box::new(Wrapper {
        factory,
        inner,
        behavior: None,
        context,
        inner_outputs: Vec::new(),
        withheld_frame_count: 0,
    })
}

struct Wrapper {
    factory: ProtocolFactory,
    inner: Box<dyn Protocol>,
    behavior: Option<Box<dyn Behavior>>,
    context: Context,
    inner_outputs: Vec<Output>,
    /// Frames of the honest protocol that the behaviour dropped, and that it has yet to see sent.
    withheld_frame_count: usize,
}

impl Protocol for Wrapper {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        self.context.now = now;
        if self.is_transparent()
            && !matches!(
                input,
                Input::Harness(_) | Input::FramesSent(..) | Input::Identity(_)
            )
        {
            return self.call_directly(outputs, |inner, outputs| {
                inner.handle_input(now, input, outputs)
            });
        }
        match input {
            Input::Harness(message) => self.handle_message(message),
            Input::FramesSent(_, count) => {
                let queued = &mut self.context.queued_frames;
                let sent = queued.drain(..count.min(queued.len()));
                let inner_count = sent.filter(|&owner| owner == FrameOwner::Protocol).count();
                self.report_frames_sent(inner_count);
            }
            mut input => {
                match (&mut input, &mut self.behavior) {
                    (Input::Frame(_, frame), Some(behavior)) => {
                        behavior.observe_frame(&mut self.context, frame)
                    }
                    (Input::Identity(identity), _) => self.context.boot.identity = identity.clone(),
                    (Input::Gnss { epoch, .. }, Some(_)) => {
                        if let (Some(fix), Some(position)) =
                            (&mut epoch.fix, self.context.false_position)
                        {
                            [fix.latitude_deg, fix.longitude_deg] = position;
                        }
                    }
                    _ => {}
                }
                self.inner.handle_input(now, input, &mut self.inner_outputs);
            }
        }
        self.forward_outputs(outputs);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        self.context.now = now;
        if self.is_transparent() {
            return self.call_directly(outputs, |inner, outputs| inner.poll(now, outputs));
        }
        let withheld_count = std::mem::take(&mut self.withheld_frame_count);
        self.report_frames_sent(withheld_count);
        let mut next_poll = self.poll_protocol();
        self.forward_outputs(outputs);
        if let Some(behavior) = &mut self.behavior {
            next_poll = next_poll.min(now + behavior.poll(&mut self.context));
            self.forward_messages(outputs);
            if let Some(link_report) = self.context.false_link_report.take() {
                self.inner.override_link_report(Some(link_report));
            }
        }
        next_poll
    }

    fn get_receive_delay(&self) -> Duration {
        match self.behavior {
            Some(_) => Duration::ZERO,
            None => self.inner.get_receive_delay(),
        }
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        self.inner.get_status(now)
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.inner.export_proof(key)
    }

    fn export_records(&self) -> RecordSnapshot {
        self.inner.export_records()
    }

    fn export_link_model(&self) -> Option<LinkModel> {
        self.inner.export_link_model()
    }
}

impl Wrapper {
    fn is_transparent(&self) -> bool {
        self.behavior.is_none()
            && self.withheld_frame_count == 0
            && self.context.messages.is_empty()
    }

    /// Spares an honest node one copy of each output.
    fn call_directly<T>(
        &mut self,
        outputs: &mut Vec<Output>,
        call: impl FnOnce(&mut dyn Protocol, &mut Vec<Output>) -> T,
    ) -> T {
        let first_index = outputs.len();
        let result = call(&mut *self.inner, outputs);
        for output in &outputs[first_index..] {
            match output {
                Output::Feed(FeedEvent::TimeSet(time_base)) => self.context.time_base = *time_base,
                Output::Transmit { .. } => {
                    self.context.queued_frames.push_back(FrameOwner::Protocol)
                }
                _ => self.report_order(output),
            }
        }
        self.forward_messages(outputs);
        result
    }

    /// The director plays the user who acknowledges it.
    fn report_order(&mut self, output: &Output) {
        if let Output::Feed(FeedEvent::MessageShown(shown)) = output
            && let MessageBody::Order { addressees, .. } = &shown.message.body
            && addressees.contains(self.context.get_unit())
        {
            let (order, issuer) = (shown.message.id, shown.message.key.unit);
            (self.context.messages).push(FromRogue::OrderShown { order, issuer });
        }
    }

    fn handle_message(&mut self, message: &[u8]) {
        match ToRogue::decode(message) {
            Ok(ToRogue::Start(role)) => {
                self.context.rng = ChaCha8Rng::from_seed(role.seed);
                self.behavior = Some(rotating::create_behavior(&role, &mut self.context));
            }
            Ok(ToRogue::StartThief) => {
                let placeholder = (self.factory)(self.context.boot.clone());
                let protocol = std::mem::replace(&mut self.inner, placeholder);
                self.inner = Box::new(Thief::new(
                    protocol,
                    self.factory.clone(),
                    self.context.boot.clone(),
                ));
            }
            Ok(ToRogue::Stop) => {
                self.behavior = None;
                self.inner.override_link_report(None);
            }
            Ok(ToRogue::Situation(situation)) => self.context.situation = situation,
            Ok(ToRogue::Overheard(frame)) => {
                if let Some(behavior) = &mut self.behavior {
                    behavior.observe_frame(&mut self.context, &frame);
                }
            }
            Err(error) => self
                .context
                .messages
                .push(FromRogue::Failure(format!("bad message: {error}"))),
        }
    }

    fn poll_protocol(&mut self) -> Monotonic {
        if let Some(behavior) = &self.behavior {
            let slot = self.context.get_slot();
            if behavior.get_skipped_slot() == Some(slot) {
                let end_ms = self.context.boot.identity.incident.to_start_ms(slot + 1);
                return self.context.time_base.to_monotonic(end_ms);
            }
            if behavior.is_relay() {
                self.inner.hold_relay_role();
            }
        }
        self.inner.poll(self.context.now, &mut self.inner_outputs)
    }

    fn report_frames_sent(&mut self, count: usize) {
        if count > 0 {
            self.inner.handle_input(
                self.context.now,
                Input::FramesSent(LinkId::PRIMARY, count),
                &mut self.inner_outputs,
            );
        }
    }

    /// Keeps `queued_frames` in the order in which the frames reach the radio.
    fn forward_outputs(&mut self, outputs: &mut Vec<Output>) {
        self.forward_messages(outputs);
        let mut inner_outputs = std::mem::take(&mut self.inner_outputs);
        for output in inner_outputs.drain(..) {
            if let Output::Feed(FeedEvent::TimeSet(time_base)) = output {
                self.context.time_base = time_base;
            }
            self.report_order(&output);
            let output = self.apply_behavior(output);
            self.forward_messages(outputs);
            if let Some(Output::Transmit { .. }) = output {
                self.context.queued_frames.push_back(FrameOwner::Protocol);
            }
            outputs.extend(output);
        }
        self.inner_outputs = inner_outputs;
    }

    fn apply_behavior(&mut self, output: Output) -> Option<Output> {
        let Some(behavior) = &mut self.behavior else {
            return Some(output);
        };
        self.context.learn_certificates(&output);
        let is_frame = matches!(output, Output::Transmit { .. });
        let queued_count = self.context.queued_frames.len();
        let output = behavior.filter_output(&mut self.context, output);
        if is_frame && output.is_none() {
            // The protocol paces itself by the frame that the behaviour sent in its place, if any.
            match self.context.queued_frames.get_mut(queued_count) {
                Some(owner) => *owner = FrameOwner::Protocol,
                None => self.withheld_frame_count += 1,
            }
        }
        output
    }

    fn forward_messages(&mut self, outputs: &mut Vec<Output>) {
        if !self.context.messages.is_empty() {
            outputs.extend(
                self.context
                    .messages
                    .drain(..)
                    .map(|message| Output::Harness(message.encode())),
            );
        }
    }
}

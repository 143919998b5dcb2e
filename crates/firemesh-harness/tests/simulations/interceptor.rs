//! Lets a test add inputs to a simulated node, or hold back its outputs.

use std::sync::Arc;
use std::time::Duration;

use firemesh_check::Report;
use firemesh_harness::sim::SimOptions;
use firemesh_proto::{Boot, Input, Output, Protocol, ProtocolKind};
use firemesh_types::{KeyId, Monotonic, ProtocolStatus};

use crate::support::simulate_with_options;

pub trait Interceptor: Send + 'static {
    /// Follows each call of `node`, whose outputs are `outputs`.
    fn intercept(&mut self, node: &mut dyn Protocol, now: Monotonic, outputs: &mut Vec<Output>);

    /// Returns when `intercept` must be called at the latest.
    fn get_due_time(&self) -> Option<Monotonic>;
}

struct InterceptedNode<I> {
    interceptor: I,
    node: Box<dyn Protocol>,
}

impl<I: Interceptor> InterceptedNode<I> {
    fn intercept_outputs(&mut self, now: Monotonic, outputs: &mut Vec<Output>, first_index: usize) {
        let mut new_outputs = outputs.split_off(first_index);
        (self.interceptor).intercept(&mut *self.node, now, &mut new_outputs);
        outputs.append(&mut new_outputs);
    }
}

impl<I: Interceptor> Protocol for InterceptedNode<I> {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        let first_index = outputs.len();
        self.node.handle_input(now, input, outputs);
        self.intercept_outputs(now, outputs, first_index);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        let first_index = outputs.len();
        let poll_time = self.node.poll(now, outputs);
        self.intercept_outputs(now, outputs, first_index);
        (self.interceptor.get_due_time()).map_or(poll_time, |due_time| due_time.min(poll_time))
    }

    fn get_receive_delay(&self) -> Duration {
        self.node.get_receive_delay()
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        self.node.get_status(now)
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.node.export_proof(key)
    }
}

pub fn simulate_intercepted<I: Interceptor>(
    text: &str,
    create_interceptor: impl Fn(&Boot) -> I + Send + Sync + 'static,
) -> Report {
    let mut options = SimOptions::new(ProtocolKind::default(), Some(1));
    options.factory = Arc::new(move |boot| {
        Box::new(InterceptedNode {
            interceptor: create_interceptor(&boot),
            node: ProtocolKind::default().start(boot),
        })
    });
    simulate_with_options(text, options)
}

//! Runs the backhaul's transport, and logs the changes of its hubs.

use firemesh_backhaul::{Backhaul, BackhaulConfig};
use firemesh_log::Identity;
use firemesh_types::HubStatus;

use crate::essential_thread::spawn_essential_thread;
use crate::warning::{print_message, print_warning};

pub(crate) struct BackhaulLink {
    pub transport: Backhaul,
    /// As last logged.
    hubs: Vec<HubStatus>,
}

impl BackhaulLink {
    pub fn start(
        config: &BackhaulConfig,
        identity: &Identity,
        wake_receiver: impl Fn() + Send + Sync + 'static,
    ) -> anyhow::Result<Self> {
        // The signature is deterministic, and no peer can obtain it, since TLS derives real bindings.
        let reset_secret = identity.sign_binding(&[0; 32], false);
        let (transport, run_transport) = Backhaul::open(config, &reset_secret, wake_receiver)?;
        let hubs = transport.list_hubs();
        spawn_essential_thread("backhaul", run_transport)?;
        Ok(Self { transport, hubs })
    }

    pub fn refresh_hubs(&mut self) -> Vec<HubStatus> {
        let hubs = self.transport.list_hubs();
        for (hub, _) in hubs
            .iter()
            .zip(&self.hubs)
            .filter(|(hub, logged)| hub != logged)
        {
            match &hub.problem {
                Some(problem) => print_warning(format_args!("hub {}: {problem}", hub.address)),
                None => print_message(format_args!("connected to hub {}", hub.address)),
            }
        }
        self.hubs.clone_from(&hubs);
        hubs
    }
}

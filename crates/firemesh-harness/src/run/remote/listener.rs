//! Accepts the machines that join a run, at its start and after their restarts.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow};

use super::link::{Hello, LINK_VERSION, Welcome, open_link};
use super::peer::{Peer, SILENCE_TIMEOUT_MICROS, SharedStatus};
use crate::run::clock::MachineClock;
use crate::run::messages::HubSetup;
use crate::run::recorder::ReportRouter;

pub struct Listener {
    pub address: SocketAddr,
    socket: TcpListener,
}

struct Acceptor {
    setup: HubSetup,
    clock: MachineClock,
    /// Weak, because this thread outlives the record.
    router: Weak<ReportRouter>,
    /// The newest link of each machine.
    statuses: Vec<SharedStatus>,
}

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

impl Listener {
    pub fn bind(address: &str) -> anyhow::Result<Self> {
        let socket =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self {
            address: socket.local_addr()?,
            socket,
        })
    }

    /// Returns the machines as they join.
    pub fn start(
        self,
        machine_count: usize,
        setup: HubSetup,
        clock: MachineClock,
        router: &Arc<ReportRouter>,
    ) -> std::io::Result<Receiver<Peer>> {
        let (sender, peers) = mpsc::channel();
        let mut acceptor = Acceptor {
            setup,
            clock,
            router: Arc::downgrade(router),
            statuses: vec![SharedStatus::default(); machine_count],
        };
        thread::Builder::new()
            .name("listener".into())
            .spawn(move || {
                for stream in self.socket.incoming().flatten() {
                    match acceptor
                        .accept_machine(stream)
                        .map(|peer| sender.send(peer))
                    {
                        Ok(Ok(())) => {}
                        Ok(Err(_)) => return,
                        Err(error) => eprintln!("warning: refused a machine: {error:#}"),
                    }
                }
            })?;
        Ok(peers)
    }
}

impl Acceptor {
    fn accept_machine(&mut self, stream: TcpStream) -> anyhow::Result<Peer> {
        let set_timeouts = |timeout| {
            stream
                .set_read_timeout(timeout)
                .and(stream.set_write_timeout(timeout))
        };
        set_timeouts(Some(HANDSHAKE_TIMEOUT))?;
        let (mut writer, mut reader) = open_link(&stream, false)?;
        let hello: Hello = reader
            .receive_message()
            .context("it is not `firemesh join`")?;
        let verdict = self.check_hello(&hello);
        let router = verdict.and_then(|()| {
            self.router
                .upgrade()
                .ok_or_else(|| "the run has ended".to_owned())
        });
        let welcome: Welcome = router
            .as_ref()
            .map(|_| self.setup.clone())
            .map_err(String::clone);
        writer.send_messages([welcome])?;
        let router = router.map_err(|reason| anyhow!(reason))?;
        set_timeouts(None)?;
        let has_state = hello.stored_run_id == Some(self.setup.run_id);
        let peer = Peer::start(
            hello.machine_index,
            has_state,
            stream,
            (writer, reader),
            self.clock,
            router,
        )?;
        self.statuses[hello.machine_index] = peer.status.clone();
        Ok(peer)
    }

    fn check_hello(&self, hello: &Hello) -> Result<(), String> {
        let (index, machine_count) = (hello.machine_index, self.statuses.len());
        if hello.version != LINK_VERSION {
            return Err(format!(
                "the first machine runs {LINK_VERSION:?}, not {:?}",
                hello.version
            ));
        }
        if !(1..machine_count).contains(&index) {
            return Err(format!(
                "--machine-index {index} is not between 1 and {}",
                machine_count - 1
            ));
        }
        // After a power loss the previous link is still open, but no longer answers.
        let status = self.statuses[index].get();
        if !status.is_closed
            && self.clock.read_time() - status.last_echo_time < SILENCE_TIMEOUT_MICROS
        {
            thread::sleep(Duration::from_micros(SILENCE_TIMEOUT_MICROS as u64 / 2));
            if self.statuses[index].get().echo_count > status.echo_count {
                return Err(format!(
                    "another machine has joined with --machine-index {index}"
                ));
            }
        }
        Ok(())
    }
}

//! `firemesh join`: hosts a share of the nodes of a run that another machine leads.

use std::net::{Shutdown, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use firemesh_node::clock::read_monotonic_clock;

use super::link::{FromMachine, Hello, LINK_VERSION, LinkReader, ToMachine, Welcome, open_link};
use crate::run::hub::{Hub, NodeDirectories};
use crate::run::priority::run_urgently;
use crate::run::worker::Worker;

pub struct JoinOptions {
    /// The first machine's `HOST:PORT`.
    pub address: String,
    pub machine_index: usize,
    /// The nodes' directories go in its `nodes/`.
    pub state_directory: PathBuf,
    /// This program, which each node runs.
    pub executable: PathBuf,
    pub connect_timeout: Duration,
}

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Returns when the run has ended. If the link breaks, it kills the nodes and joins again.
pub fn join_run(options: &JoinOptions) -> anyhow::Result<()> {
    loop {
        let directories = NodeDirectories::lock(&options.state_directory)?;
        let stream = connect_with_retries(options)?;
        let (mut writer, mut reader) = open_link(&stream, true)?;
        writer.send_messages([Hello {
            version: LINK_VERSION.to_owned(),
            machine_index: options.machine_index,
            stored_run_id: directories.read_run_id(),
        }])?;
        stream.set_read_timeout(Some(options.connect_timeout))?;
        let welcome: Welcome = (reader.receive_message()).with_context(|| {
            format!(
                "{} did not answer as `firemesh run --listen` does",
                options.address
            )
        })?;
        let setup = welcome
            .map_err(|reason| anyhow!("{} refused this machine: {reason}", options.address))?;
        eprintln!(
            "joined {} as machine {}",
            options.address, options.machine_index
        );

        let uplink = Arc::new(writer.start_worker(FromMachine::requires_flush)?);
        let report_uplink = Arc::clone(&uplink);
        let report =
            Arc::new(move |report| report_uplink.send_message(FromMachine::Report(report)));
        let mut hub = Hub::start(setup, &options.executable, directories, report)?;
        match run_urgently(|| serve_batches(&mut reader, &mut hub, &uplink)) {
            Ok(()) => {
                drop(hub);
                uplink.send_message(FromMachine::Finished);
                eprintln!("the run has ended");
                return Ok(());
            }
            Err(error) => {
                eprintln!(
                    "warning: the link to {} broke, so the nodes stop: {error}",
                    options.address
                );
                let _ = stream.shutdown(Shutdown::Both);
            }
        }
    }
}

fn connect_with_retries(options: &JoinOptions) -> anyhow::Result<TcpStream> {
    let start = Instant::now();
    loop {
        match TcpStream::connect(&options.address) {
            Err(error)
                if error.kind() != std::io::ErrorKind::InvalidInput
                    && start.elapsed() < options.connect_timeout =>
            {
                thread::sleep(RETRY_INTERVAL);
            }
            result => {
                return result.with_context(|| format!("cannot connect to {}", options.address));
            }
        }
    }
}

fn serve_batches(
    reader: &mut LinkReader,
    hub: &mut Hub,
    uplink: &Worker<FromMachine>,
) -> std::io::Result<()> {
    while let ToMachine::Batch { send_time, batch } = reader.receive_message()? {
        let receive_time = read_monotonic_clock();
        uplink.send_message(FromMachine::Echo {
            send_time,
            receive_time,
        });
        hub.dispatch_batch(batch)?;
    }
    Ok(())
}

//! `firemesh node`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use firemesh_harness::rogue;
use firemesh_harness::run::SyncedImage;
use firemesh_node::config::NodeConfig;
use firemesh_node::config::checks::check_password_mode;
use firemesh_node::daemon::Daemon;
use firemesh_node::radio::RadioConfig;
use firemesh_node::storage::DiskObserver;
use firemesh_node::warning::{flush_messages, print_message};

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's configuration (TOML).
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_node(arguments: NodeArguments) -> anyhow::Result<ExitCode> {
    crate::allocator::limit_retained_memory();
    run_daemon(&arguments).inspect_err(|_| flush_messages())
}

fn run_daemon(arguments: &NodeArguments) -> anyhow::Result<ExitCode> {
    let config = NodeConfig::load(&arguments.config)?;
    check_password_mode(&arguments.config)
        .into_iter()
        .for_each(|problem| print_message(format_args!("warning: {problem}")));
    let protocol = config.protocol;
    let start_protocol = move |boot| protocol.start(boot);
    // Only a node whose radio is the stand-in can be made a rogue.
    let daemon = if let Some(RadioConfig::StandIn(stand_in)) = &config.radio {
        let mut disk_observer: Option<Arc<dyn DiskObserver>> = None;
        if stand_in.tracks_synced_writes {
            disk_observer = Some(Arc::new(SyncedImage::create(&config.state_directory)?));
        }
        Daemon::start(&config, disk_observer, |boot| {
            rogue::wrap(Arc::new(start_protocol), boot)
        })?
    } else {
        Daemon::start(&config, None, start_protocol)?
    };
    print_message(format_args!(
        "the node is up, and its map is at http://{}/",
        daemon.get_api_address()
    ));
    match daemon.run()? {}
}

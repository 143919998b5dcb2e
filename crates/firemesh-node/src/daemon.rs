//! Builds a node from its configuration.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use firemesh_proto::{Boot, DualRadioNode, Input, Protocol, StateFile};
use firemesh_types::UnitId;
use signal_hook::iterator::Signals;

use crate::airtime::AirtimeMeter;
use crate::alert_log::start_alert_log;
use crate::alerts::AlertEvaluator;
use crate::api;
use crate::backhaul::BackhaulLink;
use crate::clock::{read_host_clock, read_monotonic_clock, read_wall_clock_ms};
use crate::config::NodeConfig;
use crate::config::checks::check_second_net;
use crate::credentials::Credentials;
use crate::device_health::start_health_reports;
use crate::event_loop::EventLoop;
use crate::fill_link::{FillConfig, FillLink};
use crate::handle::NodeHandle;
use crate::history::fill::Filler;
use crate::history::verify_contents;
use crate::inbox::{Message, create_inbox};
use crate::radio::absent::AbsentRadio;
use crate::radio::second::SecondRadio;
use crate::radio::stand_in::StandInRadio;
use crate::radio::udp::UdpRadio;
use crate::radio::{Radio, RadioConfig};
use crate::shared::NodeState;
use crate::storage::{Archive, DiskObserver, DiskQueue, StateDirectory};
use crate::submission::start_file_verifier;
use crate::tracks::Tracks;
use crate::verifier::Verifier;
use crate::warning::print_warning;
use crate::{output, position};

/// A node that has booted. It needs no shutdown, because it is safe to kill at any instant.
pub struct Daemon {
    event_loop: EventLoop,
    api_server: api::Server,
}

impl Daemon {
    /// Opens the configured radio and boots the protocol that `start_protocol` returns.
    pub fn start(
        config: &NodeConfig,
        disk_observer: Option<Arc<dyn DiskObserver>>,
        start_protocol: impl FnOnce(Boot) -> Box<dyn Protocol>,
    ) -> anyhow::Result<Self> {
        let reload_signals = Signals::new([signal_hook::consts::SIGHUP])?;
        let mut credentials = Credentials::load(&config.identity_file)?;
        if config.fixed_position.is_some() {
            position::FixedPosition::check_kind(credentials.identity.certificate.kind)?;
        }
        let roster = Arc::new(credentials.load_roster(&config.roster_file)?);
        check_second_net(config, &roster)
            .into_iter()
            .for_each(print_warning);
        let mut state = StateDirectory::open_for_incident(
            &config.state_directory,
            &roster,
            verify_contents,
            disk_observer,
        )?;
        let picture_file;
        (picture_file, state.stored.picture) = (state.directory).open_picture(
            &roster.incident.authority_public_key,
            roster.certificates.len(),
        );
        let stored_identity = (state.directory.load_file(StateFile::Identity)).unwrap_or_default();
        let previous_identity = credentials
            .restore_previous_identity(&stored_identity, state.directory.read_instance_id());
        // Left to the first check, this would delay it just when the node has to catch up.
        roster.prepare_verification();
        let mut radio = open_radio(config.radio.as_ref())?;
        let second_radio = (config.second_radio.as_ref().map(SecondRadio::open)).transpose()?;

        let (sender, inbox) = create_inbox()?;
        let [
            backhaul_sender,
            command_sender,
            counter_sender,
            disk_sender,
            identity_sender,
            submission_sender,
        ] = std::array::from_fn(|_| sender.clone());
        let backhaul = (config.backhaul.as_ref())
            .map(|config| {
                BackhaulLink::start(config, &credentials.identity, move || {
                    backhaul_sender.wake_receiver()
                })
            })
            .transpose()?;
        let identity = Arc::clone(&credentials.identity);
        let handle = NodeHandle::new(
            NodeState {
                authority_public_key: Some(identity.incident.authority_public_key),
                tracks: Tracks::with_history(config.state_directory.clone(), Arc::clone(&roster)),
                stored_max_sequences: picture_file.list_max_sequences(),
                picture_barrier: picture_file.get_barrier(),
                ..NodeState::new(identity.certificate.key.unit, identity.incident.slot_ms)
            },
            move |command| command_sender.send_command(command),
        );
        let retired_units = state.load_retired_units(&roster)?;
        let archive = state.directory.open_archive(config.history);
        let history_fill = (backhaul.as_ref())
            .map(|link| {
                let filler = Filler::new(Arc::clone(&archive), Arc::clone(&roster), 0)?;
                FillLink::start(
                    filler,
                    FillConfig::new(config),
                    handle.clone(),
                    link.transport.create_sender(),
                )
            })
            .transpose()?;
        let api_server = start_services(
            config,
            &handle,
            archive,
            radio.get_interface(),
            retired_units,
        )?;
        radio.report_ready(api_server.get_address());

        let mut seed = [0; 32];
        getrandom::fill(&mut seed)?;
        let (profile, now) = (radio.get_profile(), read_monotonic_clock());
        let is_counter_lost = credentials.has_signed() && state.stored.counter.is_empty();
        let boot = Boot {
            identity: previous_identity.clone().unwrap_or(Arc::clone(&identity)),
            roster,
            radio: profile,
            may_relay: radio.may_relay(),
            seed,
            now,
            wall_clock_ms: read_wall_clock_ms(),
            stored: state.stored,
        };
        let mut protocol = match second_radio.as_ref().zip(config.second_radio.as_ref()) {
            None => start_protocol(boot),
            Some((second, config)) => {
                let second_boot = Boot {
                    radio: second.radio.get_profile(),
                    may_relay: second.radio.may_relay(),
                    ..boot.clone()
                };
                Box::new(DualRadioNode::new(
                    start_protocol(boot),
                    second_boot,
                    config.get_net(),
                ))
            }
        };
        let mut outputs = Vec::new();
        if let Some(position) = &config.position {
            let max_delay = position.get_max_delay();
            protocol.handle_input(
                now,
                Input::PositionSourceStarted { max_delay },
                &mut outputs,
            );
        }
        if is_counter_lost {
            protocol.handle_input(now, Input::CounterLost, &mut outputs);
        }
        if let Some(position) = config.fixed_position {
            protocol.handle_input(
                now,
                Input::FixedPosition(position.to_gnss_fix()),
                &mut outputs,
            );
        }
        if backhaul.is_some() {
            let has_radio = (config.radio.as_ref()).is_some_and(|radio| !radio.is_absent());
            protocol.handle_input(now, Input::BackhaulStarted { has_radio }, &mut outputs);
        }
        if previous_identity.is_some() {
            protocol.handle_input(now, Input::Identity(identity), &mut outputs);
        }
        protocol.handle_input(read_monotonic_clock(), read_host_clock(), &mut outputs);
        credentials.start_reader(reload_signals, move |identity| {
            identity_sender.send_reply(Message::Identity(identity));
        })?;
        let incident = credentials.identity.incident.clone();
        let submitted_files = start_file_verifier(incident, move |records, reply| {
            submission_sender.send_reply(Message::Submission(records, reply));
        })?;
        let event_loop = EventLoop {
            protocol,
            radio,
            second_radio,
            backhaul,
            history_fill,
            handle,
            inbox,
            verifier: Verifier::start(move |job_id, verdicts| {
                sender.send_reply(Message::Verified { job_id, verdicts });
            })?,
            counter_queue: DiskQueue::start_for_counter(state.counter, move |replies| {
                counter_sender.send_reply(Message::CounterReplies(replies));
            })?,
            disk_queue: DiskQueue::start_for_directory(state.directory, move |replies| {
                disk_sender.send_reply(Message::DiskReplies(replies));
            })?,
            picture_file,
            next_picture_sync: now,
            credentials,
            submitted_files,
            sent_airtime: AirtimeMeter::new(profile, now),
            heard_airtime: AirtimeMeter::new(profile, now),
            outputs,
            feed: Vec::new(),
            next_status: now,
            shift_start: Default::default(),
            queued_frame_count: 0,
            next_receive_time: now,
        };
        Ok(Self {
            event_loop,
            api_server,
        })
    }

    pub fn get_api_address(&self) -> SocketAddr {
        self.api_server.get_address()
    }

    /// Runs the protocol on the calling thread. Returns only if the radio fails.
    pub fn run(mut self) -> anyhow::Result<Infallible> {
        // The first poll publishes the roster and the stored marks, which no response may lack.
        let mut deadline = self.event_loop.poll_protocol()?;
        self.api_server.start()?;
        loop {
            self.event_loop.receive_inputs(deadline)?;
            deadline = self.event_loop.poll_protocol()?;
        }
    }
}

fn open_radio(config: Option<&RadioConfig>) -> anyhow::Result<Box<dyn Radio>> {
    Ok(match config {
        None => Box::new(AbsentRadio::open()?),
        Some(RadioConfig::StandIn(config)) => Box::new(StandInRadio::open(config)?),
        Some(RadioConfig::Udp(config)) => Box::new(UdpRadio::open(config)?),
    })
}

/// Starts the threads that reach the protocol through `handle`, and binds the API.
fn start_services(
    config: &NodeConfig,
    handle: &NodeHandle,
    archive: Arc<Archive>,
    radio_interface: Option<&str>,
    retired_units: Vec<UnitId>,
) -> anyhow::Result<api::Server> {
    let alerts = AlertEvaluator::new(config.api.alerts, handle.clone())?;
    alerts.set_retired_units(retired_units);
    start_alert_log(&alerts, Arc::clone(&archive))?;
    crate::adsb::start_receiver(&config.adsb, handle)?;
    start_health_reports(config.power_supply_directory.clone(), handle.clone())?;
    let source = position::start_source(
        config.position.as_ref(),
        handle,
        archive.get_directory(),
        radio_interface,
    )?;
    output::start_outputs(&config.output, handle, &alerts, source, radio_interface)?;
    let server = api::bind(&config.api, handle.clone(), alerts.clone())?;
    alerts.start_passes()?;
    Ok(server)
}

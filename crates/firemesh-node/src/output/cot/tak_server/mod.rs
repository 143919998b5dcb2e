//! A reconnecting client of a TAK Server's TLS streaming port.
//!
//! It stays with XML, which a server speaks until the client asks for protobuf.

mod certificates;
mod tls;

use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use firemesh_interop::cot::{encode_ping, strip_declaration};
use rustls::ClientConnection;
use rustls::pki_types::ServerName;
use serde::Deserialize;
use socket2::SockRef;

pub use self::certificates::CertificateFile;
use super::SEND_BUFFER_BYTES;
use super::alerts::AlertStream;
use super::input::{ClientInput, Peer};
use super::perimeter::PerimeterStream;
use super::replies::ReplyQueue;
use super::source::EventSource;
use crate::essential_thread::spawn_essential_thread;
use crate::link::{LinkHealth, connect_tcp};
use crate::output::read_output_time_ms;
use crate::setting::{SettingError, ensure_setting};
use crate::warning::{print_message, print_warning};

const DEFAULT_PORT: u16 = 8089;
/// The delay doubles from the first to the second.
const RECONNECT_DELAYS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(8)];
const PING_INTERVAL: Duration = Duration::from_secs(5);
/// For a write, and for any answer to the pings. Outlasts a satellite terminal's handover.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

/// The `[output.cot.tak_server]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TakServerConfig {
    /// `HOST` or `HOST:PORT`.
    pub address: String,
    /// The name in the server certificate, if it is not the host.
    pub server_name: Option<String>,
    pub certificate_file: PathBuf,
    /// If `certificate_file` lacks the key.
    pub key_file: Option<PathBuf>,
    #[serde(default = "get_default_password")]
    pub password: String,
    /// `None` stands for the authorities in `certificate_file`.
    pub trust_file: Option<PathBuf>,
    pub trust_password: Option<String>,
    /// The devices whose emergencies and chat the node signs.
    #[serde(default)]
    pub device_uids: Vec<String>,
}

/// That of TAK Server's certificate scripts.
fn get_default_password() -> String {
    "atakatak".into()
}

impl TakServerConfig {
    pub(super) fn validate(&self) -> Result<(), SettingError> {
        ensure_setting!(
            "output.cot.tak_server.address",
            ServerName::try_from(self.split_address().0).is_ok(),
            "address is {:?}; expected HOST or HOST:PORT",
            self.address
        );
        ensure_setting!(
            "output.cot.tak_server.server_name",
            self.parse_server_name().is_ok(),
            "server_name is not a host name or an IP address"
        );
        Ok(())
    }

    pub(crate) fn resolve_paths(&mut self, base_directory: &Path) {
        let optional_paths = self.key_file.iter_mut().chain(&mut self.trust_file);
        for path in optional_paths.chain([&mut self.certificate_file]) {
            *path = base_directory.join(&*path);
        }
    }

    /// Also takes ATAK's notation, `HOST:PORT:ssl`.
    fn split_address(&self) -> (&str, u16) {
        let address = self.address.trim().trim_end_matches(":ssl");
        let (host, port) = (address.rsplit_once(':'))
            .filter(|(host, _)| !host.contains(':') || host.ends_with(']'))
            .and_then(|(host, port)| Some((host, port.parse().ok()?)))
            .unwrap_or((address, DEFAULT_PORT));
        (host.trim_matches(['[', ']']), port)
    }

    fn parse_server_name(&self) -> anyhow::Result<ServerName<'static>> {
        let name = (self.server_name.as_deref()).unwrap_or(self.split_address().0);
        Ok(ServerName::try_from(name)?.to_owned())
    }
}

/// Everything that can block or fail happens on the client's threads, so that neither the server
/// nor a certificate keeps the node from running.
pub(super) fn start_client(
    config: &TakServerConfig,
    events: EventSource,
    radio_interface: Option<&str>,
) -> io::Result<()> {
    let client = Client {
        name: format!("TAK Server {}", config.address),
        config: config.clone(),
        radio_interface: radio_interface.map(str::to_owned),
        health: LinkHealth::default(),
        has_answer: AtomicBool::new(false),
        events,
    };
    (client.health).set_connection_problem(Some("connecting".into()));
    let output = (client.name.clone(), client.health.clone());
    (client.events.handle).update_state(|state| state.outputs.push(output));
    let reconnect_forever = move || {
        let (mut delay, mut logged_problem) = (RECONNECT_DELAYS[0], String::new());
        loop {
            let Err(error) = client.run_connection();
            let has_answer = client.has_answer.swap(false, Ordering::Relaxed);
            let problem = describe_error(&error, has_answer);
            (client.health).set_connection_problem(Some(problem.clone()));
            if has_answer {
                delay = RECONNECT_DELAYS[0];
            }
            if has_answer || problem != logged_problem {
                print_warning(format_args!("{}: {problem}; reconnecting", client.name));
                logged_problem = problem;
            }
            thread::sleep(delay);
            delay = (2 * delay).min(RECONNECT_DELAYS[1]);
        }
    };
    spawn_essential_thread("tak-server", reconnect_forever)
}

struct Client {
    name: String,
    config: TakServerConfig,
    radio_interface: Option<String>,
    events: EventSource,
    health: LinkHealth,
    /// On the current connection. Under TLS 1.3 a server refuses a certificate only after the
    /// client's handshake has ended, so that end shows nothing.
    has_answer: AtomicBool,
}

impl Client {
    fn read_time_ms(&self) -> i64 {
        self.events.handle.read_state(read_output_time_ms)
    }

    fn open_stream(&self) -> anyhow::Result<TlsStream<'_>> {
        let mut connection = tls::create_connection(&self.config, self.read_time_ms())?;
        let mut socket = connect_tcp(self.config.split_address(), self.radio_interface.as_deref())
            .context("cannot connect")?;
        socket.set_read_timeout(Some(STALL_TIMEOUT))?;
        socket.set_write_timeout(Some(STALL_TIMEOUT))?;
        let options = SockRef::from(&socket);
        options.set_keepalive(false)?;
        options.set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
        // Unlike a small send buffer, this bounds the waiting events and not the window.
        options.set_tcp_notsent_lowat(SEND_BUFFER_BYTES as u32)?;
        // Closing then discards the unsent events, instead of delivering them late.
        options.set_linger(Some(Duration::ZERO))?;
        while connection.is_handshaking() {
            connection.complete_io(&mut socket)?;
        }
        Ok(TlsStream {
            client: self,
            connection: Mutex::new(connection),
            socket,
        })
    }

    fn run_connection(&self) -> anyhow::Result<Infallible> {
        let stream = &self.open_stream()?;
        let replies = ReplyQueue::default();
        let peer = Peer::Server {
            name: &self.name,
            device_uids: &self.config.device_uids,
        };
        thread::scope(|scope| {
            let mut input = ClientInput::new(&self.events, peer, replies.clone());
            let read_input = move || {
                let result = input.read_events(stream);
                let _ = stream.socket.shutdown(Shutdown::Both);
                result
            };
            let builder = thread::Builder::new().name("tak-input".into());
            let reader = builder.spawn_scoped(scope, read_input)?;
            let mut pinged_at: Option<Instant> = None;
            let send_batch = |mut batch: Vec<String>| {
                batch.extend(replies.take_events(&self.events));
                if pinged_at.is_none_or(|time| time.elapsed() >= PING_INTERVAL) {
                    pinged_at = Some(Instant::now());
                    batch.insert(0, encode_ping(self.read_time_ms()));
                }
                if reader.is_finished() {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                stream.write_events(&batch)
            };
            let write_result = (self.events).send_batches(
                AlertStream::default(),
                PerimeterStream::for_stream(&self.events),
                send_batch,
            );
            let _ = stream.socket.shutdown(Shutdown::Read);
            // The reader has the server's alert, if there was one.
            match reader.join() {
                Ok(Err(error)) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error)?,
                _ => write_result?,
            }
            Err(io::Error::from(io::ErrorKind::UnexpectedEof).into())
        })
    }
}

/// One thread reads and one writes. Neither holds the lock while it waits for the socket.
struct TlsStream<'a> {
    client: &'a Client,
    connection: Mutex<ClientConnection>,
    socket: TcpStream,
}

impl TlsStream<'_> {
    fn lock_connection(&self) -> MutexGuard<'_, ClientConnection> {
        (self.connection.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    /// Each event starts a TLS record, because OpenTAKServer discards an incomplete event that
    /// follows a complete one in a read.
    fn write_events(&self, events: &[String]) -> io::Result<()> {
        let (mut records, mut connection) = (Vec::new(), self.lock_connection());
        for event in events {
            connection
                .writer()
                .write_all(strip_declaration(event).as_bytes())?;
            while connection.wants_write() {
                connection.write_tls(&mut records)?;
            }
        }
        drop(connection);
        (&self.socket).write_all(&records)
    }
}

impl Read for &TlsStream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let result = self.lock_connection().reader().read(buffer);
            match result {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Ok(1..) if !self.client.has_answer.swap(true, Ordering::Relaxed) => {
                    self.client.health.set_connection_problem(None);
                    print_message(format_args!("{}: connected", self.client.name));
                    return result;
                }
                _ => return result,
            }
            self.socket.peek(&mut [0])?;
            let mut connection = self.lock_connection();
            connection.read_tls(&mut &self.socket)?;
            connection.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

fn describe_error(error: &anyhow::Error, has_answer: bool) -> String {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof, WouldBlock};
    // An error with context is from before the connection, and explains itself.
    let Some(cause) = (error.chain().next()).and_then(|error| error.downcast_ref::<io::Error>())
    else {
        return format!("{error:#}");
    };
    if let Some(error) = cause.get_ref().and_then(|inner| inner.downcast_ref()) {
        return tls::describe_error(error);
    }
    match cause.kind() {
        TimedOut | WouldBlock => format!("the server has stalled for {STALL_TIMEOUT:?}"),
        BrokenPipe | ConnectionReset | UnexpectedEof if has_answer => {
            "the server closed the connection".into()
        }
        BrokenPipe | ConnectionReset | UnexpectedEof => "the server closed the connection without \
            an answer; check the port, and that the server accepts the client certificate"
            .into(),
        _ => cause.to_string(),
    }
}

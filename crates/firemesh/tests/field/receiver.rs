//! A 1 Hz NMEA receiver on a TCP port.

use std::collections::VecDeque;
use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use firemesh_node::clock::read_wall_clock_ms;
use firemesh_types::UnixMs;
use jiff::Timestamp;

/// Returns the sentences for the epoch at a time.
type Script = Box<dyn FnMut(UnixMs) -> String + Send>;

pub struct Receiver {
    address: SocketAddr,
    state: Arc<Mutex<(Script, Vec<TcpStream>)>>,
}

impl Receiver {
    /// Accepts connections and sends nothing.
    pub fn start_silent() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let receiver = Self {
            address: listener.local_addr().unwrap(),
            state: Arc::new(Mutex::new((Box::new(|_| String::new()), Vec::new()))),
        };
        let state = Arc::downgrade(&receiver.state);
        thread::spawn(move || {
            while let Some(state) = state.upgrade() {
                let time_ms = sleep_until_next_epoch(1000);
                let (script, clients) = &mut *state.lock().unwrap();
                clients.extend(listener.incoming().map_while(Result::ok));
                let sentences = script(time_ms);
                clients.retain_mut(|client| client.write_all(sentences.as_bytes()).is_ok());
            }
        });
        receiver
    }

    /// Reports a position `north_minutes` north of 44 N 121.3 W.
    pub fn start_stationary(north_minutes: f64) -> Self {
        let receiver = Self::start_silent();
        receiver.set_script(move |time_ms| format_epoch(time_ms, north_minutes));
        receiver
    }

    pub fn set_script(&self, script: impl FnMut(UnixMs) -> String + Send + 'static) {
        self.state.lock().unwrap().0 = Box::new(script);
    }

    pub fn close_connections(&self) {
        self.state.lock().unwrap().1.clear();
    }

    pub fn wait_for_connection(&self) {
        let is_connected = || (!self.state.lock().unwrap().1.is_empty()).then_some(());
        crate::fleet::wait_until("the node connects", Duration::from_secs(5), is_connected);
    }

    /// Plays one epoch of `log` each second, then stays silent. Epochs of the log's last date are
    /// moved to the present; the arbitrary dates of a cold start stay as they are.
    pub fn play_log(&self, log: &[u8]) {
        let mut epochs = split_epochs(log);
        let last_date = epochs.iter().rev().find_map(find_date).unwrap();
        self.wait_for_connection();
        self.set_script(move |time_ms| {
            let mut epoch = epochs.pop_front().unwrap_or_default();
            if find_date(&epoch).is_none_or(|date| date == last_date) {
                for fields in &mut epoch {
                    fields[1] = format_utc(time_ms, "%H%M%S.000");
                    if fields[0].ends_with("RMC") {
                        fields[9] = format_utc(time_ms, "%d%m%y");
                    }
                }
            }
            epoch
                .iter()
                .map(|fields| format_sentence(&fields.join(",")))
                .collect()
        });
    }

    pub fn format_config(&self) -> String {
        format!("position.nmea.link = 'tcp:{}'", self.address)
    }
}

/// Returns a fix `north_minutes` north of 44 N 121.3 W, with the heights of the MT3339 log's end.
pub fn format_epoch(time_ms: UnixMs, north_minutes: f64) -> String {
    format_epoch_at_altitude(time_ms, north_minutes, 1127.4)
}

pub fn format_epoch_at_altitude(time_ms: UnixMs, north_minutes: f64, altitude_m: f64) -> String {
    let [time, date] = ["%H%M%S.000", "%d%m%y"].map(|pattern| format_utc(time_ms, pattern));
    let position = format!("44{north_minutes:07.4},N,12118.0000,W");
    format_sentence(&format!(
        "GPGGA,{time},{position},1,09,0.9,{altitude_m:.1},M,-19.6,M,,"
    )) + &format_sentence(&format!("GPRMC,{time},A,{position},0.00,0.00,{date},,,A"))
}

/// Sleeps until the wall clock is a multiple of `interval_ms`, and returns that time.
pub fn sleep_until_next_epoch(interval_ms: i64) -> UnixMs {
    let now_ms = read_wall_clock_ms();
    let delay_ms = interval_ms - now_ms % interval_ms;
    thread::sleep(Duration::from_millis(delay_ms as u64));
    now_ms + delay_ms
}

/// The fields of each GGA and RMC sentence of one epoch.
type Epoch = Vec<Vec<String>>;

fn split_epochs(log: &[u8]) -> VecDeque<Epoch> {
    let sentences: Vec<Vec<String>> = String::from_utf8_lossy(log)
        .lines()
        .filter_map(|line| Some(line.strip_prefix('$')?.split_once('*')?.0))
        .filter(|body| matches!(body.get(2..6), Some("GGA," | "RMC,")))
        .map(|body| body.split(',').map(str::to_owned).collect())
        .collect();
    let epochs = sentences.chunk_by(|first, second| first[1] == second[1]);
    epochs.map(Vec::from).collect()
}

fn find_date(epoch: &Epoch) -> Option<String> {
    let fields = epoch.iter().find(|fields| fields[0].ends_with("RMC"))?;
    Some(fields[9].clone())
}

pub fn format_sentence(body: &str) -> String {
    let checksum = body.bytes().fold(0, |checksum, byte| checksum ^ byte);
    format!("${body}*{checksum:02X}\r\n")
}

fn format_utc(time_ms: UnixMs, pattern: &str) -> String {
    Timestamp::from_millisecond(time_ms)
        .unwrap()
        .strftime(pattern)
        .to_string()
}

//! The peak memory of two hubs of 2,400 units: one that runs throughout, and one that starts late on an
//! empty disk and fills its history from the first.
//!
//! `cargo bench --bench hub_memory -- [DURATION_S]`. The second hub starts 20 s before the end, which is at 60 s by default.
//! `HUB_PROGRAM` names another build to measure.

mod backhaul_load;

use std::time::Duration;
use std::{fs, thread};

use backhaul_load::*;
use firemesh_log::Identity;
use firemesh_node::clock::read_wall_clock_ms;
use firemesh_types::{MessageLane, Slot};

const UNIT_COUNT: usize = 2400;
const GATEWAY_COUNT: usize = 8;
const CATCH_UP_MS: i64 = 20_000;
const REPORT_INTERVAL_MS: i64 = 10_000;

fn describe_memory(hub: &HubProcess) -> String {
    let status = fs::read_to_string(format!("/proc/{}/status", hub.process.id())).unwrap();
    let [peak, anonymous, file] = ["VmHWM:", "RssAnon:", "RssFile:"].map(|name| {
        let mut words = status.split_whitespace().skip_while(|word| *word != name);
        words.nth(1).unwrap().parse::<f64>().unwrap() / 1024.0
    });
    format!("peak {peak:.1} MiB, now {anonymous:.1} anonymous and {file:.1} of files")
}

fn connect_gateways(identities: &[Identity], hub: HubProcess) -> (HubProcess, Vec<Client>) {
    let connect =
        |identity: &Identity| Client::connect(identity.clone(), hub.address, thread::current());
    let clients = Vec::from_iter(identities.iter().map(connect));
    (hub, clients)
}

fn main() {
    let duration_s = std::env::args().find_map(|argument| argument.parse::<i64>().ok());
    let duration_ms = 1000 * duration_s.unwrap_or(60);
    let (authority, identities) = enroll_units(UNIT_COUNT, GATEWAY_COUNT + 2);
    let (crews, viewers) = identities.split_at(UNIT_COUNT);
    let (gateways, hub_identities) = viewers.split_at(GATEWAY_COUNT);
    let bundles = sign_bundles(crews, (duration_ms / SLOT_MS) as Slot, GATEWAY_COUNT);
    let first_hub = HubProcess::start(&authority, &hub_identities[0], None);
    let mut hubs = vec![connect_gateways(gateways, first_hub)];

    let start_ms = FIRST_SLOT as i64 * SLOT_MS;
    let offset_ms = start_ms - CONNECT_DELAY_MS - read_wall_clock_ms();
    let (mut status_ms, mut report_ms) = (0, REPORT_INTERVAL_MS);
    let mut pending = bundles.iter().peekable();
    while report_ms <= duration_ms {
        let time_ms = read_wall_clock_ms() + offset_ms;
        if hubs.len() == 1 && time_ms - start_ms >= duration_ms - CATCH_UP_MS {
            let hub = HubProcess::start(&authority, &hub_identities[1], Some(hubs[0].0.address));
            hubs.push(connect_gateways(gateways, hub));
        }
        while let Some((_, gateway, message)) = pending.next_if(|bundle| bundle.0 <= time_ms) {
            for client in hubs
                .iter()
                .flat_map(|(_, clients)| &clients[*gateway..gateway + 2])
            {
                client.send_message(MessageLane::Bundle, message.clone());
            }
        }
        let is_status_due = time_ms - status_ms >= 250;
        for client in hubs.iter_mut().flat_map(|(_, clients)| clients) {
            client.receive_messages(|_| {});
            if is_status_due {
                status_ms = time_ms;
                client.send_status(time_ms);
            }
        }
        if time_ms - start_ms >= report_ms {
            for (index, (hub, _)) in hubs.iter().enumerate() {
                println!(
                    "{} s, hub {index}: {}",
                    report_ms / 1000,
                    describe_memory(hub)
                );
            }
            report_ms += REPORT_INTERVAL_MS;
        }
        thread::park_timeout(Duration::from_millis(5));
    }
}

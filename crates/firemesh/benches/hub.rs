//! One hub process serves the bundles of 5,000 units to 50 clients over QUIC on loopback.
//!
//! Two gateways send each bundle. `HUB_CORES=3 cargo bench --bench hub` confines the hub to those cores.

mod backhaul_load;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use backhaul_load::*;
use firemesh_node::clock::read_wall_clock_ms;
use firemesh_types::{MessageLane, Slot};

const UNIT_COUNT: usize = 5000;
const CLIENT_COUNT: usize = 50;
const GATEWAY_COUNT: usize = 16;
const WARMUP_SLOT_COUNT: Slot = 12;
const SLOT_COUNT: Slot = WARMUP_SLOT_COUNT + 40;
const CLOCK_TICKS_PER_S: f64 = 100.0;

fn read_cpu_s(process_id: u32) -> f64 {
    let text = fs::read_to_string(format!("/proc/{process_id}/stat")).unwrap();
    let ticks = text
        .split(' ')
        .skip(13)
        .take(2)
        .map(|field| field.parse::<f64>().unwrap());
    ticks.sum::<f64>() / CLOCK_TICKS_PER_S
}

fn main() {
    let (authority, mut identities) = enroll_units(UNIT_COUNT, CLIENT_COUNT + 1);
    let bundles = sign_bundles(&identities[..UNIT_COUNT], SLOT_COUNT, GATEWAY_COUNT);
    let hub = HubProcess::start(&authority, &identities.pop().unwrap(), None);
    let mut clients = Vec::from_iter(
        (identities.drain(UNIT_COUNT..))
            .map(|identity| Client::connect(identity, hub.address, thread::current())),
    );
    let offset_ms = FIRST_SLOT as i64 * SLOT_MS - CONNECT_DELAY_MS - read_wall_clock_ms();
    let to_time_ms = |slot_count: Slot| (FIRST_SLOT + slot_count) as i64 * SLOT_MS;
    let (start_ms, end_ms) = (to_time_ms(WARMUP_SLOT_COUNT), to_time_ms(SLOT_COUNT));
    // For each measured bundle: when it was sent, and its first gateway.
    let mut sent = HashMap::<Arc<[u8]>, (Instant, usize)>::new();
    let (mut latencies, mut start_cpu_s, mut status_ms) = (Vec::new(), None, 0);
    let mut pending = bundles.iter().peekable();
    loop {
        let time_ms = read_wall_clock_ms() + offset_ms;
        if time_ms >= end_ms + 500 {
            break;
        } else if time_ms >= start_ms {
            start_cpu_s.get_or_insert_with(|| read_cpu_s(hub.process.id()));
        }
        while let Some((due_ms, gateway, message)) = pending.next_if(|bundle| bundle.0 <= time_ms) {
            sent.extend(
                (*due_ms >= start_ms).then(|| (message.clone(), (Instant::now(), *gateway))),
            );
            for client in &clients[*gateway..gateway + 2] {
                client.send_message(MessageLane::Bundle, message.clone());
            }
        }
        for (index, client) in clients.iter_mut().enumerate() {
            client.receive_messages(|message| {
                let entry = sent
                    .get(message)
                    .filter(|(_, gateway)| index / 2 != gateway / 2);
                latencies.extend(entry.map(|(sent_at, _)| sent_at.elapsed()));
            });
        }
        if time_ms - status_ms >= 250 {
            status_ms = time_ms;
            clients
                .iter()
                .for_each(|client| client.send_status(time_ms));
        }
        thread::park_timeout(Duration::from_millis(1));
    }
    let core_count =
        (read_cpu_s(hub.process.id()) - start_cpu_s.unwrap()) * 1000.0 / (end_ms - start_ms) as f64;
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    let byte_count: usize = sent.keys().map(|message| message.len()).sum();
    println!(
        "{} of {} deliveries, {} kbit/s for each client; hub: {core_count:.2} cores; latency p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}",
        latencies.len(),
        sent.len() * (CLIENT_COUNT - 2),
        8 * byte_count as i64 / (end_ms - start_ms),
    );
}

//! Faults that users of similar products have met, played against `firemesh node` processes.

mod adsb;
mod alerts;
mod autopilot;
mod backhaul;
mod clients;
mod clock_faults;
mod cot_restart;
mod datum;
mod device_faults;
mod emergencies;
mod fleet;
mod health;
mod history;
mod key_changes;
mod keys;
mod kinds;
mod memory;
mod messages;
mod outputs;
mod perimeters;
mod planning;
mod positions;
mod receiver;
mod restarts;
#[path = "../../../firemesh-interop/tests/samples/mod.rs"]
mod samples;
mod submissions;
mod tak_input;
mod tak_returns;
mod traffic;
mod unsigned_position;
mod upgrade;
mod zone_list;
mod zones;

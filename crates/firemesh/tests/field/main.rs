//! Faults that users of similar products have met, played against `firemesh node` processes.

mod alerts;
mod autopilot;
mod clients;
mod clock_faults;
mod cot_restart;
mod datum;
mod device_faults;
mod fleet;
mod history;
mod key_changes;
mod keys;
mod memory;
mod outputs;
mod perimeters;
mod positions;
mod receiver;
mod restarts;
#[path = "../../../firemesh-interop/tests/samples/mod.rs"]
mod samples;
mod submissions;
mod traffic;
mod unsigned_position;
mod upgrade;

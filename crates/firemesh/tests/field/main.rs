//! Faults that users of similar products have met, played against `firemesh node` processes.

mod clients;
mod clock_faults;
mod fleet;
mod keys;
mod outputs;
mod positions;
mod receiver;
#[path = "../../../firemesh-interop/tests/samples/mod.rs"]
mod samples;

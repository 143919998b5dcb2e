//! A frame-level model for comparing dissemination designs in seconds. See README.md.

mod checker;
mod collision;
mod designs;
mod node;
mod scenario;
mod simulation;
mod units;
mod world;

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, design, path, seed] = &arguments[..] else {
        panic!("usage: mesh-model DESIGN SCENARIO SEED")
    };
    let scenario = scenario::load_scenario(path.as_ref());
    let seed = seed.parse().expect("SEED must be an integer");
    let run = match design.as_str() {
        "coded" => simulation::run_simulation::<designs::coded::Coded>,
        "lease" => simulation::run_simulation::<designs::lease::Node>,
        "one-hop" => simulation::run_simulation::<designs::one_hop::OneHop>,
        "rotating" => simulation::run_simulation::<designs::rotating::Rotating>,
        "scheduled" => simulation::run_simulation::<designs::scheduled::Scheduled>,
        "standby" => simulation::run_simulation::<designs::standby::Standby>,
        _ => panic!("unknown design {design}"),
    };
    println!("{}", run(&scenario, seed));
}

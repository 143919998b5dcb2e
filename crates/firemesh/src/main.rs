//! The firemesh command line.

mod allocator;
mod authority;
mod batch;
mod check;
mod demo;
mod history;
mod inspect;
mod io;
mod matrix;
mod node;
mod perimeter_input;
mod plan;
mod proof;
mod remote;
mod run;
mod sim;
mod sweep;
mod text_arguments;
mod unit_name;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

/// Exit status for bad input or a broken harness. Status 1 means that a check failed.
const EXIT_BAD_INPUT: u8 = 2;

/// A signed, fresh picture of every crew and drone over a jammed radio mesh.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run 60 nodes under jamming, with an equivocating unit and a crash, and show a live map.
    Demo(demo::DemoArguments),
    /// Run one unit's node.
    Node(node::NodeArguments),
    /// Run a scenario with one process for each node, in real time, and check the promises.
    Run(run::RunArguments),
    /// Host a share of the nodes of a run that another machine leads.
    Join(run::JoinArguments),
    /// Run a scenario in one process on virtual time.
    Sim(sim::SimArguments),
    /// Simulate scenarios with several seeds and protocols, and print one table.
    Matrix(matrix::MatrixArguments),
    /// Simulate random scenarios, and keep those that fail.
    Sweep(sweep::SweepArguments),
    /// Rebuild the reports of a run from its record.
    Check(check::CheckArguments),
    /// Issue and withdraw an incident's keys, offline.
    #[command(subcommand)]
    Authority(authority::AuthorityCommand),
    /// Show how a receiver's log or a perimeter file is read.
    #[command(subcommand)]
    Inspect(inspect::InspectCommand),
    /// Show the health of a running node and its mesh.
    Status(remote::ShowArguments),
    /// Show every unit as a running node sees it.
    Picture(remote::ShowArguments),
    /// Show a running node's alerts. Exits 0 for none, 1 for some, and 3 if the node cannot tell.
    Alerts(remote::ShowArguments),
    /// Show the version, neighbours, loss and battery of every unit, and those without a standby.
    Fleet(remote::ShowArguments),
    #[command(flatten)]
    Message(remote::MessageCommand),
    /// Mark, import, list and withdraw safety zones, escape routes, drop zones, no-fly zones and spot fires.
    #[command(subcommand)]
    Zone(remote::ZoneCommand),
    /// Predict a fleet's load, cut-off units and single points of failure, with candidate repeater sites.
    Plan(plan::PlanArguments),
    /// Export a unit's past positions, verified again, the alert log or the messages, from a node's disk.
    History(history::HistoryArguments),
    /// Export the whole incident's record to one signed file, or verify such a file offline.
    #[command(subcommand)]
    Incident(history::IncidentCommand),
    /// Hand the authority's records to a running node, which spreads them.
    Submit(remote::SubmitArguments),
    /// Handle proofs that a key signed conflicting updates.
    #[command(subcommand)]
    Proof(proof::ProofCommand),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    if matches!(
        command,
        Command::Sim(_) | Command::Sweep(_) | Command::Matrix(_)
    ) {
        allocator::enable_mimalloc();
    }
    match command {
        Command::Demo(arguments) => demo::run_demo(arguments),
        Command::Node(arguments) => node::run_node(arguments),
        Command::Run(arguments) => run::run_processes(arguments),
        Command::Join(arguments) => run::run_join(arguments),
        Command::Sweep(arguments) => sweep::run_sweep(arguments),
        Command::Matrix(arguments) => matrix::run_matrix(arguments),
        Command::Sim(arguments) => sim::run_sim(arguments),
        Command::Check(arguments) => check::run_check(arguments),
        Command::Authority(command) => authority::run_authority_command(command),
        Command::Inspect(command) => inspect::run_inspect_command(command),
        Command::Status(arguments) => remote::show_status(&arguments),
        Command::Picture(arguments) => remote::show_picture(&arguments),
        Command::Alerts(arguments) => remote::show_alerts(&arguments),
        Command::Fleet(arguments) => remote::show_fleet(&arguments),
        Command::Message(command) => remote::run_message_command(command),
        Command::Zone(command) => remote::run_zone_command(command),
        Command::Plan(arguments) => plan::run_plan(&arguments),
        Command::History(arguments) => history::export_history(&arguments),
        Command::Incident(command) => history::run_incident_command(command),
        Command::Submit(arguments) => remote::submit_records(&arguments),
        Command::Proof(command) => proof::run_proof_command(command),
    }
}

fn main() -> ExitCode {
    let arguments =
        text_arguments::escape_text(&Arguments::command(), std::env::args_os().collect());
    run_command(Arguments::parse_from(arguments).command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(EXIT_BAD_INPUT)
    })
}

//! `firemesh authority`: the offline commands that issue and withdraw keys.

mod description_change;
mod directory;
mod enroll;
mod issue;
mod node_configs;
mod pending_output;
mod perimeter;
mod sync;
mod unit_kind;
mod unit_list;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use firemesh_log::{Authority, Identity, Record};
use firemesh_types::{UnitId, UnitKind};
use jiff::{SignedDuration, Timestamp};

use crate::perimeter_input::PerimeterInput;
use crate::remote::NodeClient;
use description_change::DescriptionChange;
pub use directory::AuthorityDirectory;
pub use issue::Issue;
use node_configs::ConfigArguments;

#[derive(Subcommand)]
pub enum AuthorityCommand {
    /// Create the authority of a new incident.
    Init {
        directory: PathBuf,
        /// The interval between a unit's updates. It cannot be changed later.
        #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(50..=10_000))]
        slot_ms: u32,
    },
    /// Issue keys to the units of a list that are not enrolled yet, before or during the incident.
    Enroll {
        #[command(flatten)]
        target: Target,
        /// A CSV file with a callsign column and a kind column (crew, drone, aircraft, repeater,
        /// viewer, engine, UAS and so on), and optionally role, division and mesh net columns.
        unit_list: PathBuf,
        #[command(flatten)]
        configs: ConfigArguments,
    },
    /// Issue new keys to enrolled units, and replace the hop key. This also readmits a wiped or revoked unit.
    ///
    /// Without --config or --drone-config, each unit keeps its own node.toml.
    Rotate {
        #[command(flatten)]
        target: Target,
        #[arg(required = true)]
        callsigns: Vec<String>,
        #[command(flatten)]
        configs: ConfigArguments,
        #[command(flatten)]
        change: DescriptionChange,
        /// When radios change to the new hop key, in RFC 3339 [default: in 15 seconds]. The new keys
        /// replace the old ones as soon as they are installed or submitted.
        #[arg(long)]
        hop_key_at: Option<Timestamp>,
        /// As --hop-key-at, for a time in the next 15 seconds. A later one is refused.
        #[arg(long, hide = true, conflicts_with = "hop_key_at")]
        at: Option<Timestamp>,
    },
    /// Withdraw units' keys, and replace the hop key for all other units.
    Revoke {
        #[command(flatten)]
        target: Target,
        #[arg(required = true)]
        callsigns: Vec<String>,
        /// When radios change to the new hop key, in RFC 3339 [default: in 15 seconds].
        #[arg(long)]
        at: Option<Timestamp>,
    },
    /// Sign a fire perimeter. It replaces the previous one on every node.
    Perimeter {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        input: PerimeterInput,
        /// Sign it even if it is older or far smaller than the current one, or lies elsewhere.
        #[arg(long)]
        force: bool,
    },
    /// Bring a restored or second copy of the authority up to date from a node.
    ///
    /// If the mesh needs a new hop key or lacks a change of this copy, it issues a record file to submit.
    Sync {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        client: NodeClient,
        /// A file saved from a node's /v1/records, for a computer without a network.
        #[arg(long, value_name = "FILE", conflicts_with_all = ["api", "token_file"])]
        records: Option<PathBuf>,
        /// When radios change to a new hop key, in RFC 3339 [default: in 15 seconds].
        #[arg(long)]
        at: Option<Timestamp>,
    },
    /// Print every enrolled unit.
    List { directory: PathBuf },
    /// Print the public key that verifies this incident's proofs.
    PublicKey { directory: PathBuf },
}

/// The arguments of every command that changes an authority.
#[derive(Args)]
pub struct Target {
    /// The authority's directory.
    pub directory: PathBuf,
    /// A new directory for the issued files [default: DIRECTORY/issued/NUMBER, or
    /// DIRECTORY-units/NUMBER for units' secret keys].
    #[arg(long)]
    pub output: Option<PathBuf>,
}

impl Target {
    /// Locks the authority, applies `change`, and saves the result with what `change` issued.
    /// On an error, nothing is saved.
    pub fn apply_change(
        &self,
        change: impl FnOnce(&mut Authority) -> anyhow::Result<Issue>,
    ) -> anyhow::Result<()> {
        let mut directory = AuthorityDirectory::open(&self.directory)?;
        (directory.authority).remove_expired_hop_keys(Timestamp::now().as_millisecond());
        let issue = change(&mut directory.authority)?;
        if issue.is_empty() {
            return directory.save_authority();
        }
        let has_secrets = !issue.identities.is_empty();
        let output_directory = match &self.output {
            Some(path) => path.clone(),
            None => directory.choose_output_directory(has_secrets)?,
        };
        ensure!(
            !has_secrets || !directory.contains_path(&output_directory)?,
            "--output must be outside {}, so that a backup of the authority holds no unit's secret keys",
            self.directory.display()
        );
        issue.publish(&directory, &output_directory)?;
        if has_secrets {
            let (count, path) = (issue.identities.len(), output_directory.display());
            report_change(&format!("Unit directories in {path}: {count}"));
        }
        let record_file = output_directory.join(issue::RECORD_FILE_NAME);
        let path = record_file.display();
        report_change(&format!("Submit {path} to any one running node."));
        Ok(())
    }
}

pub fn run_authority_command(command: AuthorityCommand) -> anyhow::Result<ExitCode> {
    match command {
        AuthorityCommand::Init { directory, slot_ms } => {
            let authority = Authority::new(&generate_seed()?, slot_ms);
            print_public_key(&AuthorityDirectory::create(&directory, authority)?.authority)?;
        }
        AuthorityCommand::Enroll {
            target,
            unit_list,
            configs,
        } => enroll::enroll_units(&target, &unit_list, configs.read_configs()?.with_defaults())?,
        AuthorityCommand::Rotate {
            target,
            callsigns,
            configs,
            change,
            hop_key_at,
            at,
        } => {
            ensure!(
                at.is_none_or(|time| time <= Timestamp::now() + HOP_KEY_DELAY),
                "--at cannot schedule a rotation: new keys replace the old ones as soon as they are installed or submitted. Use --hop-key-at to delay only the hop key"
            );
            let configs = configs.read_configs()?;
            let mut hop_key_time = None;
            target.apply_change(|authority| {
                let activation_time = choose_hop_key_time(hop_key_at.or(at));
                let (identities, chunks) =
                    rotate_units(authority, &callsigns, &change, activation_time)?;
                hop_key_time = (!chunks.is_empty()).then_some(activation_time);
                // The units were revoked, but that file and its hop key may not have been submitted.
                let chunks = match chunks.is_empty() {
                    true => authority.list_hop_key_records(&identities),
                    false => chunks,
                };
                Ok(Issue::from_identities(identities, configs)?.with_records(chunks))
            })?;
            if let Some(activation_time) = hop_key_time {
                print_hop_key_time(activation_time);
            }
        }
        AuthorityCommand::Revoke {
            target,
            callsigns,
            at,
        } => {
            let mut activation_time = Timestamp::default();
            target.apply_change(|authority| {
                // The wait for the lock must not shorten the delay.
                activation_time = choose_hop_key_time(at);
                revoke_units(authority, &callsigns, activation_time).map(Issue::from_records)
            })?;
            print_hop_key_time(activation_time);
        }
        AuthorityCommand::Perimeter {
            target,
            input,
            force,
        } => perimeter::sign_perimeter(&target, &input, force)?,
        AuthorityCommand::Sync {
            target,
            client,
            records,
            at,
        } => sync::sync_authority(&target, records.as_deref(), &client, at)?,
        AuthorityCommand::List { directory } => {
            print_units(&AuthorityDirectory::open(&directory)?.authority)?;
        }
        AuthorityCommand::PublicKey { directory } => {
            print_public_key(&AuthorityDirectory::open(&directory)?.authority)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Time to submit the record file, and for a mesh of 600 units to spread it. Nodes that get the key
/// after its time change to it 1.5 s later.
const HOP_KEY_DELAY: SignedDuration = SignedDuration::from_secs(15);

fn choose_hop_key_time(at: Option<Timestamp>) -> Timestamp {
    at.unwrap_or_else(|| Timestamp::now() + HOP_KEY_DELAY)
}

fn print_hop_key_time(activation_time: Timestamp) {
    report_change(&format!("The hop key changes at {activation_time:.0}."));
}

/// A saved change must not end in exit status 2, which says that nothing changed.
fn report_change(line: &str) {
    if let Err(error) = writeln!(io::stdout(), "{line}") {
        let _ = writeln!(
            io::stderr(),
            "{line} (cannot write to standard output: {error})"
        );
    }
}

/// The keys have no first slot, so this computer's clock cannot delay them.
fn rotate_units(
    authority: &mut Authority,
    callsigns: &[String],
    change: &DescriptionChange,
    activation_time: Timestamp,
) -> anyhow::Result<(Vec<Identity>, Vec<Record>)> {
    let units = (find_units(authority, callsigns)?.into_iter())
        .map(|unit| Ok((unit, generate_seed()?)))
        .collect::<anyhow::Result<Vec<_>>>()?;
    let activation_ms = activation_time.as_millisecond();
    Ok(authority.rotate_with_change(
        &units,
        |description| change.apply_to(description),
        0,
        activation_ms,
        &generate_seed()?,
    )?)
}

fn revoke_units(
    authority: &mut Authority,
    callsigns: &[String],
    activation_time: Timestamp,
) -> anyhow::Result<Vec<Record>> {
    let units = find_units(authority, callsigns)?;
    Ok(authority.revoke(&units, activation_time.as_millisecond(), &generate_seed()?)?)
}

fn find_units(authority: &Authority, callsigns: &[String]) -> anyhow::Result<Vec<UnitId>> {
    let mut units = Vec::new();
    for callsign in callsigns {
        // An earlier release could enrol two callsigns that differ only in the encoding of an accent.
        let unit = (authority.iter_certificates())
            .find_map(|certificate| {
                (certificate.callsign == callsign.trim()).then_some(certificate.key.unit)
            })
            .or_else(|| authority.find_unit(callsign.trim()))
            // Two copies of the authority can enrol one callsign under two ids.
            .or_else(|| Some(UnitId(callsign.strip_prefix('#')?.parse().ok()?)));
        units.push(unit.with_context(|| format!("no unit has callsign {callsign:?}"))?);
    }
    units.sort();
    units.dedup();
    Ok(units)
}

fn get_kind_name(kind: UnitKind) -> &'static str {
    match kind {
        UnitKind::Crew => "crew",
        UnitKind::Drone => "drone",
        UnitKind::Repeater => "repeater",
        UnitKind::Viewer => "viewer",
        UnitKind::Aircraft => "aircraft",
    }
}

fn print_units(authority: &Authority) -> io::Result<()> {
    let mut stdout = io::stdout().lock();
    let kind_width = (authority.iter_certificates())
        .map(|certificate| get_kind_name(certificate.kind).len())
        .fold(5, usize::max);
    writeln!(
        stdout,
        "  id  {:kind_width$}  epoch  status   callsign",
        "kind"
    )?;
    for certificate in authority.iter_certificates() {
        let kind = get_kind_name(certificate.kind);
        let status = match authority.is_revoked(certificate.key) {
            true => "revoked",
            false => "active",
        };
        let (unit, epoch) = (certificate.key.unit, certificate.key.epoch);
        let callsign = &certificate.callsign;
        write!(
            stdout,
            "{unit:4}  {kind:kind_width$}  {epoch:5}  {status:7}  {callsign}"
        )?;
        if let Some(division) = &certificate.division {
            write!(stdout, "  (division {division})")?;
        }
        if let Some(net) = &certificate.net {
            write!(stdout, "  (net {net})")?;
        }
        if certificate.has_command_role() {
            write!(stdout, "  (command role)")?;
        }
        writeln!(stdout)?;
    }
    Ok(())
}

fn print_public_key(authority: &Authority) -> io::Result<()> {
    let public_key = hex::encode(authority.incident().authority_public_key);
    writeln!(io::stdout(), "{public_key}")
}

fn generate_seed() -> anyhow::Result<[u8; 32]> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).context("cannot read the system's random number generator")?;
    Ok(seed)
}

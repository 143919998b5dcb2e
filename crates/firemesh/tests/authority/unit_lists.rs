//! Unit lists as people keep them.

use firemesh_log::{Identity, Record, Roster, decode_record_file};
use firemesh_node::config::NodeConfig;
use firemesh_node::position::PositionConfig;
use firemesh_types::UnitKind;

use crate::Workspace;

#[test]
fn every_faulty_row_is_reported_at_once() {
    let workspace = Workspace::with_authority();
    workspace.write_file("first.csv", "K1,UAS\n");
    workspace.run_command(0, "authority enroll ca first.csv");
    let long_callsign = "x".repeat(65);
    workspace.write_file(
        "units.csv",
        format!(
            "Call Sign,Type\nC1,Type 2IA Hand Crew\nH1,Fixed Wing\n,Engine\nc1,Boat\n\
             {long_callsign},Brush Truck\nK1,Engine\nD1,Division Supervisor\n"
        ),
    );
    let text = workspace.run_command(2, "authority enroll ca units.csv");
    let expected_lines = [
        "rows to correct: 5",
        "units.csv:3: kind is \"Fixed Wing\"; write aircraft for a crewed aircraft",
        "units.csv:4: callsign is empty",
        "units.csv:5: callsign \"c1\" is also on line 2, and kind is \"Boat\"",
        "units.csv:6: callsign \"xxx",
        "units.csv:7: callsign \"K1\" is already used by unit 0, a drone",
    ];
    assert_eq!(text.lines().count(), expected_lines.len(), "{text}");
    for (line, expected) in text.lines().zip(expected_lines) {
        assert!(line.contains(expected), "{text}");
    }
}

#[test]
fn list_that_has_grown_enrols_its_new_rows_and_readmits_no_unit() {
    let workspace = Workspace::with_authority();
    let write_list = |row_count: usize| {
        let rows = (0..row_count)
            .rev()
            .map(|index| format!("E{index},Structure Engine\n"));
        workspace.write_file(
            "units.csv",
            format!("Call Sign,Type\n{}", String::from_iter(rows)),
        );
    };
    write_list(3);
    workspace.run_command(0, "authority enroll ca units.csv");
    workspace.run_command(0, "authority revoke ca E1");
    write_list(43);
    let text = workspace.run_command(0, "authority enroll ca units.csv --output more");
    assert!(
        text.contains("no keys (2): E2, E0") && text.contains("them (1): E1"),
        "{text}"
    );
    let names = workspace.list_directory("more");
    assert_eq!(
        (names.len(), &*names[0], &*names[39]),
        (42, "0003-e42", "0042-e3")
    );
    let list = workspace.run_command(0, "authority list ca");
    assert!(list.contains("0  revoked  E1") && list.matches("0  active").count() == 42);
    let text = workspace.run_command(2, "authority enroll ca units.csv");
    assert!(text.contains("already enrolled"), "{text}");
}

#[test]
fn drones_are_not_issued_the_position_source_of_crews() {
    let workspace = Workspace::with_authority();
    let read_source = |directory: &str| {
        let path = workspace.get_path(directory).join("node.toml");
        NodeConfig::load(&path).unwrap().position
    };
    workspace.write_file("units.csv", "E7,Engine\nK1,UAS\n");
    workspace.write_file("gpsd.toml", "[radio.udp]\n[position.gpsd]\n");
    let text = workspace.run_command(2, "authority enroll ca units.csv --config gpsd.toml");
    assert!(text.contains("--drone-config"), "{text}");
    workspace.run_command(0, "authority enroll ca units.csv --output first");
    assert!(matches!(
        read_source("first/0000-e7"),
        Some(PositionConfig::Gpsd { .. })
    ));
    assert!(matches!(
        read_source("first/0001-k1"),
        Some(PositionConfig::Mavlink { .. })
    ));

    workspace.write_file("none.toml", "[radio.udp]\n");
    let options = "--config gpsd.toml --drone-config none.toml --output second";
    workspace.run_command(0, &format!("authority rotate ca E7 K1 {options}"));
    assert!(matches!(
        read_source("second/0000-e7"),
        Some(PositionConfig::Gpsd { .. })
    ));
    assert!(read_source("second/0001-k1").is_none());
}

#[test]
fn list_of_the_largest_size_is_read_within_a_processor_limit() {
    let workspace = Workspace::with_authority();
    let note = "x,\n".repeat(1_390_000);
    workspace.write_file(
        "units.csv",
        format!("callsign,kind,note\na,crew,\"{note}\"\n"),
    );
    workspace.run_limited_command("-t 10", 0, "authority enroll ca units.csv");
}

#[test]
fn kinds_roles_and_divisions_are_certified_and_rotation_changes_only_what_it_is_given() {
    let workspace = Workspace::with_authority();
    let (callsign, division) = ("c".repeat(64), "d".repeat(64));
    workspace.write_file(
        "units.csv",
        format!(
            "Call Sign,Kind,Type,Role,Division,Mesh Net\nICP,Viewer,,COMMAND ,\nR1,Repeater,,,A\n\
             H1,Aircraft,Type 2 Helicopter,Pilot,\nK1,Aircraft,UAS,,B\nE7,crew,,Sawyer,\n\
             {callsign},crew,,command,{division},North-Ridge-Fire\n"
        ),
    );
    let text = workspace.run_command(0, "authority enroll ca units.csv --output first");
    assert!(text.contains("command role (2): ICP, ccc"), "{text}");
    let roster = Roster::decode(&workspace.read_file("first/roster.bin")).unwrap();
    let certified = Vec::from_iter((roster.certificates.iter()).map(|certificate| {
        (
            certificate.kind,
            certificate.has_command_role(),
            certificate.division.as_deref(),
        )
    }));
    let expected = [
        (UnitKind::Viewer, true, None),
        (UnitKind::Repeater, false, Some("A")),
        (UnitKind::Aircraft, false, None),
        (UnitKind::Drone, false, Some("B")),
        (UnitKind::Crew, false, None),
        (UnitKind::Crew, true, Some(&*division)),
    ];
    assert_eq!(certified, expected);
    let nets = [0, 5].map(|index| roster.certificates[index].net.as_deref());
    assert_eq!(nets, [None, Some("north-ridge-fire")]);
    let records = decode_record_file(&workspace.read_file("first/records.bin"), &roster.incident);
    for record in records.unwrap() {
        let bytes = record.encode();
        assert!(bytes.len() < 700);
        assert_eq!(Record::decode(&bytes, &roster.incident), Ok(record));
    }

    for (index, (arguments, kind, has_role)) in [
        (" --role command", UnitKind::Drone, true),
        (" --kind repeater --net East", UnitKind::Repeater, true),
        ("", UnitKind::Repeater, true),
        (" --role none", UnitKind::Repeater, false),
    ]
    .into_iter()
    .enumerate()
    {
        workspace.run_command(
            0,
            &format!("authority rotate ca K1 --output r{index}{arguments}"),
        );
        let bytes = workspace.read_file(&format!("r{index}/0003-k1/identity.key"));
        let certificate = Identity::decode(&bytes).unwrap().certificate;
        assert_eq!(
            (certificate.kind, certificate.has_command_role()),
            (kind, has_role)
        );
        assert_eq!(certificate.division.as_deref(), Some("B"));
    }
    let text = workspace.run_command(0, "authority list ca");
    assert!(text.contains("K1  (division B)  (net east)"), "{text}");
    assert!(
        text.contains("ICP  (command role)") && text.contains("R1  (division A)"),
        "{text}"
    );
}

#[test]
fn rows_that_differ_from_their_certificates_and_ignored_roles_are_listed() {
    let workspace = Workspace::with_authority();
    let enroll = |status, text: &str| {
        workspace.write_file("units.csv", text);
        workspace.run_command(status, "authority enroll ca units.csv")
    };
    let header = "Call Sign,Type,Role,Division,Mesh Net";
    let text = enroll(
        0,
        &format!("{header}\nE7,Engine,Command.,A,north\nE8,Engine,cmd,,\n"),
    );
    assert!(
        text.contains("role (1): E7") && text.contains("`command` (1): \"cmd\""),
        "{text}"
    );
    let expected = "(1): E7 (keeps the command role until `rotate --role none`; keeps the division \"A\" \
        until `assign --division \"B\"`; keeps the net \"north\" until `rotate --net \"south\"`)";
    for (status, new_row) in [(2, ""), (0, "D3,Dozer")] {
        let text = enroll(
            status,
            &format!("{header}\nE7,Engine,,B,south\nE8,Engine\n{new_row}"),
        );
        assert!(text.contains(expected), "{text}");
    }
    let text = enroll(0, "Call Sign,Type\nE7,Engine\nD4,Dozer");
    assert!(text.contains("no keys (1): E7"), "{text}");
}

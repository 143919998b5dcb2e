//! Two nets and a command post, joined by gateways and hubs.

use firemesh_check::{Clause, Promise, Report};

use crate::support::{assert_only_known_violations, simulate_text};

/// The nets are 40 km apart, and `settings` has the scenario's other top-level keys.
fn simulate_nets(settings: &str) -> Report {
    let nets = [("west", -20_000), ("east", 20_000)].map(|(net, east_m)| {
        let layout = format!("layout = {{ shape = 'disc', center_m = [{east_m}, 0], radius_m = 2000 }}");
        format!(
            "{{ name = '{net}-crews', kind = 'crew', count = 10, nets = ['{net}'], {layout} }},
             {{ name = '{net}-gateways', kind = 'repeater', count = 2, nets = ['{net}'], backhaul = 'client', {layout} }},"
        )
    });
    let remote =
        "kind = 'viewer', nets = [], layout = { shape = 'disc', center_m = [0, 0], radius_m = 10 }";
    simulate_text(&format!(
        "name = 'nets'
         channel = {{ radio = 'ip' }}
         jammer = [{{ pattern = 'random', loss = 0.4 }}]
         {settings}
         group = [
             {}
             {{ name = 'hubs', count = 2, backhaul = 'hub', {remote} }},
             {{ name = 'post', count = 1, backhaul = 'client', role = 'command', {remote} }},
         ]",
        nets.concat()
    ))
}

#[test]
fn a_dead_hub_and_a_dead_gateway_delay_no_position_or_message_at_600_ms() {
    let report = simulate_nets(
        "duration_s = 35
         backhaul = { round_trip_ms = 600 }
         event = [
             { at_s = 12, action = 'kill', group = 'hubs', count = 1 },
             { at_s = 13, action = 'kill', group = 'west-gateways', count = 1 },
             { at_s = 14, action = 'emergency', group = 'west-crews', count = 1 },
             { at_s = 15, action = 'order', group = 'post', to = ['east-crews'] },
         ]",
    );
    assert_only_known_violations(&report, &[]);
    assert!(report.promises[&Promise::Messages].checked > 0);
}

#[test]
fn what_happened_during_an_outage_crosses_after_it() {
    let report = simulate_nets(
        "duration_s = 60
         event = [
             { at_s = 12, action = 'backhaul_outage', group = 'west-gateways', duration_s = 15 },
             { at_s = 14, action = 'emergency', group = 'west-crews', count = 1 },
             { at_s = 16, action = 'kill', group = 'west-crews', count = 1 },
             { at_s = 32, action = 'kill', group = 'post', duration_s = 2, disk = 'empty' },
             { at_s = 40, action = 'revoke', group = 'east-crews', count = 1 },
         ]",
    );
    assert_only_known_violations(&report, &[]);
}

#[test]
fn an_equivocator_is_marked_in_the_other_net_and_at_the_post() {
    let report = simulate_nets(
        "duration_s = 30
         rogue = [{ group = 'west-crews', behavior = 'equivocate', start_s = 12 }]",
    );
    assert_only_known_violations(&report, &[]);
    assert!(report.promises[&Promise::Accountability].checked > 0);
}

/// It shows that the checker expects the other net's positions, and that only the backhaul brings them.
#[test]
fn a_backhaul_that_is_too_slow_makes_positions_late_and_breaks_nothing_else() {
    let report = simulate_nets(
        "duration_s = 25
         backhaul = { bitrate_bps = 8000 }",
    );
    assert_only_known_violations(&report, &[Clause::LateUpdate]);
    assert!(report.late_pairs.count > 0);
}

#[test]
fn two_nets_on_the_same_ground_select_only_their_own_forwarders() {
    let nets = ["first", "second"].map(|net| {
        let layout = format!("nets = ['{net}'], layout = {{ shape = 'ellipse', center_m = [0, 0], radii_m = [7000, 4000], width_m = 1000 }}");
        format!(
            "{{ name = '{net}-crews', kind = 'crew', count = 25, {layout} }},
             {{ name = '{net}-drones', kind = 'drone', count = 12, {layout} }},
             {{ name = '{net}-gateways', kind = 'repeater', count = 2, backhaul = 'hub', {layout} }},"
        )
    });
    let report = simulate_text(&format!(
        "name = 'overlap'
         duration_s = 30
         channel = {{ radio = 'ip' }}
         jammer = [{{ pattern = 'random', loss = 0.4 }}]
         group = [{}]",
        nets.concat()
    ));
    assert_only_known_violations(&report, &[]);
}

#[test]
fn a_node_with_two_radios_joins_their_nets_through_its_restart_and_key_change() {
    let report = simulate_text(include_str!("../../../../scenarios/two-radios-23.toml"));
    assert_only_known_violations(&report, &[]);
    assert!(report.connected_pair_fraction > 0.9);
    for promise in [Promise::Accountability, Promise::Messages] {
        assert!(report.promises[&promise].checked > 0);
    }
}

/// A few pairs are late, as the known issue "Several large nets" says.
#[test]
fn nets_that_skip_imported_runs_still_get_every_unit_and_each_last_run() {
    let report = simulate_text(include_str!(
        "../../../../scenarios/thinned-imports-146.toml"
    ));
    assert_only_known_violations(&report, &[Clause::LateUpdate]);
    assert!(report.exact_delivery_fraction < 0.8);
    assert!(report.late_pairs.fraction < 0.001);
}

"""The UDP radio between network namespaces with packet loss.

Run it inside a network namespace of its own, as .ci/checks/udp-radio does: it adds a bridge there.
"""

import collections
import socket
import subprocess
import sys
import time

import pytest
from conftest import FIREMESH, MARKUP_CALLSIGN, wait_until

from blackbox.cipher import derive_candidate_keys

LOSS_PERCENT = 30
ETHERNET_TYPE_ALL = 3
HEADER_BYTES = 14 + 20 + 8


def run_command(command):
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def add_radio_interface(index, name="radio0"):
    run_command(f"ip link add port{index} up master air type veth peer {name} netns host{index}")
    run_command(f"ip -netns host{index} address add 192.0.2.1{index}/24 dev {name}")
    run_command(f"ip -netns host{index} link set {name} up")


@pytest.fixture
def namespaces():
    """Three hosts on a bridge. Hosts 0 and 2 do not hear each other."""
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "the namespace is not empty"
    run_command("ip link add air up type bridge mcast_snooping 0")
    prefixes = [f"ip netns exec host{index}" for index in range(3)]
    for index, prefix in enumerate(prefixes):
        run_command(f"ip netns add host{index}")
        run_command(f"{prefix} ip link set lo up")
        add_radio_interface(index)
        out_of_range = f"ip saddr 192.0.2.1{2 - index} drop;" if index != 1 else ""
        rules = f"""table ip radio {{ chain input {{
            type filter hook input priority 0; {out_of_range}
            iifname radio0 numgen random mod 100 < {LOSS_PERCENT} counter drop
        }}; }}"""
        subprocess.run([*prefix.split(), "nft", "-f", "-"], input=rules, text=True, check=True)
    yield prefixes
    for index in range(3):
        run_command(f"ip link delete port{index}")
        run_command(f"ip netns delete host{index}")
    run_command("ip link delete air")


def start_nodes(fleet, namespaces, radio_config):
    return [
        fleet.start_node(
            index,
            fleet.start_serial_receiver(4 + index / 10),
            f"interface = 'radio0'\n{radio_config}",
            prefix.split(),
        )
        for index, prefix in enumerate(namespaces)
    ]


def capture_datagrams(duration_s):
    """Returns the UDP payloads that host 1 sends and hears."""
    datagrams = []
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as capture:
        capture.bind(("port1", ETHERNET_TYPE_ALL))
        capture.settimeout(3)
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            packet = capture.recv(2048)
            if packet[12:14] == b"\x08\x00" and packet[23] == socket.IPPROTO_UDP:
                datagrams.append(packet[HEADER_BYTES:])
    return datagrams


def count_repeated_windows(messages):
    windows = collections.Counter(
        message[index : index + 6] for message in messages for index in range(len(message) - 5)
    )
    return windows.total() - len(windows)


for_each_addressing = pytest.mark.parametrize(
    "radio_config", ["", "destinations = ['192.0.2.255:7601']"], ids=["multicast", "broadcast"]
)


@for_each_addressing
def test_positions_cross_two_lossy_hops_in_time(namespaces, fleet, radio_config):
    alpha, _, crew = start_nodes(fleet, namespaces, radio_config)
    assert alpha.wait_until_live(MARKUP_CALLSIGN)["latitude_deg"] == 44.07
    assert crew.wait_until_live("Alpha")["latitude_deg"] == 44.06667
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        for unit in (alpha.find_live_unit(MARKUP_CALLSIGN), crew.find_live_unit("Alpha")):
            # The next update is made 0.5 s after this one, and has 3 s to arrive.
            assert unit["last_heard_ms"] <= 3500
        time.sleep(0.1)
    assert "counter packets 0 " not in run_command(f"{namespaces[0]} nft list ruleset")


@for_each_addressing
def test_radio_that_is_plugged_in_again_is_used_again(namespaces, fleet, radio_config):
    alpha, bravo, _ = start_nodes(fleet, namespaces, radio_config)
    alpha.wait_until_live("Bravo")
    run_command("ip link delete port0")
    wait_until(lambda: not alpha.find_live_unit("Bravo") and not bravo.find_live_unit("Alpha"))
    add_radio_interface(0)
    alpha.wait_until_live("Bravo")
    bravo.wait_until_live("Alpha")


@for_each_addressing
def test_radio_that_is_plugged_in_after_the_start_is_used(namespaces, fleet, radio_config):
    run_command("ip link delete port0")
    alpha, bravo, _ = start_nodes(fleet, namespaces, radio_config)
    alpha.wait_until_live("Alpha")
    add_radio_interface(0)
    alpha.wait_until_live("Bravo")
    bravo.wait_until_live("Alpha")


def wait_for_problem(node, text):
    """With `text` None, it waits until the status names no problem."""

    def has_problem():
        problem = node.fetch_json("status").get("mesh", {}).get("radio_problem", "no answer")
        return problem is None if text is None else text in (problem or "")

    wait_until(has_problem, timeout_s=10)


def wait_for_new_updates(first, second):
    for observer, origin, callsign in [(first, second, "Bravo"), (second, first, "Alpha")]:
        sequence = origin.wait_until_live(callsign)["sequence"]
        wait_until(
            lambda node=observer, name=callsign, least=sequence: (
                node.wait_until_live(name)["sequence"] > least
            )
        )


def test_each_network_fault_is_named_and_the_radio_works_after_it(namespaces, fleet):
    alpha, bravo, _ = start_nodes(fleet, namespaces, "")
    wait_for_new_updates(alpha, bravo)
    ip, nft = "ip -netns host0", f"{namespaces[0]} nft"
    run_command(f"{ip} link add br0 up type bridge")
    run_command(f"{nft} add table ip firewall")
    for hook in ["input", "output"]:
        run_command(f"{nft} add chain ip firewall {hook} {{ type filter hook {hook} priority 1; }}")
    block, unblock = f"{nft} add rule ip firewall {{}} udp dport 7601 drop", f"{nft} flush ruleset"
    for fault, text, repair in [
        (
            f"{ip} address flush dev radio0",
            "has no IPv4 address",
            f"{ip} address add 192.0.2.10/24 dev radio0",
        ),
        (f"{ip} link set radio0 down", "is down", f"{ip} link set radio0 up"),
        ("ip link set port0 down", "has no carrier", "ip link set port0 up"),
        (f"{ip} link set radio0 master br0", 'interface = "br0"', f"{ip} link delete br0"),
        (block.format("output"), "cannot send to", f"{nft} flush chain ip firewall output"),
        (block.format("input"), "the firewall", unblock),
    ]:
        run_command(fault)
        wait_for_problem(alpha, text)
        run_command(repair)
        wait_for_new_updates(alpha, bravo)
    wait_for_problem(alpha, None)


def test_settings_that_cannot_work_are_named(namespaces, fleet):
    cases = [
        ("listen = '192.0.2.10:7602'", "check listen"),
        ("destinations = ['192.168.1.255:7601']", "not the broadcast address"),
        ("destinations = ['192.0.2.12:7601']", "only this node's own address"),
    ]
    nodes = [
        fleet.start_node(
            index,
            fleet.start_serial_receiver(4),
            f"interface = 'radio0'\n{config}",
            namespaces[index].split(),
        )
        for index, (config, _) in enumerate(cases)
    ]
    nodes[0].wait_until_live("Alpha")
    for node, (_, text) in zip(nodes, cases, strict=True):
        wait_for_problem(node, text)


@pytest.mark.parametrize("destination", ["239.255.70.77", "192.0.2.255"])
def test_listen_on_the_own_address_receives_the_mesh(namespaces, fleet, destination):
    alpha, bravo = (
        fleet.start_node(
            index,
            fleet.start_serial_receiver(4),
            f"listen = '192.0.2.1{index}:7601'\ndestinations = ['{destination}:7601']",
            namespaces[index].split(),
        )
        for index in range(2)
    )
    wait_for_new_updates(alpha, bravo)
    wait_for_problem(alpha, None)


def test_only_interface_is_used_again_under_another_name(namespaces, fleet):
    alpha, bravo = (
        fleet.start_node(index, fleet.start_serial_receiver(4), "", namespaces[index].split())
        for index in range(2)
    )
    wait_for_new_updates(alpha, bravo)
    run_command("ip link delete port0")
    wait_for_problem(alpha, "no network interface")
    add_radio_interface(0, "radio1")
    wait_for_new_updates(alpha, bravo)
    wait_for_problem(alpha, None)


def test_group_that_another_program_has_joined_is_not_received(namespaces, fleet):
    alpha, _ = (
        fleet.start_node(index, fleet.start_serial_receiver(4), config, namespaces[index].split())
        for index, config in enumerate(["", "destinations = ['239.255.70.78:7601']"])
    )
    alpha.wait_until_live("Alpha")
    client = (
        "from socket import *; client = socket(type=SOCK_DGRAM); client.settimeout(25);"
        "client.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1); client.bind(('239.255.70.78', 7601));"
        "membership = inet_aton('239.255.70.78') + inet_aton('192.0.2.10');"
        "client.setsockopt(IPPROTO_IP, IP_ADD_MEMBERSHIP, membership);"
        "[client.recv(2048) for _ in range(8)]"
    )
    subprocess.run([*namespaces[0].split(), sys.executable, "-c", client], check=True)
    assert alpha.fetch_json("status")["mesh"]["heard_airtime_fraction"] == 0
    assert not alpha.find_live_unit("Bravo")


def test_unicast_cot_does_not_follow_the_default_route_to_the_radio(namespaces, fleet):
    run_command("ip -netns host1 route add default via 192.0.2.10")
    config = fleet.start_serial_receiver(4) + "output.cot.udp_destination = '198.51.100.2:4242'"
    bravo = fleet.start_node(1, config, "interface = 'radio0'", namespaces[1].split())
    # Host 0 would lose some of the requests for its address.
    run_command("ip -netns host1 neighbour replace 192.0.2.10 lladdr 2:0:0:0:0:1 dev radio0")
    bravo.wait_until_live("Bravo")
    assert not any(b"<event" in datagram for datagram in capture_datagrams(3))
    run_command("ip -netns host1 route add 198.51.100.0/24 via 192.0.2.10")
    wait_until(lambda: any(b"<event" in datagram for datagram in capture_datagrams(1)))


def test_unicast_cot_reaches_an_address_of_its_own_host(namespaces, fleet):
    run_command("ip -netns host1 route add default via 192.0.2.10")
    run_command("ip -netns host1 address add 198.51.100.2/32 dev radio0")
    config = fleet.start_serial_receiver(4) + "output.cot.udp_destination = '198.51.100.2:4242'"
    fleet.start_node(1, config, "interface = 'radio0'", namespaces[1].split())
    client = (
        "import socket; client = socket.socket(type=socket.SOCK_DGRAM); client.settimeout(25);"
        "client.bind(('198.51.100.2', 4242)); assert b'<event' in client.recv(65536)"
    )
    subprocess.run([*namespaces[1].split(), sys.executable, "-c", client], check=True)


@pytest.mark.parametrize(
    ("route", "output_config", "prefix"),
    [
        ("198.0.0.0/8", "output.cot.udp_destination = '198.51.100.2:4242'", b"<?xml"),
        ("default", "output.mavlink.link = 'udpout:198.51.100.2:14550'", b"\xfd\x09\0\0"),
    ],
    ids=["cot", "mavlink"],
)
def test_output_for_an_unplugged_device_stays_off_the_radio(
    namespaces, fleet, route, output_config, prefix
):
    run_command(f"ip -netns host1 route add {route} via 192.0.2.10")
    run_command("ip -netns host1 neighbour replace 192.0.2.10 lladdr 2:0:0:0:0:1 dev radio0")
    config = fleet.start_serial_receiver(4) + output_config
    bravo = fleet.start_node(1, config, "interface = 'radio0'", namespaces[1].split())
    bravo.wait_until_live("Bravo")
    assert not any(datagram.startswith(prefix) for datagram in capture_datagrams(8))
    run_command("ip -netns host1 route add 198.51.100.2/32 via 192.0.2.10")
    wait_until(lambda: any(datagram.startswith(prefix) for datagram in capture_datagrams(1)))


def test_interface_may_be_omitted_only_on_a_host_with_one(namespaces, fleet):
    alpha, bravo = (
        fleet.start_node(index, fleet.start_serial_receiver(4), "", namespaces[index].split())
        for index in range(2)
    )
    alpha.wait_until_live("Bravo")
    bravo.wait_until_live("Alpha")

    run_command("ip link add port3 up master air type veth peer uplink0 netns host2")
    (directory,) = fleet.directory.glob("units/0002-*")
    command = [*namespaces[2].split(), FIREMESH, "node", "--config", directory / "node.toml"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=10, check=False)
    run_command("ip link delete port3")
    assert result.returncode == 2
    assert "radio0" in result.stderr
    assert "uplink0" in result.stderr


def test_neighbours_see_each_other_when_no_node_may_relay(namespaces, fleet):
    alpha, bravo, _ = start_nodes(fleet, namespaces, "may_relay = false")
    bravo.wait_until_live(MARKUP_CALLSIGN)
    alpha.wait_until_live("Bravo")


def test_capture_holds_only_ciphertext(namespaces, fleet):
    alpha, _, _ = start_nodes(fleet, namespaces, "")
    alpha.wait_until_live(MARKUP_CALLSIGN)
    datagrams = capture_datagrams(8)
    assert len(datagrams) >= 30

    # A second library must decrypt every datagram. The hop keys are among the identity's bytes.
    keys = derive_candidate_keys((alpha.directory / "identity.key").read_bytes())
    frames = [
        frame for datagram in datagrams for key in keys if (frame := key.decrypt_datagram(datagram))
    ]
    assert len(frames) == len(datagrams)
    assert sum(map(len, datagrams)) - sum(map(len, frames)) == 9 * len(frames)
    # Stationary units repeat themselves, and no repetition may show on the wire.
    assert count_repeated_windows(frames) > 0
    assert count_repeated_windows(datagrams) == 0

"""Two radio nets and a command post behind kernel NAT, 600 ms and 1% loss from their hubs.

Run it inside network and mount namespaces of its own, as .ci/checks/backhaul does. That namespace
is the router, and each site has one behind it. A site's radios share its loopback.
"""

import contextlib
import datetime
import fcntl
import os
import queue
import random
import shutil
import socket
import struct
import subprocess
import threading
import time

import pytest
from conftest import API_PORT, FIREMESH, Fleet, Node, wait_until

UNIT_LIST = """callsign,kind,Mesh Net
West,crew,west
WestGate,crew,west
East,crew,east
EastGate,crew,east
Post,viewer,
Hub1,viewer,
Hub2,viewer,
"""
SITES = ["west", "east", "post"]
CLIENT_CONFIG = "backhaul.hubs = ['hub1.test', 'hub2.test']\n"
ONE_WAY_DELAY_S = 0.3
LOSS = 0.01
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001


def run_commands(commands):
    for command in commands.strip().splitlines():
        subprocess.run(command.split(), check=True)


class SatelliteLink:
    """Two TUN devices with a delay between them. Not every kernel has netem."""

    def __init__(self, names):
        self.is_cut = False
        devices = [os.open("/dev/net/tun", os.O_RDWR) for _ in names]
        for device, name in zip(devices, names, strict=True):
            request = struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_HEADER)
            fcntl.ioctl(device, TUNSETIFF, request)
        for source, sink in (devices, devices[::-1]):
            packets = queue.SimpleQueue()
            for target, device in ((self.read_packets, source), (self.write_packets, sink)):
                threading.Thread(target=target, args=(device, packets), daemon=True).start()

    def read_packets(self, device, packets):
        generator = random.Random(device)
        while packet := os.read(device, 65536):
            if not self.is_cut and generator.random() >= LOSS:
                packets.put((time.monotonic() + ONE_WAY_DELAY_S, packet))

    def write_packets(self, device, packets):
        while True:
            due_time, packet = packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            # The device may be down.
            with contextlib.suppress(OSError):
                os.write(device, packet)


@pytest.fixture(scope="module")
def link(tmp_path_factory):
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "the namespace is not empty"
    link = SatelliteLink(["uplink", "downlink"])
    hosts_file = tmp_path_factory.mktemp("names") / "hosts"
    hosts_file.write_text("198.51.100.11 hub1.test\n198.51.100.12 hub2.test\n")
    # The hubs have no route to the sites' addresses.
    run_commands(f"""
        mount --bind {hosts_file} /etc/hosts
        ip netns add hubs
        ip link set downlink netns hubs
        ip -netns hubs address add 198.51.100.11/24 dev downlink
        ip -netns hubs address add 198.51.100.12/24 dev downlink
        ip -netns hubs link set downlink up
        ip -netns hubs link set lo up
        ip address add 198.51.100.1/24 dev uplink
        ip link set uplink up
        nft add table ip nat
        nft add chain ip nat out {{ type nat hook postrouting priority 100 ; }}
        nft add rule ip nat out oifname uplink masquerade random
    """)
    with open("/proc/sys/net/ipv4/ip_forward", "w") as file:
        file.write("1")
    for index, site in enumerate(SITES):
        run_commands(f"""
            ip netns add {site}
            ip link add name to-{site} up type veth peer name wan netns {site}
            ip address add 10.0.{index}.1/24 dev to-{site}
            ip -netns {site} address add 10.0.{index}.2/24 dev wan
            ip -netns {site} link set wan up
            ip -netns {site} link set lo up
            ip -netns {site} route add default via 10.0.{index}.1
        """)
    return link


@pytest.fixture
def fleet(tmp_path, link):
    fleet = Fleet(tmp_path, UNIT_LIST)
    yield fleet
    fleet.close()


def start_node(fleet, directory_name, site, host_number, config):
    directory, host = fleet.directory / "units" / directory_name, f"127.0.0.{host_number}"
    (directory / "node.toml").write_text(f"api.listen = '{host}:{API_PORT}'\n{config}")
    prefix = ["ip", "netns", "exec", site]
    fleet.start_process([*prefix, FIREMESH, "node", "--config", directory / "node.toml"])
    return Node(directory, host, prefix)


def start_radio_node(fleet, directory_name, site, host_number, config=""):
    peers = [f"127.0.0.{number}:17601" for number in (2, 3, 4) if number != host_number]
    radio = f"radio.udp = {{ listen = '127.0.0.{host_number}:17601', destinations = {peers} }}\n"
    receiver = fleet.start_serial_receiver(4 + 10 * SITES.index(site) + host_number / 10)
    return start_node(fleet, directory_name, site, host_number, config + radio + receiver)


def start_incident(fleet):
    """Returns the viewer and the two crews, once each shows the others."""
    for number in (1, 2):
        config = f"backhaul.listen = '198.51.100.1{number}:7602'"
        start_node(fleet, f"000{4 + number}-hub{number}", "hubs", 1 + number, config)
    west = start_radio_node(fleet, "0000-west", "west", 2)
    start_radio_node(fleet, "0001-westgate", "west", 3, CLIENT_CONFIG)
    east = start_radio_node(fleet, "0002-east", "east", 2)
    start_radio_node(fleet, "0003-eastgate", "east", 3, CLIENT_CONFIG)
    viewer = start_node(fleet, "0004-post", "post", 2, CLIENT_CONFIG)
    wait_until_joined(viewer, west, east)
    return viewer, west, east


def wait_until_joined(viewer, west, east):
    for node, callsign in ((viewer, "West"), (viewer, "East"), (west, "East"), (east, "West")):
        node.wait_until_live(callsign)


def list_hub_problems(node):
    return [hub["problem"] for hub in node.fetch_json("status")["mesh"]["backhaul"]["hubs"]]


def check_viewer(viewer, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        for callsign in ("West", "East"):
            before_s = time.time()
            unit = viewer.find_live_unit(callsign)
            fix_s = datetime.datetime.fromisoformat(unit["fix_time"]).timestamp()
            assert before_s - 0.2 <= fix_s + unit["age_ms"] / 1000 <= time.time() + 0.2
            assert fix_s + unit["age_max_ms"] / 1000 >= before_s
        time.sleep(0.2)


def test_viewer_shows_both_nets_through_a_new_address_a_dead_hub_and_a_cut(fleet, link):
    viewer, west, east = start_incident(fleet)
    wait_until(lambda: list_hub_problems(viewer) == [None, None])
    check_viewer(viewer, 3)
    peers = viewer.fetch_json("status")["mesh"]["backhaul"]["peers"]
    assert min(peer["round_trip_ms"] for peer in peers) >= 2000 * ONE_WAY_DELAY_S - 2

    run_commands("""
        ip address delete 198.51.100.1/24 dev uplink
        ip address add 198.51.100.2/24 dev uplink
    """)
    check_viewer(viewer, 7)
    assert list_hub_problems(viewer) == [None, None]

    first_hub = fleet.processes.pop(0)
    first_hub.kill()
    first_hub.wait()
    check_viewer(viewer, 7)

    link.is_cut = True
    wait_until(lambda: not viewer.find_live_unit("West") and all(list_hub_problems(viewer)))
    assert west.find_live_unit("WestGate")
    link.is_cut = False
    wait_until_joined(viewer, west, east)
    check_viewer(viewer, 2)


def test_clone_with_one_device_in_each_net_is_marked_everywhere(fleet):
    units = fleet.directory / "units"
    shutil.copytree(units / "0000-west", units / "clone")
    nodes = start_incident(fleet)
    start_radio_node(fleet, "clone", "east", 4)
    for node in nodes:
        marked_keys = wait_until(lambda node=node: node.fetch_json("status")["marked_keys"])
        assert marked_keys == [{"unit": 0, "epoch": 0}]


def test_node_with_two_radios_joins_their_nets_without_a_hub(fleet):
    def format_radio(port, own_number, peer_number):
        own, peer = (f"127.0.0.{number}:{port}" for number in (own_number, peer_number))
        return f"{{ listen = '{own}', destinations = ['{peer}'] }}"

    def start_unit(directory_name, number, config):
        receiver = fleet.start_serial_receiver(4 + number / 10)
        return start_node(fleet, directory_name, "west", number, receiver + config)

    west = start_unit("0000-west", 2, f"radio.udp = {format_radio(17601, 2, 3)}")
    east = start_unit("0002-east", 4, f"radio.udp = {format_radio(17603, 4, 3)}")
    radios = f"""radio.udp = {format_radio(17601, 3, 2)}
        second_radio = {{ net = 'East', udp = {format_radio(17603, 3, 4)} }}"""
    gateway = start_unit("0001-westgate", 3, radios)
    wait_until_joined(gateway, west, east)
    east.wait_until_live("WestGate")
    mesh = gateway.fetch_json("status")["mesh"]
    assert mesh["backhaul"] is None
    assert mesh["second_radio"]["net"] == "east"
    wait_until(lambda: gateway.fetch_json("status")["mesh"]["second_radio"]["sent_import_count"])

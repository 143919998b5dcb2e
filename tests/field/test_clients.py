"""gpsd, pymavlink and pytak against running nodes."""

import asyncio
import configparser
import contextlib
import datetime
import itertools
import json
import math
import os
import subprocess
import time
import tty
from xml.etree import ElementTree

import pytak
import pytest
from conftest import (
    API_PORT,
    FIREMESH,
    MARKUP_CALLSIGN,
    REPOSITORY,
    find_free_port,
    format_epoch,
    format_sentence,
    wait_until,
)
from pymavlink import mavutil

SCHEMA_DIRECTORY = REPOSITORY.parent / "shared/samples/cot"


def test_track_from_gpsfake_reaches_a_peer(fleet):
    start_s = int(time.time())
    log_file = fleet.directory / "track.log"
    epochs = (format_epoch(start_s + second, 4 + second * 0.001) for second in range(120))
    log_file.write_text("".join(epochs))
    port = find_free_port()
    config = f"position.gpsd.link = 'tcp:127.0.0.1:{port}'"
    # The nodes start first, so they must keep trying to connect.
    fleet.start_node(0, config)
    bravo = fleet.start_node(1, config)
    fleet.start_process(["gpsfake", "-1", "-q", "-c", "0.5", "-P", str(port), log_file])

    fixes = {}
    deadline = time.monotonic() + 40
    while len(fixes) < 6:
        assert time.monotonic() < deadline
        unit = bravo.wait_until_live("Alpha")
        fixes[datetime.datetime.fromisoformat(unit["fix_time"]).timestamp() - start_s] = unit
        time.sleep(0.2)
    for second, unit in fixes.items():
        assert unit["latitude_deg"] == pytest.approx(44 + (4 + second * 0.001) / 60, abs=0.6e-5)
        assert unit["longitude_deg"] == -121.3
        assert (unit["altitude_hae_m"], unit["velocity_north_mps"]) == (1108, 2)


def test_one_of_two_gpsfake_receivers_is_read(fleet):
    start_s = int(time.time())
    log_files = [fleet.directory / f"receiver-{index}.log" for index in range(2)]
    # Each receiver misses other epochs, so a node that reads both alternates between them.
    filler = format_sentence("GPTXT,01,01,02,idle") * 2
    for index, log_file in enumerate(log_files):
        epochs = (
            filler if second % 4 == 2 * index else format_epoch(start_s + second, 3 + 0.03 * index)
            for second in range(120)
        )
        log_file.write_text("".join(epochs))
    port = find_free_port()
    alpha = fleet.start_node(0, f"position.gpsd.link = 'tcp:127.0.0.1:{port}'")
    # gpsfake waits once for each sentence of each log.
    fleet.start_process(["gpsfake", "-1", "-q", "-c", "0.25", "-P", str(port), *log_files])
    latitudes_deg = set()
    for _ in range(30):
        latitudes_deg.add(alpha.wait_until_live("Alpha")["latitude_deg"])
        time.sleep(0.2)
    assert latitudes_deg in ({44.05}, {44.0505})


def rewrite_sentences(text, old, new):
    return "".join(format_sentence(line[1:-3].replace(old, new)) for line in text.splitlines())


def start_gpsfake(fleet, format_epochs):
    """Starts Alpha on a gpsd with a receiver for each function of the time."""
    start_s, port = int(time.time()), find_free_port()
    log_files = [fleet.directory / f"receiver-{index}.log" for index in range(len(format_epochs))]
    for log_file, format_log_epoch in zip(log_files, format_epochs, strict=True):
        log_file.write_text("".join(format_log_epoch(start_s + second) for second in range(120)))
    delay_s = 1 / sum(function(start_s).count("$") for function in format_epochs)
    fleet.start_process(["gpsfake", "-1", "-q", "-c", str(delay_s), "-P", str(port), *log_files])
    return fleet.start_node(0, f"position.gpsd.link = 'tcp:127.0.0.1:{port}'")


def test_height_without_a_separation_does_not_come_from_gpsds_grid(fleet):
    def format_own_epoch(time_s):
        return rewrite_sentences(format_epoch(time_s, 4), "-19.6", "")

    # EGM96 gives -19.8 m.
    assert (
        start_gpsfake(fleet, [format_own_epoch]).wait_until_live("Alpha")["altitude_hae_m"] == 1108
    )


@pytest.mark.parametrize(
    "body", ["GPGSA,A,2,01,02,03,,,,,,,,,,5.0,1.0,1.7", "GPDTM,NAS,,0.0050,N,0.0600,E,0.0,W84"]
)
def test_second_gpsfake_receiver_costs_neither_height_nor_fix(fleet, body):
    def format_other_epoch(time_s):
        epoch = rewrite_sentences(format_epoch(time_s, 4.01), "1127.4", "")
        return format_sentence(body) + epoch

    def format_own_epoch(time_s):
        return format_sentence("GPTXT,01,01,02,idle") + format_epoch(time_s, 4)

    alpha = start_gpsfake(fleet, [format_other_epoch, format_own_epoch])
    for _ in range(10):
        unit = alpha.wait_until_live("Alpha")
        assert (unit["latitude_deg"], unit["altitude_hae_m"]) == (44.06667, 1108)
        time.sleep(0.2)


def test_receiver_behind_gpsd_is_asked_for_its_datum(fleet):
    """The receiver is on NAD27, and says so only when asked."""
    controller, device = os.openpty()
    tty.setraw(device)
    os.set_blocking(controller, False)
    os.chmod(os.ttyname(device), 0o666)
    port = find_free_port()
    fleet.start_process(["gpsd", "-N", "-n", "-S", str(port), os.ttyname(device)])
    alpha = fleet.start_node(0, f"position.gpsd.link = 'tcp:127.0.0.1:{port}'")
    deadline = time.monotonic() + 40
    while "datum" not in str(alpha.fetch_json("status").get("position_source")):
        assert time.monotonic() < deadline
        assert not alpha.find_live_unit("Alpha"), "a NAD27 position counted as WGS 84"
        time.sleep(1 - time.time() % 1)
        text = format_epoch(round(time.time()), 4)
        with contextlib.suppress(BlockingIOError):
            if b"GPQ,DTM" in os.read(controller, 4096):
                text = format_sentence("GPDTM,NAS,,0.0050,N,0.0600,E,0.0,W84") + text
        os.write(controller, text.encode())


class Autopilot:
    """Like ArduPilot, it stamps GPS_RAW_INT with its uptime, and streams only on request."""

    def __init__(self, address, system_id, latitude, geoid_separation_mm):
        self.link = mavutil.mavlink_connection(address, source_system=system_id, source_component=1)
        self.system_id = system_id
        self.latitude = latitude
        self.geoid_separation_mm = geoid_separation_mm
        self.boot_time_s = time.time() - 100
        self.requested_ids = set()
        self.reports = []

    def exchange_messages(self):
        mav = self.link.mav
        mav.heartbeat_send(2, 3, 0, 0, 4)
        while message := self.link.recv_msg():
            assert message.get_type() != "BAD_DATA"
            if message.get_type() == "COMMAND_LONG":
                assert (message.command, message.target_system) == (511, self.system_id)
                self.requested_ids.add(int(message.param1))
            elif message.get_type() == "ADSB_VEHICLE":
                self.reports.append(message)
        if self.requested_ids >= {2, 24, 33}:
            now_s = time.time()
            uptime_ms = int((now_s - self.boot_time_s) * 1000)
            position = (self.latitude, -1_213_000_000, 1_200_000)
            ellipsoid_mm = position[2] + self.geoid_separation_mm
            mav.gps_raw_int_send(uptime_ms * 1000, 3, *position, 90, 90, 500, 9000, 9, ellipsoid_mm)
            mav.system_time_send(int(now_s * 1e6), uptime_ms)
            mav.global_position_int_send(uptime_ms, *position, 50_000, 0, 500, -250, 0)


def test_two_pymavlink_autopilots_see_each_other(fleet):
    alpha_address, bravo_address = (f"{host}:14540" for host in fleet.hosts[:2])
    # The receivers' geoids differ, so equal sea-level heights are 3 m apart.
    alpha = Autopilot(f"udpout:{alpha_address}", 1, 440_680_000, -20_000)
    bravo = Autopilot(f"tcpin:{bravo_address}", 7, 440_690_000, -23_000)
    for index, link, system_id in [
        (0, f"udpin:{alpha_address}", 1),
        (1, f"tcp:{bravo_address}", 7),
    ]:
        table = f"{{ link = '{link}', system_id = {system_id} }}"
        fleet.start_node(index, f"position.mavlink = {table}\noutput.mavlink = {table}")

    deadline = time.monotonic() + 30
    while min(len(alpha.reports), len(bravo.reports)) < 6:
        assert time.monotonic() < deadline
        alpha.exchange_messages()
        bravo.exchange_messages()
        time.sleep(0.2)
    for reports, expected in [
        (alpha.reports, ("BRAVO", 0xF00001, 440_690_000, 1_197_000)),
        (bravo.reports, ("ALPHA", 0xF00000, 440_680_000, 1_203_000)),
    ]:
        for report in reports:
            assert (report.callsign, report.ICAO_address, report.lat, report.altitude) == expected
            assert (report.heading, report.hor_velocity, report.ver_velocity) == (9000, 500, 250)
            assert (report.emitter_type, report.altitude_type, report.flags) == (14, 1, 159)
            assert 1 <= report.tslc <= 4


def find_outline(events):
    """Returns the points of the perimeter's shapes, if they join into a ring."""
    points = []
    for index in itertools.count():
        if (event := events.get(f"firemesh-perimeter-{index}")) is None:
            return points if points[:1] == points[-1:] else []
        shape = [link.get("point") for link in ElementTree.fromstring(event).iter("link")]
        assert points[-1:] in ([], shape[:1])
        points += shape


async def receive_events(url, expected_uids):
    """Returns the newest event of each uid, once `expected_uids` and the outline have arrived."""
    parser = configparser.ConfigParser()
    parser["pytak"] = {"COT_URL": url}
    reader, _writer = await pytak.protocol_factory(parser["pytak"])
    worker = pytak.RXWorker(asyncio.Queue(), parser["pytak"], reader)
    events = {}
    while not (expected_uids <= events.keys() and find_outline(events)):
        event = await worker.readcot()
        events[ElementTree.fromstring(event).get("uid")] = event
    return events


def submit_perimeter(fleet, node):
    """Submits a zigzag of 2,000 vertices around the crew, which needs several shapes."""
    ring = []
    for index in range(2000):
        angle, radius_deg = math.tau * index / 2000, 0.2 + 3e-4 * (index % 2)
        ring.append([-121.3 + radius_deg * math.cos(angle), 44.07 + radius_deg * math.sin(angle)])
    polygon = {"type": "Polygon", "coordinates": [ring]}
    (fleet.directory / "fire.geojson").write_text(json.dumps(polygon))
    for arguments in (
        "authority perimeter authority fire.geojson --name <Oak&Elm> --output fire",
        f"submit fire/records.bin --api http://{node.host}:{API_PORT}",
    ):
        subprocess.run([FIREMESH, *arguments.split()], cwd=fleet.directory, check=True)


async def receive_incident(fleet, node, url, expected_uids):
    """Listens first, because datagrams are not kept for a later listener."""
    events = asyncio.create_task(receive_events(url, expected_uids))
    await asyncio.sleep(1)
    await asyncio.to_thread(submit_perimeter, fleet, node)
    return await asyncio.wait_for(events, 20)


@pytest.mark.parametrize(("key", "scheme"), [("tcp_listen", "tcp"), ("udp_destination", "udp+ro")])
def test_pytak_receives_valid_events(fleet, key, scheme):
    address = f"{fleet.hosts[0]}:18087"
    alpha = fleet.start_node(
        0, fleet.start_serial_receiver(4.0) + f"output.cot.{key} = '{address}'"
    )
    fleet.start_node(2, fleet.start_serial_receiver(4.2))
    alpha.wait_until_live(MARKUP_CALLSIGN)

    expected_types = {
        "firemesh-0": "a-f-A-M-H-Q",
        "firemesh-2": "a-f-G-U-C",
        "firemesh-inside_burned_ground-2": "b-a-g",
        "firemesh-perimeter-0": "u-d-f",
        "firemesh-perimeter-1": "u-d-f",
    }
    url = f"{scheme}://{address}"
    events = asyncio.run(receive_incident(fleet, alpha, url, expected_types.keys()))
    roots = {uid: ElementTree.fromstring(event) for uid, event in events.items()}
    assert {uid: roots[uid].get("type") for uid in expected_types} == expected_types
    crew = roots["firemesh-2"]
    assert crew.find("detail/contact").get("callsign") == MARKUP_CALLSIGN
    point = {name: float(value) for name, value in crew.find("point").items()}
    assert (point["lat"], point["lon"], point["hae"]) == (44.07, -121.3, 1108)
    assert crew.find("detail/track").attrib == {"course": "0.00", "speed": "2.00"}

    alert = roots["firemesh-inside_burned_ground-2"]
    assert alert.find("point").attrib == crew.find("point").attrib
    link = {"uid": "firemesh-2", "type": "a-f-G-U-C", "relation": "p-p"}
    assert alert.find("detail/link").attrib == link
    emergency = alert.find("detail/emergency")
    assert (emergency.get("type"), emergency.text) == ("Inside burned ground", MARKUP_CALLSIGN)

    shape = roots["firemesh-perimeter-0"]
    assert shape.find("detail/contact").get("callsign") == "<Oak&Elm> perimeter v1"
    assert max(map(len, events.values())) <= (65_536 if scheme == "tcp" else 1400)
    for text in find_outline(events):
        latitude_deg, longitude_deg = map(float, text.split(","))
        radius_deg = math.hypot(latitude_deg - 44.07, longitude_deg + 121.3)
        assert radius_deg == pytest.approx(0.2, abs=1e-3)

    if not SCHEMA_DIRECTORY.exists():
        pytest.skip(f"the events were not validated: {SCHEMA_DIRECTORY} is absent")
    documents = [(event, "event.xsd") for event in events.values()]
    documents.append((ElementTree.tostring(crew.find("detail/track")), "track.xsd"))
    for document, schema_name in documents:
        command = ["xmllint", "--noout", "--nonet", "--schema", SCHEMA_DIRECTORY / schema_name, "-"]
        subprocess.run(command, input=document, check=True)


async def exchange_beacon(url, event_type, emergency_attributes):
    """Sends an event as ATAK's beacon does, and returns the node's next emergency event."""
    parser = configparser.ConfigParser()
    parser["pytak"] = {"COT_URL": url}
    reader, writer = await pytak.protocol_factory(parser["pytak"])
    worker = pytak.RXWorker(asyncio.Queue(), parser["pytak"], reader)

    async def read_event(uid):
        while (event := ElementTree.fromstring(await worker.readcot())).get("uid") != uid:
            pass
        return event

    if event_type == "b-a-o-can":
        await read_event("firemesh-emergency-2")
    event = pytak.gen_cot_xml(uid="ANDROID-1-9-1-1", cot_type=event_type)
    ElementTree.SubElement(event.find("detail"), "emergency", emergency_attributes).text = "Sam"
    await pytak.TXWorker(asyncio.Queue(), parser["pytak"], writer).send_data(
        pytak.DEFAULT_XML_DECLARATION + b"\n" + ElementTree.tostring(event)
    )
    return await read_event("firemesh-emergency-2")


async def exchange_marker(url):
    """Sends a marker as ATAK's point dropper does, and returns the node's event for its zone."""
    parser = configparser.ConfigParser()
    parser["pytak"] = {"COT_URL": url}
    reader, writer = await pytak.protocol_factory(parser["pytak"])
    marker = pytak.gen_cot_xml(lat=44.1, lon=-121.3, uid="marker-1", cot_type="b-m-p-s-m")
    ElementTree.SubElement(marker.find("detail"), "contact", callsign="Spot fire <1>")
    await pytak.TXWorker(asyncio.Queue(), parser["pytak"], writer).send_data(
        ElementTree.tostring(marker)
    )
    worker = pytak.RXWorker(asyncio.Queue(), parser["pytak"], reader)
    while b'uid="firemesh-zone-' not in (event := await worker.readcot()):
        pass
    return ElementTree.fromstring(event)


def test_marker_from_pytak_becomes_a_spot_fire_and_comes_back(fleet):
    address = f"{fleet.hosts[0]}:18087"
    config = fleet.start_serial_receiver(4.0) + f"output.cot.tcp_listen = '{address}'"
    alpha = fleet.start_node(0, config)
    alpha.wait_until_live("Alpha")
    event = asyncio.run(asyncio.wait_for(exchange_marker(f"tcp://{address}"), 20))
    assert event.find("detail/contact").get("callsign").startswith("Spot fire <1> [until ")
    (zone,) = alpha.fetch_json("zones")["features"]
    assert zone["geometry"] == {"type": "Point", "coordinates": [-121.3, 44.1]}


def test_beacon_from_pytak_raises_and_cancels_the_emergency_of_a_unit_without_a_fix(fleet):
    address = f"{fleet.hosts[2]}:18087"
    crew = fleet.start_node(2, f"output.cot.tcp_listen = '{address}'")
    wait_until(lambda: crew.fetch_json("status"))
    for event_type, attributes in [
        ("b-a-o-tbl", {"type": "911 Alert"}),
        ("b-a-o-can", {"cancel": "true"}),
    ]:
        exchange = exchange_beacon(f"tcp://{address}", event_type, attributes)
        assert asyncio.run(asyncio.wait_for(exchange, 20)).get("type") == event_type
    (emergency,) = crew.fetch_json("messages")["emergencies"]
    assert emergency["text"].startswith("911 Alert from Sam")
    assert emergency["cancelled_by"]["callsign"] == MARKUP_CALLSIGN

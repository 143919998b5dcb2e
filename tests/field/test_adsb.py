"""dump1090 and pymavlink as sources of ADS-B traffic."""

import math
import socket
import time

import pytest
from conftest import find_free_port, wait_until
from pymavlink import mavutil

ADDRESS = 0xA1B2C3
# 550 m north of the drone, which is at 1,108 m.
LATITUDE_DEG, LONGITUDE_DEG, PRESSURE_ALTITUDE_FT = 44.0716, -121.3, 4500
# The number of longitude zones at that latitude.
ZONE_COUNT = 43
CRC_POLYNOMIAL = 0x1FFF409


def encode_squitter(*fields):
    """Returns a DF17 frame in dump1090's raw format. Each field is a value and its width in bits."""
    frame = 0
    for value, width in [(17, 5), (5, 3), (ADDRESS, 24), *fields, (0, 24)]:
        frame = frame << width | value
    remainder = frame
    while remainder >> 24:
        remainder ^= CRC_POLYNOMIAL << (remainder.bit_length() - 25)
    return f"*{frame | remainder:028X};\n"


def encode_position(parity):
    def encode_cpr(degrees, zone_count):
        return math.floor(2**17 * (degrees * zone_count / 360 % 1) + 0.5) % 2**17, 17

    steps = (PRESSURE_ALTITUDE_FT + 1000) // 25
    altitude = [(steps >> 4, 7), (1, 1), (steps & 15, 4)]
    position = encode_cpr(LATITUDE_DEG, 60 - parity), encode_cpr(LONGITUDE_DEG, ZONE_COUNT - parity)
    return encode_squitter((11, 5), (0, 3), *altitude, (parity, 2), *position)


def encode_velocity():
    """100 knots to the south, in level flight."""
    return encode_squitter((19, 5), (1, 3), (0, 5), (1, 11), (1, 1), (101, 10), (1, 11), (0, 10))


def test_aircraft_from_dump1090_reaches_the_alerts_the_autopilot_and_tak(fleet):
    raw_port, basestation_port = find_free_port(), find_free_port()
    ports = {"ri": raw_port, "sbs": basestation_port, "ro": 0, "bi": 0, "bo": 0}
    options = [text for name, port in ports.items() for text in (f"--net-{name}-port", str(port))]
    fleet.start_process(
        [
            "dump1090-mutability",
            "--net-only",
            "--quiet",
            "--net-bind-address",
            "127.0.0.1",
            *options,
        ]
    )
    host = fleet.hosts[0]
    autopilot = mavutil.mavlink_connection(f"tcpin:{host}:14540")
    alpha = fleet.start_node(
        0,
        fleet.start_serial_receiver(4.0)
        + f"adsb.link = 'tcp:127.0.0.1:{basestation_port}'\n"
        + f"output.mavlink.link = 'tcp:{host}:14540'\noutput.cot.tcp_listen = '{host}:18087'",
    )
    alpha.wait_until_live("Alpha")
    transponder = socket.create_connection(("127.0.0.1", raw_port))
    messages = {}

    def exchange_messages():
        transponder.sendall((encode_position(0) + encode_position(1) + encode_velocity()).encode())
        while message := autopilot.recv_msg():
            if message.get_type() != "STATUSTEXT" or "ADS-B" in message.text:
                messages[message.get_type()] = message
        return {"ADSB_VEHICLE", "STATUSTEXT"} <= messages.keys()

    wait_until(exchange_messages)
    (aircraft,) = alpha.fetch_json("adsb")["aircraft"]
    position_deg = aircraft["latitude_deg"], aircraft["longitude_deg"]
    assert position_deg == pytest.approx((LATITUDE_DEG, LONGITUDE_DEG), abs=1e-4)
    assert (aircraft["altitude_hae_m"], aircraft["velocity_north_mps"]) == (1372, -51.5)
    (alert,) = alpha.fetch_json("alerts")["alerts"]
    assert (alert["kind"], alert["adsb_aircraft"]["address"]) == ("aircraft_conflict", "A1B2C3")
    # The pressure altitude allows the drone's own level.
    assert messages["ADSB_VEHICLE"].altitude == pytest.approx(1_127_400, abs=1000)
    assert messages["STATUSTEXT"].text.startswith("Aircraft A1B2C3 on ADS-B")
    with socket.create_connection((host, 18087), timeout=5) as client:
        stream = bytearray()
        wait_until(lambda: stream.extend(client.recv(65536)) or b"[ADS-B via Alpha]" in stream)


def test_lines_that_waited_in_the_link_keep_their_age(fleet):
    def format_line(address, seconds):
        stamp = f"2027/01/10,10:00:{seconds:06.3f}"
        return f"MSG,3,1,1,{address},1,{stamp},{stamp},,5000,,,44.07,-121.3,,,0,,0,0\r\n".encode()

    def list_ages_ms():
        tracks = alpha.fetch_json("adsb").get("aircraft", [])
        return {track["address"]: track["age_ms"] for track in tracks}

    with socket.create_server(("127.0.0.1", 0)) as receiver:
        receiver.settimeout(25)
        alpha = fleet.start_node(0, f"adsb.link = 'tcp:127.0.0.1:{receiver.getsockname()[1]}'")
        wait_until(lambda: alpha.fetch_json("status"))
        with receiver.accept()[0] as link:
            link.sendall(format_line("AAAAAA", 0))
            wait_until(lambda: list_ages_ms().get("AAAAAA", 0) >= 3000)
            link.sendall(format_line("BBBBBB", 0.5))
            assert wait_until(lambda: list_ages_ms().get("BBBBBB")) >= 2500


def test_aircraft_from_an_autopilot_is_listed_unless_it_is_ignored(fleet):
    address = f"{fleet.hosts[0]}:14540"
    config = f"position.mavlink.link = 'udpin:{address}'\nadsb.ignored_addresses = ['00000a']"
    alpha = fleet.start_node(0, config)
    autopilot = mavutil.mavlink_connection(f"udpout:{address}", source_system=1, source_component=1)

    def send_traffic():
        for icao_address in [0xA, 0xF00001, ADDRESS]:
            motion = (440_716_000, -1_213_000_000, 1, 1_300_000, 9000, 5000, 0)
            autopilot.mav.adsb_vehicle_send(icao_address, *motion, b"N123", 7, 1, 31, 1200)
        time.sleep(0.1)
        return alpha.fetch_json("adsb").get("aircraft")

    (aircraft,) = wait_until(send_traffic)
    assert (aircraft["callsign"], aircraft["velocity_east_mps"]) == ("N123", 50)
    assert aircraft["age_ms"] >= 1000

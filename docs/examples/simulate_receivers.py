#!/usr/bin/env python3
"""Simulates stationary GNSS receivers for an exercise. See docs/first-incident.md.

Usage: simulate_receivers.py PORT=LATITUDE,LONGITUDE...

Each receiver sends NMEA 0183 to its UDP port on 127.0.0.1 twice a second, with the system's time.
"""

import argparse
import socket
import time
from datetime import UTC, datetime
from functools import reduce
from operator import xor

INTERVAL_S = 0.5


def parse_receiver(text: str) -> tuple[int, float, float]:
    try:
        port_text, position_text = text.split("=")
        latitude_deg, longitude_deg = map(float, position_text.split(","))
        if 0 < int(port_text) < 65536 and abs(latitude_deg) <= 90 and abs(longitude_deg) <= 180:
            return int(port_text), latitude_deg, longitude_deg
    except ValueError:
        pass
    raise argparse.ArgumentTypeError(f"got {text!r}; expected a value like 7620=44.06,-121.31")


def format_coordinate(value_deg: float, digit_count: int, hemispheres: str) -> str:
    degrees, minutes = divmod(round(abs(value_deg) * 60, 4), 60)
    return f"{degrees:0{digit_count}.0f}{minutes:07.4f},{hemispheres[value_deg < 0]}"


def format_epoch(epoch: datetime, latitude_deg: float, longitude_deg: float) -> bytes:
    clock = f"{epoch:%H%M%S}.{epoch.microsecond // 10_000:02}"
    latitude = format_coordinate(latitude_deg, 2, "NS")
    longitude = format_coordinate(longitude_deg, 3, "EW")
    bodies = [
        f"GPRMC,{clock},A,{latitude},{longitude},0.0,0.0,{epoch:%d%m%y},,,A".encode(),
        f"GPGGA,{clock},{latitude},{longitude},1,12,0.8,1200.0,M,-20.0,M,,".encode(),
    ]
    return b"".join(b"$%s*%02X\r\n" % (body, reduce(xor, body)) for body in bodies)


def main() -> None:
    parser = argparse.ArgumentParser(description="Simulates stationary GNSS receivers.")
    parser.add_argument(
        "receivers", nargs="+", type=parse_receiver, metavar="PORT=LATITUDE,LONGITUDE"
    )
    receivers = parser.parse_args().receivers
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    while True:
        now_s = time.time()
        epoch_s = (now_s // INTERVAL_S + 1) * INTERVAL_S
        time.sleep(epoch_s - now_s)
        epoch = datetime.fromtimestamp(epoch_s, UTC)
        for port, latitude_deg, longitude_deg in receivers:
            sender.sendto(format_epoch(epoch, latitude_deg, longitude_deg), ("127.0.0.1", port))


if __name__ == "__main__":
    main()

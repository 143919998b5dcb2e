"""A GNSS receiver for each device, as a loopback TCP server that speaks NMEA 0183 or gpsd."""

import functools
import json
import math
import operator
import socket
from datetime import UTC, datetime

from .track import Track, TrackPoint

GEOID_SEPARATION_M = -25.5
KNOTS_PER_MPS = 3600 / 1852


class Receiver:
    def __init__(self, track: Track, protocol: str, interval_ms: int) -> None:
        self.interval_ms = interval_ms
        self.track = track
        self.protocol = protocol
        self.has_fix = True
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.setblocking(False)
        self.port: int = self.listener.getsockname()[1]
        self.connections: list[socket.socket] = []

    def send_epoch(self, time_ms: int) -> None:
        if time_ms % self.interval_ms != 0:
            return
        self.accept_connections()
        format_epoch = format_nmea_epoch if self.protocol == "nmea" else format_gpsd_epoch
        # Without a fix, the position is still filled in, as many receivers do.
        text = format_epoch(
            datetime.fromtimestamp(time_ms / 1000, UTC),
            self.track.compute_point(time_ms),
            self.has_fix,
        )
        for connection in list(self.connections):
            try:
                connection.send(text.encode(), socket.MSG_DONTWAIT)
            except OSError:
                self.connections.remove(connection)
                connection.close()

    def accept_connections(self) -> None:
        while True:
            try:
                connection, _ = self.listener.accept()
            except BlockingIOError:
                return
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.connections.append(connection)


def format_nmea_epoch(time: datetime, point: TrackPoint, has_fix: bool) -> str:
    time_of_day = f"{time:%H%M%S}.{time.microsecond // 10_000:02}"
    latitude = format_angle(point.latitude_deg, 2, "NS")
    position = f"{latitude},{format_angle(point.longitude_deg, 3, 'EW')}"
    speed_mps, course_deg = compute_speed_and_course(point)
    status, mode = "AA" if has_fix else "VN"
    heights = f"{point.altitude_hae_m - GEOID_SEPARATION_M:.2f},M,{GEOID_SEPARATION_M},M"
    motion = f"{speed_mps * KNOTS_PER_MPS:.2f},{course_deg:.2f}"
    bodies = [
        f"GNRMC,{time_of_day},{status},{position},{motion},{time:%d%m%y},,,{mode}",
        f"GNGGA,{time_of_day},{position},{int(has_fix)},12,0.8,{heights},,",
    ]
    return "".join(
        f"${body}*{functools.reduce(operator.xor, body.encode()):02X}\r\n" for body in bodies
    )


def format_gpsd_epoch(time: datetime, point: TrackPoint, has_fix: bool) -> str:
    speed_mps, course_deg = compute_speed_and_course(point)
    report = {
        "class": "TPV",
        "mode": 3 if has_fix else 1,
        "time": time.isoformat(timespec="milliseconds").replace("+00:00", "Z"),
        "lat": point.latitude_deg,
        "lon": point.longitude_deg,
        "altHAE": point.altitude_hae_m,
        "altMSL": point.altitude_hae_m - GEOID_SEPARATION_M,
        "speed": speed_mps,
        "track": course_deg,
    }
    return json.dumps(report) + "\r\n"


def format_angle(angle_deg: float, degree_digit_count: int, hemispheres: str) -> str:
    degrees, microminutes = divmod(round(abs(angle_deg) * 60e6), 60_000_000)
    return f"{degrees:0{degree_digit_count}}{microminutes / 1e6:09.6f},{hemispheres[angle_deg < 0]}"


def compute_speed_and_course(point: TrackPoint) -> tuple[float, float]:
    east_mps, north_mps = point.velocity_east_mps, point.velocity_north_mps
    return math.hypot(east_mps, north_mps), math.degrees(math.atan2(east_mps, north_mps)) % 360

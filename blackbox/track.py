"""Known tracks: circles whose position and velocity are functions of time."""

import math
from typing import NamedTuple

ORIGIN_LATITUDE_DEG = 39.9
ORIGIN_LONGITUDE_DEG = -121.2
# The lengths of one degree on the WGS84 ellipsoid at ORIGIN_LATITUDE_DEG.
METRES_PER_LATITUDE_DEG = 111_033
METRES_PER_LONGITUDE_DEG = 85_518
RADIUS_M = 150


class TrackPoint(NamedTuple):
    latitude_deg: float
    longitude_deg: float
    altitude_hae_m: float
    velocity_north_mps: float
    velocity_east_mps: float

    def compute_distance_m(self, latitude_deg: float, longitude_deg: float) -> float:
        return math.hypot(
            (latitude_deg - self.latitude_deg) * METRES_PER_LATITUDE_DEG,
            (longitude_deg - self.longitude_deg) * METRES_PER_LONGITUDE_DEG,
        )


class Track(NamedTuple):
    east_m: float
    north_m: float
    altitude_hae_m: float
    speed_mps: float

    def compute_point(self, time_ms: int) -> TrackPoint:
        angle = time_ms / 1000 * self.speed_mps / RADIUS_M
        sine, cosine = math.sin(angle), math.cos(angle)
        return TrackPoint(
            ORIGIN_LATITUDE_DEG + (self.north_m + RADIUS_M * sine) / METRES_PER_LATITUDE_DEG,
            ORIGIN_LONGITUDE_DEG + (self.east_m + RADIUS_M * cosine) / METRES_PER_LONGITUDE_DEG,
            self.altitude_hae_m + 20 * sine,
            self.speed_mps * cosine,
            -self.speed_mps * sine,
        )

    def compute_center_distance_m(self, other: "Track") -> float:
        return math.hypot(self.east_m - other.east_m, self.north_m - other.north_m)

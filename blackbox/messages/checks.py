"""Compares what each node showed with the messages that nodes confirmed."""

from typing import Any

from ..findings import Findings
from ..record import Event
from ..world import NEVER_MS, World

CHECKS_BY_TOPIC = {
    "emergency": "emergencies",
    "cancellation": "emergencies",
    "emergency_receipt": "emergencies",
    "duty": "duty_states",
    "order": "orders",
    "order_receipt": "orders",
    "zone": "zones",
    "withdrawal": "zones",
}
# The topic that each of these ends.
ENDED_TOPICS = {"cancellation": "emergency", "withdrawal": "zone"}
ALERTS_BY_ZONE_KIND = {"drop_zone": "inside_drop_zone", "no_fly_zone": "inside_no_fly_zone"}
MESSAGE_CHECK_NAMES = list(dict.fromkeys(CHECKS_BY_TOPIC.values()))
# Topics that must reach a node which is connected when they are confirmed within LIVE_DEADLINE_MS.
URGENT_TOPICS = ["emergency", "order"]
LIVE_DEADLINE_MS = 3000
CATCH_UP_DEADLINE_MS = 10_000
# A node may show another's message this long before it is on its disk.
STORAGE_DELAY_MS = 2000
# The default `clear_delay_s`, and a pass.
CLEAR_DELAY_MS = 4000
# A zone's expiry is in whole seconds.
EXPIRY_TOLERANCE_MS = 1200
# The default `drone_overdue_s`, and the age of a last position. Only drones stay silent that long.
OVERDUE_MS = 12_000


def get_claim(message: Event) -> list[Any]:
    subject = message.get("subject", message["id"])
    return [message["topic"], subject, message.get("value"), message["signer"]]


def list_message_checks(world: World) -> set[str]:
    """Returns the checks of the topics that were sent."""
    return {CHECKS_BY_TOPIC[message["topic"]] for message in world.events_by_kind["message"]}


class MessageChecker:
    def __init__(self, world: World, findings: dict[str, Findings]) -> None:
        self.world = world
        self.findings = findings
        self.messages = world.events_by_kind["message"]
        # When each device began to show each message, by message id and device.
        self.shown_ms: dict[str, dict[str, list[int]]] = {
            message["id"]: {message["device"]: [message["time_ms"] - STORAGE_DELAY_MS]}
            for message in self.messages
        }
        # By zone id and device.
        self.zone_last_shown_ms: dict[tuple[str, str], int] = {}
        # By unit id and device.
        self.last_duty_states: dict[tuple[int, str], str] = {}
        self.duty_change_ms: dict[tuple[int, str], int] = {}

    def check_views(self) -> None:
        for view in self.world.events_by_kind["message_view"]:
            sent = [message for message in self.messages if message["sent_ms"] <= view["time_ms"]]
            sent_claims = [get_claim(message) for message in sent]
            for claim in view["claims"]:
                self.record_result(claim[0], view, claim in sent_claims, f"shows unsigned {claim}")
                if claim[0] == "zone":
                    self.zone_last_shown_ms[claim[1], view["device"]] = view["time_ms"]
                if claim[0] == "duty":
                    self.track_duty_change(view, claim)
            if self.world.devices[view["device"]].running.covers(view["sent_ms"], view["time_ms"]):
                for message in sent:
                    self.check_message(view, message, sent)
                self.check_silent_units(view, sent)
                self.check_zones(view, [each for each in sent if each["topic"] == "zone"])

    def track_duty_change(self, view: Event, claim: list[Any]) -> None:
        """Two messages can make the same claim, so only the views tell when it has returned."""
        key = (claim[1], view["device"])
        if self.last_duty_states.get(key, claim[2]) != claim[2]:
            self.duty_change_ms[key] = view["time_ms"]
        self.last_duty_states[key] = claim[2]

    def check_message(self, view: Event, message: Event, sent: list[Event]) -> None:
        claim = get_claim(message)
        topic, subject, value, signer = claim
        is_shown = claim in view["claims"]
        if is_shown and self.find_holding_start_ms(message, view["device"], view) is None:
            self.shown_ms[message["id"]].setdefault(view["device"], []).append(view["time_ms"])
        later_claims = [get_claim(each) for each in sent if each["sent_ms"] > message["sent_ms"]]
        if not self.is_due(view, message):
            return
        is_cancelled = any(each[0] in ENDED_TOPICS and each[1] == subject for each in later_claims)
        if topic in ENDED_TOPICS:
            # A node that never knew the emergency or the zone need not show its end.
            ended = [ENDED_TOPICS[topic], subject]
            is_shown |= not any(each[:2] == ended for each in view["claims"])
        if topic == "duty":
            is_shown |= any(
                each[:2] == claim[:2] and each in view["claims"] for each in later_claims
            )
        self.record_result(topic, view, is_shown or is_cancelled, f"lacks {claim}")
        if topic == "emergency" and not is_cancelled:
            is_listed = ["emergency", signer] in view["alerts"]
            is_first = is_listed and view["alerts"][0][0] == "emergency"
            self.record_result(topic, view, is_first, f"does not alert first on unit {signer}")
        start_ms = self.find_holding_start_ms(message, view["device"], view) or 0
        start_ms = max(start_ms, self.duty_change_ms.get((subject, view["device"]), 0))
        if (
            topic == "duty"
            and value != "on_duty"
            and claim in view["claims"]
            and view["sent_ms"] >= max(start_ms, message["time_ms"]) + CLEAR_DELAY_MS
        ):
            is_quiet = ["overdue", subject] not in view["alerts"]
            self.record_result(topic, view, is_quiet, f"alarms on stood-down unit {subject}")

    def check_silent_units(self, view: Event, sent: list[Event]) -> None:
        """Silence without a stand-down alarms at each node that has caught up."""
        start_ms, end_ms = view["sent_ms"] - OVERDUE_MS, view["time_ms"]
        if not self.world.devices[view["device"]].running.covers(start_ms, end_ms):
            return
        for name, device in self.world.devices.items():
            changes = [e for kind in ["up", "down"] for e in self.world.events_by_kind[kind]]
            changes = [e for e in changes if e["device"] == name and e["time_ms"] <= end_ms]
            last_change = max(changes, key=lambda event: event["time_ms"], default=None)
            if (
                last_change
                and last_change["kind"] == "down"
                and last_change["time_ms"] <= start_ms
                and device.unit_id in view["positioned_ids"]
                and not any(get_claim(each)[:2] == ["duty", device.unit_id] for each in sent)
            ):
                is_overdue = ["overdue", device.unit_id] in view["alerts"]
                self.record_result("duty", view, is_overdue, f"does not alarm on silent {name}")

    def check_zones(self, view: Event, zones: list[Event]) -> None:
        """A zone ends at its expiry, and a hazard alerts on the unit inside while it is shown."""
        allowed_alerts = []
        for zone in zones:
            claim, key = get_claim(zone), (zone["id"], view["device"])
            kind = zone["value"][0]
            alert = [ALERTS_BY_ZONE_KIND.get(kind), zone["inside_unit_id"]]
            if claim in view["claims"]:
                end_ms = zone["time_ms"] + zone["lifetime_ms"] + EXPIRY_TOLERANCE_MS
                self.record_result("zone", view, view["sent_ms"] < end_ms, f"shows expired {kind}")
                if alert[0] and self.is_zone_alert_due(view, zone["inside_unit_id"]):
                    self.record_result("zone", view, alert in view["alerts"], f"lacks {alert}")
            # The zone may arrive between the requests of one view.
            if view["sent_ms"] <= self.zone_last_shown_ms.get(key, NEVER_MS) + CLEAR_DELAY_MS:
                allowed_alerts.append(alert)
        for alert in view["alerts"]:
            if alert[0] in ALERTS_BY_ZONE_KIND.values():
                self.record_result("zone", view, alert in allowed_alerts, f"has the false {alert}")

    def is_zone_alert_due(self, view: Event, unit_id: int) -> bool:
        """A stood-down unit has the alert only while its positions arrive."""
        states = {each[2] for each in view["claims"] if each[:2] == ["duty", unit_id]}
        start_ms = view["sent_ms"] - CATCH_UP_DEADLINE_MS
        peers = self.world.get_component(view["device"], start_ms, view["time_ms"])
        is_reporting = self.world.holders[unit_id][0] in peers
        return unit_id in view["positioned_ids"] and (states <= {"on_duty"} or is_reporting)

    def is_due(self, view: Event, message: Event) -> bool:
        observer, now_ms = view["device"], view["sent_ms"]
        expiry_ms = message["sent_ms"] + message.get("lifetime_ms", NEVER_MS)
        if view["time_ms"] >= expiry_ms - EXPIRY_TOLERANCE_MS:
            return False
        if not self.is_addressed(self.world.devices[observer].unit_id, message):
            return False
        deadline_ms = message["time_ms"] + LIVE_DEADLINE_MS
        if message["topic"] in URGENT_TOPICS and now_ms >= deadline_ms:
            component = self.world.get_component(observer, message["time_ms"], view["time_ms"])
            if message["device"] in component:
                return True
        held_ms = self.find_holding_start_ms(message, observer, view)
        if held_ms is not None and max(held_ms + STORAGE_DELAY_MS, message["time_ms"]) <= now_ms:
            return True
        start_ms = now_ms - CATCH_UP_DEADLINE_MS
        holders = self.world.get_component(observer, start_ms, view["time_ms"])
        return message["time_ms"] <= start_ms and any(
            (self.find_holding_start_ms(message, holder, view) or now_ms) <= start_ms
            for holder in holders
        )

    def is_addressed(self, unit_id: int, message: Event) -> bool:
        if message["topic"] == "order":
            return unit_id in [message["signer"], *message["value"][1]]
        if message["topic"] == "order_receipt":
            order = next(each for each in self.messages if each["id"] == message["subject"])
            return unit_id in [order["signer"], message["signer"]]
        return True

    def find_holding_start_ms(self, message: Event, name: str, view: Event) -> int | None:
        """Returns since when device `name` has had `message`, unless a restart may have lost it."""
        times_ms = self.shown_ms[message["id"]].get(name)
        if not times_ms:
            return None
        is_lost = any(
            times_ms[-1] < restart_ms <= view["time_ms"]
            and (disk != "intact" or restart_ms < times_ms[-1] + STORAGE_DELAY_MS)
            for restart_ms, disk in self.world.devices[name].restarts
        )
        return None if is_lost else times_ms[-1]

    def record_result(self, topic: str, view: Event, is_held: bool, failure: str) -> None:
        findings = self.findings[CHECKS_BY_TOPIC[topic]]
        findings.checked += 1
        if is_held:
            return
        if self.world.stalls.overlaps(view["sent_ms"] - LIVE_DEADLINE_MS, view["time_ms"]):
            findings.inconclusive += 1
        else:
            findings.violations += 1
        time_s = (view["sent_ms"] - self.world.start_ms) / 1000
        findings.add_example(failure, f"{time_s:.1f} s: {view['device']} {failure}")

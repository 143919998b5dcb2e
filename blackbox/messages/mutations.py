"""Faults for the checks of messages, each put into a real record."""

from collections.abc import Callable

from ..record import Event
from ..world import World
from .checks import get_claim

# Returns what a faulty node would have shown.
ViewMutation = Callable[[Event], Event]


def list_view_mutations(world: World) -> list[tuple[str, str, ViewMutation]]:
    def find_messages(topic: str) -> list[Event]:
        return [each for each in world.events_by_kind["message"] if each["topic"] == topic]

    def hide_message(
        message: Event, device: str = "", until_ms: float = float("inf")
    ) -> ViewMutation:
        def mutate(view: Event) -> Event:
            is_hidden = device in ["", view["device"]] and view["sent_ms"] < until_ms
            claims = [each for each in view["claims"] if each != get_claim(message)]
            return {**view, "claims": claims} if is_hidden else view

        return mutate

    def delay_message(message: Event, delay_ms: int) -> ViewMutation:
        return hide_message(message, until_ms=message["time_ms"] + delay_ms)

    def forget_message(message: Event, disk: str) -> ViewMutation:
        restart = next(each for each in world.events_by_kind["restart"] if each["disk"] == disk)
        hide = hide_message(message, restart["device"])
        return lambda view: hide(view) if view["sent_ms"] > restart["time_ms"] else view

    def add_claim(*claim: object) -> ViewMutation:
        return lambda view: {**view, "claims": [*view["claims"], list(claim)]}

    def remove_alerts(kind: str) -> ViewMutation:
        return lambda view: {**view, "alerts": [a for a in view["alerts"] if a[0] != kind]}

    def add_first_alert(*alert: object) -> ViewMutation:
        return lambda view: {**view, "alerts": [list(alert), *view["alerts"]]}

    def list_zone_mutations() -> list[tuple[str, ViewMutation]]:
        safety_zone, drop_zone, no_fly_zone, spot_fire = find_messages("zone")
        hide_withdrawal = hide_message(find_messages("withdrawal")[0])
        moved_zone = {**drop_zone, "value": [*drop_zone["value"][:3], [0, 0]]}
        return [
            ("a confirmed one lost in a kill", hide_message(drop_zone, drop_zone["device"])),
            ("one 1 s late", delay_message(drop_zone, 14_000)),
            ("one that never crosses a heal", hide_message(spot_fire, drop_zone["device"])),
            ("a withdrawal ignored", lambda view: keep_zone(safety_zone)(hide_withdrawal(view))),
            ("one that outlasts its expiry", keep_zone(no_fly_zone)),
            ("one at another position", add_claim(*get_claim(moved_zone))),
            ("a drop zone without its alert", remove_alerts("inside_drop_zone")),
            ("a no-fly zone without its alert", remove_alerts("inside_no_fly_zone")),
            ("an alert on a unit outside", add_first_alert("inside_drop_zone", 0)),
        ]

    def keep_zone(zone: Event) -> ViewMutation:
        keep = add_claim(*get_claim(zone))
        return lambda view: keep(view) if view["sent_ms"] > zone["time_ms"] + 20_000 else view

    zone_mutations = list_zone_mutations() if find_messages("zone") else []
    first, second = find_messages("emergency")
    landing, _, return_to_duty, _ = find_messages("duty")
    order, partitioned_order = find_messages("order")
    command = order["device"]
    addressee = world.holders[second["signer"]][0]
    return [
        ("emergencies", "a confirmed one lost in a kill", forget_message(first, "intact")),
        ("emergencies", "one not relearned after a lost disk", forget_message(first, "empty")),
        ("emergencies", "one 1 s late", delay_message(second, 4000)),
        ("emergencies", "one that never crosses a heal", hide_message(second, command)),
        (
            "emergencies",
            "an unsigned cancellation",
            add_claim("cancellation", first["id"], None, 9),
        ),
        ("emergencies", "a cancellation ignored", hide_message(find_messages("cancellation")[0])),
        (
            "emergencies",
            "an acknowledgement withheld from the crew",
            hide_message(find_messages("emergency_receipt")[0], first["device"]),
        ),
        ("emergencies", "one without its alert", remove_alerts("emergency")),
        ("emergencies", "one below another alert", add_first_alert("untrusted", 0)),
        ("duty_states", "one not relearned after a lost disk", forget_message(landing, "empty")),
        ("duty_states", "a return to duty ignored", hide_message(return_to_duty, command)),
        ("duty_states", "an unsigned stand-down", add_claim("duty", 0, "released", 0)),
        ("duty_states", "a landed drone overdue", add_first_alert("overdue", landing["subject"])),
        ("duty_states", "a silent drone not overdue", remove_alerts("overdue")),
        ("orders", "one 1 s late", delay_message(order, 4000)),
        ("orders", "one that never crosses a heal", hide_message(partitioned_order, addressee)),
        ("orders", "a receipt withheld", hide_message(find_messages("order_receipt")[1], command)),
        ("orders", "an unsigned receipt", add_claim("order_receipt", order["id"], None, 1)),
        *(("zones", description, mutate) for description, mutate in zone_mutations),
    ]

"""Sends messages through a node's API, and records which ones each node shows."""

import json
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from typing import Any

from ..client import LOOPBACK, NodeHandle, fetch_body
from ..clock import compute_next_tick_ms, read_clock_ms, sleep_until
from ..host import Device
from ..record import Recorder

POLL_INTERVAL_MS = 500
# The node waits up to 20 s for its disk.
POST_TIMEOUT_S = 25


def post_message(recorder: Recorder, device: Device, path: str, body: Any, **fields: Any) -> str:
    """Records the node's confirmation with `fields`, and returns the message's id."""
    sent_ms = read_clock_ms()
    with closing(HTTPConnection(LOOPBACK, device.port, timeout=POST_TIMEOUT_S)) as connection:
        connection.request("POST", path, json.dumps(body), {"Content-Type": "application/json"})
        response = connection.getresponse()
        answer = json.load(response)
    if response.status != 200:
        raise HTTPException(f"POST {path} at {device.name} returned {response.status}: {answer}")
    message_id = str(answer["ids"][0])
    recorder.write_event(
        "message",
        device=device.name,
        signer=device.unit_id,
        sent_ms=sent_ms,
        id=message_id,
        **fields,
    )
    return message_id


def poll_messages_forever(recorder: Recorder, handle: NodeHandle) -> None:
    while True:
        sleep_until(compute_next_tick_ms(POLL_INTERVAL_MS, POLL_INTERVAL_MS // 4))
        if (endpoint := handle.get_endpoint()) is None:
            continue
        sent_ms = read_clock_ms()
        try:
            paths = ["/v1/messages", "/v1/zones", "/v1/picture", "/v1/alerts"]
            answers = [json.loads(fetch_body(endpoint.api_port, path)) for path in paths]
        except (OSError, HTTPException) as error:
            name = handle.name
            recorder.write_event("request_failed", device=name, sent_ms=sent_ms, error=str(error))
            continue
        if handle.get_endpoint() == endpoint:
            view = summarize_answers(*answers)
            recorder.write_event("message_view", device=handle.name, sent_ms=sent_ms, **view)


def summarize_answers(messages: Any, zones: Any, picture: Any, report: Any) -> dict[str, Any]:
    """Each element of `claims` is a message's topic, subject, value and signer."""
    claims = []
    for emergency in messages["emergencies"]:
        subject = emergency["id"]
        claims.append(["emergency", subject, emergency["text"], emergency["signed_by"]["unit_id"]])
        if emergency["cancelled_by"]:
            claims.append(["cancellation", subject, None, emergency["cancelled_by"]["unit_id"]])
        for signature in emergency["acknowledged_by"]:
            claims.append(["emergency_receipt", subject, None, signature["unit_id"]])
    for order in messages["orders"]:
        addressees = sorted(order["not_received"] + order["received"] + order["acknowledged"])
        value = [order["text"], addressees]
        claims.append(["order", order["id"], value, order["signed_by"]["unit_id"]])
        claims += [["order_receipt", order["id"], None, each] for each in order["acknowledged"]]
    for zone in zones["features"]:
        value = describe_zone(zone["properties"], zone["geometry"])
        claims.append(["zone", zone["id"], value, zone["properties"]["signed_by"]["unit_id"]])
    for zone in zones["withdrawn"]:
        signer = zone["properties"]["withdrawn_by"]["unit_id"]
        claims.append(["withdrawal", zone["id"], None, signer])
    for unit in picture["units"] + picture["units_without_position"]:
        if unit["duty_set_by"]:
            claims.append(["duty", unit["id"], unit["duty"], unit["duty_set_by"]["unit_id"]])
    return {
        "claims": claims,
        "positioned_ids": [unit["id"] for unit in picture["units"]],
        "alerts": [[alert["kind"], alert["unit_ids"][0]] for alert in report["alerts"] or []],
    }


def describe_zone(properties: Any, geometry: Any) -> list[Any]:
    """Returns the kind, name, radius and centre of a circle."""
    center_deg = [round(each, 5) for each in geometry["coordinates"]]
    return [properties["kind"], properties["name"], properties["radius_m"], center_deg]

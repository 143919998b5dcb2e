"""The hubs, and each gateway's link to them."""

import random

from ..client import LOOPBACK
from ..fleet import Fleet
from ..host import Device
from ..threads import start_thread
from ..transit import MAX_DATAGRAM_BYTES, Address, bind_socket

# A hub accepts connections on its API's port plus this.
HUB_PORT_OFFSET = 2000
LINK_LOSS = 0.01


def connect_to_hubs(fleet: Fleet, device: Device, hubs: list[Device]) -> None:
    """Gives `device` its `[backhaul]` table. It must not be running."""
    addresses = [f"{LOOPBACK}:{start_link(fleet, device, hub)}" for hub in hubs]
    config = f"[backhaul]\nhubs = {addresses}\n"
    if device.placement.is_hub:
        config += f'listen = "{LOOPBACK}:{device.port + HUB_PORT_OFFSET}"\n'
    with (device.directory / "node.toml").open("a") as file:
        file.write(config)
    for hub in hubs:
        fleet.recorder.write_event("link", device=device.name, peer=hub.name)


def start_link(fleet: Fleet, client: Device, hub: Device) -> int:
    """Forwards datagrams both ways unless a partition separates the two. Returns the UDP port."""
    link = bind_socket((LOOPBACK, 0))
    hub_address = (LOOPBACK, hub.port + HUB_PORT_OFFSET)
    generator = random.Random(fleet.random.random())

    def forward_forever() -> None:
        client_address: Address | None = None
        while True:
            datagram, sender = link.recvfrom(MAX_DATAGRAM_BYTES)
            client_address = client_address if sender == hub_address else sender
            side = fleet.forwarder.partition_ports
            is_connected = (client.port in side) == (hub.port in side)
            if client_address and is_connected and generator.random() >= LINK_LOSS:
                link.sendto(datagram, client_address if sender == hub_address else hub_address)

    start_thread(forward_forever)
    return int(link.getsockname()[1])

# A unit that nobody hears

## Problem

A radio that dropped multicast in one direction, or a host that had lost its address, left a unit with a live picture of all others,
an empty list of alerts and no warning. No other node showed it, so no drone avoided it. The node checked only what it received.

## What counts as being heard

| Evidence | Why not alone |
| --- | --- |
| A collector's poll lists the run | A lying collector acknowledges runs and drops them. It is not used. |
| The run comes back in another node's bundle | A collector bundles its own runs, and the only drone among crews always is one. |
| A neighbour sends or lists the node's own bundle | Only forwarders do. A lone drone's crews do neither. |
| A neighbour tags an uplink for this node as its primary collector | It may have last heard the node 3 s before, so this is dated back by that. A backup's tag follows the plan, and is not used. |

The last three are used together, and nothing new is sent. A node is unheard when the newest update that another holds is 6 s old, or
three slots. That is twice the deadline, and leaves 1 s each for the status and the alerts, and 2 s for the autopilot's text.

- A node that makes no updates, or waits for its hop key, expects nothing, so the 6 s start with its first update after a restart.
- A roster without another current unit gives no alarm. A unit whose peers are off or out of range is unheard, which is true.
- A node that receives nothing cannot know, and counts as unheard too. Its alerts say `no_contact`.
- Under a flood an origin may choose its collector by the plan, so a mute collector can miss the alarm while the flood lasts.

## Results

Simulations at 40% loss, on both kinds of radio, with seeds 101 to 105. The timeout was not tuned.

| Run | Result |
| --- | --- |
| Six fleets of 2 to 9 units, at 2 and 0.2 fixes a second: 120 runs of 300 s | No alarm |
| The same fleets at 2 fixes a second, with one unit mute for 15 s: 60 runs | Its alarm starts after 4.7 to 6.3 s, and ends within 1 s of its return |
| `ip-wifi-600`, seed 104, for 40 s | No alarm |

## The host's network

The radio used to open its sockets again after a failed send. But most faults fail no send: without an address the kernel sends from 0.0.0.0, which
receivers drop, and a bridge takes its port's packets. A thread now asks the kernel each second, through netlink and by connecting a probe socket to each destination.
A check on the protocol thread was rejected, because netlink waits while a driver holds the routing lock.

A firewall cannot be queried without privileges. But the host loops multicast and broadcast back through its input rules, so 3 s of sending with nothing
received shows a firewall or a wrong `listen`.

These faults are named and not refused, because an interface's state changes while the node runs, and a node that exits serves no map.

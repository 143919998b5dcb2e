# A new node gave an all-clear before it had the zones

- **Found by:** [a model's test](test-of-zones-and-gateways.md), on real processes. At 30 kbit/s a new node listed no alert and no incomplete reason with 14 of 128 zones.
- **Cause:** `catching_up` ended 10 s after the first contact, whatever messages were still arriving.
- **Fix:** Each digest already has a count and a checksum of the messages. `MessageLag` observes them, and the node is `catching_up` while they differ. It sends the same frames as before.
  In four runs of that case, it was `catching_up` for about 70 s, and then had all 128.

| Rule, all reasoned | Verdict |
| --- | --- |
| Any differing digest | A digest can overtake each new message, so running nodes would flicker. They now get 3 s, and ignore a neighbour that holds fewer. |
| Any agreeing digest ends it | Two new nodes agree with each other. A higher count now stands until the node reaches it, or for 10 s. |
| Ignore a neighbour that answers no request | It looks the same as an honest holder that cannot hear the node, as with [the perimeter](false-perimeter-version.md). |

**Cost.** An insider's false count withholds its neighbours' all-clear, as its false perimeter version could before. It hides no alert.
A node that has been in contact for 10 s, and holds more messages than a neighbour, learns of that neighbour's only once the counts are equal.

In one run each on real processes, every fifth node was polled once a second. In `demo-60`, with an emergency, an order and a restart, none was `catching_up` after the first 12 s.
In `evacuation-60`, which has a flooder of messages, most were for 9 s around the partition and the first emergencies, and one or two at a time for 24 s more.

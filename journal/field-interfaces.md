# Field interfaces

## Which geoid for traffic reports

The mesh carries ellipsoid height, and autopilots compare sea-level heights. The first test of the
EGM96 model compared it with the separations in receivers' logs, with a 3 m tolerance, and failed:
near Shanghai the model gives 11.56 m and the receiver 8.3 m. PROJ's EGM96 grid gives 11.561 m, so
the model was right and the guess that receivers agree with it was wrong.

| Option | Result |
| --- | --- |
| The `egm2008` crate | A 3 degree grid. Not used |
| EGM96 for every report | Off by the autopilot's own table error: 3.3 m in that log |
| The receiving drone's own separation, else EGM96 | The table error cancels in the spacing. Chosen |

## Simplifying a perimeter only outward

The signed payload has 16 KiB, and published perimeters have up to 47,000 vertices, with
self-intersections and confused ring roles. Douglas-Peucker alone cuts off burned ground.

Each ring is simplified by half the tolerance, widened as a line, stripped of holes, and simplified
again. The widening exceeds what both simplifications and the rounding can take back. Widening lines
instead of areas needs no valid polygon. The tolerance starts at 1 m and grows by 1.4 until the
payload fits. No other method was built.

| Input | Vertices | Payload | Growth bound | Whole command |
| --- | --- | --- | --- | --- |
| Eaton 2025 | 2,157 | 3,835 B | 6 m | 0.02 s |
| Oak 2022 | 5,409 | 6,716 B | 6 m | 0.04 s |
| Generated fractal | 50,000 | 10,793 B | 15 m | 0.21 s |
| Generated, with 200 m of noise | 50,001 | 4,165 B | 71 m | 0.94 s |
| 12,000 scattered spot fires | 48,000 | 8,401 B | 369 m | 1.96 s |

The `geojson` crate drops a collection's `properties`, where ArcGIS reports a truncated download.
The refusal test found it, and the flag is now read in a second pass.

## The fallback key on an IP radio

The protocol tunes to a fallback key for 120 ms of each second, and revoked units hold that key.
Encrypting under whichever key is loaded would give them 12% of the traffic. So the radio is told
which key is the fallback, uses it only for records, and accepts the current, the fallback and, for
10 s, the replaced key, because nodes switch by their own clocks.

## Slow Cursor-on-Target clients

Each client's thread encodes a twentieth of the picture just before writing it, so there is no queue
to bound. The kernel's send buffer is the only backlog: it is capped, and a stall of 3 s resets the
connection, which discards it.

## A receiver that is an hour ahead, then corrected

The field test failed: after the correction the node reported "signing" and sent nothing. The first
guess was the slot counter, but it already stored ranges and left the gap free. The node's own chain,
picture entry and uplink schedule still held the future slots. A backward step now discards those, for
the own unit only: discarding other units' entries would let a spoofed receiver and replays move them
backwards. Stale frames with no accepted peer update between them for 3 s raise the time conflict.
They never stop signing, because anyone can send one.

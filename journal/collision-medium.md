# A medium with collisions

**Problem.** The built-in channel is a perfect scheduler. On ns-3's 802.11, `wifi-600` is 10.7% late where that channel gives 0.36%, so every change of the live path
must be tested there. The prototype took 424 s for 30 s, refused terrain, and had no tests.

## The coupling

ns-3 is under the GPL, so it is a child process in lockstep, with text lines. The channel keeps the payloads and applies ranges, keys, jamming and partitions to
what the medium decodes, so a medium can only remove receptions. The harness checks each reported frame's id and times. A socket pair replaces pipes, because it has timeouts.

Terrain goes into the medium's path loss, or blocked pairs would still defer to each other. A partition does not: it is no ridge, and must not double the capacity.

With the 29-byte envelope, the maintained medium gave the prototype's figures on `wifi-600` (10.67% late, p50 1,711 ms, p99 7,565 ms) and on `wifi-60`.

## Speed

The profile is flat: no function has over 5.1%, the kernel has 0.7%, and the coupling's own code 0.5%. So batching the pipe or changing compiler flags cannot gain.
Each frame visits the scattered state of hundreds of radios. Processor seconds for 1 s of open-loop traffic among 600 radios, single runs on a busy machine.
Every variant decoded the same frames at the same radios.

| Variant | Seconds |
| --- | --- |
| Prototype | 11.7, 11.1 |
| mimalloc alone | 9.7 |
| Receptions bypass the MAC, which ignores a broadcast | 10.4 |
| That, and no event for a signal below the interference cutoff | 8.5 |
| That, and huge pages through glibc | 5.8 |
| That, and huge pages through mimalloc (kept) | 5.2 |

On the first 3.5 s of `wifi-600`'s own requests, alternating, the prototype took 19.2, 18.6 and 25.6 s and this one 9.6, 12.3 and 11.4 s. Side by side under more load
they took 32.2, 17.3 and 17.9 s against 17.7, 14.2 and 12.6 s. So the gain is 1.2 to 2.3 times, with byte-identical output.

**Failed.** Enabling huge pages in `main` had no effect, as `smaps` showed: mimalloc has mapped its heap by then. The program now restarts itself with the variable set.

What remains is ns-3's own interference and PHY code, on one thread. Replacing that would end the point of a model that we did not write, so run seeds in parallel with `matrix`.

## Fleet size

95abf6d's live path with the 9-byte envelope, default settings, 40% jamming, seeds 11 to 13.

| Units | Late pairs | p99 | Wall time |
| --- | --- | --- | --- |
| 200 | 547, 0, 0 | 1.4 to 1.6 s | 50 to 59 s |
| 400 | 1,137, 656, 1,492 | 2.3 s | 141 to 156 s |

At 600 units with the 29-byte envelope, the medium lost 54% of the uplinks and 38% of the relayed frames at the receivers in range. A lost uplink was the largest phase of 79% of the late pairs.

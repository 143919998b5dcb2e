# What junk costs a node on a UDP radio

## Problem

A node that hears 20,000 junk frames a second may spend 5% of a core on them. The stand-in hands a node
its frames in batches every 5 ms, so it hid what an IP radio does: one wake-up for each datagram.
`cargo bench -p firemesh --bench junk` sends the `flood` rogue's frames, evenly spaced, to two real
processes with a roster of 600. They cost 20 to 28% of a core. Datagrams that no key decrypted were not
counted at all.

## Options

Each row adds to the one before, and is one 5 s sample on a shared EPYC virtual machine whose other load
varied. The values are the extra share of a core, in percent, for a relay / a follower.

| Change | No hop key | Random | Spoofed | Unknown | Signed | Mixed |
| --- | --- | --- | --- | --- | --- | --- |
| None | 25.0 / 21.9 | 23.3 / 21.2 | 25.6 / 22.5 | 23.4 / 20.3 | 27.7 / 21.6 | 26.9 / 23.0 |
| At most one wake-up in 4 ms | 8.9 / 9.2 | 6.4 / 6.5 | 8.7 / 8.9 | 7.8 / 7.7 | 10.2 / 7.6 | 10.1 / 9.0 |
| ChaCha20-Poly1305 from `ring` | 3.8 / 4.0 | 3.5 / 3.6 | 5.2 / 5.3 | 4.4 / 4.4 | 6.9 / 4.2 | 7.3 / 5.7 |
| 8 ms in a flood, no allocation, `recv` without libc | 3.5 / 3.4 | 3.0 / 2.9 | 4.8 / 4.4 | 3.9 / 3.7 | 6.2 / 3.7 | 6.9 / 5.1 |
| Preallocated lists, system allocator (kept) | 3.5 / 3.5 | 3.2 / 2.9 | 4.9 / 4.5 | 4.0 / 3.8 | 5.8 / 3.6 | 6.5 / 5.0 |
| `recvmmsg`, and repeated pulls refused before decoding | | 3.0 / 2.9 | | | 5.5 / 3.5 | 6.5 / 5.0 |

- The first datagram after a silence is read at once, and the socket is read before every timer fires, so
  a timeout never overlooks a waiting frame. The stand-in's 5 ms batches already impose a like delay.
- The `chacha20poly1305` crate spent about 45% of the node's time on these short messages. The format is
  unchanged, and a test decrypts a datagram with that crate.
- `recvmmsg` was expected to save half a percent. It saved nothing measurable, and was not kept: the
  kernel's time goes to the queue's lock and to copying, not to entering the system call.

Admission's budgets were then cut from 160 failed Ed25519 checks a second to 85. These rows are ranges of four and of three
samples, taken one row after the other on a busy machine, so their difference is barely above the noise.

| Change | Spoofed | Signed | Mixed |
| --- | --- | --- | --- |
| Smaller budgets, repeated pulls refused, and delay measurement | 3.9 to 4.7 / 4.0 to 4.4 | 3.9 to 4.9 / 3.4 to 3.7 | 4.8 to 5.2 / 4.1 to 4.8 |
| 12 ms in a flood (kept) | 3.9 to 4.3 / 3.7 to 4.2 | 4.4 to 4.6 / 2.8 to 3.3 | 4.6 to 5.2 / 3.7 to 4.0 |

## What remains

**A relay under mixed junk is at the limit**, and missed it in one sample of three.
The benchmark then exits with an error. Any datagram costs 1.5 µs, which is 3% of a core:
most of it in the kernel, and about a quarter in the cipher. The rest of the profile is flat.

On loopback the sender pays for the network stack's receive path. With a real interface that cost falls on
the node's machine, outside its process, and is not in these figures.

## Under `rotating`

Spoofed junk caused 240 failed Ed25519 checks a second. A successful check is refunded, so the shared budgets need to cover only failures,
and their rate went from 120 to 20 a second. A sender outside the plan gets 40 checks a second, with or without tags. A wrong tag earns
1/220 of a check, so that guesses, of which one in 256 passes, pay for themselves. The frame key is also kept decompressed, and the
detector of repeated datagrams searches an array. These were not timed apart.

Each cell has three samples of the relay, taken side by side with the other row's on a busy machine.

| Build | No hop key | Random | Spoofed | Unknown | Signed | Mixed |
| --- | --- | --- | --- | --- | --- | --- |
| Before | | | 5.9, 6.8, 6.8 | 4.9, 5.3, 5.2 | 3.8, 3.4, 4.5 | 5.7, 6.3, 5.7 |
| After | 3.7, 3.5, 4.0 | 3.2, 3.6, 3.3 | 4.3, **5.4**, 4.7 | 3.8, 3.6, 4.0 | 4.8, 3.7, 4.1 | 4.2, 4.8, 4.8 |

The follower's worst sample was 5.0, for signed junk. In a [replay](node-cpu.md) of `flood-600`, where frames arrive in batches, the mean
node took 43.6 and 45.9 ms/s against 32.0 when calm, and the worst 62.

Reading the code for this showed two ways to shut out an honest sender. A copy of a tagged frame with a malformed body spent the tag's
budget every time, because only an invalid signature recorded its token. And the last broadcasts of a sender whose clock is ahead could be
replayed in turn, which moved its anchor back and spent its budget. Each now has a test.

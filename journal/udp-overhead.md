# The UDP radio's frame overhead

The default was 71 bytes: an Ethernet header (14), IP and UDP (28) and the cipher (29). A protocol that plans its load from
that figure overfills a real channel, because an 802.11 broadcast also pays for idle time.

At 20 MHz, DIFS (34 µs), the mean backoff (7.5 slots of 9 µs) and the preamble (20 µs) take 122 µs, or 38 bytes at
2.5 Mbit/s. The QoS header, LLC, FCS, service field and tail add 40. The default is now 78 + 57 = 135 bytes. No radio was measured.

Shrinking the cipher was considered on paper, and not done:

| Option | Saves, of 135 | Why not |
| --- | --- | --- |
| An 8-byte nonce from a random start | 4 | All nodes share the key. 10,000 boots of a million frames overlap with probability 5e-6, and an overlap leaks positions. |
| AES-GCM-SIV with a 4-byte nonce | 8 | It derives keys for each datagram, junk included, and small boards have no AES instructions. |
| An 8-byte tag | 8 | `ring` verifies whole tags only, so it needs cryptography written here. |

Each saves under 4% of a 100-byte frame's airtime, and would stop this version from hearing the last one's datagrams.

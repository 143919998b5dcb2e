# A client of TAK Server

**Problem.** A command post shares its picture through a TAK Server, and a node could only listen for direct clients. The facts below are from the source of TAK Server 5.7.
It is in no package registry, so the tests in `tests/field/test_tak_server.py` run against taky 0.10, and against OpenSSL as a faulty server. Nothing has run against TAK Server itself.

| In its source | Consequence |
| --- | --- |
| `StreamingCotProtocol` cuts from `<event` to `</event>`. Protobuf starts only after a client's request. | The node sends the XML that it already has, and ignores the offer. |
| `SubmissionService` answers `t-x-c-t` with a pong. | A ping every 5 s. "Connected" means an answer, because under TLS 1.3 a refusal of the certificate follows the client's handshake. |
| An event with a contact's `endpoint` names the connection's device. | Units have none, so the server does not delete one when the connection ends. |
| Only such an event's `uid` can be checked against the certificate. | The device in an emergency or a chat is a claim. |
| `RepeaterService` repeats a 911 every 3 s. An administrator can end it, and the server then writes the cancellation. | A cancellation may be a stranger's, and does not say so. |
| `makeCert.sh` exports with `-legacy` (RC2 and 3DES), encrypts the PEM key, and names the server only by the argument, usually `takserver`. | `p12-keystore` and `pkcs8` read those. The error for a wrong name lists the right ones. |

**What is signed.**

| Option | Result |
| --- | --- |
| The first device that is named, as for a [direct client](what-a-tak-client-may-sign.md) | A server starts with everyone's last report, so a stranger's 911 would be this unit's. |
| Nothing | A crew whose phone reaches only the server loses its 911. |
| **Listed devices, none by default, and no cancellation** | Chosen. A false cancellation stops rescuers, and a missing one only keeps an alarm. |

**Names.** Skipping the name check would let any certificate with `serverAuth` from the same authority pose as the server. The common name counts only if a certificate has no alternative names.

**A slow server.** The writer reads the picture just before each write, so only the kernel can hold old events. A fixed send buffer, as for direct clients, would also cap the window: 64 KiB
in 600 ms is 270 units a second. `TCP_NOTSENT_LOWAT` bounds only the unsent bytes.

**Lost cancellations.** ATAK lists an alert until it is cancelled. The three cancellations take 3 s, and a dead connection can go unnoticed for 15 s. So a new connection repeats those of the previous one's last minute.

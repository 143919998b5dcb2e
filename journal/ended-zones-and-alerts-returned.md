# Zones and alerts that had ended came back or stayed

**Found by** a model that did not write the code, on unchanged processes of 0.5.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A client's repeat brought back a withdrawn safety zone, after its expiry or two imports | Only the held message refused it | The zone ledger stores whether each shape's newest version is withdrawn |
| A second import brought back withdrawn zones, and left moved ones at both positions | An import was a plain request | It leaves out what the ledger has as withdrawn, and replaces by kind and name |
| After Renew, a drawing's move and deletion did nothing | The renewal lost the drawing's tag | It inherits the tag, and a drawing finds any signer's version |
| A stale Renew undid a withdrawal, a stale withdrawal missed a renewal, and a retry doubled a zone | A withdrawn `replaces` was ignored, and the search raced with the signature | 409, and one lock from the search to the signature |
| A returning client, a server after an outage, and UDP after a restart kept alerts, zones and perimeter shapes | Each connection knew only what it had sent. The log's key lacked the ADS-B address, and a unit without a position was never judged. | One list of ended alerts, filled from the log, and the ledger's sent zones go to every new connection |

Storing what each destination has received was rejected: a TCP client has no identity, and a write does not show that it arrived.
An import replaces no spot fire from another file, because two divisions may each have a "Spot fire 1".

**Tests.** `firemesh/tests/field/tak_returns.rs`. The unit test that required a long-cleared alert not to be cancelled again had the bug as its expectation, and now requires the opposite.

**Cost.** A new connection gets up to 4,096 cancellations and 2,048 deletions of about 0.4 kB each, behind new alerts. The state directory has a new file, which is written within 0.5 s of a change.

# A web page, or any host, could sign through the CoT port

**Found by** a model that did not write the code, on unchanged processes of 0.5.0.

**How it showed.** A page of another origin posted CoT to `tcp_listen`, and every node showed its safety zone and 911 as command's. By default any host could also acknowledge the unit's orders.

**Cause.** The reader skipped everything before `<event`, HTTP headers too. `input_from` defaulted to all.

**Fix.** A connection that starts with an HTTP request line or a binary byte, as TLS, STUN and TURN do, is closed. A page cannot choose those bytes.
Requiring `<` first was rejected, because a relay that joins a stream in the middle would lose the next 911.

| Default of `input_from` | Verdict |
| --- | --- |
| The own host only | An upgrade would cost every crew with a tablet its 911 |
| Refuse to start without the setting | The package restarts the node, so an upgrade would take the unit off the mesh |
| **The own host for everything, and any host for an emergency** | Chosen. Such a host cancels only a beacon that came from its address. The log and the status name the setting. |

**Tests.** `http_request_signs_nothing_and_is_disconnected`, `stream_that_a_browser_can_open_is_foreign_before_any_event_ends`, `other_host_can_by_default_only_raise_and_cancel_its_own_emergency`.

**Cost.** Tablets must be listed to acknowledge, chat or draw. Until they are, a stranger on their network can raise a false emergency.

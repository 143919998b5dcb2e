# The emergency of a retired device never arrived

**Found** by two models that had not written the code, on processes of 0.5.0. From 25 s after a rotation or a revocation, the old device's `emergency raise` read "Saved and handed to the mesh", and no node showed it.

**Cause.** On the radio, messages were sent only under the hop key, which that device never gets. A hub closed its connection at the hello.

**Fix.** A node without the hop key answers direct requests with its own emergencies and `on_duty` under the fallback key. A hub answers an authentic dialer that it does not trust with a signed refusal,
reads one list of that key's alarms, and closes. The dialer sends them only after it has verified the hub, and dials again each second.

The protocol cannot tell under which key a frame came, so a revoked device could always inject any message in a direct frame. Since hazards of retired keys now spread,
a direct frame without a trusted sender's tag may carry only an alarm under such a key. That also ends a lone thief's withdrawals of safety zones, once the hop key has changed.

**Tests.** `alarms_of_a_retired_device_arrive_after_the_change_of_the_hop_key`, `direct_frames_of_a_revoked_device_bring_only_its_alarms`, and `tests/backhaul/refusals.rs` of `firemesh-proto`.

**Cost.** Revoked devices can read those alarms. A thief's false emergency now also arrives over the backhaul, flagged and at the key's rate. The backhaul has two more messages.
The device gets no acknowledgement, and a retired node that only accepts connections is not heard.

**Rejected.** Alarms in the dialer's hello would reach an impostor of the hub. A restricted session would make the hub read as connected.

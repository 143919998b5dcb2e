# A reused device's position went backwards

**Found** by a model that did not write the code, on real processes.

**Symptom.** A device from an incident with slots of 500 ms joined one with 1,000 ms. After it lost `state/`, the post dropped its last position for an older one, for good.
Separately, any other file in `incident-ID/` stopped each start that returned to that incident.

**Cause.** The counter stayed through a change of incident, and under the longer slot its numbers lay in 2084. Each run then outranked all those of the next disk. And the subdirectory had to be removable.

**Fix.** The counter is copied to the subdirectory, emptied, and returns with its incident. A subdirectory that is not empty stays.

**Cost.** If a full disk has no room for the copy, the earlier incident returns as on an empty disk. A counter that an earlier release has carried over keeps its slots.

**Test.** `each_incident_has_its_own_counter_and_returns_beside_a_users_file`.

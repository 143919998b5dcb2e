# A perimeter waited behind an enrolment's certificates

- **Found by:** a model that tested the operator's tools. After an enrolment of 596, a perimeter took 109 s over three hops. Far nodes had no alert for crews inside it.
- **Cause:** It shared the certificates' backlog, its fragments waited for an empty queue, and no node offered or requested it while certificates kept arriving.
- **Fix:** It skips the backlog and ranks above certificates. A difference in its version is acted on during other transfers.
- **Cost:** Certificates and silent heads wait for its 7% of the channel.
- **Test:** `perimeter_overtakes_the_certificates_of_an_enrolment`.

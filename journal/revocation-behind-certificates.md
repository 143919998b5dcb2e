# A revocation waited behind certificates

Found by a model that did not write the code, on real processes with `aggregate`: a returning node learned a revocation after 590 certificates, in 27 to 41 s.

**Cause.** `rotating` already sends revocations first. But a request's filter holds 300 ids, so with more certificates each request covered only a random part of the records.

**Fix.** First certificates are requested by ranges, outside the filter.

**Test.** `revocation_does_not_wait_for_many_certificates`. Its deadlines for the revocation held before this change too.

# A daemon loaded TLS files that `status` called unusable

**Found by** a model that tested the operator part: `operator-unusable-certificate-replaces-valid-one`.

**Symptom.** A node that was given a certificate of another CA went offline at the next change of leader.

**Cause.** A reload checked only the syntax and the identity.

**Fix.** A certificate that is expired, not valid yet or from no valid CA in `ca.crt` is a load error, unless the current one has such a fault too. The files are judged again each second.

**Cost.** None.

**Test.** `node_keeps_its_certificate_when_given_one_that_peers_would_refuse`.

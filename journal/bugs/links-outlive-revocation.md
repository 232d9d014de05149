# Links outlived a revoked certificate, and daemons ignored a CA's expiry

**Found by** a review of the caveats in docs/security.md.

**Symptom.** A revoked node kept its control stream and its links until something restarted. Certificates of an expired CA were accepted.

**Cause.** Only handshakes checked trust, and rustls does not check the validity of a trust anchor.

**Fix.** A reload that removes a CA and keeps another makes every connection check its peer's issuer again. Control streams close within 1 s, and links after 10 to 30 s, because a node that loses both together is declared offline. Closing on any change of `ca.crt` was rejected: the files of another cluster would cut the node off before `status` could name the mistake. Handshakes refuse a chain whose issuer has expired.

**Cost.** Every connection from before a rotation is made again once. In one run with 12 nodes, 120 volumes and 1,000 IOPS, 139 links closed without an error or a failover, and the longest request took 75 ms. An expired CA must be rotated before the upgrade.

**Test.** `rotation_ends_the_stream_and_the_links_of_a_revoked_node`, `controller_refuses_a_client_whose_ca_has_expired`.

# Two test clusters shared a loopback address

**Found by** a full run of the checks, once.

**Symptom.** `controller status --wait` failed with `invalid peer certificate: UnknownIssuer` as a test started its cluster.

**Cause.** Each test cluster drew one of 32,512 loopback subnets and used fixed ports in it. With about 30 clusters at a time, a few
percent of all runs draw one subnet twice. The failed run did not log the other cluster's subnet, so this is inferred from the error.

**Fix.** A cluster holds a listener on its subnet's first address, and draws again if that is taken. A cluster with a fixed subnet waits for it.

**Test.** `two_clusters_never_share_a_subnet`.

**Cost.** None.

# An agent never connected through a slow HTTP proxy

**Found by** a model tester, from public reports of other meshes' users.

**Symptom.** With a proxy that took over 8 s to answer `CONNECT`, every dial timed out.

**Cause.** The answer was timed as a TCP handshake, whose timeout adapts only up to the longest plausible round trip. A proxy's answer also includes its
name lookup, authentication and queue.

**Fix.** Dials through a proxy have their own measurement, up to Squid's `connect_timeout` of 60 s. A fixed timeout of that length was not used: after an outage,
a dial would wait for the proxy's own retransmissions.

**Cost.** The first dial only measures the delay, so the first connection takes twice as long. The node's first estimate of its round trip includes the delay.

A relay's dial still ended after 40 s, because the data plane counted it as the connection's silence. It now allows for the longest dial first
(`a_dial_outlasts_the_slowest_http_proxy_and_still_ends`, in virtual time). A connection that opens and never answers is closed after 100 s instead of 40 s,
and gets successors meanwhile as before.

**Test.** `a_node_enrolls_through_a_proxy_that_answers_connect_slowly`.

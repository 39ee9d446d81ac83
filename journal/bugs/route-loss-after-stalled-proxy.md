# A route loss just after a stalled proxy delayed a rule change for 9 s

**Found by** seed 7349194 of the simulation.

**Symptom.** A node left a proxy that withheld an update, and lost the route to its new controller before the `Welcome`. It got the rule change
after about 9 s instead of 5 s.

**Cause.** A prompt shortens the wait for a `Welcome` from 4.5 s to 0.8 s. The controllers' prompts had come while the node still used the proxy,
and ended with that session.

**Fix.** The direct connection that replaces a stalled proxy starts as if it had been prompted. Its successor has the usual timeout.

**Test.** `a_route_loss_just_after_a_slow_proxy_delays_a_rule_change_for_less_than_five_seconds`, which failed without the fix.

**Cost.** If that admission takes over 0.8 s and two round trips, the node pays for one more TLS handshake. That happens once for each stalled proxy,
and a `Welcome` cancels the dial.

## The proxy closed the session first

**Found by** seed 12032103.

**Cause.** The fix applied only while the proxy's connection was still open. A proxy that withheld the update, closed the session and delayed the next
handshake held the node just as long.

**Fix.** It applies to any direct connection that follows a proxied one, unless a direct dial has failed in between. The exception keeps the long timeout
for a fleet that returns after an outage of the controllers. Remembering the prompt would not do, because a node whose session was closed can be offline,
and then gets none.

**Test.** `a_route_loss_just_after_a_closing_proxy_delays_a_rule_change_for_less_than_five_seconds`, which failed without the fix.

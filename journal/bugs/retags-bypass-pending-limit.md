# Retags bypassed the limit on pending rules

**Found by** a model tester, on release 0.3.0.

**Symptom.** 60 retags of an offline node, each giving or taking 200,000 rules, took 960 MB on the controller.

**Cause.** The limit applied only to a change whose policy added over 1,000 rules.

**Fix.** The rules of the selectors that a node gains count as added, and those of queued retags as pending.

**Test.** `started_and_queued_retags_count_toward_the_limit_on_pending_rules`.

**Cost.** One more pass over the rules for each rule change.

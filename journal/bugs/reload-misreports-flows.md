# A reload caused a false crash record and false usage

**Found by** model testers.

| symptom | cause | fix | test |
|---|---|---|---|
| A refused reload wrote a flow record of a crash | The successor creates its crash marker before it takes the node, and was then killed | The old process removes the markers of ended processes that started during the attempt. Creating the marker after the commit would put an `fsync` into the reload's pause | `a_refused_reload_reports_no_crash` |
| The probes of earlier traces counted in `policy usage` | The handover carried their flows without the mark | The handover omits them, so its format is unchanged | `probes_are_no_usage_after_a_reload` |

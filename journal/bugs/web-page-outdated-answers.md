# The web page showed outdated answers as current

**Found by** a model tester, on release 0.3.0.

| symptom | cause | fix |
|---|---|---|
| "Check again" answered for the previous text | The box was read only on submit | Each dry run reads it, and a note marks a later edit |
| Usage and Impact kept an outage's answer for 5 minutes | The cache ignored the outage | Its end expires the caches, which then last 5 s for a minute |
| Usage kept the old rules when a queued change started | The key was the newest saved change | It is the version in force |
| In an outage, another tab showed the previous screen | Only a successful refresh replaced the content | A failed one clears another location's content |
| 2 d 13 h read "in 3 d" | Rounding to the nearest unit | Rounding down |

**Tests.** In `page.test.js`: "checking again uses the text that is in the box", "an outage shows no other screen's content, and its
end repeats the query", "usage lists the rules of a queued policy once it has started" and "a duration is never rounded up".

**Cost.** Up to twelve more queries of the nodes after an outage, for each open tab.

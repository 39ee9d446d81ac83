# The web page sees one part, and hides a silent controller

A model tester found these in a browser.

| symptom | cause | fix |
|---|---|---|
| Impact checked a team's text as `main`, and found no connection that it would end | An empty field meant `main` | With several parts the page asks for one, and the result names it |
| Usage said that the policy has no rules while a part had some | The same default | It shows each part that has rules. Each costs one query of its nodes, so parts beyond the eighth are links |
| Impact kept a result for 5 minutes after another part had changed | The cache's key had only one part's version | The key has the version of every part |
| The badge said "Live" over old data for as long as the operator clicked, and after signing out | Each navigation restarted the timer of the warning | The timer runs until a refresh reaches the screen |

The tests are "usage and impact cover the rules of every part" and "opening other screens does not hide that the controller is paused".

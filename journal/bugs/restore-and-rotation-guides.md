# The guides left flows open after a restore, and an admin token on each controller

Found by model testers who followed the guides.

| symptom | fix |
|---|---|
| The restore guide applied only `main`, so a port that a team had closed stayed open | It applies every part |
| A staged change in the backup refused the guide's apply | It aborts those first, with `--wait saved`, because the abort completes only after step 5 |
| Removed relays were listed again, and none reconnected after a restore from before `retire-ca` | It removes and adds them again |
| The install guide copied the admin file to every controller. After `retire-ca`, a lost one downloaded the new authority's key | Controllers join with a token that expires, the token of `init` is revoked, and a rotation starts with the revocations |

The corrected steps were followed on real processes. The guides have no automated test.

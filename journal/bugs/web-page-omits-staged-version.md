# The web page showed only the old version of a staged change as in force

**Found by** a model tester, in a browser.

**Symptom.** Policy labelled the old version "In force", also when every destination was on the new one.

**Cause.** A staged change stays in its part's queue, so the API keeps the old version `in_force` until the last step.

**Fix.** The page reads the stage of the part's open change. It labels both versions "Partly in force", or the new one "In force" and the old one "Returns on abort".
Policy and Usage say at how many destinations the change is in force.

**Test.** "the versions say where a staged change is in force" in `reports.test.js` failed in Chromium without the fix.

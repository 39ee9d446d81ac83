# `deliver-streams` discarded a stream after 1 h

**Found by** a model's review of the documents.

**Symptom.** A reader that paused for over 1 h after its agent's stop was reset, although its writer had seen a clean end.

**Cause.** The process had a timeout. A kernel keeps acknowledged data for as long as its reader's socket exists.

**Fix.** The process ends only when each reader has taken its stream or closed.

**Cost.** A reader that never reads keeps the process and its stream in memory. As the first process of a container, the agent waits for it until the runtime kills it.

**Test.** `a_reader_gets_its_stream_after_a_pause_of_hours`.

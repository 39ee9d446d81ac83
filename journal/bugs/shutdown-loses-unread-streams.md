# A shutdown ended `deliver-streams` without a log entry

**Found by** a model's review of the documents.

**Symptom.** A machine shut down while the process held a complete stream. The reader lost its end, the writer had seen a clean one, and nothing was logged.

**Cause.** The process ignored SIGTERM, and logged nothing for a reader that closed first. No unit held it, so the network and the journal stopped while it ran.

**Fix.** The process logs each stream that it has at SIGTERM, and each whose reader ends first. It still delivers until SIGKILL. The new unit
`ceview-deliver-streams.service` stops after the agent and before the network. It waits up to 30 s for the process, and then sends it SIGTERM.

**Cost.** A reader that neither reads nor closes delays a shutdown by 31 s more. Its stream is then lost, as it is in a kernel's socket.

**Tests.** `delivering_process_logs_sigterm_and_a_reader_that_ends_first`, and `shutdown_waits_for_the_reader_of_a_complete_stream`, which stops both units under a real systemd.
No test shuts a machine down.

# A first run as root left the data directory unusable for the service

**Found by** a model tester.

**Symptom.** After root had run the agent once in the service's empty directory, the service could not open its files.

**Cause.** A file took the owner of the file that it replaced, and a new one had none. Several files took no owner at all.

**Fix.** `data_file.rs` gives each file and subdirectory that root creates the owner of its predecessor, or else of its directory.

**Cost.** None.

**Test.** `the_first_run_as_root_gives_each_file_to_the_owner_of_the_directory`.

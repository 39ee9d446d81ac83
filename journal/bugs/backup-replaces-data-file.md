# `backup` replaced a controller's snapshot and an agent's lock

A model tester named a running controller's `snapshot` and an agent's `lock` as the file of `controller backup`, which replaced
both. A snapshot has the format of a backup, and the command accepts an empty file so that it works with `mktemp`.

In the data directory of a controller or an agent, it now refuses `snapshot` and every empty file. Elsewhere it still writes to an
empty file.

Test: `a_backup_replaces_no_data_file_of_a_controller_or_an_agent`. The fix has no cost.

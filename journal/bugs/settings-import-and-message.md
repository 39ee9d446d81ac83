# Three commands that ignored their documents

A model tester found them on release 0.3.0.

- `settings get` of 0.2.0 failed during an upgrade, on the unknown field `proxy_tags`. The API omits it at state version 3. Test:
  `a_version_3_mesh_is_upgraded_only_once_every_controller_has_answered`.
- An import without the column `user` was refused if a node had one, because an absent user became "none". The API now fills in the
  current one, as a retag does. Test: `an_import_without_the_user_column_keeps_the_users`.
- `change abort` and `node confirm-down` did not send `--message`. Tests: `an_abort_keeps_its_message_in_the_audit_log`,
  `confirm_down_keeps_its_message_in_the_audit_log`.

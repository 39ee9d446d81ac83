# A test with sites was saved before finalizing

**Found by** a model tester, on unreleased code.

**Symptom.** After a downgrade, 0.5.0 could not parse `main`, and skipped its `deny` tests at a retag.

**Cause.** The check of the state version read only the compiled rules.

**Fix.** The parser records any `site:`, `same` or `different`, and such a text is refused before state version 7.

**Cost.** One more parse of each submitted text until the upgrade is finalized.

**Test.** `site_syntax_without_a_rule_is_refused_until_the_upgrade_is_finalized`.

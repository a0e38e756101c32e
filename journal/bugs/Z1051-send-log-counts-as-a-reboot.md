# Z1051: under systemd, `merchant send-log` halted signing for a reboot that never was

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** Run from a shell, the command halted the treasury, and unknown ids got `may_be_forgotten`.

**Cause.** Only `$RUNTIME_DIRECTORY` named the unit's folder for the witness, and a shell lacks that.

**Fix.** Without the variable, the witness is in `/run/lantern-merchant` if that is the user's.

**Cost.** A unit of your own with another folder still needs `witnesses` in the settings.

**Test.** `the_services_user_moves_the_log_to_a_table_from_a_shell`, in `crates/cli/tests/merchant/package.rs`. It needs root, and a mount namespace.

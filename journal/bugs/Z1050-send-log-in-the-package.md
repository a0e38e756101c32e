# Z1050: on the package's layout, `merchant send-log` left a service that could not start

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** As the service's user, it moved the log and then could not write the settings. As root, it left a note that the service could not read.

**Cause.** The settings were replaced by a rename, after the move, in a folder that is root's.

**Fix.** It first tries writing the settings, and writes in place where it cannot make a file beside them. It refuses root if the wallet is another user's.

**Cost.** A power cut during a write in place may tear the settings.

**Test.** `the_services_user_moves_the_log_to_a_table_from_a_shell`, in `crates/cli/tests/merchant/package.rs`. It needs root.

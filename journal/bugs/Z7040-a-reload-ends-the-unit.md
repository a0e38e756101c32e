# Z7040: A reload just after a start ends the service for good

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester, with the real package under systemd in QEMU.

- **Shows:** Run `systemctl restart U && systemctl reload U`, as two handlers of a configuration tool do, or a certificate's hook during a start. Both exit with 0. The journal says "Reloaded", then "Deactivated successfully". The unit stays `inactive`, with no error and no line of the program's. It showed in 9 of 12 tries and in 5 of 12, for the validator, the gateway and the indexer. The shop's unit is alike, but did not show in 4. With 5 s between the commands, never. It is a race, and an emulated machine is slow, so real hardware may give other odds.
- **Cause, as read:** The units are `Type=simple`, so they count as started at the fork. `ExecReload` then sends SIGHUP before the program has reached `Hangups::catch`, while systemd still builds the sandbox or the binary loads. systemd counts a death by SIGHUP as clean, so neither `Restart=on-failure` nor `on-abnormal` restarts it. The indexer also loads its network folder before it catches the signal (`cli/src/indexer.rs`).

**The fix.** All four units have `RestartForceExitStatus=SIGHUP`, so a start that a reload has killed is made again, with the new settings. `Type=notify` would close the window, but needs a new call in four programs.

**The cost.** A unit that names a folder which never comes retries every 2 s.

**The test** is `every_unit_restarts_however_often_it_is_killed`, in `cli/tests/validator/operating.rs`. It only reads the units. The fix has not been run under systemd.

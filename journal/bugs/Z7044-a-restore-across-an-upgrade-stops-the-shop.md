# Z7044: If books from before an upgrade are restored under a running shop, it refuses everything until it is restarted

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model, as a tester.

- **Shows:** Back up the books and upgrade, by step 4 of the changelog. Restore that backup with `pg_restore --clean -1` while 0.3.0 runs. Every instance answers 503 to every request, with no end, and `/ready` stays 200. A backup from after the upgrade is copied forward at once, and a plain restart also mends it. A promoted replica that lacks the migration should do the same (as read).
- The error says "This database has version 6 of the books, and this program reads version 2, and 4 to 7. Use the program that wrote it". That is false, and sends the operator back to 0.2.0, which is Z5306.
- **Cause, as read:** `Books::begin` (`merchant/src/books/beginning.rs`) gives `migrations::refusal` for any other version, older too. Only a start migrates.
- **What might mend it:** On an older version that it can migrate, exit so that the unit restarts it, or migrate and renew the pools.

No fix has been tried. **The test** is [its script](../../check/open-bugs/operators/z7044_a_restore_across_an_upgrade_stops_the_shop.py), which is expected to show it.

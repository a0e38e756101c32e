# Z4331: After a change of keys, the lab's direct senders name the old committee

> 2027-01-10, `9c5cc362`. Rank 3. **Fixed.** It was in the lab, and not in the product.

**Found by** a model, in [a check of the promises](../runs/checking-9c5cc362.md).

**How it showed.** This broke P5 127 times and P6 3,324 times. Only 62 of 472 crashed transfers were finished.

    lantern-lab bench --seed 43307 --validators 7 --faulty 1:lying --wallets 50000 --rate 500 --reads 20 --crash-rate 0.01 \
        --sdk-wallets 5 --seconds 90 --replace 2@10 --restart-at 14 --wipe-at 50 --kill-gateway-at 30

**Cause.** Each `Line` in [`line.rs`](../../crates/lab/src/line.rs) makes its lineups for the committee that it was opened under. So no validator locks what crashed senders and cheats send after the change, and their later payments wait for ever.

**Fix.** Call `follow(network.rosters().committee())` on the line's maker before each poll for claims, and before it learns any.
With that, and the same `lantern`, the same command broke no promise: all 44,528 payments were confirmed, and all 472 crashed transfers finished. P7 was not exercised.

**Test.** None but that command.

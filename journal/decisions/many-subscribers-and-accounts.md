# Many subscribers, and many accounts

> 2027-01-08, `77657cc3`. **Partly holds.** Withdrawals are still slower than at `8cf3c353`, and validators' cost at full load was not measured.

Unless it says otherwise, runs are of that commit's release build, on 8 or 16 pinned cores of a machine with a load average of 130 to 220. So only large differences count.

## Subscribers

Past 6,144 subscriptions, each newcomer evicted another, which came straight back. An SDK held one at every gateway and two at its first, so a longer list made it worse.

| Option | Verdict |
|---|---|
| Room for 50,000 at every gateway | About 2 GB for strangers to fill. It is a setting, and is untested: a process here may open 20,000 files. |
| Witnesses that only visit | Each visit brings an old cursor, for which validators read their disks. |
| No witnesses, and a read of the sum instead | A liar can show an old receipt for a hidden one, unless the subscriber knows all that it holds. |
| Refuse every newcomer beyond ten a second | Built, in `77657cc3`. **It failed `--abuse subscriptions`:** a flood from a merchant's own address looks just like that merchant. |
| Drop witnesses first, and refuse only those who offer to wait | Kept. Older SDKs do not offer, and still evict each other. |

`lantern-lab subscribers`, with four validators and 500 payments a second, from due until verified. No payment went unseen. Both kinds of gateway had the new SDK.

| Subscribers | Gateways | p99 in ms |
|---|---|---|
| 9,000 | 2, of `d6b11fbc` | 4,981, 6,160, 6,816 |
| 9,000, in turn with those | 2 | 152, 170, 148 |
| 50,000 | 9 | 533, 352, 365 |
| 16, of 1,000 accounts each | 2 | 164 |

**The design that was kept was not run at 50,000.** It had one run of each of these. With 9,000 on two gateways, p99 was 164 ms. Under `--abuse subscriptions`, all ten new merchants were served, within 102 ms.
With 9,000 on one gateway, which is beyond its limit, subscribers took turns: the median was 93 ms and p99 5.8 s. Payers' p99 stayed at 25 ms, where the storm had made it 2 s.

At 50,000 most witnesses have no place, so most subscribers rely on one gateway at a time. Those runs took nine cores, mostly in the kernel, and that was not traced.
Validators already served feeds off the rules' thread. Each poll still names every followed account, and each page of receipts still hashes a whole batch.

## Reads of many accounts

Validators already sign one root for 1,024 queries, so no message of theirs changed. A path for each account and witness would take 55 MB among 100. Laid side by side, the queries need none, and each witness lists only what differs.

| 100,000 balances, read and verified | Seconds |
|---|---|
| Rust, 4 validators, 9 gateways | 1.0, 0.9, 0.8 |
| Rust, 100 validators on the same 16 cores, 2 gateways | 8.8, 10.1, 5.4 |
| The command, and Python's debug module; 4 validators, 1 gateway | 3.8, and 3.6 |
| TypeScript, likewise | 27.8 while it checked each address for a weak key, and then 3.8 |

The merchant service now reads recipients that way, across requests. `lantern-lab treasury --validators 4 --wallets 1000 --seconds 8`, in turn:

| Build | Confirmed, p99 in s | CPU in s |
|---|---|---|
| `8cf3c353` | 1.6, 1.5, 1.6 | 21, 21, 21 |
| Now | 2.5, 3.1, 4.3 | 30, 30, 31 |

[An earlier sitting](withdrawals-in-batches.md) had 4.0 to 5.1 s, and 36 to 41 s of CPU. So a request for each recipient was only about half of the difference.

## A lone read

The guess was that it waits for the gateway's pace. `77657cc3` skipped that for a lone reader, whose reads then took 19, 17 and 21 ms, against 18, 21 and 20. They take about as long after a pause, when no pace applies. So that was removed.

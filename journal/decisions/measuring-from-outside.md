# Measuring from outside

> 2027-01-01, `a55a1ee`. **Holds.**

The lab must say how long a payment takes, at 150,000 a second, on machines that share no files and can hand
back about a megabyte each. It must also be hard to flatter. Every figure below comes from one run on a
32-core machine that other builds and tests kept at a load of 60 or more, so treat each as rough.

## One path for one machine and for many

`bench` is `prepare`, `up`, `load`, `state` and `merge` in one process, passing the same summaries. We
considered a coordinator that drives the other machines, and dropped it: it needs a way to run commands on
them, and it would be a second code path that only large runs exercise. Instead every machine derives the
network from a seed. Deriving 40 million wallets took 5.3 core-minutes and makes 1.4 GB, so the keys do not
depend on the seed and the state is cached. With the manifest in hand, a load machine prepares in 0.07 s.

We considered successive runs on one ledger. An overloaded run leaves signed transfers unfinished, and the
next run would then equivocate by accident, or inherit an unknown state. A new ledger only costs a restart.

## Counting work when it is due

A histogram counts work when it is due, and again when it finishes. What never finishes is the difference, so
no code has to remember to report a failure. Buckets round up, and add exactly across shards.

## Signing

Signing costs the load about 25 µs a transfer: two keys to derive, and a signature. Signing a ten-minute run
ahead takes over a gigabyte a shard, and signing on demand puts that work inside the latency. The signer runs
up to a million rows ahead. The rest of the load, the checker included, took 23 µs a transfer at 40,000 a
second, where p99 was 266 ms with four validators and one gateway.

## Settling

Following a validator's feed would time every transfer, but costs that validator as much as another peer, and
shows what it has learnt, not what it has applied. Its count of settled transfers is free, but hides a
transfer that is stuck behind a flow of others. So the load looks at the sender's account at a random honest
validator, for a sample of payments and for every crashed transfer. The count gives the backlog.

## Collusion

The first plan left the double spend to the liar processes. But a mixed group tells different lies, so few of
them sign both sides at any moment, and a double spend with f+1 liars would usually fail for want of their
help. The check could then hardly ever fail. Now the cheating sender holds the liars' keys and signs both
sides for them. A test runs two liars of four, and demands that P3 is reported broken.

## What went wrong

- **The load made an overload worse.** On a starved machine, at 40,000 a second, 600,000 payments piled up.
  Wallets retried at a fixed pace, up to 436,000 in a second, and the load's loop stalled for seconds at a
  time. 215,492 payments waited over 30 s, and the run failed P5. We blamed the loop's own cost first, but
  its threads had used under half a core. Each turn of the loop now takes a bounded number of retries. We
  also made the wallets back off, and [that was undone](../replaced-tests.md).
- **The first chaos run found a crash** in 15 s: a validator panicked on a missing manifest, just after its
  first checkpoint. The simulator found the same bug within minutes. A node that ends by itself is a
  violation, even if chaos later restarts it.
- **A hundred validators on one machine collapsed, and stayed down.** With 33 lying, 600 transfers a second
  for 15 s, and about 0.07 of a core each, confirmations stopped after 4 s. Nine minutes after the load had
  ended, the validator that we looked at still had 7,164 locks open and had settled 431 transfers. We did not
  prove the cause. Each holder backs off, but a hundred holders are out of step, so the validators on duty
  may issue full batches every turn, faster than starved voters can check them.

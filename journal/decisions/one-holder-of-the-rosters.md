# One holder of the rosters

> 2027-01-10, `f31abb93`. **Holds.**

## The problem

Every process had the chain in its `Network`, but four of them saved it in four ways: a thread in the validator, a task in the gateway, a call in the indexer, and a callback that each user of the client had to set.
All four wrote only to the network folder, only after the new committee was in use, and only if a key had changed. No packaged service may write there. And each took a committee that it did not know for something else: no checkpoint, a damaged row, a damaged proof, or a wrong address.
Seven bugs came of that: [Z6001](../bugs/Z6001-packaged-services-forget-rosters.md), [Z5304](../bugs/Z5304-an-indexer-sets-sound-rows-aside.md), [Z5101](../bugs/Z5101-a-damaged-blob-after-a-new-key.md), [Z5102](../bugs/Z5102-an-open-stream-outlasts-a-new-key.md), [Z5104](../bugs/Z5104-nobody-gives-a-retired-short-key.md), [Z5105](../bugs/Z5105-a-newcomer-is-accused.md) and [KN18](../bugs/KN18-what-a-change-of-keys-leaves-behind.md).

## What was chosen

| Job | Where it is written, once |
|---|---|
| Verify and extend | `Network::learn`, and `learn_page` for a server's answer |
| Keep | `Network::follow` calls the keeper that `load_genesis` has set, and only then lets any thread see the new committee. So nothing is ever stored that a restart cannot verify |
| Where | `Kept`, in `net/src/kept.rs`: the network folder, or else the user's state. Both are read |
| Fetch | `net/src/rosters.rs`. A seat's `Dialer` calls it when an unknown key answers |

Validators and gateways give their dialers a copy of the network, and pass what that learns through the rules. The rules already drop a message from a key of another generation, so a dialer may be ahead of them.
The rules still carry the steps of a draft themselves, since those are simulated, and a validator must log them.

## What else was weighed

None of these was built.

| Option | Why not |
|---|---|
| Let the units write `/etc/lantern/network` | Four users would share it, and any could replace the genesis |
| Each service's own data: the store, the books, the database | Five formats and their migrations. A validator that loses its store needs the chain most |
| A setting for the place | The default would stay wrong. And `runuser -u lantern` must find what the unit saved, which it does if a unit's state folder is its home |
| Always write the user's state too | Every test network would leave files in a home. After an accepted loss, a chain must be deleted, and a hidden copy would bring it back |
| Fetch from gateways, as KN18 proposed | Servers would need an HTTP client and a gateway's address. A roster proves itself, so the unknown key can be asked. Only tools fall back on gateways |
| Fetch at each start | A restart would wait for silent peers, and a process that is cut off while it runs would gain nothing |

## What it cost

No step of a payment has changed. A validator looks at its dialers' chain once a tick, and a request with no `committee=` looks at the committee's number once more. Neither was timed.
Each roster costs the thread that learns of it one synced write, and up to 0.5 s if another process holds the folder.

## Under systemd

`scripts/check-package` installed the real package on a fresh Debian 12, booted in `systemd-nspawn`, with a build of the `dev` profile. It gave each of four seats a new key, and restarted all four services after each. Each time, an invoice was paid and indexed.
Nobody ran `lantern roster fetch`, and `/etc/lantern/network` never had a `rosters.json`. At the end each service had four rosters in its own state, and the shop had eight short keys. It passed in its one run.

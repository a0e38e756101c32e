# Replacing a holder moves the money

> 2027-01-10, `6b8a55a2`. **Holds.** No second reader has seen it.

## The problem

`holder replace` kept the address, and said that the leaver was out. With one old backup of another's, [the leaver took everything](../bugs/U26-old-shares-still-sign.md). Only a warning in the guide stood in the way.

## The options

Only the last was built. The others were weighed by reading.

| Option | Verdict |
|---|---|
| An account that can change its key | The only whole cure. It needs a new version of the rules, and changes what an address means to every verifier |
| Delete the resharing, and always make a new account | The least code. But with two of three, money that comes to the old address is lost once two of its folders are gone. A treasury's address is published for redemption, and a shop sweeps to its cold address until its settings change. That trades one loss for another |
| One ceremony that makes a new key and reshares each old one, in one folder | The best to use, but every message and stored part becomes a list, and each folder needs several outboxes. The ceremony has no network, so it would still end with the money where it was |
| Refuse unless the folder's last transfer emptied the account | No new option. But an account that was once drained, and then filled, passes, and so does a move that was never sent |
| Refuse unless a read shows no money | Whoever pays dust could keep a leaver in, and a busy treasury would never pass |
| Refuse unless shown the move's draft and receipt | **Chosen.** The draft's proof gives the funds, and the receipt says that they left. Both files exist already. Nothing that is stored changes, and the old address can be handed on for ever |

## What it does not do

It does not check where the money went: holders see that as they sign. A plan that 0.3.0 made is still joined, since some may have confirmed it.

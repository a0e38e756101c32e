# Attacking the speed-ups

> 2027-01-08, `7813505f`. **Partly holds.**

A review of compact batches (`186f365c`), split verification and vouching by plan (`51eb45a6`), pushed feeds (`7882e699`) and coded datagrams (`9be55c77`), by a model that wrote none of them.
It found no way to a vote on an unchecked signature, a false certificate or a panic. Each finding has a test of one component. No network, simulator, model or fuzzer was run.

| Bug | What happened | Status |
|---|---|---|
| [Z580](../bugs/Z580-a-replay-moves-a-link.md) | A replayed datagram moved a link to another port | Fixed |
| [Z581](../bugs/Z581-a-push-left-no-proof.md) | A push moved a cursor, and left no proof of an old disk | Fixed |
| [Z582](../bugs/Z582-compact-votes-expand-for-free.md) | Compact votes expand 246-fold, and nobody is charged | Fixed |
| [Z583](../bugs/Z583-a-lost-vouch-loses-its-certificate.md) | A lost vouch loses its certificate too | Fixed |
| [Z584](../bugs/Z584-a-late-miss-lost-a-vote.md) | A validator that was late to say `NotKept` was never sent the batch again | Fixed |
| [Z585](../bugs/Z585-a-push-ended-the-rest.md) | Each push made a validator search that feed again | Fixed |

## What held, by reading only

- **Repeats.** One is expanded with its signature, and the batch must match its header. The check is skipped only by the cache, whose key covers the signer, the message and the signature. A repeat of a repeat is blank, and invalid.
- **Compact certificates** are written out plain before they are verified, so a log never holds a reference.
- **A lying `Coverage` or `NotKept`** lengthens frames, and changes nothing in them. A prefix has at most four holders, so a group's rivals fit their 128 bits.
- **Split verification.** The parts cover every claim, and a part whose thread cannot start is checked in place. The cache is filled only if all hold.
- **Vouching by plan** changes when a batch is checked, and not how. A vouch is checked against the header of the batch that it joins.
- **Pushed barriers** count for the peer whose link brought them, and name the read's id, which hashes its nonces. So none can be older than the nonce. A push counts only if it is signed and leaves no gap.
- **Sealing.** Each direction has its own key, one counter gives the nonces, and a connection's secrets start one courier. A replayed frame is delivered once. The door answers nobody, and datagrams go only to the address of the TCP connection.
- **False reports of loss** spend an allowance, after which that link goes back to TCP. Urgent frames keep their order across that change, and every compact request is urgent.

## Left as it is

None of these was tested.

- A batch that is put off keeps its place, so its connection's later certificates and reads wait with it, for up to 300 ms. If all `f` liars check for one gateway, only 27 honest validators of 100 do, which is too few for a vouch.
- Liars choose which prefixes to call crowded. Together they can have two million of the busiest accounts sent whole. A gateway counts their lists on its engine's thread, about every nine seconds.
- Late barriers are kept under a request's id and a read's. Gateways number their requests from 1, so a reader that uses a nonce twice can meet old barriers. Freshness rests on the nonce.
- A gathered frame is outside the budget. It takes at most 4 MiB for each connection of a listed gateway, and 512 KiB for a peer's. Strangers' frames are never gathered.
- Datagrams that fail to open are charged to the peer whose address and port they bear. Whoever can forge those can push that link back to TCP.

# One retry policy

> 2027-01-02, `7a9cb72`. **Holds.**

The Rust SDK asked a second gateway after 400 ms, the TypeScript SDK after 1,500 and the lab after 1,000. So the load that we measured was not
the load that wallets make. And when validators were slow, every wallet copied its transfer into every gateway's queue. `?copy` asked gateways
to guess which copies to refuse. Now that a gateway queues a transfer until it is confirmed, a wallet can stay put, and `?copy` is gone.
[The protocol](../../docs/protocol.md#sending-a-transfer) has the policy. These are the choices that we made in building it.

- **Reads keep the short hedge.** They hold no place in a queue of transfers, and a wallet reads before each payment.
- **Each gateway has its own backoff.** "After every gateway has failed" needs a count shared among open requests, and one held by a liar
  never fails. With its own, a dead gateway is asked at most every 5 s whatever the others do.
- **Progress restarts the clocks of a run.** An unstaked account confirms 16 transfers in a round trip, so 4,096 take 110 s at 430 ms. Counted from
  the start, that run would be copied to every gateway, and reported as pending after 15 s while it was going well. At first any
  receipt counted, which let a Byzantine gateway stretch that run over five hours. Now it takes 16, the least that an honest round trip brings.
  A liar can still stretch it to 21 minutes, until the sender names another gateway.
- **Silence is counted in bytes.** A bundle for a full run is over 200 KB, which takes more than 400 ms on a link under 4 Mbit/s. A limit on the
  wait for each message would fail such a sender every time.
- **"At once" has a floor of 100 ms,** since a liar can answer `pending` immediately.
- **Plain HTTP has no heartbeat.** A first gateway whose packets vanish costs each single payment 5 s. Remembering it would be quicker, but then two
  devices with one key would disagree about which gateway is first.

Both SDKs test the timetable on a simulated clock, and read the vector for the order out of the protocol's page.

# Receipts as bytes, and what real wallets cost

> 2027-01-02, `40fa0a5`. **Holds.**

**The problem.** Every figure so far was for streams, where a thousand receipts share one certificate. A real wallet makes one HTTPS request, and gets
all 67 votes to itself. As JSON that is 12,713 bytes, or 1.9 GB a second at the target.

**Chosen:** the receipt's Borsh bytes, for a client whose `Accept` names them. They are 5,204 bytes. The protocol already specified them, and the vectors already held them.
JSON stays the default, so `curl` works as before. The SDKs go by the answer's `Content-Type`, and still deliver receipts as JSON, which is rare.

| Option | Bytes | Why not |
|---|---|---|
| Borsh | 5,204 | |
| A bitmap of voters, and no empty lists of shortfalls | about 4,800, by arithmetic | A second encoding in every client, for 8% |
| Votes aggregated by BLS | 573 | Built and [rejected](vote-signatures.md) earlier: liars make it eight times dearer to check |
| Compressed JSON | not tried | 4,288 of the bytes are signatures, which do not compress, so it could gain no more |

## Measuring it on one machine

A hundred real validators do not fit beside a gateway at 12,500 a second. So `lantern-lab requests --played` plays them: real links and real votes, but no checking.
[The results](../runs/runs-on-one-machine.md#one-gateway-with-real-wallets) are in the guide.

**A wrong guess.** We expected the receipt's form to decide the cost. It is a sixth of it. A new connection costs more than three times as much as a kept one,
and the profile of that is flat: the key exchange, the kernel, and waking threads.

Two things in the first profiles were ours to mend:

- Hex was written a character at a time, which was a tenth of the gateway's time with JSON. JSON cost 37 µs more than bytes before, and 21 after.
- Rust clients chose AES-256 with SHA-384, whose hash took 7% of a gateway that was shaking hands. The gateway no longer offers it for TLS 1.3.

The first run with new connections cost 585 µs, but the lab had made a P-384 certificate by mistake, and the gateway was overloaded.

Session tickets are now stateless, since the cache of 256 sessions was useless at this rate. We did not measure resumption.

**Left as it is:** the default of 3,072 HTTP/2 connections, which bounds an attacker's memory. One run probably failed on it, and the guide says when to raise it.

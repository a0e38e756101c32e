# An emulated wide area, and real wallets in the load

> 2027-01-08, `e0ad76da`. **Holds.**

## The problem

The lab reported 58 ms when a gateway hung, while wallets that used the SDK waited 5 s. The load's wallets share streams, so they all
learn of a silence at once. And its relays delayed bytes above TCP, so they could lose no packet and carry no datagram.

## What we chose

- **A namespace and a TUN device for each node.** A trial had one for each region, which cannot cut off or narrow one node, or count one link.
  The lab stays one process. It has an address in each region, and the subnet that it dials says where a client is. We did not try netem, which not every kernel has.
- **Loss only between regions, by default.** One stream carries thousands of the load's wallets, so a loss on the way to their own gateway would stall them all, as it would not stall real ones.
- **A new SDK client for each payment.** A shared one would lend every wallet its connections, and whatever it has learnt of gateways.
- **Bytes are counted outside the product,** so older builds are measured in the same way. The kernel has no count for a UDP socket. Off the emulator the gateway must
  supply one, and the figure is `null` if it does not. Firewall counters would need root, and would change the machine's own rules.

## The first figures

Sixteen validators, two gateways in Europe and Asia, 12,500 payments a second and 100 through the SDK, for 15 s on eight cores of a busy machine. Each row is one run. Times are p99, in ms.

| | The load | SDK payers | SDK merchants | Bytes a transfer |
|---|---|---|---|---|
| Five dark | 446 | 819 | 885 | 194 |
| Five dark, 1% loss | 967 | 1,917 | 1,950 | 177 |
| Four dark, and a gateway hangs | 4,653 | 5,743 | 6,095 | 208 |

On loopback, with four validators, a hung gateway gave 211 for the load and 5,022 for the SDK. We did not find out why the load itself waits so long on the emulator, or why loss lowers the bytes.
The SDK chooses its first gateway by hash, so half of its payments cross the world, once to connect and once to ask.

## Keeping time

We guessed that a high `nice` priority would keep the emulator on time. It did not: in ten of eleven runs over 1% of packets were 5 ms late, though with sixteen validators it used only one core.
Real-time priority, with a region's hosts dealt to different threads, gave 0.01% where the old code then gave 1.87%, and at most 0.22% in four more runs. We did not try those two changes apart.

A hundred validators with one gateway at 200 a second fit in 16 cores: p99 was 565 ms, with 0.16% late. Two gateways at 500 a second took over 11 cores.

## The load's signer

Each transfer took three multiplications on the curve. `fc324cc2` looks addresses up in a file, and steps the nonce by one addition.
In three alternating runs on loopback at 125,000 a second, `load_cpu_us` fell from 29.2, 31.5 and 30.7 to 21.3, 19.9 and 19.5. Half of those rows were signed
before the clock started, so the saving is about 21 µs for each. A validator took 6.0 to 6.3 µs before, when the cores were full, and 6.2 to 6.8 after.

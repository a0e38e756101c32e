# Z7448: A slow clock at the start makes the gap of a loss too short, and an ended statement changes

> 2027-01-10, `fad04b55`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7071](Z7071-a-snapshot-changes-an-ended-statement.md).

**How it showed.** A machine came back with its snapshot's clock, and no gateway answered for 3 s. A period that had closed at 310.00 then closed at 10.00, with status 200.

**The cause.** With no reading of the network's time, the gap ended by the machine's own clock. It had three twins, which never asked the network: the gaps of a certain loss, of a possible one during its halt, and of one that a forgotten transfer bears out.

**The fix.** All four are one type, in `books/gaps.rs`. A gap that is noted while the clocks are not known to agree is *open*. Any period with an end after its beginning then gets `catching_up`, and the first reading that agrees ends it.
Being open is a mark in the send log, so it outlasts a restart, a resume and a restore of the books. A reading that differs from our clock ends nothing, so no gateway alone can make a gap last for years.

Ending it at the resume was weighed. But a shop with no key need not resume, and the clock may still be wrong then.

**What it cost.** The gap lasts for as long as the clock stays wrong, or no gateway answers. Each statement takes eight more small reads, and an instance makes four every 10 s.

**What is left,** by argument. A gateway that lies, and agrees with the slow clock, is believed, as it is for any other date.

**Tested by** `a_gap_lasts_until_the_network_confirms_the_time`, in [`machines.rs`](../../crates/merchant/tests/service/machines.rs).

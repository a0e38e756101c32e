# Z1600: A stock from many payers delays a receipt at the gate

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

**Who found it.** The model that mended [Z1240](Z1240-sixteen-addresses-keep-out-a-receipt.md). It is what that fix leaves.

**How it showed.** In the simulator the waiting list had room for 32 receipts in a turn, and 128 payers with a stock came first. An honest receipt was taken in the end, but after more than the 30 s of P7.

**The cause.** A contested payer's receipt looks just like one of the stock, and the gate lets in only so much before each cut. So it waits until each other lane on the list could have had as many bytes.
By arithmetic, each turn of delay takes 24,000 lanes among four validators, and 3,000 among 100. Each ties up a reserve. While a checkpoint is long overdue it takes 256, or 32, and a receipt of over 256 KiB waits for the checkpoint. Attackers who hold all 131,072 places can keep a receipt off the list.

**The fix.** None is known. A payer that signed no rival is not affected, since validators finish its transfer.

**What it cost.** Nothing was changed.

**Its test.** `a_stock_of_many_payers_delays_no_receipt`, in `seals.rs`, is expected to fail.

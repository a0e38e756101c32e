# Offering a stake

> 2027-01-02, `44eef79`. **Holds.**

Depth is bought with money that nobody gets back, so a wallet must neither spend it unasked nor leave a payroll crawling without a word.

- **How much to offer.** Full depth costs 255 reserves, and pays 4,096 rows in one round trip. The depth that takes 64 round trips costs 3 reserves
  for those rows, and takes about half a minute at 430 ms. We offer that. By the same rule a file of up to 1,024 rows gets no offer.
  The figure 64 is a judgement, not a measurement.
- **The flag for scripts bounds the whole stake,** not one purchase. A payout is run again after each failure, and a bound on each purchase
  would be spent again each time.
- **A purchase names a depth, not an amount,** so repeating it buys nothing more. Processes that buy at the same moment all read the same
  stake, so the purchase's idempotency key is made from that, and only one of them signs.
- **The stake goes first, but after the checks.** Signed after the rows, it would wait behind them. Signed before they were checked, it
  could be spent on a payout that is then refused, or take the money that the last row needed.
- **The price comes from a quorum read** of the stake address. A look also gives the depth, but a liar could then sell the same depth twice.

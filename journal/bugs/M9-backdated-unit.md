# M9: One backdated unit turns a refunded invoice into paid in time

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A payer paid 9.99 of 10.00, let it expire, and backdated 0.01, just after or just before the refund. The invoice became `overlooked`.

## The cause
Money that the shop had been told to refund still counted towards the price.

## The fix
Once an invoice has expired with some money, a further payment is late unless it is the whole price. That does not depend on when the refund is made.

## What it cost
An honest payer whose second part was overlooked is called `late`. The shop may deliver anyway.

## Tests
In `crates/merchant/tests/service/refunds.rs`: `a_backdated_unit…`, in both orders.

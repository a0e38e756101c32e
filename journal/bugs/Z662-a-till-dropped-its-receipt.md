# Z662: A till said Paid, and dropped the only receipt

> 2027-01-08, `031a41dc`. **Fixed.**

## How it showed

A till that sent a phone's transfer checked the receipt, and neither kept nor delivered it. A payer with one gateway and `f` liars could split the votes and hide the certificate. The shop then never got the money. `lantern finish` delivered none either.

## The fix

Both deliver the receipt of a scanned transfer, and succeed only once a quorum read counts it. The till also stores it. That costs two more round trips.

## Tests

`a_scanned_transfer_settles_though_the_gateway_hides_its_certificate`, and Z662 in `counter.test.ts`.

-- A payout may be `cancelling`, which no earlier program can read. No table changes.

UPDATE totals SET writes = writes;

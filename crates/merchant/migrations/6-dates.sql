-- Lists in the order of commits, transfers dated by their receipts, and receipts that are yet to be delivered.

-- Older records all have position 0, and keep the order that they had.
ALTER TABLE invoices ADD COLUMN position BIGINT NOT NULL DEFAULT 0;
ALTER TABLE payouts ADD COLUMN position BIGINT NOT NULL DEFAULT 0;
ALTER TABLE deposit_links ADD COLUMN position BIGINT NOT NULL DEFAULT 0;
CREATE INDEX invoices_in_order ON invoices (position, created_at, id);
CREATE INDEX payouts_in_order ON payouts (position, created_at, id);
CREATE INDEX deposit_links_in_order ON deposit_links (position, created_at, id);
DROP INDEX deposit_links_by_age;
DROP INDEX payouts_by_kind;
CREATE INDEX payouts_by_kind ON payouts (kind, position, created_at, id) WHERE kind <> 'withdrawal';

-- Older transfers keep the dates that statements have given them.
ALTER TABLE payments ADD COLUMN made_at BIGINT NOT NULL DEFAULT 0;
UPDATE payments SET made_at = created_at;
ALTER TABLE payouts ADD COLUMN made_at BIGINT;
CREATE INDEX payouts_by_date ON payouts ((coalesce(made_at, confirmed_at)), id) WHERE confirmed_at IS NOT NULL;

ALTER TABLE payouts ADD COLUMN key_hash TEXT;
ALTER TABLE payouts ADD COLUMN refundable TEXT;
CREATE INDEX payouts_by_key ON payouts (key_hash) WHERE key_hash IS NOT NULL;

-- Without this, SQLite looks through every deposit for those of one link.
DROP INDEX payments_by_invoice;
CREATE INDEX payments_by_invoice ON payments (invoice, number) WHERE invoice IS NOT NULL;
-- Each request for a deposit link looks here. `payments_by_reference` also has all of that customer's deposits.
CREATE INDEX IF NOT EXISTS unmatched_payments ON payments (reference, number) WHERE invoice IS NULL AND customer IS NULL;

DROP TABLE IF EXISTS deliveries;
CREATE TABLE deliveries (
    id TEXT PRIMARY KEY,
    bytes TEXT NOT NULL
);

-- Statements in order of time, and the lists of what needs attention.
CREATE INDEX payments_by_date ON payments (made_at, number);
CREATE INDEX payments_by_age ON payments (created_at, number);
CREATE INDEX exceptional_invoices ON invoices (position, created_at, id) WHERE exception IS NOT NULL;
CREATE INDEX unmatched_in_order ON payments (number) WHERE invoice IS NULL AND customer IS NULL;

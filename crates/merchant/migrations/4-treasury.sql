-- Deposits, payouts and metadata. A refund becomes one kind of payout, so that there is one way to sign.

ALTER TABLE invoices ADD COLUMN metadata TEXT NOT NULL DEFAULT '{}';
CREATE INDEX invoices_by_order ON invoices (order_id) WHERE order_id IS NOT NULL;

ALTER TABLE payments ADD COLUMN customer TEXT;
CREATE INDEX payments_by_customer ON payments (customer, number) WHERE customer IS NOT NULL;
CREATE INDEX payments_by_sender ON payments (sender, number);
CREATE INDEX payments_by_reference ON payments (reference) WHERE invoice IS NULL;

CREATE TABLE deposit_links (
    id TEXT PRIMARY KEY,
    customer TEXT NOT NULL UNIQUE,
    metadata TEXT NOT NULL,
    received TEXT NOT NULL,
    created_at BIGINT NOT NULL
);
CREATE INDEX deposit_links_by_age ON deposit_links (created_at, id);

CREATE TABLE payouts (
    id TEXT PRIMARY KEY,
    kind TEXT NOT NULL,
    status TEXT NOT NULL,
    problem TEXT,
    recipient TEXT NOT NULL,
    amount TEXT NOT NULL,
    reference TEXT NOT NULL,
    customer TEXT,
    metadata TEXT NOT NULL,
    payment TEXT,
    invoice TEXT,
    sequence BIGINT,
    requested_by TEXT,
    approved_by TEXT,
    created_at BIGINT NOT NULL,
    approved_at BIGINT,
    confirmed_at BIGINT
);
-- The last defence against giving one slot to two payouts.
CREATE UNIQUE INDEX payouts_by_slot ON payouts (sequence) WHERE sequence IS NOT NULL;
CREATE INDEX payouts_by_age ON payouts (created_at, id);
CREATE INDEX payouts_by_confirmation ON payouts (confirmed_at, id) WHERE confirmed_at IS NOT NULL;
CREATE INDEX unpaid_payouts ON payouts (status, created_at, id) WHERE confirmed_at IS NULL;
CREATE INDEX payouts_by_kind ON payouts (kind, created_at, id) WHERE kind <> 'withdrawal';
CREATE INDEX payouts_by_customer ON payouts (customer) WHERE customer IS NOT NULL;
CREATE INDEX payouts_by_recipient ON payouts (recipient);
CREATE INDEX payouts_by_payment ON payouts (payment) WHERE payment IS NOT NULL;
CREATE INDEX payouts_by_invoice ON payouts (invoice) WHERE invoice IS NOT NULL;
CREATE INDEX discovered_payouts ON payouts (reference) WHERE kind = 'discovered';

INSERT INTO payouts (
    id, kind, status, recipient, amount, reference, metadata, payment, invoice, sequence, requested_by,
    created_at, confirmed_at
)
SELECT
    id, 'refund', status, recipient, amount, id, '{}', payment, invoice, sequence, 'owner',
    created_at, confirmed_at
FROM refunds;
DROP TABLE refunds;

-- Signed transfers whose slots are not yet decided. The id is the sequence number.
CREATE TABLE outbox (
    id BIGINT PRIMARY KEY,
    bytes TEXT NOT NULL
);

-- The receipts of payouts. The id is the first sequence number that the bundle proves.
CREATE TABLE payout_bundles (
    id BIGINT PRIMARY KEY,
    bytes TEXT NOT NULL
);

CREATE TABLE treasury (
    id TEXT PRIMARY KEY,
    salt TEXT NOT NULL,
    next_sequence BIGINT NOT NULL,
    certified_below BIGINT NOT NULL,
    remembered_below BIGINT NOT NULL,
    forgotten_below BIGINT NOT NULL,
    opening_spent TEXT NOT NULL,
    spent TEXT NOT NULL,
    halted TEXT,
    day BIGINT NOT NULL,
    spent_today TEXT NOT NULL
);

CREATE TABLE instances (
    id TEXT PRIMARY KEY,
    lineage TEXT NOT NULL,
    seen_at BIGINT NOT NULL
);

-- Where each indexer's history resumes. The id is its URL.
CREATE TABLE history_cursors (
    id TEXT PRIMARY KEY,
    cursor TEXT NOT NULL
);

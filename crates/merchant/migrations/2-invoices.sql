-- The same statements serve SQLite and PostgreSQL. Times are milliseconds since the Unix epoch.
-- Amounts are decimal text, because neither database has an unsigned 64-bit integer.

CREATE TABLE totals (
    id TEXT PRIMARY KEY,
    version BIGINT NOT NULL,
    network TEXT NOT NULL,
    feed_cursor TEXT,
    payments BIGINT NOT NULL,
    events BIGINT NOT NULL,
    received TEXT NOT NULL,
    opening_balance TEXT NOT NULL,
    counted_twice TEXT NOT NULL,
    missing TEXT NOT NULL,
    doubted_at BIGINT,
    reconciled_at BIGINT
);

CREATE TABLE invoices (
    id TEXT PRIMARY KEY,
    status TEXT NOT NULL,
    exception TEXT,
    hold TEXT,
    amount TEXT NOT NULL,
    received TEXT NOT NULL,
    received_late TEXT NOT NULL,
    refunded TEXT NOT NULL,
    refunding TEXT NOT NULL,
    description TEXT NOT NULL,
    order_id TEXT,
    return_url TEXT,
    idempotency_key TEXT UNIQUE,
    created_at BIGINT NOT NULL,
    expires_at BIGINT NOT NULL,
    paid_at BIGINT,
    expired_at BIGINT
);
CREATE INDEX open_invoices ON invoices (expires_at, id) WHERE status = 'open';
CREATE INDEX invoices_by_age ON invoices (created_at, id);
CREATE INDEX held_invoices ON invoices (created_at, id) WHERE hold IS NOT NULL;

CREATE TABLE payments (
    id TEXT PRIMARY KEY,
    number BIGINT NOT NULL UNIQUE,
    sender TEXT NOT NULL,
    amount TEXT NOT NULL,
    refunded TEXT NOT NULL,
    refunding TEXT NOT NULL,
    reference TEXT NOT NULL,
    invoice TEXT,
    created_at BIGINT NOT NULL
);
CREATE INDEX payments_by_invoice ON payments (invoice, number);

CREATE TABLE bundles (
    id BIGINT PRIMARY KEY,
    bytes TEXT NOT NULL
);

CREATE TABLE refunds (
    id TEXT PRIMARY KEY,
    status TEXT NOT NULL,
    problem TEXT,
    sequence BIGINT,
    payment TEXT NOT NULL,
    invoice TEXT,
    recipient TEXT NOT NULL,
    amount TEXT NOT NULL,
    created_at BIGINT NOT NULL,
    confirmed_at BIGINT
);
CREATE INDEX refunds_by_confirmation ON refunds (confirmed_at, id);
CREATE INDEX refunds_by_age ON refunds (created_at, id);
CREATE INDEX pending_refunds ON refunds (created_at, id) WHERE status IN ('unsigned', 'signed');

CREATE TABLE events (
    id TEXT PRIMARY KEY,
    number BIGINT NOT NULL UNIQUE,
    body TEXT NOT NULL,
    attempts BIGINT NOT NULL,
    due_at BIGINT,
    delivered_at BIGINT,
    error TEXT
);
CREATE INDEX due_events ON events (due_at, number) WHERE due_at IS NOT NULL;

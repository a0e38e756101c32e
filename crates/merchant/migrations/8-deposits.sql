-- Each deposit and payout has its state with the screen, and each payment the line that statements give it.
-- `{cold}` is the cold account of the settings.

-- An instance of version 7 that still runs writes nothing. Without this column it gives no list or statement either.
ALTER TABLE instances RENAME COLUMN logged TO logged_below;

ALTER TABLE totals ADD COLUMN credits BIGINT NOT NULL DEFAULT 0;
ALTER TABLE totals ADD COLUMN withheld TEXT NOT NULL DEFAULT '0';
ALTER TABLE totals ADD COLUMN screened_since BIGINT;
ALTER TABLE totals ADD COLUMN unscreened_since BIGINT;

-- No yes was recorded, so every other payout that is not yet signed is put to the screen again.
ALTER TABLE payouts ADD COLUMN screening TEXT;
UPDATE payouts SET screening = 'waiting' WHERE confirmed_at IS NULL AND status = 'unsigned' AND problem LIKE 'the screen%';
UPDATE payouts SET screening = 'refused' WHERE confirmed_at IS NULL AND problem = 'refused';

ALTER TABLE payouts ADD COLUMN earlier_lines TEXT NOT NULL DEFAULT '[]';
ALTER TABLE payouts ADD COLUMN corrected_at BIGINT;
ALTER TABLE payouts ADD COLUMN unopened_since BIGINT;
-- Each verdict looks for forgotten refunds, and must not read every payout to that sender.
CREATE INDEX discovered_by_recipient ON payouts (recipient) WHERE kind = 'discovered';
CREATE INDEX corrected_payouts ON payouts (id) WHERE corrected_at IS NOT NULL;

ALTER TABLE payments ADD COLUMN first_number BIGINT NOT NULL DEFAULT 0;
ALTER TABLE payments ADD COLUMN line_number BIGINT NOT NULL DEFAULT 0;
ALTER TABLE payments ADD COLUMN recorded_as TEXT NOT NULL DEFAULT 'payment';
ALTER TABLE payments ADD COLUMN deposit_status TEXT;
ALTER TABLE payments ADD COLUMN depositor TEXT;
ALTER TABLE payments ADD COLUMN credited_at BIGINT;

DROP INDEX payments_by_date;
DROP INDEX payments_by_age;

UPDATE payments SET first_number = number, line_number = number, depositor = customer,
    recorded_as = CASE
        WHEN customer IS NOT NULL THEN 'deposit'
        WHEN sender = '{cold}' THEN 'refill'
        WHEN sender = (SELECT id FROM totals) THEN 'upkeep'
        ELSE 'payment' END,
    deposit_status = CASE
        WHEN customer IS NULL THEN NULL
        WHEN EXISTS (SELECT 1 FROM history_cursors AS marks WHERE marks.id = 'held ' || payments.id) THEN 'released'
        ELSE 'allowed' END;

UPDATE payments SET depositor = (SELECT customer FROM deposit_links WHERE deposit_links.id = payments.reference),
    deposit_status = CASE
        WHEN refunded = amount THEN 'refunded'
        WHEN EXISTS (SELECT 1 FROM history_cursors AS marks WHERE marks.id = 'dismissed ' || payments.id) THEN 'kept'
        WHEN EXISTS (SELECT 1 FROM history_cursors AS marks WHERE marks.id = 'held ' || payments.id) THEN 'held'
        ELSE 'waiting' END
    WHERE invoice IS NULL AND customer IS NULL AND reference IN (SELECT id FROM deposit_links);

CREATE UNIQUE INDEX payments_as_recorded ON payments (first_number);
CREATE INDEX payments_by_date ON payments (made_at, line_number);
CREATE INDEX payments_by_age ON payments (created_at, line_number);
CREATE INDEX payments_by_credit ON payments (credited_at, line_number) WHERE credited_at IS NOT NULL;
CREATE INDEX screened_deposits ON payments (deposit_status, number) WHERE deposit_status <> 'allowed';

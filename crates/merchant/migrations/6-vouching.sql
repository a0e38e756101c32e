-- Payouts whose slots were written off, and what an operator has said of them.

ALTER TABLE payouts ADD COLUMN written_off_at BIGINT;
ALTER TABLE payouts ADD COLUMN vouched_as TEXT;
ALTER TABLE payouts ADD COLUMN vouched_by TEXT;

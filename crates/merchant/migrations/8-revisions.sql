-- For PostgreSQL alone. Each change to a row of these tables gives it a new key (`books/revisions.rs`).

DO $$
DECLARE
    old_key record;
BEGIN
    FOR old_key IN SELECT conrelid::regclass AS owner, conname FROM pg_constraint WHERE contype = 'p'
        AND conrelid = ANY ('{totals, treasury, instances, last_entries, history_cursors}'::regclass[])
    LOOP
        EXECUTE format('ALTER TABLE %s ADD COLUMN IF NOT EXISTS revision BIGINT NOT NULL DEFAULT 0, '
            'DROP CONSTRAINT %I, ADD PRIMARY KEY (id, revision)', old_key.owner, old_key.conname);
    END LOOP;
END $$;

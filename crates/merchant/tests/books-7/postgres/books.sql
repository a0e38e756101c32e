CREATE TABLE public.birthmark (
    id bigint NOT NULL
);
CREATE TABLE public.bundles (
    id bigint NOT NULL,
    bytes text NOT NULL
);
CREATE TABLE public.deliveries (
    id text NOT NULL,
    bytes text NOT NULL
);
CREATE TABLE public.deposit_links (
    id text NOT NULL,
    customer text NOT NULL,
    metadata text NOT NULL,
    received text NOT NULL,
    created_at bigint NOT NULL,
    "position" bigint DEFAULT 0 NOT NULL
);
CREATE TABLE public.events (
    id text NOT NULL,
    number bigint NOT NULL,
    body text NOT NULL,
    attempts bigint NOT NULL,
    due_at bigint,
    delivered_at bigint,
    error text
);
CREATE TABLE public.history_cursors (
    id text NOT NULL,
    cursor text NOT NULL
);
CREATE TABLE public.instances (
    id text NOT NULL,
    lineage text NOT NULL,
    seen_at bigint NOT NULL,
    logged bigint DEFAULT 0 NOT NULL
);
CREATE TABLE public.invoices (
    id text NOT NULL,
    status text NOT NULL,
    exception text,
    hold text,
    amount text NOT NULL,
    received text NOT NULL,
    received_late text NOT NULL,
    refunded text NOT NULL,
    refunding text NOT NULL,
    description text NOT NULL,
    order_id text,
    return_url text,
    idempotency_key text,
    created_at bigint NOT NULL,
    expires_at bigint NOT NULL,
    paid_at bigint,
    expired_at bigint,
    metadata text DEFAULT '{}'::text NOT NULL,
    "position" bigint DEFAULT 0 NOT NULL
);
CREATE TABLE public.last_entries (
    id text NOT NULL,
    start bigint NOT NULL,
    line text NOT NULL
);
CREATE TABLE public.outbox (
    id bigint NOT NULL,
    bytes text NOT NULL
);
CREATE TABLE public.payments (
    id text NOT NULL,
    number bigint NOT NULL,
    sender text NOT NULL,
    amount text NOT NULL,
    refunded text NOT NULL,
    refunding text NOT NULL,
    reference text NOT NULL,
    invoice text,
    created_at bigint NOT NULL,
    customer text,
    made_at bigint DEFAULT 0 NOT NULL
);
CREATE TABLE public.payout_bundles (
    id bigint NOT NULL,
    bytes text NOT NULL
);
CREATE TABLE public.payouts (
    id text NOT NULL,
    kind text NOT NULL,
    status text NOT NULL,
    problem text,
    recipient text NOT NULL,
    amount text NOT NULL,
    reference text NOT NULL,
    customer text,
    metadata text NOT NULL,
    payment text,
    invoice text,
    sequence bigint,
    requested_by text,
    approved_by text,
    created_at bigint NOT NULL,
    approved_at bigint,
    confirmed_at bigint,
    resolved_below bigint,
    "position" bigint DEFAULT 0 NOT NULL,
    made_at bigint,
    key_hash text,
    refundable text,
    written_off_at bigint,
    vouched_as text,
    vouched_by text
);
CREATE TABLE public.totals (
    id text NOT NULL,
    version bigint NOT NULL,
    network text NOT NULL,
    feed_cursor text,
    payments bigint NOT NULL,
    events bigint NOT NULL,
    received text NOT NULL,
    opening_balance text NOT NULL,
    counted_twice text NOT NULL,
    missing text NOT NULL,
    doubted_at bigint,
    reconciled_at bigint,
    writes bigint DEFAULT 0 NOT NULL,
    era bigint DEFAULT 0 NOT NULL
);
CREATE TABLE public.treasury (
    id text NOT NULL,
    salt text NOT NULL,
    next_sequence bigint NOT NULL,
    certified_below bigint NOT NULL,
    remembered_below bigint NOT NULL,
    forgotten_below bigint NOT NULL,
    opening_spent text NOT NULL,
    spent text NOT NULL,
    halted text,
    day bigint NOT NULL,
    spent_today text NOT NULL
);
INSERT INTO public.birthmark VALUES (1);
INSERT INTO public.bundles VALUES (1, 'AQAAAOpKbGPinFIKvvVQexMuxfmVR3auvr57kkIe6mkURtIsaxfQlwAAAADTCcdr90wCRFgtNfmg+i7AMcUgBUI1PpCXaFcyw0u7LtAHAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAPHdVwCjAQAAAQAAAGQSaQefRgvAwmxvUZ1J9q7hPWLO0eB9bWSD2xXCbJ18AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAADAAAAAAAAAAAAW6kAbX5EPVfohzPOhuajeyY2oYwOgufte/z4WEYnRTMsQktclJCagtv+DCld23k8KumqHACnaN+yHZN3OmzgBQEAAAAAAD7hq+hWOhNLReX72sE3iFdAjfk+cYr9ukcOCCPN7kkZH2s58uVDPjKxzsg3nmJrMzJEblzN2pm9snfJxMjYXggCAAAAAADCncVf0FNpmNuyJrZx1L4B91jIUzaLQKkxVCY5xxrvqBjO2xDcJ8dLK2td+cjqkpnkjVVu0lzUNtUEXgjp1QcD');
INSERT INTO public.bundles VALUES (2, 'AQAAAP0XJDhaoMdbZPt4zWAvodmR/ev3axPFjtcC6sg16fYYo8VNcAAAAADTCcdr90wCRFgtNfmg+i7AMcUgBUI1PpCXaFcyw0u7LmQAAAAAAAAAQwqrl9ufzGlO6NqDGjYOCAAAAAAAAAAAAAAAAAAAAAAAAATeVwCjAQAAAQAAAGlKkUbDGQtvRSPlv0la1aX54HRcNT3q7SNlQCWKMHX0AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAADAAAAAAAAAAAA2PS+LUB+ZOnZyGUmOF1OjMInwoRvFdrkZC6hv9zVw/mhM/PgiH3EMLb/wE7EzGkvJM02IReHCu27MK+HY+OiAwEAAAAAADI5Ul9OhSzBiBMHNNSqe2KLGg7hRBvCvhNZvYWbpwkBiCRP1zDFxJIZ9HyGbEH6f576GT7ZtxLi+z33ScwxZwICAAAAAABYISoEk2uCfV7EnaFWFcciGgOCCUF+WdiywDssfQv2Ro+qqgdiFE8XN5DkqDwHAAbRjBL9U2pYXpvWSSJ46kYJ');
INSERT INTO public.bundles VALUES (3, 'AQAAAP0XJDhaoMdbZPt4zWAvodmR/ev3axPFjtcC6sg16fYYvt8X9AAAAADTCcdr90wCRFgtNfmg+i7AMcUgBUI1PpCXaFcyw0u7LvQBAAAAAAAAQwqrl9ufzGlO6NqDGjYOCAAAAAAAAAAAAAAAAAAAAAAAADneVwCjAQAAAQAAAKhLQl7LEiPEvqD04dOtBCLhO2ZsiOabtamKjLFTVAnCAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAADAAAAAAAAAAAAykgeVm8jiJ8SvktgHleqj62OtzYeVCAqc+J6DDonRPvOpcpiCjHuxpCWhsAADLGCMA1qy3CGTbc8D6M6CAisAwEAAAAAAKRl1dq9q5D3Dbz9FDMjkTMRD93SNlvhOWaHnr205YQLNCHJ8Vl5MskQ4pU/ItHpiiR/gOe3F+56SYuOj5QHxQ8CAAAAAADFFJMpo/KsOI1JtqsRsYxmFxsP2i2ECObGAfjZ1KeaV6HGUmJ1S1+6iIn872Ji/pSp9wQFxIoEU3UXqzpQiTIG');
INSERT INTO public.bundles VALUES (4, 'AQAAAP0XJDhaoMdbZPt4zWAvodmR/ev3axPFjtcC6sg16fYYuuaWngAAAADTCcdr90wCRFgtNfmg+i7AMcUgBUI1PpCXaFcyw0u7LlkCAAAAAAAAQwqrl9ufzGlO6NqDGjYOCAAAAAAAAAAAAAAAAAAAAAAAAGXeVwCjAQAAAQAAAMCKu2M+4FXtdDtT4x72lFQOdlDQPusdsWh9smRtFwSEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAADAAAAAAAAAAAAlFkMBRIyND2YkinYb2wkvnoup1DbGhg4MHc+MwviccTc9q5pcNVXKVegQJcw8rkZKpl/B0esfBRlM12EPi9CCwEAAAAAALjbdDFG5sfCYVYNfx8nhyeDD8PHATXg2ZykfYM6Fl0UcLmq5MapubHsVSzS5vNUUbg7mtrT4hSlQIH3SeAygg0CAAAAAACNSw2+nFSrVszN8WKF1EAqI2mcSqtFqyeENbvB+5lpSQ9nRKsuagcEAc8Wy3IwSskDf8LHHE6CMePxxP5k/BoE');
INSERT INTO public.bundles VALUES (5, 'AQAAAP0XJDhaoMdbZPt4zWAvodmR/ev3axPFjtcC6sg16fYYseglOQAAAADTCcdr90wCRFgtNfmg+i7AMcUgBUI1PpCXaFcyw0u7LloCAAAAAAAAQwqrl9ufzGlO6NqDGjYOCAAAAAAAAAAAAAAAAAAAAAAAAIneVwCjAQAAAQAAAOP59IPVynqV7RnfuH38ag5WJF0yTCIDxS56HcjTk57XAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAADAAAAAAAAAAAA4tz/lj+9xMPa2ltwORBbiCRFeSn6WirzSnPuolmAHrjTN6DPTxxBOM3vE6RDT6SLdSW01hJELJiRX2TiilG8AgEAAAAAAFPWtQltD9SOaxsPlWEC8UUbGZ0y1qGm95ra0iDOkPCnuK2VraXy5QuXMJB6PP8xWDyQJ1R9vDr/Y+Y9g59sKQACAAAAAABpi8d5II2g3SxT23mKaC+wmW2sZpYD7wK/0637lt/CC/F7DJfSfaGDeN4B+9dyf7ZaL2PNV19Pe7JZCr9ngEcC');
INSERT INTO public.bundles VALUES (6, 'AQAAAP0XJDhaoMdbZPt4zWAvodmR/ev3axPFjtcC6sg16fYYyHikJgAAAADTCcdr90wCRFgtNfmg+i7AMcUgBUI1PpCXaFcyw0u7LlsCAAAAAAAAQwqrl9ufzGlO6NqDGjYOCAAAAAAAAAAAAAAAAAAAAAAAAJHeVwCjAQAAAQAAACS8O9dY2PZtBSdm7kH9Xhw5U0fpt9YeL7a3KlJZ9/xNAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAADAAAAAAAAAAAAqWDAXuhB7wFOah7xvG74g+Mg9+UumT8pwLi8cvjS2WNg80KjfR1UYqbE5EzD3LgjaBVGA9tEfqWSROuGsG1wDAEAAAAAAN4a0zk2k6u3aHqwf7BJJucB7BW8TLHsD6fkN6u0rYXjnaVKs7yo4VBxT9A1LjXo/o22fez3sKR9NjE789i1oAECAAAAAAD3iHnK5BPLg4WWh1wzpHu5q8mUKBEFzwKFc4E6aLwMkxEs2fVzNztAg8I4RuFnecWm2ynUqljtL6asYcFkt5wC');
INSERT INTO public.bundles VALUES (7, 'AQAAAP0XJDhaoMdbZPt4zWAvodmR/ev3axPFjtcC6sg16fYYN9rAcgAAAADTCcdr90wCRFgtNfmg+i7AMcUgBUI1PpCXaFcyw0u7LlwCAAAAAAAAQwqrl9ufzGlO6NqDGjYOCAAAAAAAAAAAAAAAAAAAAAAAAJjeVwCjAQAAAQAAALxQZLPGJnyRFcfR2dhsIk82J9hmlio4ghCbt7XOJy4DAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAADAAAAAAAAAAAA2iWN7XnLf/pwhu/mI0/aXRH/01ckMY7k3Y1NiiYDnX07kcRC1qXiiWjpB6RlkjP+MnhXnSgJ3r7w8JXz+DmMAwEAAAAAAMNJHAfRgsMlLTzCRWlJBfq/pfk43nwO1KlbAr9k3uTQmx/zvX1XpyQdaCg+ywT1dXdijSVgPXLgrOX2q4BavgICAAAAAAC+pS5HCi8sQB0A85F1a39TXeTVz2LZwzvzxMu+ZkN7aUJr4vV+c+ai9TKyjMvTvkKovzOwGngfO3u8cfhdiagE');
INSERT INTO public.deposit_links VALUES ('430aab97db9fcc694ee8da831a360e08', 'ada', '{}', '702', 1799597055490, 11);
INSERT INTO public.events VALUES ('evt_01a30057ddf4e4ceea7ea76d3512', 1, '{"type":"payment.unmatched","timestamp":"2027-01-10T16:04:15.476Z","data":{"id":"lp1af9xcclzn3fq40h42pa3xtk9lx25wa4wh6l8hyjzrm4xj9zx6gkqeyswde-2546997099","number":1,"sender":"lp1af9xcclzn3fq40h42pa3xtk9lx25wa4wh6l8hyjzrm4xj9zx6gkqeyswde","amount":"2000","refunded":"0","refunding":"0","reference":"00000000000000000000000000000000","invoice":null,"customer":null,"made_at":1799597055473,"created_at":1799597055476}}', 1, NULL, 1799597055486, NULL);
INSERT INTO public.events VALUES ('evt_01a30057de3938da8552ea2043de', 2, '{"type":"deposit.received","timestamp":"2027-01-10T16:04:15.545Z","data":{"id":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-1884145059","number":2,"sender":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g","amount":"100","refunded":"0","refunding":"0","reference":"430aab97db9fcc694ee8da831a360e08","invoice":null,"customer":"ada","made_at":1799597055492,"created_at":1799597055496}}', 1, NULL, 1799597055556, NULL);
INSERT INTO public.events VALUES ('evt_01a30057dea91196d6b72a665f84', 6, '{"type":"deposit.held","timestamp":"2027-01-10T16:04:15.657Z","data":{"id":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-1925241399","number":7,"sender":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g","amount":"604","refunded":"0","refunding":"0","reference":"430aab97db9fcc694ee8da831a360e08","invoice":null,"customer":null,"made_at":1799597055640,"created_at":1799597055642}}', 1, NULL, 1799597055663, NULL);
INSERT INTO public.events VALUES ('evt_01a30057dea9f1568b633bf2fca5', 3, '{"type":"deposit.held","timestamp":"2027-01-10T16:04:15.657Z","data":{"id":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-2660689594","number":4,"sender":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g","amount":"601","refunded":"0","refunding":"0","reference":"430aab97db9fcc694ee8da831a360e08","invoice":null,"customer":null,"made_at":1799597055589,"created_at":1799597055593}}', 1, NULL, 1799597055663, NULL);
INSERT INTO public.events VALUES ('evt_01a30057dea959a7825834dffb06', 5, '{"type":"deposit.held","timestamp":"2027-01-10T16:04:15.657Z","data":{"id":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-648313032","number":6,"sender":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g","amount":"603","refunded":"0","refunding":"0","reference":"430aab97db9fcc694ee8da831a360e08","invoice":null,"customer":null,"made_at":1799597055633,"created_at":1799597055634}}', 1, NULL, 1799597055663, NULL);
INSERT INTO public.events VALUES ('evt_01a30057dea9000b6cb620657f9d', 4, '{"type":"deposit.held","timestamp":"2027-01-10T16:04:15.657Z","data":{"id":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-958785713","number":5,"sender":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g","amount":"602","refunded":"0","refunding":"0","reference":"430aab97db9fcc694ee8da831a360e08","invoice":null,"customer":null,"made_at":1799597055625,"created_at":1799597055627}}', 1, NULL, 1799597055663, NULL);
INSERT INTO public.events VALUES ('evt_01a30057ded50f67b4ce5c5955a7', 7, '{"type":"deposit.received","timestamp":"2027-01-10T16:04:15.701Z","data":{"id":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-958785713","number":5,"sender":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g","amount":"602","refunded":"0","refunding":"0","reference":"430aab97db9fcc694ee8da831a360e08","invoice":null,"customer":"ada","made_at":1799597055625,"created_at":1799597055627}}', 1, NULL, 1799597055710, NULL);
INSERT INTO public.events VALUES ('evt_01a30057df833065506074b2263f', 8, '{"type":"refund.confirmed","timestamp":"2027-01-10T16:04:15.875Z","data":{"id":"9a70071dcd1d929507d134402e3c6ad7","kind":"refund","status":"confirmed","problem":null,"recipient":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g","amount":"604","reference":"9a70071dcd1d929507d134402e3c6ad7","customer":null,"metadata":{},"payment":"lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-1925241399","invoice":null,"sequence":0,"requested_by":"owner","approved_by":null,"created_at":1799597055725,"approved_at":null,"confirmed_at":1799597055875,"resolved_below":null,"made_at":1799597055873,"key_hash":"9a70071d7a0db4a23178f3402e3c6ad7","refundable":"604","written_off_at":null,"vouched_as":null,"vouched_by":null,"position":30}}', 1, NULL, 1799597055892, NULL);
INSERT INTO public.events VALUES ('evt_01a30057dffb86c476f0404ef380', 9, '{"type":"payout.confirmed","timestamp":"2027-01-10T16:04:15.995Z","data":{"id":"9a70071d94fd02f578d11f3888205e88","kind":"withdrawal","status":"confirmed","problem":null,"recipient":"lp1zwv0vtrdrfzhc5d6df9470da9a5le2fjzcscmjye0eqkh5taj09q6tgk2s","amount":"300","reference":"9a70071d94fd02f578d11f3888205e88","customer":null,"metadata":{},"payment":null,"invoice":null,"sequence":1,"requested_by":"owner","approved_by":null,"created_at":1799597055909,"approved_at":null,"confirmed_at":1799597055995,"resolved_below":null,"made_at":1799597055993,"key_hash":null,"refundable":null,"written_off_at":null,"vouched_as":null,"vouched_by":null,"position":37}}', 1, NULL, 1799597056001, NULL);
INSERT INTO public.events VALUES ('evt_01a30057e0428db1adb3f9645248', 10, '{"type":"payout.stuck","timestamp":"2027-01-10T16:04:16.066Z","data":{"id":"9a70071d314088135a4c9c410a5e4e3e","kind":"withdrawal","status":"awaiting_funds","problem":"it needs 90.00, and the account could spend only 41.06","recipient":"lp1zwv0vtrdrfzhc5d6df9470da9a5le2fjzcscmjye0eqkh5taj09q6tgk2s","amount":"9000","reference":"9a70071d314088135a4c9c410a5e4e3e","customer":null,"metadata":{},"payment":null,"invoice":null,"sequence":null,"requested_by":"owner","approved_by":null,"created_at":1799597056012,"approved_at":null,"confirmed_at":null,"resolved_below":null,"made_at":null,"key_hash":null,"refundable":null,"written_off_at":null,"vouched_as":null,"vouched_by":null,"position":44}}', 1, NULL, 1799597056073, NULL);
INSERT INTO public.history_cursors VALUES ('claimed lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-1884145059', '1');
INSERT INTO public.history_cursors VALUES ('held lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-2660689594', '1');
INSERT INTO public.history_cursors VALUES ('held lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-958785713', '1');
INSERT INTO public.history_cursors VALUES ('held lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-648313032', '1');
INSERT INTO public.history_cursors VALUES ('held lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-1925241399', '1');
INSERT INTO public.history_cursors VALUES ('claimed lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-958785713', '1');
INSERT INTO public.history_cursors VALUES ('dismissed lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-648313032', '603');
INSERT INTO public.history_cursors VALUES ('progress', '{"round":4,"compared":7,"settled":7,"unsettled":[],"opening":[0,{"0":{"numbering":"00000000000000000000000000000000","place":0,"generation":0},"1":{"numbering":"00000000000000000000000000000000","place":0,"generation":0},"2":{"numbering":"00000000000000000000000000000000","place":0,"generation":0}}],"given_up_at":null,"suspects":[],"old":0,"doubt":null,"whole_at":1799597058706,"exceeds_ledger":false,"lost":[],"numberings":{"0":"00000000000000000000000000000000","1":"00000000000000000000000000000000","2":"00000000000000000000000000000000"},"at_opening":{"0":{"numbering":"00000000000000000000000000000000","place":0,"generation":0},"1":{"numbering":"00000000000000000000000000000000","place":0,"generation":0},"2":{"numbering":"00000000000000000000000000000000","place":0,"generation":0}},"proved_old":0,"unplaced":{"marks":{"0":{"numbering":"00000000000000000000000000000000","place":0,"generation":0},"1":{"numbering":"00000000000000000000000000000000","place":0,"generation":0},"2":{"numbering":"00000000000000000000000000000000","place":0,"generation":0}},"asked":[],"sum":0,"before_start":0,"raised_at":null}}');
INSERT INTO public.history_cursors VALUES ('credited', '5010');
INSERT INTO public.history_cursors VALUES ('closed until', '1799597058740');
INSERT INTO public.instances VALUES ('a-32cbe22d', '1799597052.113376/16556/16659/739', 1799597058702, 19818);
INSERT INTO public.last_entries VALUES ('a-32cbe22d', 19722, '
{"seal":"00000000000000000000000000000000","number":53,"marks":{"closed until":1799597058740}}
');
INSERT INTO public.payments VALUES ('lp1af9xcclzn3fq40h42pa3xtk9lx25wa4wh6l8hyjzrm4xj9zx6gkqeyswde-2546997099', 1, 'lp1af9xcclzn3fq40h42pa3xtk9lx25wa4wh6l8hyjzrm4xj9zx6gkqeyswde', '2000', '0', '0', '00000000000000000000000000000000', NULL, 1799597055476, NULL, 1799597055473);
INSERT INTO public.payments VALUES ('lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-1884145059', 2, 'lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g', '100', '0', '0', '430aab97db9fcc694ee8da831a360e08', NULL, 1799597055496, 'ada', 1799597055492);
INSERT INTO public.payments VALUES ('lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-4095205310', 3, 'lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g', '500', '0', '0', '430aab97db9fcc694ee8da831a360e08', NULL, 1799597055552, NULL, 1799597055545);
INSERT INTO public.payments VALUES ('lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-2660689594', 4, 'lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g', '601', '0', '0', '430aab97db9fcc694ee8da831a360e08', NULL, 1799597055593, NULL, 1799597055589);
INSERT INTO public.payments VALUES ('lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-648313032', 6, 'lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g', '603', '0', '0', '430aab97db9fcc694ee8da831a360e08', NULL, 1799597055634, NULL, 1799597055633);
INSERT INTO public.payments VALUES ('lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-958785713', 5, 'lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g', '602', '0', '0', '430aab97db9fcc694ee8da831a360e08', NULL, 1799597055627, 'ada', 1799597055625);
INSERT INTO public.payments VALUES ('lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-1925241399', 7, 'lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g', '604', '604', '0', '430aab97db9fcc694ee8da831a360e08', NULL, 1799597055642, NULL, 1799597055640);
INSERT INTO public.payout_bundles VALUES (0, 'AQAAANMJx2v3TAJEWC01+aD6LsAxxSAFQjU+kJdoVzLDS7suAAAAAAAAAAD9FyQ4WqDHW2T7eM1gL6HZkf3r92sTxY7XAurINen2GFwCAAAAAAAAmnAHHc0dkpUH0TRALjxq1wAAAAAAAAAAAAAAAAAAAAAAAIHfVwCjAQAAAQAAAMsV7wHy1BCHzVcn3zVFbVDAhOQc+vIYmNT4QOXwe/cYAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAADAAAAAAAAAAAAt+DcY6rv0ERkJUOqiVCwvRejMQR3Eq9K1A5Vy/nN1UwPsxPny9qy8ghgUr33MtAEwzbjMz9VrUdSo5JMzYaTCAEAAAAAAK6EJqZ9n9cBtPoTJ769zb8m5rVQ33rgsNrteSn8Jgq9KW2O/kC/gAQZHget1oMR9fNPlJyThxt2tfk95kSYTA0CAAAAAAB6FG8XMVX6UKV2dCLoadjIwFR/aYfScHIIAjxwn2Wm3wdhHaD/Y1BlJBC3eQf0lU+MMCRzmsJPYlG8quFFOqcP');
INSERT INTO public.payout_bundles VALUES (1, 'AQAAANMJx2v3TAJEWC01+aD6LsAxxSAFQjU+kJdoVzLDS7suAQAAAAAAAAATmPYsbRpFfFG6aktfPb0vafypMhYhjciZfkFr0X2TyiwBAAAAAAAAmnAHHZT9AvV40R84iCBeiAAAAAAAAAAAAAAAAAAAAAAAAPnfVwCjAQAAAQAAAIIiASxI2K6iuyjLoD5El0fczDh1LkvE5d7hGzQSQDA9AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAADAAAAAAAAAAAAoSMQmHMQawHERAgqSa/6uRVJaKxPd/oVoLDRTm5HV9vh7AgT34Mo6RXCujji4apZARD4msC8hcHAw9TtRjfmAwEAAAAAAFNHkuBh7rGnwvkWl3ym93vKRouvilIwXm787RkcaH4zA81Zv5tds4I5Fk7oz5DOaN25huvH6sBgDUFreqXMYw4CAAAAAAAZBYdjTzpwEBmhQZr+ti/6gXX9BGmFht1dsxhNuhgHBfkq6GvFIZ0AisT6MVyqvltdfsq3OonmR8dQSZGXfgMN');
INSERT INTO public.payouts VALUES ('9a70071dcd1d929507d134402e3c6ad7', 'refund', 'confirmed', NULL, 'lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g', '604', '9a70071dcd1d929507d134402e3c6ad7', NULL, '{}', 'lp1l5tjgwz65rr4ke8m0rxkqtapmxglm6lhdvfutrkhqt4vsd0f7cvqhn0q6g-1925241399', NULL, 0, 'owner', NULL, 1799597055725, NULL, 1799597055875, NULL, 30, 1799597055873, '9a70071d7a0db4a23178f3402e3c6ad7', '604', NULL, NULL, NULL);
INSERT INTO public.payouts VALUES ('9a70071d94fd02f578d11f3888205e88', 'withdrawal', 'confirmed', NULL, 'lp1zwv0vtrdrfzhc5d6df9470da9a5le2fjzcscmjye0eqkh5taj09q6tgk2s', '300', '9a70071d94fd02f578d11f3888205e88', NULL, '{}', NULL, NULL, 1, 'owner', NULL, 1799597055909, NULL, 1799597055995, NULL, 37, 1799597055993, NULL, NULL, NULL, NULL, NULL);
INSERT INTO public.payouts VALUES ('9a70071d43084719cdd32fe5c4f703ac', 'withdrawal', 'unsigned', 'the screen has yet to allow it', 'lp1zwv0vtrdrfzhc5d6df9470da9a5le2fjzcscmjye0eqkh5taj09q6tgk2s', '500', '9a70071d43084719cdd32fe5c4f703ac', NULL, '{}', NULL, NULL, NULL, 'owner', NULL, 1799597056006, NULL, NULL, NULL, 42, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO public.payouts VALUES ('9a70071d314088135a4c9c410a5e4e3e', 'withdrawal', 'awaiting_funds', 'it needs 90.00, and the account could spend only 41.06', 'lp1zwv0vtrdrfzhc5d6df9470da9a5le2fjzcscmjye0eqkh5taj09q6tgk2s', '9000', '9a70071d314088135a4c9c410a5e4e3e', NULL, '{}', NULL, NULL, NULL, 'owner', NULL, 1799597056012, NULL, NULL, NULL, 44, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO public.totals VALUES ('lp16vyuw6lhfspygkpdxhu6p73wcqcu2gq9gg6nayyhdptn9s6thvhqfdn2hc', 7, '5ef91cd6b3b042bbd2507fe341fa6f2f114dfb44243e94f59beef69cc367fbeb', '1', 7, 10, '5010', '0', '0', '0', NULL, 1799597058706, 53, 0);
INSERT INTO public.treasury VALUES ('lp16vyuw6lhfspygkpdxhu6p73wcqcu2gq9gg6nayyhdptn9s6thvhqfdn2hc', 'd972f92a35998b5cbdb3247041dbd550', 2, 0, 2, 0, '0', '904', NULL, 20828, '10404');
ALTER TABLE ONLY public.birthmark
    ADD CONSTRAINT birthmark_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.bundles
    ADD CONSTRAINT bundles_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.deliveries
    ADD CONSTRAINT deliveries_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.deposit_links
    ADD CONSTRAINT deposit_links_customer_key UNIQUE (customer);
ALTER TABLE ONLY public.deposit_links
    ADD CONSTRAINT deposit_links_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.events
    ADD CONSTRAINT events_number_key UNIQUE (number);
ALTER TABLE ONLY public.events
    ADD CONSTRAINT events_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.history_cursors
    ADD CONSTRAINT history_cursors_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.instances
    ADD CONSTRAINT instances_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.invoices
    ADD CONSTRAINT invoices_idempotency_key_key UNIQUE (idempotency_key);
ALTER TABLE ONLY public.invoices
    ADD CONSTRAINT invoices_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.last_entries
    ADD CONSTRAINT last_entries_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.outbox
    ADD CONSTRAINT outbox_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.payments
    ADD CONSTRAINT payments_number_key UNIQUE (number);
ALTER TABLE ONLY public.payments
    ADD CONSTRAINT payments_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.payout_bundles
    ADD CONSTRAINT payout_bundles_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.payouts
    ADD CONSTRAINT payouts_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.totals
    ADD CONSTRAINT totals_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.treasury
    ADD CONSTRAINT treasury_pkey PRIMARY KEY (id);
CREATE INDEX deposit_links_in_order ON public.deposit_links USING btree ("position", created_at, id);
CREATE INDEX discovered_payouts ON public.payouts USING btree (reference) WHERE (kind = 'discovered'::text);
CREATE INDEX due_events ON public.events USING btree (due_at, number) WHERE (due_at IS NOT NULL);
CREATE INDEX exceptional_invoices ON public.invoices USING btree ("position", created_at, id) WHERE (exception IS NOT NULL);
CREATE INDEX held_invoices ON public.invoices USING btree (created_at, id) WHERE (hold IS NOT NULL);
CREATE INDEX invoices_by_age ON public.invoices USING btree (created_at, id);
CREATE INDEX invoices_by_order ON public.invoices USING btree (order_id) WHERE (order_id IS NOT NULL);
CREATE INDEX invoices_in_order ON public.invoices USING btree ("position", created_at, id);
CREATE INDEX open_invoices ON public.invoices USING btree (expires_at, id) WHERE (status = 'open'::text);
CREATE INDEX payments_by_age ON public.payments USING btree (created_at, number);
CREATE INDEX payments_by_customer ON public.payments USING btree (customer, number) WHERE (customer IS NOT NULL);
CREATE INDEX payments_by_date ON public.payments USING btree (made_at, number);
CREATE INDEX payments_by_invoice ON public.payments USING btree (invoice, number) WHERE (invoice IS NOT NULL);
CREATE INDEX payments_by_reference ON public.payments USING btree (reference) WHERE (invoice IS NULL);
CREATE INDEX payments_by_sender ON public.payments USING btree (sender, number);
CREATE INDEX payouts_by_age ON public.payouts USING btree (created_at, id);
CREATE INDEX payouts_by_confirmation ON public.payouts USING btree (confirmed_at, id) WHERE (confirmed_at IS NOT NULL);
CREATE INDEX payouts_by_customer ON public.payouts USING btree (customer) WHERE (customer IS NOT NULL);
CREATE INDEX payouts_by_date ON public.payouts USING btree (COALESCE(made_at, confirmed_at), id) WHERE (confirmed_at IS NOT NULL);
CREATE INDEX payouts_by_invoice ON public.payouts USING btree (invoice) WHERE (invoice IS NOT NULL);
CREATE INDEX payouts_by_key ON public.payouts USING btree (key_hash) WHERE (key_hash IS NOT NULL);
CREATE INDEX payouts_by_kind ON public.payouts USING btree (kind, "position", created_at, id) WHERE (kind <> 'withdrawal'::text);
CREATE INDEX payouts_by_payment ON public.payouts USING btree (payment) WHERE (payment IS NOT NULL);
CREATE INDEX payouts_by_recipient ON public.payouts USING btree (recipient);
CREATE UNIQUE INDEX payouts_by_slot ON public.payouts USING btree (sequence) WHERE (sequence IS NOT NULL);
CREATE INDEX payouts_in_order ON public.payouts USING btree ("position", created_at, id);
CREATE INDEX unmatched_in_order ON public.payments USING btree (number) WHERE ((invoice IS NULL) AND (customer IS NULL));
CREATE INDEX unmatched_payments ON public.payments USING btree (reference, number) WHERE ((invoice IS NULL) AND (customer IS NULL));
CREATE INDEX unpaid_payouts ON public.payouts USING btree (status, created_at, id) WHERE (confirmed_at IS NULL);

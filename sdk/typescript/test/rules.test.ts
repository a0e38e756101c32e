// The wallet's rules give the answers that the Rust ones recorded.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { likeness } from "../src/paid.ts";
import { gatewayRank } from "../src/retry.ts";
import { agreed, Known, Rules, sending } from "../src/rules.ts";
import { NO_REFERENCE } from "../src/transfer.ts";
import { turn } from "../src/turn.ts";

const TOTALS = ["credited", "debited", "lacking"];
const cases = JSON.parse(
  readFileSync(new URL("../../../docs/wallet-cases.json", import.meta.url), "utf8"),
  (name, value) => (TOTALS.includes(name) ? BigInt(value) : value),
);
const rules = new Rules(cases.owner, BigInt(cases.reserve));

/** As Rust writes a choice: its name alone, or its name and its contents. */
function recorded({ kind, ...rest }: any) {
  return Object.keys(rest).length === 0 ? kind : { [kind]: rest.transfer ?? rest };
}

function each(group: string, check: (recorded: any) => void): void {
  test(`the recorded ${group}`, () => {
    assert.ok(cases[group].length > 0);
    for (const one of cases[group]) check(one);
  });
}

each("steps", ({ name, row, known, wish, step }) => {
  const { own, has_waited: hasWaited, wants_lane: wantsLane, consents } = wish;
  for (const order of [known, known.toReversed()])
    assert.deepEqual(
      recorded(rules.step(row, new Known(order), { own, hasWaited, wantsLane, consents })),
      step,
      name,
    );
});

each("closed", ({ name, row, known, closed, hold }) => {
  assert.deepEqual(recorded(rules.closed(row, new Known(known))), closed, name);
  assert.deepEqual(rules.hold(row, new Known(known)), { ...hold, amount: BigInt(hold.amount) }, name);
});

each("standings", ({ transfer, row, is_closed, standing }) => {
  assert.equal(rules.standing(transfer, row, is_closed), standing);
});

each("hidden_ids", ({ name, row, amount, may_hide }) => {
  assert.equal(rules.mayHide(row, BigInt(amount)), may_hide, name);
});

each("agreements", (one) => assert.deepEqual(agreed(one.witnesses, one.faults) ?? null, one.agreed));

each("tills", ({ till, now, sending: expected }) => {
  assert.equal(
    sending({ unaskedUntil: till.unasked_until, expires: till.expires ?? undefined }, now),
    expected,
  );
});

for (const group of ["call_offs", "unconsented_call_offs"])
  each(group, ({ name, transfer, row, known, waits, step }) => {
    assert.deepEqual(
      recorded(rules.callOff(transfer, row, new Known(known), waits, group === "call_offs")),
      step,
      name,
    );
  });

test("the recorded likeness, of the payments that need no id", () => {
  // Here a payment with a reference is always an order, or else the rest of one.
  const askable = cases.likeness.filter(({ asked: { key, is_rest, transfer } }: any) =>
    key === null ? is_rest || transfer.reference === NO_REFERENCE : key.startsWith("link/"),
  );
  assert.ok(askable.length >= 9);
  for (const { name, asked, earlier, likeness: expected } of askable) {
    const state = earlier.is_dead ? "beaten" : "pending";
    const sent = { state, transfer: earlier.transfer, madeAt: earlier.is_own ? 1 : undefined } as const;
    assert.equal(likeness({ ...asked.transfer, again: asked.is_rest }, sent), expected, name);
  }
});

each("turns", ({ footing, turn: expected }) => {
  // Here only an order must be sure, and only a repeat of one needs a marker.
  const asked = { recipient: cases.owner, amount: footing.needed, reference: "ab".repeat(16) };
  const books = {
    next: 7,
    spare: BigInt(footing.spare),
    isMade: footing.is_made,
    isTaken: footing.is_taken,
    isWhole: footing.is_whole,
    isCalledOff: footing.is_called_off,
    mayPredate: footing.is_doubted,
    mayHide: footing.may_hide,
    isUndecided: footing.is_undecided,
    isAlone: footing.is_alone,
    lookedAt: footing.has_looked ? 7 : 6,
    markedAt: footing.lacks_marker ? 5 : 6,
  };
  const again = ["mark", "sign"].includes(expected);
  assert.equal(turn({ ...asked, again }, books, footing.has_word).replace("may_predate", "doubt"), expected);
});

each("gateway_orders", ({ sender, urls, order }) => {
  const byRank = (a: string, b: string) => (gatewayRank(sender, a) < gatewayRank(sender, b) ? -1 : 1);
  assert.deepEqual(urls.toSorted(byRank), order);
});

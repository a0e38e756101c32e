// Orders that pay Carol, each with an amount and a reference of its own.

import { ANY_CALL, type Outbox } from "../../src/outbox.ts";
import type { Till } from "../../src/rules.ts";
import { signTransfer, type Transfer } from "../../src/transfer.ts";
import type { Ledger } from "./fake.ts";
import { reference } from "./harness.ts";
import { alice, carol, network } from "./vectors.ts";

export const order = (number: number) => ({
  recipient: carol.address,
  amount: BigInt(number),
  reference: reference(number),
});

export const amounts = (ledger: Ledger) => ledger.transfers.map(({ amount }) => Number(amount));

/** Leaves `transfer` pending, as Alice's wallet would. */
export function leave(outbox: Outbox, transfer: Transfer, till: Till = { unaskedUntil: ANY_CALL }) {
  return outbox.claim(transfer, {
    till: { ...till, signature: signTransfer(network, alice, transfer).signature },
  });
}

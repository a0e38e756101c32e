// Orders that pay Carol, each with an amount and a reference of its own.

import type { Ledger } from "./fake.ts";
import { reference } from "./harness.ts";
import { carol } from "./vectors.ts";

export const order = (number: number) => ({
  recipient: carol.address,
  amount: BigInt(number),
  reference: reference(number),
});

export const amounts = (ledger: Ledger) => ledger.transfers.map(({ amount }) => Number(amount));

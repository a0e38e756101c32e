// The built explorer, over a fake indexer, in Chromium.

import { readFile } from "node:fs/promises";
import { extname } from "node:path";
import type { TestContext } from "node:test";
import type { Page } from "playwright-core";
import { transferId, type Transfer } from "../../src/transfer.ts";
import { reference, serve } from "./harness.ts";
import { launch, TYPES } from "./page.ts";
import { alice, carol, network } from "./vectors.ts";

export const transfer = {
  sender: alice.address,
  sequence: 0,
  recipient: carol.address,
  amount: "9900",
  reference: reference(1),
};

/** Opens `route`, from an indexer that has this `damage` or none, and has `listed` for Carol. */
export async function open(
  t: TestContext,
  route: string,
  damage: string | null,
  listed: Transfer[],
): Promise<Page> {
  const answer = ({ pathname, searchParams }: URL) => {
    if (pathname === "/v1/network") return network.genesis;
    if (pathname === "/v1/volume") return { buckets: [] };
    if (pathname === "/v1/status")
      return { transfers: 1, following: 4, complete: null, missing: 0, damage, incomplete: damage };
    if (pathname.endsWith("/opening")) return { balance: "0" };
    const isPaid = searchParams.get("account") === carol.address;
    const transfers = isPaid
      ? listed.map((transfer) => ({ id: transferId(transfer), transfer, issued: 0 }))
      : [];
    return { transfers, cursor: "0", more: false, incomplete: damage !== null };
  };
  const url = await serve(t, async (request, response) => {
    const asked = new URL(request.url!, "http://indexer");
    if (asked.pathname.startsWith("/v1/")) return response.end(JSON.stringify(answer(asked)));
    const file = asked.pathname === "/" ? "/index.html" : asked.pathname;
    const body = await readFile(new URL(`../../../../crates/indexer/explorer${file}`, import.meta.url));
    return response.setHeader("content-type", TYPES[extname(file)]!).end(body);
  });

  const browser = await launch(t);
  const page = await browser.newPage();
  page.setDefaultTimeout(90_000);
  await page.goto(`${url}/#/${route}`);
  await page.locator(".purse").waitFor();
  return page;
}

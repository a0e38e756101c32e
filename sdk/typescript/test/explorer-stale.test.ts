// The explorer never leaves an old answer on show as if it were new.

import assert from "node:assert/strict";
import { test } from "node:test";
import { signTransfer } from "../src/index.ts";
import { transferId } from "../src/transfer.ts";
import { open, transfer } from "./support/explorer.ts";
import { Ledger } from "./support/fake.ts";
import { look } from "./support/scene.ts";
import { alice, carol, network } from "./support/vectors.ts";

test("it says when its indexer has stopped answering, until that is back (Z3417)", async (t) => {
  const page = await open(t, "", null, []);
  const stale = page.getByRole("alert").filter({ hasText: "out of date" });
  await page.route("**/v1/**", (route) => route.abort());
  await stale.waitFor();
  await look(page, "explorer-stale");
  await page.unroute("**/v1/**");
  await stale.waitFor({ state: "detached" });
});

test("a reader of a long list is told of newer payments (Z3417)", async (t) => {
  const page = await open(t, "", null, []);
  let newest = 40;
  await page.route("**/v1/transfers?*", (route) => {
    const first = Number(new URL(route.request().url()).searchParams.get("cursor") ?? newest);
    const transfers = Array.from({ length: 10 }, (_, back) => {
      const paid = { ...transfer, sequence: first - back, amount: `${first - back}00` };
      return { id: transferId(paid), transfer: paid, issued: 0 };
    });
    return route.fulfill({ json: { transfers, cursor: `${first - 10}`, more: true } });
  });
  await page.reload();
  for (const last of ["21.00", "11.00"]) {
    await page.getByRole("button", { name: "Show more" }).click();
    await page.locator(".sum", { hasText: last }).waitFor();
  }
  newest++;
  const news = page.getByRole("button", { name: "Newer payments" });
  await news.waitFor();
  assert.equal(await page.getByRole("listitem").count(), 30);
  await news.scrollIntoViewIfNeeded();
  await look(page, "explorer-newer");
  await news.click();
  await page.locator(".sum", { hasText: "41.00" }).waitFor();
});

test("an altered receipt leaves no verified one on show (Z3418)", async (t) => {
  const page = await open(t, "", null, []);
  const receipt = JSON.stringify(new Ledger().submit(signTransfer(network, alice, transfer)));
  await page.route(/\/receipt/, (route) => route.fulfill({ body: receipt }));
  const paste = async (text: string) => {
    await page.getByRole("searchbox").fill(text);
    await page.keyboard.press("Enter");
  };
  for (let round = 0; round < 2; round++) {
    await paste(receipt);
    await page.getByText("Receipt verified").waitFor();
    await paste(receipt.replace('"9900"', '"9901"'));
    await page.getByText("does not verify").waitFor();
    assert.equal(await page.getByText("Receipt verified").count(), 0);
  }
  await look(page, "explorer-refused");
});

test("a statement that the indexer refuses says why (Z3420)", async (t) => {
  const page = await open(t, `account/${carol.address}`, null, [transfer]);
  const json = { code: "unavailable", detail: "it lacks payments", retry: true };
  await page.context().route("**/statement.csv*", (route) => route.fulfill({ status: 503, json }));
  await page.getByText("Download CSV").click();
  await page.getByText(/No statement was saved.*it lacks payments/).waitFor();
  await look(page, "explorer-no-statement");

  await page.context().unroute("**/statement.csv*");
  await Promise.all([page.waitForEvent("download"), page.getByText("Download CSV").click()]);
  assert.equal(await page.getByText("No statement was saved").count(), 0);
});

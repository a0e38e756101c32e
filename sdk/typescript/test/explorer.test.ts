// The explorer that an indexer serves, in Chromium. It never shows a part of the history as if it were the whole.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { extname } from "node:path";
import { test, type TestContext } from "node:test";
import { routeFor } from "../explorer/src/search.ts";
import { parseShortReceipt } from "../src/code.ts";
import { signTransfer } from "../src/index.ts";
import { firstOf, opening } from "../src/lane.ts";
import { transferId } from "../src/transfer.ts";
import { open, transfer } from "./support/explorer.ts";
import { Ledger } from "./support/fake.ts";
import { serve } from "./support/harness.ts";
import { launch, TYPES } from "./support/page.ts";
import { look } from "./support/scene.ts";
import { alice, carol, network } from "./support/vectors.ts";

/** The text of a page, from an indexer that has this `damage` or none. It lists one payment to Carol, and nothing else. */
async function read(
  t: TestContext,
  route: string,
  damage: string | null,
  listed = [transfer],
): Promise<string> {
  const page = await open(t, route, damage, listed);
  const text = await page.locator("main").innerText();
  await page.context().browser()!.close();
  return text;
}

test("an account has a balance only if the indexer says that it lacks nothing", async (t) => {
  assert.match(await read(t, `account/${carol.address}`, null), /Balance\s+99\.00/);
  const doubted = await read(t, `account/${carol.address}`, "rows are lost");
  assert.match(doubted, /may lack some payments/);
  assert.doesNotMatch(doubted, /Balance/);
});

test("the overview shows damage, and an empty list is then not taken to mean no payments", async (t) => {
  assert.match(await read(t, "", null), /No payments\./);
  const doubted = await read(t, "", "rows are lost");
  assert.match(doubted, /damaged: rows are lost/);
  assert.doesNotMatch(doubted, /No payments\./);
});

test("a reference's page shows the payments that the indexer learns of after it was opened", async (t) => {
  const row = (sequence: number, amount: string) => {
    const paid = { ...transfer, sequence, amount };
    return { id: transferId(paid), transfer: paid, issued: 0 };
  };
  const [first, second] = [row(0, "1250"), row(1, "400")];
  let known: object[] = [];
  let failures = 0;
  const url = await serve(t, async (request, response) => {
    const { pathname } = new URL(request.url!, "http://indexer");
    if (pathname === "/v1/network") return response.end(JSON.stringify(network.genesis));
    if (pathname === "/v1/transfers") {
      if (failures-- > 0) return response.writeHead(503).end();
      return response.end(JSON.stringify({ transfers: known, cursor: "0", more: false }));
    }
    const file = pathname === "/" ? "/index.html" : pathname;
    const body = await readFile(new URL(`../../../crates/indexer/explorer${file}`, import.meta.url));
    return response.setHeader("content-type", TYPES[extname(file)]!).end(body);
  });
  const page = await (await launch(t)).newPage();
  page.setDefaultTimeout(90_000);

  await page.goto(`${url}/#/reference/${transfer.reference}`);
  await page.getByText("No payments.").waitFor();
  known = [first];
  await page.getByRole("link", { name: /12\.50/ }).focus();
  // The rest of a part payment shows too, though the indexer fails once in between.
  [known, failures] = [[second, first], 1];
  await page.getByRole("link", { name: /4\.00/ }).waitFor();
  assert.equal(await page.getByRole("listitem").count(), 2);
  // Whoever uses the keyboard is still on the payment that they had chosen.
  const focused = await page.evaluate(() => document.activeElement!.getAttribute("href"));
  assert.equal(focused, `#/payment/${first.id}`);
});

test("the download has the same filters as the list on show", async (t) => {
  const page = await open(t, `account/${carol.address}`, null, [transfer]);
  const query = async () => (await page.getByText("Download CSV").getAttribute("href"))!.split("?")[1];
  assert.equal(await query(), "");
  await page.getByLabel("Direction").selectOption("out");
  await page.getByLabel("From").fill("2027-01-01");
  assert.match((await query())!, /^since=\d+&direction=out$/);
});

test("a thawed account's opening is no income, and its balance leaves out what closed lanes hold", async (t) => {
  const sent = (sequence: number, amount: string) => ({
    ...transfer,
    sender: carol.address,
    recipient: alice.address,
    sequence,
    amount,
  });
  // It paid 1.00, left 30.05 behind, and paid 2.00 in its new lane.
  const listed = [sent(firstOf(1) + 1, "200"), opening(carol.address, 1, 3105n), sent(0, "100"), transfer];
  const page = await open(t, `account/${carol.address}`, null, listed);
  const text = await page.locator("main").innerText();
  assert.match(text, /Balance\s+65\.95\s+Received\s+99\.00\s+Sent\s+3\.00\s+Left in closed lanes\s+30\.05/);
  assert.match(text, /New lane/);
  await look(page, "explorer-thawed");
});

test("the first page shows new payments, Back keeps the rows, and a refusal is not called an outage", async (t) => {
  const page = await open(t, "", null, []);
  await page.route("**/v1/transfers?*", (route) => {
    const isFirst = !route.request().url().includes("cursor");
    const paid = { ...transfer, amount: isFirst ? "100" : "200" };
    const transfers = [{ id: transferId(paid), transfer: paid, issued: 0 }];
    return route.fulfill({ json: { transfers, cursor: "1", more: isFirst } });
  });
  let refusal = { status: 503, json: {} };
  await page.route(/\/receipt/, (route) => route.fulfill(refusal));

  await page.getByRole("button", { name: "Show more" }).click();
  await page.getByRole("link", { name: /2\.00/ }).click();
  await page.getByText("catching up").waitFor();
  await page.goBack();
  await page.getByRole("link", { name: /2\.00/ }).waitFor();
  await look(page, "explorer-live");

  refusal = { status: 400, json: { code: "invalid", detail: "no such lane", retry: false } };
  await page.getByRole("searchbox").fill(`${alice.address}-7`);
  await page.keyboard.press("Enter");
  await page.getByText("refused this search: no such lane").waitFor();
  assert.ok(page.url().endsWith(`#/payment/${alice.address}/7`));
});

test("T14: after the indexer restarts, one press shows more, and a new payment goes on top", async (t) => {
  const page = await open(t, `account/${carol.address}`, null, []);
  let [run, newest] = ["first", 6];
  await page.route("**/v1/transfers?*", (route) => {
    const [from, at] = new URL(route.request().url()).searchParams.get("cursor")?.split("-") ?? [];
    const sequence = from === run ? Number(at) - 1 : newest;
    const paid = { ...transfer, sequence, amount: `${sequence}00` };
    const transfers = [{ id: transferId(paid), transfer: paid, issued: 0 }];
    const restarted = from !== undefined && from !== run;
    return route.fulfill({ json: { transfers, cursor: `${run}-${sequence}`, more: true, restarted } });
  });
  const press = async (amount: string) => {
    await page.getByRole("button", { name: "Show more" }).click();
    await page.locator(".sum", { hasText: amount }).waitFor();
  };
  await page.reload();
  await press("5.00");
  [run, newest] = ["second", 7];
  await press("4.00");
  const shown = (await page.locator(".sum").allInnerTexts()).join();
  assert.deepEqual(shown.match(/\d\.00/g), ["7.00", "6.00", "5.00", "4.00"]);
});

test("T17: the totals are those of the list on show", async (t) => {
  const page = await open(t, `account/${carol.address}`, null, [{ ...transfer, sender: carol.address }]);
  await page.getByLabel("Direction").selectOption("out");
  await page.locator(".figure", { hasText: "Sent" }).waitFor();
  assert.doesNotMatch(await page.locator(".figures").innerText(), /Received/);

  const json = { code: "invalid", detail: "since is after until", retry: false };
  await page.route("**/v1/transfers?*", (route) => route.fulfill({ status: 400, json }));
  await page.getByLabel("From").fill("2027-01-01");
  await page.getByText("refused this search").waitFor();
  assert.equal(await page.locator(".figure").count(), 0);
});

test("a pasted receipt leads to its payment, unless it was altered", () => {
  const ledger = new Ledger();
  const receipt = JSON.stringify(ledger.submit(signTransfer(network, alice, transfer)), null, 2);
  assert.equal(routeFor(network, receipt), `#/payment/${transferId(transfer)}`);
  for (const spoilt of [receipt.replace('"9900"', '"9901"'), receipt.slice(0, -9)])
    assert.throws(() => routeFor(network, spoilt), /does not verify/);
});

test("Z240: a reference's page shows a new payment after Show more on a short first page", async (t) => {
  const page = await open(t, "", null, []);
  const known = [transfer, { ...transfer, sequence: 1, amount: "400" }];
  await page.route("**/v1/transfers?*", (route) => {
    const start = Number(new URL(route.request().url()).searchParams.get("cursor"));
    const transfers = known
      .slice(start, start + 1)
      .map((it) => ({ id: transferId(it), transfer: it, issued: 0 }));
    return route.fulfill({ json: { transfers, cursor: `${start + 1}`, more: start + 1 < known.length } });
  });
  page.setDefaultTimeout(90_000);
  await page.goto(`${page.url()}reference/${transfer.reference}`);
  await page.locator(".payment").getByText("Show more").click();
  await page.getByRole("link", { name: /4\.00/ }).waitFor();
  known.unshift({ ...transfer, sequence: 2, amount: "1250" });
  await page.getByRole("link", { name: /12\.50/ }).waitFor();
  assert.equal(await page.getByRole("listitem").count(), 3);
});

test("T17: a short receipt leads to its payment", async () => {
  const vectors = await readFile(new URL("../../../docs/vectors.json", import.meta.url), "utf8");
  const [code] = /lpr1:[\w-]+/.exec(vectors)!;
  assert.equal(routeFor(network, code), `#/payment/${transferId(parseShortReceipt(code).settled.transfer)}`);
  assert.throws(() => routeFor(network, code.slice(0, 40)));
});

test("T17: Back returns to the reader's place", async (t) => {
  const many = Array.from({ length: 40 }, (_, sequence) => ({ ...transfer, sequence }));
  const page = await open(t, `account/${carol.address}`, null, many);
  await page.route(/\/receipt/, (route) =>
    route.fulfill({ status: 400, json: { code: "invalid", retry: false } }),
  );
  const last = page.locator(".history a").last();
  await last.click();
  await page.getByText("Nothing to show").waitFor();
  await page.goBack();
  await last.waitFor();
  await page.waitForFunction(() => scrollY > 1000, null, { timeout: 90_000 });
});

test("Z5915: an account's payments to itself are in neither total", async (t) => {
  const own = { ...transfer, sender: carol.address, amount: "1" };
  const text = await read(t, `account/${carol.address}`, null, [own, transfer]);
  assert.match(text, /Balance\s+99\.00\s+Received\s+99\.00\s+Sent\s+0\.00/);
});

test("Z5915: Show more keeps the focus, and is not offered for a search that is refused", async (t) => {
  const page = await open(t, `account/${carol.address}`, null, []);
  await page.route("**/v1/transfers?*", (route) => {
    const asked = new URL(route.request().url()).searchParams;
    const json = { code: "invalid", detail: "since is after until", retry: false };
    if (asked.has("since")) return route.fulfill({ status: 400, json });
    const sequence = Number(asked.get("cursor")) + 1;
    const paid = { ...transfer, sequence, amount: `${sequence}00` };
    const transfers = [{ id: transferId(paid), transfer: paid, issued: 0 }];
    return route.fulfill({ json: { transfers, cursor: `${sequence}`, more: sequence < 3 } });
  });
  await page.reload();
  const more = page.getByRole("button", { name: "Show more" });
  await more.focus();
  for (const [amount, focused] of [
    ["2.00", /^Show more$/],
    ["3.00", /^↓.*3\.00/],
  ] as const) {
    await page.keyboard.press("Enter");
    await page.locator(".sum", { hasText: amount }).waitFor();
    assert.match(await page.evaluate(() => document.activeElement!.textContent!), focused);
  }

  await page.getByLabel("From").fill("2027-01-01");
  await page.getByText("refused this search").waitFor();
  assert.equal(await more.count(), 0);
});

test("Z7702: a screen that comes while someone types leaves the focus in the search box", async (t) => {
  const page = await open(t, `account/${carol.address}`, null, [transfer]);
  const box = page.getByRole("searchbox");
  const starts = [
    () => page.reload(),
    async () => {
      await box.fill(alice.address);
      await box.press("Enter");
    },
  ];
  for (const [index, start] of starts.entries()) {
    let release = () => {};
    const released = new Promise<void>((resolve) => {
      release = resolve;
    });
    await page.route("**/opening", (route) => released.then(() => route.continue()), { times: 1 });
    await Promise.all([page.waitForRequest("**/opening"), start()]);
    await box.fill("lp1");
    release();
    await page.locator(".purse", { hasText: [carol, alice][index]!.address }).waitFor();
    await page.keyboard.type("more");
    assert.equal(await box.inputValue(), "lp1more");
  }
});

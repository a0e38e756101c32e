// All that the outbox asks of a store: of those who race for a name, exactly one wins, and its value stays.

import { buildSync } from "esbuild";
import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import type { Store } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { scratch, serve } from "./support/harness.ts";
import { launch } from "./support/page.ts";

async function race(stores: Store[]): Promise<void> {
  const names = Array.from({ length: 20 }, (_, at) => `${at}`);
  for (const name of names) {
    const won = await Promise.all(stores.map((store, writer) => store.create("a/b", name, { writer })));
    assert.equal(won.filter(Boolean).length, 1);
    for (const store of stores)
      assert.deepEqual(await store.read("a/b", name), { writer: won.indexOf(true) });
  }
  assert.deepEqual((await stores[0]!.list("a/b")).sort(), names.sort());
  assert.deepEqual([await stores[0]!.list("a/c"), await stores[0]!.read("a/c", "0")], [[], undefined]);
}

test("writers of one folder", async (t) => {
  const folder = scratch(t);
  await race([1, 2, 3].map(() => fileStore(folder)));
});

test("tabs of one browser", async (t) => {
  const entryPoints = [fileURLToPath(new URL("../src/browser.ts", import.meta.url))];
  const script = buildSync({ entryPoints, bundle: true, globalName: "sdk", write: false }).outputFiles[0]!
    .text;
  const url = await serve(t, async (_, response) =>
    response.setHeader("content-type", "text/html").end(`<script>${script}</script>`),
  );
  const context = await (await launch(t)).newContext();
  const inTab = async (): Promise<Store> => {
    const tab = await context.newPage();
    await tab.goto(url);
    const call =
      (method: string) =>
      (...all: unknown[]) =>
        tab.evaluate<any>(`sdk.browserStore().then((store) => store.${method}(...${JSON.stringify(all)}))`);
    return { create: call("create"), read: call("read"), list: call("list") };
  };
  await race(await Promise.all([1, 2, 3].map(inTab)));
});

test("no store is made in a folder that a shell would have expanded (Z4243)", () => {
  for (const root of ["~/outbox", "$HOME/outbox"])
    assert.throws(() => fileStore(root), /write the whole path/);
});

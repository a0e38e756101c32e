// What a browser adds to the client's requests.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { build } from "esbuild";
import { serve } from "./support/harness.ts";
import { launch } from "./support/page.ts";

test("a browser makes one preflight for many posts (Z3203)", async (t) => {
  const methods: string[] = [];
  const gateway = await serve(t, async (request, response) => {
    methods.push(request.method!);
    await text(request);
    response.setHeader("access-control-allow-origin", "*").setHeader("access-control-allow-headers", "*");
    response.setHeader("access-control-max-age", "86400").setHeader("cache-control", "no-store");
    response.end("{}");
  });
  const entryPoints = [new URL("../src/gateways.ts", import.meta.url).pathname];
  const { outputFiles } = await build({ entryPoints, bundle: true, globalName: "sdk", write: false });

  const page = await (await launch(t)).newPage();
  await page.goto(await serve(t, async (_, response) => response.end("A wallet")));
  await page.addScriptTag({ content: outputFiles[0]!.text });
  const network = "{ committee: 0, roster: 0, loaded() {} }";
  const post = `new sdk.Gateways(${network}, ["${gateway}"]).request("${gateway}/v1/reads", AbortSignal.timeout(120000), {})`;
  for (let count = 0; count < 3; count++) await page.evaluate(post);
  assert.deepEqual(methods, ["OPTIONS", "POST", "POST", "POST"]);
});

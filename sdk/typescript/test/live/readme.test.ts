// Runs the README's examples on the built package, and does what they ask of the reader.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { localnet } from "../support/localnet.ts";

const PACKAGE = fileURLToPath(new URL("../..", import.meta.url));

test("the README's examples print what it says", async (t) => {
  const { cwd, gateways, indexers, lantern } = await localnet(t, "--reserve", "0.01", "--indexer");
  const blocks = readFileSync(join(PACKAGE, "README.md"), "utf8").matchAll(/^```js\n(.*?)^```/gms);
  const program = [...blocks].map(([, code]) => code).join("\n");
  writeFileSync(join(cwd, "example.mjs"), program);
  mkdirSync(join(cwd, "node_modules"));
  symlinkSync(PACKAGE, join(cwd, "node_modules/lantern-pay"));

  const env = { ...process.env, GATEWAY: gateways[0], INDEXER: indexers![0] };
  const example = spawn(process.execPath, ["example.mjs"], {
    cwd,
    env,
    stdio: ["ignore", "pipe", "inherit"],
  });
  t.after(() => example.kill());
  const exited = once(example, "exit");
  const printed = [];
  for await (const line of createInterface(example.stdout)) {
    const [, command] = line.split("Fund me: lantern ");
    if (command) await lantern(...command.split(" "));
    else printed.push(line);
  }
  assert.deepEqual(await exited, [0, null]);
  assert.deepEqual(
    printed,
    [...program.matchAll(/console\.log.*; \/\/ (.*)/g)].map(([, said]) => said),
  );
  assert.equal(printed.length, 8);
});

// Runs each guide: its `sh` blocks in order, as one script, beside its `js` block. Each line of a
// `text` block must then appear in the output, in order, where `…` stands for anything.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, symlink, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { freePort, root, startDemo } from "./demo.js";

test("the merchant's guide does what it says", { timeout: 600_000 }, (t) => follow(t, "docs/merchants.md"));
test("the exchange's guide does what it says", { timeout: 600_000 }, (t) => follow(t, "docs/exchanges.md"));

async function follow(t, path) {
  const { folder } = await startDemo(t);
  let guide = await readFile(join(root, path), "utf8");
  for (const port of ["7370", "7371", "3000"]) guide = guide.replaceAll(new RegExp(`\\b${port}\\b`, "g"), await freePort());
  const blocks = (kind) => [...guide.matchAll(new RegExp(`^\`\`\`${kind}\n(.*?)^\`\`\``, "gms"))].map((it) => it[1]);
  await writeFile(join(folder, "shop.mjs"), blocks("js").join("\n"));
  await symlink(join(root, "crates/demo/tests/node_modules"), join(folder, "node_modules"));

  const script = ["set -euo pipefail", "trap 'kill $(jobs -p)' EXIT", ...blocks("sh")].join("\n");
  const env = { ...process.env, RUNTIME_DIRECTORY: folder, PATH: `${dirname(process.env.LANTERN)}:${process.env.PATH}` };
  const shell = spawn("bash", ["-c", script], { cwd: folder, env, stdio: ["ignore", "pipe", "inherit"], signal: t.signal });
  const [output, [status]] = await Promise.all([text(shell.stdout), once(shell, "exit")]);
  assert.equal(status, 0, output);

  let rest = output;
  for (const piece of blocks("text").join("").split(/…|\n/)) {
    assert.ok(rest.includes(piece), `"${piece}" is missing from:\n${rest}`);
    rest = rest.slice(rest.indexOf(piece) + piece.length);
  }
}

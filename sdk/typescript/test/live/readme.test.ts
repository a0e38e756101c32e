// Runs the README's examples on the package as a user installs it, and does what they ask of the reader.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, readFileSync, writeFileSync } from "node:fs";
import { basename, join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { localnet } from "../support/localnet.ts";

const PACKAGE = fileURLToPath(new URL("../..", import.meta.url));

/** Packs a copy of the sources in which nothing was ever installed or built, and installs that in `project`. */
function installFreshPack(project: string) {
  const clone = join(project, "clone");
  const sources = join(clone, "sdk/typescript");
  const isSource = (path: string) => !["node_modules", "dist", "LICENSE"].includes(basename(path));
  cpSync(PACKAGE, sources, { recursive: true, filter: isSource });
  cpSync(join(PACKAGE, "../../LICENSE"), join(clone, "LICENSE"));

  const npm = (cwd: string, ...words: string[]) =>
    execFileSync("npm", [...words, "--loglevel=error", "--prefer-offline"], { cwd, encoding: "utf8" });
  const tarball = npm(sources, "pack").trim().split("\n").at(-1)!;
  writeFileSync(join(project, "package.json"), "{}");
  npm(project, "install", "--no-audit", "--no-fund", join(sources, tarball));

  for (const file of ["LICENSE", "README.md", "dist/index.d.ts", "dist/browser.js"]) {
    assert.ok(existsSync(join(project, "node_modules/lantern-pay", file)), `the package lacks ${file}`);
  }
}

test("the README's examples print what it says", async (t) => {
  const { cwd, gateways, indexers, lantern } = await localnet(t, "--reserve", "0.01", "--indexer");
  const blocks = readFileSync(join(PACKAGE, "README.md"), "utf8").matchAll(/^```js\n(.*?)^```/gms);
  const program = [...blocks].map(([, code]) => code).join("\n");
  writeFileSync(join(cwd, "example.mjs"), program);
  installFreshPack(cwd);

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
  assert.equal(printed.length, 11);
});

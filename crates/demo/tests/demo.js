// Starts the demo as a newcomer does, in a folder of its own.

import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

export const root = fileURLToPath(new URL("../../..", import.meta.url));

/** Resolves once the shop is open, with its URL, the servers' process ids and the folder. `prepare` gets that first. */
export async function startDemo(test, { options: more = [], prepare } = {}) {
  const folder = await mkdtemp(join(tmpdir(), "lantern-demo-"));
  prepare?.(folder);
  const options = ["--json", "--dir", join(folder, "localnet"), "--port", "0", "--shop-port", "0", ...more];
  const demo = spawn(join(root, "scripts/demo"), options, { stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(demo, "exit");
  test.after(async () => {
    demo.kill();
    await exit;
    await rm(folder, { recursive: true });
  });
  /** Runs a command of `lantern` in that folder, and returns its JSON. */
  const lantern = (...words) => {
    const patient = { ...process.env, LANTERN_TIMEOUT: "120" };
    return JSON.parse(execFileSync(process.env.LANTERN, [...words, "--json"], { cwd: folder, env: patient }));
  };
  const said = { folder, lantern };
  for await (const line of createInterface(demo.stdout)) {
    if (Object.assign(said, JSON.parse(line)).shop) return said;
  }
  throw new Error(`the demo stopped: ${JSON.stringify(said)}`);
}

const given = new Set();

/** A port for a server that starts later. It lies above Linux's ephemeral range, so no connection takes it meanwhile. */
export async function freePort() {
  for (;;) {
    const port = randomInt(61_000, 65_536);
    if (given.has(port)) continue;
    given.add(port);
    const server = createServer().listen(port, "127.0.0.1");
    try {
      await once(server, "listening");
    } catch (error) {
      if (error.code === "EADDRINUSE") continue;
      throw error;
    }
    await once(server.close(), "close");
    return port;
  }
}

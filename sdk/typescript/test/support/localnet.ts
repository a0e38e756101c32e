// A real `lantern localnet`, for the length of one test. LANTERN names the binary.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Client, Key, Network, newPhrase, Wallet } from "../../src/index.ts";
import { fileStore } from "../../src/node.ts";
import { sleep } from "../../src/time.ts";

export const LANTERN =
  process.env.LANTERN ?? fileURLToPath(new URL("../../../../target/debug/lantern", import.meta.url));

/** A process stops only once the thread that gets the signal has run. Until then its other threads can vote. */
export async function pause(pid: number): Promise<void> {
  process.kill(pid, "SIGSTOP");
  const isRunning = () =>
    process.platform === "linux" && !/\) T /.test(readFileSync(`/proc/${pid}/stat`, "utf8"));
  for (let tries = 0; tries < 2000 && isRunning(); tries++) await sleep(10);
}

/** Unless `options` name a reserve there is none, so that an account can spend all that it holds. */
export async function localnet(t: TestContext, ...options: string[]) {
  if (!options.includes("--reserve")) options.push("--reserve", "0");
  const cwd = mkdtempSync(join(tmpdir(), "lantern-ts-"));
  const child = spawn(LANTERN, ["localnet", "--json", "--port", "0", "--gateways", "2", ...options], {
    cwd,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exited = once(child, "exit");
  t.after(async () => {
    child.kill();
    await exited;
    rmSync(cwd, { recursive: true });
  });
  const failed = exited.then(() => Promise.reject(new Error("lantern localnet stopped")));
  const [line] = await Promise.race([once(createInterface(child.stdout), "line"), failed]);
  const ready: { network: string; peers: { gateways: string[]; indexers?: string[] }; pids: number[] } =
    JSON.parse(line);

  const genesis = JSON.parse(readFileSync(join(cwd, "localnet/network/genesis.json"), "utf8"));
  const network = new Network(genesis, ready.network);
  const client = new Client(network, ready.peers.gateways, { timeoutMs: 120_000 });
  /** Runs a command of `lantern` with the faucet's wallet, and returns its JSON. */
  const lantern = async (...words: string[]) => {
    const env = { ...process.env, LANTERN_WALLET: "localnet/wallets/faucet" };
    return JSON.parse((await promisify(execFile)(LANTERN, [...words, "--json"], { cwd, env })).stdout);
  };
  const funded = async (amount: string) => {
    const phrase = newPhrase();
    const key = Key.fromPhrase(phrase);
    await lantern("pay", key.address, amount);
    return { phrase, key, wallet: new Wallet(client, key, fileStore(join(cwd, "outbox"))) };
  };
  // The four validators come first, then the gateways.
  return { cwd, network, client, ...ready.peers, pids: ready.pids, lantern, funded };
}

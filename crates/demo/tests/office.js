// A merchant service with limits and several keys, beside the demo's network.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { freePort, startDemo } from "./demo.js";

/** `api` uses the owner's key. A payout above 50.00 needs the manager's too. The cold account is Bob's if `hasCold`. `screen` is a URL. */
export async function openOffice(t, { hasCold = false, screen } = {}) {
  // Hooks run in the order of their making, and the service must have stopped before the demo's folder is removed.
  let stopService;
  t.after(() => stopService?.());
  const { folder: cwd, explorer } = await startDemo(t);
  const lantern = (...words) => JSON.parse(execFileSync(process.env.LANTERN, [...words, "--json"], { cwd }));
  const alice = ["--wallet", "localnet/wallets/alice"];
  const { address } = lantern("address", ...alice);

  lantern("wallet", "create", "--test", "--wallet", "till");
  const listen = `127.0.0.1:${await freePort()}`;
  const { url, api_key: owner } = lantern("merchant", "init", "--name", "Corner Books", "--wallet", "till", "--listen", listen);
  appendFileSync(join(cwd, "merchant.toml"), '\n[limits]\nper_payout = "5000"\n');
  const cold = lantern("address", "--wallet", "localnet/wallets/bob").address;
  if (hasCold) appendFileSync(join(cwd, "merchant.toml"), `\n[cold]\naccount = "${cold}"\n`);
  const secret = `whsec_${Buffer.alloc(32, 1).toString("base64")}`;
  if (screen) appendFileSync(join(cwd, "merchant.toml"), `\n[screen]\nurl = "${screen}"\nsecret = "${secret}"\n`);
  const keyWith = (name, scopes) => lantern("merchant", "key", name, "--scopes", scopes).api_key;
  const [till, manager] = [keyWith("till", "invoices"), keyWith("manager", "read,refunds,approve,operate")];
  const service = spawn(process.env.LANTERN, ["merchant"], { cwd, stdio: "ignore" });
  const exit = once(service, "exit");
  stopService = () => (service.kill("SIGKILL"), exit);
  while (!(await fetch(`${url}/health`).catch(() => null))?.ok) await sleep(100);

  async function api(path, body) {
    const headers = { authorization: `Bearer ${owner}`, "content-type": "application/json", "idempotency-key": crypto.randomUUID() };
    const response = await fetch(`${url}/v1/${path}`, { headers, ...(body && { method: "POST", body: JSON.stringify(body) }) });
    assert.ok(response.ok, path);
    return response.json();
  }
  return { lantern, alice, address, url, owner, till, manager, api, explorer };
}

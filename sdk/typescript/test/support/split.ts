// Two real gateways, each beside some of the validators, so that two devices which pay at once split the votes.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { connect, createServer, type AddressInfo, type Server } from "node:net";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { Client, type Network } from "../../src/index.ts";
import { sleep } from "../../src/time.ts";
import { LANTERN } from "./localnet.ts";
import { carol } from "./vectors.ts";

/** How long a gateway's far validators hear nothing from it, once both devices have sent. */
const FAR_MS = 400;

async function listen(server: Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}

/** The first gateway is beside validator 0, and the second beside the others. */
export async function twoSites(t: TestContext, cwd: string, network: Network) {
  const ports = [
    ...readFileSync(join(cwd, "localnet/network/peers.toml"), "utf8").matchAll(/"127\.0\.0\.1:(\d+)"/g),
  ].map(([, port]) => Number(port));
  let delay = Promise.resolve();
  const far = await Promise.all(
    ports.map((port) => {
      const proxy = createServer({ noDelay: true }, (near) => {
        const validator = connect({ port, host: "127.0.0.1", noDelay: true });
        let sent = Promise.resolve();
        near.on(
          "data",
          (bytes) => (sent = Promise.all([sent, delay]).then(() => void validator.write(bytes))),
        );
        validator.pipe(near);
        for (const [one, other] of [
          [near, validator],
          [validator, near],
        ] as const)
          one.on("error", () => {}).on("close", () => other.destroy());
      });
      t.after(() => proxy.close());
      return listen(proxy);
    }),
  );

  const start = async (site: number): Promise<string> => {
    const folder = join(cwd, `site${site}`);
    mkdirSync(join(folder, "network"), { recursive: true });
    cpSync(join(cwd, "localnet/network/genesis.json"), join(folder, "network/genesis.json"));
    const validators = ports.map((port, id) => `127.0.0.1:${(id === 0) === (site === 0) ? port : far[id]}`);
    writeFileSync(join(folder, "network/peers.toml"), `validators = ${JSON.stringify(validators)}\n`);
    const probe = createServer();
    const url = `http://127.0.0.1:${await listen(probe)}`;
    await once(probe.close(), "close");
    writeFileSync(join(folder, "gateway.toml"), `listen = "${new URL(url).host}"\nadmin = "127.0.0.1:0"\n`);

    const child = spawn(LANTERN, ["gateway"], { cwd: folder, stdio: "ignore" });
    t.after(() => child.kill("SIGKILL"));
    const exited = new AbortController();
    child.on("exit", () => exited.abort());
    const isUp = await new Client(network, [url], { timeoutMs: 120_000 })
      .balance(carol.address, exited.signal)
      .catch(() => false);
    // Another process may have taken the port.
    return isUp ? url : start(site);
  };

  /** Each device awaits the result before its first transfer leaves. Both then leave together. */
  const race = () => {
    let [arrived, go] = [0, () => {}];
    const together = new Promise<void>((resolve) => (go = resolve));
    return () => {
      if (++arrived === 2) {
        delay = sleep(FAR_MS);
        go();
      }
      return together;
    };
  };
  return { sites: (await Promise.all([start(0), start(1)])) as [string, string], race };
}

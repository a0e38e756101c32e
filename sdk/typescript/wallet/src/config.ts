// What the wallet's host tells it, in `config.json` beside `index.html`.

import { Client, Network, type Genesis } from "../../src/index.ts";
import { Plain } from "./dom.ts";

export interface Config {
  client: Client;
  /** Where to post `{"address": …}` for test funds. */
  faucet?: string;
}

export async function loadConfig(): Promise<Config> {
  const response = await fetch("config.json", { cache: "no-store" }).catch(() => undefined);
  if (!response?.ok)
    throw new Plain("The wallet cannot load its config.json. Check your connection, then reload.");
  const { genesis, gateways, faucet }: { genesis: Genesis; gateways: string[]; faucet?: string } =
    await response.json();
  const urls = gateways.map((gateway) => new URL(gateway, location.href).href);
  return { client: new Client(new Network(genesis), urls, { timeoutMs: 10_000 }), faucet };
}

// What the wallet's host tells it, in `config.json` beside `index.html`.

import { Client, Network, type Genesis } from "../../src/index.ts";
import { Plain } from "./dom.ts";

export interface Config {
  client: Client;
  /** Where to post `{"address": …}` for test funds. */
  faucet?: string;
  /** Where anyone can look a payment up. */
  explorer?: string;
}

interface Json {
  genesis: Genesis;
  gateways: string[];
  indexers?: string[];
  faucet?: string;
}

export async function loadConfig(): Promise<Config> {
  const response = await fetch("config.json", { cache: "no-store" }).catch(() => undefined);
  if (!response?.ok)
    throw new Plain("The wallet cannot load its config.json. Check your connection, then reload.");
  const { genesis, gateways, indexers = [], faucet }: Json = await response.json();

  const absolute = (url: string) => new URL(url, location.href).href;
  const options = { timeoutMs: 10_000, indexers: indexers.map(absolute) };
  const network = new Network(genesis);
  const kept = `lantern-rosters-${network.id}`;
  network.follow(JSON.parse(localStorage.getItem(kept) ?? "[]"));
  network.onNewKeys = (rosters) => localStorage.setItem(kept, JSON.stringify(rosters));
  const client = new Client(network, gateways.map(absolute), options);
  return { client, faucet, explorer: client.indexers[0]?.url };
}

// The TypeScript SDK as a wallet, with as much of the `lantern` command's options and exit codes as gateways.go needs.

import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { parseArgs } from "node:util";

const text = { type: "string" };
const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { sdk: text, id: text, wallet: text, gateway: { ...text, multiple: true }, json: { type: "boolean" } },
});
const { Client, Key, LanternError, Network, Wallet } = await import(join(values.sdk, "src/index.ts"));
const { fileStore } = await import(join(values.sdk, "src/node.ts"));

const read = async (path) => JSON.parse(await readFile(path, "utf8"));
const network = new Network(await read("network/genesis.json"));
const client = new Client(network, values.gateway);

const commands = {
  deliver: async (file) => client.deliver(await read(file)),
  async pay(recipient, amount) {
    const key = Key.fromPhrase(await readFile(`${values.wallet}.phrase`, "utf8"));
    const wallet = new Wallet(client, key, fileStore(`${values.wallet}.outbox`));
    const reference = values.id ? createHash("sha256").update(values.id).digest("hex").slice(0, 32) : undefined;
    await wallet.pay({ recipient, amount: network.parseAmount(amount), reference });
  },
};

try {
  await commands[positionals[0]](...positionals.slice(1));
} catch (error) {
  console.log(JSON.stringify({ code: error.code, error: error.message }));
  const isDelayed = error instanceof LanternError && ["pending", "blocked", "unreachable"].includes(error.code);
  process.exitCode = isDelayed ? 75 : 1;
}

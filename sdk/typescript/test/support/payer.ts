// A process that pays orders 1 to `count`, starting from a random one, and prints each as it is paid.

import { Client, Key, Network, Wallet } from "../../src/index.ts";
import { fileStore } from "../../src/node.ts";
import { reference } from "./harness.ts";

const { genesis, gateways, phrase, folder, recipient, count } = JSON.parse(process.argv[2]!);
const client = new Client(new Network(genesis), gateways, { timeoutMs: 120_000 });
const wallet = new Wallet(client, Key.fromPhrase(phrase), fileStore(folder));
const first = Math.floor(Math.random() * count);
for (let done = 0; done < count; done++) {
  const order = ((first + done) % count) + 1;
  await wallet.pay({ recipient, amount: BigInt(order), reference: reference(order) });
  console.log(order);
}

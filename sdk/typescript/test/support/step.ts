// One step of a test in `sdk/python/tests`, as a process that may be killed. It prints the wallet's answer.

import { readFile } from "node:fs/promises";
import { Client, Key, LanternError, Network, parseLink, Wallet } from "../../src/index.ts";
import { fileStore } from "../../src/node.ts";

const step = JSON.parse(process.argv[2]!);
const network = new Network(JSON.parse(await readFile(`${step.network}/genesis.json`, "utf8")));
const options = { timeoutMs: 1000 * step.timeout, indexers: [step.indexer] };
const client = new Client(network, [step.gateway], options);
const wallet = new Wallet(client, Key.fromPhrase(step.phrase), fileStore(`${step.folder}/typescript`));
const [bill] = step.bills;

async function cancel() {
  const sent = (await wallet.history()).find(({ transfer }) => transfer.recipient === bill.recipient);
  if (!sent) return { said: "not_found" };
  const { state } = await wallet.cancel(sent.transfer);
  return { said: state === "confirmed" ? "paid" : state };
}

async function sign() {
  await wallet.refresh({ forOffline: true });
  const order = { ...parseLink(network, bill.link), amount: BigInt(bill.amount) };
  return { said: "signed", code: await wallet.signOffline(order) };
}

async function pay() {
  const { recipient, reference } = bill;
  await wallet.pay({
    recipient,
    amount: BigInt(bill.amount),
    reference,
    notPaidBefore: step.not_paid_before,
  });
  return { said: "paid" };
}

const verbs: Record<string, () => Promise<object>> = {
  pay,
  link: () => wallet.payLink(bill.link).then(() => ({ said: "paid" })),
  finish: () => wallet.sync().then(() => ({ said: "done" })),
  thaw: () => wallet.openLane().then(() => ({ said: "done" })),
  cancel,
  sign,
};
const answer = await verbs[step.verb]!().catch((error) =>
  error instanceof LanternError ? { said: error.code } : Promise.reject(error),
);
process.stdout.write(JSON.stringify(answer), () => process.exit());

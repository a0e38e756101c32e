// Collisions, thaws and call-offs, on real validators of which one is dark.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { describe, test, type TestContext } from "node:test";
import { Client, formatLink, Key, signTransfer, upkeepOf, Wallet, type Store } from "../../src/index.ts";
import { fileStore } from "../../src/node.ts";
import { sleep } from "../../src/time.ts";
import { forward, reference, scratch, serve } from "../support/harness.ts";
import { localnet, pause } from "../support/localnet.ts";
import { balance, create, heading, openWallet, press } from "../support/page.ts";
import { look } from "../support/scene.ts";
import { twoSites } from "../support/split.ts";
import { carol } from "../support/vectors.ts";

const order = (amount: number) => ({
  recipient: carol.address,
  amount: BigInt(amount),
  reference: reference(amount),
});
const outcome = (paying: Promise<unknown>) =>
  paying.then(
    () => "paid",
    ({ code }) => code,
  );

async function eventually(isDone: () => Promise<unknown>): Promise<void> {
  while (!(await isDone())) await sleep(100);
}

/** `gateway`, but each transfer first waits for `onTransfer`, and is lost if that fails. */
function behind(t: TestContext, gateway: string, onTransfer: () => Promise<unknown>): Promise<string> {
  return serve(t, async (request, response) => {
    const body = await text(request);
    if (request.url === "/v1/transfers") await onTransfer();
    await forward(gateway + request.url, body, response);
  });
}

/** A network with a reserve of 0.10, whose last validator is paused. */
async function setUp(t: TestContext) {
  const net = await localnet(t, "--reserve", "0.10", "--indexer");
  const { sites, race } = await twoSites(t, net.cwd, net.network);
  const dark = net.pids[3]!;
  await pause(dark);
  const open = (key: Key, gateways = net.gateways, folder = scratch(t)) =>
    new Wallet(
      new Client(net.network, gateways, { timeoutMs: 120_000, indexers: net.indexers }),
      key,
      fileStore(folder),
    );

  /** Two devices of a new account with 100.00, which have split the votes between payments of 1.00 and 2.00. */
  const collide = async (): Promise<{ key: Key; devices: Wallet[] }> => {
    const { key } = await net.funded("100");
    const arrive = race();
    const devices = await Promise.all(sites.map(async (site) => open(key, [await behind(t, site, arrive)])));
    const outcomes = await Promise.all(
      devices.map((device, at) => outcome(device.pay(order(100 + 100 * at)))),
    );
    // On a busy machine one gateway can be so late that the other's payment simply wins.
    if (outcomes.toSorted().join() === "beaten,paid") return collide();
    assert.deepEqual(outcomes, ["contested", "contested"]);
    return { key, devices };
  };
  const first = (key: Key, amount: number) =>
    signTransfer(net.network, key, {
      ...order(amount),
      amount: `${amount}`,
      sender: key.address,
      sequence: 0,
    });
  /** A new account with 10.00, whose key has split the votes between payments of 1.00 and 1.01, with no wallet. */
  const frozen = async (): Promise<Key> => {
    const { key } = await net.funded("10");
    const arrive = race();
    const send = (site: string, at: number) =>
      arrive().then(() =>
        outcome(new Client(net.network, [site], { timeoutMs: 3000 }).submit(first(key, 100 + at))),
      );
    await Promise.all(sites.map(send));
    return (await net.client.isFrozen(key.address)) ? key : frozen();
  };
  return {
    ...net,
    first,
    frozen,
    sites,
    race,
    open,
    collide,
    darken: () => pause(dark),
    wake: () => process.kill(dark, "SIGCONT"),
  };
}

test("with a validator dark, two devices split the votes, and both pay again", async (t) => {
  const { client, open, collide, lantern } = await setUp(t);
  const { key, devices } = await collide();
  for (const [at, device] of devices.entries()) await device.pay(order(300 + at));

  // Only the larger rival and a reserve stay behind, and later credits can be spent.
  const { amount, held } = await client.balance(key.address);
  assert.deepEqual([amount, held], [10_000n - 601n - 200n - 10n, 200n]);
  assert.equal(await client.isFrozen(key.address), false);
  await lantern("pay", key.address, "50");
  await devices[0]!.pay(order(14_000));

  // A third device knows what is held and for whom, and pays no held order again without consent.
  const restored = open(key);
  await restored.sync();
  const [hold] = await restored.holds();
  assert.deepEqual([hold!.amount, hold!.claims.map((it) => it.amount)], [200n, ["100", "200"]]);
  for (const number of [100, 200])
    await assert.rejects(restored.pay(order(number)), { code: "contested", message: /held/ });
  assert.equal((await restored.pay(order(300))).inclusion.transfer.sequence, 2 ** 40 + 1);
  await restored.pay({ ...order(100), again: true });
  await eventually(async () => (await restored.statement.reconcile()).addsUp);

  // The shop's history is complete too, with the held payments listed apart.
  const { statement } = open(carol);
  await eventually(async () => (await statement.reconcile()).addsUp);
  const { undecided } = await statement.reconcile();
  assert.deepEqual(undecided.map((it) => it.amount).sort(), ["100", "200"]);
});

describe("with a validator dark", { concurrency: true }, () => {
  test("a held payment that wins later is reported paid, and the rest is taken back", async (t) => {
    const { network, client, funded, sites, race, open, darken, wake } = await setUp(t);
    for (;;) {
      const { key } = await funded("100");
      const arrive = race();
      // The lighter payment has two votes, so the third validator's return can finish it.
      const devices = await Promise.all(
        sites.map(async (site) => open(key, [await behind(t, site, arrive)])),
      );
      const outcomes = await Promise.all([
        outcome(devices[0]!.pay(order(900))),
        outcome(devices[1]!.pay(order(200))),
      ]);
      if (outcomes.includes("paid")) continue;

      const winner = (await devices[1]!.history())[0]!.transfer;
      wake();
      const receipt = await client
        .timed(20_000)
        .submit(signTransfer(network, key, winner))
        .catch(() => undefined);
      if (!receipt) {
        // It heard of the other payment first, and the votes are now two against two.
        await darken();
        continue;
      }
      await client.deliver(receipt);
      for (const device of devices) assert.equal((await device.sync()).held, 0n);
      assert.deepEqual((await devices[1]!.pay(order(200))).inclusion.transfer, winner);
      assert.equal((await devices[0]!.history())[0]!.state, "beaten");
      assert.equal((await client.balance(key.address)).amount, 10_000n - 200n - 10n);
      return;
    }
  });

  test("a wallet that dies after each thing that it stores thaws once, and pays once", async (t) => {
    const { client, frozen } = await setUp(t);
    const [key, disk] = [await frozen(), fileStore(scratch(t))];
    let lives = 0;
    await eventually(async () => {
      lives++;
      let isDead = false;
      const create: Store["create"] = async (...what) => {
        if (isDead) throw new Error("dead");
        isDead = await disk.create(...what);
        if (isDead) throw new Error("dead");
        return false;
      };
      const wallet = new Wallet(client, key, { ...disk, create });
      return (await outcome(wallet.pay({ ...order(30), notPaidBefore: true }))) === "paid" && !isDead;
    });
    const { next, amount } = await client.balance(key.address);
    assert.deepEqual([next, amount], [2 ** 40 + 2, 1000n - 101n - 10n - 30n]);
    assert.ok(lives > 4);
  });

  test("a timed-out payment is not sent after its link expires, and an opening shuts out a lost device's", async (t) => {
    const { network, client, gateways, funded, open } = await setUp(t);
    const { key } = await funded("100");
    const folder = scratch(t);
    const noSignal = await behind(t, gateways[0]!, () => Promise.reject());
    const phone = open(key, [noSignal], folder);
    await eventually(async () => {
      const link = formatLink(network, { ...order(450), expires: Math.ceil(Date.now() / 1000) + 3 });
      return (await outcome(phone.payLink(link))) === "pending";
    });
    const later = open(key, gateways, folder);
    await assert.rejects(later.sync(), { code: "pending", message: /link has expired/ });
    assert.equal((await later.refresh()).next, 0);
    await later.cancel((await later.history())[0]!.transfer);
    assert.equal((await later.sync()).amount, 10_000n);
    assert.equal((await later.history())[0]!.state, "cancelled");

    const hidden = signTransfer(network, key, {
      ...order(700),
      amount: "700",
      sender: key.address,
      sequence: 1,
    });
    const restored = open(key);
    assert.equal((await restored.openLane()).amount, 10_000n - 10n);
    await assert.rejects(client.timed(2000).submit(hidden));
    await restored.pay(order(50));
    assert.equal((await client.balance(carol.address)).credited, 50n);
    const upkeep = (await restored.statement.receipts()).map(({ inclusion }) => upkeepOf(inclusion.transfer));
    assert.deepEqual(upkeep, [undefined, "opening", "call-off"]);
    assert.equal((await restored.buyDepth(32, 10n)).depth, 32);
  });

  test("the browser wallet warns of a frozen payee, thaws itself, and says what is held", async (t) => {
    const { network, funded, sites, race, first, frozen } = await setUp(t);
    const { url, profile } = await openWallet(
      t,
      network.genesis,
      [sites[0]],
      (await funded("1000")).wallet,
      10_000n,
    );
    const far = new Client(network, [sites[1]], { timeoutMs: 3000 });

    for (;;) {
      const page = await (await profile()).newPage();
      await page.goto(`${url}/#${formatLink(network, order(100))}`);
      const key = Key.fromPhrase(await create(page));
      await press(page, "Get test funds");
      await page.getByText("100.00").waitFor();
      const arrive = race();
      await page.route("**/v1/transfers", (route) => arrive().then(() => route.continue()));
      await Promise.all([
        press(page, "Pay 1.00 TEST"),
        arrive().then(() => outcome(far.submit(first(key, 200)))),
      ]);
      const end = page.getByRole("heading", { name: /^(Held|Paid|Not paid)$/ });
      if ((await end.textContent()) !== "Held") continue;
      await look(page, "held");
      await press(page, "Done");
      await page.getByText(/2\.00 TEST is held for a payment that may still go through/).waitFor();
      await balance(page, "97.90");
      await look(page, "held-home");

      await page.goto(`${url}/#${formatLink(network, order(100))}`);
      await page.getByText("you will have paid twice").waitFor();
      await look(page, "held-again");

      const payee = await frozen();
      const beside = new Client(network, [sites[0], await serve(t, async () => {})]);
      await eventually(() =>
        beside
          .timed(4000)
          .isFrozen(payee.address)
          .catch(() => false),
      );
      await page.goto(`${url}/#${formatLink(network, { recipient: payee.address, amount: 300n })}`);
      await page.getByText("account is frozen").waitFor();
      await press(page, "Pay 3.00 TEST");
      await page.getByText("Nothing was paid").waitFor();
      await look(page, "frozen-payee");
      await page.getByLabel("Pay it anyway").check();
      await press(page, "Pay 3.00 TEST");
      await heading(page, "Paid");

      await press(page, "Done");
      await press(page, "I have lost a device");
      await look(page, "lost-device");
      await press(page, "Shut them out");
      await press(page, "Go to wallet");
      await balance(page, "94.80");
      return;
    }
  });
});

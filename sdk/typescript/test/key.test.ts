import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { Key, newPhrase } from "../src/index.ts";
import { derive } from "../src/key.ts";
import { alice, bob } from "./support/vectors.ts";

const ABANDON = `${"abandon ".repeat(11)}about`;

test("SLIP-10's published vector", () => {
  const seed = hexToBytes("000102030405060708090a0b0c0d0e0f");
  assert.equal(
    bytesToHex(derive(seed, [])),
    "2b4be7f19ee27bbf30c667b642d5f4aa69fd169872f8fc3059c08ebae2eb19e7",
  );
  assert.equal(
    bytesToHex(derive(seed, [0])),
    "68e0fe46dfb67e368c75379acec591dad19df3cde26e63b93a8e704f1dade7a3",
  );
  const deepest = derive(seed, [0, 1, 2, 2, 1_000_000_000]);
  assert.equal(bytesToHex(deepest), "8f94d394a8e8fd6b1bc2f3f49f5c47e385281d5c17e65324b0f62483e37e8793");
});

test("a phrase gives the address in docs/protocol.md, however it is typed", () => {
  assert.equal(
    Key.fromPhrase(ABANDON).address,
    "lp1uutclrn6h0ny3p75jjkhj3c7xedwggf2v25fg0t66676fu23jnlqvvhaqq",
  );
  assert.equal(
    Key.fromPhrase(` ${ABANDON.toUpperCase().replaceAll(" ", "\n ")}`).address,
    Key.fromPhrase(ABANDON).address,
  );
  assert.notEqual(Key.fromPhrase(ABANDON, 1).address, Key.fromPhrase(ABANDON).address);
  assert.notEqual(Key.fromPhrase(newPhrase()).address, Key.fromPhrase(newPhrase()).address);
  for (const phrase of ["", "abandon ".repeat(12), ABANDON.replace("about", "abuot")]) {
    assert.throws(() => Key.fromPhrase(phrase), { code: "phrase" });
  }
});

test("a sealed key opens only with its passphrase, and only as its own address", async () => {
  const sealed = JSON.parse(JSON.stringify(await alice.seal("caf\u00e9 au lait")));
  assert.equal((await Key.unseal(sealed, "cafe\u0301 au lait")).address, alice.address);
  await assert.rejects(Key.unseal(sealed, "cafe au lait"), { code: "passphrase" });
  await assert.rejects(Key.unseal({ ...sealed, address: bob.address }, "caf\u00e9 au lait"), {
    code: "passphrase",
  });
  assert.doesNotMatch(
    JSON.stringify([sealed, alice]) + inspect(alice, { showHidden: true }),
    /a1a1a1a1|161, 161/,
  );
});

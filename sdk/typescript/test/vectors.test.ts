// Every verdict here is the one that the Rust gives.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { addressBytes, stakeAddress, toAddress } from "../src/address.ts";
import { isSigned, isWeak, underDomain } from "../src/crypto.ts";
import {
  Key,
  Network,
  parseAddress,
  signTransfer,
  transferId,
  type Receipt,
  verifyReceipt,
  verifyTransfer,
} from "../src/index.ts";
import { decodeReceipt } from "../src/receipt-bytes.ts";
import { verifyManyRead } from "../src/read-many.ts";
import { verifyBundle } from "../src/receipt.ts";
import { Signer } from "../src/signer.ts";
import { CompactProof } from "../src/read-bytes.ts";
import { COUNTERS, LANE_COUNTERS, verifyLaneRead, verifyRead, verifyUndecided } from "../src/read.ts";
import { join, u32, u64, u8 } from "../src/bytes.ts";
import { NO_REFERENCE, transferBytes, verifyEquivocation } from "../src/transfer.ts";
import { certify } from "./support/fake.ts";
import { alice, bob, key, network, vectors } from "./support/vectors.ts";

const INVALID = { code: "invalid" };

test("keys and addresses", () => {
  for (const { seed, public: key, address, stake } of vectors.keys) {
    assert.equal(new Key(hexToBytes(seed)).address, address);
    assert.equal(bytesToHex(addressBytes(address)), key);
    assert.equal(parseAddress(` ${address.toUpperCase()}\n`), address);
    assert.equal(stakeAddress(address), stake);
    assert.ok(!isWeak(hexToBytes(key)));
  }
  for (const { name, text } of vectors.bad_addresses)
    assert.throws(() => parseAddress(text), { code: "address" }, name);
  for (const key of vectors.weak_keys)
    assert.throws(() => parseAddress(toAddress(hexToBytes(key))), { code: "address" });
});

test("the network's id", () => {
  assert.equal(network.id, vectors.network_id);
  assert.throws(() => new Network({ ...network.genesis, supply: "1" }, vectors.network_id), INVALID);
});

test("ZIP-215", () => {
  const { domain, message } = vectors.zip215_input;
  assert.ok(vectors.zip215.length > 196);
  for (const { name, key, signature, valid } of vectors.zip215) {
    assert.equal(isSigned(hexToBytes(key), domain, hexToBytes(message), signature), valid, name);
  }
});

test("Node's verifier and WebCrypto's leave each ZIP-215 verdict as it is", async () => {
  const message = underDomain(vectors.zip215_input.domain, hexToBytes(vectors.zip215_input.message));
  for (const { name, key, signature, valid } of vectors.zip215)
    for (const usesWeb of [false, true])
      assert.equal(
        await new Signer(hexToBytes(key)).signedSoon(message, hexToBytes(signature), usesWeb),
        valid,
        name,
      );
});

test("putting signatures off lets no bad receipt through", async () => {
  for (const { name, json } of vectors.bad_receipts)
    await assert.rejects(
      network.quickly(() => verifyReceipt(network, json)),
      { code: "invalid" },
      name,
    );
});

test("transfers", () => {
  for (const { json, bytes, id } of vectors.transfers) {
    const key = [alice, bob].find(({ address }) => address === json.transfer.sender)!;
    assert.equal(bytesToHex(transferBytes(json.transfer)), bytes);
    assert.equal(transferId(json.transfer), id);
    assert.deepEqual(signTransfer(network, key, json.transfer), json);
    assert.deepEqual(verifyTransfer(network, json), json.transfer);
  }
  for (const { name, json } of vectors.bad_transfers)
    assert.throws(() => verifyTransfer(network, json), INVALID, name);
  const { first } = vectors.equivocation;
  assert.deepEqual(verifyEquivocation(network, vectors.equivocation), { sender: bob.address, sequence: 5 });
  assert.throws(() => verifyEquivocation(network, { first, second: first }), INVALID);
});

test("receipts", () => {
  for (const { json } of vectors.receipts) {
    assert.deepEqual(verifyReceipt(network, json), vectors.batch.transfers[json.inclusion.leaf]);
  }
  for (const { name, json } of vectors.bad_receipts)
    assert.throws(() => verifyReceipt(network, json), INVALID, name);
});

test("a receipt's bytes decode to its JSON, and no other length does", () => {
  for (const { json, bytes } of vectors.receipts) {
    assert.deepEqual(decodeReceipt(hexToBytes(bytes)), json);
    for (const wrong of [bytes.slice(0, -2), `${bytes}00`, ""])
      assert.throws(() => decodeReceipt(hexToBytes(wrong)), INVALID);
  }
});

test("each receipt of a bundle holds its whole run, and verifies alone", () => {
  for (const { json } of vectors.bundles) {
    const receipts = verifyBundle(network, json);
    assert.equal(receipts.length, json.inclusions.length);
    for (const receipt of receipts) {
      const stored = JSON.parse(JSON.stringify(receipt));
      assert.deepEqual(verifyReceipt(network, stored), vectors.batch.transfers[receipt.inclusion.leaf]);
    }
  }

  const { inclusions, certificate } = vectors.bundles[0].json;
  assert.throws(() => verifyReceipt(network, { inclusion: inclusions.at(-1), certificate }), INVALID);
});

/** Each copy of `value` in which one field is missing, has another type, or is spelt another way. */
function* respellings(value: any): Generator<any> {
  yield* [undefined, null, [value], { ...value, length: 0 }].slice(0, value?.constructor === Object ? 3 : 4);
  if (typeof value === "number") yield* [`${value}`, value + 0.5, value + 2 ** 32, -1];
  if (typeof value === "string")
    yield* [value.toUpperCase(), `0${value}`, `${value}\n`].filter((it) => it !== value);
  if (typeof value !== "object") return;
  for (const field of Object.keys(value)) {
    for (const other of respellings(value[field]))
      yield Object.assign(structuredClone(value), { [field]: other });
  }
}

test("a receipt has one spelling, so it cannot be counted twice", () => {
  for (const receipt of respellings(vectors.receipts.at(-1).json)) {
    assert.throws(() => verifyReceipt(network, receipt), INVALID, JSON.stringify(receipt));
  }
});

test("a receipt that validators could not parse does not verify", () => {
  const good = vectors.receipts.find(({ json }: any) => json.inclusion.earlier.length > 0).json;
  const lone = certify(good.inclusion.transfer);
  const spoilers: [Receipt, (inclusion: any) => void][] = [
    [good, (inclusion) => (inclusion.transfer.memo = "paid in full")],
    [good, (inclusion) => (inclusion.earlier[0].sender = bob.address)],
    [lone, (inclusion) => (inclusion.path = "")],
    [lone, (inclusion) => (inclusion.path = { length: 0 })],
  ];
  const accepted = spoilers.filter(([sound, spoil]) => {
    verifyReceipt(network, sound);
    const receipt = structuredClone(sound);
    spoil(receipt.inclusion);
    try {
      return verifyReceipt(network, receipt);
    } catch {
      return false;
    }
  });
  assert.deepEqual(
    accepted.map(([, spoil]) => `${spoil}`),
    [],
  );
});

test("reads", () => {
  for (const { name, json, result, balance } of vectors.reads) {
    const [credited, debited] = [BigInt(result.credited), BigInt(result.debited)];
    assert.deepEqual(
      verifyRead(network, vectors.query, json),
      { ...result, credited, debited, amount: BigInt(balance) },
      name,
    );
    assert.throws(() => verifyRead(network, { ...vectors.query, nonce: "00".repeat(16) }, json), INVALID);
  }
  for (const { name, json } of vectors.bad_reads)
    assert.throws(() => verifyRead(network, vectors.query, json), INVALID, name);
});

test("compact reads", () => {
  const { good, bad, lane } = vectors.compact_reads;
  const verify = (bytes: string, query = vectors.query) =>
    verifyRead(network, query, new CompactProof(hexToBytes(bytes), COUNTERS, 4));
  for (const { name, bytes, result, balance } of good) {
    const [credited, debited] = [BigInt(result.credited), BigInt(result.debited)];
    assert.deepEqual(verify(bytes), { ...result, credited, debited, amount: BigInt(balance) }, name);
    assert.throws(() => verify(bytes, { ...vectors.query, nonce: "00".repeat(16) }), INVALID, name);
  }
  for (const { name, bytes } of bad) assert.throws(() => verify(bytes), INVALID, name);

  const { query, proof } = vectors.lanes[1];
  const read = (it: typeof proof) => verifyLaneRead(network, query, query.lane, it);
  assert.deepEqual(read(new CompactProof(hexToBytes(lane), LANE_COUNTERS, 4)), read(proof));
});

test("the undecided list is the union of a quorum of pages, as far as all of them reach", () => {
  const [pages, query] = [vectors.undecided_pages, vectors.query];
  const { after } = pages[0].statement;
  const { transfers, resume } = verifyUndecided(network, query, after, pages);
  assert.deepEqual(
    transfers.map((it) => it.transfer.transfer.sequence),
    [5, 6],
  );
  assert.deepEqual(resume, { sender: bob.address, sequence: 6 });

  const hidden = structuredClone(pages);
  hidden[1].statement.transfers.pop();
  for (const bad of [pages.slice(1), [pages[0], pages[0], pages[1]], hidden]) {
    assert.throws(() => verifyUndecided(network, query, after, bad), INVALID);
  }
  assert.throws(() => verifyUndecided(network, query, null, pages), INVALID);
});

test("a contest in one lane makes nothing in another undecided (Z7201)", () => {
  const query = { ...vectors.query, account: alice.address };
  const signed = (sequence: number, amount: string) =>
    signTransfer(network, alice, {
      sender: alice.address,
      sequence,
      recipient: bob.address,
      amount,
      reference: NO_REFERENCE,
    });
  const list = (sequence: number) => {
    const all = [signed(sequence, "3"), signed(0, "1"), signed(0, "2")] as const;
    const transfers = [{ transfer: all[0], proof: { first: all[1], second: all[2] } }];
    const row = all.flatMap((it) => [transferBytes(it.transfer), hexToBytes(it.signature)]);
    const bytes = join(
      hexToBytes(query.nonce),
      addressBytes(alice.address),
      u8(0),
      u32(1),
      ...row,
      u8(0),
      u64(0),
    );
    const pages = [0, 1, 2].map((signer) => ({
      signer,
      statement: { query, after: null, transfers, more: false, unlisted: "0" },
      signature: key(signer + 1).sign("lantern/undecided", network.message(bytes)),
    }));
    return verifyUndecided(network, query, null, pages).transfers;
  };
  assert.equal(list(1).length, 1);
  assert.throws(() => list(2 ** 40 + 1), /another slot/);
});

test("what is signed under a lineup verifies, unless it mixes two", () => {
  const { receipt, pages, mixed_pages } = vectors.lineups;
  const { after } = pages[0].statement;
  assert.deepEqual(verifyReceipt(network, receipt.json), vectors.batch.transfers[2]);
  assert.equal(verifyUndecided(network, vectors.query, after, pages).transfers.length, 2);
  for (const bad of [mixed_pages, [vectors.undecided_pages[0], ...pages.slice(1)]])
    assert.throws(() => verifyUndecided(network, vectors.query, after, bad), /different lineups/);
});

test("what an unknown committee signed is refused as such, and cannot pass for the known one's", () => {
  const { receipt, read, pages } = structuredClone(vectors.lineups.unknown_committee);
  assert.deepEqual(decodeReceipt(hexToBytes(receipt.bytes)), receipt.json);
  const witnesses = read.witnesses.map((it: object) => ({ ...it, changes: [], edges: null }));
  const many = { ...read, counters: [witnesses[0].counters], witnesses };
  const { nonce, account } = vectors.query;
  const checks = [
    () => verifyReceipt(network, receipt.json),
    () => verifyRead(network, vectors.query, read),
    () => verifyManyRead(network, { nonce, accounts: [account] }, many),
    () => verifyUndecided(network, vectors.query, pages[0].statement.after, pages),
  ];
  for (const check of checks) assert.throws(check, { code: "invalid", message: /committee.*not known/ });

  const named = [receipt.json.certificate.header, read, many, ...pages.map((it: any) => it.statement.lineup)];
  for (const it of named) it.committee = 0;
  for (const check of checks) assert.throws(check, /a signature is wrong/);
});

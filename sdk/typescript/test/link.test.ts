import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { formatLink, isSignedBy, Network, parseLink, signLink } from "../src/index.ts";
import { carol, key, network } from "./support/vectors.ts";

const recipient = carol.address;

test("amounts survive the round trip, and nothing is guessed or rounded", () => {
  for (const decimals of [0, 1, 2, 6, 18]) {
    const other = new Network({ ...network.genesis, decimals });
    for (const amount of [1n, 10n, 100n, 1250n, 10n ** 18n, 2n ** 64n - 1n]) {
      assert.equal(other.parseAmount(other.formatAmount(amount)), amount);
    }
  }
  assert.deepEqual(
    [0n, 5n, 1250n].map((it) => network.formatAmount(it)),
    ["0.00", "0.05", "12.50"],
  );
  assert.deepEqual(
    ["12.5", "12.500", "3"].map((it) => network.parseAmount(it)),
    [1250n, 1250n, 300n],
  );
  for (const text of [
    "",
    ".",
    "1.",
    ".5",
    "-1",
    "+1",
    "1,000",
    "1e3",
    "0",
    "0.001",
    "184467440737095516.16",
  ]) {
    assert.throws(() => network.parseAmount(text), { code: "amount" }, text);
  }
});

test("a link survives the round trip", () => {
  const link = {
    recipient,
    amount: 1250n,
    reference: "ab".repeat(16),
    label: "Thé & 1+1 #2?",
    expires: 1_800_000_000,
  };
  assert.deepEqual(parseLink(network, formatLink(network, link)), link);
  assert.deepEqual(parseLink(network, `lantern:${recipient}?colour=red&label=a+b`), {
    recipient,
    label: "a b",
  });
  assert.deepEqual(parseLink(network, recipient), { recipient });
});

test("each bad link is refused with its own message", () => {
  const cases = [
    [`bitcoin:${recipient}`, "link"],
    [`lantern:${recipient}?amount=1&amount=2`, "link"],
    [`lantern:${recipient}?amount=`, "link"],
    [`lantern:${recipient}?reference=ab`, "link"],
    [`lantern:${recipient}?expires=soon`, "link"],
    [`lantern:${recipient.slice(0, -1)}?amount=1`, "address"],
    [`lantern:${recipient}?amount=0.001`, "amount"],
    [`lantern:${recipient}?amount=0.001&network=${"0".repeat(64)}`, "foreign_network"],
  ] as const;
  for (const [text, code] of cases) assert.throws(() => parseLink(network, text), { code }, text);
});

test("the vectors of signed links get the same verdicts, and the same signatures", () => {
  const vectors = JSON.parse(
    readFileSync(new URL("../../../docs/link-vectors.json", import.meta.url), "utf8"),
  );
  const named = new Network(vectors.genesis, vectors.network_id);
  assert.equal(named.formatMoney(1250n), "12.50 USD");

  const verdict = (text: string) => isSignedBy(named, parseLink(named, text), vectors.keys);
  for (const text of vectors.signed) assert.equal(verdict(text), true, text);
  for (const text of vectors.forged) assert.equal(verdict(text), false, text);
  for (const text of vectors.malformed) assert.throws(() => verdict(text), { code: "link" }, text);

  const link = parseLink(named, vectors.signed[0]);
  assert.deepEqual(parseLink(named, formatLink(named, signLink(named, key(0x51), link, link.shop!))), link);
});

test("a link is found inside a wallet's address, as a browser or a QR code gives it", () => {
  const link = `lantern:${recipient}?amount=1&label=a%26b`;
  const wallet = "https://wallet.example/?from=checkout#";
  for (const text of [`web+${link}`, wallet + link, wallet + encodeURIComponent(`web+${link}`)])
    assert.deepEqual(parseLink(network, text), { recipient, amount: 100n, label: "a&b" }, text);
});

test("odd spellings are read as the Rust SDK reads them", () => {
  const read = (query: string) => parseLink(network, `lantern:${recipient}?${query}`);
  assert.deepEqual(read("label=Tea\n"), { recipient, label: "Tea" });
  assert.throws(() => read("?amount=1"), { code: "link" });
  assert.equal(read("label=%C3%A9%20%١20").label, "é %١20");
});

test("a link keeps its terms in capitals, and as a web page's source has it (Z1825)", () => {
  const link = { recipient, amount: 5n, reference: "ab".repeat(16), expires: 1 };
  const text = formatLink(network, link);
  for (const changed of [text.toUpperCase(), text.replaceAll("&", "&amp;")])
    assert.deepEqual(parseLink(network, changed), link);
});

test("a link in which a name is garbled is refused, and one with an unknown name is read (Z2020)", () => {
  const link = { recipient, amount: 5n, expires: 1 };
  const text = formatLink(network, link);
  for (const mark of ["&#038;", "&#x26;", "&amp;amp;", "&\n", "& ", "&%20", "&\u200b", "&=\n", "&<wbr>"])
    assert.throws(() => parseLink(network, text.replace("&expires", `${mark}expires`)), { code: "link" });
  assert.deepEqual(parseLink(network, `${text}&utm_source=mail&x-v1.2&`), link);
});

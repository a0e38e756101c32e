// Short keys that a phone carries to a till which lacks them, after its short receipt: `lpr1:… lpk1:…`.
//
// Each is certified by its validator, so the till checks it as it would one from a gateway.

import { base64urlnopad } from "@scure/base";
import { hex, join, list, u16 } from "./bytes.ts";
import type { Client } from "./client.ts";
import { parseHints, parseShortReceipt } from "./code.ts";
import { demand, judge, LanternError } from "./errors.ts";
import { Reader } from "./receipt-bytes.ts";
import type { CertifiedKey } from "./short-keys.ts";

const SEPARATOR = " lpk1:";
/** The longest text that a QR code holds, with the usual correction of errors. */
const QR_BYTES = 2331;

const TOO_MANY = "The till lacks too many keys for one code to carry. It must connect to check this payment.";

/** The short receipt `code`, with the keys of those of its signers of whom the till with these `hints` has none. */
export async function withKeys(client: Client, code: string, hints: string): Promise<string> {
  const [{ signers }, saved] = [parseShortReceipt(code), parseHints(hints)];
  const lacking = signers.flatMap((hint, seat) => (hint !== 0 && !saved[seat] ? [seat] : []));
  if (lacking.length === 0) return code;

  const bytes = await client.timed().askAny(async (call) => {
    const { keys } = await call<{ keys: CertifiedKey[] }>("/v1/short-keys");
    return judge(() => {
      const carried = keys.filter(({ signer }) => lacking.includes(signer));
      demand(
        new Set(carried.map(({ signer }) => signer)).size === lacking.length,
        "a signer's key is missing",
      );
      return list(carried, ({ signer, statement: { key, possession }, signature }) =>
        join(u16(signer), hex(key, 96), hex(possession, 48), hex(signature, 64)),
      );
    });
  });
  const text = code + SEPARATOR + base64urlnopad.encode(bytes);
  if (text.length > QR_BYTES) throw new LanternError("unknown_key", { message: TOO_MANY });
  return text;
}

/** A `scanned` text's own code, and the keys that it carries. It verifies nothing. */
export function splitKeys(scanned: string): { code: string; keys: CertifiedKey[] } {
  const at = scanned.indexOf(SEPARATOR);
  if (at < 0) return { code: scanned, keys: [] };
  const code = scanned.slice(0, at);
  const { epoch } = parseShortReceipt(code).settled;
  return judge(() => {
    demand(scanned.trim().length <= QR_BYTES, "it is longer than any code");
    const read = new Reader(base64urlnopad.decode(scanned.slice(at + SEPARATOR.length).trim()));
    const keys = read.list(() => ({
      signer: read.number(2),
      statement: { epoch, key: read.hex(96), possession: read.hex(48) },
      signature: read.hex(64),
    }));
    demand(read.isDone, "it is longer than its keys");
    return { code, keys };
  });
}

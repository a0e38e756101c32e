// The text that a phone and a till show each other (docs/protocol.md, "Short receipts"). Decoding verifies nothing.

import { base64urlnopad } from "@scure/base";
import { toAddress } from "./address.ts";
import { decimal, hex, join, list, u16, u64, type Hex } from "./bytes.ts";
import { demand, judge } from "./errors.ts";
import { Reader } from "./receipt-bytes.ts";
import { transferBytes, type SignedTransfer, type Transfer } from "./transfer.ts";

const RECEIPT = "lpr1:";
const TRANSFER = "lpt1:";
/** No code of the largest committee is longer. */
const MAX_CODE = 4096;
/** In place of a date, this says that the hash of a lineup follows. */
const MARK = 2n ** 64n - 1n;

/** What a short receipt proves. A transfer can be certified again, so it may be older than `issued`. */
export interface Settled {
  epoch: number;
  transfer: Transfer;
  issued: number;
  /** When the validators were asked for it, which may be long after the payment. It has this, or else `lineup`. */
  dated?: number;
  /** The hash of the lineup that they were asked under. */
  lineup?: Hex;
}

export interface ShortReceipt {
  settled: Settled;
  signature: Hex;
  /** For each validator, the hint of the key that it signed with, or zero. */
  signers: number[];
}

export const isTransferCode = (code: string): boolean => code.trim().startsWith(TRANSFER);

/** What a phone with no connection shows a till. */
export function transferCode({ transfer, signature }: SignedTransfer): string {
  return TRANSFER + base64urlnopad.encode(join(transferBytes(transfer), hex(signature, 64)));
}

export function parseTransferCode(code: string): SignedTransfer {
  return parse(code, TRANSFER, "a signed transfer", (read) => ({
    transfer: readTransfer(read),
    signature: read.hex(64),
  }));
}

export function parseShortReceipt(code: string): ShortReceipt {
  return parse(code, RECEIPT, "a short receipt", (read) => ({
    settled: {
      epoch: read.number(8),
      transfer: readTransfer(read),
      issued: read.number(8),
      ...readOccasion(read),
    },
    signature: read.hex(48),
    signers: readHints(read),
  }));
}

export const hintsCode = (hints: number[]): string => base64urlnopad.encode(list(hints, u16));

export const parseHints = (code: string): number[] => parse(code, "", "a till's list of keys", readHints);

function parse<T>(code: string, prefix: string, name: string, fields: (read: Reader) => T): T {
  return judge(() => {
    const text = code.trim();
    demand(text.startsWith(prefix) && text.length <= MAX_CODE, `it is not ${name}`);
    const read = new Reader(base64urlnopad.decode(text.slice(prefix.length)));
    const value = fields(read);
    demand(read.isDone, `it is longer than ${name}`);
    return value;
  });
}

/** The bytes that its shares sign. */
export function settledBytes({ epoch, transfer, issued, dated, lineup }: Settled): Uint8Array {
  const occasion = lineup === undefined ? u64(dated!) : join(decimal(`${MARK}`, 8), hex(lineup, 32));
  return join(u64(epoch), transferBytes(transfer), u64(issued), occasion);
}

function readOccasion(read: Reader): Pick<Settled, "dated" | "lineup"> {
  const dated = read.bigint(8);
  if (dated === MARK) return { lineup: read.hex(32) };
  demand(dated <= Number.MAX_SAFE_INTEGER, "a number is not an exact integer");
  return { dated: Number(dated) };
}

function readHints(read: Reader): number[] {
  return read.list(() => read.number(2));
}

function readTransfer(read: Reader): Transfer {
  return {
    sender: toAddress(read.take(32)),
    sequence: read.number(8),
    recipient: toAddress(read.take(32)),
    amount: read.bigint(8).toString(),
    reference: read.hex(16),
  };
}

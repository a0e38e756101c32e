// From the JSON form of a value to the bytes that are signed (docs/protocol.md, "Bytes").
//
// Each encoder accepts exactly one spelling of each value. So whatever has been verified can be compared
// as text, and no receipt can pass for two by a change of case.

import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { demand } from "./errors.ts";

export { concatBytes as join };

/** Bytes, as lower-case hexadecimal digits. */
export type Hex = string;

/** An integer that a JavaScript number might round, as decimal digits. */
export type Decimal = string;

function littleEndian(value: bigint, size: number): Uint8Array {
  demand(value >= 0n && value >> BigInt(8 * size) === 0n, "a number is out of range");
  const bytes = new Uint8Array(size);
  for (let at = 0, rest = value; rest > 0n; at++, rest >>= 8n) bytes[at] = Number(rest & 0xffn);
  return bytes;
}

const integer = (size: number) => (value: number) => {
  demand(Number.isSafeInteger(value), "a number is not an exact integer");
  return littleEndian(BigInt(value), size);
};

export const u8 = integer(1);
export const u16 = integer(2);
export const u32 = integer(4);
export const u64 = integer(8);

export function decimal(value: Decimal, size: 8 | 16): Uint8Array {
  demand(typeof value === "string" && /^(0|[1-9]\d{0,38})$/.test(value), "an amount is malformed");
  return littleEndian(BigInt(value), size);
}

export function hex(value: Hex, size: number): Uint8Array {
  const wellFormed = typeof value === "string" && value.length === 2 * size && /^[0-9a-f]*$/.test(value);
  demand(wellFormed, `expected ${2 * size} lower-case hexadecimal digits`);
  return hexToBytes(value);
}

export function bool(value: boolean): Uint8Array {
  demand(typeof value === "boolean", "expected true or false");
  return u8(Number(value));
}

export function list<T>(items: readonly T[], encode: (item: T) => Uint8Array): Uint8Array {
  demand(Array.isArray(items), "expected a list");
  return concatBytes(u32(items.length), ...items.map((item) => encode(item)));
}

export function optional<T>(value: T | undefined, encode: (value: T) => Uint8Array): Uint8Array {
  return value === undefined ? u8(0) : concatBytes(u8(1), encode(value));
}

export function text(value: string): Uint8Array {
  const bytes = utf8ToBytes(value);
  return concatBytes(u32(bytes.length), bytes);
}

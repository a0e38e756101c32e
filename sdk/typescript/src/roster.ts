// Rosters: what operators have changed since the genesis. A client needs the version of the rules from them, and the keys.

import { bytesToHex } from "@noble/hashes/utils.js";
import { addressBytes, type Address } from "./address.ts";
import { hex, join, list, text, u8, u16, u32, u64, type Hex } from "./bytes.ts";
import { hash } from "./crypto.ts";

/** The most rosters in one answer of a gateway. */
export const ROSTER_PAGE = 8;
/** The byte of the step that opens a roster. */
const OPEN = 2;
/** How a seal begins, once keys have changed. */
const MARKER = "committee/";

export interface Roster {
  number: number;
  /** Its predecessor's id. That of the genesis is the network's. */
  previous: Hex;
  protocol: number;
  descriptors: {
    seat: number;
    member: { name: string; key: Address };
    endpoint: string;
    extension: string;
    signature: Hex;
  }[];
}

/** A roster with a quorum's ballots, as in `rosters.json`. */
export interface ProvedRoster {
  roster: Roster;
  turn: number;
  step: string;
  signatures: { signer: number; signature: Hex }[];
}

export function rosterId({ number, previous, protocol, descriptors }: Roster): Hex {
  const seats = list(descriptors, ({ seat, member, endpoint, extension, signature }) =>
    join(
      u16(seat),
      text(member.name),
      addressBytes(member.key),
      text(endpoint),
      text(extension),
      hex(signature, 64),
    ),
  );
  return bytesToHex(hash("roster", u16(number), hex(previous, 32), u32(protocol), seats));
}

/** The statement that opens the roster with this `id`. */
export function openingBallot(id: Hex, turn: number): Uint8Array {
  return join(u64(turn), u8(OPEN), hex(id, 32));
}

/** The number of the committee that a batch's `seal` names. */
export function committeeOf(seal: Hex): number {
  const bytes = hex(seal, 32);
  const isMarked = [...MARKER].every((letter, at) => letter.charCodeAt(0) === bytes[at]);
  return isMarked ? bytes[MARKER.length]! + 256 * bytes[MARKER.length + 1]! : 0;
}

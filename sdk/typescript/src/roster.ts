// Rosters: what operators have changed since the genesis. They give the version of the rules, and the keys that hold the seats.

import { bytesToHex } from "@noble/hashes/utils.js";
import { addressBytes, type Address } from "./address.ts";
import { hex, join, list, text, u8, u16, u32, u64, type Hex } from "./bytes.ts";
import { hash } from "./crypto.ts";

/** The most rosters in one answer of a gateway. */
export const ROSTER_PAGE = 8;
/** The byte of the step that opens a roster. */
const OPEN = 2;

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
  /** The number of the committee that signed, unless that is the genesis's. */
  committee?: number;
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
export function openingBallot(id: Hex, turn: number, committee = 0): Uint8Array {
  const lineup = committee === 0 ? [] : [new Uint8Array(8).fill(0xff), u16(committee), new Uint8Array(32)];
  return join(...lineup, u64(turn), u8(OPEN), hex(id, 32));
}

/** A verified roster, without whatever a server has added that no signature covers. */
export function withoutPadding(proved: ProvedRoster): ProvedRoster {
  const { number, previous, protocol, descriptors } = proved.roster;
  const bare = descriptors.map(({ seat, member: { name, key }, endpoint, extension, signature }) => {
    return { seat, member: { name, key }, endpoint, extension, signature };
  });
  const signatures = proved.signatures.map(({ signer, signature }) => ({ signer, signature }));
  return { ...proved, roster: { number, previous, protocol, descriptors: bare }, signatures };
}

// Committees and lineups, as a client meets them (docs/protocol.md, "Lives and lineups").

import { hex, join, u16, u32, type Hex } from "./bytes.ts";
import { demand, LanternError } from "./errors.ts";

/** Which lives of the validators may sign something. It is left out while each is in its first. */
export interface LineupId {
  committee: number;
  hash: Hex;
}

/** Something is signed by validators that this version cannot know. It may be true or forged, and must not be relied on. */
export class UnknownCommittee extends LanternError {
  constructor() {
    super("invalid", {
      message:
        "This is from a committee of validators that this version does not know. Upgrade, and try again.",
    });
  }
}

/** The bytes of a committee's number, which must be that of the genesis. */
export function committeeBytes(committee = 0): Uint8Array {
  const bytes = u16(committee);
  if (committee !== 0) throw new UnknownCommittee();
  return bytes;
}

/** How many `leaves` a tree has, and the `committee` that signs its root. */
export function leavesBytes({ leaves, committee }: { leaves: number; committee?: number }): Uint8Array {
  return join(u16(leaves), committeeBytes(committee));
}

/** What goes ahead of a list that is signed under `lineup`. */
export function lineupBytes(lineup: LineupId | undefined): Uint8Array {
  if (lineup === undefined) return new Uint8Array();
  const id = join(committeeBytes(lineup.committee), hex(lineup.hash, 32));
  demand(id.some(Boolean), "the zero lineup is named");
  return join(u32(0xffffffff), id);
}

// Committees and lineups, as a client meets them (docs/protocol.md, "Lives and lineups").

import { hex, join, u16, u32, type Hex } from "./bytes.ts";
import { demand, LanternError } from "./errors.ts";

/** Which lives of the validators may sign something. It is left out while each is in its first. */
export interface LineupId {
  committee: number;
  hash: Hex;
}

/** Something is signed by validators that no known roster has seated. It may be true or forged, and must not be relied on. */
export class UnknownCommittee extends LanternError {
  constructor() {
    super("invalid", {
      message:
        "This is from a committee of validators that is not known here. Connect, so that the rosters can be fetched, and try again.",
    });
  }
}

/** A read, a receipt, a bundle, a signed page, or what holds bundles. */
interface Answer {
  committee?: unknown;
  certificate?: { header?: Answer };
  statement?: { lineup?: Answer };
  bundles?: Answer[];
}

/** The newest committee that a server's unverified `answer` names, whatever it is an answer to. */
export function committeeIn(answer: unknown): number {
  const parts = [answer, (answer as Answer)?.bundles].flat() as (Answer | undefined)[];
  const named = parts.map((it) => (it?.certificate?.header ?? it?.statement?.lineup ?? it)?.committee);
  return named.reduce((newest: number, it) => (typeof it === "number" ? Math.max(newest, it) : newest), 0);
}

/** How many `leaves` a tree has, and the `committee` that signs its root. */
export function leavesBytes({ leaves, committee }: { leaves: number; committee?: number }): Uint8Array {
  return join(u16(leaves), u16(committee ?? 0));
}

/** What goes ahead of a list that is signed under `lineup`. */
export function lineupBytes(lineup: LineupId | undefined): Uint8Array {
  if (lineup === undefined) return new Uint8Array();
  const id = join(u16(lineup.committee ?? 0), hex(lineup.hash, 32));
  demand(id.some(Boolean), "the zero lineup is named");
  return join(u32(0xffffffff), id);
}

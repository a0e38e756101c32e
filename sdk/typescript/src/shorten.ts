// Asking gateways for short receipts, and for the keys that verify them.

import type { Call, Client } from "./client.ts";
import { parseHints } from "./code.ts";
import { demand, hasCode } from "./errors.ts";
import { withoutPadding, type Receipt } from "./receipt.ts";
import { ROSTER_PAGE, type ProvedRoster } from "./roster.ts";
import { ShortKeys, type CertifiedKey } from "./short-keys.ts";
import { isSame } from "./transfer.ts";

const listAt = async (call: Call) => (await call<{ keys: CertifiedKey[] }>("/v1/short-keys")).keys;

/** Adds a gateway's `list` to `keys`. A key names no committee, so one that seems forged may be a newcomer's. */
async function learnAt(call: Call, keys: ShortKeys, list: CertifiedKey[]): Promise<void> {
  const { network } = keys;
  await keys.learn(list).catch(async (error) => {
    const page = await call<{ rosters: ProvedRoster[] }>(`/v1/rosters?after=${network.roster}`).catch(() => {
      throw error;
    });
    network.follow(page.rosters.slice(0, ROSTER_PAGE));
    await network.saved();
    await keys.learn(list);
  });
}

/** Adds to `keys` those that the gateways have. Fails unless some gateway answers, and they are then a quorum's. */
export async function fetchShortKeys(client: Client, keys: ShortKeys): Promise<void> {
  const timed = client.timed();
  const learn = async (call: Call) => {
    await learnAt(call, keys, await listAt(call));
    demand(keys.seats >= client.network.quorum, "it has the short keys of fewer than a quorum");
  };
  await timed.askAny(learn);
  // That gateway may have hidden some, and a liar may have given each gateway another.
  await timed.askAll(learn);
}

export interface ShortenOptions {
  /** The `keys` of the till's link, so that the keys which it has saved are enough. */
  hints?: string;
  /** Keys to check the answer with, and to add to. Keep them: among 100 validators, checking them takes seconds. */
  keys?: ShortKeys;
}

/** The verified short form of `receipt`, as the text for a QR code. */
export async function shorten(
  client: Client,
  receipt: Receipt,
  options: ShortenOptions = {},
): Promise<string> {
  const { network } = client;
  const { hints, keys = new ShortKeys(network) } = options;
  const transfer = await client.verify(receipt);
  if (hints !== undefined) parseHints(hints);
  const path = `/v1/receipts/short${hints === undefined ? "" : `?keys=${hints.trim()}`}`;

  return client.timed().askAny(async (call) => {
    const { code } = await call<{ code: string }>(path, withoutPadding(receipt));
    const isJudgedBy = (keys: ShortKeys) => {
      try {
        demand(isSame(keys.verify(code, hints).transfer, transfer), "it is for another transfer");
        return true;
      } catch (error) {
        if (hasCode(error, "unknown_key")) return false;
        throw error;
      }
    };
    if (isJudgedBy(keys)) return code;

    const list = await listAt(call);
    // Ours may have no room for a liar's third key.
    for (const known of [keys, new ShortKeys(network)]) {
      await learnAt(call, known, list);
      if (isJudgedBy(known)) return code;
    }
    demand(false, "it was made with other keys than were asked for");
  });
}

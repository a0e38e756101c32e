// The gateways' API, with every answer verified. A client holds no key and keeps no state.

import { parseAddress, stakeAddress, type Address } from "./address.ts";
import { demand, LanternError } from "./errors.ts";
import { follow, type FeedOptions, type PaymentEvent } from "./feed.ts";
import { Gateways, Problem, problemsIn, type Attempt } from "./gateways.ts";
import { Indexer } from "./history.ts";
import type { Network, Stake } from "./network.ts";
import { newQuery, verifyRead, verifyUndecided } from "./read.ts";
import type { Balance, ReadProof, SignedPage, Undecided } from "./read.ts";
import { verifyReceipt, withoutPadding, type Receipt } from "./receipt.ts";
import { sendWithRetries } from "./retry.ts";
import { within } from "./time.ts";
import { compareSlots, verifyEquivocation, verifyTransfer } from "./transfer.ts";
import type { SignedTransfer, Slot, Transfer } from "./transfer.ts";

/** How long each gateway has to say what it knows of an account. */
const LOOK_MS = 5000;

export interface ClientOptions {
  /** How long each call keeps trying. The default is 20 seconds. */
  timeoutMs?: number;
  /** The bearer token for each gateway that gave you one, by its URL. Keep tokens out of web pages. */
  tokens?: Record<string, string>;
  /** The URLs of indexers, where wallets find their history, and receipts that validators have pruned. */
  indexers?: string[];
}

export class Client {
  readonly network: Network;
  readonly indexers: Indexer[];
  readonly #gateways: Gateways;
  readonly #timeoutMs: number;

  constructor(network: Network, gateways: string[], options: ClientOptions = {}) {
    const { timeoutMs = 20_000, tokens, indexers = [] } = options;
    this.indexers = indexers.map((url) => new Indexer(network, url, timeoutMs));
    this.network = network;
    this.#gateways = new Gateways(gateways, tokens);
    this.#timeoutMs = timeoutMs;
  }

  /** A quorum read: it reflects every transfer from or to `account` that was certified before it began. */
  async balance(account: Address): Promise<Balance> {
    const query = newQuery(parseAddress(account));
    return this.#first(async (gateway, signal) =>
      verifyRead(
        this.network,
        query,
        await this.#gateways.request<ReadProof>(`${gateway}/v1/reads`, signal, query),
      ),
    );
  }

  /** The stake of `account`, by a quorum read. */
  async stake(account: Address): Promise<Stake> {
    const { amount } = await this.balance(stakeAddress(parseAddress(account)));
    return { amount, depth: this.network.depth(amount) };
  }

  /**
   * The undecided transfers from or to `account`, in order of slot. Anyone can make this list long. One that
   * settles after a read is in neither that balance nor this list, so read the balance again afterwards.
   *
   * `onIncomplete` is called if a validator may have forgotten one after losing its disk, with the most that such a
   * transfer can be for. It is called again if a later page says more. A receipt for one still settles when it is delivered.
   */
  async *undecided(account: Address, onIncomplete?: (atMost: bigint) => void): AsyncGenerator<Undecided> {
    const query = newQuery(parseAddress(account));
    const page = (after: Slot | null) =>
      this.#first(async (gateway, signal) => {
        const pages = await this.#gateways.request<SignedPage[]>(`${gateway}/v1/reads/undecided`, signal, {
          query,
          after,
        });
        return verifyUndecided(this.network, query, after, pages);
      });
    let after: Slot | null = null;
    let admitted = 0n;
    do {
      const { transfers, unlisted, resume } = await page(after);
      if (unlisted > admitted) {
        onIncomplete?.(unlisted);
        admitted = unlisted;
      }
      yield* transfers;
      after = resume;
    } while (after);
  }

  /**
   * Sends `signed` until its slot is certified, and returns the slot's receipt. That is for another
   * transfer only if the sender signed two. Sending again never pays twice.
   */
  async submit(signed: SignedTransfer): Promise<Receipt> {
    const slot = verifyTransfer(this.network, signed);
    try {
      return await sendWithRetries(
        slot.sender,
        this.#gateways.urls,
        this.#timeoutMs,
        async (gateway, signal) => {
          const url = `${gateway}/v1/transfers`;
          const receipt = await this.#gateways.requestReceipt(url, signal, signed).catch((problem) => {
            if (!(problem instanceof Problem && problem.code === "conflict")) throw problem;
            return this.#gateways
              .requestReceipt(receiptUrl(gateway, slot), signal)
              .catch(() => Promise.reject(problem));
          });
          return this.#receiptFor(slot, receipt);
        },
      );
    } catch (cause) {
      // No refusal is proof of failure: the transfer is signed, and someone may still finish it.
      const contested = problemsIn(cause).some((problem) => this.#contests(problem, slot));
      throw new LanternError(contested ? "contested" : "pending", { cause });
    }
  }

  /** The receipt for `slot`, if a gateway or an indexer can find one now. */
  async receipt(slot: Slot): Promise<Receipt> {
    const wanted = { sender: parseAddress(slot.sender), sequence: slot.sequence };
    const receipts = this.#each(async (gateway, signal) =>
      this.#receiptFor(wanted, await this.#gateways.requestReceipt(receiptUrl(gateway, wanted), signal)),
    );
    const kept = () => Promise.any(this.indexers.map((indexer) => indexer.receipt(wanted)));
    const anywhere = Promise.any(receipts).catch((cause) => kept().catch(() => Promise.reject(cause)));
    return anywhere.catch((cause: AggregateError) => {
      const absent = (it: unknown) =>
        it instanceof Problem && ["not_found", "receipt_expired"].includes(it.code);
      throw new LanternError(cause.errors.some(absent) ? "not_found" : "unreachable", { cause });
    });
  }

  /** Hands `receipt` to the validators, so that they settle it. A balance read shows that they have. */
  async deliver(receipt: Receipt): Promise<void> {
    verifyReceipt(this.network, receipt);
    const bare = withoutPadding(receipt);
    await this.#first((gateway, signal) => this.#gateways.request(`${gateway}/v1/receipts`, signal, bare));
  }

  /** Every unsettled transfer that any gateway can show `account` to have signed. */
  async locks(account: Address): Promise<Transfer[]> {
    const sender = parseAddress(account);
    const look = async (gateway: string, signal: AbortSignal) => {
      const view = await this.#gateways.request<{ pending: SignedTransfer[] }>(
        `${gateway}/v1/accounts/${sender}`,
        signal,
      );
      demand(view.pending.length <= 4096, "an account has too many locks");
      return view.pending.map((signed) => verifyTransfer(this.network, signed));
    };
    const views = await Promise.allSettled(this.#each(look));
    const seen = views.flatMap((view) => (view.status === "fulfilled" ? [view.value] : []));
    if (seen.length === 0) seen.push(await this.#first(look));
    return seen.flat().filter((transfer) => transfer.sender === sender);
  }

  /** The payments to `account`, without end. It moves to another gateway and resumes by itself. */
  subscribe(account: Address, options: FeedOptions = {}): AsyncGenerator<PaymentEvent> {
    return follow(this.network, this.#gateways, parseAddress(account), options);
  }

  #first<T>(attempt: Attempt<T>): Promise<T> {
    return within(this.#timeoutMs, undefined, (signal) => this.#gateways.first(signal, attempt));
  }

  #each<T>(attempt: (gateway: string, signal: AbortSignal) => Promise<T>): Promise<T>[] {
    const ms = Math.min(LOOK_MS, this.#timeoutMs);
    return this.#gateways.urls.map((gateway) => within(ms, undefined, (signal) => attempt(gateway, signal)));
  }

  #receiptFor(slot: Slot, receipt: Receipt): Receipt {
    demand(compareSlots(verifyReceipt(this.network, receipt), slot) === 0, "the receipt is for another slot");
    return receipt;
  }

  #contests({ proof }: Problem, slot: Slot): boolean {
    try {
      return proof !== undefined && compareSlots(verifyEquivocation(this.network, proof), slot) === 0;
    } catch {
      return false;
    }
  }
}

function receiptUrl(gateway: string, { sender, sequence }: Slot): string {
  return `${gateway}/v1/accounts/${sender}/receipts/${sequence}`;
}

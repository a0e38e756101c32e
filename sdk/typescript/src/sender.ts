// Sends what the outbox holds, and thaws the account if its key has signed twice.
//
// This only drives rules.ts. Whatever those say to sign is stored before it is sent, and they are then asked again, so
// the process may be killed at any step.

import type { Client } from "./client.ts";
import { hasCode, LanternError } from "./errors.ts";
import { callOffOf, laneOf } from "./lane.ts";
import { ANY_CALL, type Claim, type Outbox } from "./outbox.ts";
import type { Balance } from "./read.ts";
import type { Receipt } from "./receipt.ts";
import { PATIENCE_MS, type Rules, type Step, type Wish } from "./rules.ts";
import { UNSIGNED, type Signatures } from "./signatures.ts";
import { isSame, NO_REFERENCE, referenceOf, type SignedTransfer, type Transfer } from "./transfer.ts";
import { outcome, type Sent, type View } from "./view.ts";
import { askShop, UNWANTED, type Shop } from "./wanted.ts";

/** How often a call looks whether another has finished its payment. */
const LOOK_AGAIN_MS = 25;

/** How far to go, and with whose leave. */
export interface Goal extends Pick<Wish, "consents"> {
  /** The amount of the new payment that is to follow, if nothing else is asked of the balance. */
  spends?: bigint;
  /** Stop once this slot has settled, or its lane is closed. A later one must not hold it up. */
  through?: number;
  /** Set if this call asks for the payment at `through`, or for all. No other call sends a payment at a till. */
  asking?: Asking;
  /** Wait for a payment at a till that another call may be sending. */
  waits?: boolean;
  /** Open a lane above this one, even with no contest. */
  above?: number;
}

/** One call's leave to send. It is never stored, so it dies with the call. */
export interface Asking {
  /** The shop of the link that the call brings. */
  shop?: Shop;
  /** When the shop last said that it wants the payment in this slot. */
  wanted?: { sequence: number; at: number };
}

export class Sender {
  readonly #key: Signatures;
  readonly #rules: Rules;
  readonly #outbox: Outbox;
  readonly #view: View;
  /** What it last sent, and since when, so that several short calls add up to a wait. */
  #tried?: { transfer: Transfer; since: number };
  readonly #maySend = async (rival: Transfer) => !(await this.#view.isBarred(rival));

  constructor(key: Signatures, rules: Rules, outbox: Outbox, view: View) {
    this.#key = key;
    this.#rules = rules;
    this.#outbox = outbox;
    this.#view = view;
  }

  /** Finishes what is pending. The balance's next slot is then unclaimed, unless `unasked` has it, or the goal came first. */
  async advance(client: Client, goal: Goal = {}): Promise<{ balance: Balance; unasked?: Transfer }> {
    const { asking = {} } = goal;
    for (;;) {
      const balance = await this.#view.read(client, goal.through, goal.spends);
      if (balance.next > (goal.through ?? Infinity)) return { balance };

      const claim = await this.#outbox.claimAt(balance.next);
      const known = await this.#view.sendable();
      const wantsLane = laneOf(balance.next) === goal.above;
      const step = this.#rules.step(balance, known, {
        own: claim?.transfer,
        wantsLane,
        consents: goal.consents,
      });
      if (step.kind !== "pay" && step.kind !== "finish") {
        await this.#open(client, step);
        continue;
      }

      // What another copy has signed goes first. Our own payment keeps its terms, whoever shows it.
      const first = step.kind === "finish" ? step.transfer : this.#rules.claims(balance, known)[0]?.[0];
      const shown = first && claim && isSame(first, claim.transfer) ? undefined : first;
      const kept = await this.#outbox.receipt(shown?.sequence ?? balance.next);
      const isAsked = goal.asking && balance.next === (goal.through ?? balance.next);
      // A read does not wait for a contested slot, so it counts that receipt only once validators have been given it.
      if (kept) await client.deliver(kept);
      else if (shown && !(await this.#view.isBarred(shown)))
        await this.#until(client, shown, (client) => this.#send(client, shown, goal));
      else if (!claim) return { balance };
      else if (await this.#view.isGivenUp(claim)) {
        if (await this.#callOff(client, claim.transfer)) continue;
        if (!isAsked) return { balance, unasked: claim.transfer };
        throw new LanternError("pending", { message: await this.advice(client, claim.transfer) });
      } else if (!(await this.#key.isGenuine(claim.transfer))) {
        if (isAsked)
          throw new LanternError("pending", { message: await this.advice(client, claim.transfer) });
        if (!goal.waits || !(await this.#waitForSignature(client, claim)))
          return { balance, unasked: claim.transfer };
      } else if (isAsked || (await this.#isForAnyCall(claim))) {
        await this.#whileWanted(client, claim, asking, (client) => this.#send(client, claim.transfer, goal));
      } else if (!goal.waits || !(await this.#waitFor(client, claim)))
        return { balance, unasked: claim.transfer };
    }
  }

  /** What its payer must do about a pending `transfer` that is not being sent. */
  async advice({ network }: Client, transfer: Transfer): Promise<string> {
    const { amount, recipient, sequence } = transfer;
    const { unwanted, isHandedOver } = await this.#view.waiting((await this.#outbox.claimAt(sequence))!);
    const payment = `A payment to ${recipient} of ${network.formatMoney(amount)}`;
    if (unwanted)
      return `${payment} is no longer being sent. ${UNWANTED[unwanted]} It can still go through until you cancel it.`;
    if (!(await this.#key.isGenuine(transfer))) return `${payment} ${UNSIGNED}`;
    return `${payment} ${isHandedOver ? "was signed for a till, and is not confirmed" : "timed out"}. Send it again, or cancel it.`;
  }

  /** What becomes of `transfer`, which the caller asks for now. It fails if that is still open. */
  async finish(
    client: Client,
    transfer: Transfer,
    { isNew, ...asking }: Asking & { isNew?: boolean } = {},
  ): Promise<Sent> {
    this.#key.name(transfer);
    // Another copy may since have closed an order's lane, and paid it in the next with its user's consent.
    const mustRead = !isNew && referenceOf(transfer) !== NO_REFERENCE;
    for (let hasRead = false; ; hasRead = true) {
      const [sent] = (await this.#view.states([transfer])) as [Sent];
      if (sent.state !== "pending" && sent.state !== "unproved") return sent;
      if (sent.state === "pending" && sent.pause === "held" && hasRead)
        throw new LanternError("contested", { message: HELD });

      const receipt = await (sent.state === "unproved"
        ? client.decide(await this.#key.sign(client, transfer))
        : this.#attempt(client, transfer, hasRead, mustRead, asking));
      if (!receipt) continue;
      // The money has moved, so a full disk must not look like a failure. The claim is stored, and a repeat asks again.
      await this.#keep(receipt).catch(() => {});
      return outcome(transfer, receipt);
    }
  }

  /** Signs a `transfer` that has claimed its slot, for someone else to send. */
  async signed(client: Client, transfer: Transfer): Promise<SignedTransfer> {
    this.#key.name(transfer);
    return this.#key.sign(client, transfer);
  }

  /** Finishes what closed lanes can, and takes back what nothing can claim. Says whether anything settled. */
  async tidy(client: Client): Promise<boolean> {
    const known = await this.#view.sendable();
    for (const row of this.#view.closed.values()) {
      const step = this.#rules.closed(row, known);
      if (step.kind === "spent" || step.kind === "held") {
        const kept = step.kind === "held" && (await this.#outbox.receipt(row.next));
        if (kept && (await succeeds(client.timed(PATIENCE_MS).deliver(kept)))) return true;
        continue;
      }

      const transfer =
        step.kind === "refund"
          ? await this.#key.undertake(step.transfer)
          : await this.#unlessGivenUp(step.transfer);
      if (!transfer) continue;
      // Payments must not wait long for this, and the next call tries again.
      const brief = client.timed(Math.min(PATIENCE_MS, client.leftMs / 3));
      const settle = async () => {
        const signed = await this.#key.sign(brief, transfer);
        const receipt = await brief.decide(signed, (_, shown) => this.#view.learn(shown), this.#maySend);
        await this.#keep(receipt);
        await brief.deliver(receipt);
      };
      if (await succeeds(settle())) return true;
    }
    return false;
  }

  /** What may be sent in a closed lane for `transfer`. If that was given up, it is its call-off, once its owner consents. */
  async #unlessGivenUp(transfer: Transfer): Promise<Transfer | undefined> {
    if (!(await this.#view.isBarred(transfer))) return transfer;
    const consents = await this.#outbox.isWithdrawn(transfer.sequence);
    return consents ? this.#key.undertake(callOffOf(transfer)) : undefined;
  }

  /** Sends an asked-for payment, and whatever must settle before it. With no receipt, its state has changed. */
  async #attempt(
    client: Client,
    transfer: Transfer,
    hasRead: boolean,
    mustRead: boolean,
    asking: Asking,
  ): Promise<Receipt | undefined> {
    const { sequence } = transfer;
    const claim = await this.#outbox.claimAt(sequence);
    const known = await this.#view.sendable();
    if (asking.shop && claim && isSame(claim.transfer, transfer))
      await this.#outbox.addShop(claim, asking.shop);
    const isGivenUp = claim !== undefined && (await this.#view.isGivenUp(claim));
    const isUnwanted = isGivenUp && !(await this.#outbox.isWithdrawn(sequence));
    const isOpposed =
      mustRead ||
      !claim ||
      known.at(sequence).some((it) => !isSame(it, transfer)) ||
      !isSame(claim.transfer, transfer) ||
      known.openingsAbove(laneOf(sequence)).length > 0 ||
      this.#view.closed.has(laneOf(sequence)) ||
      isGivenUp;
    const direct = (client: Client) =>
      this.#whileWanted(client, claim!, asking, (client) => this.#push(client, transfer, {}));
    if (!isOpposed && this.#view.next === sequence) return direct(client);

    // Earlier slots may be open, and need reads. But gateways that serve none may still confirm this one.
    const stop = new AbortController();
    const both = client.timed(Infinity, stop.signal);
    const inOrder = this.advance(both, { through: sequence, asking }).then(({ balance }) => {
      // Nobody shows what an earlier slot is for.
      if (balance.next <= sequence) throw new LanternError("pending");
      return undefined;
    });
    const ways = isOpposed || hasRead ? [inOrder] : [direct(both), inOrder];
    const ended = Promise.any(ways);
    // If this very payment closed its invoice, a slow link has time for its receipt and little more.
    const found = isUnwanted ? both.receipt(transfer).catch(() => ended) : ended;
    try {
      return await Promise.race([ended, found]);
    } catch (all) {
      const { errors } = all as AggregateError;
      const telling = errors.find(
        (it) => hasCode(it, "contested", "receipt_expired") || !(it instanceof LanternError),
      );
      const last = errors.at(-1);
      throw telling ?? (hasCode(last, "pending") ? last : new LanternError("pending", { cause: errors[0] }));
    } finally {
      stop.abort();
      await Promise.allSettled(ways);
    }
  }

  async #isForAnyCall(claim: Claim): Promise<boolean> {
    return (claim.till?.unaskedUntil ?? ANY_CALL) === ANY_CALL && !(await this.#outbox.isHandedOver(claim));
  }

  /** Waits a while for the call that made `claim`, which may have been killed. Says whether to read again. */
  async #waitFor(client: Client, claim: Claim): Promise<boolean> {
    for (const turn = client.timed(PATIENCE_MS); turn.leftMs > 0; await turn.rest(LOOK_AGAIN_MS)) {
      if (await this.#outbox.receipt(claim.transfer.sequence)) return true;
      if ((await this.#view.waiting(claim)).pause) return false;
    }
    return client.leftMs > PATIENCE_MS;
  }

  /** Waits a while for another process's signer. Says whether that has signed `claim`. */
  async #waitForSignature(client: Client, { transfer }: Claim): Promise<boolean> {
    for (const turn = client.timed(PATIENCE_MS); turn.leftMs > 0; await turn.rest(LOOK_AGAIN_MS))
      if ((await this.#outbox.receipt(transfer.sequence)) || (await this.#key.isGenuine(transfer)))
        return true;
    return false;
  }

  /** Signs `claim` and runs `send`, unless it is given up before or meanwhile. */
  async #whileWanted<T>(
    client: Client,
    claim: Claim,
    asking: Asking,
    send: (client: Client) => Promise<T>,
  ): Promise<T | undefined> {
    if (!(await this.isWanted(client, claim, asking))) return undefined;
    await this.#key.sign(client, claim.transfer);
    // A signer may wait long for its owner.
    if (!(await this.isWanted(client, claim, asking))) return undefined;
    return this.#until(untilExpiry(client, claim), claim.transfer, send, (it) => this.isWanted(it, claim));
  }

  /** Runs `send`, until `transfer` is given up, or is no longer wanted by whoever `isWanted` asks. */
  async #until<T>(
    client: Client,
    transfer: Transfer,
    send: (client: Client) => Promise<T>,
    isWanted: (client: Client) => Promise<boolean> = async () => true,
  ): Promise<T | undefined> {
    const stop = new AbortController();
    const sending = client.timed(Infinity, stop.signal);
    const keepAsking = async (everyMs: number, goesOn: () => Promise<boolean>) => {
      for (await sending.rest(everyMs); sending.leftMs > 0; await sending.rest(everyMs))
        // A bad connection hides the shop too, and is what the retries are for.
        if (!(await goesOn().catch(() => true))) stop.abort();
    };
    // The payer's word must not wait for the shop's.
    const watching = Promise.all([
      keepAsking(PATIENCE_MS / 8, () => this.#maySend(transfer)),
      keepAsking(PATIENCE_MS, () => isWanted(sending)),
    ]);
    try {
      return await send(sending);
    } catch (error) {
      if (stop.signal.aborted && hasCode(error, "pending")) return undefined;
      throw error;
    } finally {
      stop.abort();
      await watching;
    }
  }

  /** Asks the shop of `claim`, unless that has only just answered this call. A refusal is stored, and is final. */
  async isWanted(client: Client, claim: Claim, asking: Asking = {}): Promise<boolean> {
    const { sequence } = claim.transfer;
    const shop = await this.#outbox.shopOf(claim);
    const { wanted } = asking;
    // The time of day is used, since the steady clock stops while a device sleeps.
    if (shop && !(wanted?.sequence === sequence && Math.abs(Date.now() - wanted.at) < PATIENCE_MS)) {
      const { isOptional } = asking.shop ?? shop;
      const unwanted = await askShop(client, { ...shop, isOptional }, claim.transfer).catch(async (cause) => {
        if (await this.#outbox.isWithdrawn(sequence)) return undefined;
        const why = hasCode(cause, "forged")
          ? "no longer vouches for its link"
          : "could not be asked about it";
        const message = `This payment was not sent now, since its shop ${why}. It can still go through, so do not pay again. Try later, or cancel it.`;
        throw new LanternError("pending", { message, cause });
      });
      if (unwanted) await this.#outbox.giveUp(sequence, unwanted);
      else asking.wanted = { sequence, at: Date.now() };
    }
    return !(await this.#view.isGivenUp(claim));
  }

  async #send(client: Client, transfer: Transfer, goal: Goal): Promise<void> {
    const receipt = await this.#push(client, transfer, goal).catch((error) => {
      if (!hasCode(error, "receipt_expired")) throw error;
    });
    if (receipt) await this.#keep(receipt);
  }

  /** Sends `transfer` until its slot has a receipt, or until the rules want something else done. */
  async #push(client: Client, transfer: Transfer, goal: Goal): Promise<Receipt | undefined> {
    // A slow signer must not use up the network's time to settle it, which would call for a new lane.
    const signed = await this.#key.sign(client, transfer);
    if (!this.#tried || !isSame(this.#tried.transfer, transfer))
      this.#tried = { transfer, since: performance.now() };
    const { since } = this.#tried;
    const stop = new AbortController();
    const pushing = client.timed(Infinity, stop.signal);
    const interrupted = new Promise<undefined>((resolve) =>
      stop.signal.addEventListener("abort", () => resolve(undefined)),
    );

    const onShown = async (_: Transfer[], shown: SignedTransfer[]) => {
      await this.#view.learn(shown);
      const step = await this.#step({});
      if (step?.kind !== "finish" || isSame(step.transfer, transfer)) return;
      // The gateway has it already, and the next read can take a second of the wait.
      this.#tried = { transfer: step.transfer, since: performance.now() };
      stop.abort();
    };
    const watching = this.#watch(pushing, transfer, goal, since);
    const sending = pushing.decide(signed, onShown, this.#maySend).catch(async (cause) => {
      if (!hasCode(cause, "pending", "contested")) throw cause;
      if (cause.code === "pending" && (await this.#isUnopposed(pushing, transfer))) throw cause;
      // Every gateway may refuse it long before the rules have had their wait.
      if (await watching) return undefined;
      const isContested = (await this.#view.sendable()).at(transfer.sequence).length > 1;
      if (!isContested && cause.code === "pending") throw cause;
      throw new LanternError("contested", { cause, message: THAWING });
    });
    try {
      return await Promise.race([
        sending,
        interrupted,
        watching.then((isOver) => (isOver ? undefined : sending)),
      ]);
    } finally {
      stop.abort();
      await Promise.allSettled([sending, watching]);
    }
  }

  /** While `transfer` is late, looks for what holds it up. Says whether to stop sending it, or else that the time is up. */
  async #watch(client: Client, transfer: Transfer, { consents }: Goal, since: number): Promise<boolean> {
    for (let due = since + PATIENCE_MS, rests = 0; ; due = performance.now() + PATIENCE_MS * 2 ** rests) {
      if (await this.#isClosedBefore(client, transfer, due)) return true;
      if (client.leftMs === 0) return false;

      const read = await this.#survey(client, transfer);
      if (!read) continue;
      if (laneOf(read.next) > laneOf(transfer.sequence)) return true;
      if (read.next > transfer.sequence) continue;

      const step = await this.#step({});
      // A network that is only slow must not be given more to do.
      if (step?.kind !== "finish") rests++;
      else if (!isSame(step.transfer, transfer)) return true;
      else {
        const waited = (await this.#step({ hasWaited: true, consents }))!;
        if (waited.kind === "finish") continue;
        await this.#open(client, waited);
        return true;
      }
    }
  }

  /** Looks at what the account has signed, and reads it. */
  async #survey(client: Client, { sequence }: Transfer): Promise<Balance | undefined> {
    const [, read] = await Promise.all([
      succeeds(this.#view.look(client.timed(PATIENCE_MS), this.#view.top?.next ?? sequence)),
      client.balance(this.#key.address).catch(() => undefined),
    ]);
    if (read) this.#view.top = read;
    return read;
  }

  /** Whether no rival or opening explains why every gateway has refused `transfer`. The rules then have nothing to wait for. */
  async #isUnopposed(client: Client, transfer: Transfer): Promise<boolean> {
    if (client.leftMs === 0) return false;
    const read = await this.#survey(client, transfer);
    const isAhead = read !== undefined && read.next > transfer.sequence;
    return !isAhead && (await this.#step({}))?.kind !== "finish";
  }

  /** Waits until `due`. If the slot is contested, the other device may thaw the account sooner, which ends the wait. */
  async #isClosedBefore(client: Client, { sender, sequence }: Transfer, due: number): Promise<boolean> {
    const step = PATIENCE_MS / 8;
    while (due - performance.now() > 2 * step && client.leftMs > 0) {
      await client.rest(step);
      if (client.leftMs === 0 || (await this.#view.sendable()).at(sequence).length < 2) continue;
      const read = await client
        .timed(due - performance.now())
        .balance(sender)
        .catch(() => undefined);
      if (read && laneOf(read.next) > laneOf(sequence)) return true;
    }
    await client.rest(due - performance.now());
    return false;
  }

  /** What the rules say of the row that was last read. */
  async #step(wish: Wish): Promise<Step | undefined> {
    const row = this.#view.top;
    if (!row) return undefined;
    const own = (await this.#outbox.claimAt(row.next))?.transfer;
    return this.#rules.step(row, await this.#view.sendable(), { ...wish, own });
  }

  /** Stores the opening that `step` calls for, or says why there can be none. */
  async #open({ network }: Client, step: Step): Promise<void> {
    const refuse = (why: string) =>
      new LanternError("contested", { message: `This account cannot pay for now. ${why}` });
    if (step.kind === "open") await this.#key.undertake(step.transfer);
    if (step.kind === "ask")
      throw refuse(
        "Two tries to thaw it have failed, so its key is in use elsewhere. Stop that, and then choose to thaw it again.",
      );
    if (step.kind === "unfunded")
      throw refuse(`It thaws once it has received ${network.formatMoney(step.lacking)} more.`);
    if (step.kind === "no_lane")
      throw refuse("Too many tries to thaw it have failed. Be paid at a new address.");
  }

  /** Makes a call-off known, unless something else takes the slot of `transfer`. Says false if that needs its owner's consent. */
  async #callOff(client: Client, transfer: Transfer): Promise<boolean> {
    try {
      for (let waits = 0; ; waits++) {
        const isShown = (await this.#view.sendable()).has(transfer);
        const [row] = await Promise.all([
          client.balance(transfer.sender),
          isShown || this.#view.look(client, transfer.sequence),
        ]);
        const consents = await this.#outbox.isWithdrawn(transfer.sequence);
        const step = this.#rules.callOff(transfer, row, await this.#view.sendable(), waits, consents);
        if (step.kind === "fill") await this.#key.undertake(step.transfer);
        if (step.kind !== "wait") return step.kind !== "ask";
        await client.rest(PATIENCE_MS);
      }
    } catch (cause) {
      throw hasCode(cause, "unreachable") ? new LanternError("pending", { cause }) : cause;
    }
  }

  async #keep(receipt: Receipt): Promise<void> {
    const { transfer } = receipt.inclusion;
    const { next } = this.#view;
    if (next === transfer.sequence) this.#view.next = next + 1;
    this.#key.forget(transfer);
    await this.#outbox.close(receipt);
  }
}

const HELD =
  "Another copy of this wallet paid at the same moment, and the network could not choose between the two. The money " +
  "for this payment is held, since it may still go through. You can spend the rest.";
const THAWING =
  "Another copy of this wallet paid at the same moment, and the network has not chosen between the two. Either may " +
  "still go through, so do not pay again yet. The wallet will free the rest of your money.";

function untilExpiry(client: Client, { till }: Claim): Client {
  return till?.expires === undefined ? client : client.timed(Math.max(till.expires * 1000 - Date.now(), 0));
}

/** Whether the network did what `work` asked. The store's failures are passed on. */
function succeeds(work: Promise<unknown>): Promise<boolean> {
  return work.then(
    () => true,
    (error) => (error instanceof LanternError ? false : Promise.reject(error)),
  );
}

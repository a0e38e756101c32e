// One payment. All that this page shows comes from its receipt, and only once that has verified.

import { hex } from "../../src/bytes.ts";
import { firstOf, laneOf, upkeepOf } from "../../src/lane.ts";
import { NO_REFERENCE, referenceOf, transferId, type Slot } from "../../src/transfer.ts";
import { button, card, facts, h, money, saveReceipt, title } from "../../wallet/src/dom.ts";
import { liveList, refreshers } from "./live.ts";
import { addressLink, moment, UPKEEP, type Site } from "./parts.ts";

export async function paymentPage({ network, indexer }: Site, wanted: string | Slot): Promise<HTMLElement> {
  const receipt = await indexer.receipt(wanted);
  const { transfer } = receipt.inclusion;
  const { header, votes } = receipt.certificate;
  const { validators } = network.genesis;
  const signers = votes.map(({ voter }) => validators[voter]!.name).join(", ");

  const upkeep = upkeepOf(transfer);
  const lane = laneOf(transfer.sequence);
  const place = lane > 0 && h("small", {}, `slot ${transfer.sequence - firstOf(lane)} of lane ${lane}`);

  const page = card(
    upkeep ? UPKEEP[upkeep] : "Payment",
    h("p", { className: "amount" }, ...money(network, transfer.amount)),
    h(
      "p",
      { className: "proof" },
      h("strong", { className: "good" }, "✓ Receipt verified in this browser"),
      `It is final: ${votes.length} of ${validators.length} validators signed its batch, and ${network.quorum} are enough.`,
    ),
    facts({
      From: addressLink(transfer.sender),
      To: addressLink(transfer.recipient),
      Reference:
        referenceOf(transfer) !== NO_REFERENCE &&
        h("a", { href: `#/reference/${transfer.reference}` }, h("code", {}, transfer.reference)),
      Sequence: h("span", {}, `${transfer.sequence}`, place),
      Issued: h(
        "span",
        {},
        moment(header.issued),
        h("small", {}, "by the clock of the gateway that sent it"),
      ),
      Id: h("code", {}, transferId(transfer)),
    }),
    h(
      "details",
      {},
      h("summary", {}, "What was checked"),
      h(
        "p",
        {},
        `The signatures of ${signers}, and the Merkle path from this payment to the batch that they signed.`,
      ),
      h(
        "p",
        {},
        "This page and the list of validators came from this indexer. To rely on neither, save the receipt and run ",
        h("code", {}, "lantern verify"),
        ".",
      ),
      h("p", {}, "The network's id is ", h("code", {}, network.id), "."),
    ),
    button("Save receipt", "", () => saveReceipt(receipt)),
  );
  page.classList.add("payment");
  return page;
}

/** A shop links here as soon as it is paid, which may be before the indexer knows. So this page keeps looking. */
export async function referencePage(site: Site, reference: string): Promise<HTMLElement> {
  hex(reference, 16);
  const { results, look } = liveList(site, { reference });
  await look();

  const page = h(
    "section",
    { className: "card payment" },
    title("Reference"),
    h("code", {}, reference),
    h("small", {}, "Anyone can put any reference on a payment, so open each and check whom it paid."),
    results,
    h("small", {}, "A new payment can take a few seconds to appear."),
  );
  refreshers.set(page, look);
  return page;
}

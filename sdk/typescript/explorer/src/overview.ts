// The first page: how complete the indexer is, the network's volume, and the latest payments.

import { h, money, title } from "../../wallet/src/dom.ts";
import { liveList, refreshers } from "./live.ts";
import { describe, figure, moment, type Site } from "./parts.ts";

const MINUTE = 60_000;
const HOUR = 60 * MINUTE;

/** Each span that the chart offers, as a number of bars and the length of one. */
const SPANS = {
  "5 min": { bars: 60, step: 5000 },
  Hour: { bars: 60, step: MINUTE },
  Day: { bars: 48, step: HOUR / 2 },
  Month: { bars: 60, step: 12 * HOUR },
};

interface Status {
  clock: number;
  transfers: number;
  following: number;
  complete: { time: number } | null;
  missing: number;
  waiting: string | null;
  damage: string | null;
  incomplete: string | null;
}

interface Bucket {
  start: number;
  transfers: number;
  amount: string;
}

const number = (value: number) => value.toLocaleString();

export async function overviewPage(site: Site): Promise<HTMLElement> {
  const latest = liveList(site, { limit: 10 });
  const status = h("div");
  const lookAtStatus = async () => {
    const card = statusCard(site, await site.indexer.ask<Status>("status"));
    const isNews = card.textContent !== status.textContent;
    if (isNews) status.replaceChildren(card);
    return isNews;
  };
  const [volume] = await Promise.all([volumeCard(site), lookAtStatus(), latest.look()]);
  const page = h(
    "div",
    { className: "stack" },
    status,
    volume.element,
    h("section", { className: "card" }, h("h2", {}, "Latest payments"), latest.results),
  );
  const lookAtFigures = async () => (await lookAtStatus()) && volume.look();
  refreshers.set(page, () => Promise.all([lookAtFigures(), latest.look()]));
  return page;
}

function statusCard(
  { network }: Site,
  { transfers, following, complete, missing, waiting, damage, incomplete }: Status,
): HTMLElement {
  const troubles = [
    missing > 0 && `It lacks ${number(missing)} payments that the network has settled.`,
    damage && `Its database is damaged: ${damage}.`,
    incomplete && !damage && missing === 0 && `It may lack payments: ${incomplete}.`,
    waiting && `It is storing nothing new: ${waiting}`,
  ];
  return h(
    "section",
    { className: "card purse" },
    title("This indexer"),
    h(
      "div",
      { className: "figures" },
      figure("Payments kept", number(transfers)),
      figure("Validators followed", `${following} of ${network.genesis.validators.length}`),
    ),
    h(
      "small",
      { className: complete ? "good" : "" },
      complete
        ? `✓ It holds every payment up to the checkpoint of ${moment(complete.time)}.`
        : "It has not yet proved itself complete against a checkpoint.",
    ),
    h("p", { className: "alert" }, troubles.filter(Boolean).join(" ")),
  );
}

async function volumeCard(site: Site): Promise<{ element: HTMLElement; look: () => Promise<void> }> {
  const body = h("div", { className: "results" });
  const tabs = Object.entries(SPANS).map(([name, { bars, step }]) => {
    const tab = h("button", { className: "chip", type: "button" }, name);
    const choose = async () => {
      for (const other of tabs) other.tab.ariaPressed = `${other.tab === tab}`;
      const drawn = await site.indexer
        .ask<{ buckets: Bucket[] }>("volume", { step, since: Date.now() - (bars - 1) * step })
        .then(({ buckets }) => chart(site, buckets, step))
        .catch((error) => [h("p", { className: "alert" }, describe(error))]);
      if (tab.ariaPressed === "true") body.replaceChildren(...drawn);
    };
    tab.onclick = choose;
    return { tab, choose };
  });
  await tabs[1]!.choose();

  const chips = h("div", { className: "chips" }, ...tabs.map(({ tab }) => tab));
  const element = h(
    "section",
    { className: "card" },
    h("div", { className: "heading" }, h("h2", {}, "Volume"), chips),
    body,
  );
  return { element, look: () => tabs.find(({ tab }) => tab.ariaPressed === "true")!.choose() };
}

function chart({ network }: Site, buckets: Bucket[], step: number): HTMLElement[] {
  const most = Math.max(1, ...buckets.map(({ transfers }) => transfers));
  const count = buckets.reduce((sum, { transfers }) => sum + transfers, 0);
  const amount = buckets.reduce((sum, bucket) => sum + BigInt(bucket.amount), 0n);
  const caption = h("small", {}, "Each bar counts payments. Touch one, or point at it.");

  const bars = buckets.map((bucket) => {
    const fill = h("span");
    // A single payment stays visible beside a million.
    fill.style.height = bucket.transfers > 0 ? `max(3px, ${(100 * bucket.transfers) / most}%)` : "0";
    const tell = () => {
      caption.textContent = `${moment(bucket.start)}: ${number(bucket.transfers)} for ${network.formatMoney(bucket.amount)}`;
    };
    return h("div", { onpointerenter: tell }, fill);
  });

  const style: Intl.DateTimeFormatOptions =
    step > HOUR ? { month: "short", day: "numeric" } : { timeStyle: "short" };
  const ticks = [buckets[0], buckets[buckets.length >> 1], buckets.at(-1)].map((bucket) =>
    h("small", {}, bucket && new Date(bucket.start).toLocaleString(undefined, style)),
  );
  const ariaLabel = `A chart of ${number(count)} payments, with at most ${number(most)} in one bar`;
  return [
    h(
      "div",
      { className: "figures" },
      figure("Payments", number(count)),
      figure("Moved", ...money(network, amount)),
    ),
    h(
      "div",
      {},
      h("small", {}, number(most)),
      h("div", { className: "chart", role: "img", ariaLabel }, ...bars),
      h("div", { className: "ticks" }, ...ticks),
    ),
    caption,
  ];
}

// The status page. Operators choose their own names, so nothing from the network is ever parsed as HTML.

const HISTORY = 120;
const LANE_SIZE = 2 ** 40;
const byId = (id) => document.getElementById(id);
const number = (value) => value?.toLocaleString("en-US") ?? "–";

function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

/** The body of a reply, or an error that says what went wrong. */
async function ask(path, options) {
  const response = await fetch(path, { signal: AbortSignal.timeout(8000), ...options });
  const body = await response.json();
  if (response.status !== 200) throw new Error(`${body.title}: ${body.detail}.`);
  return body;
}

let genesis;

async function amount(units) {
  genesis ??= await ask("v1/network");
  const { decimals, asset = "" } = genesis;
  const digits = units.padStart(decimals + 1, "0");
  const whole = number(BigInt(digits.slice(0, digits.length - decimals)));
  return `${decimals ? `${whole}.${digits.slice(-decimals)}` : whole} ${asset}`.trim();
}

function state({ reachable, voting, status }) {
  if (!reachable || !status) return ["Unreachable", "bad"];
  if (status.phase === "voting") return voting ? ["Voting", "good"] : ["Refusing", "bad"];
  if (status.phase === "full") return ["Full", "bad"];
  return [{ joining: "Joining", doubting: "Doubting its disk" }[status.phase] ?? "Recovering", "warn"];
}

function showOutlook({ spare, voting, quorum, validators }) {
  const [text, tone] =
    spare < 0 ? [`Payments have stopped: ${-spare} more must return`, "bad"]
    : spare === 0 ? ["Payments stop if one more validator fails", "warn"]
    : [`The network can lose ${spare} more validator${spare === 1 ? "" : "s"}`, "good"];
  say(text, tone, `${voting} of ${validators.length} validators are voting. A payment needs ${quorum}.`);
  const seat = (view) => element("i", { className: state(view)[1], title: `${view.name}: ${state(view)[0]}` });
  byId("seats").replaceChildren(...validators.map(seat));
}

/** A screen reader announces every change here, so the same words are not written twice. */
function say(headline, tone, margin) {
  byId("headline").className = tone;
  if (byId("headline").textContent !== headline) byId("headline").textContent = headline;
  if (byId("margin").textContent !== margin) byId("margin").textContent = margin;
}

const history = { settled: [], confirmed: [], p99: [] };

function showFigure(name, value) {
  const values = (history[name] = [...history[name], value ?? 0].slice(-HISTORY));
  const top = Math.max(1, ...values);
  const points = values.map((it, at) => `${HISTORY - values.length + at},${32 - (30 * it) / top}`);
  byId(name).textContent = number(value);
  byId(`${name}-line`).setAttribute("points", points.join(" "));
}

function row(view) {
  const [text, className] = state(view);
  const figures = [view.round_trip_ms, view.vote_ms, view.status?.settled, view.lag, view.clock_offset_ms];
  const cells = [
    element("td", {}, view.id),
    element("td", {}, view.name),
    element("td", { className }, text),
    ...figures.map((figure) => element("td", {}, number(view.reachable ? figure : null))),
    element("td", {}, (view.reachable && view.status?.build) || number(null)),
  ];
  return element("tr", {}, ...cells);
}

/** Each stage of a payment: its name, its colour, and what it means when it is the longest. */
const STAGES = {
  queue: ["Gateway's queue", "#b5b5b5", "waiting for a batch at this gateway"],
  round_trip: ["Round trip", "#b3d6ee", "on the network's usual round trip"],
  way_out: ["Way out", "#56b4e9", "delayed on the way to a validator"],
  verify_wait: ["Waiting to verify", "#f5d078", "waiting for a validator's verifying threads"],
  verify: ["Verifying", "#e69f00", "having signatures checked at a validator"],
  rules_wait: ["Waiting for the rules", "#f0aa96", "waiting for a validator's rules"],
  rules: ["Rules", "#c83c14", "in a validator's rules"],
  sync: ["Log sync", "#009e73", "waiting for a validator to sync its log"],
  way_back: ["Way back", "#1668b0", "delayed on the way back from a validator"],
  unexplained: ["Unexplained", "#cc79a7", "waiting for a vote that came with no explanation"],
  gateway: ["Making receipts", "#6b6b6b", "in this gateway, after the last vote"],
};

const milliseconds = (value) => value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
const percent = (share) => `${Math.round(100 * share)}%`;

function swatch(stage, properties) {
  const node = element("i", properties);
  node.style.background = STAGES[stage][1];
  return node;
}

function bar(name, cohort, longest) {
  const part = ([stage, ms]) => {
    const node = swatch(stage, { title: `${STAGES[stage][0]}: ${milliseconds(ms)} ms` });
    node.style.width = `${(100 * ms) / longest}%`;
    return node;
  };
  const parts = element("div", {}, ...Object.entries(cohort.stages_ms).map(part));
  return [element("span", {}, name), parts, element("b", {}, `${milliseconds(cohort.total_ms)} ms`)];
}

function showBreakdown({ breakdown, validators }) {
  byId("why").hidden = !breakdown;
  if (!breakdown) return;
  const { all, slowest_10: slow, slowest_1: slowest } = breakdown;
  const who = ({ validator }) => `${validators[validator].name} (id ${validator})`;

  const stages = Object.entries(slow.stages_ms);
  const [stage, ms] = stages.reduce((a, b) => (b[1] > a[1] ? b : a));
  const [first] = slow.last_voters;
  const why = `The slowest 10% spend ${milliseconds(ms)} of their ${milliseconds(slow.total_ms)} ms ${STAGES[stage][2]}. `;
  const isOurs = stage === "queue" || stage === "gateway";
  const blame = isOurs ? [] : [element("b", {}, who(first)), ` casts the last vote for ${percent(first.share)} of them.`];
  byId("holdup").replaceChildren(why, ...blame);

  const cohorts = Object.entries({ All: all, "Slowest 10%": slow, "Slowest 1%": slowest });
  byId("bars").replaceChildren(...cohorts.flatMap(([name, cohort]) => bar(name, cohort, slowest.total_ms)));
  const entry = ([stage]) => element("li", {}, swatch(stage), STAGES[stage][0]);
  byId("key").replaceChildren(...stages.filter(([stage]) => all.stages_ms[stage] > 0).map(entry));

  const voterRow = (voter) => {
    const cause = `${STAGES[voter.cause][0]}, ${milliseconds(voter.cause_ms)} ms`;
    const cells = [who(voter), percent(voter.share), milliseconds(voter.vote_ms), cause];
    return element("tr", {}, ...cells.map((text) => element("td", {}, text)));
  };
  byId("last-voters").replaceChildren(...slow.last_voters.map(voterRow));
}

function showProofs({ double_votes: proofs, validators }) {
  byId("caught").hidden = proofs.length === 0;
  if (proofs.length === byId("proofs").children.length) return;
  const item = (proof) => {
    const { sender, sequence } = proof.first.inclusion.transfer;
    const href = URL.createObjectURL(new Blob([JSON.stringify(proof)], { type: "application/json" }));
    const link = element("a", { href, download: `validator-${proof.voter}.json` }, "Download the proof");
    // A life begins with the number of keys that its seat has had before. The proof may be against any of those.
    const { name, life } = validators[proof.voter];
    const key = `The key that seat ${proof.voter} had in committee ${proof.first.header?.committee ?? 0}`;
    const who = element("b", {}, Number.parseInt(life ?? "0") > 0 ? key : `${name} (validator ${proof.voter})`);
    return element("li", {}, who, `, for sequence ${sequence} of `, element("code", {}, sender), ". ", link);
  };
  byId("proofs").replaceChildren(...proofs.map(item));
}

async function refresh() {
  try {
    const status = await ask("v1/status");
    byId("name").textContent = status.name;
    byId("network").textContent = status.network;
    showOutlook(status);
    showFigure("settled", status.settled_per_s);
    showFigure("confirmed", status.gateway.confirmed_per_s);
    showFigure("p99", status.gateway.p99_ms);
    showBreakdown(status);
    showProofs(status);
    byId("validators").replaceChildren(...status.validators.map(row));
    document.body.className = "";
  } catch {
    say("This gateway does not answer", "bad", "The figures below are old. Other gateways may be fine.");
    document.body.className = "stale";
  }
  setTimeout(refresh, 1000);
}

/** Small print. Words between backticks are a command. */
function note(text) {
  const parts = text.split("`").map((part, at) => (at % 2 ? element("code", {}, part) : part));
  return element("p", { className: "note" }, ...parts);
}

const verdict = (className, text) => element("p", { className }, element("b", {}, text));

function facts(pairs) {
  const fact = ([term, value]) => [element("dt", {}, term), element("dd", {}, value)];
  return element("dl", {}, ...Object.entries(pairs).flatMap(fact));
}

/** A sequence counts within its lane, so a thawed account's transfers are added up lane by lane, without the openings. */
async function transfersSent(account) {
  const { lanes } = await ask(`v1/accounts/${account}/lanes`);
  const highest = lanes.at(-1);
  const count = (lane, next) => Math.max(0, next - lane * LANE_SIZE - Math.sign(lane));
  let sent = count(highest.lane, highest.next);
  for (let lane = 0; lane < highest.lane; lane++) {
    const nonce = Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
    const query = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify({ nonce, account, lane }) };
    const { witnesses } = await ask("v1/reads/lane", query);
    const nexts = witnesses.map(({ counters }) => counters.lane_next).sort((a, b) => a - b);
    sent += count(lane, nexts[nexts.length >> 1]);
  }
  return sent;
}

async function look({ address }) {
  const name = encodeURIComponent(address.value.trim());
  const account = await ask(`v1/accounts/${name}`);
  const unverified = note("Unverified: a few validators' word. `lantern balance` asks a quorum.");
  if (!account.exists) return [verdict("", "This account has never been paid."), unverified];
  const frozen = `Its owner signed two transfers for sequence ${account.proof?.first.transfer.sequence}.`;
  const shown = facts({
    Balance: await amount(account.balance),
    "Transfers sent": await transfersSent(name).then(number, () => "Not known now"),
    Pending: number(account.pending.length),
  });
  return [shown, account.proof ? verdict("warn", `${frozen} It may be unable to send.`) : "", unverified];
}

async function check({ receipt }) {
  const transfer = await ask("v1/receipts/check", { method: "POST", body: receipt.value });
  const shown = facts({
    Amount: await amount(transfer.amount),
    From: transfer.sender,
    To: transfer.recipient,
    Sequence: number(transfer.sequence),
    Reference: transfer.reference,
  });
  const trust = note("This gateway checked it. `lantern verify` checks it offline, trusting nobody.");
  return [verdict("good", "Valid. This transfer is final."), shown, trust];
}

for (const [id, answer] of Object.entries({ look, check })) {
  const form = byId(id);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const output = form.querySelector("output");
    output.replaceChildren(note("Asking…"));
    output.replaceChildren(...(await answer(form.elements).catch((error) => [verdict("bad", error.message)])));
  });
}

refresh();

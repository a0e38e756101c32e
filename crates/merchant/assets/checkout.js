// The server draws the card, and sends a new one whenever the invoice changes. This only shows it.

const main = document.querySelector("main");
const offline = document.querySelector("#offline");

// Counted from what the server says is left, since the payer's clock may be wrong.
let deadline;

function show(card) {
  const old = main.firstElementChild;
  deadline = Date.now() + Number(card.querySelector("[data-left]")?.dataset.left);
  // Replacing an unchanged card would take the keyboard's focus away.
  if (card.dataset.state !== old.dataset.state || card.dataset.sums !== old.dataset.sums) {
    old.replaceWith(card);
    document.title = card.dataset.title;
    card.querySelector("h2").focus();
  }
  tick();
}

function tick() {
  const timer = main.querySelector("[data-left]");
  if (!timer) return;
  const seconds = Math.max(0, Math.ceil((deadline - Date.now()) / 1000));
  const [hours, minutes] = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60];
  timer.textContent = hours ? `${hours} h ${minutes} min` : `${minutes}:${String(seconds % 60).padStart(2, "0")}`;
}

// A browser has six connections for all its tabs, so only the checkout that was last in front holds one. Others ask in turns.
const checkouts = new BroadcastChannel("checkouts");
let isInFront, events, pause;

function follow(pauseMs = 0) {
  events?.close();
  clearTimeout(pause);
  pause = setTimeout(() => {
    events = new EventSource(`${location.pathname}/events`);
    events.onmessage = ({ data }) => {
      offline.hidden = true;
      show(new DOMParser().parseFromString(data, "text/html").body.firstElementChild);
      if (!isInFront) follow(2000);
    };
    // A browser gives up for good on a proxy's 502, so reconnect by hand.
    events.onerror = () => {
      offline.hidden = false;
      follow(1000);
    };
  }, pauseMs);
}

function comeToFront() {
  checkouts.postMessage(null);
  isInFront = true;
  follow();
}

checkouts.onmessage = () => {
  isInFront = false;
  follow(2000);
};
addEventListener("focus", comeToFront);

main.addEventListener("click", async ({ target }) => {
  const link = target.dataset.copy;
  if (!link) return;
  try {
    await navigator.clipboard.writeText(link);
    target.textContent = "Copied";
    setTimeout(() => (target.textContent = "Copy payment link"), 2000);
  } catch {
    prompt("Copy this payment link", link);
  }
});

show(main.firstElementChild);
setInterval(tick, 500);
comeToFront();

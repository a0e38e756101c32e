// The till's service worker. It keeps the page's files, so that the till starts with no connection.

const FILES = ["till.html", "till.js", "style.css", "icon.svg", "config.json"];
/** On a poor signal a request may hang, and the kept copy is then better. */
const PATIENCE_MS = 3000;

/** TypeScript cannot load the types of a worker beside those of a page. */
interface WorkerEvent extends Event {
  request: Request;
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

const kept = caches.open("lantern-till");

async function freshOrKept(file: string): Promise<Response> {
  const cache = await kept;
  const late = new Promise((resolve) => setTimeout(resolve, PATIENCE_MS));
  await Promise.race([cache.add(new Request(file, { cache: "no-cache" })).catch(() => {}), late]);
  return (await cache.match(file)) ?? fetch(file);
}

addEventListener("install", (event) => (event as WorkerEvent).waitUntil(kept.then((it) => it.addAll(FILES))));

addEventListener("fetch", (event) => {
  const [url] = (event as WorkerEvent).request.url.split("#");
  const file = FILES.find((name) => new URL(name, location.href).href === url);
  if (file) (event as WorkerEvent).respondWith(freshOrKept(file));
});

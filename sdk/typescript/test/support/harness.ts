// Folders and servers that go away when their test ends.

import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { chunks } from "../../src/gateways.ts";

/** Nothing listens here. */
export const DEAD = "http://127.0.0.1:2";

export function scratch(t: TestContext): string {
  const folder = mkdtempSync(join(tmpdir(), "lantern-ts-"));
  t.after(() => rmSync(folder, { recursive: true, force: true }));
  return folder;
}

export async function serve(
  t: TestContext,
  handle: (request: IncomingMessage, response: ServerResponse) => Promise<unknown>,
) {
  const server = createServer(
    (request, response) => void handle(request, response).catch(() => response.destroy()),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Answers as `url` does to a request with this JSON `body`, or with none. */
export async function forward(url: string, body: string, response: ServerResponse): Promise<void> {
  const left = new AbortController();
  response.on("close", () => left.abort());
  const post = body && { method: "POST", headers: { "content-type": "application/json" }, body };
  const answer = await fetch(url, { signal: left.signal, ...post });
  response.writeHead(answer.status);
  for await (const chunk of chunks(answer)) response.write(chunk);
  response.end();
}

/** A shop that signs with `linkKey`, and says of every reference what `invoice` gives. */
export function shop(t: TestContext, linkKey: string, invoice: () => unknown): Promise<string> {
  return serve(t, async ({ url }, response) => {
    const asked = url!.includes("?reference=") ? { invoice: invoice() } : {};
    response.setHeader("access-control-allow-origin", "*");
    response.end(JSON.stringify({ link_keys: [linkKey], invoices: true, ...asked }));
  });
}

export const reference = (order: number) => order.toString(16).padStart(32, "0");

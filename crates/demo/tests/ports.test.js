// A port that a test chooses for later must be one that no connection is given meanwhile.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { freePort } from "./demo.js";

test("a port that is chosen for later is not one that the kernel gives out, and is free to its server", async () => {
  // Linux's usual ephemeral range.
  const [low, high] = [32_768, 60_999];
  const ports = [];
  while (ports.length < 200) ports.push(await freePort());
  assert.deepEqual(
    ports.filter((port) => low <= port && port <= high),
    [],
  );
  assert.equal(new Set(ports).size, ports.length);

  const server = createServer().listen(await freePort(), "127.0.0.1");
  await once(server, "listening");
  server.close();
});

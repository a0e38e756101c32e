// A store in a folder, for Node.
//
// A value is written to a scratch file, synced, and then hard-linked to its name. The link fails if the
// name exists, so exactly one process wins, and nobody ever sees half a file.

import { randomUUID } from "node:crypto";
import { existsSync } from "node:fs";
import { link, mkdir, open, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import type { Store } from "./outbox.ts";

/** A store under `root`, which must be on a local disk. Any number of processes may share it. */
export function fileStore(root: string): Store {
  // One that is there already holds an outbox, which must not be left behind.
  if (/^[~$%]/.test(root) && !existsSync(root))
    throw new RangeError(
      `Nothing expands ~ or a variable in ${root}, so write the whole path. If that really is its name, begin it with ./`,
    );
  const made = new Set<string>();
  const locate = async (folder: string) => {
    const path = resolve(root, folder);
    if (!made.has(path)) await makeFolder(path);
    made.add(path);
    return path;
  };
  return {
    async create(folder, name, value) {
      const path = await locate(folder);
      const scratch = join(path, `${randomUUID()}.tmp`);
      try {
        await writeFile(scratch, JSON.stringify(value), { mode: 0o600, flush: true });
        const linked = link(scratch, join(path, `${name}.json`)).then(() => true);
        const created = await linked.catch(ignore("EEXIST"));
        await sync(path);
        return created ?? false;
      } finally {
        await rm(scratch, { force: true });
      }
    },
    async read(folder, name) {
      const path = await locate(folder);
      const text = await readFile(join(path, `${name}.json`), "utf8").catch(ignore("ENOENT"));
      if (text === undefined) return undefined;
      // Its writer may have died between the link and the sync.
      await sync(path);
      return JSON.parse(text);
    },
    async list(folder) {
      const files = await readdir(await locate(folder));
      return files.filter((file) => file.endsWith(".json")).map((file) => file.slice(0, -".json".length));
    },
  };
}

async function makeFolder(path: string): Promise<void> {
  await mkdir(path, { recursive: true, mode: 0o700 });
  // Any ancestor may be new, and made by a process that died before syncing it.
  for (let child = path; dirname(child) !== child; child = dirname(child)) {
    await sync(dirname(child)).catch(ignore("EACCES", "EROFS", "EINVAL"));
  }
}

async function sync(folder: string): Promise<void> {
  const handle = await open(folder, "r");
  await handle.sync().finally(() => handle.close());
}

function ignore(...codes: string[]) {
  return (error: NodeJS.ErrnoException): undefined => {
    if (!codes.includes(error.code ?? "")) throw error;
  };
}

import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { fileURLToPath } from "node:url";

const PAYER = fileURLToPath(new URL("payer.ts", import.meta.url));

/** Runs three payers of `job` at once, restarting any that is killed, until each has paid every order. */
export async function runPayers(job: object, started: (payer: ChildProcess) => void): Promise<void> {
  const failed = new AbortController();
  const run = async (): Promise<void> => {
    const payer = spawn(process.execPath, ["--import", "tsx", PAYER, JSON.stringify(job)], {
      stdio: ["ignore", "pipe", "inherit"],
      signal: failed.signal,
    });
    started(payer);
    const [code, signal] = await once(payer, "exit");
    if (signal === "SIGKILL") return run();
    if (code !== 0) throw new Error(`a payer exited with ${code}`);
  };
  await Promise.all([run(), run(), run()]).finally(() => failed.abort());
}

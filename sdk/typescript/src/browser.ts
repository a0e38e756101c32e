// A store in IndexedDB, for browsers. `add` fails if its key exists, so exactly one tab wins a name.

import type { Store } from "./outbox.ts";

const VALUES = "values";

/** A store in the database called `name`. Any number of tabs may share it. */
export async function browserStore(name = "lantern-pay"): Promise<Store> {
  const opening = indexedDB.open(name, 1);
  opening.onupgradeneeded = () => opening.result.createObjectStore(VALUES);
  const database = await result(opening);
  const values = () => database.transaction(VALUES).objectStore(VALUES);
  return {
    create: (folder, name, value) =>
      new Promise((resolve, reject) => {
        // By default a browser reports a commit before the disk has it.
        const transaction = database.transaction(VALUES, "readwrite", { durability: "strict" });
        transaction.objectStore(VALUES).add(value, [folder, name]);
        transaction.oncomplete = () => resolve(true);
        transaction.onabort = () =>
          transaction.error?.name === "ConstraintError" ? resolve(false) : reject(transaction.error);
      }),
    read: (folder, name) => result(values().get([folder, name])),
    async list(folder) {
      // An array sorts after every string.
      const keys = await result(values().getAllKeys(IDBKeyRange.bound([folder], [folder, []])));
      return keys.map((key) => (key as [string, string])[1]);
    },
  };
}

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

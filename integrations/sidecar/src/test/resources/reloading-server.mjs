// Answers with the version of its worker. Each line of input replaces the worker by one of that
// version, while the listening socket stays open. Prints the port when a worker has taken over.
import cluster from "node:cluster";
import { once } from "node:events";
import { createServer } from "node:http";
import { createInterface } from "node:readline";

if (cluster.isPrimary) {
  let previousWorker;
  for await (const version of createInterface(process.stdin)) {
    const worker = cluster.fork({ VERSION: version });
    const [address] = await once(worker, "listening");
    if (process.env.KEEPS_OLD_WORKER) {
      if (previousWorker) await once(previousWorker.disconnect(), "disconnect");
    } else if (previousWorker) {
      previousWorker.process.kill();
      await once(previousWorker, "exit");
    }
    previousWorker = worker;
    process.once("exit", () => worker.process.kill());
    console.log(`${address.port}`);
  }
  process.exit();
}
if (process.env.KEEPS_OLD_WORKER) {
  setTimeout(() => {}, 60_000); // An open handle, which outlives the disconnect.
  await new Promise((resolve) => setTimeout(resolve, 500)); // The start-up.
}
createServer((_, response) => response.end(process.env.VERSION)).listen(0, "127.0.0.1");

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
    if (previousWorker) {
      previousWorker.process.kill();
      await once(previousWorker, "exit");
    }
    previousWorker = worker;
    console.log(`${address.port}`);
  }
  process.exit();
}
createServer((_, response) => response.end(process.env.VERSION)).listen(0, "127.0.0.1");

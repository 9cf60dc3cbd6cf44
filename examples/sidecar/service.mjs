// A minimal JSON web framework. It declares its version to the sidecar, forwards the context header,
// and marks the responses that may be cached.
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const VERSION = process.env.VERSION ?? "1";

/** Returns when no cache serves the output of earlier code. The sidecar may start later. */
async function declareVersion() {
  while (true) {
    const url = `${process.env.SIDECAR_URL}/version/${VERSION}`;
    const reply = await fetch(url, { method: "PUT" }).catch(() => null);
    if (reply?.ok) {
      return;
    } else if (reply && reply.status < 500) {
      throw new Error(await reply.text());
    }
    await sleep(200);
  }
}

/** Serves `handler({method, id, body, callSidecar})`, where `id` is the last segment of the path. */
export async function startService(handler) {
  const server = createServer(async (request, response) => {
    async function callSidecar(method, target, body) {
      const headers = { "Pulse-Context": request.headers["pulse-context"] };
      const reply = await fetch(`${process.env.SIDECAR_URL}/${target}`, { method, headers, body });
      if (!reply.ok) {
        throw Object.assign(new Error(await reply.text()), { statusCode: reply.status });
      }
      return reply.json();
    }

    let result;
    try {
      const id = request.url.split("/").at(-1);
      result = await handler({ method: request.method, id, body: await text(request), callSidecar });
      response.setHeader("Pulse-Cacheable", VERSION); // Never on an error or a fallback.
    } catch (error) {
      response.statusCode = error.statusCode ?? 500;
      result = { error: error.message };
    }
    // The echo lets the sidecar reuse its connection.
    response.setHeader("Pulse-Context", request.headers["pulse-context"] ?? "");
    response.setHeader("Content-Type", "application/json").end(JSON.stringify(result));
  });
  await declareVersion();
  server.listen(process.env.PORT, "127.0.0.1");
  process.once("SIGTERM", () => server.close());
}

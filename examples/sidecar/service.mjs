// A minimal JSON web framework. Its only tie to Pulse Cache is that it forwards one header.
import { createServer } from "node:http";
import { text } from "node:stream/consumers";

/** Serves `handler({method, id, body, callSidecar})`, where `id` is the last segment of the path. */
export function startService(handler) {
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
    } catch (error) {
      response.statusCode = error.statusCode ?? 500;
      result = { error: error.message };
    }
    // The echo lets the sidecar reuse its connection.
    response.setHeader("Pulse-Context", request.headers["pulse-context"] ?? "");
    response.setHeader("Content-Type", "application/json").end(JSON.stringify(result));
  });
  server.listen(process.env.PORT, "127.0.0.1");
}

// Answers any request for /{size} with that many bytes, and does nothing else.
// ECHO=off omits the header that lets the sidecar reuse its connections.
import { createServer } from "node:http";

const bytes = Buffer.alloc(1 << 20, "x");
createServer((request, response) => {
  if (process.env.ECHO !== "off") {
    response.setHeader("Pulse-Context", request.headers["pulse-context"] ?? "");
  }
  response.setHeader("Pulse-Cacheable", "1");
  response.end(bytes.subarray(0, parseInt(request.url.slice(1))));
}).listen(process.env.PORT, "127.0.0.1");

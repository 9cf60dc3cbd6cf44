// Answers any request for /{size} with that many bytes, and does nothing else.
import { createServer } from "node:http";

const bytes = Buffer.alloc(1 << 20, "x");
createServer((request, response) => {
  response.end(bytes.subarray(0, parseInt(request.url.slice(1))));
}).listen(process.env.PORT, "127.0.0.1");

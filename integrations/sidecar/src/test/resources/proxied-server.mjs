// With one port, a TCP proxy to it. With a port, the sidecar's proxy port, a version and an HTTP client, the server
// behind that proxy, which answers with the version after one tracked read (none for the client "none"). Prints its own port.
import { execFileSync } from "node:child_process";
import { createServer as createHttpServer } from "node:http";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";

const [serverPort, sidecarPort, version, httpClient] = process.argv.slice(2);
const server = version
  ? createHttpServer(async (request, response) => {
      const url = `http://127.0.0.1:${sidecarPort}/store/price?key=%5B1%5D`;
      const context = request.headers["pulse-context"];
      const headers = { "Pulse-Context": context, Connection: httpClient === "close" ? "close" : "keep-alive" };
      if (httpClient === "curl") execFileSync("curl", ["-sf", "--noproxy", "*", "-H", `Pulse-Context: ${context}`, url]);
      else if (httpClient !== "none") await (await fetch(url, { headers })).text();
      response.end(version);
    })
  : createServer((client) => pipeline(client, connect(serverPort, "127.0.0.1"), client, () => {}));
server.listen(version ? serverPort : 0, "127.0.0.1", () => console.log(`${server.address().port}`));

// With one port, a TCP proxy to it. With a port, the sidecar's proxy port and a version, the server
// behind that proxy, which answers with the version after one tracked read. Prints its own port.
import { createServer as createHttpServer } from "node:http";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";

const [serverPort, sidecarPort, version] = process.argv.slice(2);
const server = version
  ? createHttpServer(async (request, response) => {
      const headers = { "Pulse-Context": request.headers["pulse-context"] };
      await (await fetch(`http://127.0.0.1:${sidecarPort}/store/price?key=[1]`, { headers })).text();
      response.end(version);
    })
  : createServer((client) => pipeline(client, connect(serverPort, "127.0.0.1"), client, () => {}));
server.listen(version ? serverPort : 0, "127.0.0.1", () => console.log(`${server.address().port}`));

// @ts-check
// What a gRPC application does for its sidecar: it declares its version, sends its calls to the
// sidecar with the request's context, and marks the responses that may be cached.
import grpc from "@grpc/grpc-js";
import { ReflectionService } from "@grpc/reflection";
import { AsyncLocalStorage } from "node:async_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { definitions, shop } from "./proto.mjs";

const VERSION = process.env.VERSION ?? "1";
const IS_PLAIN = "PLAIN_GRPC" in process.env;

/** @type {AsyncLocalStorage<grpc.MetadataValue | undefined>} */
const contextToken = new AsyncLocalStorage();

/**
 * Returns a function that calls one method. The channel's authority names the callee's service.
 * @param {string} service
 * @param {string} method
 * @returns {(request: object) => Promise<any>}
 */
export function connect(service, method) {
  const port = process.env[IS_PLAIN ? `${service.toUpperCase()}_PORT` : "GRPC_PROXY_PORT"];
  const client = new shop[service](`127.0.0.1:${port}`, grpc.credentials.createInsecure(), {
    "grpc.default_authority": service.toLowerCase(),
    "grpc.max_reconnect_backoff_ms": 1000,
  });
  const sendRequest = promisify(client[method].bind(client));
  return (request) => {
    const metadata = new grpc.Metadata();
    metadata.set("pulse-context", contextToken.getStore() ?? "none");
    return sendRequest(request, metadata);
  };
}

/**
 * @param {(request: any) => Promise<object>} handler
 * @returns {grpc.handleUnaryCall<object, object>}
 */
function adaptHandler(handler) {
  return (call, callback) => {
    const trailers = new grpc.Metadata();
    trailers.set("pulse-cacheable", VERSION); // Never on an error or a fallback.
    contextToken.run(call.metadata.get("pulse-context")[0], handler, call.request).then(
      (response) => callback(null, response, trailers),
      (error) => callback({ code: error.code, details: error.details }),
    );
  };
}

/** Returns when no cache serves the output of earlier code. The sidecar may start later. */
async function declareVersion() {
  while (true) {
    const url = `http://127.0.0.1:${process.env.PROXY_PORT}/version/${VERSION}`;
    const reply = await fetch(url, { method: "PUT" }).catch(() => null);
    if (reply?.ok) {
      return;
    } else if (reply && reply.status < 500) {
      throw new Error(await reply.text());
    }
    await sleep(200);
  }
}

/**
 * @param {string} service
 * @param {Record<string, (request: any) => Promise<object>>} handlers
 */
export async function startService(service, handlers) {
  const server = new grpc.Server();
  server.addService(
    shop[service].service,
    Object.fromEntries(Object.entries(handlers).map(([name, handler]) => [name, adaptHandler(handler)])),
  );
  new ReflectionService(definitions, { services: [`shop.${service}`] }).addToServer(server);
  if (!IS_PLAIN) {
    await declareVersion();
  }
  const address = `127.0.0.1:${process.env[`${service.toUpperCase()}_PORT`]}`;
  await promisify(server.bindAsync.bind(server))(address, grpc.ServerCredentials.createInsecure());
  console.log(`Started ${service.toLowerCase()}`);
}

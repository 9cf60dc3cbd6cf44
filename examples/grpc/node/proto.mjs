// @ts-check
import grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import { fileURLToPath } from "node:url";

export const definitions = loadSync(fileURLToPath(new URL("../src/main/proto/shop.proto", import.meta.url)), {
  defaults: true,
});

/** @type {Record<string, grpc.ServiceClientConstructor>} */
export const shop = /** @type {any} */ (grpc.loadPackageDefinition(definitions).shop);

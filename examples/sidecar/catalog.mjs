// GET and PUT /prices/{product}: a price in cents, kept in the store.
import { startService } from "./service.mjs";

startService(async ({ method, id, body, callSidecar }) => {
  const row = `store/prices?key=${encodeURIComponent(JSON.stringify([id]))}`;
  if (method === "PUT") {
    return callSidecar("PUT", row, body);
  }
  const priceCents = await callSidecar("GET", row);
  if (priceCents === null) {
    throw Object.assign(new Error(`product ${id} has no price`), { statusCode: 404 });
  }
  return priceCents;
});

// GET /offers/{product} returns its regular and member prices; PUT sets the regular price.
import { startService } from "./service.mjs";

startService(async ({ method, id, body, callSidecar }) => {
  if (method === "PUT") {
    return callSidecar("PUT", `http://catalog/prices/${id}`, body);
  }
  const [priceCents, memberPriceCents] = await Promise.all([
    callSidecar("GET", `http://catalog/prices/${id}`),
    callSidecar("GET", `http://promotions/get_member_price?product=${id}`),
  ]);
  return { priceCents, memberPriceCents };
});

// @ts-check
import { connect, startService } from "./service.mjs";

await startService("Storefront", {
  getOffer: connect("Offers", "getOffer"),
  raisePrice: connect("Catalog", "raisePrice"),
  raiseDiscount: connect("Promotions", "raiseDiscount"),
});

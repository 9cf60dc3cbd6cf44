// @ts-check
import { connect, startService } from "./service.mjs";

const DEPOSIT_CENTS = 25;
const getPrice = connect("Catalog", "getPrice");

await startService("Pricing", {
  getGrossPrice: async (product) => ({ cents: (await getPrice(product)).cents + DEPOSIT_CENTS }),
});

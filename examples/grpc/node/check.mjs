// @ts-check
// Reads offers while their prices and discounts rise. A read is stale if one of its three amounts is
// below the last that was acknowledged before the read started.
//
// Each line of the standard input starts a phase, which ends once every product has had both
// writes and then a hit. The end of the input ends the check.
import grpc from "@grpc/grpc-js";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { shop } from "./proto.mjs";

const PRODUCT_COUNT = 4;
const READER_COUNT = 8;
const WRITE_INTERVAL_MS = 100;
const RETRY_DELAY_MS = 20;
const CALL_TIMEOUT_MS = 20_000;
const PHASE_TIMEOUT_MS = 120_000;
const DEPOSIT_CENTS = 25;

/** @typedef {{id: number, raisePrice: number, raiseDiscount: number, progress: Set<string>}} Product */

const client = new shop.Storefront(process.argv[2], grpc.credentials.createInsecure());
/** @type {Product[]} By write method, the last acknowledged amount. */
const products = Array.from({ length: PRODUCT_COUNT }, (_, id) => ({
  id,
  raisePrice: 0,
  raiseDiscount: 0,
  progress: new Set(),
}));
const counts = { writes: 0, reads: 0, hits: 0, staleReads: 0, errors: 0 };
let isRunning = true;

/**
 * Returns null after an error.
 * @param {string} method
 * @param {number} id
 * @returns {Promise<{response: any, isHit: boolean} | null>}
 */
async function callMethod(method, id) {
  let response;
  const call = client[method](
    { id },
    { deadline: Date.now() + CALL_TIMEOUT_MS },
    (/** @type {unknown} */ _, /** @type {unknown} */ value) => (response = value),
  );
  /** @type {grpc.StatusObject} */
  const status = await new Promise((resolve) => call.on("status", resolve));
  if (status.code === grpc.status.OK) {
    return { response, isHit: status.metadata.get("cache-status")[0] === "pulse; hit" };
  }
  counts.errors++;
  await sleep(RETRY_DELAY_MS);
  return null;
}

/** @param {Product} product */
async function checkOffer(product) {
  const { raisePrice: minPriceCents, raiseDiscount: minDiscountCents, progress } = product;
  const hasBothWrites = progress.size === 2;
  const result = await callMethod("getOffer", product.id);
  if (result === null) {
    return;
  }
  const { grossPriceCents, promotion } = result.response;
  counts.reads++;
  counts.hits += Number(result.isHit);
  counts.staleReads += Number(
    Math.min(grossPriceCents - DEPOSIT_CENTS, promotion.priceCents) < minPriceCents ||
      promotion.discountCents < minDiscountCents,
  );
  if (result.isHit && hasBothWrites) {
    progress.add("hit");
  }
}

/**
 * @param {Product} product
 * @param {"raisePrice" | "raiseDiscount"} method
 */
async function writeAmounts(product, method) {
  while (isRunning) {
    const progress = product.progress;
    const result = await callMethod(method, product.id);
    if (result !== null) {
      counts.writes++;
      product[method] = result.response.cents;
      progress.add(method);
      await checkOffer(product);
    }
    await sleep(2 * WRITE_INTERVAL_MS * (0.5 + Math.random()));
  }
}

/** @param {number} readerIndex */
async function readOffers(readerIndex) {
  for (let index = readerIndex; isRunning; index++) {
    await checkOffer(products[index % PRODUCT_COUNT]);
  }
}

/** @returns {Promise<boolean>} whether the phase has ended in time */
async function runPhase() {
  products.forEach((product) => (product.progress = new Set()));
  const deadlineMs = Date.now() + PHASE_TIMEOUT_MS;
  while (Date.now() < deadlineMs) {
    if (products.every((product) => product.progress.has("hit"))) {
      return true;
    }
    await sleep(WRITE_INTERVAL_MS);
  }
  return false;
}

const tasks = [
  ...Array.from({ length: READER_COUNT }, (_, index) => readOffers(index)),
  ...products.flatMap((product) => [writeAmounts(product, "raisePrice"), writeAmounts(product, "raiseDiscount")]),
];
for await (const name of createInterface({ input: process.stdin })) {
  const hasPassed = (await runPhase()) && counts.staleReads === 0;
  console.log(`${hasPassed ? "Passed" : "FAILED"} ${name}:`, JSON.stringify(counts));
}
isRunning = false;
await Promise.all(tasks);
process.exit(counts.staleReads === 0 ? 0 : 1);

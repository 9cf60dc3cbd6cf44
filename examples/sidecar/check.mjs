// Reads offers while their prices rise. A read is stale if either of its prices is below the last
// price that was acknowledged before the read started.
import { setTimeout as sleep } from "node:timers/promises";

const PRODUCTS = ["milk", "bread", "eggs", "rice"];
const READER_COUNT = 8;
const WRITES_PER_PRODUCT = 50;
const WRITE_INTERVAL_MS = 150;
const DISCOUNT_CENTS = 10;

const offersUrl = `${process.argv[2]}/offers`;
const acknowledgedCents = new Map();
const counts = { writes: 0, reads: 0, hits: 0, staleReads: 0, errors: 0 };
let isWriting = true;

async function writePrices(product) {
  for (let cents = 100; cents < 100 + WRITES_PER_PRODUCT; cents++) {
    const response = await fetch(`${offersUrl}/${product}`, { method: "PUT", body: `${cents}` });
    await response.text();
    counts[response.ok ? "writes" : "errors"]++;
    if (response.ok) {
      acknowledgedCents.set(product, cents);
      await checkOffer(product);
    }
    await sleep(WRITE_INTERVAL_MS);
  }
}

async function checkOffer(product) {
  const minimumCents = acknowledgedCents.get(product);
  const response = await fetch(`${offersUrl}/${product}`);
  const { priceCents = 0, memberPriceCents = 0 } = await response.json();
  if (!response.ok && response.status !== 404) {
    counts.errors++;
    return;
  }
  counts.reads++;
  counts.hits += response.headers.get("Cache-Status") === "pulse; hit";
  counts.staleReads += Math.min(priceCents, memberPriceCents + DISCOUNT_CENTS) < minimumCents;
}

async function readOffers(readerIndex) {
  for (let index = readerIndex; isWriting; index++) {
    await checkOffer(PRODUCTS[index % PRODUCTS.length]);
  }
}

const readers = Array.from({ length: READER_COUNT }, (_, index) => readOffers(index));
await Promise.all(PRODUCTS.map(writePrices));
isWriting = false;
await Promise.all(readers);

const hasPassed =
  counts.staleReads === 0 &&
  counts.hits > 0 &&
  counts.writes > (PRODUCTS.length * WRITES_PER_PRODUCT) / 2;
console.log(hasPassed ? "Passed:" : "FAILED:", JSON.stringify(counts));
process.exitCode = hasPassed ? 0 : 1;

package dev.pulsecache.grocery;

/** One product in one shop. */
record Item(int shop, String sku) {}

package dev.pulsecache.api.internal;

import java.lang.reflect.Field;

/** A field that reads back differently, in the written object with that identity hash. */
record ChangedField(Field field, int ownerHash) {}

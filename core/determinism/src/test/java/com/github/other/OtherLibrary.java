package com.github.other;

/** A class of another account at the same code host. */
public final class OtherLibrary {
  private OtherLibrary() {}
}

package org.branchgraph.server.bolt;

/** The first bytes of PackStream's values. Where sizes differ, those of 16 and 32 bits follow. */
final class Marker {
  static final int TINY_TEXT = 0x80;
  static final int TINY_LIST = 0x90;
  static final int TINY_MAP = 0xa0;
  static final int STRUCTURE = 0xb0;
  static final int NULL = 0xc0;
  static final int REAL = 0xc1;
  static final int FALSE = 0xc2;
  static final int TRUE = 0xc3;
  static final int INTEGER = 0xc8;
  static final int BYTES = 0xcc;
  static final int TEXT = 0xd0;
  static final int LIST = 0xd4;
  static final int MAP = 0xd8;

  /** A tiny marker holds a size up to this. */
  static final int TINY_MAX = 15;

  /** From here to 127, an integer is its own marker. */
  static final int TINY_INTEGER_MIN = -16;

  private Marker() {}
}

package org.branchgraph.core.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.branchgraph.core.graph.Keys;

/**
 * An id as a text and the number that it ends in, so that {@code reach/9} sorts before {@code
 * reach/10}, and a neighbour's id can be stored as a small difference.
 *
 * @param stem keeps the number's leading zeros
 * @param number 0 for none
 */
record SplitId(String stem, long number) implements Comparable<SplitId> {
  private static final int DIGITS_MAX = 18;

  static SplitId of(String id) {
    int start = id.length();
    for (int at = start - 1; at >= Math.max(0, id.length() - DIGITS_MAX); at--) {
      char digit = id.charAt(at);
      if (digit < '0' || digit > '9') {
        break;
      }
      start = digit == '0' ? start : at;
    }
    return start == id.length()
        ? new SplitId(id, 0)
        : new SplitId(id.substring(0, start), Long.parseLong(id, start, id.length(), 10));
  }

  String text() {
    return number == 0 ? stem : stem + number;
  }

  /** As {@link Keys#hash}. */
  long hash() {
    return Keys.hashAt(wideHash());
  }

  /** As {@link Keys#wideHash}. */
  long wideHash() {
    byte[] bytes = text().getBytes(UTF_8);
    return Keys.wideHash(bytes, 0, bytes.length);
  }

  @Override
  public int compareTo(SplitId other) {
    int order = stem.compareTo(other.stem);
    return order != 0 ? order : Long.compare(number, other.number);
  }

  /** Where the number starts that these bytes end in. As with {@link #of}, zeros do not lead it. */
  static int numberStart(byte[] id, int from, int to) {
    int start = to;
    for (int at = to - 1;
        at >= Math.max(from, to - DIGITS_MAX) && id[at] >= '0' && id[at] <= '9';
        at--) {
      start = id[at] == '0' ? start : at;
    }
    return start;
  }

  static long number(byte[] digits, int from, int to) {
    long number = 0;
    for (int at = from; at < to; at++) {
      number = 10 * number + digits[at] - '0';
    }
    return number;
  }
}

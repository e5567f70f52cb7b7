package org.branchgraph.files;

import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.files.values.BadValue;

/** One of the equal shares of an import or export. They are numbered from 1. */
public record Part(int number, int count) {
  private static final int COUNT_MAX = 9_999;

  public Part {
    if (number < 1 || number > count || count > COUNT_MAX) {
      throw invalid(number + "/" + count);
    }
  }

  /** Reads a text such as {@code 3/8}. */
  public static Part parse(String text) {
    if (!text.matches("\\d{1,9}/\\d{1,9}")) {
      throw invalid(text);
    }
    int slash = text.indexOf('/');
    return new Part(
        Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
  }

  private static InvalidArgumentException invalid(String text) {
    return new InvalidArgumentException(
        BadValue.quote(text) + " is no part; write I/N, with I from 1 to N, and N up to 9,999");
  }

  @Override
  public String toString() {
    return number + "/" + count;
  }
}

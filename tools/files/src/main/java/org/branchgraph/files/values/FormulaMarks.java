package org.branchgraph.files.values;

import java.util.regex.Pattern;

/** The apostrophes that keep a spreadsheet from running the text in a CSV file. */
public final class FormulaMarks {
  private static final String FORMULA =
      "[\\s\\p{Z}\\p{Cf}\"&&[^\\t\\r\\n]]*+[=+\\-@\\uFF1D\\uFF0B\\uFF0D\\uFF20]";

  /**
   * Where a spreadsheet may begin a cell that it would run. One that parts cells at semicolons or
   * tabs ignores the quotes of all columns but the first. A text's own apostrophes there get one
   * more, so that all can be told apart again.
   */
  private static final String PLACES = "^%1$s(?='*+[\\t\\r])|(?<![^;\\t\\r\\n])%1$s(?='*+%2$s)";

  private static final Pattern UNMARKED = Pattern.compile(PLACES.formatted("", FORMULA));
  private static final Pattern MARK = Pattern.compile(PLACES.formatted("'", FORMULA));

  private FormulaMarks() {}

  public static String addTo(String text) {
    return UNMARKED.matcher(text).replaceAll("'");
  }

  public static String removeFrom(String cell) {
    return cell.indexOf('\'') < 0 ? cell : MARK.matcher(cell).replaceAll("");
  }
}

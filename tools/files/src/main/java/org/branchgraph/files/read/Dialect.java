package org.branchgraph.files.read;

import org.branchgraph.files.ImportOptions.Quotes;

/**
 * How a delimited file is split into cells.
 *
 * @param delimiter a space stands for any run of spaces
 * @param skipped how many lines at the top are not read
 * @param commented whether the line after those is the header, behind a {@code #}
 */
record Dialect(char delimiter, Quotes quotes, int skipped, boolean commented) {
  Dialect with(Quotes other) {
    return new Dialect(delimiter, other, skipped, commented);
  }
}

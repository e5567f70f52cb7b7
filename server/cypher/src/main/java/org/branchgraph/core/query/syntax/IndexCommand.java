package org.branchgraph.core.query.syntax;

import java.util.List;

/** A statement about the definitions of indexes. */
public sealed interface IndexCommand extends Parsed {
  /**
   * @param lenient whether it has {@code IF NOT EXISTS}
   */
  record Create(String name, String type, List<String> props, boolean lenient)
      implements IndexCommand {}

  /**
   * @param lenient whether it has {@code IF EXISTS}
   */
  record Drop(String name, boolean lenient) implements IndexCommand {}

  record Show() implements IndexCommand {}
}

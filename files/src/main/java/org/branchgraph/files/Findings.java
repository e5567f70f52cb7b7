package org.branchgraph.files;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the readers of all an import's files come across, besides the rows.
 *
 * @param columns the names in options for which any file has a column
 * @param respelledIds the cells that stand for an id with another spelling
 */
record Findings(Set<String> columns, Map<String, Origin> respelledIds) {
  Findings() {
    this(ConcurrentHashMap.newKeySet(), new ConcurrentHashMap<>());
  }
}

package org.branchgraph.core.query;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.branchgraph.core.query.index.Indexes;
import org.branchgraph.core.query.plan.QueryPlan;
import org.branchgraph.core.query.syntax.Statement;
import org.jspecify.annotations.Nullable;

/** The plans of the short queries that one lane has run last. Programs repeat a few texts. */
final class Plans {
  /** Building the operators of a longer one could hold up the lane. */
  private static final int TEXT_CHARS_MAX = 1024;

  /** Plans take about 50 bytes for each character. */
  private static final int CHARS_MAX = 16 << 10;

  /** All that checking and planning depend on. */
  record Key(String text, Set<String> parameters, Indexes indexes) {}

  record Checked(Statement statement, QueryPlan plan) {}

  private final SequencedMap<Key, Checked> kept = new LinkedHashMap<>(16, 0.75f, true);
  private int chars;

  @Nullable Checked get(Key key) {
    return kept.get(key);
  }

  void put(Key key, Checked plan) {
    if (charsOf(key) <= TEXT_CHARS_MAX && kept.put(key, plan) == null) {
      chars += charsOf(key);
      while (chars > CHARS_MAX) {
        chars -= charsOf(kept.pollFirstEntry().getKey());
      }
    }
  }

  private static int charsOf(Key key) {
    return key.text().length() + key.parameters().stream().mapToInt(String::length).sum();
  }
}

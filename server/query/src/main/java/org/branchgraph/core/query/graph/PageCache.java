package org.branchgraph.core.query.graph;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.query.value.QueryMemory;
import org.jspecify.annotations.Nullable;

/** The pages that one query has read last. */
final class PageCache<K> {
  /** Room for a read of the largest size, beside what is left of the one before. */
  static final int BYTES_MAX = 4 << 20;

  private static final int BYTES_PER_ENTRY = 256;

  private final Map<K, Page> pages = new LinkedHashMap<>(16, 0.75f, true);
  private final QueryMemory memory;

  PageCache(QueryMemory memory) {
    this.memory = memory;
  }

  @Nullable Page get(K key) {
    return pages.get(key);
  }

  /** Returns what it now takes. The newest page stays, however large it is. */
  int put(K key, Page page) {
    Page replaced = pages.remove(key);
    memory.add(weight(page) - (replaced == null ? 0 : weight(replaced)));
    for (Iterator<Page> oldest = pages.values().iterator();
        memory.bytes() > BYTES_MAX && oldest.hasNext();
        oldest.remove()) {
      memory.add(-weight(oldest.next()));
    }
    pages.put(key, Pages.detached(page));
    return weight(page);
  }

  private static int weight(Page page) {
    return BYTES_PER_ENTRY + page.bytes();
  }
}

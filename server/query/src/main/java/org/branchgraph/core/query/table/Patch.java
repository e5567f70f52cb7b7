package org.branchgraph.core.query.table;

import java.util.BitSet;
import java.util.Collection;

/**
 * What a view has in place of some rows of a table.
 *
 * @param hidden the table's rows that may have changed. Nobody changes the set.
 * @param rows those of them that the view has, and the entities that are new in it
 */
public record Patch(BitSet hidden, EntityTable rows) {
  public static Patch of(EntityTable base, Collection<String> changed, EntityTable rows) {
    BitSet hidden = new BitSet();
    base.rowsOf(changed).forEach(hidden::set);
    return new Patch(hidden, rows);
  }

  public long bytes() {
    return hidden.size() / Byte.SIZE + rows.bytes();
  }
}

package org.branchgraph.core.query.table;

import java.util.BitSet;
import java.util.Collection;

/**
 * What a view has in place of some rows of a table.
 *
 * @param hidden the table's rows that may have changed. Nobody changes the set.
 * @param rows those of them that the view has, and the entities that are new in it
 */
public record Patch(BitSet hidden, Table rows) {
  public static Patch of(Table base, Collection<String> changed, Table rows) {
    BitSet hidden = new BitSet();
    base.rowsOf(changed).forEach(hidden::set);
    return new Patch(hidden, rows);
  }

  public long bytes() {
    return hidden.size() / Byte.SIZE + rows.bytes();
  }
}

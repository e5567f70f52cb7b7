package org.branchgraph.core.query.table;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.Collection;

/**
 * What a view has in place of some rows of a table.
 *
 * @param hidden the table's rows that may have changed. Nobody changes the set.
 * @param rows those of them that the view has, and the entities that are new in it
 * @param replacements for each hidden row its place among those, or -1
 */
public record Patch(BitSet hidden, EntityTable rows, Int2IntMap replacements) {
  private static final int BYTES_PER_REPLACEMENT = 24;

  public static Patch of(EntityTable base, Collection<String> changed, EntityTable rows) {
    BitSet hidden = new BitSet();
    base.rowsOf(changed).forEach(hidden::set);
    Int2IntMap replacements = new Int2IntOpenHashMap(hidden.cardinality());
    hidden.stream().forEach(row -> replacements.put(row, rows.rowOf(base.id(row), base.hash(row))));
    return new Patch(hidden, rows, replacements);
  }

  public long bytes() {
    return hidden.size() / Byte.SIZE
        + rows.bytes()
        + (long) BYTES_PER_REPLACEMENT * replacements.size();
  }
}

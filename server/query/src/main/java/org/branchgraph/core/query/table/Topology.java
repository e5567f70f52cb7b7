package org.branchgraph.core.query.table;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.branchgraph.core.graph.FrameWriter;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.runtime.Invariants;

/**
 * The links between the entities of a table, without keys or props. {@link Basins} numbers them.
 */
public final class Topology {
  final int[] rowOfNumber;
  final int[] numberOfRow;
  final List<String> types;
  final Adjacency outgoing;
  final Adjacency incoming;

  /** The commonest type, of whose links the basins are made. */
  final int mainType;

  /** See {@link Basins#ends}. */
  final int[] basinEnds;

  /** The entities with a link of the main type that no basin shows, as at a braid. */
  final BitSet withSideLinks = new BitSet();

  /** Those with a link of another type. */
  final BitSet withOtherTypes = new BitSet();

  /** It renumbers the sources and targets, which are given as rows. */
  private Topology(
      int entities, IntList sources, IntList targets, IntList codes, List<String> types) {
    this.types = types;
    int[] linksOfType = new int[types.size() + 1];
    codes.forEach(code -> linksOfType[code]++);
    mainType = Ints.indexOf(linksOfType, Ints.max(linksOfType));
    Basins basins = new Basins(new Adjacency(entities, targets, sources, codes), mainType);
    numberOfRow = basins.numberOfRow;
    basinEnds = basins.ends;
    rowOfNumber = new int[entities];
    for (int row = 0; row < entities; row++) {
      rowOfNumber[numberOfRow[row]] = row;
    }
    IntUnaryOperator renumber = row -> numberOfRow[row];
    sources.replaceAll(renumber);
    targets.replaceAll(renumber);
    outgoing = new Adjacency(entities, sources, targets, codes);
    incoming = new Adjacency(entities, targets, sources, codes);
    for (int number = 0, outlet = 0; number < entities; number++) {
      outlet = number == basinEnds[outlet] ? number : outlet;
      noteFurtherLinks(number, incoming, basins.childCount(number));
      noteFurtherLinks(number, outgoing, number == outlet ? 0 : 1);
    }
  }

  private void noteFurtherLinks(int number, Adjacency side, int linksOfBasins) {
    int ofMainType = 0;
    for (int link = side.starts[number]; link < side.starts[number + 1]; link++) {
      if (side.types[link] != mainType) {
        withOtherTypes.set(number);
      } else if (++ofMainType > linksOfBasins) {
        withSideLinks.set(number);
      }
    }
  }

  public int linkCount() {
    return outgoing.farEnds.length;
  }

  public long bytes() {
    return (3L * Integer.BYTES + 1) * rowOfNumber.length + outgoing.bytes() + incoming.bytes();
  }

  /** Takes the records from which the table was made. One thread uses it at a time. */
  public static final class Writer {
    private static final int BYTES_PER_LINK = 36;
    private static final int BYTES_PER_ENTITY = 32;

    private final EntityTable table;
    private final Object2IntMap<ByteString> codeOfType = new Object2IntOpenHashMap<>();
    private final List<String> types = new ArrayList<>();
    private final IntArrayList sources = new IntArrayList();
    private final IntArrayList targets = new IntArrayList();
    private final IntArrayList codes = new IntArrayList();
    private int row = -1;
    private boolean fits = true;

    public Writer(EntityTable table) {
      this.table = table;
    }

    public void add(Page page) {
      for (PageCursor record = PageCursor.of(page); record.valid() && fits; record.next()) {
        if (record.isLive() && record.part() == Part.HEADER) {
          row++;
        } else if (record.isLive() && record.part() == Part.OUT) {
          int target = table.rowOf(record.farEnd());
          sources.add(row);
          targets.add(target);
          codes.add(codeOf(FrameWriter.linkType(record)));
          fits =
              target >= 0
                  && row >= 0
                  && table.id(row).equals(EntityTable.idIn(record.key()))
                  && types.size() <= Character.MAX_VALUE;
        }
      }
    }

    private int codeOf(ByteString type) {
      int code = codeOfType.getOrDefault(type, types.size());
      if (code == types.size()) {
        types.add(type.toStringUtf8());
        codeOfType.put(ByteString.copyFromUtf8(types.getLast()), code);
      }
      return code;
    }

    /** What it takes to build it. */
    public long bytes() {
      return (long) BYTES_PER_LINK * sources.size() + (long) BYTES_PER_ENTITY * table.size();
    }

    /** Empty if a link lacks one of its ends, or there are too many types. */
    public Optional<Topology> build() {
      Invariants.check(!fits || row + 1 == table.size(), "a topology has its table's entities");
      return fits
          ? Optional.of(new Topology(table.size(), sources, targets, codes, types))
          : Optional.empty();
    }
  }
}

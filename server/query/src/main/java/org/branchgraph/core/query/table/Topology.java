package org.branchgraph.core.query.table;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.branchgraph.core.graph.FrameWriter;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.runtime.Invariants;

/**
 * The links between the entities of a table, without keys or props. Entities are numbered in the
 * order in which walks from the outlets meet them, so a walk upstream reads memory front to back.
 */
public final class Topology {
  final int[] rowOfNumber;
  final int[] numberOfRow;
  final List<String> types;
  final Adjacency outgoing;
  final Adjacency incoming;

  /** It renumbers the sources and targets, which are given as rows. */
  private Topology(
      int entities, IntList sources, IntList targets, IntList codes, List<String> types) {
    this.types = types;
    rowOfNumber =
        upstreamOrder(entities, sources, new Adjacency(entities, targets, sources, codes));
    numberOfRow = new int[entities];
    for (int number = 0; number < entities; number++) {
      numberOfRow[rowOfNumber[number]] = number;
    }
    IntUnaryOperator renumber = row -> numberOfRow[row];
    sources.replaceAll(renumber);
    targets.replaceAll(renumber);
    outgoing = new Adjacency(entities, sources, targets, codes);
    incoming = new Adjacency(entities, targets, sources, codes);
  }

  /** What flows only into cycles comes last. */
  private static int[] upstreamOrder(int entities, IntList sources, Adjacency upstream) {
    BitSet outlets = new BitSet();
    outlets.set(0, entities);
    sources.forEach(outlets::clear);
    IntArrayList order = new IntArrayList(entities);
    BitSet met = new BitSet(entities);
    IntConsumer meet =
        row -> {
          if (!met.get(row)) {
            met.set(row);
            order.add(row);
          }
        };
    IntStream.concat(outlets.stream(), IntStream.range(0, entities))
        .forEach(
            start -> {
              int next = order.size();
              for (meet.accept(start); next < order.size(); next++) {
                int row = order.getInt(next);
                for (int link = upstream.starts[row]; link < upstream.starts[row + 1]; link++) {
                  meet.accept(upstream.farEnds[link]);
                }
              }
            });
    return order.elements();
  }

  public int linkCount() {
    return outgoing.farEnds.length;
  }

  public long bytes() {
    return 2L * Integer.BYTES * rowOfNumber.length + outgoing.bytes() + incoming.bytes();
  }

  /** Takes the records from which the table was made. One thread uses it at a time. */
  public static final class Writer {
    private static final int BYTES_PER_LINK = 36;
    private static final int BYTES_PER_ENTITY = 24;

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

package org.branchgraph.core.query.table;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.runtime.Invariants;

/** The links of one view: a topology, and what the view has in place of some of its links. */
public final class Wiring {
  private static final int BYTES_PER_CHANGE = 600;

  /** All parallel links of one type. */
  public record Bundle(String source, String type, String target) {}

  /** Takes one link of an entity. */
  interface LinkVisitor {
    void visit(int farEnd, int type, boolean incoming);
  }

  /** What has changed at one side of the entities. */
  private static final class Side {
    final BitSet changed = new BitSet();

    /** For each changed entity, the number of links by far end and type. */
    final Int2ObjectMap<Long2IntMap> counts = new Int2ObjectOpenHashMap<>();

    void change(int near, int far, int type, int count) {
      changed.set(near);
      counts.computeIfAbsent(near, _ -> new Long2IntOpenHashMap(1)).put(key(far, type), count);
    }

    static long key(int far, int type) {
      return (long) far << Integer.SIZE | type;
    }
  }

  /** A view's own part. It is kept apart, so that it holds on to no table or topology. */
  public static final class Changes {
    private final Side outgoing = new Side();
    private final Side incoming = new Side();
    private final BiMap<String, Integer> types = HashBiMap.create();

    /** The entities that the table lacks, which are numbered after its own. */
    private final BiMap<String, Integer> newcomers = HashBiMap.create();

    private long bytes;

    /**
     * @param counts how many links each bundle has that may have changed
     */
    public Changes(EntityTable table, Topology topology, Map<Bundle, Integer> counts) {
      Wiring whole = new Wiring(table, topology, this);
      topology.types.forEach(type -> types.put(type, types.size()));
      counts.forEach(
          (bundle, count) -> {
            int source = admit(whole, bundle.source());
            int target = admit(whole, bundle.target());
            int type = types.computeIfAbsent(bundle.type(), _ -> types.size());
            outgoing.change(source, target, type, count);
            incoming.change(target, source, type, count);
            bytes += BYTES_PER_CHANGE + 2L * (bundle.source().length() + bundle.target().length());
          });
    }

    private int admit(Wiring whole, String id) {
      int known = whole.numberOf(id);
      return known >= 0 ? known : newcomers.computeIfAbsent(id, _ -> whole.size());
    }

    public long bytes() {
      return bytes + (outgoing.changed.size() + incoming.changed.size()) / Byte.SIZE;
    }
  }

  private final EntityTable table;
  private final Topology topology;
  private final Changes own;

  public Wiring(EntityTable table, Topology topology, Changes own) {
    this.table = table;
    this.topology = topology;
    this.own = own;
  }

  public int size() {
    return table.size() + own.newcomers.size();
  }

  /** Negative if neither the table nor a link has the entity. */
  public int numberOf(String id) {
    int row = table.rowOf(ByteString.copyFromUtf8(id));
    return row < 0 ? own.newcomers.getOrDefault(id, -1) : topology.numberOfRow[row];
  }

  /** The number itself if the table lacks the entity. */
  public int rowOf(int number) {
    return number < topology.rowOfNumber.length ? topology.rowOfNumber[number] : number;
  }

  /** {@link #rowOf} for a set. It returns the words of a bit set. */
  public long[] rowsOf(BitSet numbers) {
    long[] rows = new long[size() / Long.SIZE + 1];
    for (int from = numbers.nextSetBit(0); from >= 0; ) {
      int to = numbers.nextClearBit(from);
      for (int number = from; number < to; number++) {
        int row = rowOf(number);
        rows[row >> 6] |= 1L << row;
      }
      from = numbers.nextSetBit(to);
    }
    return rows;
  }

  public ByteString idOf(int number) {
    return number < table.size()
        ? table.id(rowOf(number))
        : ByteString.copyFromUtf8(own.newcomers.inverse().get(number));
  }

  public List<String> idsOf(int[] numbers) {
    int[] rows = new int[numbers.length];
    Arrays.setAll(rows, i -> rowOf(numbers[i]));
    return Ints.max(rows) < table.size()
        ? table.ids(rows, rows.length)
        : IntStream.of(numbers).mapToObj(number -> idOf(number).toStringUtf8()).toList();
  }

  public String typeOf(int code) {
    return Invariants.present(own.types.inverse().get(code), "a type");
  }

  /** By their codes. No names stand for all. */
  boolean[] typesAmong(List<String> names) {
    boolean[] wanted = new boolean[own.types.size()];
    own.types.forEach((name, code) -> wanted[code] = names.isEmpty() || names.contains(name));
    return wanted;
  }

  /** The first number after the entity's basin. One that the table lacks is alone in its own. */
  int basinEnd(int number) {
    return number < topology.basinEnds.length ? topology.basinEnds[number] : number + 1;
  }

  /** Whether these types include the one of which the basins are made. */
  public boolean followsBasins(List<String> names) {
    return !topology.types.isEmpty() && typesAmong(names)[topology.mainType];
  }

  /** At least the entities whose links of such types are not just those of the basins. */
  BitSet exceptionsToBasins(List<String> names) {
    BitSet exceptions = new BitSet();
    exceptions.or(topology.withSideLinks);
    exceptions.or(own.incoming.changed);
    exceptions.or(own.outgoing.changed);
    if (names.size() != 1) {
      exceptions.or(topology.withOtherTypes);
    }
    return exceptions;
  }

  /** Tells the entities that have such a link. */
  public IntPredicate hasLink(Direction direction, List<String> names) {
    boolean[] wanted = typesAmong(names);
    boolean[] found = {false};
    LinkVisitor visitor = (_, type, _) -> found[0] |= wanted[type];
    return number -> {
      found[0] = false;
      forEachLink(number, direction, visitor);
      return found[0];
    };
  }

  /** Gives the far end of each of its links, of any type and direction. */
  public void forEachNeighbour(int number, IntConsumer visitor) {
    forEachLink(number, Direction.BOTH, (far, _, _) -> visitor.accept(far));
  }

  /** Both ways, a self-loop comes twice. */
  void forEachLink(int number, Direction direction, LinkVisitor visitor) {
    if (direction != Direction.IN) {
      forEachLink(number, false, visitor);
    }
    if (direction != Direction.OUT) {
      forEachLink(number, true, visitor);
    }
  }

  private void forEachLink(int number, boolean isIncoming, LinkVisitor visitor) {
    Side side = isIncoming ? own.incoming : own.outgoing;
    Long2IntMap changes = side.changed.get(number) ? side.counts.get(number) : null;
    Adjacency base = isIncoming ? topology.incoming : topology.outgoing;
    if (number + 1 < base.starts.length) {
      for (int link = base.starts[number]; link < base.starts[number + 1]; link++) {
        if (changes == null
            || !changes.containsKey(Side.key(base.farEnds[link], base.types[link]))) {
          visitor.visit(base.farEnds[link], base.types[link], isIncoming);
        }
      }
    }
    if (changes != null) {
      for (Long2IntMap.Entry change : changes.long2IntEntrySet()) {
        long key = change.getLongKey();
        for (int left = change.getIntValue(); left > 0; left--) {
          visitor.visit((int) (key >> Integer.SIZE), (int) key, isIncoming);
        }
      }
    }
  }
}

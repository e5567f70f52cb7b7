package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.mark.Vertices.NONE;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * Finds an entity's <i>home</i>: the vertex of the layer that created it. An id that two branches
 * each created after they parted names two entities, and so has two homes.
 */
final class Homes {
  /** The index is built in so many parts, side by side. */
  static final int PARTS = 8;

  /** So many look-ups are {@linkplain #fetchSlot prepared} at a time. */
  static final int ABREAST = 64;

  private static final int SLOTS_PER_HEADER = 2;
  private static final int BIRTH_BYTES = 32;
  private static final int GAP_BYTES = 160;

  private final Lineage lineage;
  private final Vertices vertices;

  /** The vertices with a header, and after {@link #demote} only the homes. */
  private final BitSet homes = new BitSet();

  /** Open addressing. A slot has only the vertex, which has the key. */
  private final int[][] slots = new int[PARTS][];

  private final int[] headers = new int[PARTS];
  private final int[] fetched = new int[ABREAST];

  /** No fork from before a vertex's stamp inherits it. Most have none. */
  private final Int2LongMap births = new Int2LongOpenHashMap();

  private final ListMultimap<Long, EntityGap> gaps = ArrayListMultimap.create();

  Homes(Lineage lineage, Vertices vertices) {
    this.lineage = lineage;
    this.vertices = vertices;
  }

  static long bytesFor(LayerSummary scan) {
    long bytes = (long) GAP_BYTES * scan.getGapsCount();
    for (int i = 0; i < scan.getEntitiesCount(); i++) {
      if ((scan.getTraits(i) & Traits.CREATED) != 0) {
        bytes += SLOTS_PER_HEADER * Integer.BYTES + (scan.getBirths(i) == 0 ? 0 : BIRTH_BYTES);
      }
    }
    return bytes;
  }

  void addHeader(int vertex, long born) {
    homes.set(vertex);
    headers[part(vertices.fingerprint(vertex))]++;
    if (born != 0) {
      births.put(vertex, born);
    }
  }

  void addGap(int layer, EntityGap gap) {
    gaps.put(Fingerprints.inLayer(layer, gap.getEntity()), gap);
  }

  /**
   * Call it for each part, on any threads, after the last header. Returns the vertices that would
   * be homes but for another with their fingerprint, in their layer or in what it inherits.
   */
  IntList index(int part) {
    int[] table = new int[SLOTS_PER_HEADER * headers[part] + 1];
    Arrays.fill(table, NONE);
    slots[part] = table;
    IntList doubles = new IntArrayList();
    IntList inForks = new IntArrayList();
    for (int vertex = next(0); vertex != NONE; vertex = next(vertex + 1)) {
      long entity = vertices.fingerprint(vertex);
      if (part(entity) == part) {
        int slot = slot(table, vertices.layer(vertex), entity);
        if (table[slot] != NONE) {
          doubles.add(vertex);
          continue;
        }
        table[slot] = vertex;
        if (lineage.parent(vertices.layer(vertex)) != 0) {
          inForks.add(vertex);
        }
      }
    }
    inForks.intStream().filter(this::isInherited).forEach(doubles::add);
    return doubles;
  }

  void demote(int vertex) {
    homes.clear(vertex);
  }

  /** The first home from this vertex on, or {@code NONE}. */
  int next(int vertex) {
    return homes.nextSetBit(vertex);
  }

  /** The home of the entity as the layer knows it, or {@code NONE}. */
  int of(int layer, long entity) {
    for (int below = layer; below != 0; below = lineage.parent(below)) {
      int vertex = header(below, entity);
      if (vertex != NONE && homes.get(vertex)) {
        return vertex;
      }
    }
    return NONE;
  }

  /** The layer's own vertex, if it has had a header for the entity. */
  int header(int layer, long entity) {
    int[] table = slots[part(entity)];
    return table[slot(table, layer, entity)];
  }

  /** Visits the sightings' indexes in turn, with what looking them up needs in the cache. */
  void forEach(Sightings sightings, IntConsumer lookUp) {
    for (int from = 0; from < sightings.getEntitiesCount(); from += ABREAST) {
      int until = Math.min(from + ABREAST, sightings.getEntitiesCount());
      for (int i = from; i < until; i++) {
        fetchSlot(i - from, sightings.getLayers(i), sightings.getEntities(i));
      }
      fetchVertices(until - from);
      for (int i = from; i < until; i++) {
        lookUp.accept(i);
      }
    }
  }

  /** A look-up misses the cache twice. These loads decide nothing, so many can be under way. */
  void fetchSlot(int index, int layer, long entity) {
    int[] table = slots[part(entity)];
    fetched[index] = table[firstSlot(table, layer, entity)];
  }

  void fetchVertices(int count) {
    for (int i = 0; i < count; i++) {
      fetched[i] = fetched[i] == NONE ? NONE : vertices.layer(fetched[i]);
    }
  }

  private static int firstSlot(int[] table, int layer, long entity) {
    return (int) ((Fingerprints.inLayer(layer, entity) & 0xffff_ffffL) * table.length >>> 32);
  }

  private int slot(int[] table, int layer, long entity) {
    int slot = firstSlot(table, layer, entity);
    while (table[slot] != NONE
        && (vertices.fingerprint(table[slot]) != entity || vertices.layer(table[slot]) != layer)) {
      slot = slot + 1 == table.length ? 0 : slot + 1;
    }
    return slot;
  }

  private boolean isInherited(int vertex) {
    long entity = vertices.fingerprint(vertex);
    for (int fork = vertices.layer(vertex);
        lineage.parent(fork) != 0;
        fork = lineage.parent(fork)) {
      int below = header(lineage.parent(fork), entity);
      long at = lineage.forkedAt(fork);
      if (below != NONE
          && births.get(below) <= at
          && gaps.get(Fingerprints.inLayer(lineage.parent(fork), entity)).stream()
              .noneMatch(gap -> gap.getFrom() <= at && at < gap.getUntil())) {
        return true;
      }
    }
    return false;
  }

  private static int part(long entity) {
    return (int) entity & (PARTS - 1);
  }
}

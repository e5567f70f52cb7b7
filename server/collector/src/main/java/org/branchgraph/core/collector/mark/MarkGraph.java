package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.mark.Vertices.NONE;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;

/**
 * One worker's share of the union of all branches' links, and its marks. An entity is known by its
 * <i>home</i>: the vertex of the layer that created it. Other layers' vertices for it hang on that
 * one, so a link that any branch has counts for all that share its ends. For one thread at a time,
 * {@link #index} and {@link #resolve} aside.
 */
final class MarkGraph {
  static final int INDEX_PARTS = 8;

  /** The index of homes, at its emptiest, and the stack. */
  private static final int INDEX_BYTES_PER_VERTEX = 36;

  private static final int GAP_BYTES = 160;

  /** Nearly every step misses the cache, so many vertices are traced abreast. */
  private static final int BATCH = 64;

  private static final int SUSPECTS_PAGE = 100_000;

  private final Lineage lineage;
  private final int worker;
  private final int workers;
  private final Vertices vertices = new Vertices();
  private final Long2IntOpenHashMap[] homes = new Long2IntOpenHashMap[INDEX_PARTS];
  private final int[] created = new int[INDEX_PARTS];
  private final BitSet marked = new BitSet();

  /** Keyed as the homes are. */
  private final ListMultimap<Long, EntityGap> gaps = ArrayListMultimap.create();

  /** Vertices that have links and are no home. They are hung on their homes in their stage. */
  private final Map<TraceStage, BitSet> away = new EnumMap<>(TraceStage.class);

  /** Vertices that stand for no entity, and whose targets are roots. */
  private final ListMultimap<TraceStage, Integer> roots = ArrayListMultimap.create();

  /** Vertices whose links are yet to be followed. */
  private final IntArrayList stack = new IntArrayList();

  // Side by side, the vertices whose links are being followed.
  private final int[] batch = new int[BATCH];
  private final int[] nextLink = new int[BATCH];
  private final int[] endLink = new int[BATCH];
  private final long[] targets = new long[BATCH];

  private Bequests bequests;
  private SortedMap<Integer, Sightings.Builder> outgoing = new TreeMap<>();
  private int batched;
  private TraceStage stage = TraceStage.TRUNKS;
  private boolean keptByForks;
  private boolean keptByYouth;

  MarkGraph(Lineage lineage, int worker, int workers) {
    this.lineage = lineage;
    this.worker = worker;
    this.workers = workers;
    bequests = new Bequests(lineage);
  }

  void add(LayerSummary scan) {
    TraceStage layers = stageOf(scan.getLayer());
    int link = 0;
    for (int i = 0; i < scan.getEntitiesCount(); i++) {
      int vertex =
          vertices.add(scan.getLayer(), scan.getEntities(i), scan.getTraits(i), scan.getBirths(i));
      if (vertices.has(vertex, Traits.CREATED)) {
        created[part(scan.getEntities(i))]++;
      } else if (scan.getDegrees(i) > 0) {
        away(layers).set(vertex);
      }
      for (int end = link + scan.getDegrees(i); link < end; link++) {
        vertices.addTarget(scan.getTargets(link));
      }
    }
    addRoots(scan.getLayer(), layers, scan.getRootsList());
    addRoots(scan.getLayer(), TraceStage.YOUTH, scan.getYoungList());
    bequests.add(scan);
    scan.getGapsList()
        .forEach(gap -> gaps.put(Fingerprints.inLayer(scan.getLayer(), gap.getEntity()), gap));
  }

  private TraceStage stageOf(int layer) {
    return lineage.parent(layer) == 0 ? TraceStage.TRUNKS : TraceStage.FORKS;
  }

  private BitSet away(TraceStage from) {
    return away.computeIfAbsent(from, unused -> new BitSet());
  }

  private void addRoots(int layer, TraceStage from, List<Long> entities) {
    if (!entities.isEmpty()) {
      roots.put(from, vertices.add(layer, 0, 0, 0));
      entities.forEach(vertices::addTarget);
    }
  }

  /** The most memory that tracing what has been added will take. */
  long bytes() {
    return vertices.bytes()
        + bequests.bytes()
        + (long) GAP_BYTES * gaps.size()
        + (long) INDEX_BYTES_PER_VERTEX * vertices.count();
  }

  /**
   * Call it for each part, on any threads, after the last {@link #add}. Returns the vertices that
   * would be homes but for another with their fingerprint, in their layer or in what it inherits.
   */
  IntList index(int part) {
    Long2IntOpenHashMap index = new Long2IntOpenHashMap(created[part]);
    index.defaultReturnValue(NONE);
    IntList doubles = new IntArrayList();
    for (int vertex = 0; vertex < vertices.count(); vertex++) {
      long entity = vertices.fingerprint(vertex);
      if (part(entity) == part
          && vertices.has(vertex, Traits.CREATED)
          && index.putIfAbsent(Fingerprints.inLayer(vertices.layer(vertex), entity), vertex)
              != NONE) {
        doubles.add(vertex);
      }
    }
    IntList rewritten =
        IntArrayList.toList(
            index.values().intStream().filter(vertex -> isInherited(vertex, index)));
    rewritten.forEach(
        vertex ->
            index.remove(
                Fingerprints.inLayer(vertices.layer(vertex), vertices.fingerprint(vertex))));
    doubles.addAll(rewritten);
    homes[part] = index;
    return doubles;
  }

  /** An id that two branches each created after they parted names two entities. */
  private boolean isInherited(int vertex, Long2IntOpenHashMap headers) {
    for (int fork = vertices.layer(vertex);
        lineage.parent(fork) != 0;
        fork = lineage.parent(fork)) {
      long inParent = Fingerprints.inLayer(lineage.parent(fork), vertices.fingerprint(vertex));
      int below = headers.get(inParent);
      long at = lineage.forkedAt(fork);
      if (below != NONE
          && vertices.born(below) <= at
          && gaps.get(inParent).stream()
              .noneMatch(gap -> gap.getFrom() <= at && at < gap.getUntil())) {
        return true;
      }
    }
    return false;
  }

  private static int part(long entity) {
    return (int) entity & (INDEX_PARTS - 1);
  }

  /** Begins the first stage. Call once, before anything below. */
  Done join(List<IntList> doubles) {
    doubles.forEach(
        some -> some.forEach(vertex -> away(stageOf(vertices.layer(vertex))).set(vertex)));
    bequests.forEachInherited(
        (link, layer) -> {
          if (link.hasSource()) {
            away(TraceStage.FORKS).set(vertices.add(layer, link.getSource(), 0, 0));
            vertices.addTarget(link.getTarget());
          } else {
            addRoots(layer, TraceStage.FORKS, List.of(link.getTarget()));
          }
        });
    bequests = new Bequests(lineage);
    begin(TraceStage.TRUNKS);
    long root = Fingerprints.of(Keys.ROOT);
    if (isMine(root)) {
      lineage.forks(0, 0, Long.MAX_VALUE).forEach(trunk -> mark(home(trunk.getId(), root)));
    }
    return Done.DONE;
  }

  private void begin(TraceStage next) {
    stage = next;
    away(next).stream().forEach(this::attach);
    roots.get(next).forEach(vertex -> stack.push((int) vertex));
  }

  private void attach(int vertex) {
    int home = home(vertices.layer(vertex), vertices.fingerprint(vertex));
    if (home != NONE && marked.get(home)) {
      stack.push(vertex);
    } else if (home != NONE) {
      vertices.attach(vertex, home);
    }
  }

  private int home(int layer, long entity) {
    for (int below = layer; below != 0; below = lineage.parent(below)) {
      int home = homes[part(entity)].get(Fingerprints.inLayer(below, entity));
      if (home != NONE) {
        return home;
      }
    }
    return NONE;
  }

  int vertexCount() {
    return vertices.count();
  }

  /**
   * Replaces the targets of these vertices that lie in this share by their homes; call it for all,
   * on any threads, before tracing. Unlike the trace, this runs in parallel.
   */
  Done resolve(int from, int until) {
    for (int vertex = from; vertex < until; vertex++) {
      int layer = vertices.layer(vertex);
      for (int link = vertices.firstLink(vertex); link < vertices.firstLink(vertex + 1); link++) {
        long target = vertices.target(link);
        if (isMine(target)) {
          // The high half stays, and goes on saying whose share it is.
          vertices.setTarget(link, Vertices.pair((int) (target >> 32), home(layer, target)));
        }
      }
    }
    return Done.DONE;
  }

  private boolean isMine(long entity) {
    return Fingerprints.worker(entity, workers) == worker;
  }

  void reach(Sightings sightings) {
    if (sightings.getStage().compareTo(stage) > 0) {
      begin(sightings.getStage());
    }
    for (int i = 0; i < sightings.getEntitiesCount(); i++) {
      mark(home(sightings.getLayers(i), sightings.getEntities(i)));
    }
  }

  private void follow(int vertex, long target) {
    if (isMine(target)) {
      mark((int) target);
    } else {
      outgoing
          .computeIfAbsent(
              Fingerprints.worker(target, workers),
              unused -> Sightings.newBuilder().setStage(stage))
          .addLayers(vertices.layer(vertex))
          .addEntities(target);
    }
  }

  private void mark(int home) {
    if (home != NONE && !marked.get(home)) {
      marked.set(home);
      stack.push(home);
      keptByForks |= stage == TraceStage.FORKS && lineage.hasForks(vertices.layer(home));
      keptByYouth |= stage == TraceStage.YOUTH;
    }
  }

  boolean isKeptByForks() {
    return keptByForks;
  }

  boolean isKeptByYouth() {
    return keptByYouth;
  }

  boolean isTraced() {
    return stack.isEmpty() && batched == 0;
  }

  /** Takes about that many steps, and returns what it reached of each other worker's share. */
  SortedMap<Integer, Sightings.Builder> trace(int steps) {
    for (int step = 0; step < steps && !isTraced(); ) {
      step += batched == 0 ? takeBatch() : followOneEach();
    }
    SortedMap<Integer, Sightings.Builder> reached = outgoing;
    outgoing = new TreeMap<>();
    return reached;
  }

  private int takeBatch() {
    int taken = Math.min(BATCH, stack.size());
    for (int i = 0; i < taken; i++) {
      batch[i] = stack.popInt();
      nextLink[i] = vertices.firstLink(batch[i]);
      endLink[i] = vertices.firstLink(batch[i] + 1);
    }
    for (int i = 0; i < taken; i++) {
      if (vertices.sibling(batch[i]) != NONE) {
        stack.push(vertices.sibling(batch[i]));
      }
    }
    batched = taken;
    return taken;
  }

  /** Loads first and acts afterwards, so that the loads do not wait for one another. */
  private int followOneEach() {
    int open = 0;
    for (int i = 0; i < batched; i++) {
      if (nextLink[i] < endLink[i]) {
        targets[open] = vertices.target(nextLink[i]);
        batch[open] = batch[i];
        endLink[open] = endLink[i];
        nextLink[open++] = nextLink[i] + 1;
      }
    }
    batched = open;
    for (int i = 0; i < open; i++) {
      follow(batch[i], targets[i]);
    }
    return open;
  }

  SuspectsPage suspects(int from) {
    SuspectsPage.Builder page = SuspectsPage.newBuilder();
    Sightings.Builder unmarked = page.getUnmarkedBuilder();
    Sightings.Builder flagged = page.getFlaggedBuilder();
    for (int vertex = from; vertex < vertices.count(); vertex++) {
      if (unmarked.getEntitiesCount() + flagged.getEntitiesCount() >= SUSPECTS_PAGE) {
        return page.setResume(vertex).build();
      }
      int layer = vertices.layer(vertex);
      long entity = vertices.fingerprint(vertex);
      if (vertices.has(vertex, Traits.FLAGGED) && lineage.isSwept(layer)) {
        flagged.addLayers(layer).addEntities(entity);
      }
      if (vertices.has(vertex, Traits.WRITTEN)
          && !marked.get(vertex)
          && lineage.isSwept(layer)
          && isUnmarked(layer, entity)) {
        unmarked.addLayers(layer).addEntities(entity);
      }
    }
    return page.build();
  }

  Sightings unmarkedOf(Sightings asked) {
    Sightings.Builder unmarked = Sightings.newBuilder();
    for (int i = 0; i < asked.getEntitiesCount(); i++) {
      if (isUnmarked(asked.getLayers(i), asked.getEntities(i))) {
        unmarked.addLayers(asked.getLayers(i)).addEntities(asked.getEntities(i));
      }
    }
    return unmarked.build();
  }

  private boolean isUnmarked(int layer, long entity) {
    int home = home(layer, entity);
    return home != NONE && !marked.get(home);
  }
}

package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.mark.Vertices.NONE;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;

/**
 * The marks on one worker's {@link MarkGraph}, and the links that are yet to be followed. Marks are
 * only ever added, so a sighting may come late or twice. For one thread at a time.
 */
final class Trace {
  /** Nearly every step misses the cache, so many vertices are traced abreast. */
  private static final int BATCH = Homes.ABREAST;

  private static final int PAGE_FINGERPRINTS = 200_000;
  private static final int PAGE_VERTICES = 1_000_000;
  private static final int TARGETS_PER_SUSPECT = 1000;
  private static final int FILTER_BITS_PER_HOME = 16;

  private final MarkGraph graph;
  private final Vertices vertices;
  private final Homes homes;
  private final int worker;
  private final int workers;

  /** The vertices whose links have been or will be followed. For a home, that is its mark. */
  private final BitSet reached = new BitSet();

  private final IntArrayList stack = new IntArrayList();

  // Side by side, the vertices whose links are being followed.
  private final int[] layers = new int[BATCH];
  private final int[] nextLink = new int[BATCH];
  private final int[] endLink = new int[BATCH];
  private final long[] targets = new long[BATCH];

  /** For each vertex, the next that hangs on the same home. */
  private int[] siblings = {};

  /**
   * A bit for the fingerprint of each home that was unmarked when the stage began. Forks mostly
   * name entities that the trunks have reached, and this spares looking those up.
   */
  private final BitSet maybeUnmarked = new BitSet();

  private int filterMask;
  private Int2ObjectMap<Sightings.Builder> outgoing = new Int2ObjectOpenHashMap<>();
  private int batched;
  private TraceStage stage = TraceStage.SHORTCUTS;
  private boolean keptByForks;
  private boolean keptByYouth;

  Trace(MarkGraph graph, int worker, int workers) {
    this.graph = graph;
    this.worker = worker;
    this.workers = workers;
    vertices = graph.vertices;
    homes = graph.homes;
    maybeUnmarked.set(0);
  }

  TraceStage stage() {
    return stage;
  }

  boolean isKeptByForks() {
    return keptByForks;
  }

  boolean isKeptByYouth() {
    return keptByYouth;
  }

  /** At least so many steps are left; 0 only if none is. */
  long pending() {
    return stack.size()
        + IntStream.range(0, batched).mapToLong(i -> 1L + endLink[i] - nextLink[i]).sum();
  }

  private boolean isDone() {
    return stack.isEmpty() && batched == 0;
  }

  /** Goes on to the sightings' stage, and marks them. */
  Done reach(Sightings sightings) {
    while (stage.getNumber() < sightings.getStageValue()) {
      begin(TraceStage.forNumber(stage.getNumber() + 1));
    }
    homes.forEach(sightings, i -> mark(sightings.getLayers(i), sightings.getEntities(i)));
    return Done.DONE;
  }

  private void begin(TraceStage next) {
    stage = next;
    if (next == TraceStage.TRUNKS) {
      siblings = new int[vertices.count()];
      Arrays.fill(siblings, NONE);
      for (Branch trunk : graph.lineage.forks(0, 0, Long.MAX_VALUE)) {
        mark(trunk.getId(), Fingerprints.of(Keys.ROOT));
      }
    } else {
      filterUnmarked();
    }
    graph.away(next).stream().forEach(this::attach);
    graph.roots(next).forEach(this::push);
  }

  private void filterUnmarked() {
    long bits = (unmarkedHomes().count() + 1) * FILTER_BITS_PER_HOME;
    filterMask = Integer.highestOneBit(Ints.saturatedCast(bits)) - 1;
    maybeUnmarked.clear();
    unmarkedHomes()
        .forEach(home -> maybeUnmarked.set((int) vertices.fingerprint(home) & filterMask));
  }

  private IntStream unmarkedHomes() {
    return IntStream.iterate(homes.next(0), home -> home != NONE, home -> homes.next(home + 1))
        .filter(home -> !reached.get(home));
  }

  private void attach(int vertex) {
    int home = homes.of(vertices.layer(vertex), vertices.fingerprint(vertex));
    if (home != NONE && reached.get(home)) {
      push(vertex);
    } else if (home != NONE) {
      siblings[vertex] = siblings[home];
      siblings[home] = vertex;
    }
  }

  private void push(int vertex) {
    reached.set(vertex);
    stack.push(vertex);
  }

  private void mark(int layer, long entity) {
    int home = unmarkedHome(layer, entity);
    if (home != NONE) {
      push(home);
      keptByForks |= stage == TraceStage.FORKS && graph.lineage.hasForks(vertices.layer(home));
      keptByYouth |= stage == TraceStage.YOUTH;
    }
  }

  private int unmarkedHome(int layer, long entity) {
    int home = maybeUnmarked.get((int) entity & filterMask) ? homes.of(layer, entity) : NONE;
    return home == NONE || reached.get(home) ? NONE : home;
  }

  /** Takes about that many steps, and returns what it reached of each other worker's share. */
  Map<Integer, Sightings.Builder> follow(int steps) {
    for (int step = 0; step < steps && !isDone(); ) {
      step += batched == 0 ? takeBatch() : followOneEach();
    }
    Map<Integer, Sightings.Builder> sighted = outgoing;
    outgoing = new Int2ObjectOpenHashMap<>();
    return sighted;
  }

  private int takeBatch() {
    for (; batched < BATCH && !stack.isEmpty(); batched++) {
      int vertex = stack.popInt();
      layers[batched] = vertices.layer(vertex);
      nextLink[batched] = vertices.firstLink(vertex);
      endLink[batched] = vertices.firstLink(vertex + 1);
      if (siblings[vertex] != NONE) {
        push(siblings[vertex]);
      }
    }
    return batched;
  }

  /** Loads first and acts afterwards, so that the loads do not wait for one another. */
  private int followOneEach() {
    int open = 0;
    for (int i = 0; i < batched; i++) {
      if (nextLink[i] < endLink[i]) {
        targets[open] = vertices.target(nextLink[i]);
        layers[open] = layers[i];
        endLink[open] = endLink[i];
        nextLink[open++] = nextLink[i] + 1;
      }
    }
    batched = open;
    if (workers == 1) {
      for (int i = 0; i < open; i++) {
        homes.fetchSlot(i, layers[i], targets[i]);
      }
      homes.fetchVertices(open);
    }
    for (int i = 0; i < open; i++) {
      int owner = Fingerprints.worker(targets[i], workers);
      if (owner == worker) {
        mark(layers[i], targets[i]);
      } else {
        outgoingTo(owner).addLayers(layers[i]).addEntities(targets[i]);
      }
    }
    return open;
  }

  private Sightings.Builder outgoingTo(int owner) {
    Sightings.Builder sightings = outgoing.get(owner);
    if (sightings == null) {
      sightings = Sightings.newBuilder().setStage(stage);
      outgoing.put(owner, sightings);
    }
    return sightings;
  }

  /** What has been reached in another worker's share, for the node that takes that share over. */
  SightingsPage sightingsIn(int owner, int from) {
    SightingsPage.Builder page = SightingsPage.newBuilder();
    Sightings.Builder sighted = page.getSightingsBuilder().setStage(stage);
    for (int vertex = reached.nextSetBit(from);
        vertex != NONE;
        vertex = reached.nextSetBit(vertex + 1)) {
      if (sighted.getEntitiesCount() >= PAGE_FINGERPRINTS || vertex - from >= PAGE_VERTICES) {
        return page.setResume(vertex).build();
      }
      for (int link = vertices.firstLink(vertex), end = vertices.firstLink(vertex + 1);
          link < end;
          link++) {
        if (Fingerprints.worker(vertices.target(link), workers) == owner) {
          sighted.addLayers(vertices.layer(vertex)).addEntities(vertices.target(link));
        }
      }
    }
    return page.build();
  }

  SuspectsPage suspects(int from) {
    SuspectsPage.Builder page = SuspectsPage.newBuilder();
    Sightings.Builder flagged = page.getFlaggedBuilder();
    for (int vertex = from; vertex < vertices.count(); vertex++) {
      if (page.getDegreesCount() + page.getTargetsCount() + flagged.getEntitiesCount()
          >= PAGE_FINGERPRINTS) {
        return page.setResume(vertex).build();
      }
      int layer = vertices.layer(vertex);
      int first = vertices.firstLink(vertex);
      if (graph.flagged.get(vertex)) {
        flagged.addLayers(layer).addEntities(vertices.fingerprint(vertex));
      }
      if (graph.writtenLists.get(vertex)) {
        for (int link = first, end = vertices.firstLink(vertex + 1); link < end; link++) {
          addIfUnmarked(page, layer, vertices.target(link), 0, 0);
        }
      } else if (graph.written.get(vertex) && !reached.get(vertex)) {
        int degree = Math.min(vertices.firstLink(vertex + 1) - first, TARGETS_PER_SUSPECT);
        addIfUnmarked(page, layer, vertices.fingerprint(vertex), first, degree);
      }
    }
    return page.build();
  }

  private void addIfUnmarked(
      SuspectsPage.Builder page, int layer, long entity, int firstLink, int degree) {
    if (unmarkedHome(layer, entity) != NONE) {
      page.addDegrees(degree).getUnmarkedBuilder().addLayers(layer).addEntities(entity);
      for (int link = firstLink; link < firstLink + degree; link++) {
        page.addTargets(vertices.target(link));
      }
    }
  }

  Sightings unmarkedOf(Sightings asked) {
    Sightings.Builder unmarked = Sightings.newBuilder();
    for (int i = 0; i < asked.getEntitiesCount(); i++) {
      if (unmarkedHome(asked.getLayers(i), asked.getEntities(i)) != NONE) {
        unmarked.addLayers(asked.getLayers(i)).addEntities(asked.getEntities(i));
      }
    }
    return unmarked.build();
  }
}

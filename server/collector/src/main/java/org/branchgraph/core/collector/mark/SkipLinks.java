package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.mark.Vertices.NONE;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.PrimitiveIterator;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Adds links that skip down long paths, so that a river costs a few dozen messages in a row, and
 * not one for each hop. Each stands for a path that exists, so they change no mark.
 *
 * <p>An entity's oldest incoming link is mostly the one that attached it, so those links form a
 * forest that grows from the roots. Each entity has a random rank, and looks up that forest for the
 * nearest of a higher rank. It asks its ancestor how far that one has come, and so takes about log
 * n rounds, and two questions on average. The result is a skip list: from any entity, whatever
 * hangs below it is some log n shortcuts away. For one thread at a time.
 */
final class SkipLinks {
  /** The top eighth get a shortcut. The others are a few links below one of those. */
  private static final long RANK_MIN = Long.MAX_VALUE / 4 * 3;

  /** An ancestor, and an eighth of a shortcut. */
  private static final int VERTEX_BYTES = 12;

  private static final long NO_ANCESTOR = 0;

  /** One message to another worker, and the vertices that its entries are for. */
  record Batch(Sightings.Builder sightings, IntList vertices) {}

  private final MarkGraph graph;
  private final Vertices vertices;
  private final int workers;

  /** For each vertex, the fingerprint of an entity from which its layer's links lead to it. */
  private final LongBlocks ancestors = new LongBlocks();

  private final BitSet climbing = new BitSet();

  /** The vertices of a high rank whose ancestor is more than a link away. */
  private final BitSet worthALink = new BitSet();

  SkipLinks(MarkGraph graph, int workers) {
    this.graph = graph;
    this.workers = workers;
    vertices = graph.vertices;
  }

  static long bytesFor(LayerSummary scan) {
    return (long) VERTEX_BYTES * scan.getEntitiesCount();
  }

  void add(int firstVertex, LayerSummary scan) {
    while (ancestors.size() < firstVertex) {
      ancestors.add(NO_ANCESTOR);
    }
    for (int i = 0; i < scan.getEntitiesCount(); i++) {
      ancestors.add(scan.getOldestSources(i));
      if (outranks(scan.getEntities(i), scan.getOldestSources(i))) {
        climbing.set(firstVertex + i);
      }
    }
  }

  private static boolean outranks(long entity, long ancestor) {
    return ancestor != NO_ANCESTOR && rank(entity) > rank(ancestor);
  }

  private static long rank(long entity) {
    return HashCommon.murmurHash3(entity);
  }

  /** The vertices that have not found their ancestor yet. */
  PrimitiveIterator.OfInt climbing() {
    return ((BitSet) climbing.clone()).stream().iterator();
  }

  PrimitiveIterator.OfInt worthALink() {
    return worthALink.stream().iterator();
  }

  /** Takes so many vertices, and names their ancestors to the workers that have those. */
  SortedMap<Integer, Batch> toAncestors(PrimitiveIterator.OfInt from, int count, boolean asLinks) {
    SortedMap<Integer, Batch> batches = new TreeMap<>();
    for (int i = 0; i < count && from.hasNext(); i++) {
      int vertex = from.nextInt();
      Batch batch =
          batches.computeIfAbsent(
              Fingerprints.worker(ancestors.get(vertex), workers),
              unused -> new Batch(Sightings.newBuilder(), new IntArrayList()));
      batch.vertices.add(vertex);
      batch.sightings.addLayers(vertices.layer(vertex)).addEntities(ancestors.get(vertex));
      if (asLinks) {
        batch.sightings.addTargets(vertices.fingerprint(vertex));
      }
    }
    return batches;
  }

  Sightings ancestorsOf(Sightings asked) {
    Sightings.Builder answer = Sightings.newBuilder();
    graph.homes.forEach(
        asked,
        i -> {
          int vertex = graph.homes.header(asked.getLayers(i), asked.getEntities(i));
          answer.addEntities(vertex == NONE ? NO_ANCESTOR : ancestors.get(vertex));
        });
    return answer.build();
  }

  /** A climb also ends at the top of a tree, and at a cycle's highest, which finds itself. */
  void climb(Batch asked, Sightings answer) {
    for (int i = 0; i < answer.getEntitiesCount(); i++) {
      int vertex = asked.vertices.getInt(i);
      long entity = vertices.fingerprint(vertex);
      long higher = answer.getEntities(i);
      boolean moved = higher != NO_ANCESTOR && higher != ancestors.get(vertex);
      if (moved) {
        ancestors.set(vertex, higher);
      }
      if (moved && rank(entity) >= RANK_MIN) {
        worthALink.set(vertex);
      }
      if (!moved || !outranks(entity, higher)) {
        climbing.clear(vertex);
      }
    }
  }

  void addLinks(Sightings links) {
    for (int i = 0; i < links.getEntitiesCount(); i++) {
      int layer = links.getLayers(i);
      graph.addLink(graph.stageOf(layer), layer, links.getEntities(i), links.getTargets(i));
    }
  }
}

package org.branchgraph.core.collector.mark;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.runtime.Done;

/**
 * One worker's share of the union of all branches' links. An entity is known by its {@linkplain
 * Homes home}. Other layers' vertices for it hang on that one, so a link that any branch has counts
 * for all that share its ends. For one thread at a time.
 */
final class MarkGraph {
  /** Its own, and its room on the trace's stack and in its home's chain. */
  private static final int VERTEX_BYTES = 24;

  final Lineage lineage;
  final Vertices vertices = new Vertices();
  final Homes homes;

  /** Vertices on which an earlier sweep left a flag. */
  final BitSet flagged = new BitSet();

  /** Vertices that are suspects unless they are reached. */
  final BitSet written = new BitSet();

  /** Vertices that stand for no entity, and whose targets are such suspects. */
  final BitSet writtenLists = new BitSet();

  /** Vertices that have links and are no home. They are hung on their homes in their stage. */
  private final Map<TraceStage, BitSet> away = new EnumMap<>(TraceStage.class);

  /** Vertices that stand for no entity, and whose targets are roots. */
  private final ListMultimap<TraceStage, Integer> roots = ArrayListMultimap.create();

  private ForkOnlyLinks forkOnlyLinks;

  MarkGraph(Lineage lineage) {
    this.lineage = lineage;
    homes = new Homes(lineage, vertices);
    forkOnlyLinks = new ForkOnlyLinks(lineage);
  }

  /** The most memory that tracing this will take, if one worker does it alone. */
  static long bytesFor(LayerSummary scan) {
    long fingerprints =
        (long) scan.getTargetsCount()
            + scan.getRootsCount()
            + scan.getYoungCount()
            + scan.getWrittenCount();
    return (long) VERTEX_BYTES * scan.getEntitiesCount()
        + Long.BYTES * fingerprints
        + Homes.bytesFor(scan)
        + ForkOnlyLinks.bytesFor(scan);
  }

  /** Returns the vertex of the first entity; those of the others follow it. */
  int add(LayerSummary scan) {
    int layer = scan.getLayer();
    int first = vertices.count();
    BitSet awayInStage = away(stageOf(layer));
    int reported = lineage.isSwept(layer) ? Traits.FLAGGED | Traits.WRITTEN : 0;
    int link = 0;
    for (int i = 0; i < scan.getEntitiesCount(); i++) {
      int vertex = vertices.add(layer, scan.getEntities(i));
      int traits = scan.getTraits(i);
      if ((traits & Traits.CREATED) != 0) {
        homes.addHeader(vertex, scan.getBirths(i));
      } else if (scan.getDegrees(i) > 0) {
        awayInStage.set(vertex);
      }
      if ((traits & reported & Traits.FLAGGED) != 0) {
        flagged.set(vertex);
      }
      if ((traits & reported & Traits.WRITTEN) != 0) {
        written.set(vertex);
      }
      for (int end = link + scan.getDegrees(i); link < end; link++) {
        vertices.addTarget(scan.getTargets(link));
      }
    }
    addRoots(layer, stageOf(layer), scan.getRootsList());
    addRoots(layer, TraceStage.YOUTH, scan.getYoungList());
    if (reported != 0 && scan.getWrittenCount() > 0) {
      writtenLists.set(addList(layer, scan.getWrittenList()));
    }
    forkOnlyLinks.add(scan);
    scan.getGapsList().forEach(gap -> homes.addGap(layer, gap));
    return first;
  }

  /** Call once, with what {@link Homes#index} returned. */
  Done join(List<IntList> doubles) {
    for (IntList some : doubles) {
      some.intStream()
          .forEach(
              vertex -> {
                homes.demote(vertex);
                away(stageOf(vertices.layer(vertex))).set(vertex);
              });
    }
    forkOnlyLinks.forEachInherited(
        (link, layer) -> {
          if (link.hasSource()) {
            addLink(TraceStage.FORKS, layer, link.getSource(), link.getTarget());
          } else {
            addRoots(layer, TraceStage.FORKS, List.of(link.getTarget()));
          }
        });
    forkOnlyLinks = new ForkOnlyLinks(lineage);
    return Done.DONE;
  }

  void addLink(TraceStage from, int layer, long source, long target) {
    away(from).set(vertices.add(layer, source));
    vertices.addTarget(target);
  }

  TraceStage stageOf(int layer) {
    return lineage.parent(layer) == 0 ? TraceStage.TRUNKS : TraceStage.FORKS;
  }

  BitSet away(TraceStage from) {
    return away.computeIfAbsent(from, unused -> new BitSet());
  }

  List<Integer> roots(TraceStage from) {
    return roots.get(from);
  }

  private void addRoots(int layer, TraceStage from, List<Long> entities) {
    if (!entities.isEmpty()) {
      roots.put(from, addList(layer, entities));
    }
  }

  private int addList(int layer, List<Long> entities) {
    int vertex = vertices.add(layer, 0);
    entities.forEach(vertices::addTarget);
    return vertex;
  }
}

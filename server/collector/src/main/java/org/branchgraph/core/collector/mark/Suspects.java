package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.mark.Vertices.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Where a branch's sweep starts, as fingerprints for {@link Naming}. */
public final class Suspects {
  private final int layer;
  private final LongList flagged = new LongArrayList();
  private final LongList unmarked = new LongArrayList();

  // Side by side, the links of the unmarked: the source's index, and the target.
  private final IntArrayList sources = new IntArrayList();
  private final LongArrayList targets = new LongArrayList();

  Suspects(int layer) {
    this.layer = layer;
  }

  public int layer() {
    return layer;
  }

  /** Entities that the branch has written to and that nothing reaches. Linked ones are adjacent. */
  public LongList unmarked() {
    return unmarked;
  }

  /** Entities on which an earlier sweep of the branch left a flag. */
  public LongList flagged() {
    return flagged;
  }

  /** Sorts the pages' suspects by branch and by component. It is too slow for a lane. */
  static List<Suspects> of(List<SuspectsPage> pages) {
    SortedMap<Integer, Suspects> byLayer = new TreeMap<>();
    for (SuspectsPage page : pages) {
      Sightings flagged = page.getFlagged();
      for (int i = 0; i < flagged.getEntitiesCount(); i++) {
        byLayer
            .computeIfAbsent(flagged.getLayers(i), Suspects::new)
            .flagged
            .add(flagged.getEntities(i));
      }
      int link = 0;
      for (int i = 0; i < page.getDegreesCount(); i++) {
        Suspects suspects = byLayer.computeIfAbsent(page.getUnmarked().getLayers(i), Suspects::new);
        for (int end = link + page.getDegrees(i); link < end; link++) {
          suspects.sources.add(suspects.unmarked.size());
          suspects.targets.add(page.getTargets(link));
        }
        suspects.unmarked.add(page.getUnmarked().getEntities(i));
      }
    }
    byLayer.values().forEach(Suspects::groupByComponent);
    return List.copyOf(byLayer.values());
  }

  /** By union-find, so that a survey gets a component's members together and reads them at once. */
  private void groupByComponent() {
    long[] entities = unmarked.toLongArray();
    Long2IntMap indexes = new Long2IntOpenHashMap(entities.length);
    int[] leaders = IntStream.range(0, entities.length).toArray();
    Arrays.stream(leaders).forEach(index -> indexes.put(entities[index], index));
    for (int link = 0; link < targets.size(); link++) {
      int target = indexes.getOrDefault(targets.getLong(link), NONE);
      if (target != NONE) {
        int leader = leaderOf(sources.getInt(link), leaders);
        leaders[leaderOf(target, leaders)] = leader;
      }
    }
    unmarked.clear();
    IntStream.range(0, entities.length)
        .mapToLong(index -> (long) leaderOf(index, leaders) << 32 | index)
        .sorted()
        .forEach(entry -> unmarked.add(entities[(int) entry]));
    sources.clear();
    sources.trim();
    targets.clear();
    targets.trim();
  }

  private static int leaderOf(int member, int[] leaders) {
    int index = member;
    while (leaders[index] != index) {
      leaders[index] = leaders[leaders[index]];
      index = leaders[index];
    }
    return index;
  }
}

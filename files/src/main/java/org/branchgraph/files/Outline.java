package org.branchgraph.files;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The shape of the imported graph, in memory: its ids as numbers, and its links as pairs. */
final class Outline {
  static final String ROOT = "root";

  /** By an id's hash, or by the next free value above it. */
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();

  private final IntArrayList checks = new IntArrayList();
  private final List<String> ids = new ArrayList<>();
  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList targets = new IntArrayList();
  private final BitSet dropped = new BitSet();

  Outline() {
    numbers.defaultReturnValue(-1);
    number(Id.of(ROOT));
  }

  /** The id's number. They count up from root's 0, in the order of first mention. */
  int number(Id id) {
    for (long slot = id.hash(); ; slot++) {
      int known = numbers.putIfAbsent(slot, ids.size());
      if (known < 0) {
        ids.add(id.text());
        checks.add(id.check());
        return ids.size() - 1;
      } else if (checks.getInt(known) == id.check()) {
        return known;
      }
    }
  }

  /** The id's number, or -1 if the files do not name it. */
  int find(String text) {
    Id id = Id.of(text);
    for (long slot = id.hash(); ; slot++) {
      int known = numbers.get(slot);
      if (known < 0 || checks.getInt(known) == id.check()) {
        return known;
      }
    }
  }

  BySource bySource() {
    return new BySource();
  }

  String id(int number) {
    return ids.get(number);
  }

  int size() {
    return ids.size();
  }

  void addLink(int source, int target) {
    sources.add(source);
    targets.add(target);
  }

  /** Leaves out an entity, and with it its links. */
  void drop(int number) {
    dropped.set(number);
  }

  boolean isLinkKept(int link) {
    return !dropped.get(sources.getInt(link)) && !dropped.get(targets.getInt(link));
  }

  /**
   * The fewest entities from which, together with root, all are reached: one from each strongly
   * connected component that no link enters.
   *
   * <p>A first round starts a walk at every entity that no earlier walk has reached. A later start
   * may reach an earlier one, but never the other way round, so a second round over the starts in
   * reverse keeps exactly those that nothing else reaches.
   */
  List<String> heads() {
    var walks = bySource();
    var reached = (BitSet) dropped.clone();
    walks.mark(0, reached);
    var covered = (BitSet) reached.clone();
    IntList starts = new IntArrayList();
    for (int start = 0; (start = reached.nextClearBit(start)) < size(); ) {
      starts.add(start);
      walks.mark(start, reached);
    }
    List<String> heads = new ArrayList<>();
    for (int i = starts.size() - 1; i >= 0; i--) {
      if (!covered.get(starts.getInt(i))) {
        heads.add(id(starts.getInt(i)));
        walks.mark(starts.getInt(i), covered);
      }
    }
    return heads.reversed();
  }

  /** The links as a list for each source. */
  final class BySource {
    /** One more than the number of a source's first link, so that 0 can mean none. */
    private final int[] first = new int[size()];

    private final int[] next = new int[sources.size()];
    private final IntArrayList stack = new IntArrayList();

    private BySource() {
      for (int link = 0; link < next.length; link++) {
        next[link] = first[sources.getInt(link)];
        first[sources.getInt(link)] = link + 1;
      }
    }

    /** The numbers of an entity's outgoing links. */
    IntStream links(int source) {
      return IntStream.iterate(first[source], link -> link != 0, link -> next[link - 1])
          .map(link -> link - 1);
    }

    private void mark(int start, BitSet marks) {
      marks.set(start);
      stack.push(start);
      while (!stack.isEmpty()) {
        for (int link = first[stack.popInt()]; link != 0; link = next[link - 1]) {
          int target = targets.getInt(link - 1);
          if (!marks.get(target)) {
            marks.set(target);
            stack.push(target);
          }
        }
      }
    }
  }
}

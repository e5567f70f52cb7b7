package org.branchgraph.sim.log;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.log.Member;
import org.jspecify.annotations.Nullable;

/** What one member keeps on its log disk. All of it survives a crash. */
final class Entries {
  /** Every entry names the voters in force from it on. One with no data is the log's own. */
  record Entry(long term, List<Member> voters, byte @Nullable [] data) {}

  final Member owner;
  long term;

  /** Never empty. The first is the newest entry whose effect is durable in the store. */
  private final List<Entry> entries = new ArrayList<>();

  private long base;

  Entries(Member owner) {
    this.owner = owner;
    reset(0, new Entry(0, List.of(), null));
  }

  void reset(long index, Entry entry) {
    base = index;
    entries.clear();
    entries.add(entry);
  }

  long base() {
    return base;
  }

  long last() {
    return base + entries.size() - 1;
  }

  Entry at(long index) {
    return entries.get((int) (index - base));
  }

  List<Member> voters() {
    return entries.getLast().voters();
  }

  List<Entry> after(long index) {
    return List.copyOf(entries.subList((int) (index - base) + 1, entries.size()));
  }

  void append(Entry entry) {
    entries.add(entry);
  }

  /** Takes a leader's entries, dropping any tail that disagrees. False if they do not join on. */
  boolean accept(long previous, long previousTerm, List<Entry> sent) {
    if (base == 0 || previous > last() || (previous >= base && at(previous).term != previousTerm)) {
      return false;
    }
    long index = previous;
    for (Entry entry : sent) {
      index++;
      if (index > base && index <= last() && at(index).term != entry.term) {
        entries.subList((int) (index - base), entries.size()).clear();
      }
      if (index > last()) {
        append(entry);
      }
    }
    return true;
  }

  void dropBefore(long index) {
    entries.subList(0, (int) (index - base)).clear();
    base = index;
  }

  boolean isAheadOf(Entries other) {
    int byTerm = Long.compare(entries.getLast().term, other.entries.getLast().term);
    return byTerm != 0 ? byTerm > 0 : last() > other.last();
  }
}

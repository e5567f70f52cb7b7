package org.branchgraph.sim.log;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.consensus.Log;
import org.branchgraph.raft.consensus.LogEntry;
import org.branchgraph.raft.consensus.VoterFields;

/** What all members of one group have ever done. It fails the run if that breaks Raft's safety. */
final class GroupHistory {

  private record EntryId(long index, long term) {}

  /** An entry's contents, and the term or the index of the one before it. */
  private record Link(long previous, int hash) {}

  private final int group;
  private final Map<Long, Member> leaders = new HashMap<>();
  private final Map<EntryId, Link> logged = new HashMap<>();
  private final Map<Long, Long> committedTerms = new HashMap<>();

  /** By the term in which that was known. Both rise together. */
  private final NavigableMap<Long, EntryId> lastCommitted = new TreeMap<>();

  private final Map<Long, Link> applied = new HashMap<>();

  GroupHistory(int group) {
    this.group = group;
  }

  /** A term has one leader, whose log holds all that was committed up to that term. */
  void leads(Member member, Log log) {
    agree(leaders, log.term(), member, "one leader for a term");
    Map.Entry<Long, EntryId> known = lastCommitted.floorEntry(log.term());
    if (known != null && !holds(log, known.getValue())) {
      throw new AssertionError(
          "group %s breaks leader completeness: %s lacks %s in term %s"
              .formatted(group, member.getNode(), known.getValue(), log.term()));
    }
  }

  /** By induction, two logs that share an entry's index and term are equal up to there. */
  void logs(Log log, long index) {
    LogEntry entry = log.entry(index);
    int hash = 31 * entry.getData().hashCode() + VoterFields.of(entry).hashCode();
    Link link = new Link(log.termAt(index - 1), hash);
    agree(logged, new EntryId(index, entry.getTerm()), link, "log matching");
  }

  void commits(Log log, long index) {
    EntryId entry = new EntryId(index, log.termAt(index));
    agree(committedTerms, index, entry.term(), "one committed entry for an index");
    Map.Entry<Long, EntryId> known = lastCommitted.floorEntry(log.term());
    if (known == null || known.getValue().index() < index) {
      lastCommitted.tailMap(log.term(), true).values().removeIf(later -> later.index() < index);
      lastCommitted.put(log.term(), entry);
    }
  }

  void applies(long previousIndex, long index, byte[] entry) {
    agree(applied, index, new Link(previousIndex, Arrays.hashCode(entry)), "equal applied entries");
  }

  private static boolean holds(Log log, EntryId entry) {
    return entry.index() < log.baseIndex()
        || (entry.index() <= log.lastIndex() && log.termAt(entry.index()) == entry.term());
  }

  private <K, V> void agree(Map<K, V> seen, K key, V value, String rule) {
    V first = seen.putIfAbsent(key, value);
    if (first != null && !first.equals(value)) {
      throw new AssertionError(
          "group %s breaks %s at %s: %s, then %s".formatted(group, rule, key, first, value));
    }
  }
}

package org.branchgraph.core.collector.sweep;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.branchgraph.core.collector.sweep.Candidate.State;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.view.View;

/** The part of one snapshot that a sweep has read: candidates, their links and their flags. */
final class CandidateGraph {
  /** A sweep's commit carries the values, so a large one counts as several records. */
  private static final int BYTES_PER_RECORD = 512;

  private final BranchAccess branch;
  private final View view;
  private final Map<String, Candidate> candidates = new LinkedHashMap<>();
  private long records;

  CandidateGraph(BranchAccess branch, View view) {
    this.branch = branch;
    this.view = view;
  }

  static Span everythingOn(String id) {
    return Spans.entity(id, Part.HEADER, Part.PARDON);
  }

  Candidate candidate(String id) {
    return candidates.computeIfAbsent(id, Candidate::new);
  }

  Collection<Candidate> candidates() {
    return candidates.values();
  }

  long records() {
    return records;
  }

  /**
   * Reads the entities, and dooms those that exist. Their live records go to the visitor. Once it
   * has so many records in all, it reads no further pages of them.
   */
  void read(List<Candidate> unread, long recordsMax, Consumer<Version> visitor) {
    read(
        unread,
        (version, index) -> {
          noteLink(unread.get(index), version.getKey());
          visitor.accept(version);
        },
        index -> {
          if (records >= recordsMax) {
            unread.get(index).state = State.LARGE;
          }
          return records < recordsMax;
        });
  }

  /** As the other, for entities of any size: it keeps nothing of their links. */
  void stream(List<Candidate> unread, ObjIntConsumer<Version> visitor) {
    read(unread, visitor, index -> true);
  }

  private void read(List<Candidate> unread, ObjIntConsumer<Version> visitor, IntPredicate goOn) {
    unread.forEach(candidate -> candidate.state = State.ABSENT);
    // One that is absent takes memory too.
    records += unread.size();
    branch
        .reading()
        .live(
            view,
            Lists.transform(unread, candidate -> everythingOn(candidate.id)),
            (version, index) -> {
              note(unread.get(index), version);
              visitor.accept(version, index);
            },
            goOn);
  }

  /** Reads whether their incoming links are flagged, and nothing else: they may be hubs. */
  void readFlagsOf(List<Candidate> targets) {
    targets.forEach(target -> target.sourcesCondemnedAt = 0);
    branch
        .reading()
        .live(
            view,
            Lists.transform(targets, target -> Spans.of(Keys.sourcesCondemned(target.id))),
            (version, index) -> targets.get(index).sourcesCondemnedAt = version.getStamp());
  }

  /** The entities that were not read themselves, and that these link to. */
  static List<Candidate> outsideTargets(Collection<Candidate> sources) {
    return sources.stream()
        .flatMap(source -> source.targets.stream())
        .filter(target -> target.records == 0)
        .distinct()
        .toList();
  }

  private void noteLink(Candidate candidate, ByteString key) {
    switch (Keys.part(key)) {
      case OUT -> candidate.targets.add(candidate(Keys.link(key).getTarget()));
      case IN -> candidate.sources.add(candidate(Keys.link(key).getSource()));
      default -> {}
    }
  }

  private void note(Candidate candidate, Version version) {
    int weight = 1 + version.getValue().size() / BYTES_PER_RECORD;
    records += weight;
    candidate.records += weight;
    switch (Keys.part(version.getKey())) {
      case HEADER -> candidate.state = candidate.id.equals(Keys.ROOT) ? State.KEPT : State.DOOMED;
      case PROP -> candidate.state = Keys.isKept(version.getKey()) ? State.KEPT : candidate.state;
      case SOURCES_CONDEMNED -> candidate.sourcesCondemnedAt = version.getStamp();
      case CONDEMNED ->
          candidate.condemnedAt =
              version.getValue().equals(Condemned.FLAGGED) ? version.getStamp() : 0;
      case PARDON ->
          candidate.condemnedAt =
              version.getStamp() > candidate.condemnedAt ? 0 : candidate.condemnedAt;
      default -> {}
    }
  }

  /**
   * Keeps every one of these that has a source which is not doomed, and so on downstream. Nothing
   * outside then links to what is still doomed, so no cycle is cut and no link is left to dangle.
   */
  static void spareLinked(Collection<Candidate> candidates) {
    Deque<Candidate> spared = new ArrayDeque<>();
    for (Candidate candidate : candidates) {
      if (candidate.isDoomed() && !candidate.sources.stream().allMatch(Candidate::isDoomed)) {
        spared.add(candidate);
      }
    }
    while (!spared.isEmpty()) {
      Candidate candidate = spared.remove();
      if (candidate.isDoomed()) {
        candidate.state = State.KEPT;
        spared.addAll(candidate.targets);
      }
    }
  }
}

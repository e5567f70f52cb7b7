package org.branchgraph.core.collector.sweep;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.ListIterator;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.branchgraph.core.collector.scan.SpanReading;
import org.branchgraph.core.collector.sweep.Candidate.State;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Gate;
import org.jspecify.annotations.Nullable;

/**
 * Follows links both ways from some unmarked entities, through other unmarked ones, to find the
 * components that they lie in. On a fork these take in inherited entities, which it never wrote to.
 */
final class ComponentSearch {
  /** Of a survey's room, the part that it may use without waiting for its turn. */
  private static final int SMALL_PART = 16;

  /** Up to this part of its room, it takes seeds before it knows how far the others lead. */
  private static final int BLIND_PART = 8;

  private static final int RECORDS_PER_BATCH_ENTITY = 64;

  private final CandidateGraph findings;
  private final UnaryOperator<List<String>> unmarkedOf;
  private final LongConsumer growth;
  private final ListIterator<String> seeds;

  /** Unmarked and unread. They are read first, and depth first, since they have to go first. */
  private final Deque<Candidate> upstream = new ArrayDeque<>();

  private final Deque<Candidate> downstream = new ArrayDeque<>();
  private final Set<Candidate> asked = new HashSet<>();

  /**
   * @param growth is told how many records it has, and may wait
   */
  private ComponentSearch(
      BranchAccess branch,
      ComponentRequest request,
      UnaryOperator<List<String>> unmarkedOf,
      LongConsumer growth) {
    this.growth = growth;
    this.unmarkedOf = unmarkedOf;
    findings = new CandidateGraph(branch, branch.view(request.getBranch()));
    seeds = request.getSeedsList().listIterator();
  }

  /** For a node's large surveys, each of which may take half of the sweeps' memory. */
  static Gate newGate() {
    return new Gate(2);
  }

  static SurveyReport run(
      BranchAccess branch,
      ComponentRequest request,
      UnaryOperator<List<String>> unmarkedOf,
      Gate large) {
    try (Account memory = branch.heap().open()) {
      ComponentSearch survey =
          new ComponentSearch(
              branch,
              request,
              unmarkedOf,
              records -> memory.claim(records * Sweep.Terms.BYTES_PER_RECORD, branch.lane()));
      if (request.getSeedsCount() <= Sweep.FEW_SEEDS
          && survey.explore(request.getRecordsMax() / SMALL_PART)) {
        return survey.report();
      }
      return large.pass(
          () -> {
            survey.explore(request.getRecordsMax());
            return branch.lane().offload(survey::report).await();
          });
    }
  }

  /** Returns whether it took all seeds and finished their components within that size. */
  private boolean explore(long recordsMax) {
    long size = Math.clamp(recordsMax / RECORDS_PER_BATCH_ENTITY, 1, SpanReading.SPANS_AT_ONCE);
    while (findings.records() < recordsMax) {
      Set<Candidate> batch = new LinkedHashSet<>();
      fill(batch, size, upstream::poll);
      if (batch.isEmpty()) {
        fill(batch, size, downstream::poll);
      }
      // While seeds fill every batch, a long chain does not cost a round trip for each link.
      boolean blind = findings.records() <= recordsMax / BLIND_PART;
      if (blind || batch.isEmpty()) {
        fill(
            batch,
            blind ? size : roomForSeeds(recordsMax),
            () -> seeds.hasNext() ? findings.candidate(seeds.next()) : null);
      }
      if (batch.isEmpty()) {
        return !seeds.hasNext();
      }
      findings.read(List.copyOf(batch), recordsMax, version -> {});
      batch.removeIf(candidate -> candidate.state == State.LARGE);
      widen(batch);
      growth.accept(findings.records());
    }
    return false;
  }

  /** If they lead as far as the earlier ones did. The last quarter is in case they lead further. */
  private long roomForSeeds(long recordsMax) {
    return (recordsMax * 3 / 4 - findings.records()) * seeds.nextIndex() / findings.records();
  }

  private SurveyReport report() {
    SurveyReport.Builder report = SurveyReport.newBuilder().setSeedsTaken(seeds.nextIndex());
    findings.candidates().stream()
        .filter(each -> each.state == State.LARGE)
        .forEach(each -> report.addLarge(each.id));
    List<Candidate> small = new ArrayList<>();
    for (Component component : Component.among(findings.candidates())) {
      if (component.isComplete() && component.records() <= Deletion.RECORDS_MAX) {
        small.addAll(component.members());
      } else {
        component.members().forEach(each -> report.addLarge(each.id));
      }
    }
    CandidateGraph.spareLinked(small);
    Component.among(small).forEach(each -> report.addGarbage(each.toGarbage()));
    return report.build();
  }

  private static void fill(Set<Candidate> batch, long size, Supplier<@Nullable Candidate> queue) {
    while (batch.size() < size) {
      Candidate next = queue.get();
      if (next == null) {
        return;
      } else if (next.state == State.UNREAD) {
        batch.add(next);
      }
    }
  }

  private void widen(Collection<Candidate> read) {
    List<Candidate> met = new ArrayList<>();
    for (Candidate candidate : read) {
      for (List<Candidate> ends : List.of(candidate.sources, candidate.targets)) {
        ends.stream().filter(end -> end.state == State.UNREAD && asked.add(end)).forEach(met::add);
      }
    }
    met.forEach(candidate -> candidate.state = State.KEPT);
    for (String id : unmarkedOf.apply(met.stream().map(candidate -> candidate.id).toList())) {
      findings.candidate(id).state = State.UNREAD;
      downstream.add(findings.candidate(id));
    }
    for (Candidate candidate : read) {
      candidate.sources.stream().filter(end -> end.state == State.UNREAD).forEach(upstream::push);
    }
  }
}

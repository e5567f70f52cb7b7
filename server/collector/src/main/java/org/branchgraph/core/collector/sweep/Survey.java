package org.branchgraph.core.collector.sweep;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.branchgraph.core.collector.scan.Reading;
import org.branchgraph.core.collector.sweep.Candidate.State;
import org.jspecify.annotations.Nullable;

/**
 * Follows links both ways from some unmarked entities, through other unmarked ones, to find the
 * components that they lie in. On a fork these take in inherited entities, which it never wrote to.
 */
final class Survey {
  /** A guess, by which a batch is kept within a small budget. */
  private static final int RECORDS_PER_ENTITY = 8;

  private final Findings findings;
  private final UnaryOperator<List<String>> unmarkedOf;
  private final LongConsumer growth;

  /** Unmarked and unread. They are read first, and depth first, since they have to go first. */
  private final Deque<Candidate> upstream = new ArrayDeque<>();

  private final Deque<Candidate> downstream = new ArrayDeque<>();
  private final Set<Candidate> asked = new HashSet<>();

  /**
   * @param growth is told how many records it has, and may wait
   */
  Survey(BranchAccess branch, UnaryOperator<List<String>> unmarkedOf, LongConsumer growth) {
    this.growth = growth;
    this.findings = new Findings(branch, branch.latest());
    this.unmarkedOf = unmarkedOf;
  }

  Findings findings() {
    return findings;
  }

  /**
   * Returns the components, of which some may be incomplete if the survey reached its size. Seeds
   * are taken only while it is small, so that the rest of the room goes to finishing what is begun;
   * until then they fill every batch, and a long chain does not cost a round trip for each link.
   */
  List<Component> explore(Iterator<String> seeds, long seededRecords, long recordsMax) {
    long size = Math.clamp(recordsMax / RECORDS_PER_ENTITY, 1, Reading.SPANS_AT_ONCE);
    while (findings.records() < recordsMax) {
      Set<Candidate> batch = new LinkedHashSet<>();
      fill(batch, size, upstream::poll);
      if (batch.isEmpty()) {
        fill(batch, size, downstream::poll);
      }
      if (findings.records() < seededRecords) {
        fill(batch, size, () -> seeds.hasNext() ? findings.candidate(seeds.next()) : null);
      }
      if (batch.isEmpty()) {
        break;
      }
      findings.read(List.copyOf(batch), recordsMax, version -> {});
      batch.removeIf(candidate -> candidate.state == State.LARGE);
      widen(batch);
      growth.accept(findings.records());
    }
    return Component.among(findings.candidates());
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

package org.branchgraph.core.collector.sweep;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.view.View;

/**
 * The step on which the sweep's safety rests. It trusts nothing that came before: it reads the
 * condemned entities again, and removes those that are old, flagged behind the fence, unpardoned
 * and linked to by none but each other, in a commit that fails if any of that has changed.
 */
final class Deletion {
  /** Shards apply a commit in one go, so a larger component is left to a {@link LargeSweep}. */
  static final int RECORDS_MAX = 20_000;

  /** A component that is changed or read this often in a row is left alone. */
  static final int CONFLICTS_MAX = 4;

  private final BranchAccess branch;
  private final long old;
  private final long fenced;
  private final long recordsMax;
  private final EntityIds.Builder report = EntityIds.newBuilder();
  private View view;

  private Deletion(BranchAccess branch, DeletionRequest request) {
    this.branch = branch;
    old = request.getOld();
    fenced = request.getFenced();
    // Each entity counts as one more, and has got two flags since it was surveyed.
    recordsMax = request.getRecords() + request.getIdsCount() * 3L + 2L * RECORDS_MAX;
    view = branch.view(request.getBranch());
  }

  /** Returns the ids of the entities that it removed. */
  static EntityIds run(BranchAccess branch, DeletionRequest request) {
    try (Account memory = branch.heap().open()) {
      memory.claim(request.getRecords() * Sweep.Terms.BYTES_PER_RECORD, branch.lane());
      Component all = new Component(request.getIdsList().stream().map(Candidate::new).toList());
      Deletion deletion = new Deletion(branch, request);
      return deletion.report.addAllIds(deletion.delete(List.of(all), 0)).build();
    }
  }

  private List<String> delete(List<Component> components, int conflicts) {
    View snapshot = view;
    CandidateGraph findings = new CandidateGraph(branch, snapshot);
    List<Version> records = new ArrayList<>();
    List<Candidate> judged =
        Component.membersOf(components).stream().map(each -> findings.candidate(each.id)).toList();
    findings.read(judged, recordsMax, records::add);
    findings.readFlagsOf(CandidateGraph.outsideTargets(judged));
    Past past =
        new Past(
            branch,
            snapshot,
            judged.stream().filter(Candidate::isDoomed).toList(),
            (entity, version) -> Youth.spare(entity, version, old));
    List<Candidate> doomed = judge(judged);
    try {
      if (!doomed.isEmpty()) {
        GlobalSnapshot sweep = branch.sweepAfter(snapshot);
        Lane lane = branch.lane();
        branch.commit(
            snapshot,
            evidence(doomed),
            lane.offload(() -> removal(past, sweep, doomed, records)).await(),
            this::noteCommit);
      }
      return doomed.stream().map(candidate -> candidate.id).toList();
    } catch (Failure failure) {
      if (failure.kind() != CONFLICT) {
        throw failure;
      }
    }
    view = branch.latest();
    return retry(Component.among(doomed), conflicts);
  }

  private void noteCommit(int tries) {
    report.setCommits(report.getCommits() + 1).setCommitTries(report.getCommitTries() + tries);
  }

  /** In halves, so that steady rescues of some components do not starve the others. */
  private List<String> retry(List<Component> left, int conflicts) {
    if (left.size() == 1) {
      return conflicts < CONFLICTS_MAX ? delete(left, conflicts + 1) : List.of();
    }
    int half = left.size() / 2;
    List<String> removed = new ArrayList<>(delete(left.subList(0, half), 0));
    removed.addAll(delete(left.subList(half, left.size()), 0));
    return removed;
  }

  private List<Candidate> judge(List<Candidate> judged) {
    for (Candidate candidate : judged) {
      if (candidate.flaggedSince() > fenced) {
        candidate.state = Candidate.State.KEPT;
      }
    }
    CandidateGraph.spareLinked(judged);
    return judged.stream().filter(Candidate::isDoomed).toList();
  }

  /** Only what speaks against the doomed: neither a hub's new links nor a rescued entity's. */
  private static List<Span> evidence(List<Candidate> doomed) {
    List<Span> spans = new ArrayList<>();
    doomed.forEach(candidate -> spans.add(CandidateGraph.everythingOn(candidate.id)));
    doomed.stream()
        .flatMap(candidate -> candidate.targets.stream())
        .filter(target -> !target.isDoomed())
        .distinct()
        .forEach(target -> spans.add(Spans.of(Keys.sourcesCondemned(target.id))));
    return spans;
  }

  private static List<Version> removal(
      Past past, GlobalSnapshot sweep, List<Candidate> doomed, List<Version> records) {
    Map<String, Long> since = new HashMap<>();
    for (Component component : Component.among(doomed)) {
      long stamp = past.since(component.members());
      component.members().forEach(member -> since.put(member.id, stamp));
    }
    List<Version> writes = new ArrayList<>(records.size());
    for (Version record : records) {
      Long stamp = since.get(Keys.entity(record.getKey()));
      if (stamp != null) {
        past.replace(record.getKey());
        remove(record, stamp, sweep, since::containsKey, writes::add);
      }
    }
    past.removeLeftovers(since::containsKey, writes::add);
    return writes;
  }

  /** What the commit writes for one record of a doomed entity. */
  static void remove(
      Version record,
      long since,
      GlobalSnapshot sweep,
      Predicate<String> doomed,
      Consumer<Version> writes) {
    ByteString key = record.getKey();
    Part part = Keys.part(key);
    if (part.isData()) {
      writes.accept(Remains.of(record, since, part == Part.HEADER ? sweep : null));
    } else if (part != Part.PARDON) {
      writes.accept(
          part == Part.CONDEMNED ? Records.of(key, Condemned.SWEPT) : Records.tombstone(key));
    }
    if (part == Part.OUT && !doomed.test(Keys.link(key).getTarget())) {
      writes.accept(Remains.of(record.toBuilder().setKey(Keys.mirrorOf(key)).build(), since));
    }
  }
}

package org.branchgraph.core.collector.sweep;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.collector.scan.SpanReading;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.StagedCommit;
import org.branchgraph.core.view.View;

/**
 * Condemns and removes what a {@link LargeSurvey} has doomed, by the rules of a {@link Deletion}
 * and in one commit too. But it goes through the records a batch at a time, and stages that commit.
 */
final class LargeSweep {
  private static final int BATCHES_AT_ONCE = 4;
  private static final int TARGET_LOTS_AT_ONCE = 4;
  private static final int TARGETS_AT_ONCE = 1000;

  private final BranchAccess branch;
  private final Flags flags;
  private final LargeSurvey survey;
  private final long old;
  private long flaggedSince;
  private long since = Long.MAX_VALUE;
  private boolean hasLeftovers;
  private boolean faulted;

  LargeSweep(BranchAccess branch, Flags flags, LargeSurvey survey, long old) {
    this.branch = branch;
    this.flags = flags;
    this.survey = survey;
    this.old = old;
  }

  /** Returns the stamp from which on all the flags show. */
  long condemn() {
    View view = branch.latest();
    forEachBatch(
        view,
        (findings, batch) -> {
          Targets targets =
              new Targets(
                  view,
                  (all, unused) -> {
                    flags.flagTargets(all.stream());
                    all.forEach(
                        each -> flaggedSince = Math.max(flaggedSince, each.sourcesCondemnedAt));
                  });
          findings.stream(
              batch, (version, index) -> targets.note(batch.get(index), version.getKey()));
          targets.finish();
          Past past = new Past(branch, view, batch);
          since = Math.min(since, past.since(batch));
          hasLeftovers |= past.hasLeftovers();
          flags.flagEntities(batch);
          batch.forEach(each -> flaggedSince = Math.max(flaggedSince, each.condemnedAt));
        });
    return flaggedSince;
  }

  /** Spares those that cannot go behind this fence, and removes none. */
  void spareUnfenced(long fenced) {
    judge(branch.latest(), fenced, write -> {});
  }

  /** Afterwards, what the survey still has as doomed is gone. */
  void delete(long fenced) {
    for (int attempts = 0;
        attempts <= Deletion.CONFLICTS_MAX && !survey.doomed().isEmpty();
        attempts++) {
      try (StagedCommit commit = branch.stage()) {
        survey.ids(survey.doomed()).forEach(commit::guard);
        commit.flush();
        View view = branch.latest();
        if (judge(view, fenced, commit::write)) {
          commit.commit(view.stamp());
          return;
        }
      } catch (Failure failure) {
        if (failure.kind() != CONFLICT) {
          throw failure;
        }
      }
    }
    survey.doomed().clear();
  }

  /** Whether all of the doomed may go. Only then are the writes complete. */
  private boolean judge(View view, long fenced, Consumer<Version> writes) {
    faulted = false;
    Consumer<Version> unlessInVain =
        write -> {
          if (!faulted) {
            writes.accept(write);
          }
        };
    forEachBatch(view, (findings, batch) -> judge(view, findings, batch, fenced, unlessInVain));
    return !faulted;
  }

  private void judge(
      View view,
      CandidateGraph findings,
      List<Candidate> batch,
      long fenced,
      Consumer<Version> writes) {
    Targets targets =
        new Targets(
            view,
            (all, sources) -> {
              for (int i = 0; i < all.size(); i++) {
                Candidate target = all.get(i);
                if (target.sourcesCondemnedAt == 0 || target.sourcesCondemnedAt > fenced) {
                  spare(sources.get(i));
                } else {
                  writes.accept(Records.tombstone(Keys.sourcesCondemned(target.id)));
                }
              }
            });
    GlobalSnapshot sweep = branch.sweepAfter(view);
    Past past = new Past(branch, view, hasLeftovers ? batch : List.of());
    findings.stream(
        batch,
        (version, index) -> {
          ByteString key = version.getKey();
          if (Keys.part(key) == Part.IN && !survey.isDoomed(Keys.link(key).getSource())) {
            spare(batch.get(index));
          }
          targets.note(batch.get(index), key);
          past.replace(key);
          Deletion.remove(version, since, sweep, survey::isDoomed, writes);
        });
    past.removeLeftovers(survey::isDoomed, writes);
    targets.finish();
    Youth.spare(branch, view, batch, old);
    batch.stream()
        .filter(each -> !each.isDoomed() || each.flaggedSince() > fenced)
        .forEach(this::spare);
  }

  private void spare(Candidate candidate) {
    faulted = true;
    survey.spare(candidate.id);
  }

  private void forEachBatch(View view, BiConsumer<CandidateGraph, List<Candidate>> work) {
    Iterator<String> ids = survey.ids((BitSet) survey.doomed().clone()).iterator();
    Iterator<List<String>> batches =
        Iterators.partition(Iterators.filter(ids, survey::isDoomed), SpanReading.SPANS_AT_ONCE);
    Parallel.forEach(
        branch.lane(),
        Collections.nCopies(BATCHES_AT_ONCE, batches),
        BATCHES_AT_ONCE,
        shared -> {
          while (shared.hasNext()) {
            CandidateGraph findings = new CandidateGraph(branch, view);
            work.accept(findings, shared.next().stream().map(findings::candidate).toList());
          }
        });
  }

  /** Gathers the targets of links, and hands them over with their flags and the links' sources. */
  private final class Targets {
    private final View view;
    private final BiConsumer<List<Candidate>, List<Candidate>> visitor;
    private final List<String> ids = new ArrayList<>();
    private final List<Candidate> sources = new ArrayList<>();
    private final Deque<Promise<Done>> visits = new ArrayDeque<>();

    Targets(View view, BiConsumer<List<Candidate>, List<Candidate>> visitor) {
      this.view = view;
      this.visitor = visitor;
    }

    void note(Candidate source, ByteString key) {
      if (Keys.part(key) != Part.OUT || !survey.isDoomed(source.id)) {
        return;
      }
      String target = Keys.link(key).getTarget();
      if (ids.isEmpty() || !ids.getLast().equals(target) || !sources.getLast().equals(source)) {
        ids.add(target);
        sources.add(source);
      }
      if (ids.size() == TARGETS_AT_ONCE) {
        flush();
      }
    }

    void finish() {
      flush();
      Promise.awaitAll(List.copyOf(visits));
    }

    /** Several lots are under way at once, or a hub would take two round trips for each. */
    private void flush() {
      List<String> lot = List.copyOf(ids);
      List<Candidate> theirSources = List.copyOf(sources);
      ids.clear();
      sources.clear();
      if (visits.size() == TARGET_LOTS_AT_ONCE) {
        visits.remove().await();
      }
      visits.add(branch.lane().start(() -> visit(lot, theirSources)));
    }

    private void visit(List<String> lot, List<Candidate> theirSources) {
      CandidateGraph findings = new CandidateGraph(branch, view);
      List<Candidate> targets = lot.stream().map(findings::candidate).toList();
      findings.readFlagsOf(List.copyOf(findings.candidates()));
      visitor.accept(targets, theirSources);
    }
  }
}

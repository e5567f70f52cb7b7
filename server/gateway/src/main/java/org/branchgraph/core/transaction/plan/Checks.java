package org.branchgraph.core.transaction.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.shard.Check;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Slack;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.LayerImages;
import org.branchgraph.core.view.SpanReader;

/**
 * What a commit asks its shards to verify: that the entities which it names exist, and that their
 * props stay within the limits. Props are measured only where they may be large. Otherwise a leader
 * adds the size of its own records to that of the inherited and the new ones, so a set needs no
 * read.
 */
public final class Checks {
  /** What a branch inherits of one entity. */
  private static final class Inherited implements BiConsumer<Span, Page> {
    boolean exists;
    long bytes;
    final Span span;
    final boolean mustBeRead;

    Inherited(Subject subject, BranchReader layers) {
      span = subject.inheritedSpan();
      int known = layers.inheritedBodyBytes(subject.id, span);
      mustBeRead = known == LayerImages.UNKNOWN;
      exists = known > LayerImages.ABSENT;
      bytes = exists ? known : 0;
    }

    @Override
    public void accept(Span span, Page page) {
      exists |= Messages.exists(page);
      bytes += page.bytes();
    }
  }

  private Checks() {}

  /**
   * @param nearLimit a leader has found some entity's props large, so all are to be measured
   */
  public static void add(
      CommitRequest.Builder request,
      WritePlan plan,
      BranchReader layers,
      RecordSource inherited,
      boolean nearLimit,
      RequestBudget requestBudget) {
    List<Subject> lookedUp = new ArrayList<>(plan.subjects().size());
    List<Inherited> inheritances = new ArrayList<>(plan.subjects().size());
    List<Span> spans = new ArrayList<>(0);
    List<String> large = new ArrayList<>(0);
    for (Subject subject : plan.subjects()) {
      if (subject.expected != null
          || (subject.mayReplaceInherited() && !layers.below().isEmpty())) {
        requestBudget.take(2L * (Weights.ENTRY + subject.id.length()));
        lookedUp.add(subject);
        Inherited below = new Inherited(subject, layers);
        inheritances.add(below);
        if (below.mustBeRead) {
          spans.add(below.span);
        }
      }
      if (subject.hasLargeProps() && !subject.isSetBlindly()) {
        large.add(subject.id);
      }
      requestBudget.step(0);
    }
    SpanReader reader = new SpanReader(spans, inherited::read);
    for (int i = 0; i < lookedUp.size(); i++) {
      Subject subject = lookedUp.get(i);
      Inherited below = inheritances.get(i);
      if (below.mustBeRead) {
        reader.next(below);
      }
      if (below.exists && subject.mayReplaceInherited()) {
        plan.markReplacement(subject.id);
      }
      if (subject.expected == null) {
        continue;
      }
      Check.Builder check = subject.check(below.span, below.exists, below.bytes);
      if (subject.isSetBlindly() && (nearLimit || !check.hasRoom())) {
        check.clearRoom();
        large.add(subject.id);
      }
      request.addChecks(check);
      requestBudget.step(0);
    }
    if (!large.isEmpty()) {
      Map<String, Slack> slacks = plan.measure(large);
      List<Subject> checked = lookedUp.stream().filter(each -> each.expected != null).toList();
      for (int i = 0; i < checked.size(); i++) {
        Slack slack = slacks.get(checked.get(i).id);
        if (slack != null) {
          request.setChecks(i, request.getChecks(i).toBuilder().setSlack(slack));
        }
      }
    }
  }
}

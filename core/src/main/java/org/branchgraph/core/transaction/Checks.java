package org.branchgraph.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.shard.Check;
import org.branchgraph.core.view.SpanReader;

/**
 * What a commit asks its shards to verify: that the entities which it names exist, and that their
 * props stay within the limits. Props are measured only where they may be large. Otherwise a leader
 * adds the size of its own records to that of the inherited and the new ones, so a set needs no
 * read.
 */
final class Checks {
  private final Plan plan;
  private final List<Check> checks = new ArrayList<>();
  private final List<String> large = new ArrayList<>(0);
  private boolean inheritsHeader;
  private long inheritedBytes;

  private Checks(Plan plan) {
    this.plan = plan;
  }

  /**
   * @param nearLimit a leader has found some entity's props large, so all are to be measured
   */
  static List<Check> of(Plan plan, RecordSource inherited, boolean nearLimit) {
    Checks all = new Checks(plan);
    List<Span> spans = new ArrayList<>(plan.expected().size());
    plan.expected()
        .forEach(
            (id, exists) ->
                spans.add(
                    Spans.entity(id, Part.HEADER, all.setsBlindly(id) ? Part.PROP : Part.HEADER)));
    SpanReader reader = new SpanReader(spans, inherited::read);
    for (String id : plan.expected().keySet()) {
      all.add(id, spans.get(all.checks.size()).getFrom(), reader, nearLimit);
    }
    plan.propBytes()
        .forEach(
            (id, bytes) -> {
              if (bytes > Limits.PROPS_SAFE_BYTES && !all.setsBlindly(id)) {
                all.large.add(id);
              }
            });
    plan.measure(all.large);
    return all.checks;
  }

  private boolean setsBlindly(String id) {
    return plan.propBytes().containsKey(id) && plan.expected().getOrDefault(id, false);
  }

  private void add(String id, ByteString header, SpanReader inherited, boolean nearLimit) {
    inheritsHeader = false;
    inheritedBytes = 0;
    inherited.next(
        (span, page) -> {
          inheritsHeader |= Messages.exists(page);
          inheritedBytes += page.getRecords().size();
        });
    Check.Builder check =
        Check.newBuilder()
            .setKey(header)
            .setExists(plan.expected().getOrDefault(id, false))
            .setInherited(inheritsHeader);
    if (setsBlindly(id)) {
      long room = Limits.PROPS_SAFE_BYTES - inheritedBytes - plan.propBytes().getOrDefault(id, 0L);
      if (nearLimit || room < 0) {
        large.add(id);
      } else {
        check.setRoom((int) room);
      }
    }
    checks.add(check.build());
  }
}

package org.branchgraph.core.transaction.plan;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.Slack;
import org.branchgraph.core.view.SpanReader;

/**
 * Some entities' props, as they will be after a commit.
 *
 * @param slacks by entity, what the limits leave
 * @param tidied tombstones for the records of removed props that hide nothing, and would pile up
 */
record Measurement(Map<String, Slack.Builder> slacks, List<Version> tidied) {
  private static final int TIDIED_MAX = 10_000;

  /** Throws if the writes take any of the entities past the limits. */
  static Measurement of(
      List<String> ids, RecordSource source, WriteSet writes, RequestBudget requestBudget) {
    SpanReader reader =
        new SpanReader(
            Lists.transform(ids, id -> Spans.entity(id, Part.HEADER, Part.PROP)), source::read);
    Map<String, Slack.Builder> slacks = new HashMap<>();
    List<Version> tidied = new ArrayList<>(0);
    for (String id : ids) {
      PropsTally before = new PropsTally(0);
      PropsTally after = new PropsTally(TIDIED_MAX - tidied.size());
      reader.next(
          (span, page) -> {
            requestBudget.cover(
                Pages.weight(List.of(page))
                    + 2L * Weights.ENTRY * Math.min(Limits.PROPS_MAX, page.bytes()));
            tally(page, before, requestBudget);
            tally(writes.over(span, page), after, requestBudget);
          });
      Limits.checkGrowth(id, before.size(), after.size());
      List<Version> tombstones = after.tidying();
      tidied.addAll(tombstones);
      slacks.put(
          id,
          Slack.newBuilder()
              .setBytes(Limits.PROPS_BYTES_MAX - after.size().bytes())
              .setProps(Limits.PROPS_MAX - after.size().count())
              .addAllDependedOn(Lists.transform(tombstones, Version::getKey)));
    }
    return new Measurement(slacks, tidied);
  }

  private static void tally(Page page, PropsTally tally, RequestBudget requestBudget) {
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      tally.add(record);
      requestBudget.step(record.value().size());
    }
  }
}

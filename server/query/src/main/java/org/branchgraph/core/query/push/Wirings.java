package org.branchgraph.core.query.push;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.query.table.Topology;
import org.branchgraph.core.query.table.Wiring;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/** Finds or makes the links of a view, for a table that has all of its entities. */
final class Wirings {
  private static final int LINKS_PER_CHANGE = 16;
  private static final int CHANGES_MIN = 16;

  private record TopologyKey(KeptTable.Name table) {}

  private record WiringKey(ViewName anyStamp, KeptTable.Name table) {}

  private record KeptChanges(ViewLayer top, Wiring.Changes changes) {}

  private final TableCache cache;
  private final ViewScanner scanner;
  private final QueryWorkers workers;
  private final SharedWork shared = new SharedWork();

  Wirings(TableCache cache, ViewScanner scanner, QueryWorkers workers) {
    this.cache = cache;
    this.scanner = scanner;
    this.workers = workers;
  }

  OverlayOutcome<Wiring> of(KeptTable table, Need need) {
    WiringKey key = new WiringKey(ViewNames.atAnyStamp(need.view()), table.name());
    return shared.inTurn(key, () -> find(key, table, need));
  }

  private OverlayOutcome<Wiring> find(WiringKey key, KeptTable table, Need need) {
    ViewLayer top = need.view().getLayers(0);
    Topology topology = topology(table, need);
    if (cache.get(key) instanceof KeptChanges kept && ViewNames.areSame(kept.top(), top)) {
      return OverlayOutcome.of(new Wiring(table.rows, topology, kept.changes()));
    }
    try (Account memory = need.deadline().account().forRequest()) {
      int most = Math.max(CHANGES_MIN, topology.linkCount() / LINKS_PER_CHANGE);
      ChangedKeys changed = new ChangedKeys(Wirings::bundleKey, most, memory);
      int excess = scanner.noteChanges(table, need, changed);
      if (excess >= 0) {
        return OverlayOutcome.tooManyAt(excess);
      }
      Map<Wiring.Bundle, Integer> counts = count(changed.keys(), need);
      Wiring.Changes changes =
          workers.compute(() -> new Wiring.Changes(table.rows, topology, counts));
      cache.put(key, new KeptChanges(top, changes), changes.bytes());
      return OverlayOutcome.of(new Wiring(table.rows, topology, changes));
    }
  }

  /** What the keys of a link and of all that are parallel to it begin with. */
  private static @Nullable ByteString bundleKey(PageCursor record) {
    if (record.part() != Part.OUT) {
      return null;
    }
    Wiring.Bundle bundle = bundleOf(record.key());
    return Keys.of(bundle.source(), Part.OUT, bundle.type(), bundle.target());
  }

  private static Wiring.Bundle bundleOf(ByteString key) {
    List<String> names = Keys.rest(key);
    return new Wiring.Bundle(Keys.entity(key), names.get(0), names.get(1));
  }

  private Map<Wiring.Bundle, Integer> count(List<ByteString> keys, Need need) {
    Map<Wiring.Bundle, Integer> counts = new LinkedHashMap<>();
    workers.run(() -> keys.forEach(key -> counts.put(bundleOf(key), 0)));
    scanner.readWhole(
        need,
        Lists.transform(keys, Spans::of),
        pages -> workers.run(() -> pages.forEach(page -> count(page, counts))));
    return counts;
  }

  private static void count(Page links, Map<Wiring.Bundle, Integer> counts) {
    for (PageCursor link = PageCursor.of(links); link.valid(); link.next()) {
      counts.merge(bundleOf(link.key()), link.isLive() ? 1 : 0, Integer::sum);
    }
  }

  private Topology topology(KeptTable table, Need need) {
    TopologyKey key = new TopologyKey(table.name());
    return shared.inTurn(
        key, () -> cache.get(key) instanceof Topology kept ? kept : make(key, table, need));
  }

  private Topology make(TopologyKey key, KeptTable table, Need need) {
    cache.requireFeasible(key);
    Topology.Writer writer = new Topology.Writer(table.rows);
    try (Account memory = need.deadline().account().forRequest()) {
      Promise<Done> writing = Promise.of(Done.DONE);
      for (Span rest = table.range.span(); rest != null; ) {
        Page page = scanner.firstPage(table.view, rest, Part.OUT, need);
        writing.await();
        if (writer.bytes() > 2 * cache.entryBytesMax()) {
          throw cache.infeasible(key);
        }
        memory.cover(writer.bytes(), need.deadline());
        rest = ViewScanner.restAfter(rest, page, Part.OUT);
        writing = workers.start(() -> writer.add(page));
      }
      writing.await();
      scanner.requireRetained(table.view);
      Topology made =
          workers
              .compute(writer::build)
              .filter(it -> it.bytes() <= cache.entryBytesMax())
              .orElseThrow(() -> cache.infeasible(key));
      cache.put(key, made, made.bytes());
      return made;
    }
  }
}

package org.branchgraph.core.query.push;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.query.table.EntityTableWriter;
import org.branchgraph.core.query.table.Patch;
import org.branchgraph.core.runtime.Account;
import org.jspecify.annotations.Nullable;

/** Finds or makes the patch by which a table shows a view. */
final class Patches {
  /** A scan passes over about so many entities in the time that it takes to read one by its id. */
  private static final int ROWS_PER_READ = 4;

  private static final int ROWS_MIN = 16;

  /** A patch keeps its records if they take up to this share of what an entry of the cache may. */
  private static final int RECORDS_SHARE = 64;

  private static final int BYTES_PER_HEADER = 48;

  private record PatchKey(ViewName anyStamp, KeptTable.Name table, Set<String> props) {}

  /** What a patch was made of, so that after a commit only that commit's entities are read. */
  private record Source(List<ByteString> headers, Page records) {
    static final Source NONE = new Source(List.of(), Pages.EMPTY);

    long bytes() {
      return records.bytes() + headers.stream().mapToLong(it -> BYTES_PER_HEADER + it.size()).sum();
    }
  }

  private record Kept(ViewLayer top, Patch patch, @Nullable Source source) {}

  private final TableCache cache;
  private final ViewScanner scanner;
  private final QueryWorkers workers;
  private final SharedWork shared = new SharedWork();

  Patches(TableCache cache, ViewScanner scanner, QueryWorkers workers) {
    this.cache = cache;
    this.scanner = scanner;
    this.workers = workers;
  }

  OverlayOutcome<Patch> of(KeptTable table, Need need) {
    PatchKey key = new PatchKey(ViewNames.atAnyStamp(need.view()), table.name(), need.props());
    return shared.inTurn(key, () -> find(key, table, need));
  }

  private OverlayOutcome<Patch> find(PatchKey key, KeptTable table, Need need) {
    ViewLayer top = need.view().getLayers(0);
    Kept old = (Kept) cache.get(key);
    if (old != null && ViewNames.areSame(old.top(), top)) {
      return OverlayOutcome.of(old.patch());
    }
    int most = Math.max(ROWS_MIN, table.rows.size() / ROWS_PER_READ);
    Predicate<PageCursor> matters = EntityTableWriter.recordsFor(need.props());
    ChangedKeys.Subject entities =
        record -> matters.test(record) ? Keys.header(Keys.entity(record.key())) : null;
    try (Account memory = need.deadline().account().forRequest()) {
      if (old != null && old.source() instanceof Source source) {
        ChangedKeys since = new ChangedKeys(entities, most - source.headers().size(), memory);
        if (scanner.noteBetween(old.top(), top, table.range.span(), since, need.deadline())) {
          return keep(key, read(table, since.keys(), source, memory, need));
        }
      }
      ChangedKeys all = new ChangedKeys(entities, most, memory);
      int excess = scanner.noteChanges(table, need, all);
      if (excess >= 0) {
        return OverlayOutcome.tooManyAt(excess);
      }
      Kept made = read(table, all.keys(), Source.NONE, memory, need);
      // Sources are ten times as large, and most forks are asked only once they are finished.
      return keep(key, old == null ? new Kept(top, made.patch(), null) : made);
    }
  }

  private OverlayOutcome<Patch> keep(PatchKey key, Kept made) {
    cache.put(
        key,
        made,
        made.patch().bytes() + (made.source() instanceof Source source ? source.bytes() : 0));
    return OverlayOutcome.of(made.patch());
  }

  /** These entities at the view, and the others from the source. */
  private Kept read(
      KeptTable table, List<ByteString> headers, Source others, Account memory, Need need) {
    PageWriter fresh = new PageWriter();
    Part last = EntityTableWriter.lastPartFor(need.props());
    long before = memory.covered() + 2 * others.bytes();
    scanner.readWhole(
        need,
        Lists.transform(headers, key -> Spans.upTo(key, last)),
        pages -> {
          workers.run(
              () ->
                  pages.forEach(
                      page -> EntityTableWriter.copyWhatItReads(page, need.props(), fresh)));
          memory.cover(before + (long) Pages.DECODED_GROWTH * fresh.bytes(), need.deadline());
        });
    return workers.compute(() -> make(table, new Source(headers, fresh.build()), others, need));
  }

  private Kept make(KeptTable table, Source fresh, Source others, Need need) {
    Set<ByteString> headers = new LinkedHashSet<>(fresh.headers());
    PageWriter unchanged = new PageWriter();
    for (Page entity : Pages.byEntity(others.records())) {
      if (!headers.contains(Keys.header(Keys.entity(PageCursor.of(entity).key())))) {
        unchanged.addAll(entity);
      }
    }
    headers.addAll(others.headers());
    Source all =
        new Source(
            List.copyOf(headers),
            Pages.detached(Pages.overlay(fresh.records(), unchanged.build())));
    EntityTableWriter writer = new EntityTableWriter(need.props());
    writer.add(all.records());
    return new Kept(
        need.view().getLayers(0),
        Patch.of(table.rows, Lists.transform(all.headers(), Keys::entity), writer.build()),
        all.bytes() <= cache.entryBytesMax() / RECORDS_SHARE ? all : null);
  }
}

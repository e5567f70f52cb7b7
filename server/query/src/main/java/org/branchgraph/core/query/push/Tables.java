package org.branchgraph.core.query.push;

import org.branchgraph.core.runtime.Account;
import com.google.protobuf.ByteString;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.graph.Keys;
import java.util.List;
import com.google.common.collect.Lists;
import org.jspecify.annotations.Nullable;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.query.table.Patch;
import java.util.Set;
import com.google.common.collect.Sets;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.query.table.TableWriter;
/**
 * Finds or makes the table and the patch that together show a view. A table is made of the farthest
 * layer, so that all forks share it, unless the nearer ones have changed too much for a patch.
 */
final class Tables {
  private static final int ROWS_MAX = 1 << 17;

  /** A table takes up to this share of what one entry of the cache may. */
  private static final int BYTES_SHARE = 8;

  /** A scan passes over about so many entities in the time that it takes to read one by its id. */
  private static final int ROWS_PER_READ = 4;

  private static final int PATCH_ROWS_MIN = 16;

  /** A table that is made again for a further prop keeps its others, up to so many. */
  private static final int PROPS_KEPT_MAX = 16;

  record Patched(KeptTable table, Patch patch) {}

  private record TableKey(ViewName anyStamp, long from) {}

  private record PatchKey(ViewName anyStamp, KeptTable.Name table, Set<String> props) {}

  private record KeptPatch(ViewLayer top, Patch patch) {}

  private final TableCache cache;
  private final ViewScanner scanner;
  private final Workers workers;
  private final SharedWork shared = new SharedWork();

  Tables(TableCache cache, ViewScanner scanner, Workers workers) {
    this.cache = cache;
    this.scanner = scanner;
    this.workers = workers;
  }

  /** For the first part of the range. */
  Patched ofShards(ViewName view, HashRange range, Set<String> props, Deadline deadline) {
    int depth = 0;
    while (depth < view.getLayersCount() - 1 && kept(ViewNames.below(view, depth), range) == null) {
      depth++;
    }
    KeptTable table = table(ViewNames.below(view, depth), range, props, null, deadline);
    while (true) {
      Attempt attempt = patch(table, view, props, deadline);
      if (attempt.patch() != null) {
        return new Patched(table, attempt.patch());
      }
      ViewName nearer = ViewNames.below(view, attempt.depthOfExcess());
      table = table(nearer, table.range, props, nearer.getLayers(0), deadline);
    }
  }

  private @Nullable KeptTable kept(ViewName view, HashRange range) {
    return cache.get(new TableKey(ViewNames.atAnyStamp(view), range.from()))
                instanceof KeptTable table
            && table.range.to() <= range.to()
        ? table
        : null;
  }

  /**
   * @param state of its nearest layer; absent if any will do
   */
  private KeptTable table(
      ViewName view,
      HashRange range,
      Set<String> props,
      @Nullable ViewLayer state,
      Deadline deadline) {
    TableKey key = new TableKey(ViewNames.atAnyStamp(view), range.from());
    return shared.inTurn(
        key,
        () -> {
          KeptTable old = kept(view, range);
          if (old != null
              && old.rows.props().containsAll(props)
              && (state == null || ViewNames.areSame(state, old.view.getLayers(0)))) {
            return old;
          }
          KeptTable made = scan(view, range, withThoseOf(old, props), deadline);
          cache.put(key, made, made.rows.bytes());
          return made;
        });
  }

  static Set<String> withThoseOf(@Nullable KeptTable old, Set<String> props) {
    Set<String> all = old == null ? props : Sets.union(old.rows.props(), props);
    return all.size() > PROPS_KEPT_MAX ? props : all;
  }

  private KeptTable scan(ViewName view, HashRange range, Set<String> props, Deadline deadline) {
    TableWriter writer = new TableWriter(props);
    long to = range.to();
    try (Account memory = deadline.account().forRequest()) {
      for (ByteString next = range.span().getFrom(); !next.isEmpty() && Keys.hash(next) < to; ) {
        if (writer.size() >= ROWS_MAX || writer.bytes() > cache.entryBytesMax() / BYTES_SHARE) {
          to = Keys.hash(next) + 1;
        }
        Span rest = Spans.hashes(0, to).startingAt(next);
        Page page = scanner.read(view, List.of(rest), deadline).getFirst();
        write(writer, List.of(page), memory, deadline);
        next = pastLinks(page.getResume());
      }
      scanner.requireRetained(view);
      return new KeptTable(view, new HashRange(range.from(), to), workers.compute(writer::build));
    }
  }

  private static ByteString pastLinks(ByteString resume) {
    return Keys.isRecord(resume) && Keys.part(resume).compareTo(Part.CONDEMNED) > 0
        ? Spans.pastEntity(resume)
        : resume;
  }

  private void write(TableWriter writer, List<Page> pages, Account memory, Deadline deadline) {
    workers.run(() -> pages.forEach(writer::add));
    memory.cover(2 * writer.bytes(), deadline);
  }

  /**
   * @param depthOfExcess without a patch, the layer at which the changes became too many
   */
  record Attempt(@Nullable Patch patch, int depthOfExcess) {}

  /** The table's layers must be the view's farthest, with any stamp in the nearest of them. */
  Attempt patch(KeptTable table, ViewName view, Set<String> props, Deadline deadline) {
    PatchKey key = new PatchKey(ViewNames.atAnyStamp(view), table.name(), props);
    return shared.inTurn(
        key,
        () -> {
          if (cache.get(key) instanceof KeptPatch(ViewLayer top, Patch patch)
              && ViewNames.areSame(top, view.getLayers(0))) {
            return new Attempt(patch, 0);
          }
          try (Account memory = deadline.account().forRequest()) {
            int most = Math.max(PATCH_ROWS_MIN, table.rows.size() / ROWS_PER_READ);
            var changed = new ChangedEntities(record -> shows(record, props), most, memory);
            int excess = noteChanges(table, view, changed, deadline);
            if (excess >= 0) {
              return new Attempt(null, excess);
            }
            Patch patch = read(table, view, changed.ids(), props, deadline);
            cache.put(key, new KeptPatch(view.getLayers(0), patch), patch.bytes());
            return new Attempt(patch, 0);
          }
        });
  }

  private static boolean shows(PageCursor record, Set<String> props) {
    return switch (record.part()) {
      case HEADER, CONDEMNED -> true;
      case PROP -> props.contains(Keys.rest(record.key()).getFirst());
      default -> false;
    };
  }

  /** Returns the depth of the layer at which they became too many, or else -1. */
  int noteChanges(KeptTable table, ViewName view, ChangedEntities changed, Deadline deadline) {
    Span span = table.range.span();
    int depth = view.getLayersCount() - table.view.getLayersCount();
    if (!scanner.noteBetween(table.view.getLayers(0), view.getLayers(depth), span, changed, deadline)
        || (changed.size() > 0
            && table.drift.addAndGet(changed.size()) > PATCH_ROWS_MIN + table.rows.size())) {
      return depth;
    }
    do {
      depth--;
    } while (depth >= 0 && scanner.noteWritten(view.getLayers(depth), span, changed, deadline));
    return depth;
  }

  private Patch read(
      KeptTable table, ViewName view, List<String> ids, Set<String> props, Deadline deadline) {
    TableWriter writer = new TableWriter(props);
    List<Span> spans = Lists.transform(ids, id -> Spans.entity(id, Part.HEADER, Part.CONDEMNED));
    try (Account memory = deadline.account().forRequest()) {
      scanner.readWhole(view, spans, deadline, pages -> write(writer, pages, memory, deadline));
      scanner.requireRetained(view);
      return workers.compute(() -> Patch.of(table.rows, ids, writer.build()));
    }
  }
}

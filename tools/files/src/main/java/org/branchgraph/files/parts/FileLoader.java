package org.branchgraph.files.parts;

import static org.branchgraph.files.Graph.ROOT;
import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.branchgraph.api.Edit;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Entity;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.ImportOptions.Missing;
import org.branchgraph.files.Progress;
import org.branchgraph.files.Workspace;
import org.branchgraph.files.plan.Batch;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.read.InputFile;
import org.branchgraph.files.rows.JoinedEnds;
import org.branchgraph.files.scratch.Earliest;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.pump.Workers;

/**
 * Commits one step of one {@link LoneFile}, whatever an earlier run has committed of it.
 *
 * <p>It holds a window of rows in memory and sorts that by place, so that a commit touches few
 * shards. The caller's thread reads, and others commit each full window.
 */
final class FileLoader {
  private static final int WINDOW_BYTES = 32 << 20;
  private static final int HEAP_BYTES_PER_ROW = 200;
  private static final int COMMITS_AT_ONCE = 6;

  private record Change(Edit edit, long line) {}

  private final Branch branch;
  private final Workspace workspace;
  private final InputFile file;

  /** Facts hold the edits in their encoded form, which takes a fraction of the heap. */
  private final List<Fact> window = new ArrayList<>();

  private final LongAdder skipped = new LongAdder();
  private final List<Fact> loneEnds = new ArrayList<>();
  private long added;
  private long windowBytes;

  FileLoader(Branch branch, Workspace workspace, InputFile file) {
    this.branch = branch;
    this.workspace = workspace;
    this.file = file;
  }

  /** Creates them as kept, since no link reaches them yet. Counts all but root. */
  long createEntities(LoneFile rows) {
    rows.entities(
        (entity, line) -> {
          Optional<Edit> edit = rows.writeOf(entity).edit();
          if (entity.id().equals(ROOT)) {
            workspace.commit(edit.stream().toList());
          } else {
            Edit.Builder creation = edit.orElseThrow().toBuilder();
            creation.getCreateBuilder().setKept(true);
            add(Fact.place(entity.id()), creation, line);
          }
        });
    return flush();
  }

  /** Counts all but the skipped. */
  long createLinks(LoneFile rows, Progress progress) {
    rows.links(
        (link, line) -> add(Fact.place(link), Edit.newBuilder().setLink(Edits.encode(link)), line),
        this::addLoneEnd);
    checkLoneEnds();
    long written = flush();
    if (skipped.sum() > 0) {
      progress.note(
          "%s: links with a missing end are skipped (%s in all)"
              .formatted(file.path(), Progress.number(skipped.sum())));
    }
    return written;
  }

  /** Releases the entities that were kept only until their links came. */
  long releaseEntities(LoneFile rows) {
    rows.unkeptIds((id, line) -> add(Fact.place(id), Edit.newBuilder().setRelease(id), line));
    return flush();
  }

  private void add(int place, Edit.Builder edit, long line) {
    Fact fact = Fact.of(place, edit.build()).onLine(line);
    window.add(fact);
    added++;
    windowBytes += fact.body().byteSize() + HEAP_BYTES_PER_ROW;
    if (windowBytes >= WINDOW_BYTES) {
      flush();
    }
  }

  private long flush() {
    window.sort(Comparator.comparingInt(Fact::place));
    List<Batch> batches = new ArrayList<>();
    for (var edits = Iterators.peekingIterator(window.iterator()); edits.hasNext(); ) {
      batches.add(Batch.next(edits));
    }
    Workers.threads(COMMITS_AT_ONCE).forEach(batches, this::commit);
    window.clear();
    windowBytes = 0;
    return added - skipped.sum();
  }

  /** It reads only after a refusal, so a first run of sound files reads nothing. */
  private void commit(Batch batch) {
    List<Change> due =
        batch.facts().stream().map(row -> new Change(row.edits().getFirst(), row.line())).toList();
    while (true) {
      try {
        workspace.commit(Lists.transform(due, Change::edit));
        return;
      } catch (AlreadyExistsException | NotFoundException e) {
        List<Change> rest =
            e instanceof NotFoundException ? withoutMissing(due) : withoutStored(due);
        if (rest.size() == due.size()) {
          throw e;
        }
        due = rest;
      }
    }
  }

  /** An earlier run has created some of them. One that differs comes of another row. */
  private List<Change> withoutStored(List<Change> creations) {
    Map<String, Change> rest = new HashMap<>();
    for (Change row : creations) {
      if (rest.put(row.edit().getCreate().getId(), row) != null) {
        throw secondRow(row);
      }
    }
    return Workspace.readLatest(
        branch,
        reader -> {
          reader.forEach(
              List.copyOf(rest.keySet()),
              stored -> {
                Change row = rest.remove(stored.id());
                if (row != null && !isSame(stored, Entity.of(row.edit().getCreate()))) {
                  throw secondRow(row);
                }
              },
              _ -> {});
          return List.copyOf(rest.values());
        });
  }

  private static boolean isSame(Entity stored, Entity row) {
    return stored.type().equals(row.type())
        && stored.props().equals(row.props())
        && stored.content().equals(row.content());
  }

  private BadFileException secondRow(Change row) {
    return file.error(row.line(), secondRow(row.edit().getCreate().getId()));
  }

  static String secondRow(String id) {
    return "the id %s has another row too, and parts cannot join rows; make them one, or import without --part"
        .formatted(quote(id));
  }

  static String missingEnd(String id) {
    return "%s is in none of the entity files; run this part again with --missing skip to leave out such links"
        .formatted(quote(id));
  }

  /** An entity that an earlier run has released may have been collected since. */
  private List<Change> withoutMissing(List<Change> rows) {
    List<String> ids = rows.stream().flatMap(row -> needs(row.edit()).stream()).distinct().toList();
    Set<String> stored =
        Workspace.readLatest(branch, reader -> reader.getMany(ids, false)).stream()
            .flatMap(Optional::stream)
            .map(Entity::id)
            .collect(Collectors.toSet());
    List<Change> rest = new ArrayList<>();
    List<Fact> missingEnds = new ArrayList<>();
    for (Change row : rows) {
      List<String> missing = needs(row.edit()).stream().filter(id -> !stored.contains(id)).toList();
      if (missing.isEmpty()) {
        rest.add(row);
      } else if (row.edit().hasLink()) {
        missing.forEach(id -> missingEnds.add(end(id, row.line())));
      }
    }
    checkMissing(missingEnds);
    skipped.add(rows.size() - rest.size());
    return rest;
  }

  private void addLoneEnd(Fact end) {
    loneEnds.add(end);
    if (loneEnds.size() == Batch.USUAL_EDITS) {
      checkLoneEnds();
    }
  }

  private void checkLoneEnds() {
    Set<String> stored =
        workspace.entities(loneEnds.stream().map(Fact::name).distinct().toList()).keySet();
    loneEnds.removeIf(end -> stored.contains(end.name()));
    checkMissing(loneEnds);
    loneEnds.clear();
  }

  private void checkMissing(List<Fact> ends) {
    var refusals = new Earliest();
    if (file.options().endSeparator == null) {
      JoinedEnds.examine(ends, _ -> false, workspace, refusals);
    }
    if (refusals.count() == 0 && file.options().missing != Missing.SKIP) {
      ends.forEach(end -> refusals.offer(end, missingEnd(end.name())));
    }
    refusals.ifAny(
        (end, cause) -> {
          throw file.error(end.line(), cause);
        });
  }

  private static Fact end(String id, long line) {
    return Fact.about(id, Fact.Tag.TARGET, 0, line, -1);
  }

  private static List<String> needs(Edit edit) {
    return switch (edit.getKindCase()) {
      case LINK -> List.of(edit.getLink().getSource(), edit.getLink().getTarget());
      case RELEASE -> List.of(edit.getRelease());
      default -> List.of();
    };
  }
}

package org.branchgraph.core.transaction.plan;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.api.Anchors;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Edit;
import org.branchgraph.api.EditChunks;
import org.branchgraph.api.ImportMarks;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Slot;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.StoredBytes;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a commit that would leave a file or store as nobody wrote it. It judges what the plan
 * does in all, since clients write the layout by ordinary edits, and in any order.
 *
 * <p>Slots and a store's metadata change only in a commit that edits the entity's chunks, or makes
 * or deletes the entity. An import may also fill what is empty, since it takes many commits.
 */
public final class LayoutGuard {
  /** Judges a span by how it is stored, and by how the plan leaves it. */
  private interface Judge<T> {
    void judge(T subject, Page before, Page after);
  }

  private record FileChange(@Nullable StoredBytes was, StoredBytes is) {
    boolean isNew() {
      return was == null || !was.hasStandIn();
    }

    boolean onlyAdds() {
      return was == null || is.hidden().entrySet().containsAll(was.hidden().entrySet());
    }
  }

  private record Top(String file, String chunk, long size) {}

  private final WritePlan plan;
  private final RequestBudget requestBudget;
  private final RecordSource source;
  private final boolean isImport;

  /** The entities that have an edit of chunks. */
  private final Set<String> rewritten = new HashSet<>();

  private final Set<String> deleted = new HashSet<>();
  private final Set<String> created = new HashSet<>();

  /** The entities whose file, or whose size as an index, may change. */
  private final Set<String> files = new LinkedHashSet<>();

  private final Set<String> stores = new LinkedHashSet<>();
  private final Set<String> detachedChunks = new LinkedHashSet<>();
  private final SetMultimap<String, ByteString> linked = LinkedHashMultimap.create();
  private final Set<ByteString> unlinked = new LinkedHashSet<>();

  /** By an index that is linked as a whole, the entity that links it. */
  private final Map<String, String> indexes = new LinkedHashMap<>();

  /**
   * @param source what is read there, the commit must check
   * @param message the commit's
   */
  public LayoutGuard(
      WritePlan plan, RecordSource source, RequestBudget requestBudget, String message) {
    this.plan = plan;
    this.source = source;
    this.requestBudget = requestBudget;
    isImport = ImportMarks.read(message).getImportBegan() != 0;
  }

  public static boolean isNeededFor(List<WritePlan.Step> steps) {
    for (int i = 0; i < steps.size(); i++) {
      if (steps.get(i) instanceof WritePlan.EditStep each && bearsOnLayout(each.edit())) {
        return true;
      }
    }
    return false;
  }

  private static boolean bearsOnLayout(Edit edit) {
    return switch (edit.getKindCase()) {
      case CHUNKS -> true;
      case LINK -> Chunks.isChunk(edit.getLink().getTarget());
      case UNLINK -> Chunks.isChunk(edit.getUnlink().getTarget());
      case DELETE -> Chunks.isChunk(edit.getDelete());
      default -> {
        for (Prop prop : props(edit)) {
          if (Chunks.isHidden(prop.getName())) {
            yield true;
          }
        }
        yield writesStandIn(edit);
      }
    };
  }

  private static List<Prop> props(Edit edit) {
    return switch (edit.getKindCase()) {
      case CREATE -> edit.getCreate().getPropsList();
      case PUT -> edit.getPut().getPropsList();
      case SET -> edit.getSet().getPropsList();
      case ADD -> edit.getAdd().getPropsList();
      default -> List.of();
    };
  }

  private static boolean writesStandIn(Edit edit) {
    return edit.getCreate().getContent().equals(Chunks.STAND_IN)
        || edit.getPut().getContent().equals(Chunks.STAND_IN)
        || edit.getSetContent().getContent().equals(Chunks.STAND_IN);
  }

  /** Call it once the plan has all these steps. */
  public void check(List<WritePlan.Step> steps) {
    forEachEdit(steps, this::note);
    stores.removeIf(id -> rewritten.contains(id) || deleted.contains(id));
    compare(stores, StoredBytes::span, this::checkStore);
    if (!unlinked.isEmpty() || !detachedChunks.isEmpty()) {
      checkCuts(steps);
    }
    checkLinked();
    compare(indexes.keySet(), id -> Spans.entity(id, Part.HEADER, Part.OUT), this::checkIndex);
    checkFiles();
  }

  private void forEachEdit(List<WritePlan.Step> steps, Consumer<Edit> action) {
    for (WritePlan.Step step : steps) {
      requestBudget.step(0);
      if (step instanceof WritePlan.EditStep each) {
        action.accept(each.edit());
      }
    }
  }

  /** The link by which the edit fills a slot, without props. */
  private static @Nullable Link filling(Edit edit) {
    Slot slot = edit.getChunks().getSet();
    if (!slot.getChunk().isEmpty()) {
      return Slots.link(edit.getChunks().getId(), slot.getKey(), slot.getChunk());
    }
    Link link = edit.getLink();
    return Chunks.fillsSlot(link)
        ? Slots.link(link.getSource(), link.getKey(), link.getTarget())
        : null;
  }

  private void note(Edit edit) {
    String id = Anchors.of(edit);
    if (filling(edit) instanceof Link link) {
      if (Chunks.isIndex(link.getTarget()) && (edit.hasChunks() || !isImport)) {
        indexes.put(link.getTarget(), id);
      }
      if (edit.hasLink()) {
        requestBudget.take(Weights.ENTRY + link.getSerializedSize());
        linked.put(id, Keys.out(link));
      }
      if (link.getKey().equals(Chunks.FILE_SLOT)) {
        files.add(id);
      }
    }
    switch (edit.getKindCase()) {
      case CHUNKS -> {
        rewritten.add(id);
        EditChunks change = edit.getChunks();
        if (change.hasClear()
            ? Chunks.FILE_SLOT.startsWith(change.getClear())
            : Chunks.FILE_SLOT.equals(change.getSet().getKey())) {
          files.add(id);
        }
      }
      case UNLINK -> {
        if (Chunks.fillsSlot(edit.getUnlink())) {
          unlinked.add(Keys.out(edit.getUnlink()));
        }
      }
      case DELETE -> {
        deleted.add(id);
        if (edit.getDetach() && Chunks.isChunk(id)) {
          detachedChunks.add(id);
        }
      }
      default -> noteBody(id, edit);
    }
  }

  private void noteBody(String id, Edit edit) {
    if (edit.hasCreate() || edit.hasPut()) {
      created.add(id);
    }
    if (writesStandIn(edit)) {
      files.add(id);
    }
    for (Prop prop : props(edit)) {
      if (!Chunks.isHidden(prop.getName())) {
        continue;
      } else if (edit.hasAdd()) {
        // The sum is not known before the commit.
        throw refusal(id, "its prop '%s' cannot be added to".formatted(prop.getName()));
      }
      (Chunks.describesStore(prop.getName()) ? stores : files).add(id);
    }
  }

  private void checkStore(String id, Page before, Page after) {
    StoredBytes was = StoredBytes.of(before);
    StoredBytes is = StoredBytes.of(after);
    if (was == null || is == null || (isImport && was.storeProps().isEmpty())) {
      return;
    }
    for (String name : Iterables.concat(was.storeProps().keySet(), is.storeProps().keySet())) {
      if (!Objects.equals(was.hidden().get(name), is.hidden().get(name))) {
        throw refusal(id, "its prop '%s' cannot be changed".formatted(name));
      }
    }
  }

  private void checkCuts(List<WritePlan.Step> steps) {
    Set<ByteString> made = new HashSet<>();
    forEachEdit(
        steps,
        edit -> {
          if (filling(edit) instanceof Link link && !deleted.contains(link.getSource())) {
            if (detachedChunks.contains(link.getTarget())) {
              throw cut(Keys.out(link));
            } else if (unlinked.contains(Keys.out(link))) {
              made.add(Keys.out(link));
            }
          }
        });
    unlinked.removeIf(link -> deleted.contains(Keys.entity(link)));
    compare(
        unlinked,
        Spans::of,
        (link, before, after) -> {
          if (after.getCount() == 0 && (before.getCount() > 0 || made.contains(link))) {
            throw cut(link);
          }
        });
    compare(
        detachedChunks,
        id -> Spans.links(id, true, Chunks.TYPE),
        (_, before, _) -> {
          for (Version incoming : Pages.versions(before)) {
            ByteString link = Keys.mirrorOf(incoming.getKey());
            if (Chunks.fillsSlot(Keys.link(link)) && !deleted.contains(Keys.entity(link))) {
              throw cut(link);
            }
          }
        });
  }

  private void checkLinked() {
    Set<String> fresh = new HashSet<>(deleted);
    compare(
        linked.keySet().stream().filter(created::contains).toList(),
        id -> Spans.of(Keys.header(id)),
        (id, before, _) -> {
          if (before.getCount() == 0) {
            fresh.add(id);
          }
        });
    List<ByteString> links = new ArrayList<>();
    linked
        .asMap()
        .forEach(
            (id, own) -> {
              if (Slots.areAllParts(id, own)) {
                mend(id, own);
              } else {
                links.addAll(own);
              }
            });
    compare(
        links,
        link -> Slots.around(Keys.entity(link), Slots.slot(link)),
        (link, before, after) -> {
          String id = Keys.entity(link);
          List<String> was = Slots.chunksIn(Slots.slot(link), before);
          List<String> is = Slots.chunksIn(Slots.slot(link), after);
          boolean mayFill = isImport || fresh.contains(id) || Chunks.isChunk(id);
          if (!is.equals(was) && (is.size() > 1 || !mayFill)) {
            throw refusal(id, "its slot '%s' cannot get another chunk".formatted(Slots.slot(link)));
          }
        });
  }

  /** An upload says all that an index holds, so it removes what an earlier release let in. */
  private void mend(String index, Collection<ByteString> parts) {
    compare(
        List.of(index),
        Slots::all,
        (_, _, after) ->
            plan.add(
                Pages.versions(after).stream()
                    .map(Version::getKey)
                    .filter(link -> !parts.contains(link))
                    .map(link -> Edit.newBuilder().setUnlink(Keys.link(link)).build())
                    .<WritePlan.Step>map(WritePlan.UserEdit::new)
                    .toList()));
  }

  /** The commit fails by itself for a chunk that is missing. */
  private void checkIndex(String index, Page before, Page after) {
    List<ByteString> parts =
        Pages.versions(after).stream().map(Version::getKey).filter(Slots::isLink).toList();
    if (Messages.exists(after) && !Slots.areAllParts(index, parts)) {
      throw refusal(
          indexes.getOrDefault(index, index), "it needs all parts of '%s'".formatted(index));
    }
  }

  private void checkFiles() {
    Map<String, FileChange> changes = new LinkedHashMap<>();
    compare(
        files,
        StoredBytes::span,
        (id, before, after) -> {
          if (StoredBytes.of(after) instanceof StoredBytes is && is.hasStandIn()) {
            StoredBytes was = deleted.contains(id) ? null : StoredBytes.of(before);
            var change = new FileChange(was == null ? null : was.withoutStore(), is.withoutStore());
            if (!Chunks.isChunk(id)) {
              changes.put(id, change);
            } else if (!change.onlyAdds() && !Slots.areAllParts(id, linked.get(id))) {
              throw refusal(id, "its size cannot be changed");
            }
          }
        });
    List<Top> tops = new ArrayList<>();
    compare(
        changes.entrySet(),
        file -> Slots.around(file.getKey(), Chunks.FILE_SLOT),
        (file, before, after) -> {
          StoredBytes is = file.getValue().is();
          List<String> chunks = Slots.chunksIn(Chunks.FILE_SLOT, after);
          boolean isSame =
              is.equals(file.getValue().was())
                  && chunks.equals(Slots.chunksIn(Chunks.FILE_SLOT, before));
          if (isSame || (isImport && chunks.isEmpty() && file.getValue().isNew())) {
            return;
          } else if (!is.names(chunks)) {
            throw misfit(file.getKey());
          }
          chunks.forEach(chunk -> tops.add(new Top(file.getKey(), chunk, is.size())));
        });
    compare(
        tops,
        top -> StoredBytes.span(top.chunk()),
        (top, _, after) -> {
          if (StoredBytes.of(after) instanceof StoredBytes chunk && chunk.size() != top.size()) {
            throw misfit(top.file());
          }
        });
  }

  private <T> void compare(Collection<T> subjects, Function<T, Span> spanOf, Judge<T> judge) {
    for (List<T> rest = List.copyOf(subjects); !rest.isEmpty(); ) {
      List<T> some = rest.subList(0, Math.min(rest.size(), RecordSource.SPANS_PER_READ));
      List<Span> spans = List.copyOf(Lists.transform(some, spanOf::apply));
      List<Page> pages = source.readLeading(spans, Part.MERGED);
      Iterator<Span> span = spans.iterator();
      Iterator<T> subject = some.iterator();
      for (Page page : pages) {
        requestBudget.step(page.bytes());
        judge.judge(subject.next(), page, plan.writes().over(span.next(), page));
      }
      rest = rest.subList(pages.size(), rest.size());
    }
  }

  private static Failure misfit(String id) {
    return refusal(id, "its props '~size' and '~hash' must be those of its chunks");
  }

  private static Failure cut(ByteString link) {
    return refusal(
        Keys.entity(link), "its slot '%s' cannot lose its chunk".formatted(Slots.slot(link)));
  }

  private static Failure refusal(String id, String what) {
    return INVALID_ARGUMENT.because(
        "'%s' belongs to a file or store, so %s; leave out '~chunk' and the props that start with '~', or write the file or array itself"
            .formatted(id, what));
  }
}

package org.branchgraph.core.compare;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.api.Chunks;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.StoredBytes;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.view.SpanReader;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** Finds the files and stores that some changes have left unreadable. */
final class FileCheck {
  /** Each may have 1,024 parts. */
  private static final int SUSPECTS_AT_ONCE = 16;

  private static final ByteString STAND_IN = Slots.STAND_IN.toByteString();

  private final Lookups lookups;
  private final View view;
  private final Deadline deadline;

  FileCheck(Lookups lookups, View view, Deadline deadline) {
    this.lookups = lookups;
    this.view = view;
    this.deadline = deadline;
  }

  /** Their ids. A damaged index that nothing links is only garbage. */
  Set<String> damagedBy(List<RecordChange> changes) {
    Set<String> suspects = new LinkedHashSet<>();
    List<ByteString> filled = new ArrayList<>();
    for (RecordChange change : changes) {
      ByteString key = change.key();
      boolean isSlot = Slots.isLink(key);
      if (isSlot && change.after() != null && Chunks.isIndex(Slots.chunk(key))) {
        suspects.add(Slots.chunk(key));
      }
      if (isSlot && Slots.slot(key).startsWith("/")) {
        if (change.after() != null) {
          filled.add(key);
        }
      } else if (isSlot
          || (change.part() == Part.CONTENT && STAND_IN.equals(change.after()))
          || (change.part() == Part.PROP && describesFile(Keys.rest(key).getFirst()))) {
        suspects.add(Keys.entity(key));
      }
    }
    Set<String> damaged = new TreeSet<>();
    SpanReader slots =
        reader(Lists.transform(filled, link -> Slots.around(Keys.entity(link), Slots.slot(link))));
    for (ByteString link : filled) {
      if (Slots.chunksIn(Slots.slot(link), next(slots)).size() > 1) {
        damaged.add(Keys.entity(link));
      }
    }
    Iterables.partition(suspects, SUSPECTS_AT_ONCE).forEach(some -> check(some, damaged));
    return ownersOf(damaged);
  }

  /** Looks at all of it. */
  boolean isDamaged(String id) {
    boolean isDamaged = isDamagedBy(id, List.of(Keys.content(id)));
    for (List<String> open = new ArrayList<>(List.of(id)); !isDamaged && !open.isEmpty(); ) {
      List<Boolean> pages = new ArrayList<>();
      reader(List.of(Slots.all(open.removeLast())))
          .next(
              (_, page) -> {
                List<ByteString> links =
                    Pages.versions(page).stream()
                        .map(Version::getKey)
                        .filter(Slots::isLink)
                        .toList();
                pages.add(isDamagedBy(id, links));
                links.stream().map(Slots::chunk).filter(Chunks::isIndex).forEach(open::add);
              });
      isDamaged = pages.contains(true);
    }
    return isDamaged;
  }

  private boolean isDamagedBy(String id, List<ByteString> keys) {
    return damagedBy(Lists.transform(keys, key -> new RecordChange(key, null, STAND_IN)))
        .contains(id);
  }

  private static boolean describesFile(String prop) {
    return Chunks.isHidden(prop) && !Chunks.describesStore(prop);
  }

  private void check(List<String> ids, Set<String> damaged) {
    List<@Nullable StoredBytes> holders = holders(ids);
    SpanReader links =
        reader(
            Lists.transform(
                ids,
                id -> Chunks.isChunk(id) ? Slots.all(id) : Slots.around(id, Chunks.FILE_SLOT)));
    List<List<ByteString>> slots = new ArrayList<>();
    while (links.hasNext()) {
      slots.add(
          Pages.versions(next(links)).stream()
              .map(Version::getKey)
              .filter(Slots::isLink)
              .sorted(Comparator.comparing(Slots::slot))
              .toList());
    }
    Iterator<@Nullable StoredBytes> chunks =
        holders(slots.stream().flatMap(List::stream).map(Slots::chunk).toList()).iterator();
    for (int i = 0; i < ids.size(); i++) {
      List<Long> sizes = new ArrayList<>();
      slots
          .get(i)
          .forEach(_ -> sizes.add(chunks.next() instanceof StoredBytes it ? it.size() : -1L));
      if (holders.get(i) instanceof StoredBytes holder
          && holder.hasStandIn()
          && !isWhole(ids.get(i), holder, slots.get(i), sizes)) {
        damaged.add(ids.get(i));
      }
    }
  }

  private static boolean isWhole(
      String id, StoredBytes holder, List<ByteString> slots, List<Long> sizes) {
    long size = sizes.stream().mapToLong(each -> each).sum();
    if (!Chunks.isChunk(id)) {
      return holder.names(Lists.transform(slots, Slots::chunk))
          && (slots.isEmpty() || size == holder.size());
    }
    return !Chunks.isIndex(id)
        || (Slots.areAllParts(id, slots)
            && sizes.indexOf(holder.number(Chunks.PART_SIZE)) == 0
            && holder.number(Chunks.SIZE) == size);
  }

  private Set<String> ownersOf(Set<String> damaged) {
    Set<String> owners = new TreeSet<>();
    Set<String> met = new TreeSet<>(damaged);
    for (List<String> open = new ArrayList<>(damaged); !open.isEmpty(); ) {
      String id = open.removeLast();
      if (!Chunks.isChunk(id)) {
        owners.add(id);
        continue;
      }
      Pages.versions(read(Spans.links(id, true, Chunks.TYPE))).stream()
          .map(link -> Keys.link(link.getKey()).getSource())
          .filter(met::add)
          .forEach(open::add);
    }
    return owners;
  }

  private List<@Nullable StoredBytes> holders(Collection<String> ids) {
    SpanReader bodies = reader(ids.stream().map(StoredBytes::span).toList());
    List<@Nullable StoredBytes> holders = new ArrayList<>();
    while (bodies.hasNext()) {
      StoredBytes holder = StoredBytes.of(next(bodies));
      holders.add(holder == null ? null : holder.withoutStore());
    }
    return holders;
  }

  private Page read(Span span) {
    return next(reader(List.of(span)));
  }

  private SpanReader reader(List<Span> spans) {
    return lookups.reader(view, spans, deadline);
  }

  private static Page next(SpanReader spans) {
    List<Version> records = new ArrayList<>();
    spans.next((_, page) -> records.addAll(Pages.versions(page)));
    return Pages.of(records, ByteString.EMPTY);
  }
}

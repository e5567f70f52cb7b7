package org.branchgraph.core.compare;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.branchgraph.api.ArrayChange;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/**
 * Takes the chunks and the links to them out of a difference, and counts them by array in the
 * change of their owner. That comes once: on the page of its body, or else of its first such link.
 */
public final class ChunkSummaries {
  /** Reads more of the difference that the pages come from. */
  public interface Source {
    /** The first page of the changed outgoing links in the span. */
    ChangePage links(Span span, int limit);

    /** Null if the entity is missing, or its body has changed. */
    @Nullable EntityState unchanged(String id);

    /** That of the side on which the entity has this state. */
    ByteString content(String id, EntityState state);
  }

  private record TwoViews(ViewReader reader, ViewDiff delta, View from, View to, Deadline deadline)
      implements Source {
    @Override
    public ChangePage links(Span span, int limit) {
      return delta.page(span, limit, deadline);
    }

    @Override
    public @Nullable EntityState unchanged(String id) {
      EntityState state = state(to, id);
      return Objects.equals(state, state(from, id)) ? state : null;
    }

    @Override
    public ByteString content(String id, EntityState state) {
      View view = Objects.equals(state, state(to, id)) ? to : from;
      return Pages.versions(
              reader.read(view, List.of(Spans.of(Keys.content(id))), 0, true, deadline).getFirst())
          .getFirst()
          .getContent();
    }

    private @Nullable EntityState state(View view, String id) {
      return Entities.state(new Lookups(reader).reader(view, List.of(Entities.body(id)), deadline));
    }
  }

  private static final int LINKS_PER_READ = 2500;

  private final Source source;

  public ChunkSummaries(Router router, ViewReader reader, View from, View to, Deadline deadline) {
    this(
        new TwoViews(
            reader, new ViewDiff(router, reader, from, to, Part.OUT::equals), from, to, deadline));
  }

  public ChunkSummaries(Source source) {
    this.source = source;
  }

  public Difference.Slice of(Difference.Slice page) {
    Map<String, ByteString> firstLinks = new LinkedHashMap<>();
    List<RecordChange> others = new ArrayList<>();
    for (RecordChange link : page.links()) {
      if (!Slots.isLink(link.key())) {
        others.add(link);
      } else if (!Chunks.isChunk(Keys.entity(link.key()))) {
        firstLinks.putIfAbsent(Keys.entity(link.key()), link.key());
      }
    }
    List<EntityChange> entities = new ArrayList<>();
    for (EntityChange change : page.entities()) {
      if (!Chunks.isChunk(change.getId())) {
        boolean hasChunks =
            firstLinks.remove(change.getId()) != null
                || Slots.hasLayout(change.getBefore())
                || Slots.hasLayout(change.getAfter());
        if (!hasChunks) {
          entities.add(change);
        } else {
          addUnlessEqual(summed(byBytes(change)), entities);
        }
      }
    }
    firstLinks.forEach(
        (id, link) -> {
          EntityState state = link.equals(firstChangedLink(id)) ? source.unchanged(id) : null;
          if (state != null) {
            entities.add(
                summed(EntityChange.newBuilder().setId(id).setBefore(state).setAfter(state)));
          }
        });
    return new Difference.Slice(entities, others, page.resume());
  }

  private @Nullable ByteString firstChangedLink(String id) {
    for (Span rest = Slots.all(id); rest != null; ) {
      ChangePage page = source.links(rest, 1);
      for (RecordChange link : page.list()) {
        if (Slots.isLink(link.key()) && link.differs()) {
          return link.key();
        }
      }
      rest = after(page, rest);
    }
    return null;
  }

  private static @Nullable Span after(ChangePage page, Span span) {
    return page.resume().isEmpty() ? null : Spans.between(page.resume(), span.getTo());
  }

  private EntityChange summed(EntityChange.Builder change) {
    Set<String> arrays = new HashSet<>(Slots.arrays(change.getBefore().getPropsList()));
    arrays.addAll(Slots.arrays(change.getAfter().getPropsList()));
    Tally tally = new Tally(arrays);
    for (Span rest = Slots.all(change.getId()); rest != null; ) {
      ChangePage page = source.links(rest, LINKS_PER_READ);
      page.list().forEach(tally::add);
      rest = after(page, rest);
    }
    tally.counts.values().forEach(change::addArrays);
    return Slots.withRealContent(change.build());
  }

  /** Equal bytes are no change, however each side stores them. */
  private EntityChange.Builder byBytes(EntityChange change) {
    EntityState before = change.getBefore();
    EntityState after = change.getAfter();
    boolean areEqual =
        Slots.isFileOf(before, after, () -> source.content(change.getId(), after))
            || Slots.isFileOf(after, before, () -> source.content(change.getId(), before));
    if (!areEqual) {
      return change.toBuilder();
    }
    List<Prop> props = new ArrayList<>(before.getPropsList());
    props.removeIf(ChunkSummaries::describesFile);
    after.getPropsList().stream().filter(ChunkSummaries::describesFile).forEach(props::add);
    return change.toBuilder()
        .setBefore(
            before.toBuilder()
                .clearProps()
                .addAllProps(Records.tidy(props))
                .setContentHash(after.getContentHash())
                .setContentSize(after.getContentSize()));
  }

  private static boolean describesFile(Prop prop) {
    return Chunks.FILE_SLOT.equals(Slots.describedBy(prop.getName()));
  }

  private static void addUnlessEqual(EntityChange change, List<EntityChange> changes) {
    if (change.getArraysCount() > 0 || !change.getBefore().equals(change.getAfter())) {
      changes.add(change);
    }
  }

  /** A chunk that is replaced has two changed links in a row, and counts as written. */
  private static final class Tally {
    private final Map<String, ArrayChange.Builder> counts = new TreeMap<>();
    private final Set<String> arrays;
    private @Nullable String lastSlot;

    Tally(Set<String> arrays) {
      this.arrays = arrays;
    }

    void add(RecordChange link) {
      String slot = Slots.slot(link.key());
      if (!Slots.isLink(link.key()) || !link.differs() || !slot.startsWith("/")) {
        return;
      }
      ArrayChange.Builder count =
          counts.computeIfAbsent(
              Slots.arrayOf(slot, arrays),
              array -> ArrayChange.newBuilder().setArray(Slots.path(array)));
      boolean replaced = Objects.equals(slot, lastSlot);
      if (link.after() != null) {
        count.setChunksWritten(count.getChunksWritten() + 1);
        count.setChunksRemoved(count.getChunksRemoved() - (replaced ? 1 : 0));
      } else if (!replaced) {
        count.setChunksRemoved(count.getChunksRemoved() + 1);
      }
      lastSlot = slot;
    }
  }
}

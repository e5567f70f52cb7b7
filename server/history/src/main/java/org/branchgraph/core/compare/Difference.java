package org.branchgraph.core.compare;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.LinkChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Origins;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.SpanReader;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/** What differs between two views in users' terms: whole entities, and each link once. */
public final class Difference {
  /** The links are given by their outgoing records. An empty resume is the end. */
  public record Slice(List<EntityChange> entities, List<RecordChange> links, ByteString resume) {
    /** Without the links' origins, which only a merge carries over. */
    public List<RecordChange> visibleLinks() {
      return links.stream()
          .map(
              link ->
                  new RecordChange(
                      link.key(), Origins.without(link.before()), Origins.without(link.after())))
          .filter(RecordChange::differs)
          .toList();
    }

    public DiffPage.Builder toPage() {
      return DiffPage.newBuilder()
          .addAllEntities(entities)
          .addAllLinks(Lists.transform(visibleLinks(), Difference::link));
    }
  }

  private static final int SLICE_BYTES = 8 << 20;

  private final ViewReader reader;
  private final View from;
  private final View to;
  private final ViewDiff delta;

  private final @Nullable Uncollected uncollected;
  private Consumer<Version> formerLinks = link -> {};
  private boolean metDeletionMark;

  /** How much it may still read. */
  private long bytesLeft = Long.MAX_VALUE;

  public Difference(Router router, ViewReader reader, View from, View to) {
    this(router, reader, from, to, null);
  }

  /** With a reader, between the views as that reads them. */
  public Difference(
      Router router, ViewReader reader, View from, View to, @Nullable Uncollected uncollected) {
    this.reader = reader;
    this.from = from;
    this.to = to;
    this.uncollected = uncollected;
    ViewDiff live = new ViewDiff(router, reader, from, to, Part::isOwned);
    delta = uncollected == null ? live : live.withRemains();
  }

  /** Names who is told of each former link that only the second view has, maybe more than once. */
  public Difference onFormerLinks(Consumer<Version> consumer) {
    formerLinks = consumer;
    return this;
  }

  /** Whether the views may differ in any {@link Rebirth#deletion} among the pages so far. */
  public boolean metDeletionMark() {
    return metDeletionMark;
  }

  public Slice page(Span span, int limit, Deadline deadline) {
    return of(delta.page(span, limit, deadline), deadline);
  }

  /**
   * As {@link #at}, but null once it has read over so many bytes, which it then does not decode. A
   * record that alone is larger is not fetched, so the deadline's account must be this call's own.
   */
  public @Nullable Slice ifSmallAt(List<ByteString> keys, int bytesMax, Deadline deadline) {
    bytesLeft = bytesMax;
    deadline.account().limitRecords(bytesMax);
    try {
      Slice slice = at(keys, deadline);
      return slice.resume().isEmpty() ? slice : null;
    } catch (Failure failure) {
      if (bytesLeft >= 0 && !deadline.account().hasDeclinedRecord()) {
        throw failure;
      }
      return null;
    } finally {
      bytesLeft = Long.MAX_VALUE;
    }
  }

  /** Only of the entities with these headers, and of the links with these outgoing keys. */
  public Slice at(List<ByteString> keys, Deadline deadline) {
    Map<String, List<RecordChange>> bodies = new LinkedHashMap<>();
    List<ByteString> linkKeys = new ArrayList<>();
    for (ByteString key : ImmutableSortedSet.copyOf(Spans.ORDER, keys)) {
      if (Keys.part(key) == Part.OUT) {
        linkKeys.add(key);
      } else {
        bodies.put(Keys.entity(key), List.of());
      }
    }
    Lookups lookups = new Lookups(reader);
    Iterator<Version> before = lookups.newest(from, linkKeys, deadline);
    Iterator<Version> after = lookups.newest(to, linkKeys, deadline);
    List<RecordChange> links = new ArrayList<>();
    long bytes = 0;
    for (ByteString key : linkKeys) {
      if (bytes >= SLICE_BYTES) {
        return new Slice(List.of(), List.of(), Spans.all().getFrom());
      }
      links.add(RecordChange.between(key, before.next(), after.next()));
      bytes += links.getLast().bytes();
      count(links.getLast().bytes());
    }
    return slice(
        bodies,
        links(new ChangePage(links, ByteString.EMPTY, 0), deadline),
        ByteString.EMPTY,
        deadline);
  }

  private Slice of(ChangePage changes, Deadline deadline) {
    Map<String, List<RecordChange>> bodies = new LinkedHashMap<>();
    List<RecordChange> links = links(changes, deadline);
    for (RecordChange change : changes.list()) {
      if (change.part().isBody()) {
        metDeletionMark |= change.hasRemains() && Rebirth.isDeletion(change.key());
        bodies.computeIfAbsent(Keys.entity(change.key()), id -> new ArrayList<>()).add(change);
      }
    }
    ByteString resume = changes.resume();
    if (ApiRanges.cutsEntity(resume) && Keys.part(resume).isBody()) {
      // This page takes the whole entity, and the next starts after it.
      String id = Keys.entity(resume);
      bodies.put(id, List.of());
      metDeletionMark = true;
      resume = Entities.body(id).getTo();
    }
    return slice(bodies, links, resume, deadline);
  }

  private List<RecordChange> links(ChangePage changes, Deadline deadline) {
    List<RecordChange> links =
        changes.list().stream().filter(each -> each.part() == Part.OUT).toList();
    if (uncollected != null) {
      Uncollected.Links seen = uncollected.uncollect(from, to, links, deadline);
      seen.former().forEach(formerLinks);
      links = seen.changes();
    }
    return links.stream()
        .map(
            link ->
                new RecordChange(
                    link.key(),
                    Nans.canonicalLink(link.before()),
                    Nans.canonicalLink(link.after())))
        .filter(RecordChange::differs)
        .toList();
  }

  public static LinkChange link(RecordChange change) {
    LinkChange.Builder link = LinkChange.newBuilder();
    if (change.before() != null) {
      link.setBefore(Records.link(Records.of(change.key(), change.before())));
    }
    if (change.after() != null) {
      link.setAfter(Records.link(Records.of(change.key(), change.after())));
    }
    return link.build();
  }

  /** Ends early if the entities are large: a small change brings all of its entity with it. */
  private Slice slice(
      Map<String, List<RecordChange>> bodies,
      List<RecordChange> links,
      ByteString resume,
      Deadline deadline) {
    List<Span> unknown = new ArrayList<>();
    bodies.forEach(
        (id, changes) -> {
          if (!isWhole(changes)) {
            unknown.add(Entities.body(id));
          }
        });
    SpanReader before = reader(from, unknown, deadline);
    SpanReader after = reader(to, unknown, deadline);
    List<EntityChange> entities = new ArrayList<>(bodies.size());
    long bytes = 0;
    for (Map.Entry<String, List<RecordChange>> body : bodies.entrySet()) {
      if (bytes >= SLICE_BYTES) {
        ByteString end = Keys.header(body.getKey());
        return new Slice(
            entities,
            links.stream().filter(link -> Spans.ORDER.compare(link.key(), end) < 0).toList(),
            end);
      }
      List<RecordChange> changes = body.getValue();
      boolean whole = isWhole(changes);
      EntityState was =
          whole ? Entities.state(side(changes, RecordChange::before)) : Entities.state(before);
      EntityState is =
          whole ? Entities.state(side(changes, RecordChange::after)) : Entities.state(after);
      bytes += weight(was) + weight(is);
      EntityChange change = Entities.change(body.getKey(), was, is);
      if (change != null) {
        entities.add(change);
      }
    }
    return new Slice(entities, links, resume);
  }

  private SpanReader reader(View view, List<Span> spans, Deadline deadline) {
    Lookups lookups = new Lookups(reader);
    Uncollected reader = uncollected;
    Function<List<Span>, List<Page>> source =
        reader == null
            ? lookups.source(view, deadline)
            : some -> reader.read(view, some, 0, false, deadline);
    return lookups.reader(spans, source.andThen(this::counted), deadline);
  }

  private List<Page> counted(List<Page> pages) {
    pages.forEach(page -> count(page.bytes()));
    return pages;
  }

  private void count(long bytes) {
    bytesLeft -= bytes;
    if (bytesLeft < 0) {
      throw Failure.Kind.INVALID_ARGUMENT.because("the difference is larger than was asked for");
    }
  }

  /** A summary is small, but took long to read. */
  private static int weight(@Nullable EntityState state) {
    return state == null ? 0 : state.getSummarized() ? SLICE_BYTES : state.getSerializedSize();
  }

  /** An entity that is missing on one side has all its live records among the changes. */
  private boolean isWhole(List<RecordChange> body) {
    return !body.isEmpty()
        && (uncollected == null
            || body.stream().noneMatch(each -> each.hasRemains() || Rebirth.isMark(each.key())))
        && body.getFirst().part() == Part.HEADER
        && (body.getFirst().before() == null || body.getFirst().after() == null);
  }

  private static List<Version> side(
      List<RecordChange> changes, Function<RecordChange, @Nullable ByteString> side) {
    List<Version> records = new ArrayList<>(changes.size());
    for (RecordChange change : changes) {
      ByteString value = side.apply(change);
      if (value != null) {
        records.add(Records.of(change.key(), value));
      }
    }
    return records;
  }
}

package org.branchgraph.core.compare;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/**
 * Reads views as they would be had the collector never run: {@link Remains} count as live. Those of
 * a link count only if it went with its source as that is now. Under an id that was used again they
 * are a <em>former link</em>, which the new entity neither has nor has removed.
 */
public final class Uncollected {
  /**
   * The changes to some links.
   *
   * @param former the remains of former links that only the second view has
   */
  record Links(List<RecordChange> changes, List<Version> former) {}

  private final ViewReader reader;
  private Function<List<Version>, Set<ByteString>> ignored = remains -> Set.of();
  private Function<List<ByteString>, Set<ByteString>> removedLinks = links -> Set.of();
  private boolean metRemains;
  private boolean metReturn;

  public Uncollected(ViewReader reader) {
    this.reader = reader;
  }

  /** The function is given remains of bodies, and names those that are to count as pruned. */
  public void ignore(Function<List<Version>, Set<ByteString>> which) {
    ignored = which;
  }

  /** The function is given live links that have become former ones, and names the removed. */
  public void removeFormerLinks(Function<List<ByteString>, Set<ByteString>> which) {
    removedLinks = which;
  }

  /** Whether anything that was read so far had been collected. */
  public boolean metRemains() {
    return metRemains;
  }

  /** Whether any of that is live again, or lies under a live entity. */
  public boolean metReturn() {
    return metReturn;
  }

  /** One page of live records for each span. */
  public List<Page> read(
      View view, List<Span> spans, int limit, boolean content, Deadline deadline) {
    List<Page> stored = reader.readStored(view, spans, limit, content, deadline);
    List<Version> remains =
        stored.stream()
            .filter(Remains::anyIn)
            .flatMap(page -> Pages.versions(page).stream())
            .filter(Remains::areIn)
            .toList();
    List<Version> bodies = remains.stream().filter(Uncollected::isOfBody).toList();
    List<ByteString> links =
        remains.stream().filter(each -> !isOfBody(each)).map(Version::getKey).toList();
    Origins origins =
        new Origins(
            origins(view, bodies, stored, deadline),
            ignored.apply(
                bodies.stream().filter(each -> !Rebirth.isDeletion(each.getKey())).toList()),
            sourceHeaders(view, links, deadline));
    List<Page> pages = new ArrayList<>(stored.size());
    for (Page page : stored) {
      pages.add(
          Remains.anyIn(page) || !page.isLast()
              ? uncollect(view, page, origins, content, deadline)
              : Pages.retain(page, PageCursor::isLive));
    }
    return pages;
  }

  Links uncollect(View from, View to, List<RecordChange> links, Deadline deadline) {
    Set<ByteString> before =
        present(from, keys(links, each -> !each.remainsBefore().isEmpty()), deadline);
    List<ByteString> collected = keys(links, each -> !each.remainsAfter().isEmpty());
    Set<ByteString> after = present(to, collected, deadline);
    Set<ByteString> sources =
        present(
            to,
            collected.stream()
                .filter(key -> !after.contains(key))
                .map(key -> Keys.header(Keys.entity(key)))
                .toList(),
            deadline);
    Predicate<RecordChange> isFormer =
        link ->
            !link.remainsAfter().isEmpty()
                && !after.contains(link.key())
                && sources.contains(Keys.header(Keys.entity(link.key())));
    Set<ByteString> removed =
        removedLinks.apply(keys(links, isFormer.and(link -> link.before() != null)));
    Links result = new Links(new ArrayList<>(links.size()), new ArrayList<>(0));
    for (RecordChange link : links) {
      ByteString key = link.key();
      metRemains |= link.hasRemains();
      metReturn |= !link.remainsBefore().isEmpty() && link.after() != null;
      if (!isFormer.test(link) || removed.contains(key)) {
        result.changes.add(
            new RecordChange(
                key,
                before.contains(key) ? Remains.value(link.remainsBefore()) : link.before(),
                after.contains(key) ? Remains.value(link.remainsAfter()) : link.after()));
      } else if (link.before() == null && link.remainsBefore().isEmpty()) {
        result.former.add(Records.of(key, Remains.value(link.remainsAfter())));
      }
    }
    return result;
  }

  private Set<ByteString> present(View view, List<ByteString> keys, Deadline deadline) {
    if (keys.isEmpty()) {
      return Set.of();
    }
    List<Span> spans = keys.stream().distinct().map(Spans::of).toList();
    return Lookups.toEnds(spans, some -> read(view, some, 0, false, deadline)).stream()
        .flatMap(List::stream)
        .map(Version::getKey)
        .collect(Collectors.toSet());
  }

  /** The content that the remains name, from the nearest layer that has it; else nothing. */
  public ByteString content(View view, Version remains, Deadline deadline) {
    for (Layer layer : view.layers()) {
      ScanSpec spec = layer.spec(0, true).build();
      for (Version found :
          Pages.versions(reader.layers().scan(spec, Spans.of(remains.getKey()), deadline))) {
        if (Remains.hasContent(remains.toBuilder().setContent(found.getContent()).build())) {
          return found.getContent();
        }
      }
    }
    return ByteString.EMPTY;
  }

  private static List<ByteString> keys(List<RecordChange> links, Predicate<RecordChange> which) {
    return links.stream().filter(which).map(RecordChange::key).toList();
  }

  private Map<String, Version> sourceHeaders(View view, List<ByteString> links, Deadline deadline) {
    List<String> ids = links.stream().map(key -> Keys.link(key).getSource()).distinct().toList();
    Iterator<Version> found = newest(view, Lists.transform(ids, Keys::header), deadline);
    return Maps.toMap(ids, id -> found.next());
  }

  /** The versions of the {@link Rebirth#keys} of each entity that may have remains of its body. */
  private Map<String, List<Version>> origins(
      View view, List<Version> remains, List<Page> pages, Deadline deadline) {
    Stream<ByteString> unfinished =
        pages.stream()
            .filter(page -> page.getCount() > 0)
            .map(Page::getResume)
            .filter(key -> Keys.isRecord(key) && Keys.part(key).isBody());
    List<String> ids =
        Stream.concat(remains.stream().map(Version::getKey), unfinished)
            .map(Keys::entity)
            .distinct()
            .toList();
    Iterator<Version> found =
        newest(view, ids.stream().flatMap(id -> Rebirth.keys(id).stream()).toList(), deadline);
    return Maps.toMap(ids, id -> ImmutableList.copyOf(Iterators.limit(found, Rebirth.KEYS)));
  }

  private Iterator<Version> newest(View view, List<ByteString> keys, Deadline deadline) {
    List<Version> found = ImmutableList.copyOf(new Lookups(reader).newest(view, keys, deadline));
    Set<ByteString> gone = ignored.apply(found.stream().filter(Remains::areIn).toList());
    return Iterators.transform(
        found.iterator(),
        each -> gone.contains(each.getKey()) ? Version.getDefaultInstance() : each);
  }

  private static boolean isOfBody(Version record) {
    return Keys.part(record.getKey()).isBody();
  }

  /** How the entities of some remains came to be, which decides whether those count. */
  private record Origins(
      Map<String, List<Version>> bodies,
      Set<ByteString> ignored,
      Map<String, Version> sourceHeaders) {
    boolean counts(Version remains) {
      ByteString key = remains.getKey();
      if (!isOfBody(remains)) {
        Version source = requireNonNull(sourceHeaders.get(Keys.link(key).getSource()));
        return Remains.areIn(source) && Remains.writtenAt(source) < Remains.sweptAt(remains);
      }
      return !ignored.contains(key)
          && Rebirth.countsRemains(requireNonNull(bodies.get(Keys.entity(key))))
          && !Rebirth.isFormerHeader(key)
          && !Rebirth.isDeletion(key);
    }

    Version uncollected(Version record) {
      List<Version> origin = bodies.get(Keys.entity(record.getKey()));
      return origin == null || Keys.part(record.getKey()) != Part.HEADER
          ? Remains.uncollected(record)
          : record.toBuilder().clearRemains().setValue(Rebirth.header(origin)).build();
    }
  }

  private Page uncollect(
      View view, Page page, Origins origins, boolean content, Deadline deadline) {
    metRemains |= Remains.anyIn(page);
    PageWriter live = new PageWriter();
    for (Version record : Pages.versions(page)) {
      if (record.hasValue()) {
        metReturn |= Rebirth.isMark(record.getKey());
        live.add(origins.uncollected(record));
      } else if (Remains.areIn(record) && origins.counts(record)) {
        boolean withContent = content && Keys.part(record.getKey()) == Part.CONTENT;
        live.add(origins.uncollected(withContent ? withContent(view, record, deadline) : record));
      }
    }
    return live.build(page.getResume());
  }

  /** The remains of a content record, with that content. */
  public Version withContent(View view, Version remains, Deadline deadline) {
    if (Remains.hasContent(remains)) {
      return remains;
    }
    ByteString content = content(view, remains, deadline);
    if (content.isEmpty()) {
      throw Failure.Kind.UNAVAILABLE.because(
          "the remains of '%s' are being pruned; try again"
              .formatted(Keys.entity(remains.getKey())));
    }
    return remains.toBuilder().setContent(content).build();
  }
}

package org.branchgraph.core.compare;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Functions;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.api.Link;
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
 * Reads views as they would be had the collector never run: {@link Remains} count as live. Whether
 * those of a link do depends on its {@link LinkFate}.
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
    List<Version> links = remains.stream().filter(each -> !isOfBody(each)).toList();
    Origins origins =
        new Origins(
            origins(view, bodies, stored, deadline),
            ignored.apply(
                bodies.stream().filter(each -> !Rebirth.isDeletion(each.getKey())).toList()),
            fates(view, links, deadline));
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
    Map<ByteString, LinkFate> before =
        fatesAt(from, keys(links, each -> !each.remainsBefore().isEmpty()), deadline);
    Map<ByteString, LinkFate> after =
        fatesAt(to, keys(links, each -> !each.remainsAfter().isEmpty()), deadline);
    Predicate<RecordChange> isFormer = link -> after.get(link.key()) == LinkFate.FORMER;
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
                before.get(key) == LinkFate.COLLECTED
                    ? Remains.value(link.remainsBefore())
                    : link.before(),
                after.get(key) == LinkFate.COLLECTED
                    ? Remains.value(link.remainsAfter())
                    : link.after()));
      } else if (link.before() == null && link.remainsBefore().isEmpty()) {
        result.former.add(Records.of(key, Remains.value(link.remainsAfter())));
      }
    }
    return result;
  }

  private Map<ByteString, LinkFate> fatesAt(View view, List<ByteString> links, Deadline deadline) {
    Iterator<Version> stored = new Lookups(reader).newest(view, links, deadline);
    return fates(view, ImmutableList.copyOf(Iterators.filter(stored, Remains::areIn)), deadline);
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

  /** Takes remains of links that the view has. */
  public Map<ByteString, LinkFate> fates(View view, List<Version> links, Deadline deadline) {
    List<ByteString> sources = ends(links, Link.Builder::getSource).map(Keys::header).toList();
    List<ByteString> targets =
        ends(links, Link.Builder::getTarget)
            .flatMap(id -> Stream.of(Keys.header(id), Rebirth.deletion(id)))
            .toList();
    Function<ByteString, Version> near = byKey(sources, newest(view, sources, deadline));
    Function<ByteString, Version> far =
        byKey(targets, new Lookups(reader).newest(view, targets, deadline));
    Map<ByteString, LinkFate> fates = new LinkedHashMap<>();
    for (Version remains : links) {
      Link.Builder link = Keys.link(remains.getKey());
      fates.put(
          remains.getKey(),
          LinkFate.of(
              remains,
              near.apply(Keys.header(link.getSource())),
              far.apply(Keys.header(link.getTarget())),
              far.apply(Rebirth.deletion(link.getTarget()))));
    }
    return fates;
  }

  private static Stream<String> ends(List<Version> links, Function<Link.Builder, String> end) {
    return links.stream().map(link -> end.apply(Keys.link(link.getKey()))).distinct();
  }

  private static Function<ByteString, Version> byKey(
      List<ByteString> keys, Iterator<Version> found) {
    return Functions.forMap(Maps.toMap(keys, _ -> found.next()));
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
      Map<String, List<Version>> bodies, Set<ByteString> ignored, Map<ByteString, LinkFate> links) {
    boolean counts(Version remains) {
      ByteString key = remains.getKey();
      if (!isOfBody(remains)) {
        return links.get(key) == LinkFate.COLLECTED;
      }
      return !ignored.contains(key)
          && Rebirth.counts(remains, requireNonNull(bodies.get(Keys.entity(key))))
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

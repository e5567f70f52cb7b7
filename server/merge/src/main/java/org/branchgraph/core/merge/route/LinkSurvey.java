package org.branchgraph.core.merge.route;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Origins;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.jspecify.annotations.Nullable;

/** Reads the links of entities in all snapshots side by side, holding only a page of each. */
record LinkSurvey(Sides sides) {
  static final int LINKS_PER_PAGE = 1_000;

  /**
   * One link at an entity.
   *
   * @param link its outgoing key
   * @param values in the base, the source and the target. Several bases pool their origins
   */
  record Row(String entity, ByteString link, List<@Nullable ByteString> values) {
    boolean isChanged() {
      return Collections.frequency(values, values.getFirst()) < values.size();
    }

    boolean isGivenUpByBoth() {
      return LinkClaim.lost(link, values.get(0), values.get(1)).stream()
          .anyMatch(claim -> !claim.holdsWith(values.get(2)));
    }

    /** A copy to be kept, which holds neither the link's props nor the page that it came in. */
    Row remembered(WalkMemory memory) {
      List<@Nullable ByteString> origins = new ArrayList<>();
      long bytes = link.size();
      for (ByteString value : values) {
        ByteString copy = value == null ? null : Origins.with(ByteString.EMPTY, Origins.of(value));
        bytes += copy == null ? 0 : copy.size();
        origins.add(copy);
      }
      memory.take(bytes);
      return new Row(entity, ByteString.copyFrom(link.asReadOnlyByteBuffer()), origins);
    }
  }

  /** The links that the base, the source and the target have among the rows. */
  static List<Map<ByteString, ByteString>> bySnapshot(Collection<Row> rows) {
    List<Map<ByteString, ByteString>> snapshots = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Map<ByteString, ByteString> links = new TreeMap<>(Spans.ORDER);
      for (Row row : rows) {
        if (row.values().get(i) instanceof ByteString value) {
          links.put(row.link(), value);
        }
      }
      snapshots.add(links);
    }
    return snapshots;
  }

  void forEach(List<Span> spans, Consumer<Row> visitor) {
    List<MergeSide> snapshots =
        Stream.concat(sides.base().all().stream(), Stream.of(sides.source(), sides.target()))
            .toList();
    for (List<Span> asked = spans; !asked.isEmpty(); ) {
      List<List<Page>> pages = new ArrayList<>();
      for (MergeSide snapshot : snapshots) {
        pages.add(snapshot.pages(asked, LINKS_PER_PAGE, false));
      }
      List<Page> visited = new ArrayList<>();
      for (int i = 0; i < asked.size(); i++) {
        int span = i;
        visited.add(visit(Lists.transform(pages, each -> each.get(span)), visitor));
      }
      asked = MergeSide.rests(asked, visited);
    }
  }

  /** Returns a page that ends where the shortest does. */
  private static Page visit(List<Page> pages, Consumer<Row> visitor) {
    List<Map<ByteString, ByteString>> values =
        pages.stream()
            .map(
                page ->
                    Pages.versions(page).stream()
                        .collect(Collectors.toMap(Version::getKey, Version::getValue)))
            .toList();
    int source = pages.size() - 2;
    Page joint = pages.stream().reduce(Pages.EMPTY, Pages::overlay);
    for (Version record : Pages.versions(joint)) {
      ByteString key = record.getKey();
      ByteString base =
          values.subList(0, source).stream()
              .flatMap(each -> Stream.ofNullable(each.get(key)))
              .reduce(LinkSurvey::withOriginsOfBoth)
              .orElse(null);
      visitor.accept(
          new Row(
              Keys.entity(key),
              Keys.part(key) == Part.OUT ? key : Keys.mirrorOf(key),
              Arrays.asList(base, values.get(source).get(key), values.getLast().get(key))));
    }
    return joint;
  }

  private static ByteString withOriginsOfBoth(ByteString one, ByteString other) {
    return Origins.with(one, Stream.of(one, other).map(Origins::of).flatMap(List::stream).toList());
  }
}

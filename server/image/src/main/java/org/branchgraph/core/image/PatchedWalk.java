package org.branchgraph.core.image;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * A fork's lists as the image's, with the links that its own layers have added. The image does not
 * tell parallel links apart, so a list from which they have removed one is read from the shards.
 */
final class PatchedWalk {
  private static final Version LINK = Version.newBuilder().setValue(ByteString.EMPTY).build();

  private final Transaction transaction;
  private final Scout scout;
  private final Directory directory;
  private final List<Layer> below;
  private final Part direction;

  /** The image is of the last of the layers below the fork. */
  PatchedWalk(
      Transaction transaction,
      Scout scout,
      Directory directory,
      List<Layer> below,
      Part direction) {
    this.transaction = transaction;
    this.scout = scout;
    this.directory = directory;
    this.below = below;
    this.direction = direction;
  }

  /** The pages that it can give, by id. */
  Map<String, Page> pages(List<String> ids, List<Span> spans, int limit) {
    List<Page> patches = patches(spans, limit);
    List<SplitId> starts = ids.stream().map(SplitId::of).toList();
    if (IntStream.range(0, ids.size())
        .anyMatch(i -> !scout.hasAskedFor(starts.get(i)) && onlyAdds(patches.get(i)))) {
      scout.fetch(scout.route(starts), transaction.deadline());
    }
    Map<String, Page> pages = HashMap.newHashMap(ids.size());
    int missed = 0;
    for (int i = 0; i < ids.size(); i++) {
      Optional<List<Edge>> list = scout.take(starts.get(i));
      if (list.isPresent() && onlyAdds(patches.get(i))) {
        pages.put(ids.get(i), Pages.visible(patches.get(i), pageOf(ids.get(i), list.get())));
      } else if (onlyAdds(patches.get(i))) {
        missed++;
      }
    }
    directory.note(below.getLast().stamp(), pages.size(), missed);
    return pages;
  }

  /** The transaction reads its own layer, so its snapshot and read set are as without an image. */
  private List<Page> patches(List<Span> spans, int limit) {
    List<Page> own = transaction.read(spans.stream().map(Span::inOwnLayer).toList(), limit, false);
    if (below.size() == 1) {
      return own;
    }
    List<Page> between =
        transaction
            .layers()
            .reader()
            .fold(
                new View(below.subList(0, below.size() - 1)),
                layer -> layer.spec(limit, false).build(),
                spans,
                Pages::overlay,
                transaction.deadline());
    return Streams.zip(own.stream(), between.stream(), Pages::overlay).toList();
  }

  private static boolean onlyAdds(Page patch) {
    return patch.isLast() && Pages.retain(patch, PageCursor::isLive).getCount() == patch.getCount();
  }

  private Page pageOf(String id, List<Edge> edges) {
    PageWriter page = new PageWriter();
    for (Edge edge : edges) {
      page.add(Keys.of(id, direction, edge.type(), edge.far().text(), ""), LINK);
    }
    return page.build();
  }
}

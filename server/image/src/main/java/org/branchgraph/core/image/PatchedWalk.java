package org.branchgraph.core.image;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.read.LinkSource;
import org.branchgraph.core.view.Layer;
import org.jspecify.annotations.Nullable;

/**
 * A fork's lists as the image's, with the links that its own layers have added. The image does not
 * tell parallel links apart, so if they have removed one that is like a link of the image's list,
 * that list is read from the shards.
 */
final class PatchedWalk {
  private static final Version LINK = Version.newBuilder().setValue(ByteString.EMPTY).build();

  private final Transaction transaction;
  private final Scout scout;
  private final Directory directory;
  private final List<Layer> below;
  private final Part direction;
  private @Nullable Lookahead patchesAhead;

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

  void readPatchesAhead(LinkSource.Progress progress, Account memory) {
    patchesAhead = new Lookahead(this::patches, progress, memory);
  }

  /** The pages that it can give, and null for the others. */
  List<@Nullable Page> pages(List<String> ids, List<Span> spans, int limit) {
    List<Scout.Stop> starts = scout.arriveAt(ids);
    boolean hasAll =
        Scout.areAskedFor(starts) && (patchesAhead == null || !patchesAhead.wantsRoute(spans));
    List<Scout.Stop> route = hasAll ? List.of() : scout.route(starts);
    // The holders are asked first, so that they answer while the fork's layers are read.
    Scout.Round round = scout.ask(route, transaction.deadline());
    List<Page> patches =
        patchesAhead == null ? patches(spans, limit) : patchesAhead.pages(spans, limit, route);
    round.await();
    List<@Nullable Page> pages = new ArrayList<>(ids.size());
    int served = 0;
    int missed = 0;
    for (int i = 0; i < ids.size(); i++) {
      List<Scout.Hop> list = scout.take(starts.get(i));
      boolean usable = removesNoneOf(list, patches.get(i));
      if (list != null && usable) {
        pages.add(Pages.visible(patches.get(i), pageOf(ids.get(i), list)));
        served++;
      } else {
        pages.add(null);
        missed += usable ? 1 : 0;
      }
    }
    directory.note(below.getLast().stamp(), served, missed);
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
            .readPatches(below.subList(0, below.size() - 1), spans, limit, transaction.deadline());
    return Streams.zip(own.stream(), between.stream(), Pages::overlay).toList();
  }

  /** Without the list, any removal may be of one of its links. */
  private boolean removesNoneOf(@Nullable List<Scout.Hop> list, Page patch) {
    if (!patch.isLast()) {
      return false;
    }
    for (PageCursor record = PageCursor.of(patch); record.valid(); record.next()) {
      if (!record.isLive()
          && record.part() == direction
          && (list == null || hasLinkLike(list, record.key()))) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasLinkLike(List<Scout.Hop> list, ByteString key) {
    List<String> texts = Keys.rest(key);
    return list.stream()
        .anyMatch(hop -> hop.type().equals(texts.get(0)) && hop.far().id.equals(texts.get(1)));
  }

  private Page pageOf(String id, List<Scout.Hop> list) {
    PageWriter page = new PageWriter();
    for (Scout.Hop hop : list) {
      page.add(Keys.of(id, direction, hop.type(), hop.far().id, ""), LINK);
    }
    return page.build();
  }
}

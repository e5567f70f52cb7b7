package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.api.LinkPage;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Scan;
import org.branchgraph.api.Traverse;
import org.jspecify.annotations.Nullable;

/** A transaction's reads, as requests and pages of replies. */
final class Reads {
  private static final int IDS_PER_REQUEST = 5_000;

  private final Function<Request.Builder, CompletableFuture<Reply>> ask;

  Reads(Function<Request.Builder, CompletableFuture<Reply>> ask) {
    this.ask = ask;
  }

  /** With {@code last}, the node ends the transaction if one reply holds the whole answer. */
  CompletableFuture<Page<Found>> get(
      List<String> ids, boolean content, boolean links, boolean last) {
    var get = Get.newBuilder().setContent(content).setLinks(links);
    int asked = Math.min(ids.size(), IDS_PER_REQUEST);
    get.addAllIds(ids.subList(0, asked));
    return ask.apply(Request.newBuilder().setGet(get).setLast(last && asked == ids.size()))
        .thenApply(
            reply -> {
              List<Found> found = reply.getEntities().getFoundList();
              List<String> rest = ids.subList(found.size(), ids.size());
              return new Page<>(
                  found, rest.isEmpty() ? null : () -> get(rest, content, links, false));
            });
  }

  /** Whether a reply to {@link #get} left nothing to ask for. */
  static boolean isWhole(Page<Found> page) {
    for (Found found : page.items()) {
      if (!found.getLinks().getCursor().isEmpty()) {
        return false;
      }
    }
    return page.next() == null;
  }

  static Optional<Entity> entity(Found found) {
    return found.hasEntity() ? Optional.of(Entity.of(found.getEntity())) : Optional.empty();
  }

  /** Fetches the links that did not fit beside their entities. */
  CompletableFuture<List<Optional<LinkedEntity>>> withAllLinks(List<Found> found) {
    List<CompletableFuture<Optional<LinkedEntity>>> each = new ArrayList<>(found.size());
    for (Found one : found) {
      each.add(
          linksOf(one)
              .all()
              .thenApply(links -> entity(one).map(entity -> new LinkedEntity(entity, links))));
    }
    return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> each.stream().map(CompletableFuture::join).toList());
  }

  Page<Link> linksOf(Found found) {
    return linkPage(
        ListLinks.newBuilder().setId(found.getEntity().getId()).build(), found.getLinks());
  }

  static ListLinks listing(String id, boolean incoming, @Nullable String type) {
    var listing = ListLinks.newBuilder().setId(Edits.id(id)).setIncoming(incoming);
    return (type == null ? listing : listing.setType(Values.text("a link's type", type))).build();
  }

  CompletableFuture<Page<Link>> links(ListLinks listing) {
    return ask.apply(Request.newBuilder().setLinks(listing))
        .thenApply(reply -> linkPage(listing, reply.getLinks()));
  }

  private Page<Link> linkPage(ListLinks listing, LinkPage page) {
    List<Link> links = new ArrayList<>(page.getLinksCount());
    page.getLinksList().forEach(link -> links.add(Link.of(link)));
    ByteString cursor = page.getCursor();
    return new Page<>(
        links,
        cursor.isEmpty() ? null : () -> links(listing.toBuilder().setCursor(cursor).build()));
  }

  CompletableFuture<Page<String>> traverse(Traverse walk) {
    return ask.apply(Request.newBuilder().setTraverse(walk))
        .thenApply(
            reply -> {
              long cursor = reply.getIds().getCursor();
              return new Page<>(
                  reply.getIds().getIdsList(),
                  cursor == 0 ? null : () -> traverse(walk.toBuilder().setCursor(cursor).build()));
            });
  }

  CompletableFuture<Page<Entity>> scan(Scan scan) {
    return ask.apply(Request.newBuilder().setScan(scan))
        .thenApply(
            reply -> {
              ByteString cursor = reply.getEntities().getCursor();
              return new Page<>(
                  reply.getEntities().getFoundList().stream()
                      .map(found -> Entity.of(found.getEntity()))
                      .toList(),
                  cursor.isEmpty() ? null : () -> scan(scan.toBuilder().setCursor(cursor).build()));
            });
  }
}

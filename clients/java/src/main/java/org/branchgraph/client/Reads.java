package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.branchgraph.api.ContentRange;
import org.branchgraph.api.Get;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.ReadContent;
import org.branchgraph.api.Request;
import org.branchgraph.api.Scan;
import org.branchgraph.api.Traverse;
import org.branchgraph.client.Answer.Found;
import org.jspecify.annotations.Nullable;

/** A transaction's reads, as requests and pages of replies. */
final class Reads {
  static final int IDS_PER_REQUEST = 5_000;

  private final Function<Request.Builder, CompletableFuture<Answer>> ask;

  Reads(Function<Request.Builder, CompletableFuture<Answer>> ask) {
    this.ask = ask;
  }

  CompletableFuture<Page<Found>> get(List<String> ids, boolean content, boolean links) {
    var get = Get.newBuilder().setContent(content).setLinks(links);
    get.addAllIds(ids.subList(0, Math.min(ids.size(), IDS_PER_REQUEST)));
    return ask.apply(Request.newBuilder().setGet(get))
        .thenApply(
            answer -> {
              List<String> rest = ids.subList(answer.found.size(), ids.size());
              return new Page<>(
                  answer.found, rest.isEmpty() ? null : () -> get(rest, content, links));
            });
  }

  /** The first bytes of a range of content. */
  CompletableFuture<ContentRange> range(String id, long start, long end) {
    var wanted = ReadContent.newBuilder().setId(Edits.id(id)).setStart(start).setEnd(end);
    return ask.apply(Request.newBuilder().setContent(wanted))
        .thenApply(
            answer -> {
              if (answer.content == null) {
                throw new InvalidArgumentException(
                    "this node is too old to read ranges; upgrade it to release 0.6.0");
              } else if (!answer.content.getFound()) {
                throw new NotFoundException("there is no entity '" + id + "'; check the id");
              }
              return answer.content;
            });
  }

  CompletableFuture<Page<ByteString>> content(String id, long start, long end) {
    return range(id, start, end)
        .thenApply(
            range -> {
              long next = start + range.getData().size();
              boolean done = next >= Math.min(end, range.getSize());
              return new Page<>(
                  List.of(range.getData()), done ? null : () -> content(id, next, end));
            });
  }

  static Optional<Entity> entity(Found found) {
    return Optional.ofNullable(found.entity());
  }

  Page<Link> linksOf(Found found) {
    String id = found.entity() == null ? "" : found.entity().id();
    return linkPage(ListLinks.newBuilder().setId(id).build(), found.links());
  }

  static ListLinks listing(String id, boolean incoming, @Nullable String type) {
    var listing = ListLinks.newBuilder().setId(Edits.id(id)).setIncoming(incoming);
    return (type == null ? listing : listing.setType(Values.text("a link's type", type))).build();
  }

  CompletableFuture<Page<Link>> links(ListLinks listing) {
    return ask.apply(Request.newBuilder().setLinks(listing))
        .thenApply(answer -> linkPage(listing, answer.links));
  }

  private Page<Link> linkPage(ListLinks listing, Answer.Links page) {
    ByteString cursor = page.cursor();
    return new Page<>(
        page.links(),
        cursor.isEmpty() ? null : () -> links(listing.toBuilder().setCursor(cursor).build()));
  }

  CompletableFuture<Page<String>> traverse(Traverse walk) {
    return ask.apply(Request.newBuilder().setTraverse(walk))
        .thenApply(
            answer -> {
              long cursor = answer.ids.getCursor();
              return new Page<>(
                  answer.ids.getIdsList(),
                  cursor == 0 ? null : () -> traverse(walk.toBuilder().setCursor(cursor).build()));
            });
  }

  CompletableFuture<Page<Entity>> scan(Scan scan) {
    return ask.apply(Request.newBuilder().setScan(scan))
        .thenApply(
            answer -> {
              ByteString cursor = answer.scanCursor;
              return new Page<>(
                  answer.found.stream().flatMap(found -> entity(found).stream()).toList(),
                  cursor.isEmpty() ? null : () -> scan(scan.toBuilder().setCursor(cursor).build()));
            });
  }
}

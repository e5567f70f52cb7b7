package org.branchgraph.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.Get;
import org.branchgraph.api.LinksVersion;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Request;
import org.branchgraph.client.Answer.Found;
import org.branchgraph.client.LinkCache.Held;
import org.branchgraph.client.LinkCache.Key;
import org.jspecify.annotations.Nullable;

/** Reads entities with all their outgoing links, and of long lists only what has changed. */
final class LinkedReads {
  private final Function<Request.Builder, CompletableFuture<Answer>> ask;
  private final LinkCache cache;
  private final BranchKey branch;
  private final boolean content;

  LinkedReads(
      Function<Request.Builder, CompletableFuture<Answer>> ask,
      LinkCache cache,
      BranchKey branch,
      boolean content) {
    this.ask = ask;
    this.cache = cache;
    this.branch = branch;
    this.content = content;
  }

  /** Reads one entity, in a transaction that does nothing else. */
  CompletableFuture<Optional<LinkedEntity>> once(String id, Runnable leave) {
    Key key = new Key(branch, id);
    CompletableFuture<Boolean> load = cache.loadOf(key);
    return load == null ? once(key, leave) : load.thenCompose(over -> once(key, leave));
  }

  private CompletableFuture<Optional<LinkedEntity>> once(Key key, Runnable leave) {
    Held held = cache.get(key);
    return ask.apply(request(key, held).setLast(true))
        .thenCompose(
            answer -> {
              var linked = complete(key, held, answer, 0, true);
              // The node keeps the transaction open while there is more to fetch.
              return answer.found.get(0).links().cursor().isEmpty()
                  ? linked
                  : linked.whenComplete((result, error) -> leave.run());
            });
  }

  /** The entities in the order asked, or the first of them. */
  CompletableFuture<Page<Optional<LinkedEntity>>> get(List<String> ids) {
    List<String> some = ids.subList(0, Math.min(ids.size(), Reads.IDS_PER_REQUEST));
    List<@Nullable Held> held = new ArrayList<>(some.size());
    some.forEach(id -> held.add(cache.get(new Key(branch, id))));
    var get = Get.newBuilder().setContent(content).setLinks(true).addAllIds(some);
    if (held.stream().anyMatch(Objects::nonNull)) {
      held.forEach(
          list -> get.addHeld(list == null ? LinksVersion.getDefaultInstance() : list.version()));
    }
    return ask.apply(Request.newBuilder().setGet(get))
        .thenCompose(
            answer -> {
              List<CompletableFuture<Optional<LinkedEntity>>> each = new ArrayList<>();
              for (int i = 0; i < answer.found.size(); i++) {
                each.add(complete(new Key(branch, ids.get(i)), held.get(i), answer, i, true));
              }
              List<String> rest = ids.subList(each.size(), ids.size());
              return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
                  .thenApply(
                      done ->
                          new Page<>(
                              each.stream().map(CompletableFuture::join).toList(),
                              rest.isEmpty() ? null : () -> get(rest)));
            });
  }

  private Request.Builder request(Key key, @Nullable Held held) {
    var get = Get.newBuilder().addIds(key.id()).setContent(content).setLinks(true);
    return Request.newBuilder().setGet(held == null ? get : get.addHeld(held.version()));
  }

  /** One of an answer's entities with all its links, which may take further requests. */
  private CompletableFuture<Optional<LinkedEntity>> complete(
      Key key, @Nullable Held held, Answer answer, int index, boolean mayWait) {
    Found found = answer.found.get(index);
    Entity entity = found.entity();
    LinksVersion version = answer.linksVersion;
    if (held != null && entity != null && found.changes() != null) {
      return completedFuture(linked(entity, changed(key, held, found.changes(), version)));
    } else if (held != null && version != null) {
      cache.forget(key, held);
    }
    if (entity == null) {
      return completedFuture(Optional.empty());
    } else if (found.links().cursor().isEmpty()) {
      return completedFuture(linked(entity, whole(key, version, found.links().links())));
    }
    Supplier<CompletableFuture<Optional<LinkedEntity>>> fetch =
        () -> new Listing(key, found.links(), version).rest().thenApply(all -> linked(entity, all));
    if (version == null) {
      return fetch.get();
    }
    CompletableFuture<Boolean> load = mayWait ? cache.loadOf(key) : null;
    Supplier<CompletableFuture<Optional<LinkedEntity>>> next =
        () -> {
          // Another read may have fetched all the pages since this one was sent.
          Held loaded = mayWait ? cache.get(key) : null;
          return loaded == null
              ? cache.load(key, fetch)
              : ask.apply(request(key, loaded))
                  .thenCompose(again -> complete(key, loaded, again, 0, false));
        };
    return load == null ? next.get() : load.thenCompose(over -> next.get());
  }

  private List<Link> changed(
      Key key, Held held, Answer.Changes changes, @Nullable LinksVersion version) {
    // The reads that are under way together get much the same changes, and often the same stamp.
    Held latest = cache.get(key);
    return latest != null && version != null && latest.isAsAt(version)
        ? latest.links()
        : kept(key, version, held.links().with(changes));
  }

  private List<Link> whole(Key key, @Nullable LinksVersion version, List<Link> links) {
    return version == null || links.size() < LinkCache.LINKS_MIN
        ? Collections.unmodifiableList(links)
        : kept(key, version, LinkList.of(links));
  }

  private List<Link> kept(Key key, @Nullable LinksVersion version, LinkList links) {
    if (version != null) {
      cache.keep(key, new Held(version, links));
    }
    return links;
  }

  private static Optional<LinkedEntity> linked(Entity entity, List<Link> links) {
    return Optional.of(new LinkedEntity(entity, links));
  }

  /** The pages of one list. It has a version only if all of them are from the same state. */
  private final class Listing {
    private final Key key;
    private final Answer.Links first;
    private @Nullable LinksVersion version;

    Listing(Key key, Answer.Links first, @Nullable LinksVersion version) {
      this.key = key;
      this.first = first;
      this.version = version;
    }

    CompletableFuture<List<Link>> rest() {
      return page(first).all().thenApply(links -> whole(key, version, links));
    }

    private Page<Link> page(Answer.Links page) {
      return new Page<>(page.links(), page.cursor().isEmpty() ? null : () -> after(page.cursor()));
    }

    private CompletableFuture<Page<Link>> after(ByteString cursor) {
      var listing = ListLinks.newBuilder().setId(key.id()).setCursor(cursor);
      return ask.apply(Request.newBuilder().setLinks(listing))
          .thenApply(
              answer -> {
                LinksVersion next = answer.linksVersion;
                boolean same =
                    version != null && next != null && version.getStamp() == next.getStamp();
                version = same ? next : null;
                return page(answer.links);
              });
    }
  }
}

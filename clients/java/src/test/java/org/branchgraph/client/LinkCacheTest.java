package org.branchgraph.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.Found;
import org.branchgraph.api.LinkPage;
import org.branchgraph.api.LinksVersion;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.client.LinkCache.Held;
import org.branchgraph.client.LinkCache.Key;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkCacheTest {
  private static final int PAGE_LINKS = 100;

  private ScriptedNode node;
  private Database db;
  private Branch branch;
  private volatile long stampOfSecondPage = 5;

  @BeforeEach
  void start() throws IOException {
    node = new ScriptedNode();
    node.script = this::serveTwoPages;
    db = Database.connect(Config.of(List.of(node.address()), "t"));
    branch = db.branch(BranchInfo.newBuilder().setId(1).build());
  }

  @AfterEach
  void stop() {
    db.close();
    node.close();
  }

  @Test
  void aBurstOfFirstReadsSharesTheFetchingOfThePages() {
    branch.read("another", false);
    node.received.clear();

    List<CompletableFuture<Optional<LinkedEntity>>> reads =
        Stream.generate(() -> branch.readAsync("hub", false)).limit(50).toList();

    reads.forEach(read -> assertThat(read.join().orElseThrow().links()).isEqualTo(links(0, 200)));
    assertThat(node.received.stream().filter(Request::hasLinks).count()).isLessThan(reads.size());
    assertThat(node.received).anyMatch(request -> request.getGet().getHeldCount() == 1);
  }

  @Test
  void pagesFromDifferentStampsAreNotKept() {
    stampOfSecondPage = 4;
    branch.read("hub", false);
    branch.read("hub", false);

    assertThat(node.received).allMatch(request -> request.getGet().getHeldCount() == 0);
  }

  @Test
  void aCallerCannotChangeWhatIsKept() {
    List<Link> links = branch.read("hub", false).orElseThrow().links();

    assertThatThrownBy(links::clear).isInstanceOf(UnsupportedOperationException.class);
    assertThat(branch.read("hub", false).orElseThrow().links()).isEqualTo(links(0, 200));
  }

  @Test
  void keepsTheLaterOfTwoAnswersAndDropsWhatWasLongestUnused() {
    LinkList list = LinkList.of(links(0, 1000));
    LinkCache cache = new LinkCache(list.bytes() * 5 / 2);
    List<Key> keys = Stream.of("a", "b", "c").map(id -> new Key(new BranchKey(1, 1), id)).toList();
    cache.keep(keys.get(0), new Held(version(9), list));
    cache.keep(keys.get(0), new Held(version(8), list));
    cache.keep(keys.get(1), new Held(version(8), list));
    assertThat(requireNonNull(cache.get(keys.get(0))).version()).isEqualTo(version(9));

    cache.keep(keys.get(2), new Held(version(8), list));

    assertThat(keys).map(key -> cache.get(key) != null).containsExactly(true, false, true);
  }

  private Reply.Builder serveTwoPages(Request request) {
    var reply = Reply.newBuilder().setLinksVersion(version(5));
    if (request.hasLinks()) {
      return reply.setLinks(page(PAGE_LINKS)).setLinksVersion(version(stampOfSecondPage));
    }
    Found.Builder found = reply.getEntitiesBuilder().addFoundBuilder();
    found.getEntityBuilder().setId(request.getGet().getIds(0));
    if (request.getGet().getHeldCount() > 0) {
      found.getChangesBuilder();
    } else {
      found.setLinks(page(0).setCursor(request.getGet().getIdsBytes(0)));
    }
    return reply;
  }

  private static LinkPage.Builder page(int from) {
    var page = LinkPage.newBuilder();
    for (Link link : links(from, from + PAGE_LINKS)) {
      page.addLinks(Edits.link(link.source(), link.type(), link.target(), link.key()));
    }
    return page;
  }

  private static List<Link> links(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> new Link("hub", "has", "g" + i, "k", Map.of()))
        .toList();
  }

  private static LinksVersion version(long stamp) {
    return LinksVersion.newBuilder().setOrigin(1).setStamp(stamp).build();
  }
}

package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.Edit;
import org.branchgraph.api.ParallelLinks;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Request;
import org.branchgraph.api.Scan;
import org.branchgraph.api.SetContent;
import org.jspecify.annotations.Nullable;

/**
 * Reads from one snapshot, and edits that commit together or not at all.
 *
 * <p>The first read fixes the snapshot. Edits are buffered and travel with the next read or the
 * commit, so an edit's error may come from either. A read, also a stream that is consumed later,
 * sees exactly the edits made before it was called. Pipelined calls run one after the other, each
 * with all its pages. Closing without a commit rolls back.
 */
public final class Transaction implements AutoCloseable {
  private final Conversation conversation;
  private final Edits edits = new Edits();
  private final Sequence turns = new Sequence();

  /**
   * The edits whose turn has come. They stay for the next one if a read fails before it is sent.
   */
  private final List<Edit> due = new ArrayList<>();

  private @Nullable CompletableFuture<Long> commit;
  private boolean open = true;
  private volatile boolean missedStamp;

  Transaction(Conversation conversation) {
    this.conversation = conversation;
  }

  /**
   * Runs a Cypher query, which sees the edits so far and may add to them. One that throws {@link
   * InvalidArgumentException} has changed nothing, and the transaction goes on.
   */
  public QueryResult query(Query query) {
    return QueryCursor.within(this, query);
  }

  public QueryResult query(String text, Map<String, ? extends @Nullable Object> parameters) {
    return query(Query.of(text, parameters));
  }

  public Optional<Entity> get(String id) {
    return get(id, false);
  }

  public Optional<Entity> get(String id, boolean content) {
    return Futures.await(() -> getAsync(id, content));
  }

  public CompletableFuture<Optional<Entity>> getAsync(String id, boolean content) {
    return getManyAsync(List.of(Edits.id(id)), content).thenApply(found -> found.get(0));
  }

  /** The entities in the order asked. */
  public List<Optional<Entity>> getMany(List<String> ids, boolean content) {
    return Futures.await(() -> getManyAsync(ids, content));
  }

  public CompletableFuture<List<Optional<Entity>>> getManyAsync(List<String> ids, boolean content) {
    List<String> wanted = checked(ids);
    return whole(reads -> reads.get(wanted, content, false))
        .thenApply(found -> found.stream().map(Reads::entity).toList());
  }

  /** The size of an entity's content or of a file, without fetching it. */
  public long contentSize(String id) {
    return Futures.await(() -> inOneTurn(ask -> new Reads(ask).range(id, 0, 0))).getSize();
  }

  /** The bytes of an entity's content or of a file from one offset to before another, if any. */
  public ByteString readContent(String id, long start, long end) {
    return Futures.await(() -> readContentAsync(id, start, end));
  }

  public CompletableFuture<ByteString> readContentAsync(String id, long start, long end) {
    if (start < 0 || end < 0) {
      throw new InvalidArgumentException("an offset cannot be negative");
    }
    return whole(reads -> reads.content(id, start, end)).thenApply(ByteString::copyFrom);
  }

  /** The entities with their outgoing links, usually in one request. */
  public List<Optional<LinkedEntity>> getLinked(List<String> ids, boolean content) {
    return Futures.await(() -> getLinkedAsync(ids, content));
  }

  public CompletableFuture<List<Optional<LinkedEntity>>> getLinkedAsync(
      List<String> ids, boolean content) {
    List<String> wanted = checked(ids);
    return inOneTurn(
        ask -> conversation.linkedReads(ask, content).get(wanted).thenCompose(Page::all));
  }

  /**
   * Hands over the entities that exist, with their content, each followed by its outgoing links. It
   * holds one page at a time, however large they are.
   */
  public void forEach(List<String> ids, Consumer<Entity> entities, Consumer<Link> links) {
    List<String> wanted = checked(ids);
    Reads reads = lazyReads();
    Page.lazily(() -> reads.get(wanted, true, true))
        .forEach(
            found -> {
              if (found.entity() != null) {
                entities.accept(found.entity());
                Page.lazily(() -> CompletableFuture.completedFuture(reads.linksOf(found)))
                    .forEach(links);
              }
            });
  }

  /** Outgoing links, fetched page by page as the stream is consumed. */
  public Stream<Link> linksFrom(String id) {
    return linksFrom(id, null);
  }

  public Stream<Link> linksFrom(String id, @Nullable String type) {
    var listing = Reads.listing(id, false, type);
    Reads reads = lazyReads();
    return Page.lazily(() -> reads.links(listing));
  }

  /**
   * The outgoing links that have one of up to 100,000 pairs of a type and a target. A strong
   * transaction does not conflict with changes to the entity's other links.
   */
  public Stream<Link> linksAmong(String id, Set<ParallelLinks> among) {
    if (among.isEmpty()) {
      return Stream.empty();
    }
    var listing = Reads.listing(id, false, null).toBuilder().addAllAmong(among).build();
    Reads reads = lazyReads();
    return Page.lazily(() -> reads.links(listing));
  }

  public CompletableFuture<List<Link>> linksFromAsync(String id, @Nullable String type) {
    var listing = Reads.listing(id, false, type);
    return whole(reads -> reads.links(listing));
  }

  /** Incoming links, fetched page by page as the stream is consumed. */
  public Stream<Link> linksTo(String id) {
    return linksTo(id, null);
  }

  public Stream<Link> linksTo(String id, @Nullable String type) {
    var listing = Reads.listing(id, true, type);
    Reads reads = lazyReads();
    return Page.lazily(() -> reads.links(listing));
  }

  public CompletableFuture<List<Link>> linksToAsync(String id, @Nullable String type) {
    var listing = Reads.listing(id, true, type);
    return whole(reads -> reads.links(listing));
  }

  /** The ids reached, each once, without the start. */
  public Stream<String> traverse(Traversal walk) {
    Reads reads = lazyReads();
    return Page.lazily(() -> reads.traverse(walk.request()));
  }

  public CompletableFuture<List<String>> traverseAsync(Traversal walk) {
    return whole(reads -> reads.traverse(walk.request()));
  }

  /** Every entity of a type, or of all types, in no useful order and without content. */
  public Stream<Entity> scan(@Nullable String type) {
    return scan(type, Scan.newBuilder());
  }

  /**
   * One of so many parts of a scan, counted from 0. The parts of one snapshot are about equal, and
   * together hold each entity once.
   */
  public Stream<Entity> scan(@Nullable String type, int part, int parts) {
    return scan(type, Scan.newBuilder().setPart(part).setParts(parts));
  }

  private Stream<Entity> scan(@Nullable String type, Scan.Builder scan) {
    if (type != null) {
      scan.setType(Values.text("a type", type));
    }
    Reads reads = lazyReads();
    return Page.lazily(() -> reads.scan(scan.build()));
  }

  public void create(String id, String type, Map<String, ? extends @Nullable Object> props) {
    create(id, type, props, ByteString.EMPTY);
  }

  public void create(
      String id, String type, Map<String, ? extends @Nullable Object> props, ByteString content) {
    edit(Edit.newBuilder().setCreate(Edits.entity(id, type, props, content)).build());
  }

  /** Creates the entity, or else sets the props given, and the type and content unless empty. */
  public void put(
      String id, String type, Map<String, ? extends @Nullable Object> props, ByteString content) {
    edit(Edit.newBuilder().setPut(Edits.entity(id, type, props, content)).build());
  }

  /** Sets the props given and leaves the others. A {@code null} removes one. */
  public void set(String id, Map<String, ? extends @Nullable Object> props) {
    edit(Edit.newBuilder().setSet(Edits.props(id, props)).build());
  }

  /** Adds to numeric props; a missing one counts as 0. Adds never conflict with each other. */
  public void add(String id, Map<String, ? extends Number> amounts) {
    edit(Edit.newBuilder().setAdd(Edits.props(id, amounts)).build());
  }

  /**
   * Makes the commit fail with {@link ConditionFailedException} unless the prop meets the condition
   * at the commit's stamp, before this transaction's own edits. It reads nothing, so it causes no
   * conflict.
   */
  public void require(String id, String prop, Condition condition) {
    edit(Edit.newBuilder().setRequire(condition.on(id, prop)).build());
  }

  public void setContent(String id, ByteString content) {
    var set = SetContent.newBuilder().setId(Edits.id(id)).setContent(Edits.content(content));
    edit(Edit.newBuilder().setSetContent(set).build());
  }

  /** Adds a link, and returns the key generated for it. */
  public String link(String source, String type, String target) {
    return link(source, type, target, Map.of());
  }

  public String link(
      String source, String type, String target, Map<String, ? extends @Nullable Object> props) {
    // The letter tells it from the hashes that imports once used for keys.
    String key = "k" + Long.toHexString(ThreadLocalRandom.current().nextLong() >>> 4);
    link(source, type, target, key, props);
    return key;
  }

  /** Adds the link with this key, or replaces its props. */
  public void link(
      String source,
      String type,
      String target,
      String key,
      Map<String, ? extends @Nullable Object> props) {
    var link = Edits.link(source, type, target, key).addAllProps(Values.encode(props));
    edit(Edit.newBuilder().setLink(link).build());
  }

  /** Removes a link. One that is not there is no error. */
  public void unlink(String source, String type, String target, String key) {
    edit(Edit.newBuilder().setUnlink(Edits.link(source, type, target, key)).build());
  }

  /** Deletes an entity with its outgoing links. Refused while another entity links to it. */
  public void delete(String id) {
    delete(id, false);
  }

  /** Deletes an entity with its outgoing links and, if it is to detach it, its incoming ones. */
  public void delete(String id, boolean detach) {
    edit(Edit.newBuilder().setDelete(Edits.id(id)).setDetach(detach).build());
  }

  /** Makes the entity a root of its own: the collector leaves it, and all that it reaches. */
  public void keep(String id) {
    edit(Edit.newBuilder().setKeep(Edits.id(id)).build());
  }

  /** Undoes {@link #keep}. If no root reaches the entity, it is collected one retention later. */
  public void release(String id) {
    edit(Edit.newBuilder().setRelease(Edits.id(id)).build());
  }

  /** Adds an edit in its wire form, which saves bulk loaders a conversion. */
  public synchronized void edit(Edit edit) {
    if (!open) {
      throw over();
    }
    edits.add(edit);
  }

  /**
   * The stamp that the transaction reads at. Asking before the first read fixes it. While a strong
   * transaction is open, asking moves it past all commits that were acknowledged before it began,
   * and can throw as a read does. A callback cannot wait for that, so {@link Branch#runAsync} runs
   * its function again. In {@link Branch#run}, ask before the commit, or return the transaction.
   */
  public long snapshot() {
    if (isOpen() && conversation.snapshotMayTrail() && conversation.isOpenOnNode()) {
      conversation.wantSnapshot();
      if (Futures.isInCallback()) {
        missedStamp = true;
      } else {
        getMany(List.of(), false);
      }
    }
    long stamp = snapshotSoFar();
    if (conversation.snapshotMayTrail() && Futures.isInCallback()) {
      throw new UnavailableException(
          "not all shards have confirmed the snapshot's stamp, and a callback cannot wait for them");
    }
    return conversation.snapshotMayTrail() ? Futures.await(conversation::confirmedSnapshot) : stamp;
  }

  /**
   * For checkers of histories: a stamp at which all reads so far hold. It sends nothing once there
   * has been a read. Unlike {@link #snapshot}, it may lie below an earlier commit of other records.
   */
  public long readsHoldAt() {
    return snapshotSoFar();
  }

  /** For a query's result: the stamp as it is now, or as it will be confirmed when it is wanted. */
  LongSupplier snapshotOnDemand() {
    long stamp = snapshotSoFar();
    conversation.wantSnapshot();
    return conversation.snapshotMayTrail() ? this::snapshot : () -> stamp;
  }

  boolean wantsSnapshot() {
    return conversation.wantsSnapshot();
  }

  /** Whether a callback has asked for a stamp that was not confirmed. */
  boolean missedStamp() {
    return missedStamp;
  }

  private synchronized boolean isOpen() {
    return open;
  }

  private long snapshotSoFar() {
    if (conversation.snapshot() == 0) {
      getMany(List.of(), false);
    }
    return conversation.pinSnapshot();
  }

  /**
   * By how much a weak snapshot may trail the moment at which it was taken. It is over 5 s only in
   * a partition, and always if the snapshot lacks this client's own commits. Asking before the
   * first read fixes the snapshot.
   */
  public Duration snapshotAge() {
    snapshotSoFar();
    return Duration.ofMillis(conversation.snapshotAgeMillis());
  }

  /**
   * Commits, and returns the stamp; for a transaction without edits, its {@link #snapshot}.
   *
   * @throws OutcomeUnknownException if it may have committed; after any other error it has not
   */
  public long commit() {
    return Futures.await(this::commitAsync);
  }

  /** Calling it again gives the same outcome, and sends nothing. */
  public synchronized CompletableFuture<Long> commitAsync() {
    if (!conversation.isStrong()) {
      return commitOnce(false).copy();
    }
    return commitOnce(true)
        .thenCompose(
            stamp ->
                conversation.hasWritten() || conversation.snapshot() == 0
                    ? CompletableFuture.completedFuture(stamp)
                    : conversation.confirmedSnapshot());
  }

  private CompletableFuture<Long> commitOnce(boolean showsStamp) {
    if (commit == null) {
      if (!open) {
        return CompletableFuture.failedFuture(over());
      }
      open = false;
      commit =
          afterEdits(
              () ->
                  showsStamp
                      ? conversation.commitShowingStamp(takeDue())
                      : conversation.commit(takeDue()));
    }
    return commit;
  }

  /** Drops the edits. Does nothing once the transaction is over. */
  public synchronized void rollback() {
    if (open) {
      open = false;
      turns.add(
          () -> {
            conversation.leave();
            return CompletableFuture.completedFuture(true);
          });
    }
  }

  @Override
  public void close() {
    rollback();
  }

  long calledAt() {
    return conversation.calledAt();
  }

  /** Waits for a commit that has begun. */
  synchronized CompletableFuture<Boolean> mayHaveCommitted() {
    return commit == null
        ? CompletableFuture.completedFuture(false)
        : commit.handle(
            (stamp, error) ->
                error == null || Futures.unwrap(error) instanceof OutcomeUnknownException);
  }

  /** Commits unless the user's function has already rolled back. */
  synchronized CompletableFuture<Long> finish(@Nullable Object result) {
    if (equals(result)) {
      conversation.wantSnapshot();
    }
    return open || commit != null
        ? commitOnce(false).copy()
        : CompletableFuture.completedFuture(0L);
  }

  /** One page of a query, within this timeout or else the client's. */
  synchronized CompletableFuture<QueryPage> ask(Request.Builder query, @Nullable Duration timeout) {
    if (!open) {
      return CompletableFuture.failedFuture(over());
    }
    return afterEdits(
            () ->
                timeout == null
                    ? conversation.exchange(takeDue(), query)
                    : conversation.exchange(takeDue(), query, timeout))
        .thenApply(answer -> counted(answer.query));
  }

  private synchronized QueryPage counted(QueryPage page) {
    edits.addRemote(page.getEdits());
    return page;
  }

  /** All pages of a read, in one turn, so that no later edit or commit comes between them. */
  private <T> CompletableFuture<List<T>> whole(Function<Reads, CompletableFuture<Page<T>>> first) {
    return inOneTurn(ask -> first.apply(new Reads(ask)).thenCompose(Page::all));
  }

  /** Reads whose pages each take a turn, but see only the edits made so far. */
  private synchronized Reads lazyReads() {
    int seen = edits.count();
    return new Reads(operation -> inOneTurn(ask -> ask.apply(operation.setEditsSeen(seen))));
  }

  private synchronized <T> CompletableFuture<T> inOneTurn(
      Function<Function<Request.Builder, CompletableFuture<Answer>>, CompletableFuture<T>> read) {
    if (!open) {
      return CompletableFuture.failedFuture(over());
    }
    var requests = new Sequence();
    // A copy, since a caller who cancels the read must not end its turn.
    return afterEdits(
            () ->
                read.apply(
                    operation -> requests.add(() -> conversation.exchange(takeDue(), operation))))
        .copy();
  }

  private <T> CompletableFuture<T> afterEdits(Supplier<CompletableFuture<T>> turn) {
    List<Edit> unsent = edits.take();
    return turns.add(
        () -> {
          due.addAll(unsent);
          return turn.get();
        });
  }

  private List<Edit> takeDue() {
    List<Edit> taken = List.copyOf(due);
    due.clear();
    return taken;
  }

  private static List<String> checked(List<String> ids) {
    ids.forEach(Edits::id);
    return List.copyOf(ids);
  }

  private static InvalidArgumentException over() {
    return new InvalidArgumentException("the transaction is over; begin another");
  }

  Database database() {
    return conversation.database;
  }
}

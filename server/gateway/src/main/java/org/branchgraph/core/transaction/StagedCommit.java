package org.branchgraph.core.transaction;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.Stage;
import org.branchgraph.core.shard.Staging;
import org.branchgraph.core.shard.route.Router;

/**
 * A commit of any size, which holds up nobody while it is put together. Its records wait on their
 * shards, unseen, and take effect together at one stamp. Guard the entities that they depend on
 * before reading those: any call fails with {@code CONFLICT} once one of them has been written.
 */
public final class StagedCommit implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 20;

  /** With it, a buffer has at most 4,096 records, since commits wait while a shard applies them. */
  private static final int BYTES_PER_RECORD = 256;

  /** On all replicas together. */
  private static final long NANOS_PER_RECORD = 6000;

  private static final long CALL_MILLIS = 15_000;
  private static final long RENEWAL_MILLIS = 5000;

  private final Router router;
  private final Clock clock;
  private final Transactions transactions;
  private final int layer;
  private final long id;
  private Staging.Builder buffer = Staging.newBuilder();
  private long bytes;
  private Promise<Done> sending = Promise.of(Done.DONE);
  private boolean closed;
  private int round;

  StagedCommit(
      Router router, Clock clock, Transactions transactions, int layer, boolean collector) {
    this.router = router;
    this.clock = clock;
    this.transactions = transactions;
    this.layer = layer;
    id = router.lane().random().nextLong() | 1;
    Stage.Builder stage = Stage.newBuilder().setId(id).setLayer(layer).setCollector(collector);
    tellAll(Staging.newBuilder().setOpen(stage.setRenewedAt(clock.now())));
    router.lane().schedule(RENEWAL_MILLIS, this::keepAlive);
  }

  public long id() {
    return id;
  }

  /** Holds from the next {@link #flush} on. */
  public void guard(String entity) {
    ByteString key = Keys.header(entity);
    buffer.addGuards(key);
    added(key.size());
  }

  /** No key may be written twice with different values. */
  public void write(Version version) {
    buffer.addWrites(Records.detached(version));
    added(version.getSerializedSize());
  }

  /** Writes over any records under these keys, and flushes. It needs the version of 0.4.1. */
  public void replace(List<Version> records) {
    flush();
    round++;
    records.forEach(this::write);
    flush();
  }

  /** Returns once the shards have all that was guarded and written. */
  public void flush() {
    send();
    awaitSent();
  }

  /** Several fibers may write. */
  private void awaitSent() {
    do {
      sending.await();
    } while (!sending.isDone() || sending.failure() != null);
  }

  /** Commits the records alone, and returns the stamp. */
  public long commit(long after) {
    flush();
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setLayer(layer)
            .setId(transactions.nextCommitId())
            .setAfter(after);
    request.getClaimBuilder().setOwner(id);
    return transactions.committer(deadline()).commit(joinTo(request));
  }

  /** Makes the flushed records part of that commit, which then yields its locks to no other. */
  CommitRequest.Builder joinTo(CommitRequest.Builder request) {
    request.getClaimBuilder().setAge(Long.MIN_VALUE);
    return request.setStage(id);
  }

  /** Fails if it can no longer be committed. */
  void renew() {
    tellAll(Staging.newBuilder());
  }

  /** Discards the records, unless they are committed. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      router.lane().start(() -> tellAll(Staging.newBuilder().setAbandon(true)));
    }
  }

  private void keepAlive() {
    if (!closed) {
      router.lane().start(this::renew);
      router.lane().schedule(RENEWAL_MILLIS, this::keepAlive);
    }
  }

  private void added(int size) {
    bytes += size + BYTES_PER_RECORD;
    if (bytes >= BUFFER_BYTES) {
      send();
    }
  }

  /** The next buffer fills while this one is on its way. */
  private void send() {
    Staging full = buffer.setRound(round).build();
    buffer = Staging.newBuilder();
    bytes = 0;
    awaitSent();
    sending = router.lane().start(() -> sendInTurn(full));
  }

  private void sendInTurn(Staging full) {
    router.rpc().pacer().rest(router.lane(), NANOS_PER_RECORD * full.getWritesCount());
    tell(map -> split(map, full));
  }

  private Map<Shard, Staging.Builder> split(CatalogView map, Staging whole) {
    Map<Shard, Staging.Builder> parts = new LinkedHashMap<>();
    Function<ByteString, Staging.Builder> holderOf =
        key ->
            parts.computeIfAbsent(
                map.shardAt(Keys.position(layer, key)),
                unused -> Staging.newBuilder().setRound(whole.getRound()));
    whole.getGuardsList().forEach(key -> holderOf.apply(key).addGuards(key));
    whole.getWritesList().forEach(write -> holderOf.apply(write.getKey()).addWrites(write));
    return parts;
  }

  private void tellAll(Staging.Builder staging) {
    tell(map -> Maps.toMap(map.shardsOf(layer), shard -> staging));
  }

  private void tell(Function<CatalogView, Map<Shard, Staging.Builder>> parts) {
    Deadline deadline = deadline();
    router.routed(
        deadline,
        map -> {
          List<Promise<ReplicaStatus>> calls = new ArrayList<>();
          parts
              .apply(map)
              .forEach(
                  (shard, part) ->
                      calls.add(router.lane().spawn(() -> tell(shard, part, deadline))));
          return Promise.awaitAll(calls);
        });
  }

  private ReplicaStatus tell(Shard shard, Staging.Builder staging, Deadline deadline) {
    AdminCommand adminCommand = AdminCommand.newBuilder().setStaging(staging.setId(id)).build();
    return router.requireUnsplit(
        layer,
        shard,
        router.leaderCall(shard.getId(), ShardCalls.ADMIN_COMMAND, adminCommand, deadline));
  }

  private Deadline deadline() {
    return router.lane().deadline(CALL_MILLIS);
  }
}

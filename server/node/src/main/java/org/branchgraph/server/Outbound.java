package org.branchgraph.server;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.ApplyResult;
import org.branchgraph.api.PartnerAccess;
import org.branchgraph.api.RepositoryAccess;
import org.branchgraph.api.SyncTargetGrpc;
import org.branchgraph.backup.ObjectStore;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.sync.carry.Outside;

/** Reaches partners with the Java client, and repositories as the command line does. */
final class Outbound implements Outside {
  /** Then a connection is closed, and its secret forgotten. No call lasts as long. */
  private static final Duration IDLE_TIME = Duration.ofSeconds(90);

  private static final long CALL_MILLIS_MAX = 60_000;

  /** A partner's node serves each connection on one lane. */
  private static final int STREAMS = Math.clamp(Runtime.getRuntime().availableProcessors(), 1, 4);

  private record Partner(Database client, AtomicBoolean answers) {}

  private final boolean servesTls;
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("outbound-", 1).daemon().factory());
  private final Cache<PartnerAccess, Partner> partners =
      closingWhenIdle(each -> each.client().close());
  private final Cache<RepositoryAccess, ObjectStore> stores = closingWhenIdle(ObjectStore::close);

  Outbound(boolean servesTls) {
    this.servesTls = servesTls;
  }

  private static <K, V> Cache<K, V> closingWhenIdle(Consumer<V> close) {
    return Caffeine.newBuilder()
        .expireAfterAccess(IDLE_TIME)
        .scheduler(Scheduler.systemScheduler())
        .<K, V>removalListener((key, value, cause) -> close.accept(Objects.requireNonNull(value)))
        .build();
  }

  @Override
  public void reach(PartnerAccess access, Deadline deadline) {
    if (!(partners.getIfPresent(access) instanceof Partner known && known.answers().get())) {
      apply(access, "", ApplyRequest.getDefaultInstance(), deadline);
    }
  }

  @Override
  public ApplyResult apply(
      PartnerAccess access, String gateway, ApplyRequest request, Deadline deadline) {
    if (servesTls && access.getCa().isEmpty()) {
      // Such an address is on the command's loopback. Here, anyone may be listening on it.
      throw UNAVAILABLE.because("the partner has no TLS, so a node will not send it a token");
    }
    Duration timeout = Duration.ofMillis(deadline.within(CALL_MILLIS_MAX).millisLeft());
    String first = access.getNodesList().contains(gateway) ? gateway : "";
    return call(
        deadline,
        () -> {
          Partner partner = partners.get(access, Outbound::connect);
          boolean answered = false;
          try {
            var apply = SyncTargetGrpc.getApplyChunksMethod();
            ApplyResult result = partner.client().callAt(first, apply, request, timeout);
            answered = true;
            return result;
          } finally {
            partner.answers().set(answered);
          }
        });
  }

  private static Partner connect(PartnerAccess access) {
    Config config = Config.of(access.getNodesList(), access.getToken()).withCa(access.getCa());
    return new Partner(Database.connect(config.withStreams(STREAMS)), new AtomicBoolean());
  }

  @Override
  public void reach(RepositoryAccess repository, String passKey, Deadline deadline) {
    run(deadline, () -> store(repository).requireOwn(passKey));
  }

  @Override
  public void put(RepositoryAccess repository, String key, ByteString chunk, Deadline deadline) {
    run(deadline, () -> store(repository).put(key, chunk.toByteArray()));
  }

  @Override
  public ByteString get(RepositoryAccess repository, String key, int bytes, Deadline deadline) {
    return UnsafeByteOperations.unsafeWrap(
        call(deadline, () -> store(repository).start(key, bytes)));
  }

  private ObjectStore store(RepositoryAccess access) {
    return stores.get(access, ObjectStore::with);
  }

  private void run(Deadline deadline, Runnable work) {
    call(
        deadline,
        () -> {
          work.run();
          return DONE;
        });
  }

  private <T> T call(Deadline deadline, Supplier<T> work) {
    Promise<T> result = new Promise<>();
    threads.execute(
        () -> {
          try {
            T value = work.get();
            deadline.lane().execute(() -> result.complete(value));
          } catch (RuntimeException e) {
            String reason = Objects.requireNonNullElse(e.getMessage(), e.toString());
            Failure.Kind kind = e instanceof UnavailableException ? UNAVAILABLE : INVALID_ARGUMENT;
            deadline.lane().execute(() -> result.fail(kind.because(reason)));
          }
        });
    return result.await(deadline.within(CALL_MILLIS_MAX), "the partner or repository");
  }
}

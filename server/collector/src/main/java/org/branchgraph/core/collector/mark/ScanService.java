package org.branchgraph.core.collector.mark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.branchgraph.core.collector.scan.VersionCursor.ID_OFFSET;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.collector.scan.VersionCursor;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.state.ChangedPositions;
import org.branchgraph.core.shard.state.Stages;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/** What the replicas on one lane do for a mark. They read whatever the store has at the moment. */
public final class ScanService {
  private static final long TIDY_MILLIS = 20_000;

  /** All workers end up waiting for the largest fork, and a longer queue would time out. */
  private static final int SCANS_MAX = 24;

  private static final int POSITIONS_PER_PAGE = 50_000;

  private static final ScanPage BUSY = ScanPage.newBuilder().setBusy(true).build();

  private final Rpc rpc;
  private final Catalog catalog;
  private final Replicas replicas;
  private final Store store;
  private final Allowance memory;
  private final LinkTypes linkTypes = new LinkTypes();
  private final Map<Integer, ScanCache> caches = new HashMap<>();
  private @Nullable Promise<Lineage> lineage;
  private long lineageFor;
  private ScanRamp ramp;
  private int scans;
  private Deadline idle;

  public ScanService(Rpc rpc, Catalog catalog, Replicas replicas, Store store, Allowance memory) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.replicas = replicas;
    this.store = store;
    this.memory = memory;
    idle = rpc.lane().deadline(0);
    ramp = new ScanRamp(rpc.lane(), rpc.pacer());
  }

  public void start() {
    rpc.serve(MarkCalls.SCAN, (shard, request) -> scanUnlessBusy(replicas.get(shard), request));
    rpc.serve(MarkCalls.NAMES, (shard, request) -> names(replicas.get(shard), request));
    rpc.serve(MarkCalls.JOURNAL, (shard, request) -> journal(replicas.get(shard), request));
    rpc.lane().every(TIDY_MILLIS, this::tidy);
  }

  private ScanPage scanUnlessBusy(Replica replica, ScanRequest request) {
    if (scans >= SCANS_MAX) {
      return BUSY;
    }
    scans++;
    try {
      return scan(replica, request);
    } finally {
      scans--;
    }
  }

  private ScanPage scan(Replica replica, ScanRequest request) {
    idle = rpc.lane().deadline(TIDY_MILLIS);
    Lineage branches = lineage(request.getPlan());
    if (request.getPlan().getDryRun() && replica.isDraining(0, 0)) {
      throw Stages.draining();
    }
    ScanCache cache = cache(replica, request.getPlan().getId());
    EarlierScan earlier = cache.earlier();
    replica.requireHolds(ScanRanges.start(request));
    long end = Math.min(request.getTo(), replica.shard().getTo());
    ShardScan scan = new ShardScan(store, branches, linkTypes, earlier, request, end);
    Optional<ScanPage> page =
        ramp.run(
            () -> {
              try (scan) {
                return scan.page();
              }
            });
    if (!request.getSample()) {
      cache.keep(scan.reusable());
    }
    return page.orElse(BUSY);
  }

  /** Built once for each mark. */
  private Lineage lineage(MarkPlan plan) {
    CatalogView catalogView = Mark.catalogFor(plan, rpc.lane(), catalog);
    if (lineage == null || plan.getId() != lineageFor) {
      lineage = rpc.lane().offload(() -> Lineage.of(catalogView, plan));
      lineageFor = plan.getId();
      ramp = new ScanRamp(rpc.lane(), rpc.pacer());
    }
    return lineage.await();
  }

  private ScanCache cache(Replica replica, long mark) {
    ScanCache cache = caches.get(replica.id());
    if (cache == null || cache.mark != mark) {
      cache = new ScanCache(mark, rpc.lane(), replica, memory, cache);
      caches.put(replica.id(), cache);
    }
    return cache;
  }

  private void tidy() {
    if (idle.passed()) {
      caches.values().forEach(ScanCache::forgetEarlier);
      caches.values().stream().filter(cache -> !cache.isCurrent()).forEach(ScanCache::close);
      caches.values().removeIf(cache -> !cache.isCurrent());
    }
  }

  private static JournalPage journal(Replica replica, JournalRequest request) {
    replica.requireLeader();
    replica.applyDecisions();
    long closed = Math.max(request.getAfter(), replica.state().progress().getClosed());
    ChangedPositions changes =
        replica.changesInBackground(request.getAfter(), closed, POSITIONS_PER_PAGE);
    return JournalPage.newBuilder()
        .addAllPositions(Longs.asList(changes.positions()))
        .setUntil(changes.until())
        .setMore(changes.until() < closed)
        .build();
  }

  private Names names(Replica replica, NamesRequest request) {
    int layer = request.getLayer();
    request
        .getEntitiesList()
        .forEach(entity -> replica.requireHolds(Fingerprints.position(layer, entity)));
    return rpc.pacer().run(rpc.lane(), () -> names(layer, request.getEntitiesList()));
  }

  /** With one cursor, which costs more to open than to move. */
  private Names names(int layer, List<Long> entities) {
    LongSet wanted = new LongOpenHashSet(entities);
    long[] positions =
        wanted.longStream().map(entity -> Fingerprints.position(layer, entity)).sorted().toArray();
    KeyRange range =
        VersionCursor.range(Longs.toByteArray(positions[0]), positions[positions.length - 1] + 1);
    Names.Builder names = Names.newBuilder();
    try (VersionCursor walk = new VersionCursor(store.scan(range))) {
      for (long position : positions) {
        for (walk.skipTo(position);
            walk.valid() && walk.position() == position;
            walk.skipEntity()) {
          int length = VersionCursor.textLength(walk.key(), ID_OFFSET);
          if (wanted.remove(Fingerprints.of(walk.key(), ID_OFFSET, length))) {
            names.addIds(new String(walk.key(), ID_OFFSET, length, UTF_8));
          }
        }
      }
    }
    return names.build();
  }
}

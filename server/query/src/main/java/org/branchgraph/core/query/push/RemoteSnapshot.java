package org.branchgraph.core.query.push;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.image.HashRange;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.plan.Route;
import org.branchgraph.core.query.run.Remote;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Stopwatch;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.read.BatchReader;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** One query's way to run fragments on its transaction's snapshot. */
public final class RemoteSnapshot implements Remote, AutoCloseable {
  /** Each is asked for its changes by itself, where an ordinary read has filters and a cache. */
  private static final int LAYERS_MAX = 32;

  private static final int EDITS_MAX = 2048;
  private static final int LEAVES_MAX = 32;
  private static final int FRAGMENT_BYTES_MAX = 256 << 10;
  private static final int CALLS_AT_ONCE = 64;

  /** An ordinary read may still succeed where a shard does not answer, at an older stamp. */
  public static final long PATIENCE_MILLIS = 2000;

  private final Transaction transaction;
  private final BatchReader reader;
  private final Sites sites;
  private final Meter meter;
  private @Nullable View view;
  private @Nullable FragmentRequest shell;
  private boolean failed;
  private boolean closed;

  public RemoteSnapshot(Transaction transaction, BatchReader reader, Sites sites, Meter meter) {
    this.transaction = transaction;
    this.reader = reader;
    this.sites = sites;
    this.meter = meter;
  }

  @Override
  public @Nullable Iterator<Piece> scan(Scan scan, QueryMemory memory) {
    transaction.lookForCut();
    if (scan.type() instanceof String type
        && sites.isRare(transaction.branch().getId(), type, () -> reader.isRare(type))) {
      return null;
    }
    FragmentRequest.Builder request = request(scan.fragment(), scan.parameters());
    if (request == null || !relyOn(request)) {
      return null;
    }
    request.setOnlyIfFew(scan.onlyIfFew());
    return new RemoteScan(sites, request.build(), scan.stopsEarly(), this::deadline, memory, meter);
  }

  /**
   * A table cannot tell whose links the transaction has edited, or whose sources it must rescue.
   */
  @Override
  public boolean hasDegrees() {
    return !transaction.holdsWhatItReads() && transaction.editsOnlyProps();
  }

  /** Of the client's latest request. */
  Deadline deadline() {
    Deadline latest = transaction.deadline();
    return latest.abandonedWhen(() -> closed || latest.abandoned().getAsBoolean());
  }

  /** Has the answer to the request count as read. False if the snapshot has left its view since. */
  boolean relyOn(FragmentRequestOrBuilder request) {
    return view != null
        && shell != null
        && shell.getView().equals(request.getView())
        && transaction.countAsRead(view);
  }

  @Override
  public Race race(Walk walk, QueryMemory memory) {
    return new WalkRace(this, sites, walk, memory, meter);
  }

  /** Whether what the transaction reads may fail its commit. */
  boolean mayConflict() {
    return transaction.isStrong() && transaction.holdsWhatItReads();
  }

  /** Null if the walk cannot run elsewhere. */
  @Nullable FragmentRequest request(Walk walk) {
    FragmentRequest.Builder request = request(walk.fragment(), walk.parameters());
    Route route = walk.route();
    ByteString encoded = FragmentCodec.encode(route, walk.parameters(), meter);
    // An edited node can be left undecided only where nothing else depends on it.
    boolean testsOnTheWay =
        route.hasConditionsOnSteps()
            || (route.needsPaths() && !walk.fragment().conditions().isEmpty());
    if (request == null
        || encoded.size() > FRAGMENT_BYTES_MAX
        || (testsOnTheWay && request.getEditedCount() > 0)) {
      return null;
    }
    WalkTerms.Builder terms =
        request.getWalkBuilder().setRoute(encoded).setStart(walk.start().id());
    walk.targets().get().forEach(target -> terms.addTargets(target.id()));
    return request.build();
  }

  /** Null if the fragment cannot run elsewhere. */
  private FragmentRequest.@Nullable Builder request(
      Fragment fragment, Map<String, Object> parameters) {
    if (failed || fragment.leaves().size() > LEAVES_MAX) {
      return null;
    }
    ByteString encoded = FragmentCodec.encode(fragment, parameters, meter);
    if (encoded.size() > FRAGMENT_BYTES_MAX) {
      return null;
    } else if (view == null || view.stamp() != transaction.snapshot()) {
      shell = describeSnapshot();
      failed = shell == null;
    }
    return shell == null ? null : shell.toBuilder().setFragment(encoded);
  }

  private @Nullable FragmentRequest describeSnapshot() {
    List<String> edited = transaction.editedEntities(EDITS_MAX);
    if (edited == null) {
      return null;
    }
    view = transaction.wholeView();
    if (view.layers().size() > LAYERS_MAX || transaction.isAheadOfCut()) {
      return null;
    }
    try {
      return FragmentRequest.newBuilder()
          .setUser(Stopwatch.payer())
          .setView(withLastWrite(ViewNames.of(view, sites.router.map())))
          .addAllEdited(edited)
          .setEditedLinks(!transaction.editsOnlyProps())
          .setRescues(transaction.holdsWhatItReads())
          .setRoom(sites.room)
          .build();
    } catch (Failure failure) {
      if (!failure.isTransient() && failure.kind() != Failure.Kind.EXPIRED) {
        throw failure;
      }
      return null;
    }
  }

  private ViewName withLastWrite(ViewName name) {
    ViewLayer top = name.getLayers(0);
    if (top.getPinned() || top.getSettledAt() != 0) {
      return name;
    }
    Router router = sites.router;
    Deadline whole = transaction.deadline();
    Deadline patience = whole.within(Math.min(PATIENCE_MILLIS, whole.millisLeft() / 4));
    List<Long> stamps =
        router.routed(
            patience,
            map ->
                Parallel.map(
                    router.lane(),
                    map.shardsOf(top.getId()),
                    CALLS_AT_ONCE,
                    shard -> sameSince(shard, top, patience)));
    return name.toBuilder()
        .setLayers(0, top.toBuilder().setSameSince(Collections.max(stamps)))
        .build();
  }

  private long sameSince(Shard shard, ViewLayer layer, Deadline patience) {
    LastWriteRequest request =
        LastWriteRequest.newBuilder()
            .setLayer(layer.getId())
            .setStamp(layer.getStamp())
            .setSpan(HashRange.ofShard(shard, layer.getId()).span().toMessage())
            .build();
    return sites
        .router
        .replicaCall(shard.getId(), LastWrites.ASK, request, patience, Router.Patience.IMPATIENT)
        .getSameSince();
  }

  @Override
  public void close() {
    closed = true;
  }
}
